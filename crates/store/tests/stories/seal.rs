//! A process keeps the ID of its verdict log only if that is the one that the last left, and no kill changes a verdict.

use std::fs;
use std::sync::Arc;

use larkspur_protocol::{DiskRequest, LogEnd};
use larkspur_store::{FakeFolder, RealFolder, Store};

use crate::open;
use crate::verdicts::{AMPLE, all, boundaries, no, record, record_by, yes};

/// The ID of the first process's log, and the one that a later process gets if it cannot keep that.
const FIRST: u64 = 1;
const FRESH: u64 = 2;

fn first(folder: &FakeFolder) -> Store {
    let store = open(folder);
    store.verdicts.end(FIRST);
    store
}

fn next(folder: &FakeFolder) -> LogEnd {
    open(folder).verdicts.end(FRESH)
}

#[test]
fn a_wiped_copied_or_older_folder_gets_a_new_id() {
    let directory = tempfile::tempdir().unwrap();
    let path = |name: &str| directory.path().join(name);
    let open = |name| Store::open(Arc::new(RealFolder::open(path(name)).unwrap())).unwrap();
    let id = |name, fresh| open(name).verdicts.end(fresh).id;
    let decide = |slot| {
        let mut store = open("data");
        store.verdicts.end(0);
        record(&mut store, yes(slot)).unwrap();
    };
    let copy = |from, to| {
        fs::create_dir_all(path(to)).unwrap();
        fs::copy(path(from).join("verdicts"), path(to).join("verdicts")).unwrap();
    };
    assert_eq!(id("data", 1), 1);
    decide(1);
    copy("data", "backup");
    assert_eq!([id("data", 2), id("data", 3), id("backup", 4)], [1, 1, 4]);

    decide(2);
    copy("backup", "data");
    assert_eq!([id("data", 5), id("data", 6)], [5, 5]);
    decide(3);
    let running = open("data");
    fs::rename(path("backup").join("verdicts"), path("data").join("verdicts")).unwrap();
    running.verdicts.sealer().close(4);
    drop(running);
    assert_eq!(id("data", 8), 8, "the backup was put in place under a running node");
    fs::remove_dir_all(path("data")).unwrap();
    assert_eq!(id("data", 7), 7);
}

#[test]
fn a_reboot_ends_the_id() {
    let folder = FakeFolder::default();
    drop(first(&folder));
    assert_eq!(next(&folder).id, FIRST);
    folder.reboot();
    assert_eq!(next(&folder).id, FRESH);
}

#[test]
fn the_id_outlasts_a_kill_at_any_step_of_a_start_or_of_a_verdict() {
    for (steps, verdict) in (1..12).flat_map(|steps| [(steps, yes(1)), (steps, no(1))]) {
        let folder = FakeFolder::default();
        drop(first(&folder));
        folder.kill_after(steps);
        _ = record_by((&mut open(&folder), &folder), verdict, AMPLE);
        folder.set_fault(None);
        assert_eq!(next(&folder).id, FIRST, "after step {steps}");
    }
}

#[test]
fn no_rollback_after_a_kill_at_any_step_reopens_a_slot() {
    for steps in 1..4 {
        let folder = FakeFolder::default();
        let mut store = first(&folder);
        let backup = folder.snapshot(0);
        folder.kill_after(steps);
        _ = record(&mut store, no(1));
        drop(store);
        folder.set_fault(None);
        folder.roll_back(&backup);
        let end = next(&folder);
        assert!(end.id == FRESH || end.closed.contains(&1), "after step {steps}");
    }
}

#[test]
fn a_bar_needs_no_disk_and_closes_only_its_own_slot() {
    for steps in 0..8 {
        let folder = FakeFolder::default();
        drop(first(&folder));
        folder.fail_after(steps);
        open(&folder).execute(DiskRequest::BarSlot { slot: 5 });
        folder.set_fault(None);
        assert_eq!(next(&folder), LogEnd { id: FIRST, closed: [5].into() }, "{steps}");
    }
}

#[test]
fn a_bar_that_cannot_be_noted_ends_the_id() {
    cov_mark::check!(seal_is_removed_for_want_of_a_write);
    let folder = FakeFolder::default();
    let store = first(&folder);
    folder.refuse_notes(true);
    store.verdicts.sealer().close(5);
    drop(store);
    assert_eq!(next(&folder).id, FRESH);
    folder.refuse_notes(false);
    assert_eq!(next(&folder).id, FRESH);
}

#[test]
fn with_no_place_for_a_note_verdicts_are_still_recorded() {
    let folder = FakeFolder::default();
    folder.refuse_notes(true);
    assert_eq!(record_by((&mut first(&folder), &folder), yes(1), 2), Ok(yes(1)));
    assert_eq!(next(&folder).id, FRESH);
    assert_eq!(all(&mut open(&folder)), Ok(vec![yes(1)]));
}

#[test]
fn a_verdict_stands_after_a_kill_in_its_sync() {
    // The next process is killed at some step too, or never.
    for (steps, verdict) in (0..8).flat_map(|steps| [(steps, yes(1)), (steps, no(1))]) {
        let folder = FakeFolder::default();
        let mut store = first(&folder);
        folder.fail_after(1);
        assert!(record_by((&mut store, &folder), verdict.clone(), 9).is_err());
        drop(store);
        folder.fail_after(steps);
        let told = all(&mut open(&folder));
        assert!(told.is_err() || told == Ok(vec![verdict.clone()]), "{steps}");
        folder.set_fault(None);
        assert_eq!(next(&folder), LogEnd { id: FIRST, closed: [1].into() });
        assert_eq!(all(&mut open(&folder)), Ok(vec![verdict]), "{steps}");
    }
}

/// The disk is copied at every step of a timely or a late sync, and the power is then cut.
#[test]
fn no_backup_or_crash_in_a_sync_tells_another_verdict() {
    for (steps, deadline, seed) in boundaries(12, 8).filter(|case| case.1 < 2) {
        let folder = FakeFolder::default();
        let mut store = first(&folder);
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
