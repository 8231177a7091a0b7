//! Mending: trading pieces with mates when the flow from the relays is not enough.
//!
//! Any new piece is as good as a lost one, so ordinary loss needs no mending: the next piece comes
//! sooner than an answer would. This is for a node that relays pass over, or that was cut off.

use std::collections::{BTreeMap, VecDeque};

use rand::seq::IteratorRandom;

use super::mates::Mates;
use super::pieces::PieceStock;
use super::slot::{Addressed, Facts};
use crate::tuning::{MEND_DONE_SHARE, MEND_GAP, MEND_MATES, MEND_PIECES_MAX};
use crate::wire::{Hop, Message, Piece};
use crate::{Env, Time, Validator};

pub(super) struct Mend {
    look_at: Option<Time>,
    requests: VecDeque<Addressed>,
    /// Keyed by what was left of the mate's budget, so that whoever has asked least goes first.
    answers: BTreeMap<(u16, Validator), Message>,
}

impl Mend {
    pub fn new(facts: &Facts) -> Self {
        let look_at = Some(facts.info.start + 2 * MEND_GAP);
        Self { look_at, requests: VecDeque::new(), answers: BTreeMap::new() }
    }

    pub fn tick(&mut self, env: &mut Env, facts: &Facts, pieces: &PieceStock, mates: &Mates) {
        if self.look_at.is_none_or(|at| at > env.now) {
            return;
        }
        self.look_at = pieces.completed_at().is_none().then(|| env.now + MEND_GAP);
        if self.look_at.is_none() || !is_behind(env.now, pieces, mates) {
            return;
        }
        let lacking = pieces.lacking().unwrap_or(MEND_PIECES_MAX);
        let (slot, wanted) = (facts.info.slot, lacking.min(MEND_PIECES_MAX) as u16);
        let request = Message::Mend { slot, wanted, have: bitmap(pieces).into() };
        let asked = mates.pick(env, MEND_MATES + 2 * lacking / MEND_PIECES_MAX);
        self.requests = asked.into_iter().map(|mate| (mate, request.clone())).collect();
    }

    /// Queues `parcels` for `mate`, and takes them from its budget, which must cover them.
    pub fn lend(
        &mut self,
        mate: Validator,
        budget: &mut u16,
        parcels: impl Iterator<Item = Message>,
    ) {
        for parcel in parcels {
            self.answers.insert((*budget, mate), parcel);
            *budget -= 1;
        }
    }

    pub fn next_message(&mut self) -> Option<Addressed> {
        let answer = || self.answers.pop_last().map(|((_, mate), parcel)| (mate, parcel));
        self.requests.pop_front().or_else(answer)
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.look_at
    }
}

/// Up to `wanted` pieces, at random, of strands that are not in the bitmap `have`.
pub(super) fn choose(env: &mut Env, pieces: &PieceStock, wanted: u16, have: &[u8]) -> Vec<Piece> {
    // A piece that came here a moment ago is probably on its way to the mate as well.
    let settled = pieces.all().iter().take_while(|(at, _)| env.now.since(*at) >= MEND_GAP);
    let useful = settled.map(|(_, piece)| piece).filter(|piece| {
        let strand = usize::from(piece.strand());
        have.get(strand / 8).is_none_or(|byte| byte >> (strand % 8) & 1 == 0)
    });
    let chosen = useful.sample(&mut env.rng, usize::from(wanted).min(MEND_PIECES_MAX));
    chosen.into_iter().map(|piece| piece.with_hop(Hop::ToAsker)).collect()
}

/// Whether the flow has stopped, or will take a while although mates say that they are done.
fn is_behind(now: Time, pieces: &PieceStock, mates: &Mates) -> bool {
    let done = mates.all().iter().filter(|mate| mate.done).count();
    let others_are_done = done as f64 >= MEND_DONE_SHARE * mates.all().len() as f64;
    let has_stalled = pieces.all().last().is_some_and(|(at, _)| now.since(*at) >= MEND_GAP / 2);
    has_stalled || others_are_done && pieces.remaining().is_none_or(|left| left > MEND_GAP / 2)
}

fn bitmap(pieces: &PieceStock) -> Vec<u8> {
    let mut bits = Vec::new();
    for strand in pieces.all().iter().map(|(_, piece)| usize::from(piece.strand())) {
        bits.resize(bits.len().max(strand / 8 + 1), 0);
        bits[strand / 8] |= 1 << (strand % 8);
    }
    bits
}
