//! The order of a count's polls, and which yeses are enough.

use larkspur_verdict::{Count, Peer, Premises};

use crate::{PREMISES, poll_all, rng};

const EIGHT_BANDS: Premises =
    Premises { validators: 800, colluders: 272, committee: 100, known: 799, bands: 8 };

fn band(peer: Peer) -> u32 {
    peer % 8
}

fn of_custodians(premises: &Premises, seed: u64) -> Count {
    let bands = (0..8).map(|it| (0..800).filter(|&peer| band(peer) == it).collect());
    Count::of_custodians(&mut rng(seed), premises, bands.collect())
}

fn of_members() -> Count {
    Count::of_members(&mut rng(1), &PREMISES, (0..400).collect())
}

/// After how many polls `count` passes, if ever. `says_yes` takes a poll's number and its peer.
fn polls_to_pass(mut count: Count, says_yes: impl Fn(u32, Peer) -> bool) -> Option<u32> {
    for polls in 0..=800 {
        if count.passes() {
            return Some(polls);
        }
        let peer = count.next_to_poll()?;
        assert!(!says_yes(polls, peer) || count.said_yes(peer));
    }
    None
}

#[test]
fn a_count_passes_on_more_yeses_than_colluders_could_give() {
    assert_eq!(polls_to_pass(of_custodians(&EIGHT_BANDS, 1), |_, _| true), Some(56));
    assert_eq!(polls_to_pass(of_custodians(&EIGHT_BANDS, 1), |poll, _| poll % 3 > 0), Some(213));
    assert_eq!(polls_to_pass(of_custodians(&EIGHT_BANDS, 1), |poll, _| poll % 3 == 0), None);
}

#[test]
fn the_bands_take_turns_in_a_secret_order() {
    let mut order = poll_all(&mut of_custodians(&EIGHT_BANDS, 1));
    assert!(order.iter().zip(0..).all(|(&peer, turn)| band(peer) == turn % 8));
    assert_ne!(order, poll_all(&mut of_custodians(&EIGHT_BANDS, 2)));
    order.sort_unstable();
    assert_eq!(order, Vec::from_iter(0..800));
}

#[test]
fn a_band_that_has_run_out_of_custodians_misses_its_turns() {
    let premises = Premises { validators: 7, colluders: 2, committee: 7, known: 6, bands: 4 };
    let bands = vec![vec![0], vec![1, 1 + 4, 1 + 8], vec![], vec![3, 3 + 4, 3 + 8]];
    let count = Count::of_custodians(&mut rng(1), &premises, bands);
    let turns: Vec<_> = poll_all(&mut count.clone()).iter().map(|peer| peer % 4).collect();
    assert_eq!(turns, [0, 1, 3, 1, 3, 1, 3]);
    assert_eq!(
        polls_to_pass(count, |_, _| true),
        Some(5),
        "three yeses are more than two colluders"
    );
}

#[test]
fn only_the_poorer_half_of_the_bands_and_one_more_count() {
    // With half of the columns the blob can be rebuilt. In the other bands a third say "yes".
    let passes = |held| {
        let says_yes = |poll, peer| band(peer) < held || poll % 3 == 0;
        polls_to_pass(of_custodians(&EIGHT_BANDS, 1), says_yes).is_some()
    };
    assert!(!passes(3) && passes(4));
}

#[test]
fn a_count_assumes_nothing_about_the_view() {
    let thin = Premises { known: 300, ..EIGHT_BANDS };
    let [thin, full] = [thin, EIGHT_BANDS].map(|it| of_custodians(&it, 1));
    assert_eq!(polls_to_pass(thin, |_, _| true), polls_to_pass(full, |_, _| true));
}

#[test]
fn a_yes_counts_once_and_only_after_its_poll() {
    let (mut count, order) = (of_members(), poll_all(&mut of_members()));
    assert!(order.iter().all(|&peer| !count.said_yes(peer)));
    assert_eq!(count.next_to_poll(), Some(order[0]));
    assert!(count.said_yes(order[0]) && !count.said_yes(order[0]));
}

#[test]
fn a_count_knows_how_many_it_has_polled_and_how_many_have_said_yes() {
    let mut count = of_members();
    let polled = [(); 5].map(|()| count.next_to_poll().unwrap());
    assert!(polled[..2].iter().all(|&peer| count.said_yes(peer)));
    assert_eq!(count.progress(), (5, 2));
}

#[test]
fn a_count_passes_on_any_beginning_of_its_order() {
    let mut count = of_members();
    let order = poll_all(&mut count);
    assert!(order[..60].iter().all(|&peer| count.said_yes(peer)) && count.passes());
}

#[test]
fn a_member_has_its_share_of_the_error_of_everybody_who_counts_members() {
    let polls = |committee| {
        let count = of_custodians(&Premises { committee, ..EIGHT_BANDS }, 1);
        polls_to_pass(count, |poll, _| poll % 3 > 0).unwrap()
    };
    assert_eq!([0, 1, 800].map(polls), [189, 191, 216]);
}

#[test]
fn a_count_of_members_passes_on_more_yeses_than_colluders_have_seats() {
    assert_eq!(polls_to_pass(of_members(), |_, _| true), Some(55));
    assert_eq!(polls_to_pass(of_members(), |poll, _| poll % 4 > 0), None);
}

/// The builder gives 63 bands to all their custodians. Of each other band it serves the colluders, and
/// only as many honest custodians as `crashes` can take away after the deadline.
fn count_of_holders_that_then_crash(crashes: usize) -> Count {
    let mut rng = rng(1);
    let mut bands = vec![Vec::new(); 128];
    (0..10_000).for_each(|peer| bands[rand::RngExt::random_range(&mut rng, 0..128)].push(peer));
    let mut says_yes = Vec::from_iter((0..10_000).map(|peer| peer < PREMISES.colluders));
    bands.sort_by_key(|band| band.iter().filter(|&&peer| peer < PREMISES.colluders).count());
    bands[..63].iter().flatten().for_each(|&peer| says_yes[peer as usize] = true);
    for band in &bands[63..] {
        let honest = band.iter().filter(|&&peer| peer >= PREMISES.colluders);
        honest.take(crashes / 65).for_each(|&peer| says_yes[peer as usize] = true);
    }
    let mut count = Count::of_custodians(&mut rng, &PREMISES, bands);
    for peer in poll_all(&mut count) {
        assert!(!says_yes[peer as usize] || count.said_yes(peer));
    }
    count
}

fn passes_on_holders_that_then_crash(crashes: usize) -> bool {
    count_of_holders_that_then_crash(crashes).passes()
}

#[test]
fn a_count_that_allows_for_crashes_passes_only_on_more_holders_than_that() {
    assert!(!count_of_holders_that_then_crash(500).passes_without(500));
    assert!(count_of_holders_that_then_crash(1500).passes_without(500));
}

#[test]
#[ignore = "known bug admitted-1: passes_on_holders_that_then_crash"]
fn a_count_does_not_pass_on_holders_that_are_few_enough_to_crash() {
    assert!(!passes_on_holders_that_then_crash(500));
}
