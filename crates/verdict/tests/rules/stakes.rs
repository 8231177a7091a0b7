//! The counts of a set with stakes.

use std::sync::Arc;

use larkspur_verdict::{Count, Counter, Peer, SeatCount, StakeCount, Stakeholder, Stakes};

use crate::{PREMISES, rng};

/// So many validators, each with this stake and so many bands.
type Class = (usize, u64, u16);

/// The validators of `classes`, numbered from 0 in that order.
fn stakes(classes: &[Class], bands: u16, colluding: f64) -> Arc<Stakes> {
    let each = classes.iter().flat_map(|&(count, stake, bands)| vec![(stake, bands); count]);
    let holders = each.zip(0..).map(|((stake, bands), peer)| Stakeholder { peer, stake, bands });
    Arc::new(Stakes::new(holders.collect(), bands, colluding))
}

/// A count over four bands, of which a third may collude. Each validator's bands begin at its number.
fn count_of(classes: &[Class]) -> Box<dyn Counter> {
    let mut bands = vec![Vec::new(); 4];
    let each = classes.iter().flat_map(|&(count, _, kept)| vec![usize::from(kept); count]);
    for (peer, kept) in each.enumerate() {
        (peer..peer + kept).for_each(|band| bands[band % 4].push(peer as Peer));
    }
    Box::new(StakeCount::new(&mut rng(1), stakes(classes, 4, 0.34), bands))
}

fn polls(count: &mut impl Counter) -> Vec<Peer> {
    std::iter::from_fn(|| count.next_to_poll()).take(20_000).collect()
}

/// How many of `peers` must say "yes", in that order, for `count` to pass.
fn yeses_needed(count: &mut impl Counter, peers: impl IntoIterator<Item = Peer>) -> Option<usize> {
    peers.into_iter().position(|peer| count.said_yes(peer) && count.passes()).map(|last| last + 1)
}

/// The figures are from a second implementation of the specification's formulas, with exact binomials.
#[test]
fn the_limits_of_a_count_by_stake_are_pinned() {
    for (classes, bands, colluding, limits, likely_from) in [
        (&[(1000, 1, 4)][..], 128, 0.34, [0.540304469364, 0.105257749146], 5404),
        (&[(10000, 3, 1)][..], 128, 0.34, [0.774663422731, 0.084948069502], 5591),
        (&[(10000, 1, 1)][..], 128, 0.6, [0.893373187011, 0.094265259260], 8285),
        (
            &[(2, 900, 16), (3, 200, 12), (40, 20, 5), (400, 3, 2)][..],
            16,
            0.3,
            [0.457929545340, 0.101828183042],
            4580,
        ),
    ] {
        let stakes = stakes(classes, bands, colluding);
        for (found, pinned) in [stakes.total_limit(), stakes.lead_limit()].into_iter().zip(limits) {
            assert!(f64::abs(found - pinned) < 1e-10, "{found} for {classes:?}");
        }
        let is_likely = |parts: i32| stakes.is_likely_to_pass(f64::from(parts) / 1e4);
        assert_eq!([likely_from - 1, likely_from].map(is_likely), [false, true], "{classes:?}");
    }
}

#[test]
fn a_third_of_the_stake_passes_no_count_in_however_many_keys() {
    let mut count = count_of(&[(340, 1, 4), (33, 20, 4)]);
    polls(&mut count);
    assert_eq!(yeses_needed(&mut count, (0..340).chain(0..340)), None);
    assert_eq!(
        yeses_needed(&mut count, 340..373),
        Some(3),
        "more than the twentieth that may crash"
    );
}

#[test]
fn yeses_from_too_few_bands_pass_no_count_by_stake() {
    let classes = [(4000, 2, 1)];
    let mut count = count_of(&classes);
    polls(&mut count);
    let in_one_band_or_colluding = (0..4000).filter(|peer| peer % 4 == 0 || *peer < 1360);
    assert_eq!(yeses_needed(&mut count, in_one_band_or_colluding), None);
}

#[test]
fn even_yeses_pass_on_their_lead_before_their_total_is_enough() {
    let classes = [(4000, 2, 1), (400, 5, 2)];
    let (limits, mut count) = (stakes(&classes, 4, 0.34), count_of(&classes));
    polls(&mut count);
    let needed = yeses_needed(&mut count, (0..4400).rev()).unwrap();
    let share = 0.2 + (needed - 400) as f64 / 5000.0;
    assert!(share < limits.total_limit());
    assert!(((share - 0.34) * 0.75 - limits.lead_limit()).abs() < 0.001, "{share}");
}

#[test]
fn the_richest_are_polled_first_and_more_than_once_and_only_the_polled_count() {
    let mut count = count_of(&[(1, 5, 1), (1, 15, 1), (1, 880, 4), (1, 100, 4)]);
    assert_eq!((count.said_yes(2), count.progress(), count.passes()), (false, (0, 0), false));
    assert_eq!(polls(&mut count), [2, 2, 2, 3, 3, 3, 1, 1, 0]);
    assert_eq!((count.said_yes(4), count.said_yes(3), count.progress()), (false, true, (4, 0)));
    assert_eq!((count.said_yes(2), count.progress(), count.passes()), (true, (4, 4), true));
}

#[test]
fn a_count_by_stake_is_forecast_to_take_everybody_if_it_is_likely_to_pass() {
    let count = count_of(&[(5, 7, 4)]);
    assert_eq!([0.38, 0.4].map(|share| count.polls_needed(share)), [None, Some(5)]);
    let heads = Count::of_members(&mut rng(1), &PREMISES, (0..400).collect());
    assert_eq!(Counter::polls_needed(&heads, 1.0), heads.polls_needed(1.0));
}

#[test]
fn a_listener_counts_its_own_stake_and_not_its_own_head() {
    let mut count = count_of(&[(5, 7, 4)]);
    assert!(count.holds_own_columns(0) && !count.holds_own_columns(5) && !count.passes());
    assert!(count.holds_own_columns(1) && count.passes());
    assert_eq!(count.progress(), (2, 2));

    let mut heads: Box<dyn Counter> =
        Box::new(Count::of_members(&mut rng(1), &PREMISES, (0..400).collect()));
    assert!(!heads.holds_own_columns(0) && !heads.said_yes(0) && !heads.passes());
    let order = polls(&mut heads);
    let needed = yeses_needed(&mut heads, order).unwrap();
    assert_eq!(heads.progress(), (400, needed));
}

fn seats(holders: Vec<Peer>) -> SeatCount {
    SeatCount::new(&mut rng(1), &stakes(&[(10, 1, 4)], 4, 0.5), holders)
}

#[test]
fn seats_are_counted_as_independent_draws() {
    let mut count = seats((0..400).collect());
    let order = polls(&mut count);
    // 2^-41 is the first power below a quarter of 1e-9, shared among 400 tries.
    assert_eq!(yeses_needed(&mut count, order), Some(41));
}

#[test]
fn one_yes_stands_for_all_the_seats_of_a_member_whenever_it_comes() {
    let holders = [vec![7; 394], vec![8; 5], vec![9]].concat();
    let mut late = seats(holders.clone());
    assert!(!late.said_yes(7));
    let mut order = polls(&mut late);
    order.sort_unstable();
    assert_eq!(order, [7, 7, 7, 8, 8, 9]);
    assert_eq!(yeses_needed(&mut late, [8, 8, 9, 7]), Some(4));
    assert_eq!(late.progress(), (400, 400));

    let mut early = seats(holders);
    assert_eq!((early.next_to_poll(), early.said_yes(7), early.passes()), (Some(7), true, false));
    polls(&mut early);
    assert_eq!((early.progress(), early.passes()), ((400, 394), true));
}

#[test]
fn a_count_of_seats_forecasts_its_polls() {
    assert_eq!(seats((0..100).collect()).polls_needed(1.0), Some(39));
}
