use larkspur_store::RandomnessMark;
use larkspur_wire::{NOTICE, RETENTION, Reason, SLOT, SlotInfo, Timing, Validator};

use super::*;
use crate::log_copy::Untellable;
use crate::snapshot::client_lag_max;
use crate::testing::{BUILDER, slot};

fn available(slot: u64) -> DueVerdict {
    let (header, reason) = (Some(HeaderId([1; 32])), Reason::Available(Ground::Held));
    let verdict = Verdict {
        slot,
        header,
        signed_header: None,
        reason,
        missing: Vec::new(),
        heard: <_>::default(),
    };
    DueVerdict { verdict, deadline: Time(4), randomness: [1; 32] }
}

#[test]
fn an_available_that_is_still_being_synced_at_its_deadline_is_not_denied() {
    let state = NodeState::default();
    state.restore_verdicts(Ok(Vec::new()));
    state.expect_verdict(&available(1));
    let has = |slot, now| state.read(|it| it.verdict(slot, Time(now)).map(|it| it.is_some()));
    assert_eq!([has(1, 4), has(1, 5), has(2, 5)], [Ok(false), Err(Untellable::InDoubt), Ok(false)]);
}

#[test]
fn a_client_hears_that_a_blob_is_still_coming() {
    let mut state = NodeState::default();
    let mut notices = state.notices();
    for kind in [EventKind::Confirming, EventKind::StillConfirming] {
        assert!(notices.is_empty());
        state.output(Time(0), &Output::Event(Event { slot: 1, kind }));
    }
    assert!(matches!(notices.try_recv(), Ok(Notice::Confirmation(1, Confirmation::Pending))));
}

#[test]
fn verdicts_of_a_chain_that_has_begun_anew_under_its_id_are_not_told() {
    let mut state = NodeState::default();
    state.update(|it| {
        it.log.verdicts = (1..4).map(|slot| (slot, available(slot).verdict)).collect();
        it.log.logged_randomness =
            (1..4).map(|slot| (slot, RandomnessMark::of(&[1; 32]))).collect();
    });
    for (number, randomness) in [(1, [1; 32]), (2, [2; 32])] {
        let info = SlotInfo { randomness, ..slot(number, Time(0)) };
        state.input(Time(0), &Input::Slot(info.into()));
    }
    let has = |slot| state.read(|it| it.verdict(slot, Time(0)).map(|it| it.is_some()));
    let other = Err(Untellable::OtherChain(2));
    assert_eq!([has(1), has(2), has(3)], [Ok(true), other, other]);
}

#[test]
fn a_clock_that_is_behind_shows_in_two_announcements_and_is_cleared_by_one() {
    let mut state = NodeState::default();
    let seems_behind = [(1, 0), (2, 5), (3, 5), (4, 1)].map(|(number, behind_s)| {
        let start = Time(0) + SLOT * 10 * number;
        let now = start - NOTICE - Duration::from_secs(behind_s);
        state.input(now, &Input::Slot(slot(number.into(), start).into()));
        state.read(|snapshot| snapshot.schedule.is_clock_behind())
    });
    assert_eq!(seems_behind, [false, false, true, false]);
}

/// bb811bb2 documents that every process gets the shorter slots while the chain still has its old
/// notice. A node whose clock seems behind is not ready.
#[test]
#[ignore = "known bug health-5: BROKEN: the old notice is taken for a slow clock"]
fn a_node_that_gets_shorter_slots_before_its_chain_does_not_blame_its_clock() {
    let timing = Timing::new(6000, 4000, Some(2000), 3600).unwrap();
    let seems_behind = |notice: Duration| {
        let mut state = NodeState::new(timing);
        for number in 1..5 {
            let start = Time(0) + SLOT * number;
            let info = SlotInfo { timing, ..slot(number.into(), start) };
            state.input(start - notice, &Input::Slot(info.into()));
        }
        state.read(|snapshot| snapshot.schedule.is_clock_behind())
    };
    assert!(!seems_behind(timing.notice()), "the control failed");
    assert!(!seems_behind(NOTICE), "BROKEN: the old notice is taken for a slow clock");
}

#[tokio::test(start_paused = true)]
async fn no_clock_keeps_a_slot_from_counting_as_begun_four_seconds_after_its_announcement() {
    let (mut state, start) = (NodeState::default(), Time(0) + RETENTION);
    state.input(start - NOTICE, &Input::Slot(slot(7, start).into()));
    let begun = |now| state.read(|snapshot| snapshot.progress(now)).unwrap().begun;
    // The second is a client that is late, or a host that was suspended.
    assert_eq!([begun(start - NOTICE), begun(start - client_lag_max(<_>::default()))], [6, 7]);
    tokio::time::sleep(NOTICE - client_lag_max(<_>::default())).await;
    assert_eq!(begun(Time(0)), 7);
}

#[tokio::test(start_paused = true)]
async fn a_host_whose_next_announcement_is_overdue_makes_no_report() {
    let (mut state, start) = (NodeState::default(), Time(0) + RETENTION);
    state.input(start - NOTICE, &Input::Slot(slot(7, start).into()));
    let reports = |now| state.read(|snapshot| snapshot.reported_progress(now)).is_some();
    assert_eq!([reports(start + SLOT - NOTICE), reports(start + NOTICE)], [true, false]);
    tokio::time::sleep(NOTICE + SLOT).await;
    assert!(!reports(Time(0)), "though its clock has been put back");
}

#[test]
fn a_chain_is_silent_only_when_it_falls_behind_its_own_pace() {
    for (gaps, slots_to_silence) in [([1, 1], 1), ([1, 3], 1), ([4, 3], 3), ([90, 90], 5)] {
        let (mut state, mut start) = (NodeState::default(), Time(0) + RETENTION);
        for (number, gap) in (0..).zip([0, gaps[0], gaps[1]]) {
            start = start + SLOT * gap;
            state.input(start - NOTICE, &Input::Slot(slot(number, start).into()));
        }
        let due = start + SLOT * slots_to_silence;
        let silent = [due - NOTICE, due].map(|now| state.read(|it| it.schedule.is_silent(now)));
        assert_eq!(silent, [false, true], "{gaps:?}");
        assert!(!state.read(|it| it.schedule.is_current(start + SLOT)));
    }
}

#[test]
fn a_builder_says_that_it_skips_its_own_slots_that_were_announced_before_it_joined() {
    let (mut state, start) = (NodeState::default(), Time(0) + SLOT);
    let slots = [slot(1, start), slot(2, start + SLOT)].map(Arc::new);
    let joined = start + SLOT - NOTICE;
    state.input(joined, &Input::Joined(slots.into()));
    let skipped = |builder, now| state.read(|it| it.skipped_slot(builder, now));
    assert_eq!(skipped(BUILDER.validator, joined), Some(1));
    assert_eq!(skipped(BUILDER.validator, start + SLOT), Some(2));
    assert_eq!(skipped(BUILDER.validator, start + SLOT * 2), None);
    assert_eq!(skipped(Validator(7), joined), None);
}
