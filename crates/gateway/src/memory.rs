//! How a gateway's memory for payloads is divided, so that all its rations together stay within one [`Budget`].
//!
//! It is twelve times the longest blob that the gateway is sized for: ten for the rations, and two for the
//! cache. The process itself, its connections and the last hour's tables come on top of that.

use std::time::Duration;

use larkspur_grid::Side;
use larkspur_http::budget::{Allowance, Budget};
use larkspur_wire::{Network, SLOT};

/// The slots that the default patience covers. A longer one asks for more waiting puts, and so for more memory.
const USUAL_SLOTS: u128 = 5;
/// The memory, in blobs.
const BLOBS: usize = 12;
/// The least that counts as a blob. Nitro's longest batch and request need that on any grid.
const BLOB_BYTES_MIN: usize = Side::FULL.capacity_bytes();

/// What each of a gateway's rations of memory may take.
#[derive(Debug)]
pub struct Memory {
    /// The length of the longest blob that it is sized for, which also bounds a payload.
    pub blob_bytes: usize,
    /// Waiting puts own two blobs, and the reserve for short puts.
    pub puts: Allowance,
    /// Gets own the proof of a whole blob, and short gets beside it.
    pub gets: Allowance,
    /// The most that gets take, with what they borrow: three whole blobs, and small ones beside them.
    pub gets_bytes_max: usize,
    /// Uploads own a whole blob or Nitro's longest request, and short uploads beside it.
    pub uploads: Allowance,
    /// Nitro's streams own the longest batch.
    pub streams: Allowance,
    /// What slow readers keep only saves work, so it owns nothing and leaves most of the budget to the others.
    pub parts: Allowance,
}

impl Memory {
    /// The least memory that a gateway can be given.
    pub const BYTES_MIN: usize = BLOBS * BLOB_BYTES_MIN;

    /// So many `bytes` of memory. By default it follows the capacity of `network`, and the `patience` of puts.
    pub fn new(network: &Network, patience: Duration, bytes: Option<usize>) -> Self {
        let unit = bytes.map_or(network.capacity(), |bytes| bytes / BLOBS).max(BLOB_BYTES_MIN);
        let parts_in_32 = |count: usize| count * (unit / 32);
        let slots = patience.as_millis() / network.timing.slot().max(SLOT).as_millis();
        let more_slots = if bytes.is_some() { 0 } else { slots.saturating_sub(USUAL_SLOTS) };
        let budget = Budget::new(parts_in_32(100));
        // A put cannot wait for memory, so the others leave some for a quiet client's.
        let for_short_puts = parts_in_32(4);
        Self {
            blob_bytes: unit.min(network.capacity()),
            puts: budget.allow(parts_in_32(68) + more_slots as usize * network.capacity(), 0),
            gets: budget.allow(parts_in_32(100), for_short_puts),
            gets_bytes_max: parts_in_32(112),
            uploads: budget.allow(parts_in_32(36), for_short_puts),
            streams: budget.allow(parts_in_32(16), for_short_puts),
            parts: budget.allow(0, parts_in_32(68)),
        }
    }
}
