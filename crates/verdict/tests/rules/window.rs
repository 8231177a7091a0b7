//! Which noes a window has, and how well the listener could hear in it.

use std::ops::Range;

use larkspur_verdict::{Exposure, Limit, Moment, Peer, Premises, Start, Tally, Timetable, Window};

use crate::{PREMISES, TIMETABLE, announced_late, at, ms, rng};

/// So many witnesses make ten batches.
const WITNESSES: u32 = 1000;
/// The milliseconds between two batches.
const BATCH_GAP: i64 = 30;

pub fn open(timetable: Timetable, start: Start) -> Window {
    let witnesses = (0..WITNESSES).collect();
    Window::new(&mut rng(1), &PREMISES, (timetable, start), witnesses, (100.0, ms(1)))
}

/// Subscribes from the first of these `millis` on, sends a ping and a train in each, and takes the pongs that have
/// arrived by their end. `answer` says when a pong arrives, from when its ping was sent.
fn ping(window: Window, millis: Range<i64>, answer: impl Fn(i64) -> Option<i64>) -> Window {
    ping_with_delays(window, millis, |_| 0, answer)
}

/// The same, where `delay` says what a batch asks for, from when it is sent.
fn ping_with_delays(
    mut window: Window,
    millis: Range<i64>,
    delay: impl Fn(i64) -> i64,
    answer: impl Fn(i64) -> Option<i64>,
) -> Window {
    let mut pongs = Vec::new();
    for (sent, nonce) in (millis.start..=millis.end).zip((0..).step_by(10)) {
        if (sent - millis.start) % BATCH_GAP == 0 {
            window.next_batch(at(sent), ms(delay(sent) as u64));
        }
        let witness =
            window.next_to_ping_behind_batch(at(sent), nonce).expect("there are spare pings");
        let train = Vec::from_iter((nonce + 1..).take(window.train()));
        let other = window.next_train(at(sent), &train).expect("there are spare pings");
        if let Some(arrives) = answer(sent).filter(|&it| it <= millis.end) {
            pongs.push((arrives, witness, nonce));
            pongs.extend(train.into_iter().map(|nonce| (arrives, other, nonce)));
        }
    }
    pongs.sort_unstable();
    for (arrives, witness, nonce) in pongs {
        assert!(window.ponged(witness, nonce, at(arrives)));
    }
    window
}

/// A listener that has subscribed and pinged from the slot's start `until` some millisecond.
pub fn listen(until: i64, answer: impl Fn(i64) -> Option<i64>) -> Window {
    ping(open(TIMETABLE, announced_late(0)), 0..until, answer)
}

/// The same as [`listen`], for leases that are all to begin at 2,000 ms.
fn listen_later(until: i64, answer: impl Fn(i64) -> Option<i64>) -> Window {
    let window = open(TIMETABLE, announced_late(0));
    ping_with_delays(window, 0..until, |sent| (2000 - sent).max(0), answer)
}

fn ends_at(window: &Window) -> Option<Moment> {
    window.span().map(|span| span.end)
}

/// The milliseconds of the latest window for which the link was seen to work.
pub fn working(window: &Window) -> i64 {
    (window.exposure().unwrap().working * 400.0).round() as i64
}

/// The subscriptions that count in the latest window, and those that could have.
fn subscribed(window: &Window) -> (u32, u32) {
    let Exposure { subscribed, sent, .. } = window.exposure().unwrap();
    (subscribed, sent)
}

/// The noes of the latest window, once witnesses of band 0 have said "not yet" at these times.
fn noes(mut window: Window, words: &[(Peer, i64)]) -> u32 {
    words.iter().for_each(|&(witness, millis)| window.said_not_yet(witness, 0, at(millis)));
    window.tally().unwrap().noes
}

#[test]
fn a_window_passes_with_no_more_noes_than_its_limit() {
    let mut window = listen(3000, Some);
    let exposure = Exposure { working: 1.0, subscribed: WITNESSES, sent: WITNESSES };
    assert_eq!(window.exposure(), Some(exposure));
    let allowed = Limit::new(&PREMISES).allowed(exposure);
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
    assert_eq!((short.span(), short.tally()), (None, None));
    assert_eq!((whole.span(), whole.tally().is_some()), (Some(at(0)..at(400)), true));
}

#[test]
fn a_window_ends_at_the_latest_answer_that_has_been_read() {
    let mut window = listen(2000, |sent| (sent < 1005).then_some(sent));
    assert_eq!(ends_at(&window), Some(at(1000)));
    let witness = window.next_to_ping(at(900), 7).unwrap();
    assert!(window.ponged(witness, 7, at(900)));
    assert_eq!(ends_at(&window), Some(at(1000)));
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
fn a_listener_that_looks_back_counts_the_noes_from_just_before_the_window_too() {
    let window = listen(3000, Some).looking_back(ms(100));
    assert_eq!(noes(window, &[(1, 2499), (2, 2500), (3, 2600)]), 2);
}

#[test]
fn a_window_knows_how_many_witnesses_have_ever_said_not_yet() {
    let mut window = listen(3000, Some);
    [(1, 100), (2, 2900), (1, 2900)]
        .into_iter()
        .for_each(|(it, millis)| window.said_not_yet(it, 0, at(millis)));
    assert_eq!(window.deniers_heard(), 2);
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
fn no_window_begins_before_every_witness_knows_of_the_slot() {
    // Its clock may be 4 s ahead, and its witnesses may be told 5 s late.
    let listen = |until| ping(open(TIMETABLE, announced_late(4000)), 0..until, Some);
    assert_eq!([1399, 1400].map(|it| ends_at(&listen(it))), [None, Some(at(1400))]);
    assert_eq!(subscribed(&listen(2500)), (0, 0), "earlier subscriptions may have reached nobody");
}

#[test]
fn no_window_ends_after_the_deadline_by_either_reference() {
    for (late, deadline) in [(0, 4000), (700, 4000), (-700, 3300)] {
        let window = ping(open(TIMETABLE, announced_late(late)), 2000..5000, Some);
        assert_eq!(ends_at(&window), Some(at(deadline - 10)), "{late}");
    }
}

#[test]
fn a_pong_must_answer_a_ping_and_does_so_once() {
    cov_mark::check!(pong_answers_no_ping);
    let mut window = open(TIMETABLE, announced_late(0));
    let witness = window.next_to_ping(at(1000), 7).unwrap();
    assert!(!window.ponged(witness, 8, at(1000)) && !window.ponged(witness + 1, 7, at(1000)));
    assert_eq!(ends_at(&window), None);
    assert!(window.ponged(witness, 7, at(1000)) && !window.ponged(witness, 7, at(1100)));
    assert_eq!(ends_at(&window), Some(at(1000)));
}

#[test]
fn an_answer_that_was_saved_up_does_not_show_that_the_link_works() {
    assert_eq!(working(&listen(3000, |sent| Some(sent + 400))), 400);
    assert_eq!(listen(3000, |sent| Some(sent + 401)).tally(), None);
}

#[test]
fn an_answer_vouches_for_as_many_pings_as_it_takes_to_find_an_honest_witness() {
    for (known, pings) in [(9999, 3), (8000, 5)] {
        let (premises, times) = (Premises { known, ..PREMISES }, (TIMETABLE, announced_late(0)));
        let window =
            Window::new(&mut rng(1), &premises, times, (0..WITNESSES).collect(), (100.0, ms(1)));
        let window = ping(window, 0..3000, |sent| (sent % 10 == 0).then_some(sent));
        assert_eq!((working(&window), window.batches().0), (40 * pings, 10));
    }
}

#[test]
fn answers_vouch_for_their_own_tick_and_at_most_two_before_it() {
    let stalled = |sent| Some(if (2760..2900).contains(&sent) { 2900 } else { sent });
    assert_eq!(working(&listen(3000, stalled)), 400 - 140 + 20);
    // Five answers are worth 15 ms.
    let lone = |sent| (sent < 2750 || (2880..2885).contains(&sent) || sent == 3000).then_some(sent);
    assert_eq!(working(&listen(3000, lone)), 150 + 15);
}

#[test]
fn answers_show_nothing_while_the_downlink_is_full() {
    let mut window = listen(3000, Some);
    window.link_was_full(at(2709)..at(2740));
    assert_eq!(working(&window), 400 - 50);
    window.link_was_full(at(-1000)..at(9000));
    assert_eq!(working(&window), 0);
}

#[test]
fn a_break_lowers_the_limit_and_does_not_start_the_window_again() {
    let sound = listen(3000, Some);
    let mut broken = sound.clone();
    broken.link_was_full(at(2800)..at(2839));
    assert_eq!(working(&broken), 360);
    let [sound, broken] = [sound, broken].map(|it| it.tally().unwrap());
    assert!(broken.passes() && broken.allowed < sound.allowed);
}

#[test]
fn a_batch_counts_only_once_a_ping_that_closely_followed_it_is_answered() {
    // The uplink is cut from the second batch on, until 20 or 21 ms after the fourth.
    let cut = |until| listen(3000, |sent| (!(30..until).contains(&sent)).then_some(sent));
    assert_eq!([110, 111].map(|it| subscribed(&cut(it))), [(800, 1000), (700, 1000)]);
}

#[test]
fn a_batch_is_awaited_until_a_ping_behind_it_is_answered() {
    let mut window = open(TIMETABLE, announced_late(0));
    assert!(!window.awaits_batch());
    window.next_batch(at(0), ms(0));
    let witness = window.next_to_ping_behind_batch(at(0), 1).unwrap();
    assert!(window.awaits_batch() && window.batches_left() == 0);
    window.ponged(witness, 1, at(50));
    assert!(!window.awaits_batch() && window.batches_left() == 1);
}

#[test]
fn a_lost_batch_is_missing_until_it_is_repeated() {
    let mut window = open(TIMETABLE, announced_late(0));
    let batches = [0, 30, 60].map(|sent| window.next_batch(at(sent), ms(0)).to_vec());
    let witness = window.next_to_ping_behind_batch(at(60), 1).unwrap();
    window.ponged(witness, 1, at(100));
    for (batch, lost_at) in [(0, 400), (1, 430)] {
        assert_eq!(window.missing_batch(), Some((batch, at(lost_at))));
        assert_eq!(window.repeat_batch(batch, at(lost_at), ms(0)), batches[batch]);
    }
    assert_eq!((window.missing_batch(), window.batches()), (None, (3, 10)));
}

#[test]
fn a_repeated_batch_counts_once_and_from_its_own_sending() {
    // The first batch is lost, and the second is not.
    let counted = |repeated, until| {
        let mut window = listen(1000, |sent| (sent >= 30).then_some(sent));
        window.repeat_batch(repeated, at(1000), ms(0));
        for (nonce, millis) in [(u32::MAX, 1000), (u32::MAX - 1, until)] {
            let witness = window.next_to_ping_behind_batch(at(millis), nonce).unwrap();
            window.ponged(witness, nonce, at(millis));
        }
        subscribed(&window)
    };
    assert_eq!([counted(0, 1790), counted(0, 1800)], [(900, 1000), (1000, 1000)]);
    assert_eq!(counted(1, 1800), (900, 1000));
}

#[test]
fn a_steady_ping_does_not_show_that_a_batch_left() {
    let mut window = open(TIMETABLE, announced_late(0));
    window.next_batch(at(0), ms(0));
    for (nonce, millis) in [(1, 0), (2, 1000)] {
        let witness = window.next_to_ping(at(millis), nonce).unwrap();
        assert!(window.ponged(witness, nonce, at(millis)));
    }
    assert_eq!(subscribed(&window), (0, 100));
}

#[test]
fn a_ping_from_before_a_batch_does_not_show_that_it_left() {
    let window = listen(3000, |sent| match sent {
        0..30 => Some(sent + 300),
        30..400 => None,
        _ => Some(sent),
    });
    assert_eq!(subscribed(&window), (100, 1000));
}

#[test]
fn a_batch_counts_only_a_round_trip_after_it_was_seen_to_leave() {
    let prompt = [790, 800, 820, 830].map(|until| subscribed(&listen(until, Some)).0);
    assert_eq!(prompt, [0, 100, 100, 200]);
    let stalled = |until| subscribed(&listen(until, |sent| Some(sent.max(1000))));
    assert_eq!([1790, 1800].map(stalled), [(0, 1000), (1000, 1000)]);
}

#[test]
fn a_delayed_batch_counts_from_a_round_trip_after_its_lease_begins_until_the_deadline() {
    let counted = [1000, 2790, 2800, 3990].map(|until| subscribed(&listen_later(until, Some)));
    assert_eq!(counted, [0, 0, 1000, 1000].map(|it| (it, it)));
}

#[test]
fn a_delay_runs_from_when_its_batch_was_seen_to_leave() {
    // The first four batches are held up by 100, 70, 40 and 10 ms, long before their leases.
    let counted = |until| subscribed(&listen_later(until, |sent| Some(sent.max(100))));
    let expected = [600, 700, 900, 1000].map(|it| (it, 1000));
    assert_eq!([2800, 2810, 2890, 2900].map(counted), expected);
}

#[test]
fn a_delay_does_not_make_up_for_subscribing_before_every_witness_knows_of_the_slot() {
    // It may subscribe from 1,000 ms, which only the last five batches wait for.
    let window = ping_with_delays(open(TIMETABLE, announced_late(4000)), 850..3000, |_| 500, Some);
    assert_eq!(subscribed(&window), (500, 500));
}

#[test]
fn a_window_knows_how_many_of_its_batches_have_been_sent() {
    let batches = [0, 30, 1000].map(|until| listen(until, Some).batches());
    assert_eq!(batches, [(1, 10), (2, 10), (10, 10)]);
}

#[test]
fn witnesses_are_subscribed_to_once_in_a_secret_order_and_no_more_than_the_surplus() {
    let subscriptions = |surplus| {
        let (times, witnesses) = ((TIMETABLE, announced_late(0)), (0..WITNESSES).collect());
        let mut window = Window::new(&mut rng(1), &PREMISES, times, witnesses, (surplus, ms(1)));
        Vec::from_iter((0..20).flat_map(|_| window.next_batch(at(0), ms(0)).to_vec()))
    };
    let (all, needed) = (subscriptions(100.0), Limit::new(&PREMISES).subscriptions_min());
    assert!(all.len() == WITNESSES as usize && (0..WITNESSES).all(|it| all.contains(&it)));
    assert!(!all.is_sorted() && subscriptions(1.5) == all[..(1.5 * needed) as usize]);
}

#[test]
fn witnesses_are_pinged_in_another_secret_order_and_no_more_often_than_they_answer() {
    cov_mark::check!(window_has_spent_its_pings);
    let mut window = open(Timetable { pings: 2, ..TIMETABLE }, announced_late(0));
    let pinged: Vec<_> = (0..5000).map_while(|nonce| window.next_to_ping(at(0), nonce)).collect();
    let (first, second) = pinged.split_at(WITNESSES as usize);
    assert!(first == second && !first.is_sorted() && !first.iter().rev().is_sorted());
    assert!((0..WITNESSES).all(|witness| first.contains(&witness)));
    let batch = window.next_batch(at(0), ms(0));
    assert!(!first.starts_with(batch) && !first.iter().rev().take(batch.len()).eq(batch));
}
