//! How long the chain has lately taken to decide a slot.
//!
//! A chain may decide each slot some time after it, or a whole epoch of slots at once.

use std::collections::VecDeque;
use std::time::Duration;

use larkspur_wire::SLOT;
use tokio::time::Instant;

/// How many pauses are kept. With three, one outage does not pass for the chain's habit.
const PAUSES_KEPT: usize = 3;

/// A chain whose decisions lag over three slots behind its announcements *decides late*. The extra
/// half of a slot is for jitter.
const PROMPT_DELAY_MAX: Duration = Duration::from_secs(42);

/// What has been seen of the chain's finality.
#[derive(Debug, Default)]
pub(crate) struct Finality {
    /// How far the announcements were ahead of the latest decision when it came, and when that was.
    latest: Option<(Duration, Instant)>,
    /// The times between the last few batches of decisions.
    pauses: VecDeque<Duration>,
    /// The last slot that the client has said to be decided, and when it said so.
    declared: Option<(u64, Instant)>,
}

impl Finality {
    /// Notes a decision that is later than any before it, and `lag` behind the announcements.
    pub fn advance(&mut self, lag: Duration) {
        let before = self.latest.replace((lag, Instant::now()));
        self.pauses.extend(before.map(|(_, at)| at.elapsed()).filter(|pause| *pause > SLOT / 2));
        self.pauses.drain(..self.pauses.len().saturating_sub(PAUSES_KEPT));
    }

    /// Notes that the client says that the chain has decided no slot after `last_decided`.
    pub fn declare(&mut self, last_decided: u64) {
        self.declared = Some((last_decided, Instant::now()));
    }

    /// How much longer a slot may wait for its decision than on a chain that decides at once.
    pub fn delay(&self) -> Duration {
        let lag = self.latest.map_or(Duration::ZERO, |(lag, _)| lag);
        lag + self.usual_pause().saturating_sub(SLOT)
    }

    /// Whether the chain decides late: its decisions have long been late and keep their usual pace, or
    /// its client keeps saying how far it has got.
    pub fn is_late(&self) -> bool {
        let keeps_pace = |(_, at): (_, Instant)| at.elapsed() < self.usual_pause().max(SLOT) + SLOT;
        self.declared.is_some_and(|(_, at)| at.elapsed() < 2 * SLOT)
            || (self.delay() > PROMPT_DELAY_MAX && self.latest.is_some_and(keeps_pace))
    }

    /// The last slot that the client has said to be decided, which it may have yet to pass on.
    pub fn declared(&self) -> Option<u64> {
        Some(self.declared?.0)
    }

    fn usual_pause(&self) -> Duration {
        let mut pauses = Vec::from_iter(self.pauses.iter().copied());
        pauses.sort_unstable();
        pauses.get(pauses.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }
}
