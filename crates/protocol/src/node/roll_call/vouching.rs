//! Answering the polls of other nodes' counts.
//!
//! A poll is kept until this node can say "yes" to it, so that nobody has to guess when to ask.

use std::collections::VecDeque;

use larkspur_verdict::Standing;
use larkspur_wire::{HeaderTag, Message, Poll, Validator};
use rustc_hash::FxHashMap;

use crate::machine::Dropped;
use crate::node::context::Addressed;

/// The polls of one class of listeners, in the order in which they came.
#[derive(Default)]
pub(super) struct Polls {
    /// How many polls each has sent.
    pollers: FxHashMap<Validator, u8>,
    kept: VecDeque<(Validator, Poll)>,
}

impl Polls {
    /// Keeps the poll of a peer that has sent fewer than `most` before.
    pub fn keep(&mut self, from: Validator, poll: Poll, most: usize) -> Result<(), Dropped> {
        let polls = self.pollers.entry(from).or_default();
        *polls = polls.saturating_add(1);
        (usize::from(*polls) <= most)
            .then(|| self.kept.push_back((from, poll)))
            .ok_or(Dropped::OverBudget)
    }

    /// The next "yes" that a node with this `standing` owes.
    pub fn next_yes(&mut self, standing: Standing<HeaderTag>) -> Option<Addressed> {
        let mut polls =
            std::iter::from_fn(|| self.kept.pop_front_if(|_| standing != Standing::Lacks));
        let (to, Poll { slot, nonce, .. }) =
            polls.find(|(_, it)| standing.vouches_for(it.header))?;
        Some((to, Message::Yes { slot, nonce }))
    }
}
