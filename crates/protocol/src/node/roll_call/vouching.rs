//! Saying "yes" to other nodes' counts: unasked to those whose [voucher](larkspur_wire::vouching) this node
//! is, and to any that poll it.
//!
//! A poll is kept until this node can say "yes" to it, so that nobody has to guess when to ask.

use std::collections::VecDeque;

use larkspur_verdict::{Class, Question, Standing};
use larkspur_wire::vouching::{Ring, arc};
use larkspur_wire::{HeaderTag, Message, Network, Poll, SlotInfo, Validator};
use rustc_hash::FxHashMap;

use super::class_of;
use crate::endpoint::Env;
use crate::machine::Dropped;
use crate::node::context::Addressed;

/// The listeners of one `class` to whom `voucher` vouches. `mates` are all the custodians of its band.
pub fn vouched_to(
    network: &Network,
    info: &SlotInfo,
    (voucher, mates): (Validator, &[Validator]),
    class: Class,
) -> Vec<Validator> {
    let group = match info.question_of(network, class) {
        Question::Custodian => mates,
        Question::Member if info.in_committee(voucher) => &info.committee[..],
        Question::Member => return Vec::new(),
    };
    let candidates = match class {
        Class::Member => &info.committee[..],
        Class::Other => info.validators.numbers(),
    };
    let listeners = candidates.iter().copied().filter(|&peer| class_of(info, peer) == class);
    Ring::new(info, group, arc(network, info, class)).listeners(voucher, listeners)
}

/// The yeses that this node is to give one class of listeners.
pub(super) struct Yeses {
    slot: u64,
    /// What that class asks.
    pub question: Question,
    /// The listeners that have yet to be vouched to, next last.
    unasked: Vec<Validator>,
    /// How many polls each has sent.
    pollers: FxHashMap<Validator, u8>,
    /// The polls, in the order in which they came.
    kept: VecDeque<(Validator, Poll)>,
}

impl Yeses {
    /// The yeses of `voucher` to a class that asks this `question`, of which the listeners in `unasked` need not poll for theirs.
    pub fn new(
        slot: u64,
        voucher: Validator,
        question: Question,
        mut unasked: Vec<Validator>,
    ) -> Self {
        // In one order, all vouchers would reach each listener at the same moment.
        let turn = voucher.0 as usize % unasked.len().max(1);
        unasked.rotate_left(turn);
        Self { slot, question, unasked, pollers: FxHashMap::default(), kept: VecDeque::new() }
    }

    /// Keeps the poll of a peer that has sent fewer than `most` before.
    pub fn keep(&mut self, from: Validator, poll: Poll, most: usize) -> Result<(), Dropped> {
        let polls = self.pollers.entry(from).or_default();
        *polls = polls.saturating_add(1);
        (usize::from(*polls) <= most)
            .then(|| self.kept.push_back((from, poll)))
            .ok_or(Dropped::OverBudget)
    }

    /// The next "yes" that a node with this `standing` owes.
    pub fn next(&mut self, standing: Standing<HeaderTag>, env: &Env) -> Option<Addressed> {
        if let Standing::Holds(header) = standing
            && let Some(to) = std::iter::from_fn(|| self.unasked.pop())
                .find(|&peer| env.view().is_validated(peer))
        {
            return Some((to, Message::Vouch { slot: self.slot, question: self.question, header }));
        }
        let mut polls =
            std::iter::from_fn(|| self.kept.pop_front_if(|_| standing != Standing::Lacks));
        let (to, Poll { slot, nonce, .. }) =
            polls.find(|(_, it)| standing.vouches_for(it.header))?;
        Some((to, Message::Yes { slot, nonce }))
    }
}
