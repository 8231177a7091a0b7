//! The chain's clock, which must be the one in its nodes' `[network]`.

use std::time::Duration;

use serde::Deserialize;

/// How long a vote is given to arrive.
const GOSSIP: Duration = Duration::from_millis(300);

/// The length of a slot, and when in it the nodes have their verdicts.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Timing {
    pub slot_ms: u64,
    pub deadline_ms: u64,
    /// It must be given if slots overlap. Otherwise a slot is announced at the deadline before it.
    pub notice_ms: Option<u64>,
}

impl Default for Timing {
    fn default() -> Self {
        Self::DEFAULT
    }
}

impl Timing {
    /// Larkspur's own default.
    pub const DEFAULT: Self = Self { slot_ms: 12_000, deadline_ms: 4000, notice_ms: None };

    /// The least time from one slot's start to the next.
    pub const fn slot(self) -> Duration {
        Duration::from_millis(self.slot_ms)
    }

    /// How long before its start a slot is announced to a node.
    pub const fn notice(self) -> Duration {
        Duration::from_millis(match self.notice_ms {
            Some(given) => given,
            None => self.slot_ms.saturating_sub(self.deadline_ms),
        })
    }

    /// How many slots are open at once. The block that decides slot N opens the slot so many later,
    /// which is the first whose announcement is not due before N's deadline.
    pub const fn slots_open(self) -> u64 {
        (self.notice().as_millis() as u64 + self.deadline_ms).div_ceil(self.slot_ms)
    }

    /// How long after a slot's start its votes are due.
    pub const fn voting(self) -> Duration {
        Duration::from_millis(self.deadline_ms).saturating_add(GOSSIP)
    }

    /// How long after a slot's start a vote is due that had to wait for its node to confirm the blob.
    pub const fn confirming(self) -> Duration {
        let at_least = self.deadline_ms + 1000;
        let end_ms = if self.slot_ms > at_least { self.slot_ms } else { at_least };
        Duration::from_millis(end_ms).saturating_add(GOSSIP)
    }

    /// The slots of the hour for which a node keeps blobs.
    pub const fn slots_in_an_hour(self) -> usize {
        3_600_000_u64.div_ceil(self.slot_ms) as usize
    }
}
