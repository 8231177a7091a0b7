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
use crate::machine::Dropped;
use crate::node::context::Addressed;
use crate::peers::View;

/// The listeners of one `class` to whom `voucher` vouches. `mates` are all the custodians of its band.
pub fn vouched_to(
    network: &Network,
    info: &SlotInfo,
    (voucher, mates): (Validator, &[Validator]),
    class: Class,
) -> Vec<Validator> {
    let (group, candidates) = match class {
        Class::Member => (mates, &info.committee[..]),
        Class::Other if info.in_committee(voucher) => {
            (&info.committee[..], info.validators.numbers())
        }
        Class::Other => return Vec::new(),
    };
    let listeners = candidates.iter().copied().filter(|&peer| class_of(info, peer) == class);
    Ring::new(info, group, arc(network, info, class)).listeners(voucher, listeners)
}

/// The yeses that this node is to give one class of listeners.
pub(super) struct Yeses {
    slot: u64,
    question: Question,
    /// The listeners that have yet to be vouched to, next last.
    unasked: Vec<Validator>,
    /// How many polls each has sent.
    pollers: FxHashMap<Validator, u8>,
    /// The polls, in the order in which they came.
    kept: VecDeque<(Validator, Poll)>,
}

impl Yeses {
    /// The yeses to `question` in `slot`, of which the listeners in `unasked` need not poll for theirs.
    pub fn new(slot: u64, question: Question, unasked: Vec<Validator>) -> Self {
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

    /// The next "yes" that a node with this `standing` and this `view` owes.
    pub fn next(&mut self, standing: Standing<HeaderTag>, view: &View) -> Option<Addressed> {
        if let Standing::Holds(header) = standing
            && let Some(to) =
                std::iter::from_fn(|| self.unasked.pop()).find(|&peer| view.is_validated(peer))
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
