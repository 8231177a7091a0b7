//! Which noes a window has, and how well the listener could hear in it.

use std::ops::Range;

use larkspur_verdict::{Exposure, Limit, Peer, Start, Tally, Timetable, Window};

use crate::{PREMISES, TIMETABLE, announced_late, at, ms, rng};

/// So many witnesses are polled once in a window if a poll goes out in every millisecond.
const WITNESSES: u32 = 400;

fn open(timetable: Timetable, start: Start) -> Window {
    Window::new(&mut rng(1), &PREMISES, (timetable, start), (0..WITNESSES).collect(), 100.0)
}

/// Polls in each of these `millis`, and takes the yeses that have arrived by their end. `answer`
/// says when the answer to a poll arrives, from when it was sent.
fn poll(mut window: Window, millis: Range<i64>, answer: impl Fn(i64) -> Option<i64>) -> Window {
    let mut yeses = Vec::new();
    for (sent, nonce) in (millis.start..=millis.end).zip(0..) {
        let witness = window.next_to_poll(at(sent), nonce).expect("there are laps to spare");
        yeses.extend(answer(sent).filter(|&it| it <= millis.end).map(|it| (it, witness, nonce)));
    }
    yeses.sort_unstable();
    for (arrives, witness, nonce) in yeses {
        assert!(window.said_yes(witness, nonce, at(arrives)));
    }
    window
}

/// A listener that has polled from the slot's start `until` some millisecond.
fn listen(until: i64, answer: impl Fn(i64) -> Option<i64>) -> Window {
    poll(open(TIMETABLE, announced_late(0)), 0..until, answer)
}

/// The milliseconds of the latest window for which the link was seen to work.
fn working(window: &Window) -> i64 {
    (window.exposure().unwrap().working * 400.0).round() as i64
}

fn drawing(window: &Window) -> i64 {
    window.exposure().unwrap().drawing.round() as i64
}

/// The noes of the latest window, once witnesses of band 0 have said "not yet" at these times.
fn noes(mut window: Window, words: &[(Peer, i64)]) -> u32 {
    words.iter().for_each(|&(witness, millis)| window.said_not_yet(witness, 0, at(millis)));
    window.tally().unwrap().noes
}

#[test]
fn a_window_passes_with_no_more_noes_than_its_limit() {
    let mut window = listen(3000, Some);
    let exposure = Exposure { working: 1.0, drawing: 400.0, is_spoken: true };
    assert_eq!(window.exposure(), Some(exposure));
    let allowed = Limit::new(&PREMISES, TIMETABLE).allowed(exposure);
    for noes in 0..=allowed.unwrap() + 1 {
        assert_eq!(window.tally(), Some(Tally { noes, allowed }));
        assert_eq!(window.tally().unwrap().passes(), Some(noes) <= allowed);
        window.said_not_yet(noes, 0, at(2900));
    }
    assert!(!Tally { noes: 0, allowed: None }.passes());
}

#[test]
fn only_a_whole_window_is_judged() {
    let (short, whole) = (listen(399, Some), listen(400, Some));
    assert_eq!((short.ends_at(), short.tally()), (None, None));
    assert_eq!((whole.ends_at(), whole.tally().is_some()), (Some(at(400)), true));
}

#[test]
fn a_window_ends_at_the_latest_answer_that_has_been_read() {
    let mut window = listen(2000, |sent| (sent < 1005).then_some(sent));
    assert_eq!(window.ends_at(), Some(at(1000)));
    let witness = window.next_to_poll(at(900), 7).unwrap();
    assert!(window.said_yes(witness, 7, at(900)));
    assert_eq!(window.ends_at(), Some(at(1000)));
}

#[test]
fn no_not_yet_is_ever_discarded() {
    let window = listen(3000, Some);
    // It follows the last at once, it is read before an older one, or it comes after the window.
    for words in [[(1, 2599), (1, 2600)], [(1, 2700), (1, 2000)], [(1, 2000), (1, 3500)]] {
        assert_eq!(noes(window.clone(), &words), 1, "{words:?}");
    }
}

#[test]
fn a_witness_counts_once_however_often_it_speaks() {
    assert_eq!(noes(listen(3000, Some), &[(1, 2700), (1, 2800), (1, 2900), (2, 2900)]), 2);
}

#[test]
fn a_not_yet_from_before_the_window_has_expired() {
    assert_eq!(noes(listen(3000, Some), &[(1, 2599), (2, 2600)]), 1);
}

#[test]
fn noes_that_only_answer_polls_count_for_a_round_trip_longer() {
    assert_eq!(noes(listen(2000, Some), &[(1, 1199), (2, 1200), (3, 1599)]), 2);
}

#[test]
fn only_the_louder_half_of_the_bands_and_one_more_count() {
    let mut window = listen(3000, Some);
    for witness in 0..128 + 10 {
        window.said_not_yet(witness, witness as u16 % 128, at(2900));
    }
    assert_eq!(window.tally().unwrap().noes, 65 + 10);
}

#[test]
fn unasked_words_are_expected_only_once_both_references_say_so() {
    for (late, spoken_from) in [(0, 2000), (-700, 2000), (700, 2700)] {
        let is_spoken = |until| {
            let window = poll(open(TIMETABLE, announced_late(late)), 0..until, Some);
            window.exposure().unwrap().is_spoken
        };
        assert!(!is_spoken(spoken_from + 399) && is_spoken(spoken_from + 400), "{late}");
    }
}

#[test]
fn no_window_begins_before_every_witness_knows_of_the_slot() {
    // Its clock may be 4 s ahead, and its witnesses may be told 5 s late.
    let ends_at = |until| poll(open(TIMETABLE, announced_late(4000)), 0..until, Some).ends_at();
    assert_eq!((ends_at(1399), ends_at(1400)), (None, Some(at(1400))));
    let window = poll(open(TIMETABLE, announced_late(4000)), 0..1400, Some);
    assert_eq!(drawing(&window), 0, "the polls before then drew nothing");
}

#[test]
fn no_window_ends_after_the_deadline_by_either_reference() {
    for (late, deadline) in [(0, 4000), (700, 4000), (-700, 3300)] {
        let window = poll(open(TIMETABLE, announced_late(late)), 2000..5000, Some);
        assert_eq!(window.ends_at(), Some(at(deadline - 10)), "{late}");
    }
}

#[test]
fn a_yes_must_answer_a_poll_and_does_so_once() {
    cov_mark::check!(yes_answers_no_poll);
    let mut window = open(TIMETABLE, announced_late(0));
    let witness = window.next_to_poll(at(1000), 7).unwrap();
    assert!(!window.said_yes(witness, 8, at(1000)) && !window.said_yes(witness + 1, 7, at(1000)));
    assert_eq!(window.ends_at(), None);
    assert!(window.said_yes(witness, 7, at(1000)) && !window.said_yes(witness, 7, at(1100)));
    assert_eq!(window.ends_at(), Some(at(1000)));
}

#[test]
fn an_answer_that_was_saved_up_does_not_show_that_the_link_works() {
    assert_eq!(working(&listen(3000, |sent| Some(sent + 400))), 400);
    assert_eq!(listen(3000, |sent| Some(sent + 401)).tally(), None);
}

#[test]
fn an_answer_shows_that_the_link_worked_for_the_time_of_three_polls() {
    assert_eq!(working(&listen(3000, |sent| (sent % 10 == 0).then_some(sent))), 40 * 3);
}

#[test]
fn answers_vouch_for_their_own_tick_and_at_most_two_before_it() {
    let stalled = |sent| Some(if (2700..2900).contains(&sent) { 2900 } else { sent });
    assert_eq!(working(&listen(3000, stalled)), 400 - 200 + 20);
    // Five answers are worth 15 ms.
    let lone = |sent| (sent < 2700 || (2800..2805).contains(&sent) || sent == 3000).then_some(sent);
    assert_eq!(working(&listen(3000, lone)), 100 + 15);
}

#[test]
fn answers_show_nothing_while_the_downlink_is_full() {
    let mut window = listen(3000, Some);
    window.link_was_full(at(2709)..at(2740));
    assert_eq!(working(&window), 400 - 50);
    window.link_was_full(at(-1000)..at(9000));
    assert_eq!((working(&window), drawing(&window)), (0, 0));
}

#[test]
fn a_break_lowers_the_limit_and_does_not_start_the_window_again() {
    let sound = listen(3000, Some);
    let mut broken = sound.clone();
    broken.link_was_full(at(2800)..at(2839));
    assert_eq!((working(&broken), drawing(&broken)), (360, 360));
    let [sound, broken] = [sound, broken].map(|it| it.tally().unwrap());
    assert!(broken.passes() && broken.allowed < sound.allowed);
}

#[test]
fn polls_that_were_not_seen_to_leave_draw_nothing() {
    // The uplink is cut, and colluders cover that with answers to earlier polls.
    let answer = |sent| match sent {
        2500..2700 if sent % 2 == 1 => Some(sent + 200),
        2700..2900 => None,
        _ => Some(sent),
    };
    let window = listen(3000, answer);
    assert_eq!((working(&window), drawing(&window)), (400, 200));
}

#[test]
fn polls_count_for_the_worst_round_trip() {
    // The link works in every other 100 ms, so answers that take 100 ms are nearly all lost.
    let window = listen(3000, |sent| (sent / 100 % 2 == 0).then_some(sent));
    assert_eq!((working(&window), drawing(&window)), (220, 20));
    // The farthest witnesses cannot have answered the first 400 ms of polls.
    let window = poll(open(TIMETABLE, announced_late(0)), 1000..1500, Some);
    assert_eq!(drawing(&window), 100);
}

#[test]
fn stalled_polls_count_only_a_round_trip_after_they_were_seen_to_leave() {
    let stalled = |until| {
        let window = open(TIMETABLE, announced_late(0));
        drawing(&poll(window, 1000..until, |sent| Some(sent.max(1400))))
    };
    assert_eq!([1700, 1800, 1900].map(stalled), [0, 0, 120]);
}

#[test]
fn after_a_break_the_paths_may_be_a_round_trip_longer() {
    let after_junk = |until| {
        let mut window = listen(until, Some);
        window.link_was_full(at(500)..at(1399));
        drawing(&window)
    };
    assert_eq!([1700, 1800, 1900].map(after_junk), [0, 0, 100]);
}

#[test]
fn witnesses_are_polled_in_a_secret_order_and_no_more_often_than_they_answer() {
    cov_mark::check!(window_has_spent_its_polls);
    let mut window = open(Timetable { laps: 2, ..TIMETABLE }, announced_late(0));
    let polled: Vec<_> = (0..1000).map_while(|nonce| window.next_to_poll(at(0), nonce)).collect();
    let (first, second) = polled.split_at(WITNESSES as usize);
    assert!(first == second && !first.is_sorted());
    assert!((0..WITNESSES).all(|witness| first.contains(&witness)));
}

#[test]
fn a_window_polls_at_the_pace_of_its_limit() {
    assert_eq!(open(TIMETABLE, announced_late(0)).poll_gap(), ms(1));
}
