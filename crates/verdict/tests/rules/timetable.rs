//! Who is whose witness, and when a slot starts.

use larkspur_verdict::{Class, Lot, Question, ROUND_TRIP_MAX, Timetable, WINDOW};

use crate::{TIMETABLE, announced_late, at, ms};

/// Safety rests on all nodes having the same numbers, so a change here is a change of the protocol.
#[test]
fn the_timetable_is_pinned() {
    let row = |class, validators| {
        let Timetable { lease, overdue, lots, pings } = Timetable::new(class, validators);
        (lease.as_millis(), overdue.as_millis(), lots, pings)
    };
    assert_eq!([WINDOW, ROUND_TRIP_MAX], [ms(400); 2]);
    assert_eq!([Class::Member, Class::Other].map(Class::look_back), [ms(100), ms(0)]);
    assert_eq!(row(Class::Member, 10_000), (3600, 2200, 32_768, 1));
    assert_eq!(row(Class::Member, 256), (3600, 2200, 65_536, 20));
    assert_eq!(row(Class::Other, 10_000), (1600, 3000, 7864, 1));
    assert_eq!(row(Class::Other, 256), (1600, 3000, 65_536, 5));
}

#[test]
fn a_listener_listens_by_the_earlier_reference_and_never_long_before_its_chain_allows() {
    for (late, from, until) in [(0, 0, 4000), (700, 0, 4000), (-700, -700, 3300), (3500, 500, 4000)]
    {
        assert_eq!(announced_late(late).of_listening(), at(from)..at(until), "{late}");
    }
}

#[test]
fn a_witness_is_on_duty_for_as_long_as_the_last_listener_counts_on_it_by_both_references() {
    let ends = [0, 700, -700].map(|late| announced_late(late).duty_ends());
    assert_eq!(ends, [7800, 8500, 7800].map(at));
}

#[test]
fn a_lot_is_drawn_afresh_for_each_secret_slot_and_direction() {
    let lots = [
        Lot::draw(&[1; 32], &[2; 32], 3, 4),
        Lot::draw(&[9; 32], &[2; 32], 3, 4),
        Lot::draw(&[1; 32], &[9; 32], 3, 4),
        Lot::draw(&[1; 32], &[2; 32], 4, 3),
    ];
    assert_eq!(lots, [10_277, 23_165, 49_772, 19_255].map(Lot));
}

#[test]
fn the_witnesses_are_those_with_a_low_lot() {
    let timetable = Timetable { lots: 100, ..TIMETABLE };
    assert_eq!([0, 99, 100, 101].map(|it| timetable.pairs(Lot(it))), [true, true, false, false]);
}

#[test]
fn other_nodes_count_members_unless_the_committee_is_small() {
    assert_eq!(Class::Other.counts(100), Question::Member);
    assert_eq!(Class::Other.counts(99), Question::Custodian);
    assert_eq!(Class::Member.counts(400), Question::Custodian);
}

#[test]
fn a_view_dates_from_before_the_randomness_was_out_by_either_reference() {
    assert_eq!(announced_late(700).randomness_out(), at(-11_000));
    assert_eq!(announced_late(-700).randomness_out(), at(-11_700));
}
