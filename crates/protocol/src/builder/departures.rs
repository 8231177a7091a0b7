//! When each strand, or each page, may leave the builder.
//!
//! A large blob on a slow link leaves as fast as the link goes. Otherwise the builder could send
//! several times what a healthy network needs before the first node is complete, and relays would
//! pass all of it on. So what a healthy network needs goes at once, and the rest after a pause, at
//! a pace that still has the worst case out within [`SEEDING_SPAN`]. Spare ones follow more slowly.
//!
//! Invariant: the times are fixed from the start, and no item is due before an earlier one.

use std::time::Duration;

use larkspur_wire::{Time, seeding};

use crate::endpoint::Env;
use crate::tuning::builder::{SEEDING_PAUSE, SEEDING_SPAN, SPARE_TIME};

/// When each of a sequence of coded items may leave. Any `needed` of them suffice.
pub(super) struct Departures {
    start: Time,
    needed: usize,
    pause: Duration,
    /// The time between the items that follow the pause.
    step: Duration,
    /// The index of the item that, on average, completes a network with as few honest nodes as the
    /// promises allow.
    last_needed: usize,
    /// The index of the first item that even such a network should not need.
    first_spare: usize,
}

impl Departures {
    /// Departures that begin now. Their pause is longer by `extra_pause`, for items that nothing waits
    /// for so soon.
    pub fn new(env: &Env, needed: usize, extra_pause: Duration) -> Self {
        let (start, network) = (env.now(), env.network());
        let first_spare = seeding::worst_case(&network, needed);
        let step = (SEEDING_SPAN - SEEDING_PAUSE) / (first_spare - seeding::burst(needed)) as u32;
        let last_needed = (needed as f64 / seeding::honest_share(&network)) as usize;
        Self { start, needed, pause: SEEDING_PAUSE + extra_pause, step, last_needed, first_spare }
    }

    /// The same, with all that the worst case needs going at once.
    pub fn without_pause(self) -> Self {
        Self { pause: Duration::ZERO, step: Duration::ZERO, ..self }
    }

    /// How many items go at once.
    pub fn burst(&self) -> usize {
        seeding::burst(self.needed)
    }

    /// The earliest time at which item `index` may leave.
    pub fn due(&self, index: usize) -> Time {
        let Some(later) = index.checked_sub(seeding::burst(self.needed)) else { return self.start };
        let spare = index.saturating_sub(self.first_spare);
        let paced = self.step * (later - spare) as u32;
        self.start + self.pause + paced + SPARE_TIME * spare as u32 / self.needed as u32
    }

    /// How long item `index`, which leaves `now`, can take to arrive without delaying a hostile
    /// slot. That is the time until the last item that such a slot needs will leave, if each takes
    /// at least `item_time` on the link.
    pub fn slack(&self, now: Time, index: usize, item_time: Duration) -> Duration {
        let on_the_link = item_time * self.last_needed.saturating_sub(index) as u32;
        on_the_link.max(self.due(self.last_needed).since(now))
    }
}
