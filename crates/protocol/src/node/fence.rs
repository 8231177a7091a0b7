//! Which slots this process may decide, so that its validator never has two verdicts on one.
//!
//! The consensus client gives each slot to one process, and records that before it announces the slot. A later
//! process takes that one's place only if it provably has the same log. The driver works that out, and says so in
//! [`Input::Given`](crate::Input::Given). The log then says which of those slots are closed. Nothing here rests
//! on a peer, or on how long the node was away. `spec/verdict.md` has the proof.
//!
//! Invariant: a process admits slots in ascending order, and each of them once at most.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use larkspur_wire::SlotInfo;

use super::readiness::Abstention;
use crate::endpoint::Env;

/// Those of a join's slots that the node takes part in, oldest first: the newest, and all before their deadline.
pub(super) fn open_slots(env: &Env, announced: &[Arc<SlotInfo>]) -> Vec<Arc<SlotInfo>> {
    let (newest, now) = (announced.iter().map(|info| info.slot).max(), env.wall_time());
    let is_open = |info: &&Arc<SlotInfo>| Some(info.slot) == newest || now < info.deadline();
    let mut open = Vec::from_iter(announced.iter().filter(is_open).cloned());
    open.sort_by_key(|info| info.slot);
    open
}

/// What the consensus client and the log have said about who may decide each slot.
#[derive(Debug, Default)]
pub(super) struct Fence {
    /// The lowest slot number that has not been announced.
    next_slot: u64,
    /// Whether each slot that is about to be announced has been given to this process.
    given: BTreeMap<u64, bool>,
    /// The slots that earlier processes on this log have closed.
    closed: BTreeSet<u64>,
}

impl Fence {
    /// Takes note of the slots that earlier processes on this log have closed.
    pub fn set_closed(&mut self, closed: BTreeSet<u64>) {
        self.closed = closed;
    }

    /// Whether an earlier process on this log has closed `slot`.
    pub fn is_closed(&self, slot: u64) -> bool {
        self.closed.contains(&slot)
    }

    /// Takes note of whether `slot` has been given to this process. The first word stands.
    pub fn give(&mut self, slot: u64, is_ours: bool) {
        if slot >= self.next_slot {
            self.given.entry(slot).or_insert(is_ours);
        }
    }

    /// The lowest slot number that has not been announced.
    pub fn next_slot(&self) -> u64 {
        self.next_slot
    }

    /// Lets the node decide the slot that the chain has announced as `info`, or says why it may not. A slot
    /// that `is_listed` in the join is this process's only if the driver has said so.
    pub fn admit(&mut self, env: &Env, info: &SlotInfo, is_listed: bool) -> Result<(), Abstention> {
        let is_new = info.slot >= self.next_slot && !self.is_closed(info.slot);
        let is_ours = self.given.get(&info.slot).copied().unwrap_or(!is_listed);
        self.next_slot = self.next_slot.max(info.slot.saturating_add(1));
        self.given = self.given.split_off(&self.next_slot);
        if !is_ours {
            return Err(Abstention::NotGiven);
        }
        // The syncs of slots that are over would only hold up those of the open ones.
        (is_new && env.wall_time() < info.deadline()).then_some(()).ok_or(Abstention::Closed)
    }
}
