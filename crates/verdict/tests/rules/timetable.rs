//! Who is whose witness, and when a slot starts.

use larkspur_verdict::{Class, DEADLINE, Lot, Question, Timetable};

use crate::{TIMETABLE, announced_late, at, ms};

/// Safety rests on all nodes having the same numbers, so a change here is a change of the protocol.
#[test]
fn the_timetable_is_pinned() {
    let row = |class, validators| {
        let Timetable { window, lots, speaks_from, polls_from, laps } =
            Timetable::new(class, validators);
        ([window, speaks_from, polls_from].map(|it| it.as_millis()), lots, laps)
    };
    assert_eq!(row(Class::Member, 10_000), ([400, 2050, 1900], 32_768, 2));
    assert_eq!(row(Class::Member, 256), ([400, 2050, 1900], 65_536, 10));
    assert_eq!(row(Class::Other, 10_000), ([800, 2450, 2500], 10_485, 2));
    assert_eq!(row(Class::Other, 256), ([800, 2450, 2500], 65_536, 2));
}

#[test]
fn a_window_is_at_least_a_round_trip_and_fits_before_the_deadline() {
    for class in [Class::Member, Class::Other] {
        let Timetable { window, speaks_from, polls_from, .. } = Timetable::new(class, 10_000);
        assert!(window >= ms(400) && speaks_from.max(polls_from) + window < DEADLINE);
    }
}

#[test]
fn a_lap_takes_a_window_at_least_and_the_laps_last_until_the_deadline() {
    let lap_min = |laps| Timetable { polls_from: ms(1000), laps, ..TIMETABLE }.lap_min();
    assert_eq!([2, 100].map(lap_min), [ms(1500), ms(400)]);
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
    assert_eq!(announced_late(700).randomness_out(), at(-8000));
    assert_eq!(announced_late(-700).randomness_out(), at(-8700));
}
