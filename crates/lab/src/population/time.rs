//! Where the slots lie in lab time, which begins one slot before slot 0.

use std::time::Duration;

use larkspur_wire::Timing;

use super::Population;

/// The slots of a run with some [`Timing`], for code that has no [`Population`] at hand.
pub trait LabTime {
    /// When `slot` starts, in lab time.
    fn slot_start(self, slot: u64) -> Duration;
    /// The slot that is running at lab time `at`. The time before slot 0 counts as part of it.
    fn slot_at(self, at: Duration) -> u64;
}

impl LabTime for Timing {
    fn slot_start(self, slot: u64) -> Duration {
        Duration::from_millis(self.slot().as_millis() as u64 * (slot + 1))
    }

    fn slot_at(self, at: Duration) -> u64 {
        ((at.as_millis() / self.slot().as_millis()) as u64).saturating_sub(1)
    }
}

impl Population {
    /// The chain's timing.
    pub fn timing(&self) -> Timing {
        self.scenario.timing()
    }

    /// When `slot` starts, in lab time.
    pub fn slot_start(&self, slot: u64) -> Duration {
        self.timing().slot_start(slot)
    }

    /// The slot that is running at lab time `at`. The time before slot 0 counts as part of it.
    pub fn slot_at(&self, at: Duration) -> u64 {
        self.timing().slot_at(at)
    }
}
