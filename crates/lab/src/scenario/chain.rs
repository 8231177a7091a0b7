//! The `[chain]` table: how the chain and its clients let the nodes down.

use serde::{Deserialize, Serialize};
use smart_default::SmartDefault;

use super::SlotSet;

/// The faults of the chain. By default it has none, and a devnet's can only lag.
#[derive(Clone, Debug, PartialEq, SmartDefault, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Chain {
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
    /// Whether every announcement reaches everybody on time.
    pub fn is_reliable(&self) -> bool {
        *self == Self { share: self.share, ..Self::default() }
    }
}
