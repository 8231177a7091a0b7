//! Recognising an authenticated datagram that has been seen before.
//!
//! A MAC expires two slots after it was made, so only recent tags need remembering. Each sender
//! has an equal share of the room for them, and nothing is forgotten before it has expired. So a
//! validator that floods can make only its own datagrams replayable.

use std::collections::BTreeMap;

use larkspur_wire::Validator;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::tuning::endpoint::REPLAY_TAGS_MAX;

/// The tags that have been seen, by the slot that their MAC key was derived for.
#[derive(Debug, Default)]
pub(super) struct ReplayFilter(BTreeMap<u64, Generation>);

/// The tags made for one slot, and how many of them each sender has.
#[derive(Debug, Default)]
struct Generation {
    /// The last 32 bits of each tag. Even if every sender fills its share, only one new datagram in
    /// 8,000 is mistaken for a replay, which is far below any network's own loss.
    tags: FxHashSet<u32>,
    counts: FxHashMap<Validator, u32>,
    /// The highest of the counts.
    most: u32,
    /// The senders of the latest tags, which are not in `counts` yet. No count matters while nobody
    /// can have filled a share, and many look-ups together miss the cache far less than one by one.
    uncounted: Vec<Validator>,
}

impl Generation {
    fn has_filled_share(&mut self, sender: Validator, senders: usize) -> bool {
        let is_full = |count: usize| count * senders >= REPLAY_TAGS_MAX;
        if !is_full(self.most as usize + self.uncounted.len()) {
            return false;
        }
        for sender in self.uncounted.drain(..) {
            let count = self.counts.entry(sender).or_default();
            *count += 1;
            self.most = self.most.max(*count);
        }
        self.counts.get(&sender).is_some_and(|&count| is_full(count as usize))
    }
}

impl ReplayFilter {
    /// Whether `tag`, made for `slot` by one of so many `senders`, is new.
    pub fn admit(&mut self, slot: u64, sender: Validator, senders: usize, tag: u32) -> bool {
        let generation = self.0.entry(slot).or_default();
        if generation.has_filled_share(sender, senders) {
            cov_mark::hit!(sender_has_filled_its_replay_share);
            return !generation.tags.contains(&tag);
        }
        let is_new = generation.tags.insert(tag);
        generation.uncounted.extend(is_new.then_some(sender));
        is_new
    }

    /// Forgets the tags that no longer verify, now that `latest_slot` has been announced.
    pub fn expire(&mut self, latest_slot: u64) {
        self.0 = self.0.split_off(&latest_slot.saturating_sub(1));
    }
}
