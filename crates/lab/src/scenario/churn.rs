//! The `[churn]` table: validators that leave, and newcomers that take their places.

use serde::{Deserialize, Serialize};
use smart_default::SmartDefault;

/// How the validator set changes. By default it does not.
#[derive(Clone, Copy, Debug, PartialEq, SmartDefault, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Churn {
    /// The share of the validators that is replaced in each epoch after the first.
    pub share: f64,
    /// The slots in an epoch.
    #[default(1)]
    pub epoch_slots: u64,
    /// Who may be drawn to leave.
    #[default(Leavers::Any)]
    pub leavers: Leavers,
}

/// Who may be drawn to leave. A malicious node that has left goes on as if it had not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Leavers {
    /// Any validator.
    Any,
    /// Only the malicious, so that ever more keys collude.
    Malicious,
}

impl Churn {
    /// The first slot of each set after the first, in a run of this many `slots`.
    pub fn changes(self, slots: u64) -> impl Iterator<Item = u64> {
        let end = if self.share > 0.0 { slots } else { 0 };
        (self.epoch_slots..end).step_by(self.epoch_slots as usize)
    }
}
