//! Measures how long the relay has been given the same answer.

use std::time::Duration;

use tokio::time::Instant;

/// The most that the time between two answers counts for. A relay asks more often unless something is down.
const GAP_MAX: Duration = Duration::from_mins(1);

/// How long an answer has lasted. An outage in between neither counts, nor begins the count again.
#[derive(Clone, Copy, Default)]
pub(super) struct Lasting {
    total: Duration,
    seen_at: Option<Instant>,
}

impl Lasting {
    /// Notes that the answer has come again, and tells how long it has lasted.
    pub fn see(&mut self) -> Duration {
        if let Some(before) = self.seen_at.replace(Instant::now()) {
            self.total += before.elapsed().min(GAP_MAX);
        }
        self.total
    }
}
