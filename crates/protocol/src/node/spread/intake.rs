//! A custodian's side of a slot that goes [straight](crate::route): it tells every distributor what it
//! needs, and keeps the slim pieces that have overtaken their proofs.
//!
//! Invariant: each sender has its own bounded room for such pieces, so none can displace another's.

use std::collections::VecDeque;
use std::time::Duration;

use larkspur_wire::{Message, Need, SlimPiece, Time, Validator};
use rand::RngExt;
use rand::seq::SliceRandom;
use rustc_hash::FxHashMap;

use crate::endpoint::Env;
use crate::node::context::{Addressed, SlotContext};
use crate::tuning::straight::{
    INTAKE_SHARE, NEED_BEFORE, NEED_REPEAT, ORPHANS_MAX, PIECE_LINK_BITS, REVIEW_GAP, SUPPLY_STEP,
};

/// The most turns that changes of pace use. Two more say "enough".
const TURNS_MAX: u8 = 64;

/// What this node knows of one distributor.
#[derive(Default)]
struct Sender {
    /// When it was last told what this node needs. It is `None` while that waits for the uplink.
    told_at: Option<Time>,
    /// Whether it has brought a new piece that has verified.
    has_supplied: bool,
    /// Its pieces whose strands' proofs have not come, oldest first.
    orphans: VecDeque<SlimPiece>,
}

/// What this node asks of the distributors.
pub(super) struct Intake {
    need: Need,
    /// How long before the slot it first tells them, until it has.
    greets_before: Option<Duration>,
    senders: FxHashMap<Validator, Sender>,
    untold: Vec<Validator>,
    has_listed_suppliers: bool,
    /// When it last looked at its pace, and the pieces that it had by then.
    reviewed: Option<(Time, usize)>,
    /// Until when the flow still has the pace that overflowed the socket.
    steady_until: Time,
}

impl Intake {
    pub fn new(env: &mut Env, slot: &SlotContext) -> Self {
        let (slot, pieces_per_s) = (slot.info.slot, link_pieces_per_s(env));
        let need = Need { slot, turn: 0, lacks_pages: true, supply: 100, pieces_per_s };
        let greets_before = Some(env.rng.random_range(NEED_BEFORE));
        Self {
            need,
            greets_before,
            senders: FxHashMap::default(),
            untold: Vec::new(),
            has_listed_suppliers: false,
            reviewed: None,
            steady_until: Time::ZERO,
        }
    }

    /// When it first tells the distributors, if it has yet to.
    pub fn wake_at(&self, slot: &SlotContext) -> Option<Time> {
        Some(slot.info.start - self.greets_before?)
    }

    pub fn tick(&mut self, env: &mut Env, slot: &SlotContext) {
        if self.wake_at(slot).is_some_and(|at| at <= env.now()) {
            self.tell_all(env, slot);
        }
    }

    /// Takes the measured `supply` and the `pieces` that have come, and tells the distributors if they
    /// should change their pace. A socket that overflows shows that the thread is slower than the link.
    pub fn review(
        &mut self,
        env: &mut Env,
        slot: &SlotContext,
        supply: Option<f64>,
        pieces: usize,
    ) {
        let (since, before) = *self.reviewed.get_or_insert((env.now(), pieces));
        let span = env.now().since(since);
        if span < REVIEW_GAP || self.need.turn >= TURNS_MAX {
            return;
        }
        self.reviewed = Some((env.now(), pieces));
        let (most, mut need) = (link_pieces_per_s(env), self.need);
        // The last change has yet to show.
        if env.now() < self.steady_until {
            return;
        }
        if env.downlink().overrun_at().is_some_and(|at| at > since) {
            cov_mark::hit!(custodian_slows_its_distributors);
            let read = (INTAKE_SHARE * (pieces - before) as f64 / span.as_secs_f64()) as u32;
            need.pieces_per_s = read.clamp(need.pieces_per_s.div_ceil(2), need.pieces_per_s);
            self.steady_until = env.now() + NEED_REPEAT;
        } else {
            need.pieces_per_s =
                most.min(need.pieces_per_s.saturating_add(need.pieces_per_s.div_ceil(8)));
            let measured = supply.map(|supply| (100.0 * supply) as u8);
            let step = if need.supply == 100 { SUPPLY_STEP } else { SUPPLY_STEP / 3 };
            need.supply =
                measured.filter(|new| new.abs_diff(need.supply) > step).unwrap_or(need.supply);
        }
        if need != self.need {
            self.need = Need { turn: need.turn + 1, ..need };
            self.tell_all(env, slot);
        }
    }

    /// Tells the distributors that this node has enough pages.
    pub fn has_pages(&mut self, env: &mut Env, slot: &SlotContext) {
        self.need = Need { turn: self.need.turn + 1, lacks_pages: false, ..self.need };
        self.tell_all(env, slot);
    }

    /// Tells them that it has enough pieces.
    pub fn has_pieces(&mut self, env: &mut Env, slot: &SlotContext) {
        self.need = Need { turn: self.need.turn + 1, pieces_per_s: 0, ..self.need };
        self.senders.values_mut().for_each(|sender| sender.orphans = VecDeque::new());
        self.tell_all(env, slot);
    }

    /// Whether this node needs nothing more.
    pub fn is_sated(&self) -> bool {
        self.need.pieces_per_s == 0 && !self.need.lacks_pages
    }

    /// Notes that `peer` has brought a new piece. The first time that this node `is_far` on with its lanes,
    /// it gives all who have, in ascending order.
    pub fn supplied(&mut self, peer: Validator, is_far: bool) -> Option<Vec<Validator>> {
        self.senders.entry(peer).or_default().has_supplied = true;
        (is_far && !std::mem::replace(&mut self.has_listed_suppliers, true)).then(|| {
            let suppliers = self.senders.iter().filter(|(_, sender)| sender.has_supplied);
            let mut suppliers = Vec::from_iter(suppliers.map(|(&peer, _)| peer));
            suppliers.sort_unstable();
            suppliers
        })
    }

    /// Notes a piece that came `from` a peer after this node had enough, and tells it again if it must have missed that.
    pub fn needless(&mut self, now: Time, from: Validator) {
        if let Some(sender) = self.senders.get_mut(&from)
            && sender.told_at.take_if(|at| now >= *at + NEED_REPEAT).is_some()
        {
            cov_mark::hit!(enough_is_said_again);
            self.untold.push(from);
        }
    }

    /// Keeps a piece whose strand's proof has not come, in place of its sender's oldest if need be.
    pub fn keep_orphan(&mut self, slot: &SlotContext, from: Validator, piece: SlimPiece) {
        let set = &slot.info.validators;
        let share =
            ORPHANS_MAX as u128 * u128::from(set.stake(from)) / u128::from(set.total_stake());
        let orphans = &mut self.senders.entry(from).or_default().orphans;
        if orphans.len() >= (share as usize).max(2 * slot.kept.lanes().count()) {
            orphans.pop_front();
        }
        orphans.push_back(piece);
    }

    /// Takes out the pieces of `strand` that have come `from` a peer ahead of its proof.
    pub fn take_orphans(&mut self, from: Validator, strand: u16) -> Vec<SlimPiece> {
        let mut taken = Vec::new();
        if let Some(sender) = self.senders.get_mut(&from) {
            sender.orphans.retain(|piece| {
                taken.extend((piece.strand == strand).then(|| piece.clone()));
                piece.strand != strand
            });
        }
        taken
    }

    pub fn next_message(&mut self, now: Time) -> Option<Addressed> {
        let peer = self.untold.pop()?;
        self.senders.entry(peer).or_default().told_at = Some(now);
        Some((peer, Message::Need(self.need)))
    }

    fn tell_all(&mut self, env: &mut Env, slot: &SlotContext) {
        self.greets_before = None;
        self.untold = env.view().peers(&slot.info.validators).collect();
        self.untold.shuffle(&mut env.rng);
    }
}

/// The pieces that this node's downlink has room for in a second.
fn link_pieces_per_s(env: &Env) -> u32 {
    ((INTAKE_SHARE * (env.link().down_bits_per_s / PIECE_LINK_BITS) as f64) as u32).max(1)
}
