//! What a check of a node against the real world has found. `larkspurd doctor` prints findings, and
//! a running node has them in its log, its metrics and `/v1/checks`.

use serde::{Deserialize, Serialize};

/// What is checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    /// That peers can reach the node unasked.
    Reachable,
    /// That its clock agrees with its boot nodes'.
    Clock,
    /// That it can send as fast as `link.up_mbit` says.
    Uplink,
    /// That it can receive as fast as `link.down_mbit` says.
    Downlink,
    /// That a sync leaves time for a vote.
    Disk,
    /// That the longest packets get in and out.
    Mtu,
    /// That its socket can hold a stream while the process is busy.
    Buffers,
    /// That its link can hold the blob to which builders fall back. It also says how long a one it can.
    Blob,
    /// That its view can reach every ground for "available" that its network needs.
    Grounds,
    /// That its link can carry its part of a blob, given its stake and the network's parameters.
    Capacity,
    /// That it has every network key that the chain has named for it.
    Keys,
    /// That the chain accepts a builder's blobs.
    Delivery,
}

/// How a check has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// All is well.
    Passed,
    /// The operator should change something.
    Failed,
    /// The check could not be made.
    Unknown,
}

/// The result of one check.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    /// What was checked.
    pub check: Check,
    /// How it ended.
    pub outcome: Outcome,
    /// What was seen, and after a failure what to change.
    pub message: String,
}

impl Check {
    /// Every check, in the order in which they are shown.
    pub const ALL: [Self; 12] = [
        Self::Reachable,
        Self::Clock,
        Self::Uplink,
        Self::Downlink,
        Self::Disk,
        Self::Mtu,
        Self::Buffers,
        Self::Blob,
        Self::Grounds,
        Self::Capacity,
        Self::Keys,
        Self::Delivery,
    ];

    /// Its name in the log, in metrics and in JSON.
    pub fn name(self) -> &'static str {
        match self {
            Self::Reachable => "reachable",
            Self::Clock => "clock",
            Self::Uplink => "uplink",
            Self::Downlink => "downlink",
            Self::Disk => "disk",
            Self::Mtu => "mtu",
            Self::Buffers => "buffers",
            Self::Blob => "blob",
            Self::Grounds => "grounds",
            Self::Capacity => "capacity",
            Self::Keys => "keys",
            Self::Delivery => "delivery",
        }
    }

    /// A finding that this check has passed.
    pub fn passed(self, message: impl Into<String>) -> Finding {
        Finding { check: self, outcome: Outcome::Passed, message: message.into() }
    }

    /// A finding that this check has failed.
    pub fn failed(self, message: impl Into<String>) -> Finding {
        Finding { check: self, outcome: Outcome::Failed, message: message.into() }
    }

    /// A finding that this check could not be made.
    pub fn unknown(self, message: impl Into<String>) -> Finding {
        Finding { check: self, outcome: Outcome::Unknown, message: message.into() }
    }
}
