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
use crate::tuning::DONE_SHARE;

/// Validators who take turns, in a secret order.
struct RoundRobin {
    members: Vec<Validator>,
    turns_taken: usize,
}

impl RoundRobin {
    fn new(env: &mut Env, mut members: Vec<Validator>) -> Self {
        members.shuffle(&mut env.rng);
        Self { members, turns_taken: 0 }
    }

    fn next(&mut self) -> Option<Validator> {
        let place = self.turns_taken.checked_rem(self.members.len())?;
        self.turns_taken += 1;
        Some(self.members[place])
    }
}

/// Whom the builder sends to next in one slot, and who has said "done".
pub(super) struct Recipients {
    distributors: RoundRobin,
    /// The custodians of each column band.
    relays: Vec<RoundRobin>,
    /// The column band of each custodian that has not said "done".
    undone: FxHashMap<Validator, u16>,
    /// For each column band, how many more custodians must say "done".
    awaited: Vec<usize>,
    bands_awaited: usize,
}

impl Recipients {
    pub fn new(env: &mut Env, context: &Context, custodians: &Custodians) -> Self {
        let (mut everybody, mut relays, mut awaited) = (Vec::new(), Vec::new(), Vec::new());
        let mut undone = FxHashMap::default();
        for band in Band::all(context, Axis::Column) {
            let (all, reachable) = (custodians.all(band), custodians.of(env.view(), band));
            undone.extend(all.iter().map(|&member| (member, band.index)));
            awaited.push((DONE_SHARE * all.len() as f64).ceil() as usize);
            everybody.extend(&reachable);
            relays.push(RoundRobin::new(env, reachable));
        }
        let bands_awaited = awaited.iter().filter(|&&count| count > 0).count();
        Self {
            distributors: RoundRobin::new(env, everybody),
            relays,
            undone,
            awaited,
            bands_awaited,
        }
    }

    /// Who is to distribute the next strand or page.
    pub fn next_distributor(&mut self) -> Option<Validator> {
        self.distributors.next()
    }

    /// Who is to relay the next piece or page in the column band with this index.
    pub fn next_relay(&mut self, band: u16) -> Option<Validator> {
        self.relays[usize::from(band)].next()
    }

    /// Everybody who has been named a distributor.
    pub fn distributors(&self) -> &[Validator] {
        let RoundRobin { members, turns_taken } = &self.distributors;
        &members[..members.len().min(*turns_taken)]
    }

    /// Notes that `peer` says that it has rebuilt its columns.
    pub fn done(&mut self, peer: Validator) {
        let Some(band) = self.undone.remove(&peer) else { return };
        let awaited = &mut self.awaited[usize::from(band)];
        self.bands_awaited -= usize::from(*awaited == 1);
        *awaited = awaited.saturating_sub(1);
        debug_assert_eq!(self.bands_awaited, self.awaited.iter().filter(|&&it| it > 0).count());
    }

    /// Whether every band is done. A count over all would let colluders starve a few bands while
    /// they serve the rest.
    pub fn is_satisfied(&self) -> bool {
        self.bands_awaited == 0
    }
}
