//! A node's mates: the other custodians of its column band.
//!
//! The chain says who they are, eight seconds early. What may be missing is their addresses, so in
//! that time a node shows a few mates whose addresses it has, and is introduced to the rest. The
//! endpoint learns the address of whoever sends it anything, so a greeting carries nothing.
//!
//! Invariant: silence means nothing. A mate is served whether or not it has been heard from, so a
//! node that was cut off or flooded before the slot needs no special case.

use std::cmp::Reverse;
use std::collections::VecDeque;

use larkspur_wire::{
    Contact, GREETING_ROUNDS, INTRODUCTIONS_MAX, MATES_LISTED_MAX, Message, Validator,
};
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::endpoint::Env;
use crate::machine::Dropped;
use crate::node::context::{Addressed, SlotContext};
use crate::node::timers::Timer;
use crate::tuning::{DELIVERER_WEIGHT, GREETING_GAP, MATES_COMPARED};

/// What a node knows of one mate in this slot.
struct Mate {
    peer: Validator,
    in_committee: bool,
    /// Pieces that it was the first to bring. A piece cannot be made without the builder.
    delivered: u32,
    /// Whether it has been sent our list, and has not answered yet.
    may_introduce: bool,
    /// Lists that it has sent and we have answered.
    lists_answered: u32,
}

impl Mate {
    fn goes_first(&self) -> bool {
        self.in_committee || self.delivered > 0
    }
}

/// A node's mates in one slot, and the greetings by which it finds their addresses.
pub(in crate::node) struct Mates {
    /// In ascending order of validator.
    mates: Vec<Mate>,
    rounds_done: u32,
    outbox: VecDeque<Addressed>,
}

/// The order in which a relay serves its mates. Both lists are taken from the end.
pub(in crate::node) struct RelayOrder {
    /// Members of the committee, and then the mates that have brought pieces, most first.
    pub front: Vec<Validator>,
    /// Everybody else, if they are the majority.
    pub back: Vec<Validator>,
}

impl Mates {
    pub fn new(env: &mut Env, slot: &SlotContext) -> Self {
        env.add_builder(&slot.info.builder);
        let others = slot.custodians.all(slot.band).iter().filter(|&&it| it != env.me().validator);
        let mate = |&peer| Mate {
            peer,
            in_committee: slot.info.in_committee(peer),
            delivered: 0,
            may_introduce: false,
            lists_answered: 0,
        };
        let mates: Vec<_> = others.map(mate).collect();
        debug_assert!(mates.is_sorted_by_key(|mate| mate.peer));
        // Spread out, so that ten thousand greetings do not reach the builder at once.
        slot.timers.set(Timer::Greet, env.now() + GREETING_GAP.mul_f32(env.rng.random()));
        Self { mates, rounds_done: 0, outbox: VecDeque::new() }
    }

    pub fn has(&self, peer: Validator) -> bool {
        self.place(peer).is_some()
    }

    /// Notes that `peer` was the first to bring a piece.
    pub fn delivered(&mut self, peer: Validator) {
        if let Some(mate) = self.find(peer) {
            mate.delivered += 1;
        }
    }

    /// Whether `peer` is served ahead of the mates that give nothing, because it is in the
    /// committee or has brought pieces.
    pub fn goes_first(&self, peer: Validator) -> bool {
        self.place(peer).is_some_and(|place| self.mates[place].goes_first())
    }

    /// Every mate that can be reached, in the order in which to relay a chunk to them.
    pub fn relay_order(&self, env: &mut Env) -> RelayOrder {
        let mut mates = self.reachable(env);
        mates.shuffle(&mut env.rng);
        mates.sort_by_key(|mate| Reverse((mate.in_committee, mate.delivered)));
        let split = mates.partition_point(|mate| mate.goes_first());
        // Where most mates work, the rest are more likely unlucky than idle, and cost little.
        let split = if 2 * split > mates.len() { mates.len() } else { split };
        let peers = |mates: &[&Mate]| mates.iter().rev().map(|mate| mate.peer).collect();
        RelayOrder { front: peers(&mates[..split]), back: peers(&mates[split..]) }
    }

    /// Up to `count` mates to ask for help, mostly those that have brought pieces. The others get
    /// a turn too, so that colluders cannot take every place by bringing a few pieces each.
    pub fn pick_for_repair(&self, env: &mut Env, count: usize) -> Vec<Validator> {
        let weight = |mate: &&Mate| if mate.delivered > 0 { DELIVERER_WEIGHT } else { 1.0 };
        let reachable = self.reachable(env);
        let picked = reachable.sample_weighted(&mut env.rng, count, weight);
        picked.expect("the weights are positive").map(|mate| mate.peer).collect()
    }

    /// Runs a round of greetings.
    pub fn greet(&mut self, env: &mut Env, slot: &SlotContext) {
        let known: Vec<_> = self.reachable(env).iter().map(|mate| mate.peer).collect();
        let (is_first, lacks_some) = (self.rounds_done == 0, known.len() < self.mates.len());
        let greeting = Message::Greet { slot: slot.info.slot };
        if is_first || lacks_some {
            self.outbox.push_back((slot.info.builder.validator, greeting.clone()));
            self.offer_list(env, slot, &known);
        }
        // A node that lacks some addresses takes it that some mates lack its own.
        if is_first && lacks_some {
            self.outbox.extend(known.iter().map(|&mate| (mate, greeting.clone())));
        }
        self.rounds_done += 1;
        if self.rounds_done < GREETING_ROUNDS {
            slot.timers.set(Timer::Greet, env.now() + GREETING_GAP);
        }
    }

    fn offer_list(&mut self, env: &mut Env, slot: &SlotContext, known: &[Validator]) {
        let listed: Vec<_> = known.sample(&mut env.rng, MATES_LISTED_MAX).copied().collect();
        for &peer in listed.iter().take(MATES_COMPARED) {
            self.find(peer).expect("it is a mate").may_introduce = true;
            let list = Message::Mates { slot: slot.info.slot, known: listed.clone() };
            self.outbox.push_back((peer, list));
        }
    }

    /// Tells `peer` of the mates that are not in `known`, its list.
    pub fn compare(
        &mut self,
        env: &Env,
        slot: &SlotContext,
        peer: Validator,
        known: &[Validator],
    ) -> Result<(), Dropped> {
        let asker = self.find(peer).ok_or(Dropped::Misdirected)?;
        if asker.lists_answered == GREETING_ROUNDS {
            return Err(Dropped::OverBudget);
        }
        asker.lists_answered += 1;
        let ours = self.reachable(env).into_iter().map(|mate| mate.peer);
        let news = ours.filter(|mate| *mate != peer && !known.contains(mate));
        let contacts = news.filter_map(|mate| env.view().contact(mate).copied());
        let contacts: Vec<_> = contacts.take(INTRODUCTIONS_MAX).collect();
        if !contacts.is_empty() {
            self.outbox.push_back((peer, Message::Introduce { slot: slot.info.slot, contacts }));
        }
        Ok(())
    }

    /// Has the endpoint try the addresses with which `peer` answers our list.
    pub fn introduced(
        &mut self,
        env: &mut Env,
        peer: Validator,
        contacts: Vec<Contact>,
    ) -> Result<(), Dropped> {
        if !self.find(peer).is_some_and(|mate| std::mem::take(&mut mate.may_introduce)) {
            return Err(Dropped::Misdirected);
        }
        contacts.into_iter().filter(|it| self.has(it.validator)).for_each(|it| env.follow_up(it));
        Ok(())
    }

    pub fn next_message(&mut self) -> Option<Addressed> {
        self.outbox.pop_front()
    }

    fn reachable(&self, env: &Env) -> Vec<&Mate> {
        self.mates.iter().filter(|mate| env.view().is_validated(mate.peer)).collect()
    }

    fn place(&self, peer: Validator) -> Option<usize> {
        self.mates.binary_search_by_key(&peer, |mate| mate.peer).ok()
    }

    fn find(&mut self, peer: Validator) -> Option<&mut Mate> {
        self.place(peer).map(|place| &mut self.mates[place])
    }
}
