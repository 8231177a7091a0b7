//! Doubling a power of two of shards in place, in memory that can be used again.

use super::kernel::{BLOCK_BYTES, Task};

/// `k` shards, which are either data or its first `k` parity shards.
#[derive(Default)]
pub(crate) struct Extender {
    shard_bytes: usize,
    buffer: Vec<u8>,
    /// Where the shards are in the buffer. They start on a cache line, so that no vector straddles two.
    start: usize,
    end: usize,
}

impl Extender {
    /// Drops its shards, and makes room for `k`, which must be a power of two.
    pub fn reset(&mut self, k: usize, shard_bytes: usize) {
        assert!(k.is_power_of_two() && shard_bytes.is_multiple_of(BLOCK_BYTES));
        self.buffer.clear();
        self.buffer.reserve_exact(k * shard_bytes + BLOCK_BYTES);
        self.start = self.buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        (self.shard_bytes, self.end) = (shard_bytes, self.start + k * shard_bytes);
        self.buffer.resize(self.start, 0);
    }

    /// Takes the next shard of data, and pads it with zeros if it is short.
    pub fn push(&mut self, shard: &[u8]) {
        let end = self.buffer.len() + self.shard_bytes;
        self.buffer.extend_from_slice(shard);
        self.buffer.resize(end, 0);
    }

    /// Takes zeros for all the data that it still lacks.
    pub fn pad(&mut self) {
        self.buffer.resize(self.end, 0);
    }

    /// Pads the data, and replaces it by its shards from `k` to `2 * k`.
    pub fn extend(&mut self) {
        self.pad();
        let (shards, shard_bytes) = (&mut self.buffer[self.start..], self.shard_bytes);
        let first_point = shards.len() / shard_bytes;
        Task::Interpolate { shards, shard_bytes, first_point: 0 }.run();
        Task::Evaluate { shards, shard_bytes, first_point }.run();
    }

    /// Pads the data, and replaces it by the coefficients of its polynomial.
    pub fn interpolate(&mut self) {
        self.pad();
        let (shards, shard_bytes) = (&mut self.buffer[self.start..], self.shard_bytes);
        Task::Interpolate { shards, shard_bytes, first_point: 0 }.run();
    }

    /// Takes the coefficients that `other` has.
    pub fn copy_from(&mut self, other: &Self) {
        self.reset(other.bytes().len() / other.shard_bytes, other.shard_bytes);
        self.buffer.extend_from_slice(other.bytes());
    }

    /// Replaces coefficients by the `k` shards from `first_point` on.
    pub fn evaluate(&mut self, first_point: usize) {
        let (shards, shard_bytes) = (&mut self.buffer[self.start..], self.shard_bytes);
        Task::Evaluate { shards, shard_bytes, first_point }.run();
    }

    /// The shards, end to end.
    pub fn bytes(&self) -> &[u8] {
        &self.buffer[self.start..]
    }
}
