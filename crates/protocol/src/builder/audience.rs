//! The custodians of one slot, as the builder knows them.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use larkspur_grid::Axis;
use rand::seq::SliceRandom;
use rustc_hash::FxHashMap;

use crate::tuning::{DONE_SHARE, PEERS_LEARNED_MAX};
use crate::{Band, Env, SlotInfo, Validator};

pub(super) struct Audience {
    pub info: Arc<SlotInfo>,
    /// Those who greeted. Once the slot has started, each has its column band until it is done.
    present: FxHashMap<Validator, Option<u16>>,
    /// For each column band that is not done, how many more custodians must say so.
    awaited: FxHashMap<u16, usize>,
    /// The order in which they become spinners, once the slot has started.
    seats: Option<Vec<Validator>>,
    next_seat: usize,
}

impl Audience {
    pub fn new(info: Arc<SlotInfo>) -> Self {
        Self {
            info,
            present: FxHashMap::default(),
            awaited: FxHashMap::default(),
            seats: None,
            next_seat: 0,
        }
    }

    pub fn greeted(&mut self, peer: Validator) {
        if !self.is_seated() && self.present.len() < 4 * PEERS_LEARNED_MAX {
            self.present.insert(peer, None);
        }
    }

    pub fn done(&mut self, peer: Validator) {
        let Some(band) = self.present.get_mut(&peer).and_then(Option::take) else { return };
        if let Entry::Occupied(mut awaited) = self.awaited.entry(band) {
            *awaited.get_mut() -= 1;
            if *awaited.get() == 0 {
                awaited.remove();
            }
        }
    }

    /// Whether every band is done. A count over all would let colluders starve a few bands while
    /// they serve the rest, and a sampler needs nearly every band.
    pub fn is_satisfied(&self) -> bool {
        self.awaited.is_empty()
    }

    pub fn is_seated(&self) -> bool {
        self.seats.is_some()
    }

    /// Fixes the order of spinners: round and round the row bands, with a secret choice in each.
    pub fn seat(&mut self, env: &mut Env) {
        // Greetings only weed out the dead. If few came, as after a restart, the view is better.
        if self.present.len() < env.network.nodes as usize / 4 {
            self.present.extend(env.view.contacts().map(|it| (it.credential.validator, None)));
        }
        let custodians = env.view.custodians(&self.info.context(&env.network));
        for band in Band::all(env.network.side, Axis::Column) {
            let mut count = 0;
            for member in custodians.of(&env.view, band) {
                if let Some(undone) = self.present.get_mut(&member) {
                    (*undone, count) = (Some(band.index), count + 1);
                }
            }
            if count > 0 {
                self.awaited.insert(band.index, (DONE_SHARE * f64::from(count)).ceil() as usize);
            }
        }
        let mut seats = Vec::with_capacity(self.present.len());
        for band in Band::all(env.network.side, Axis::Row) {
            let mut members = custodians.of(&env.view, band);
            members.retain(|member| self.present.contains_key(member));
            members.shuffle(&mut env.rng);
            seats.extend(members.into_iter().enumerate());
        }
        seats.sort_by_key(|&(round, _)| round);
        self.seats = Some(seats.into_iter().map(|(_, member)| member).collect());
    }

    pub fn next_spinner(&mut self) -> Option<Validator> {
        let seats = self.seats.as_ref().filter(|seats| !seats.is_empty())?;
        self.next_seat = (self.next_seat + 1) % seats.len();
        Some(seats[self.next_seat])
    }
}
