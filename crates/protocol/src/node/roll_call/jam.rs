//! Telling a jam from silence.
//!
//! In a jam, answers stand in a long queue that is not our own link's, such as that of an interface
//! which many nodes share. Too few come in time, as when the link is cut, but then some come late.
//! Colluders can answer late, but the honest alone are more than too few.

use std::time::Duration;

use rustc_hash::FxHashSet;

use crate::tuning::{BEAT_MIN, JAM_HONEST_SHARE, JAM_LATE_MIN, JAM_LUCK, JAM_POLLS_MIN};
use crate::wire::Status;
use crate::{Env, SlotInfo};

/// The signs in one slot. They outlast its looks and the slot itself, as a deep jam's answers do.
#[derive(Default)]
pub(in crate::node) struct Jam {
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
            let due = due as f64;
            self.is_starved = (timely as f64) < JAM_HONEST_SHARE * due - JAM_LUCK * due.sqrt();
            self.late = if self.is_starved { self.late } else { 0 };
        }
    }

    pub fn look_ended(&mut self, overdue: impl Iterator<Item = u32>) {
        if self.is_starved {
            self.overdue.extend(overdue);
        }
    }

    /// Takes in an answer to a look that has ended. It is late unless it was held back.
    pub fn straggler(&mut self, env: &mut Env, info: &SlotInfo, status: Status) {
        let held = Duration::from_millis(status.age_ms.into());
        if self.overdue.remove(&status.nonce) && held < BEAT_MIN {
            self.late_answer(env, info);
        }
    }

    pub fn late_answer(&mut self, env: &mut Env, info: &SlotInfo) {
        if !env.drowned_since(info.start) && self.is_shown_by_one_more() {
            env.note_jam(info.slot);
        }
    }

    fn is_shown_by_one_more(&mut self) -> bool {
        self.late += 1;
        let is_shown = self.is_starved && self.late >= JAM_LATE_MIN;
        is_shown && !std::mem::replace(&mut self.is_reported, true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reports((timely, due): (usize, usize), late: usize) -> usize {
        let mut jam = Jam::default();
        jam.tallied(due, timely);
        (0..late).filter(|_| jam.is_shown_by_one_more()).count()
    }

    #[test]
    fn neither_a_cut_nor_slow_colluders_are_a_jam() {
        assert_eq!(reports((50, 1000), 600), 1);
        assert_eq!(reports((0, 1000), 1), 0);
        assert_eq!(reports((330, 1000), 600), 0);
    }

    #[test]
    fn nor_is_bad_luck_in_a_view_that_lacks_many_honest_nodes() {
        assert_eq!(reports((20, 160), 100), 0);
    }
}
