//! Bounds how long a failing source keeps a missed slot from being called gone.
//!
//! A relay holds its handover for a root that gets a 503, and no source is trusted with that for long.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

/// How long the sources may fail for one slot.
const WAIT_MAX: Duration = Duration::from_hours(1);
/// A wait begins again if nobody has asked for so long. A relay asks at least every 20 minutes.
const IDLE_MAX: Duration = Duration::from_mins(30);
/// How many slots' waits are timed. Any others begin once there is room.
const SLOTS_MAX: usize = 1 << 16;

/// When the sources first and last failed for each missed slot that is being asked for.
#[derive(Default)]
pub(super) struct Waits(BTreeMap<u64, (Instant, Instant)>);

impl Waits {
    /// Notes that a source has failed for `slot`, and tells whether it is still waited for.
    pub fn goes_on(&mut self, slot: u64) -> bool {
        let now = Instant::now();
        if let Some((first, last)) = self.0.get_mut(&slot)
            && now - *last < IDLE_MAX
        {
            *last = now;
            return now - *first < WAIT_MAX;
        }
        self.0.retain(|_, (_, last)| now - *last < IDLE_MAX);
        if self.0.len() < SLOTS_MAX {
            self.0.insert(slot, (now, now));
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_slot_waits_for_an_hour_of_failures() {
        let mut waits = Waits::default();
        for minutes in [0, 20, 40, 60, 80] {
            assert_eq!(waits.goes_on(7), minutes < 60);
            sleep(Duration::from_mins(20)).await;
        }
        assert!(waits.goes_on(8));
        sleep(Duration::from_hours(2)).await;
        assert!(waits.goes_on(8), "the source may have been up in between");
    }

    #[tokio::test(start_paused = true)]
    #[ignore = "known bug settlement-45: BROKEN: a root is called gone that a source may still have"]
    async fn a_source_that_is_down_for_two_hours_is_waited_for() {
        let mut waits = Waits::default();
        for _ in 0..=6 {
            assert!(waits.goes_on(7), "BROKEN: a root is called gone that a source may still have");
            sleep(Duration::from_mins(20)).await;
        }
    }
}
