//! The datagrams that the kernel has refused to send.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use larkspur_wire::SLOT;

/// How long every datagram must be refused before the port counts as mute. Anybody can name an
/// address that has no route, but a member also sends to its peers in every slot.
const MUTE_AFTER: Duration = SLOT;

/// What all the threads that send from one port have found.
#[derive(Debug, Default)]
pub struct Refusals(Mutex<Tally>);

#[derive(Debug, Default)]
struct Tally {
    count: u64,
    /// The first and the last refusal since the kernel last took a datagram.
    unbroken: Option<(Instant, Instant)>,
}

impl Refusals {
    /// How many datagrams have been refused.
    pub fn count(&self) -> u64 {
        self.tally().count
    }

    /// Whether the kernel has refused all datagrams for a slot, and has taken none since.
    pub fn is_mute(&self) -> bool {
        self.tally().unbroken.is_some_and(|(first, last)| last - first >= MUTE_AFTER)
    }

    /// Notes that of some datagrams the kernel has `taken` and `refused` so many.
    pub(super) fn note(&self, taken: usize, refused: usize, now: impl FnOnce() -> Instant) {
        let mut tally = self.tally();
        tally.count += refused as u64;
        if taken > 0 {
            tally.unbroken = None;
        } else if refused > 0 {
            let now = now();
            tally.unbroken = Some((tally.unbroken.map_or(now, |(first, _)| first), now));
        }
    }

    /// Counts a datagram that was to leave from another port, and so says nothing about this one.
    pub(crate) fn count_elsewhere(&self) {
        self.tally().count += 1;
    }

    fn tally(&self) -> MutexGuard<'_, Tally> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_port_is_mute_only_while_all_that_it_sends_is_refused() {
        let (refusals, start) = (Refusals::default(), Instant::now());
        refusals.note(0, 5, || start);
        refusals.note(1, 5, || start + SLOT / 2);
        refusals.note(0, 5, || start + SLOT);
        assert!(!refusals.is_mute());
        refusals.note(0, 5, || start + 2 * SLOT);
        assert!(refusals.is_mute());
        refusals.note(1, 0, || start + 2 * SLOT);
        assert_eq!((refusals.is_mute(), refusals.count()), (false, 20));
    }
}
