//! A chain's timing: its limits, and the times that follow from it.

use larkspur_verdict::Timing;

use crate::ms;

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
        (4000, 8001, Some(4000), 3600, "deadline_ms"),
        (40_000, 60_001, Some(4000), 3600, "deadline_ms"),
        (4000, 4000, None, 3600, "notice_ms"),
        (4000, 6000, None, 3600, "notice_ms"),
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
fn a_refusal_gives_the_range_that_the_other_parameters_allow() {
    let refusal = Timing::new(6000, 12_500, None, 3600).unwrap_err().to_string();
    assert!(
        refusal.starts_with("deadline_ms is 12500, and must be from 1000 to 12000: "),
        "{refusal}"
    );
}

#[test]
fn a_part_of_a_slot_counts_as_a_slot() {
    assert_eq!([24_000, 24_001].map(|span| Timing::DEFAULT.slots_in(ms(span))), [2, 3]);
}

#[test]
fn a_timing_gives_back_its_parameters() {
    let timing = Timing::new(6000, 2000, Some(3000), 7200).unwrap();
    let times = [timing.slot(), timing.deadline(), timing.notice(), timing.custody()];
    assert_eq!(times, [6000, 2000, 3000, 7_200_000].map(ms));
}

#[test]
fn only_an_earlier_deadline_brings_an_age_forward() {
    let hastened = |deadline| Timing::new(12_000, deadline, None, 3600).unwrap().hasten(ms(900));
    assert_eq!([2000, 4000, 9000].map(hastened), [450, 900, 900].map(ms));
}

#[test]
fn slots_overlap_unless_a_second_is_left() {
    let shape = |(deadline, notice)| {
        let timing = Timing::new(3000, deadline, Some(notice), 3600).unwrap();
        (timing.span(), timing.overlaps(), timing.slots_running(), timing.slots_open())
    };
    assert_eq!(shape((1000, 2000)), (ms(3000), false, 1, 1));
    assert_eq!(shape((2000, 3000)), (ms(3000), false, 1, 2));
    assert_eq!(shape((2001, 1000)), (ms(3001), true, 2, 2));
    assert_eq!(shape((5000, 3000)), (ms(6000), true, 2, 3));
    assert_eq!(shape((6000, 3000)), (ms(7000), true, 3, 3));
}
