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
    (OVERHEAD * 8e-6 * network.capacity() as f64 / time.as_secs_f64()).ceil()
}

#[cfg(test)]
mod tests {
    use larkspur_chain_view::testing;
    use larkspur_wire::SlotInfo;

    use super::*;

    #[test]
    fn a_late_deadline_leaves_two_thirds_of_the_slot() {
        let timing = Timing::new(12_000, 10_000, None, 3600).unwrap();
        let mut schedule = Schedule::default();
        schedule.slots.insert(0, SlotInfo { timing, ..testing::slot(0, Time(0)) }.into());
        let seconds = (0..12).map(|second| Time(0) + Duration::from_secs(second));
        assert_eq!(seconds.filter(|now| is_quiet(&schedule, *now)).count(), 4);
    }
}
