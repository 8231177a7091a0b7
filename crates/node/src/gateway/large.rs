//! When a gateway and each of its clients last had a large payload in a blob.
//!
//! A builder knows what it has taken itself, and not whose the payloads in other builders' blobs
//! were. Only their gateway does, so it says that with each offer of a large payload.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard, PoisonError};

use larkspur_wire::{SLOT, SlotInfo, Time};

use super::retrieval::ledger::Ledger;
use crate::bundle::{Digest, LastLarge};

/// How many large puts are remembered, and for how many slots one counts.
const PUTS_MAX: usize = 1024;
const SLOTS_MAX: usize = 32;

/// The latest large puts at one gateway, each with its client's pseudonym.
#[derive(Default)]
pub(super) struct LargePuts(Mutex<VecDeque<(Digest, u64)>>);

impl LargePuts {
    pub fn add(&self, digest: Digest, client: u64) {
        let mut puts = self.puts();
        puts.retain(|it| *it != (digest, client));
        puts.push_front((digest, client));
        puts.truncate(PUTS_MAX);
    }

    /// What to tell the builder of `next` about `client`. It goes by the ledger and not by
    /// confirmations, which come only after the next offers have been made. Slots that are not yet
    /// decided do not count as waited, or with slow finality no sender would ever seem to have had one.
    ///
    /// A put that `gives_up` before it could be confirmed in that slot must not use up a turn, and so
    /// is made to look as if it had just had one.
    pub fn last(&self, ledger: &Ledger, next: &SlotInfo, client: u64, gives_up: Time) -> LastLarge {
        let is_one_builder = ledger.state.read(|snapshot| {
            let mut latest = snapshot.slots.values().rev().take(SLOTS_MAX);
            latest.all(|it| it.builder.key == next.builder.key)
        });
        if is_one_builder {
            return LastLarge::default();
        } else if gives_up < next.start + SLOT / 2 {
            return LastLarge { gateway: next.start, client: next.start };
        }
        let mut last = LastLarge::default();
        for (age, taken) in ledger.large_payloads(SLOTS_MAX) {
            let start = next.start - SLOT - age;
            for (_, owner) in self.puts().iter().filter(|it| it.0 == taken) {
                last.gateway = last.gateway.max(start);
                if *owner == client {
                    last.client = last.client.max(start);
                }
            }
        }
        last
    }

    fn puts(&self) -> MutexGuard<'_, VecDeque<(Digest, u64)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
