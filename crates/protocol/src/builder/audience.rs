//! The custodians of one slot, as the builder knows them.

use std::sync::Arc;

use larkspur_grid::Axis;
use rand::seq::SliceRandom;
use rustc_hash::FxHashMap;

use crate::tuning::{DONE_SHARE, PEERS_LEARNED_MAX};
use crate::{Band, Env, SlotInfo, Validator};

pub(super) struct Audience {
    pub info: Arc<SlotInfo>,
    /// Those who greeted, and whether each has said "done".
    present: FxHashMap<Validator, bool>,
    done_count: usize,
    /// The order in which they become spinners, once the slot has started.
    seats: Option<Vec<Validator>>,
    next_seat: usize,
}

impl Audience {
    pub fn new(info: Arc<SlotInfo>) -> Self {
        Self { info, present: FxHashMap::default(), done_count: 0, seats: None, next_seat: 0 }
    }

    pub fn greeted(&mut self, peer: Validator) {
        if !self.is_seated() && self.present.len() < 4 * PEERS_LEARNED_MAX {
            self.present.insert(peer, false);
        }
    }

    /// Until the seats are fixed a peer can greet again, and could then be counted again.
    pub fn done(&mut self, peer: Validator) {
        if self.is_seated()
            && let Some(done @ false) = self.present.get_mut(&peer)
        {
            *done = true;
            self.done_count += 1;
        }
    }

    pub fn is_present(&self, peer: Validator) -> bool {
        self.present.contains_key(&peer)
    }

    pub fn is_satisfied(&self) -> bool {
        self.done_count as f64 >= DONE_SHARE * self.present.len() as f64
    }

    pub fn is_seated(&self) -> bool {
        self.seats.is_some()
    }

    /// Fixes the order of spinners: round and round the row bands, with a secret choice in each.
    pub fn seat(&mut self, env: &mut Env) {
        // Greetings only weed out the dead. If few came, as after a restart, the view is better.
        if self.present.len() < env.network.nodes as usize / 4 {
            self.present.extend(env.view.contacts().map(|it| (it.credential.validator, false)));
        }
        let custodians = env.view.custodians(&self.info.context(&env.network));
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
