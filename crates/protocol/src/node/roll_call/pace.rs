//! Sending polls at an even pace.

use std::time::Duration;

use larkspur_wire::Time;

use crate::node::timers::{Timer, Timers};
use crate::tuning::roll_call::{CATCH_UP_MAX, STEP};

/// Gives one turn in every `gap`, and makes up for those that were missed.
pub(super) struct Pace {
    gap: Duration,
    due: Time,
}

impl Pace {
    /// A pace whose first turn is due at `from`.
    pub fn new(gap: Duration, from: Time) -> Self {
        Self { gap, due: from }
    }

    /// Changes the time between the turns after the next.
    pub fn set_gap(&mut self, gap: Duration) {
        self.gap = gap;
    }

    /// Takes a turn if one is due. Otherwise it sets its timer.
    pub fn take_turn(&mut self, now: Time, timers: &Timers) -> bool {
        self.due = self.due.max(now - CATCH_UP_MAX);
        if self.due > now {
            let next_burst = self.due.max(now + STEP);
            timers.set(Timer::Poll, Time::earliest([timers.get(Timer::Poll), Some(next_burst)]));
            return false;
        }
        self.due = self.due + self.gap;
        true
    }
}
