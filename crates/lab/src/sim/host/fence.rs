//! The fence of a simulated host's consensus client, which outlasts the node's process and its disk.

use std::collections::BTreeMap;

use larkspur_protocol::Input;

/// How many slots it remembers: more than can be open at once.
const SLOTS_KEPT: usize = 8;

/// Which verdict log each of the latest slots has been given to.
#[derive(Default)]
pub(super) struct Fence {
    /// The ID of the log of the node's latest process. A builder has none.
    pub log_id: Option<u64>,
    given: BTreeMap<u64, u64>,
}

impl Fence {
    /// Gives the running process the new slots in `input`, and says what it must be told ahead of that.
    pub fn give(&mut self, input: &Input) -> Vec<Input> {
        let (log_id, slots, is_join) = match (self.log_id, input) {
            (Some(id), Input::Joined(slots)) => {
                (id, &slots[slots.len().saturating_sub(SLOTS_KEPT)..], true)
            }
            (Some(id), Input::Slot(info)) => (id, std::slice::from_ref(info), false),
            _ => return Vec::new(),
        };
        let mut words = Vec::new();
        for slot in slots.iter().map(|info| info.slot) {
            let holder = *self.given.entry(slot).or_insert(log_id);
            if self.given.len() > SLOTS_KEPT {
                self.given.pop_first();
            }
            let is_ours = holder == log_id && self.given.contains_key(&slot);
            words.extend((is_ours == is_join).then_some(Input::Given { slot, is_ours }));
        }
        words
    }
}
