//! The count by the deal of the richest. Its pinned figures are from a second implementation of the specification.

use std::ops::Range;
use std::sync::Arc;

use larkspur_verdict::{Counter, DOWN_MAX, ERROR_MAX, Peer, StakeCount, Stakeholder, Stakes, odds};

use crate::rng;

const BANDS: u16 = 32;
/// The stakes of the richest three. The other 730 units have a validator each, who keeps three bands.
const RICHEST: [u64; 3] = [150, 80, 40];
/// A deal in which the richest two have too many bands to be served together, and one in which they just fit.
const APART: [Range<u16>; 3] = [0..10, 10..20, 0..4];
const CLOSE: [Range<u16>; 3] = [0..10, 5..15, 20..24];

/// The limits among validators with these stakes and bands, and a count that has polled them all.
fn count_among(keepers: Vec<(u64, Range<u16>)>) -> (Arc<Stakes>, StakeCount) {
    let (mut holders, mut bands) = (Vec::new(), vec![Vec::new(); BANDS.into()]);
    for (peer, (stake, kept)) in (0..).zip(keepers) {
        holders.push(Stakeholder { peer, stake, bands: kept.len() as u16 });
        kept.for_each(|band| bands[usize::from(band % BANDS)].push(peer));
    }
    let stakes = Arc::new(Stakes::new(holders, BANDS, 0.34).by_deal());
    let mut count = StakeCount::new(&mut rng(1), stakes.clone(), bands);
    assert!((0..2000).any(|_| count.next_to_poll().is_none()));
    (stakes, count)
}

fn count_of(deal: [Range<u16>; 3]) -> (Arc<Stakes>, StakeCount) {
    let others = (0..730).map(|first| (1, first..first + 3));
    count_among(RICHEST.into_iter().zip(deal).chain(others).collect())
}

#[test]
fn the_limit_follows_the_deal_and_who_has_said_yes() {
    for (deal, limits) in [
        (APART, [0.531403023031, 0.600853655216, 0.670853655216, 0.710853655216]),
        (CLOSE, [0.531553560804, 0.601032675807, 0.738978952250, 0.738978952250]),
    ] {
        let (_, mut count) = count_of(deal);
        // A second "yes" changes nothing, and nor does a poor validator's.
        for (peer, pinned) in [3, 1, 0, 2].into_iter().zip(limits) {
            assert!(count.said_yes(peer) && count.said_yes(peer));
            let limit = count.deal_limit().unwrap();
            assert!(f64::abs(limit - pinned) < 1e-10, "{limit} after {peer}");
        }
    }
}

#[test]
fn a_count_passes_at_the_limit_of_its_deal() {
    let (stakes, mut count) = count_of(APART);
    let last = (0..733).find(|&peer| count.said_yes(peer) && count.passes()).unwrap();
    let (share, limit) = (0.27 + f64::from(last - 2) / 1000.0, count.deal_limit().unwrap());
    assert!((limit..limit + 0.001).contains(&share) && share < stakes.total_limit(), "{share}");
}

#[test]
fn a_usual_deal_serves_the_richest_and_whoever_else_fits() {
    let (stakes, _) = count_of(APART);
    assert_eq!([0.705474, 0.705475].map(|share| stakes.is_likely_to_pass(share)), [false, true]);
}

#[test]
fn only_the_sixteen_richest_are_set_apart() {
    let (_, mut count) = count_among(vec![(1, 0..4); 40]);
    let limit_after = |peer: Peer| count.said_yes(peer).then(|| count.deal_limit().unwrap());
    let limits = Vec::from_iter((0..20).filter_map(limit_after));
    assert!(limits[14] < limits[15] && limits[15] == limits[19]);
}

/// Among equals the chance is a binomial's tail, which needs no bound. It is greatest if the richest who are not
/// served collude, since that leaves the most others.
#[test]
fn the_exact_chance_to_reach_a_limit_is_within_its_budget() {
    let (_, mut count) = count_of(APART);
    count.said_yes(0);
    let needed = ((count.deal_limit().unwrap() - 0.15 - 0.34 - DOWN_MAX) * 1000.0).ceil() as u32;
    let (honest, within) = (510, 15.0 * 14.0 * 13.0 / (32.0 * 31.0 * 30.0_f64));
    let exactly = |served: u32| {
        let ln_each =
            f64::from(served) * within.ln() + f64::from(honest - served) * (1.0 - within).ln();
        (odds::ln_choose(honest, served) + ln_each).exp()
    };
    let chance = odds::ln_choose(22, 5).exp() * (needed..=honest).map(exactly).sum::<f64>();
    assert!(chance > 0.0 && chance < ERROR_MAX / 8.0 / 6.0, "{chance:e}");
}
