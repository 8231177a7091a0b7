//! How a gateway's memory for payloads is divided, so that all its rations together stay within one [`Budget`].
//!
//! With blobs of the full size they hold 320 MiB at most. The rest of 500 MB is for the process
//! itself, its connections, its reads from the custodians and its cache.

use std::time::Duration;

use larkspur_grid::Side;
use larkspur_http::budget::{Allowance, Budget};
use larkspur_wire::SLOT;

/// The slots that the default patience covers. A longer one asks for more waiting puts, and so for more memory.
const USUAL_SLOTS: u128 = 5;

/// What each of a gateway's rations of memory may take.
#[derive(Debug)]
pub struct Memory {
    /// Waiting puts own two blobs, and the reserve for short puts.
    pub puts: Allowance,
    /// Gets own the proof of a whole blob, and short gets beside it.
    pub gets: Allowance,
    /// Uploads own a whole blob or Nitro's longest request, and short uploads beside it.
    pub uploads: Allowance,
    /// Nitro's streams own the longest batch.
    pub streams: Allowance,
    /// What slow readers keep only saves work, so it owns nothing and leaves most of the budget to the others.
    pub parts: Allowance,
}

impl Memory {
    /// The memory of a gateway whose puts wait for `patience` at most. A larger grid has more in proportion.
    pub(crate) fn new(side: Side, slot: Duration, patience: Duration) -> Self {
        let scale = side.capacity_bytes().div_ceil(Side::FULL.capacity_bytes());
        let mib = |count: usize| scale * (count << 20);
        let slots = patience.as_millis() / slot.max(SLOT).as_millis();
        let for_patience = slots.saturating_sub(USUAL_SLOTS) as usize * side.capacity_bytes();
        let budget = Budget::new(mib(100));
        // A put cannot wait for memory, so the others leave some for a quiet client's.
        let for_short_puts = mib(4);
        Self {
            puts: budget.allow(mib(68) + for_patience, 0),
            gets: budget.allow(mib(100), for_short_puts),
            uploads: budget.allow(mib(36), for_short_puts),
            streams: budget.allow(mib(16), for_short_puts),
            parts: budget.allow(0, mib(68)),
        }
    }
}
