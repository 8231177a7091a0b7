//! Keeping a fetch that brings little from asking for much.
//!
//! A fetch asks more peers the worse the answers are, which beats colluders. But where full queues drop
//! the answers, that keeps them full, and no fetch gets anywhere. So a repair pays for each unit that it
//! asks for. It gets credit for each goal, for each unit that comes, and a little as time passes.

use larkspur_wire::Time;

use crate::tuning::fetch::{CREDIT_AT_FIRST, CREDIT_PER_S, CREDIT_PER_UNIT};

/// How many more units a fetch may ask for.
#[derive(Debug)]
pub(super) struct Credit {
    units: f64,
    /// What a new goal brings for each unit that it needs.
    per_needed: f64,
    accrued_at: Time,
    /// The place of the goal that spends first. When credit is short the goals take turns, or those that nobody
    /// can serve would spend it all.
    pub turn: usize,
}

impl Credit {
    pub fn new(now: Time, per_needed: f64) -> Self {
        Self { units: CREDIT_AT_FIRST, per_needed, accrued_at: now, turn: 0 }
    }

    pub fn add_goal(&mut self, needed: usize) {
        self.units += self.per_needed * needed as f64;
    }

    pub fn unit_came(&mut self) {
        self.units += CREDIT_PER_UNIT;
    }

    /// Adds what time has brought, of which no more than a second's worth is saved up.
    pub fn accrue(&mut self, now: Time) {
        let span = now.since(std::mem::replace(&mut self.accrued_at, now));
        self.units =
            self.units.max(CREDIT_PER_S.min(self.units + CREDIT_PER_S * span.as_secs_f64()));
    }

    pub fn spend(&mut self, units: usize) {
        self.units -= units as f64;
    }

    pub fn is_spent(&self) -> bool {
        self.units <= 0.0
    }
}
