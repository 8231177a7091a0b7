//! Whether the slots that are still to be copied are getting more.

use std::collections::VecDeque;

/// How many counts in a row must all be higher than as many earlier ones.
const WINDOW: usize = 4;
/// How many slots earlier those are: to notice a steep rise soon, and a slow one at all.
const LAGS: [usize; 3] = [8, 32, 128];
/// The latest slots are always on their way.
const USUAL_MAX: u64 = 2;

/// The number of such slots, as it was counted once in each slot. The latest count comes first.
#[derive(Default)]
pub(super) struct Backlog(VecDeque<u64>);

impl Backlog {
    /// Notes that so many slots are `waiting`, and that since the last count the hour of so many has `ended`.
    pub fn count(&mut self, waiting: u64, ended: u64) {
        // Those were not copied, so they must not look like progress.
        self.0.iter_mut().for_each(|count| *count = count.saturating_sub(ended));
        self.0.push_front(waiting);
        self.0.truncate(LAGS[2] + WINDOW);
    }

    pub fn is_growing(&self) -> bool {
        let window = |lag| self.0.iter().copied().skip(lag).take(WINDOW);
        let least = window(0).min().unwrap_or(0);
        let is_shrinking = window(0).max() < window(WINDOW).min();
        let has_grown = |lag| window(lag).len() == WINDOW && window(lag).all(|count| count < least);
        least > USUAL_MAX && !is_shrinking && LAGS.into_iter().any(has_grown)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn grows(counts: impl Iterator<Item = (u64, u64)>) -> bool {
        let mut backlog = Backlog::default();
        counts.for_each(|(waiting, ended)| backlog.count(waiting, ended));
        backlog.is_growing()
    }

    #[test]
    fn only_a_lasting_rise_or_loss_counts() {
        assert!(grows((0..15).map(|slot| (slot / 3, 0))));
        assert!(grows((0..300).map(|slot| (slot / 50, 0))));
        assert!(grows((0..50).map(|slot| (100, u64::from(slot % 3 == 0)))));
        assert!(!grows((0..100).map(|slot| (300 - slot, 0))));
        assert!(!grows((0..100).map(|slot| (slot % 3, 0))));
        assert!(!grows((0..40).chain((30..40).rev()).map(|waiting| (waiting, 0))));
    }
}
