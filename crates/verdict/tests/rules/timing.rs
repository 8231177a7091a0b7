//! A chain's timing: its limits, and what it may change in a roll call.

use larkspur_verdict::{ROUND_TRIP_MAX, Start, Timing, WINDOW};

use crate::{at, ms};

/// The extremes, and the timings that the documents name.
fn timings() -> [Timing; 7] {
    let slots_and_deadlines_s = [(2, 1), (6, 3), (12, 4), (12, 9), (24, 4), (60, 1), (60, 59)];
    slots_and_deadlines_s
        .map(|(slot, deadline)| Timing::new(1000 * slot, 1000 * deadline, None, 3600).unwrap())
}

#[test]
fn a_slot_is_announced_at_the_deadline_before_it_by_default() {
    assert_eq!(Timing::new(12_000, 4000, None, 3600), Ok(Timing::DEFAULT));
    assert_eq!(Timing::new(12_000, 9000, None, 3600).unwrap().notice(), ms(3000));
}

#[test]
fn an_impossible_timing_is_refused_by_the_name_of_its_key() {
    for (slot, deadline, notice, custody, key) in [
        (0, 0, None, 3600, "slot_ms"),
        (u64::MAX, 4000, None, 3600, "slot_ms"),
        (4000, 4000, None, 3600, "deadline_ms"),
        (4000, u64::MAX, None, 3600, "deadline_ms"),
        (12_000, 999, None, 3600, "deadline_ms"),
        (12_000, 4000, Some(999), 3600, "notice_ms"),
        (6000, 3000, Some(8000), 3600, "notice_ms"),
        (12_000, 4000, None, 3599, "custody_s"),
        (6000, 3000, None, 86_400, "custody_s"),
    ] {
        assert_eq!(Timing::new(slot, deadline, notice, custody).unwrap_err().key, key);
    }
}

#[test]
fn a_witness_covers_a_listener_whatever_timing_each_was_given() {
    for chain in timings() {
        let starts = timings().map(|own| Start::new(at(0), at(0) - chain.notice(), own));
        for listening in starts.map(|start| start.of_listening()) {
            // Every witness has had 5 s to hear of the slot, or all of the chain's notice.
            assert!(listening.start >= at(0).min(at(5000) - chain.notice()), "{chain:?}");
            assert!(listening.end.saturating_sub(listening.start) <= ms(4000));
            let counts_until = listening.end + ROUND_TRIP_MAX + WINDOW;
            assert!(starts.iter().all(|witness| witness.duty_ends() >= counts_until));
        }
    }
}

#[test]
fn a_refusal_gives_the_range_that_the_other_parameters_allow() {
    let refusal = Timing::new(6000, 5500, None, 3600).unwrap_err().to_string();
    assert!(
        refusal.starts_with("deadline_ms is 5500, and must be from 1000 to 5000: "),
        "{refusal}"
    );
}

#[test]
fn a_part_of_a_slot_counts_as_a_slot() {
    assert_eq!([24_000, 24_001].map(|span| Timing::DEFAULT.slots_in(ms(span))), [2, 3]);
}

#[test]
fn a_listener_whose_clock_is_ahead_leaves_witnesses_most_of_a_short_notice() {
    let timing = Timing::new(6000, 3000, None, 3600).unwrap();
    assert_eq!(Start::new(at(-2500), at(-3000), timing).of_listening().start, at(-1125));
}
