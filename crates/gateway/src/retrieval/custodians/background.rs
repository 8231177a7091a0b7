//! When the reads that nobody waits for may start, and what rate they then need.

use std::time::Duration;

use larkspur_chain_view::schedule::Schedule;
use larkspur_wire::{Network, Time, Timing};

/// What a read takes on the link for each byte of a blob, with its headers, proofs and pauses.
const OVERHEAD: f64 = 1.2;

/// For how long after a slot's start none begins. It is until the deadline, unless that would leave
/// less of the slot than the default timing does.
fn quiet_time(timing: Timing) -> Duration {
    timing.deadline().min(timing.slot() / 3)
}

/// Whether it is `now` too early in a slot to begin one.
pub(super) fn is_quiet(schedule: &Schedule, now: Time) -> bool {
    let mut latest = schedule.slots.values().rev().take(2);
    latest.any(|info| (info.start..info.start + quiet_time(info.timing)).contains(&now))
}

/// The least rate at which those reads keep up with a full blob in every slot.
pub fn read_mbit_min(network: &Network) -> f64 {
    let time = network.timing.slot() - quiet_time(network.timing);
    (OVERHEAD * 8e-6 * network.side.capacity_bytes() as f64 / time.as_secs_f64()).ceil()
}
