//! Recognising a sealed datagram that has been seen before.
//!
//! A seal expires with its epoch, so only recent tags need remembering. They are kept in two
//! generations of bounded size, and the older is dropped whole.

use rustc_hash::FxHashSet;

use crate::tuning::REPLAY_TAGS_MAX;

#[derive(Debug, Default)]
pub(super) struct ReplayFilter {
    young: FxHashSet<u32>,
    old: FxHashSet<u32>,
}

impl ReplayFilter {
    /// Whether `tag` is new. Keeping 32 bits of it mistakes one datagram in 100,000 for a replay
    /// at worst, which is far below any network's own loss.
    pub fn admit(&mut self, tag: u64) -> bool {
        if self.young.len() >= REPLAY_TAGS_MAX {
            self.age();
        }
        !self.old.contains(&(tag as u32)) && self.young.insert(tag as u32)
    }

    /// Starts a new generation.
    pub fn age(&mut self) {
        self.old = std::mem::take(&mut self.young);
    }
}
