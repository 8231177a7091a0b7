//! The service as its validators' consensus client: it gives each slot to one verdict log of each.
//!
//! It needs no disk for that. Its slots follow from a clock that never steps back, so a service that starts
//! again gives nobody the slots that were out by then.

use std::collections::BTreeMap;

use larkspur_wire::{SlotInfo, Time, Validator};
use parking_lot::Mutex;

/// Who has been given the open slots.
pub(super) struct Fence {
    /// The newest slot that an earlier service may have given out.
    earlier: Option<u64>,
    /// The ID of the log that each validator's slot went to, by the slot's deadline.
    given: Mutex<BTreeMap<(Time, Validator), u64>>,
}

impl Fence {
    /// The fence of a service that starts when the slots up to `earlier` are out.
    pub fn new(earlier: Option<u64>) -> Self {
        Self { earlier, given: Mutex::default() }
    }

    /// Gives a slot to a validator's log, unless it is over or another's. Says whether it is that log's.
    pub fn give(&self, now: Time, info: &SlotInfo, (validator, log_id): (Validator, u64)) -> bool {
        let mut given = self.given.lock();
        // Callers read the clock before they get the lock, so an entry outlasts its deadline by a slot.
        *given = given.split_off(&(now - info.timing.slot(), Validator(0)));
        Some(info.slot) > self.earlier
            && now < info.deadline()
            && *given.entry((info.deadline(), validator)).or_insert(log_id) == log_id
    }
}
