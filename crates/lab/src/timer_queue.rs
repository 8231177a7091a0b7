//! A queue of items, in order of the time at which they are due.

use std::collections::VecDeque;
use std::time::Duration;

/// Later than anything that happens.
pub const NEVER: Duration = Duration::from_nanos(u64::MAX);

/// A queue of items by due time. Those that are due together keep the order in which they were
/// added.
#[derive(Debug)]
pub struct TimerQueue<T>(VecDeque<(Duration, T)>);

impl<T> Default for TimerQueue<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> TimerQueue<T> {
    pub fn add(&mut self, at: Duration, item: T) {
        if self.0.back().is_none_or(|(last, _)| *last <= at) {
            self.0.push_back((at, item));
        } else {
            self.0.insert(self.0.partition_point(|(other, _)| *other <= at), (at, item));
        }
    }

    /// When the first item is due, or [`NEVER`] if there is none.
    pub fn next_at(&self) -> Duration {
        self.0.front().map_or(NEVER, |(at, _)| *at)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes the first item, with its time, if that is no later than `now`.
    pub fn pop_due(&mut self, now: Duration) -> Option<(Duration, T)> {
        self.0.pop_front_if(|(at, _)| *at <= now)
    }
}
