//! The `[chain]` table: the chain's timing, and how it and its clients let the nodes down.

use larkspur_wire::{FIRST_VERSION, LATEST_VERSION, Timing, TimingError};
use serde::{Deserialize, Serialize};
use smart_default::SmartDefault;

use super::SlotSet;

/// The chain's timing and its faults. By default it has no faults, and a devnet's can only lag.
#[derive(Clone, Debug, PartialEq, SmartDefault, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Chain {
    /// The version of the protocol that its validator sets name.
    #[default(LATEST_VERSION)]
    pub version: u8,
    /// The slots before this one have the first version instead, and a new set begins with it.
    pub upgrade_slot: u64,
    /// The cap on lanes that its sets name, or 0 for none. By default it is what the doctor advises for the links.
    pub lanes_max: Option<u8>,
    /// The length of a slot.
    #[default(Timing::DEFAULT.slot().as_millis() as u64)]
    pub slot_ms: u64,
    /// How long after a slot's start a verdict must be durable.
    #[default(Timing::DEFAULT.deadline().as_millis() as u64)]
    pub deadline_ms: u64,
    /// How long before its start a slot is announced. By default that is at the deadline of the slot before,
    /// so it must be given if slots overlap.
    pub notice_ms: Option<u64>,
    /// How long custodians serve a slot's lines.
    #[default(Timing::DEFAULT.custody().as_secs())]
    pub custody_s: u64,
    /// Slots that are never announced.
    pub skipped: SlotSet,
    /// Slots that are announced only together with the next slot that is not in this set.
    pub stalled: SlotSet,
    /// The share of the honest nodes and builders whose clients lag and drop announcements.
    #[default(1.0)]
    pub share: f64,
    /// Each announcement reaches each of those up to this much late, so more than a slot's length
    /// changes their order. A client that joins a restarted node is as far behind.
    pub lag_ms: u64,
    /// The chance that one of those is not told of a slot at all, until it restarts.
    pub dropped: f64,
}

impl Chain {
    /// The version of the protocol that `slot` has.
    pub fn version_of(&self, slot: u64) -> u8 {
        if slot < self.upgrade_slot { FIRST_VERSION } else { self.version }
    }

    /// The timing that this table describes, if that is possible.
    pub fn timing(&self) -> Result<Timing, TimingError> {
        Timing::new(self.slot_ms, self.deadline_ms, self.notice_ms, self.custody_s)
    }

    /// Whether every announcement reaches everybody on time.
    pub fn is_reliable(&self) -> bool {
        let none = SlotSet::default();
        self.skipped == none && self.stalled == none && self.lag_ms == 0 && self.dropped == 0.0
    }
}
