//! What a node that has silence off answers to a peer that has it on.
//!
//! Such a peer has another configuration, or runs an older version. It takes a quiet witness for one
//! that holds its columns, and colluders will answer all its pings. So to ignore it would be to
//! consent. Each of its pings gets "astray" instead, which makes it take this node for a denier.
//!
//! The endpoint says "astray" too, to anybody and within a tenth of the uplink, so colluders could
//! hold those up for seconds with pings of their own. These go first as pongs do, and only to the
//! node's own listeners, of whom each has a budget.

use larkspur_verdict::TRAIN_MAX;
use larkspur_wire::{Message, SlotInfo, Validator};
use rustc_hash::FxHashMap;

use super::timetable_of;

/// How many pings each listener has sent in one slot.
#[derive(Default)]
pub(super) struct Refusal(FxHashMap<Validator, u32>);

impl Refusal {
    /// The answer to a ping of `listener`, unless it has sent more than an honest one does.
    pub fn answer(&mut self, info: &SlotInfo, listener: Validator, nonce: u32) -> Option<Message> {
        let pings = self.0.entry(listener).or_default();
        *pings = pings.saturating_add(1);
        let is_owed = *pings <= TRAIN_MAX * timetable_of(info, listener).pings;
        is_owed.then_some(Message::Astray { slot: info.slot, nonce })
    }
}
