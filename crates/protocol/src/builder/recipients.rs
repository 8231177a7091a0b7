//! The custodians of one slot, as the builder sees them.
//!
//! Invariant: who is sent what does not depend on anything that the builder hears. Recipients are
//! drawn evenly from all validators whose address it has, so colluders get their share of its
//! uplink and no more, whatever they do to its downlink.

use larkspur_grid::{Axis, Context};
use larkspur_wire::{Band, Validator};
use rand::seq::SliceRandom;
use rustc_hash::FxHashMap;

use crate::endpoint::Env;
use crate::peers::Custodians;
use crate::tuning::builder::DONE_SHARE;

/// Whom the builder sends to next in one slot, and who has said "done".
pub(super) struct Recipients {
    /// Everybody that can be reached, in the secret order in which they take turns.
    distributors: Vec<Validator>,
    turns_taken: usize,
    /// The column band of each custodian that has not said "done".
    undone: FxHashMap<Validator, u16>,
    /// For each column band, how many more custodians must say "done".
    awaited: Vec<usize>,
    bands_awaited: usize,
}

impl Recipients {
    pub fn new(env: &mut Env, context: &Context, custodians: &Custodians) -> Self {
        let (mut distributors, mut awaited) = (Vec::new(), Vec::new());
        let mut undone = FxHashMap::default();
        for band in Band::all(context, Axis::Column) {
            let all = custodians.all(band);
            undone.extend(all.iter().map(|&member| (member, band.index)));
            awaited.push((DONE_SHARE * all.len() as f64).ceil() as usize);
            distributors.extend(custodians.of(env.view(), band));
        }
        distributors.shuffle(&mut env.rng);
        let bands_awaited = awaited.iter().filter(|&&count| count > 0).count();
        Self { distributors, turns_taken: 0, undone, awaited, bands_awaited }
    }

    /// Who is to distribute the next strand or page.
    pub fn next_distributor(&mut self) -> Option<Validator> {
        let place = self.turns_taken.checked_rem(self.distributors.len())?;
        self.turns_taken += 1;
        Some(self.distributors[place])
    }

    /// Everybody who has been named a distributor.
    pub fn distributors(&self) -> &[Validator] {
        &self.distributors[..self.distributors.len().min(self.turns_taken)]
    }

    /// Notes that `peer` says that it has rebuilt its columns.
    pub fn done(&mut self, peer: Validator) {
        let Some(band) = self.undone.remove(&peer) else { return };
        let awaited = &mut self.awaited[usize::from(band)];
        self.bands_awaited -= usize::from(*awaited == 1);
        *awaited = awaited.saturating_sub(1);
        debug_assert_eq!(self.bands_awaited, self.awaited.iter().filter(|&&it| it > 0).count());
    }

    /// Whether enough custodians of every band have said "done". It goes by band, because with one
    /// count for the whole network colluders could starve a few bands while they serve the rest.
    pub fn is_satisfied(&self) -> bool {
        self.bands_awaited == 0
    }
}
