//! When each strand, or each page, may leave the builder.
//!
//! A large blob on a slow link leaves as fast as the link goes. Otherwise the builder could send
//! several times what a healthy network needs before the first node is complete, and relays would
//! pass all of it on. So what a healthy network needs goes at once, and after a pause
//! what the worst tolerated adversary makes necessary. Spare ones follow more slowly.
//!
//! Invariant: the timetable is fixed when it is made, and no item is due before an earlier one.

use larkspur_wire::{Time, seeding};

use crate::tuning::{SEEDING_PAUSE, SPARE_TIME};

/// The departures of one sequence of coded items, any `needed` of which suffice.
pub(super) struct Timetable {
    start: Time,
    needed: usize,
}

impl Timetable {
    pub fn new(start: Time, needed: usize) -> Self {
        Self { start, needed }
    }

    /// The earliest time at which item `index` may leave.
    pub fn due(&self, index: usize) -> Time {
        if index < seeding::burst(self.needed) {
            return self.start;
        }
        let spare = index.saturating_sub(seeding::worst_case(self.needed));
        self.start + SEEDING_PAUSE + SPARE_TIME * spare as u32 / self.needed as u32
    }
}
