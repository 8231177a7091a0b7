//! How long the chain has lately taken to decide a slot.
//!
//! A chain may decide each slot some time after it, or a whole epoch of slots at once.

use std::collections::VecDeque;
use std::time::Duration;

use larkspur_wire::Time;
use tokio::time::Instant;

/// How many pauses are kept. With three, one outage does not pass for the chain's habit.
const PAUSES_KEPT: usize = 3;

/// What has been seen of the chain's finality.
#[derive(Debug, Default)]
pub struct Finality {
    /// How far the announcements were ahead of the latest decision when it came, and when that was.
    latest: Option<(Duration, Instant)>,
    /// The times between the last few batches of decisions, less a slot's length.
    pauses: VecDeque<Duration>,
    /// The last slot that the client has said to be decided, as of which time, and when it said so.
    declared: Option<(u64, Time, Instant)>,
}

impl Finality {
    /// Notes a decision that is later than any before it, and `lag` behind the announcements, on a chain
    /// whose slots last for `slot`.
    pub fn advance(&mut self, lag: Duration, slot: Duration) {
        let before = self.latest.replace((lag, Instant::now()));
        let pause = before.map(|(_, at)| at.elapsed()).filter(|pause| *pause > slot / 2);
        self.pauses.extend(pause.map(|pause| pause.saturating_sub(slot)));
        self.pauses.drain(..self.pauses.len().saturating_sub(PAUSES_KEPT));
    }

    /// Notes that the client says that at `time` the chain had decided no slot after `last_decided`.
    pub fn declare(&mut self, last_decided: u64, time: Time) {
        self.declared = Some((last_decided, time, Instant::now()));
    }

    /// The last decided slot, if the client has declared one after the instant `asked`, as of a later `time`.
    /// Nothing else shows that the chain is late: from their pace, late decisions may be the client's fault.
    pub fn declared_since(&self, asked: Instant, time: Time) -> Option<u64> {
        let (slot, as_of, heard) = self.declared?;
        (heard > asked && as_of > time).then_some(slot)
    }

    /// How much longer a slot may wait for its decision than on a chain that decides at once.
    pub fn delay(&self) -> Duration {
        let mut pauses = Vec::from_iter(self.pauses.iter().copied());
        pauses.sort_unstable();
        let usual = pauses.get(pauses.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        self.latest.map_or(Duration::ZERO, |(lag, _)| lag) + usual
    }
}
