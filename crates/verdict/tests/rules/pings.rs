//! What the answers to a listener's pings show, and what they do not.

use larkspur_verdict::{Peer, Premises, TRAIN_MAX, Window};

use crate::window::{listen, open, working};
use crate::{PREMISES, TIMETABLE, announced_late, at, ms, rng};

/// The nonces of a train that [`listen`] does not use.
const TRAIN: [u32; 2] = [u32::MAX - 1, u32::MAX];

/// A listener that has heard nothing from 2,900 ms until 3,000, and the witness of one more train.
fn with_a_gap() -> (Window, Peer) {
    let mut window = listen(3000, |sent| (!(2900..3000).contains(&sent)).then_some(sent));
    let witness = window.next_train(at(2900), &TRAIN).unwrap();
    (window, witness)
}

/// The milliseconds that a train adds, if pongs arrive for these of its pings at these times.
fn worth(pongs: &[(usize, i64)]) -> i64 {
    let (mut window, witness) = with_a_gap();
    let before = working(&window);
    pongs.iter().for_each(|&(ping, millis)| _ = window.ponged(witness, TRAIN[ping], at(millis)));
    working(&window) - before
}

#[test]
fn a_train_counts_only_if_each_of_its_pings_has_exactly_one_pong() {
    assert_eq!(worth(&[(1, 2950), (0, 2950)]), 3);
    for pings in [&[0][..], &[0, 0], &[0, 0, 1], &[0, 1, 1], &[0, 1, 1, 0]] {
        assert_eq!(worth(&Vec::from_iter(pings.iter().map(|&it| (it, 2950)))), 0, "{pings:?}");
    }
}

#[test]
fn the_pongs_of_a_train_must_come_together() {
    assert_eq!([2970, 2971].map(|it| worth(&[(0, 2950), (1, it)])), [3, 0]);
}

#[test]
fn a_single_ping_does_not_show_that_the_link_works() {
    let (mut window, _) = with_a_gap();
    let witness = window.next_to_ping(at(2950), 9).unwrap();
    assert!(window.ponged(witness, 9, at(2950)));
    assert_eq!(working(&window), 300);
}

#[test]
#[should_panic(expected = "left == right")]
fn a_train_has_all_its_pings() {
    open(TIMETABLE, announced_late(0)).next_train(at(0), &[1]);
}

fn train_in_a_view_of(known: u32) -> usize {
    let (premises, times) = (Premises { known, ..PREMISES }, (TIMETABLE, announced_late(0)));
    Window::new(&mut rng(1), &premises, times, Vec::new(), (1.0, ms(1))).train()
}

#[test]
fn a_view_with_more_colluders_for_each_honest_peer_takes_longer_trains() {
    assert_eq!([9999, 9000, 8000, 7000, 6500].map(train_in_a_view_of), [2, 2, 3, 3, 4]);
    assert_eq!(train_in_a_view_of(6500), TRAIN_MAX as usize);
}

/// A third of the trains fill every tick, but that is what 42% loss on each round trip leaves.
#[test]
fn a_link_that_fills_every_tick_is_not_taken_to_lose_less_than_it_may() {
    let answering = |of_ten| working(&listen(3000, |sent| (sent % 10 < of_ten).then_some(sent)));
    assert_eq!([4, 5].map(answering), [393, 400]);
}

#[test]
fn the_link_is_not_trusted_for_a_round_trip_after_a_cut() {
    let cut =
        |from, until| working(&listen(until, |it| (!(from..2500).contains(&it)).then_some(it)));
    assert_eq!([2800, 2900, 3000, 3300].map(|until| cut(2350, until)), [0, 0, 100, 400]);
    assert_eq!(cut(2360, 2900), 400, "a shorter break counts as loss");
}

#[test]
fn single_pings_show_that_the_link_is_not_cut() {
    let mut window = listen(2900, |sent| (!(2300..2500).contains(&sent)).then_some(sent));
    let witness = window.next_to_ping(at(2400), 9).unwrap();
    assert!(working(&window) == 0 && window.ponged(witness, 9, at(2400)));
    assert_eq!(working(&window), 400);
}

/// A sound window in which so many witnesses have answered a train with "astray" `at` some time.
fn with_strays(count: usize, millis: i64) -> (Window, Vec<Peer>) {
    let mut window = listen(3000, Some);
    let strays = (0..count).map(|_| {
        let witness = window.next_train(at(millis), &TRAIN).unwrap();
        assert!(TRAIN.iter().all(|&nonce| window.strayed(witness, nonce, at(millis))));
        witness
    });
    let strays = strays.collect();
    (window, strays)
}

#[test]
fn every_stray_is_taken_for_a_denier_that_cannot_be_heard() {
    // A train goes in each millisecond, 1,351 of the 9,999 peers may be all the deniers, and the weight is 1.25.
    assert_eq!([10, 70].map(|it| working(&with_strays(it, 2900).0)), [400 - 93, 0]);
}

#[test]
fn a_stray_counts_from_the_beginning_of_the_window_on_and_must_answer_a_ping() {
    assert_eq!([2599, 2600, 3100].map(|it| working(&with_strays(1, it).0)), [398, 391, 391]);
    let (mut window, strays) = with_strays(1, 2000);
    assert!(!window.strayed(strays[0], 9, at(2900)) && working(&window) == 400);
}

#[test]
fn a_stray_counts_against_every_window_that_a_late_pong_to_its_ping_could_fill() {
    // They are 100 of the 1,702 pings and trains since 2,200 ms.
    assert_eq!([2199, 2200].map(|it| working(&with_strays(100, it).0)), [400, 183]);
}

#[test]
fn a_link_is_cut_once_fifteen_whole_ticks_have_had_no_pong() {
    let window = listen(2000, Some);
    assert_eq!([2159, 2160].map(|it| window.is_cut(at(it))), [false, true]);
}

#[test]
fn a_pong_to_the_same_train_cancels_an_astray_whichever_comes_first() {
    let (mut window, strays) = with_strays(1, 2900);
    assert!(window.ponged(strays[0], TRAIN[0], at(2900)) && working(&window) == 400);
    assert!(window.strayed(strays[0], TRAIN[1], at(2900)) && working(&window) == 400);
}

#[test]
fn a_witness_counts_as_a_stray_or_as_a_no_and_never_as_both() {
    let (mut window, strays) = with_strays(1, 2900);
    window.said_not_yet(strays[0], 0, at(2599));
    assert_eq!((working(&window), window.tally().unwrap().noes), (391, 0));
    window.said_not_yet(strays[0], 0, at(2600));
    assert_eq!((working(&window), window.tally().unwrap().noes), (400, 1));
}
