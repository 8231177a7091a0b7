//! What the parts of a live slot share: the slot's fixed data, its timers, and the form of their output.

use std::sync::Arc;

use larkspur_grid::Context;
use larkspur_wire::{Band, Message, SlotInfo, Validator};

use super::quota::Quota;
use super::timers::Timers;
use crate::endpoint::Env;
use crate::machine::Dropped;
use crate::peers::Custodians;

/// A message and the peer that it is for.
pub(super) type Addressed = (Validator, Message);

/// What is fixed about a slot for this node, and its timers.
pub(super) struct SlotContext {
    pub info: Arc<SlotInfo>,
    pub context: Context,
    /// This node's column band.
    pub band: Band,
    pub in_committee: bool,
    pub custodians: Custodians,
    pub timers: Timers,
}

impl SlotContext {
    /// Refuses a message that only the builder may send, if it is `from` anybody else.
    pub fn require_builder(&self, from: Validator) -> Result<(), Dropped> {
        (from == self.info.builder.validator).then_some(()).ok_or(Dropped::Misdirected)
    }

    /// What this node owes `asker` in this slot.
    pub fn quota(&self, env: &Env, asker: Validator) -> Quota {
        let band = (self.band, self.custodians.all(self.band).len());
        Quota::new(&env.network(), &self.info, band, asker, env.me().validator)
    }
}
