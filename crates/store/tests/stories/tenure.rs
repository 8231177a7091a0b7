//! A tenure goes on across a restart only if the verdict log is the one that the node left, and no kill changes a verdict.

use std::sync::Arc;
use std::time::Duration;

use larkspur_protocol::{DiskRequest, LogEnd};
use larkspur_store::{FakeFolder, Folder, RealFolder, Store};
use larkspur_wire::{Time, Verdict};

use crate::open;
use crate::verdicts::{AMPLE, all, boundaries, no, record, record_by, time_a_sync, yes};

#[test]
fn only_the_very_file_that_a_node_left_is_taken_for_the_original() {
    use std::fs;
    let directory = tempfile::tempdir().unwrap();
    let path = |name: &str| directory.path().join(name);
    let open = |name| Store::open(Arc::new(RealFolder::open(path(name)).unwrap())).unwrap();
    let end = |name| {
        let LogEnd { newest, tenure, .. } = open(name).verdicts.end(Time(u64::MAX));
        (newest, tenure.map(|it| it.first_slot))
    };
    let decide = |slot| {
        let mut store = open("data");
        store.execute(DiskRequest::RenewTenure { first_slot: slot, at: Time::ZERO });
        store.execute(DiskRequest::PrepareVerdict);
        record(&mut store, yes(slot)).unwrap();
    };
    let copy = |from, to| {
        fs::create_dir_all(path(to)).unwrap();
        for name in ["verdicts", "verdicts.seal"] {
            fs::copy(path(from).join(name), path(to).join(name)).unwrap();
        }
    };
    assert_eq!(end("data"), (None, None));
    decide(1);
    copy("data", "backup");
    assert_eq!([end("data"), end("data")], [(Some(1), Some(1)); 2]);
    assert_eq!(end("backup"), (Some(1), None));

    decide(2);
    copy("backup", "data");
    assert_eq!([end("data"), end("data")], [(Some(1), None); 2]);
    decide(3);
    assert_eq!(end("data"), (Some(3), Some(3)));

    // The copy is put in place under a run, which goes on renewing its tenure.
    let mut store = open("data");
    fs::rename(path("backup").join("verdicts"), path("data").join("verdicts")).unwrap();
    store.execute(DiskRequest::RenewTenure { first_slot: 3, at: Time::ZERO });
    drop(store);
    assert_eq!(end("data"), (Some(1), None));
}

#[test]
fn a_break_counts_from_the_last_renewal_however_long_the_seal_and_however_many_starts_follow() {
    let (folder, s) = (FakeFolder::default(), Duration::from_secs);
    let mut store = open(&folder);
    for second in 0..=2000 {
        folder.set_uptime(s(second));
        let renewal = DiskRequest::RenewTenure { first_slot: 1, at: Time::ZERO + s(100) };
        store.verdicts.execute_by(renewal, || Time::ZERO + s(100));
    }
    drop(store);
    assert!(folder.used_bytes() <= 2048);
    for away_s in [3, 60] {
        folder.set_uptime(s(2000 + away_s));
        let tenure = open(&folder).verdicts.end(Time::ZERO + s(100)).tenure.unwrap();
        assert_eq!(tenure.renewed_at, Time::ZERO + s(100 - away_s));
    }
}

#[test]
fn a_pause_that_only_the_wall_clock_shows_counts_towards_a_break() {
    let (folder, s) = (FakeFolder::default(), Duration::from_secs);
    let renewal = DiskRequest::RenewTenure { first_slot: 1, at: Time::ZERO + s(100) };
    folder.set_uptime(s(50));
    open(&folder).verdicts.execute_by(renewal, || Time::ZERO + s(100));
    folder.set_uptime(s(51));
    let tenure = open(&folder).verdicts.end(Time::ZERO + s(111)).tenure.unwrap();
    assert_eq!(tenure.renewed_at, Time::ZERO + s(100));
}

/// A store whose tenure has just been renewed, at an uptime of 0.
fn renewed(folder: &FakeFolder) -> Store {
    folder.set_uptime(Duration::ZERO);
    let mut store = open(folder);
    store.execute(DiskRequest::RenewTenure { first_slot: 1, at: Time::ZERO });
    store
}

fn has_tenure(folder: &FakeFolder) -> bool {
    open(folder).verdicts.end(Time(u64::MAX)).tenure.is_some()
}

#[test]
fn a_tenure_outlasts_a_kill_at_any_step_of_recording_a_verdict() {
    for steps in 0..3 {
        let folder = FakeFolder::default();
        let mut store = renewed(&folder);
        folder.kill_after(steps);
        _ = record(&mut store, no(1));
        drop(store);
        folder.set_fault(None);
        assert!(has_tenure(&folder), "a kill after step {steps} has ended the tenure");
    }
}

#[test]
fn a_tenure_outlasts_a_kill_at_any_step_of_a_start_or_of_an_available() {
    for steps in 0..12 {
        let folder = FakeFolder::default();
        drop(renewed(&folder));
        folder.kill_after(steps);
        _ = record_by((&mut open(&folder), &folder), yes(1), AMPLE);
        folder.set_fault(None);
        assert!(has_tenure(&folder), "a kill after step {steps} has ended the tenure");
    }
}

#[test]
fn a_seal_that_expects_a_verdict_fits_no_backup_that_lacks_it() {
    let folder = FakeFolder::default();
    let mut store = renewed(&folder);
    let backup = folder.snapshot(0);
    record(&mut store, no(1)).unwrap();
    folder.kill_after(1);
    _ = record(&mut store, no(2));
    drop(store);
    folder.set_fault(None);
    folder.roll_back(&backup);
    assert!(!has_tenure(&folder));
}

/// The note of 0cca2d5f had a fourth number, which said by when the newest record was due.
#[test]
fn a_tenure_goes_on_from_the_note_of_an_earlier_version() {
    let folder = killed_in_the_sync_of(no(1));
    let numbers = [1_u64, 0, 0, 9].map(u64::to_le_bytes).concat();
    let sealed = [&numbers[..], &folder.fingerprint("verdicts").unwrap(), &1_u64.to_le_bytes()];
    folder.set_note(&[&numbers[..], blake3::hash(&sealed.concat()).as_bytes()].concat()).unwrap();
    assert!(has_tenure(&folder));
    assert_eq!(all(&mut open(&folder)), Ok(vec![no(1)]));
}

#[test]
fn a_bar_needs_no_disk_renews_nothing_and_outlasts_a_renewal_that_was_waiting() {
    for has_waited in [false, true] {
        let folder = FakeFolder::default();
        let mut store = renewed(&folder);
        folder.set_uptime(Duration::from_secs(3));
        folder.fail_after(0);
        [5, 4].into_iter().for_each(|slot| store.verdicts.sealer().bar(slot));
        folder.set_fault(None);
        if has_waited {
            store.execute(DiskRequest::RenewTenure { first_slot: 1, at: Time(9_000_000) });
            record(&mut store, yes(1)).unwrap();
        }
        drop(store);
        let tenure = open(&folder).verdicts.end(Time(9_000_000)).tenure.unwrap();
        assert_eq!((tenure.first_slot, tenure.renewed_at > Time::ZERO), (6, has_waited));
    }
}

#[test]
fn a_run_whose_disk_has_failed_from_its_start_still_bars_a_slot() {
    for steps in 0..8 {
        let folder = FakeFolder::default();
        drop(renewed(&folder));
        folder.fail_after(steps);
        open(&folder).execute(DiskRequest::BarSlot { slot: 5 });
        folder.set_fault(None);
        let tenure = open(&folder).verdicts.end(Time(u64::MAX)).tenure;
        assert!(tenure.is_none_or(|it| it.first_slot == 6), "{steps}");
    }
}

#[test]
fn a_bar_that_cannot_be_noted_ends_the_tenure() {
    cov_mark::check!(tenure_ends_for_want_of_a_bar);
    let directory = tempfile::tempdir().unwrap();
    let open = || Store::open(Arc::new(RealFolder::open(directory.path()).unwrap())).unwrap();
    open().execute(DiskRequest::RenewTenure { first_slot: 1, at: Time::ZERO });
    // The log cannot be read, so this run does not know what the seal says.
    let [log, away] = ["verdicts", "away"].map(|name| directory.path().join(name));
    std::fs::rename(&log, &away).and_then(|()| std::fs::create_dir(&log)).unwrap();
    let folder = RealFolder::open(directory.path()).unwrap();
    assert!(folder.note().is_some());
    open().execute(DiskRequest::BarSlot { slot: 5 });
    assert_eq!(folder.note(), None);
}

#[test]
fn a_file_system_that_is_rolled_back_in_place_ends_the_tenure() {
    for has_verdict in [false, true] {
        let folder = FakeFolder::default();
        let mut store = renewed(&folder);
        store.execute(DiskRequest::PrepareVerdict);
        let (snapshot, fingerprint) = (folder.snapshot(0), folder.fingerprint("verdicts"));
        if has_verdict {
            record(&mut store, yes(1)).unwrap();
        }
        drop(store);
        folder.roll_back(&snapshot);
        assert_eq!(folder.fingerprint("verdicts"), fingerprint);
        assert_eq!(has_tenure(&folder), !has_verdict);
    }
}

#[test]
fn with_no_place_for_a_note_verdicts_are_recorded_and_every_run_is_a_new_tenure() {
    let folder = FakeFolder::default();
    folder.refuse_notes(true);
    assert_eq!(record_by((&mut renewed(&folder), &folder), yes(1), 2), Ok(yes(1)));
    folder.set_uptime(Duration::from_secs(1));
    assert!(!has_tenure(&folder));
    assert_eq!(all(&mut open(&folder)), Ok(vec![yes(1)]));
}

/// A folder whose process was killed in the sync of `verdict`.
fn killed_in_the_sync_of(verdict: Verdict) -> FakeFolder {
    let folder = FakeFolder::default();
    let mut store = renewed(&folder);
    folder.fail_after(1);
    assert!(record_by((&mut store, &folder), verdict, 9).is_err());
    folder.set_fault(None);
    folder
}

#[test]
fn a_kill_in_the_sync_of_a_verdict_does_not_end_the_tenure() {
    assert!([yes(1), no(1)].map(killed_in_the_sync_of).iter().all(has_tenure));
}

#[test]
fn after_a_kill_in_its_sync_an_unavailable_stands_and_an_available_is_not_given_out() {
    for (verdict, stands) in [(yes(1), vec![]), (no(1), vec![no(1)])] {
        // Each run but the last is killed at some step, or never.
        for (steps, back_at) in (0..8).flat_map(|steps| [(steps, 9), (steps, 10)]) {
            let folder = killed_in_the_sync_of(verdict.clone());
            folder.set_uptime(Duration::from_micros(back_at));
            folder.fail_after(steps);
            let told = all(&mut open(&folder));
            assert!(told.is_err() || told == Ok(stands.clone()), "{steps}");
            folder.set_fault(None);
            folder.set_uptime(Duration::from_secs(1));
            assert_eq!(all(&mut open(&folder)), Ok(stands.clone()), "{steps}");
            assert_eq!(record(&mut open(&folder), no(1)).is_ok(), !stands.is_empty());
        }
    }
}

#[test]
fn only_the_original_log_finishes_an_interrupted_available_and_only_until_the_deadline() {
    let recall = |folder: &FakeFolder, now| {
        let request =
            DiskRequest::RecallVerdict { slot: 1, randomness: [3; 32], deadline: Time(9) };
        let is_recalled = open(folder).verdicts.execute_by(request, || Time(now)).is_some();
        assert_eq!(all(&mut open(folder)), Ok(Vec::from_iter(is_recalled.then(|| yes(1)))));
        is_recalled
    };
    let folder = killed_in_the_sync_of(yes(1));
    assert!(!recall(&folder, 10));
    assert!(!recall(&folder.snapshot(0), 9));
    assert!(recall(&folder, 9));
}

#[test]
fn an_interrupted_available_is_finished_only_if_its_sync_has_time() {
    for (sync, has_time) in [(4, true), (5, false)] {
        let mut store = open(&killed_in_the_sync_of(yes(1)));
        time_a_sync(&mut store, sync);
        let request =
            DiskRequest::RecallVerdict { slot: 1, randomness: [3; 32], deadline: Time(9) };
        store.verdicts.execute_by(request, || Time(5));
        assert_eq!(all(&mut store), Ok(Vec::from_iter(has_time.then(|| yes(1)))));
    }
}

#[test]
fn a_note_that_cannot_be_written_again_ends_the_tenure() {
    let folder = FakeFolder::default();
    let store = renewed(&folder);
    folder.refuse_notes(true);
    store.verdicts.sealer().bar(5);
    drop(store);
    assert!(!has_tenure(&folder));
}

/// The disk is copied at every step of a timely or a late sync, and the power is then cut.
#[test]
fn no_backup_or_crash_in_a_sync_tells_another_verdict() {
    for (steps, deadline, seed) in boundaries(12, 8).filter(|case| case.1 < 2) {
        let folder = FakeFolder::default();
        let mut store = renewed(&folder);
        folder.fail_after(steps);
        _ = record_by((&mut store, &folder), yes(1), deadline as u64 * AMPLE);
        let backup = folder.snapshot(seed);
        folder.set_fault(None);
        let told = all(&mut store).unwrap();
        folder.lose_power(seed);
        folder.reboot();
        assert_eq!(all(&mut open(&folder)).unwrap(), told, "{steps} {deadline} {seed}");
        let restored = all(&mut open(&backup)).unwrap();
        assert!(restored.is_empty() || restored == told, "{steps} {deadline} {seed}");
    }
}

#[test]
fn a_log_keeps_its_identity_over_a_restart_but_not_in_a_copy_or_over_a_reboot() {
    let identity = |folder: &FakeFolder, fresh| {
        folder.set_uptime(Duration::ZERO);
        let mut log = open(folder).verdicts;
        let identity = log.identity(fresh);
        log.execute(DiskRequest::RenewTenure { first_slot: 1, at: Time::ZERO });
        identity
    };
    let folder = FakeFolder::default();
    assert_eq!(
        [identity(&folder, 1), identity(&folder, 2), identity(&folder.snapshot(0), 3)],
        [1, 1, 3]
    );
    folder.reboot();
    assert_eq!(identity(&folder, 4), 4);
}
