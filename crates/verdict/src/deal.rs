//! A count that goes by the lanes that the richest validators have drawn in one slot: their *deal*.
//!
//! Where a chain caps the lanes, its richest keep too few for their stake. A bound over all deals must then allow
//! that the builder serves several of them at once, though in most slots their lanes together are too many for that.
//! So each subset of them that *fits* in too few bands is tried by itself, with Chernoff's bound only for the rest. A
//! builder who serves a subset has spent most of its choice of bands, and a subset matters only once all of it has
//! said "yes". `spec/shares.md` has the proof.
//!
//! Invariant: the limits depend only on the deal of the richest, of which the other validators' bands are independent.

use crate::premises::{DOWN_MAX, ln_budget};
use crate::stakes::{ROUNDING, Stakeholder, Stakes};
use crate::{Peer, odds};

/// The most validators whose deal a count goes by.
const RICHEST_MAX: usize = 16;
/// Each of them keeps at least one band in so many, so that few subsets fit.
const RICH_KEEP_ONE_IN: u16 = 8;
/// The tilts that are tried, as powers of the fourth root of two: from 8 to a million.
const TILT_POWERS: std::ops::RangeInclusive<i32> = 12..=80;

/// A set's richest validators, and the bound on the others.
#[derive(Clone, Debug)]
pub(crate) struct Richest {
    /// Each with its share of the stake, the richest first.
    holders: Vec<(Stakeholder, f64)>,
    bands: u32,
    /// Some tilts, each with the logarithm of the moment of the colluders and of the others whom a builder serves.
    moments: Vec<(f64, f64)>,
}

impl Richest {
    pub fn of(stakes: &Stakes) -> Self {
        let is_rich = |holder: &&Stakeholder| holder.bands * RICH_KEEP_ONE_IN >= stakes.bands;
        let rich = stakes.holders.iter().take(RICHEST_MAX).take_while(is_rich);
        let holders =
            Vec::from_iter(rich.map(|&holder| (holder, holder.stake as f64 / stakes.total)));
        let tilts = TILT_POWERS.map(|power| (f64::from(power) / 4.0).exp2());
        let moments = tilts.map(|tilt| (tilt, stakes.ln_moment(tilt, holders.len()))).collect();
        Self { holders, bands: stakes.bands.into(), moments }
    }

    /// The limits of a slot in which each validator keeps the bands whose bits `bands_of` gives.
    pub fn dealt(&self, bands_of: impl Fn(Peer) -> u128) -> Deal {
        // Each subset that fits: a bit for each of its validators, a bit for each of their bands, and their share.
        let mut subsets = vec![(0_u16, 0_u128, 0.0)];
        for (place, (holder, share)) in self.holders.iter().enumerate() {
            let own = bands_of(holder.peer);
            let joined = |&(who, bands, sum): &(u16, u128, f64)| {
                (who + (1 << place), bands | own, sum + share)
            };
            let fits = |(_, bands, _): &(u16, u128, f64)| bands.count_ones() <= self.held_max();
            subsets.extend(Vec::from_iter(subsets.iter().map(joined).filter(fits)));
        }
        let others =
            Vec::from_iter((0..=self.held_max()).map(|used| self.limit(used, subsets.len())));
        let limit = |(who, bands, share): (u16, u128, f64)| {
            (who, share + others[bands.count_ones() as usize])
        };
        let mut limits = Vec::from_iter(subsets.into_iter().map(limit));
        limits.sort_by(|(_, a), (_, b)| b.total_cmp(a));
        Deal {
            richest: self.holders.iter().map(|(holder, _)| holder.peer).collect(),
            limits,
            said_yes: 0,
        }
    }

    /// About the share that passes in a usual slot, if all of the richest say "yes". No verdict rests on this.
    pub fn usual_limit(&self) -> f64 {
        let subsets = self.holders.len().pow(2).max(1);
        let (mut limit, mut served, mut untouched) = (self.limit(0, subsets), 0.0, 1.0);
        for (holder, share) in &self.holders {
            let left = untouched * (1.0 - f64::from(holder.bands) / f64::from(self.bands));
            let used = (f64::from(self.bands) * (1.0 - left)).round() as u32;
            if used <= self.held_max() {
                (served, untouched) = (served + share, left);
                limit = limit.max(served + self.limit(used, subsets));
            }
        }
        limit
    }

    /// The most bands that honest validators hold, if the blob cannot be rebuilt.
    fn held_max(&self) -> u32 {
        self.bands / 2 - 1
    }

    /// The share that says "yes" besides the honest among the richest, if those have `used` so many of the held bands,
    /// and are one of so many `subsets`.
    fn limit(&self, used: u32, subsets: usize) -> f64 {
        let choices = odds::ln_choose(self.bands - used, self.held_max() - used);
        let surprise = choices - ln_budget(2.0 * subsets as f64);
        let bounds = self.moments.iter().map(|(tilt, ln_moment)| (ln_moment + surprise) / tilt);
        bounds.fold(f64::INFINITY, f64::min) + DOWN_MAX + ROUNDING
    }
}

/// The limits of one slot's deal, and which of the richest have said "yes" to one listener.
#[derive(Clone, Debug)]
pub(crate) struct Deal {
    richest: Vec<Peer>,
    /// Each subset that fits, with the share that passes if the builder serves just those. The highest come first.
    limits: Vec<(u16, f64)>,
    said_yes: u16,
}

impl Deal {
    /// Takes the "yes" of `peer`, who need not be one of the richest.
    pub fn said_yes(&mut self, peer: Peer) {
        let place = self.richest.iter().position(|&rich| rich == peer);
        self.said_yes |= place.map_or(0, |place| 1 << place);
    }

    /// The share of the stake that passes, given which of the richest have said "yes".
    pub fn limit(&self) -> f64 {
        let has_said_yes = |(who, _): &&(u16, f64)| who & !self.said_yes == 0;
        self.limits.iter().find(has_said_yes).expect("the empty subset fits").1
    }
}
