//! A host's true clock.
//!
//! It is set from the system's clock once, and then follows the time since the machine booted. So
//! a test may step the system's clock, which the nodes go by, without moving the chain, the faults
//! or the records.

use std::thread;
use std::time::Duration;

use larkspur_runtime::system_time;
use larkspur_wire::{Time, Timing};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::population::LabTime;

/// Two readings that lie further apart than this were interrupted, and cannot be compared.
const READING_US_MAX: i64 = 100;

/// The true clock. Every process on one machine reads the same from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Clock {
    /// The start of lab time, since the Unix epoch.
    boot_us: u64,
    /// The true time minus the machine's uptime.
    offset_us: i64,
}

impl Clock {
    /// A clock that agrees with the system's now, and whose lab time starts at `boot`.
    pub(super) fn new(boot: Time) -> Self {
        let offset_us = std::iter::repeat_with(system_offset_us).flatten().next();
        Self { boot_us: boot.0, offset_us: offset_us.expect("the readings never end") }
    }

    /// The start of lab time.
    pub(super) fn boot(&self) -> Time {
        Time(self.boot_us)
    }

    /// The start of slot 0, on a chain with this `timing`.
    pub(super) fn genesis(&self, timing: Timing) -> Time {
        self.boot() + timing.slot_start(0)
    }

    /// The true time.
    pub(super) fn time(&self) -> Time {
        Time(uptime_us().saturating_add(self.offset_us) as u64)
    }

    /// The lab time, which is zero until it starts.
    pub(super) fn now(&self) -> Duration {
        self.time().since(self.boot())
    }

    /// How long it is until the lab time `at`.
    pub(super) fn until(&self, at: Duration) -> Duration {
        (self.boot() + at).since(self.time())
    }

    pub(super) fn sleep_until(&self, at: Duration) {
        thread::sleep(self.until(at));
    }

    /// How far ahead the system's clock has been stepped, unless the reading was interrupted.
    pub(super) fn step_us(&self) -> Option<i64> {
        Some(system_offset_us()? - self.offset_us)
    }
}

fn system_offset_us() -> Option<i64> {
    let (before, system, after) = (uptime_us(), system_time(), uptime_us());
    (after - before <= READING_US_MAX).then_some(system.0 as i64 - after)
}

fn uptime_us() -> i64 {
    let uptime = clock_gettime(ClockId::Boottime);
    uptime.tv_sec * 1_000_000 + uptime.tv_nsec / 1000
}
