//! The first verdict for a slot is the only one.

use std::sync::{Arc, Barrier};

use larkspur_protocol::{DiskError, DiskReply, DiskRequest, DueVerdict};
use larkspur_store::{FakeFolder, Fault, Folder, RandomnessMark, RealFolder, Store};
use larkspur_wire::{Ground, HeaderId, Heard, Reason, Time, Verdict};

use crate::open;

pub fn yes(slot: u64) -> Verdict {
    let (header, reason) = (Some(HeaderId([7; 32])), Reason::Available(Ground::Silence));
    Verdict {
        slot,
        header,
        signed_header: None,
        reason,
        missing: Vec::new(),
        heard: Heard::default(),
    }
}

pub fn no(slot: u64) -> Verdict {
    Verdict { header: None, reason: Reason::NoHeader, ..yes(slot) }
}

pub fn record(store: &mut Store, verdict: Verdict) -> Result<Verdict, DiskError> {
    store.verdicts.record(verdict).map(|synced| synced.verdict().clone())
}

/// A deadline for [`record_by`] that leaves time for any number of syncs.
pub const AMPLE: u64 = 4_000_000;

fn late(slot: u64) -> Verdict {
    Verdict { reason: Reason::Late, ..yes(slot) }
}

/// Records `verdict` by a clock on which each sync takes 1, and the slot ends at `deadline`.
pub fn record_by(
    (store, folder): (&mut Store, &FakeFolder),
    verdict: Verdict,
    deadline: u64,
) -> Result<Verdict, DiskError> {
    let (due, mut now) = (DueVerdict { verdict, deadline: Time(deadline), randomness: [3; 32] }, 0);
    folder.take_syncs();
    let clock = || {
        now += folder.take_syncs() as u64;
        Time(now)
    };
    match store.verdicts.execute_by(DiskRequest::RecordVerdict(due), clock) {
        Some(DiskReply::VerdictRecorded { result, .. }) => Ok(result?.verdict().clone()),
        other => panic!("{other:?}"),
    }
}

pub fn all(store: &mut Store) -> Result<Vec<Verdict>, DiskError> {
    Ok(store.verdicts.all()?.iter().map(|synced| synced.verdict().clone()).collect())
}

#[test]
fn a_second_verdict_gets_the_first_one_back_even_after_a_power_cut() {
    let folder = FakeFolder::default();
    let mut store = open(&folder);
    folder.take_syncs();
    assert_eq!(record(&mut store, yes(5)), Ok(yes(5)));
    assert_eq!(record(&mut store, no(5)), Ok(yes(5)));
    assert_eq!(folder.take_syncs(), 1);

    folder.lose_power(0);
    let mut store = open(&folder);
    assert_eq!(record(&mut store, no(5)), Ok(yes(5)));
    assert_eq!(store.verdicts.get(6), Ok(None));
}

#[test]
fn what_is_repeated_after_a_kill_survives_the_power_cut_that_follows() {
    // Each life dies at some step. The first is killed, so its unsynced bytes can still be read.
    for (first_life, second_life, seed) in boundaries(12, 8) {
        let folder = FakeFolder::default();
        let mut shown = Vec::new();
        folder.fail_after(first_life);
        let mut store = open(&folder);
        shown.extend((0..3).filter_map(|slot| record(&mut store, yes(slot)).ok()));
        drop(store);

        folder.fail_after(second_life);
        let mut store = open(&folder);
        shown.extend((0..3).filter_map(|slot| record(&mut store, no(slot)).ok()));
        folder.lose_power(seed);

        let kept = all(&mut open(&folder)).unwrap();
        let lost = shown.iter().find(|verdict| !kept.contains(verdict));
        assert_eq!(lost, None, "after {first_life} and {second_life} steps, with seed {seed}");
    }
}

pub fn boundaries(steps: usize, seeds: u64) -> impl Iterator<Item = (usize, usize, u64)> {
    let pairs = (0..=steps).flat_map(move |first| (0..=steps).map(move |second| (first, second)));
    pairs.flat_map(move |(first, second)| (0..seeds).map(move |seed| (first, second, seed)))
}

#[test]
fn after_a_failed_sync_nothing_is_repeated_until_it_is_durable() {
    for seed in 0..32 {
        let folder = FakeFolder::default();
        let mut store = open(&folder);
        folder.fail_after(1);
        assert!(record(&mut store, yes(1)).is_err());
        assert!(store.verdicts.get(1).is_err() && store.health.trouble().is_some());

        folder.set_fault(None);
        assert_eq!(record(&mut store, no(1)), Ok(yes(1)));
        assert_eq!(record(&mut store, no(2)), Ok(no(2)));
        folder.lose_power(seed);
        assert_eq!(all(&mut open(&folder)), Ok(vec![yes(1), no(2)]));
    }
}

#[test]
fn a_log_that_starts_on_a_full_disk_repairs_itself() {
    let folder = FakeFolder::default();
    record(&mut open(&folder), yes(1)).unwrap();
    folder.set_fault(Some(Fault::Full));
    let mut store = open(&folder);
    assert_eq!(record(&mut store, yes(2)), Err(DiskError::Full));
    assert_eq!(store.health.trouble(), Some(DiskError::Full));

    folder.set_fault(None);
    store.execute(DiskRequest::PrepareVerdict);
    assert_eq!((store.health.trouble(), all(&mut store)), (None, Ok(vec![yes(1)])));
}

#[test]
fn a_damaged_byte_costs_one_record_and_changes_none() {
    cov_mark::check!(verdict_log_has_a_torn_record);
    let folder = FakeFolder::default();
    let mut store = open(&folder);
    store.verdicts.end(1);
    (0..4).for_each(|slot| drop(record(&mut store, yes(slot))));
    for offset in 0..folder.used_bytes() {
        let damaged = folder.snapshot(0);
        damaged.set_note(&folder.note().unwrap()).unwrap();
        damaged.damage("verdicts", |bytes| bytes[offset] ^= 1 << (offset % 8));
        let mut store = open(&damaged);
        let kept = all(&mut store).unwrap();
        assert!(kept.len() == 3 && kept.iter().all(|verdict| *verdict == yes(verdict.slot)));
        let end = store.verdicts.end(2);
        assert!(end.id == 2 || end.closed == (0..4).collect(), "a slot is open again");
    }
}

#[test]
fn a_log_that_is_damaged_under_a_running_node_is_whole_again_before_the_next_verdict() {
    cov_mark::check!(verdict_log_is_damaged_while_open);
    let folder = FakeFolder::default();
    let mut store = open(&folder);
    record(&mut store, yes(5)).unwrap();
    folder.damage("verdicts", |bytes| bytes[10] ^= 1);
    store.execute(DiskRequest::PrepareVerdict);

    folder.lose_power(0);
    assert_eq!(record(&mut open(&folder), no(5)), Ok(yes(5)));
}

#[test]
fn the_log_stays_small_and_a_wrongly_high_number_bars_no_other() {
    let folder = FakeFolder::default();
    let mut store = open(&folder);
    for slot in [1_000_000].into_iter().chain(0..2000) {
        store.execute(DiskRequest::PrepareVerdict);
        record(&mut store, yes(slot)).unwrap();
        // It has 352 records at most, each with a mark of eight bytes.
        assert!(folder.used_bytes() < (32 << 10) + 352 * 8);
    }
    assert_eq!(record(&mut store, no(1700)), Ok(yes(1700)));
    assert_eq!(store.verdicts.get(1_000_000), Ok(None));
}

#[test]
fn ten_writers_race_on_a_real_disk_and_one_wins() {
    let directory = tempfile::tempdir().unwrap();
    let folder = || Arc::new(RealFolder::open(directory.path().join("a/b")).unwrap());
    let (start, all_have_tried) = (Barrier::new(10), Barrier::new(10));
    let race = |writer: u8| {
        start.wait();
        let first_try = Store::open(folder());
        all_have_tried.wait();
        let (has_won, mut store) = (first_try.is_ok(), first_try);
        while matches!(store, Err(DiskError::Locked)) {
            std::thread::yield_now();
            store = Store::open(folder());
        }
        let own = Verdict { header: Some(HeaderId([writer; 32])), ..yes(9) };
        (has_won, record(&mut store.unwrap(), own).unwrap())
    };
    let outcomes = std::thread::scope(|scope| {
        let writers: Vec<_> = (0..10).map(|writer| scope.spawn(move || race(writer))).collect();
        writers.into_iter().map(|writer| writer.join().unwrap()).collect::<Vec<_>>()
    });
    assert_eq!(outcomes.iter().filter(|(has_won, _)| *has_won).count(), 1);
    assert!(outcomes.iter().all(|(_, verdict)| *verdict == outcomes[0].1));
}

#[test]
fn the_format_on_disk_is_pinned() {
    let folder = FakeFolder::default();
    record_by((&mut open(&folder), &folder), yes(1), AMPLE).unwrap();
    let hash = blake3::hash(&folder.read("verdicts", usize::MAX).unwrap());
    assert_eq!(&hash.to_hex()[..16], "6e084b31d470f7c2");
}

#[test]
fn an_available_that_is_given_out_at_the_last_moment_survives_a_power_cut() {
    for seed in 0..16 {
        let folder = FakeFolder::default();
        let mut store = open(&folder);
        assert_eq!(record_by((&mut store, &folder), yes(1), 2), Ok(yes(1)));
        folder.lose_power(seed);
        assert_eq!(record(&mut open(&folder), no(1)), Ok(yes(1)), "it is no longer given out");
    }
}

#[test]
fn an_available_takes_one_sync() {
    let folder = FakeFolder::default();
    let mut store = open(&folder);
    let due = DueVerdict { verdict: yes(1), deadline: Time(9), randomness: [3; 32] };
    folder.take_syncs();
    store.execute(DiskRequest::RecordVerdict(due));
    assert_eq!((folder.take_syncs(), all(&mut store)), (1, Ok(vec![yes(1)])));
}

#[test]
fn a_record_of_another_chain_is_not_given_as_this_ones() {
    let folder = FakeFolder::default();
    let mut store = open(&folder);
    record_by((&mut store, &folder), yes(1), AMPLE).unwrap();
    let due = DueVerdict { verdict: no(1), deadline: Time(9), randomness: [4; 32] };
    let reply = store.execute(DiskRequest::RecordVerdict(due));
    assert!(matches!(
        reply,
        Some(DiskReply::VerdictRecorded { result: Err(DiskError::OtherChain), .. })
    ));
}

/// `LkV1` has no randomness. An "available" was later recorded twice, first as `LkP2`, and a crash could come between.
#[test]
fn older_formats_are_migrated() {
    let stored = |head: &[u8], verdict: Verdict| {
        let body = verdict.to_bytes();
        let record = [head, &(body.len() as u16).to_le_bytes(), &body].concat();
        [&record[..], &blake3::hash(&record).as_bytes()[..16]].concat()
    };
    let (provisional, last) = (b"LkP2marks...", b"LkV2marks...");
    let records = [
        stored(b"LkV1", no(1)),
        stored(provisional, yes(2)),
        stored(last, yes(2)),
        stored(provisional, yes(3)),
        stored(last, late(3)),
        stored(provisional, yes(4)),
    ];
    let folder = FakeFolder::default();
    folder.replace("verdicts", "draft", &records.concat()).unwrap();
    for _ in 0..2 {
        let mut store = open(&folder);
        assert_eq!(all(&mut store), Ok(vec![no(1), yes(2), late(3)]));
        assert!(store.verdicts.randomness().map(|(slot, _)| slot).eq([2, 3]));
    }
    let bytes = folder.read("verdicts", usize::MAX).unwrap();
    assert!(!bytes.windows(4).any(|magic| magic == b"LkV1" || magic == b"LkP2"));
}

#[test]
fn an_available_whose_turn_comes_after_the_deadline_is_written_as_late() {
    let folder = FakeFolder::default();
    let due = DueVerdict { verdict: yes(1), deadline: Time(9), randomness: [3; 32] };
    open(&folder).verdicts.execute_by(DiskRequest::RecordVerdict(due), || Time(10));
    assert_eq!(all(&mut open(&folder)), Ok(vec![late(1)]));
}

#[test]
fn whatever_is_told_of_a_late_or_failed_available_is_durable_and_lasts() {
    for (steps, in_time, seed) in boundaries(12, 4).filter(|case| case.1 < 2) {
        let folder = FakeFolder::default();
        let mut store = open(&folder);
        folder.fail_after(steps);
        let told = record_by((&mut store, &folder), yes(1), in_time as u64 * AMPLE);
        match &told {
            Ok(told) => assert_eq!(all(&mut open(&folder.snapshot(seed))), Ok(vec![told.clone()])),
            Err(_) => assert!(all(&mut store).is_err()),
        }

        folder.set_fault(None);
        let stands = yes(1);
        assert!(told.is_err() || told == Ok(stands.clone()));
        assert_eq!(all(&mut store), Ok(vec![stands.clone()]), "{steps}");
        folder.lose_power(seed);
        assert_eq!(all(&mut open(&folder)), Ok(vec![stands]));
    }
}

#[test]
fn a_verdict_is_recalled_only_if_it_is_durable_and_names_the_slots_randomness() {
    let folder = FakeFolder::default();
    let mut store = open(&folder);
    record(&mut store, yes(1)).unwrap();
    record_by((&mut store, &folder), yes(2), 2).unwrap();
    drop(store);
    let recall = |slot, randomness| match open(&folder)
        .execute(DiskRequest::RecallVerdict { slot, randomness })
    {
        Some(DiskReply::VerdictRecalled(synced)) => Some(synced.verdict().clone()),
        _ => None,
    };
    assert_eq!(recall(2, [3; 32]), Some(yes(2)));
    assert_eq!([recall(1, [3; 32]), recall(2, [4; 32]), recall(3, [3; 32])], [None, None, None]);
    folder.set_fault(Some(Fault::Full));
    assert_eq!(recall(2, [3; 32]), None);
}

#[test]
fn records_with_and_without_their_randomness_are_read_side_by_side() {
    let folder = FakeFolder::default();
    let mut store = open(&folder);
    record(&mut store, yes(1)).unwrap();
    record_by((&mut store, &folder), yes(2), 2).unwrap();
    drop(store);
    let mut store = open(&folder);
    assert_eq!(all(&mut store), Ok(vec![yes(1), yes(2)]));
    assert!(store.verdicts.randomness().eq([(2, RandomnessMark::of(&[3; 32]))]));
}

#[test]
fn a_log_says_of_which_slot_its_folder_has_two_headers() {
    let folder = FakeFolder::default();
    assert!(open(&folder).verdicts.end(1).closed.is_empty());
    for name in ["0000000007.evidence", "0000000005.evidence", "0000000009.rows"] {
        folder.create(name).unwrap();
    }
    assert_eq!(open(&folder).verdicts.end(1).closed, [5, 7].into());
}

#[test]
fn the_log_keeps_an_hour_of_short_slots() {
    let mut log = open(&FakeFolder::default()).verdicts;
    log.set_timing(larkspur_wire::Timing::new(6000, 3000, None, 3600).unwrap());
    for slot in 0..700 {
        log.record(yes(slot)).unwrap();
    }
    log.execute(DiskRequest::PrepareVerdict);
    assert_eq!(log.all().unwrap().len(), 620);
}
