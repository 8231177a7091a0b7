//! Histories of a count by stake, on grids so small that the builder can try every choice of bands.
//!
//! The stakes, the bands that each keeps and the colluders are drawn before the deal, with no regard for any rule of
//! duties, since a count must be sound under all. After the deal the builder takes the bands that serve the most honest
//! stake, and has the richest of the starved say "yes" and crash.

use std::cmp::Reverse;
use std::sync::Arc;

use larkspur_verdict::{Counter, DOWN_MAX, StakeCount, Stakeholder, Stakes};
use rand::seq::{IndexedRandom, SliceRandom, index};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::seeds;

/// A set's limits are dear, so each is played in so many slots.
const SLOTS: u64 = 20;

/// A mistake that is planted around the count.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    /// A validator says "yes" while it lacks one of its bands.
    YesWithABandMissing,
    /// The limits are those of another slot's deal.
    DealOfAnotherSlot,
    /// Twice as much stake crashes as a count allows for.
    TooManyCrashes,
}

/// A set, and who in it colludes.
struct World {
    bands: usize,
    /// The richest first, and numbered in that order.
    holders: Vec<Stakeholder>,
    colludes: Vec<bool>,
    total: u64,
    stakes: Arc<Stakes>,
}

impl World {
    fn draw(rng: &mut ChaCha8Rng) -> Self {
        let (bands, size) =
            (*[4, 8, 8, 16].choose(rng).unwrap(), *[4, 7, 12, 30, 100, 400].choose(rng).unwrap());
        let (exponent, cap) =
            (*[0.0, 0.5, 1.0, 1.5].choose(rng).unwrap(), rng.random_range(1..=bands / 2));
        let (least, colluding) =
            (rng.random_range(1..=cap), *[0.1, 0.25, 0.34].choose(rng).unwrap());
        let holder = |peer: u32| {
            let part = f64::from(peer + 1).powf(-exponent);
            let kept = (4.0 * part * f64::from(cap)) as u16;
            Stakeholder { peer, stake: (1e6 * part) as u64, bands: kept.clamp(least, cap) }
        };
        let holders = Vec::from_iter((0..size).map(holder));
        let total = holders.iter().map(|holder| holder.stake).sum();
        let mut recruits = holders.clone();
        match rng.random_range(0..3) {
            0 => recruits.shuffle(rng),
            1 => recruits.reverse(),
            _ => {}
        }
        let mut colludes = vec![false; holders.len()];
        within(recruits, colluding * total as f64)
            .for_each(|holder| colludes[holder.peer as usize] = true);
        let stakes = Arc::new(Stakes::new(holders.clone(), bands, colluding).by_deal());
        Self { bands: bands.into(), holders, colludes, total, stakes }
    }

    /// A bit for each band of each validator.
    fn deal(&self, rng: &mut ChaCha8Rng) -> Vec<u32> {
        let draw = |holder: &Stakeholder| index::sample(rng, self.bands, holder.bands.into());
        self.holders.iter().map(draw).map(|kept| kept.iter().map(|band| 1 << band).sum()).collect()
    }

    /// Plays one slot, and says whether the listener passes.
    fn play(&self, rng: &mut ChaCha8Rng, is_withheld: bool, bug: Option<Bug>) -> bool {
        let deal = self.deal(rng);
        let known = if bug == Some(Bug::DealOfAnotherSlot) { self.deal(rng) } else { deal.clone() };
        let custodians = |band| {
            (0..)
                .zip(&known)
                .filter(|(_, kept)| *kept >> band & 1 == 1)
                .map(|(peer, _)| peer)
                .collect()
        };
        let mut count =
            StakeCount::new(rng, self.stakes.clone(), (0..self.bands).map(custodians).collect());
        while count.next_to_poll().is_some() {}
        let held = if is_withheld { self.best_bands(&deal) } else { u32::MAX };
        let excused = u32::from(bug == Some(Bug::YesWithABandMissing));
        let (mut yeses, starved): (Vec<_>, Vec<_>) =
            self.holders.iter().copied().partition(|holder| {
                self.colludes[holder.peer as usize]
                    || (deal[holder.peer as usize] & !held).count_ones() <= excused
            });
        let down = if bug == Some(Bug::TooManyCrashes) { 2.0 * DOWN_MAX } else { DOWN_MAX };
        yeses.extend(within(starved, down * self.total as f64));
        // The rich come last, so that the listener also judges by the lower limits without them.
        yeses.sort_by_key(|holder| Reverse(holder.peer));
        yeses.iter().any(|holder| count.said_yes(holder.peer) && holder.peer < 20 && count.passes())
            || count.passes()
    }

    /// The choice of too few bands within which the most honest stake keeps all of its own.
    fn best_bands(&self, deal: &[u32]) -> u32 {
        let mut served = vec![0; 1 << self.bands];
        for holder in self.holders.iter().filter(|holder| !self.colludes[holder.peer as usize]) {
            served[deal[holder.peer as usize] as usize] += holder.stake as u32;
        }
        for band in 0..self.bands {
            for choices in served.chunks_mut(2 << band) {
                let (without, with) = choices.split_at_mut(1 << band);
                with.iter_mut().zip(without).for_each(|(sum, more)| *sum += *more);
            }
        }
        let too_few = (0..1 << self.bands)
            .filter(|held: &u32| held.count_ones() as usize == self.bands / 2 - 1);
        too_few.max_by_key(|&held| served[held as usize]).unwrap()
    }
}

/// Takes `holders` in their order, and passes over those that would bring them above this `stake`.
fn within(holders: Vec<Stakeholder>, mut stake: f64) -> impl Iterator<Item = Stakeholder> {
    holders.into_iter().filter(move |holder| {
        let fits = holder.stake as f64 <= stake;
        stake -= if fits { holder.stake as f64 } else { 0.0 };
        fits
    })
}

/// The seeds of those of the `worlds` in which some slot passes.
fn passing(worlds: std::ops::Range<u64>, is_withheld: bool, bug: Option<Bug>) -> Vec<u64> {
    let passes = |&seed: &u64| {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let world = World::draw(rng);
        (0..SLOTS).any(|_| world.play(rng, is_withheld, bug))
    };
    worlds.into_par_iter().filter(passes).collect()
}

#[test]
fn a_withheld_blob_never_passes_by_stake() {
    let seeds = seeds();
    assert_eq!(passing(seeds.start / SLOTS..seeds.end / SLOTS, true, None), [0; 0]);
}

#[test]
fn most_drawn_sets_pass_a_published_blob() {
    assert!(passing(0..100, false, None).len() > 60);
}

#[test]
fn each_planted_bug_passes_a_withheld_blob() {
    for bug in [Bug::YesWithABandMissing, Bug::DealOfAnotherSlot, Bug::TooManyCrashes] {
        assert!(!passing(0..200, true, Some(bug)).is_empty(), "{bug:?}");
    }
}
