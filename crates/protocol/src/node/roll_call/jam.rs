//! Telling a jam from silence.
//!
//! In a jam, answers stand in a long queue that is not our own link's, such as that of an interface
//! which many nodes share. Too few come in time, as when the link is cut, but then some come late.
//! Colluders can answer late, but the honest alone are more than too few.

use std::time::Duration;

use rustc_hash::FxHashSet;

use crate::tuning::{BEAT_MIN, JAM_LATE_MIN, JAM_POLLS_MIN, JAM_TIMELY_SHARE};
use crate::wire::Status;

/// The signs in one slot. They outlast a look, since in a deep jam its answers do.
#[derive(Default)]
pub(super) struct Jam {
    is_starved: bool,
    /// Late answers since a look last heard enough.
    late: usize,
    /// What starved looks were still owed when they ended.
    overdue: FxHashSet<u32>,
    is_reported: bool,
}

impl Jam {
    /// Of `due` peers who have had time to answer, `timely` have.
    pub fn tallied(&mut self, due: usize, timely: usize) {
        if due >= JAM_POLLS_MIN {
            self.is_starved = (timely as f64) < JAM_TIMELY_SHARE * due as f64;
            self.late = if self.is_starved { self.late } else { 0 };
        }
    }

    pub fn look_ended(&mut self, overdue: impl Iterator<Item = u32>) {
        if self.is_starved {
            self.overdue.extend(overdue);
        }
    }

    /// Whether an answer to a look that has ended is late, and not because it was held back.
    pub fn is_late(&mut self, status: Status) -> bool {
        self.overdue.remove(&status.nonce) && Duration::from_millis(status.age_ms.into()) < BEAT_MIN
    }

    /// Counts a late answer, and says whether it is the one that shows a jam.
    pub fn late_answer(&mut self) -> bool {
        self.late += 1;
        let is_shown = self.is_starved && self.late >= JAM_LATE_MIN;
        is_shown && !std::mem::replace(&mut self.is_reported, true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reports(timely: usize, late: usize) -> usize {
        let mut jam = Jam::default();
        jam.tallied(1000, timely);
        (0..late).filter(|_| jam.late_answer()).count()
    }

    #[test]
    fn neither_a_cut_nor_slow_colluders_are_a_jam() {
        assert_eq!([reports(0, 1), reports(330, 600), reports(50, 600)], [0, 0, 1]);
    }
}
