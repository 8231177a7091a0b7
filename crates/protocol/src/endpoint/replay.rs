//! Recognising a sealed datagram that has been seen before.
//!
//! A seal expires with its epoch, so only recent tags need remembering. They are kept in
//! generations of bounded size, and the oldest is dropped whole. A validator can hurry that along
//! with a flood of its own, so no rule relies on this filter alone: a message that comes twice
//! costs its sender's budget, and changes nothing else.

use rustc_hash::FxHashSet;

use crate::tuning::REPLAY_TAGS_MAX;

#[derive(Debug, Default)]
pub(super) struct ReplayFilter {
    /// From peers that heard of the next slot before we did.
    early: FxHashSet<u32>,
    young: FxHashSet<u32>,
    old: FxHashSet<u32>,
}

impl ReplayFilter {
    /// Whether `tag` is new. Keeping 32 bits of it mistakes one datagram in 75,000 for a replay
    /// at worst, which is far below any network's own loss.
    pub fn admit(&mut self, tag: u64, is_early: bool) -> bool {
        if self.young.len() + self.early.len() >= REPLAY_TAGS_MAX {
            self.age();
        }
        let tag = tag as u32;
        match is_early {
            _ if self.old.contains(&tag) => false,
            true => !self.young.contains(&tag) && self.early.insert(tag),
            false => self.young.insert(tag),
        }
    }

    /// Starts a new generation.
    pub fn age(&mut self) {
        self.old = std::mem::replace(&mut self.young, std::mem::take(&mut self.early));
    }
}
