//! Taking turns at an even pace.

use std::time::Duration;

use larkspur_wire::Time;

use crate::tuning::roll_call::{BATCH, CATCH_UP_MAX};

/// A timer that gives one turn in every `gap`, and makes up for those that were missed.
pub(super) struct Pace {
    gap: Duration,
    due: Time,
    wake_at: Option<Time>,
}

impl Pace {
    /// A pace whose first turn is due at `from`.
    pub fn new(gap: Duration, from: Time) -> Self {
        Self { gap, due: from, wake_at: None }
    }

    /// Takes a turn if one is due. Otherwise it sets its timer.
    pub fn take_turn(&mut self, now: Time) -> bool {
        // A clock that has stepped back must not silence this node.
        self.due = self.due.clamp(now - CATCH_UP_MAX, now + self.gap);
        if self.due > now {
            self.wake_at.get_or_insert(self.due.max(now + BATCH));
            return false;
        }
        self.due = self.due + self.gap;
        true
    }

    /// Clears the timer if it has run out.
    pub fn tick(&mut self, now: Time) {
        self.wake_at.take_if(|at| *at <= now);
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.wake_at
    }
}
