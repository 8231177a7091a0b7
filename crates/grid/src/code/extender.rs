//! Doubling some shards in place, in memory that can be used again.

use super::kernel::{BLOCK_BYTES, Task};

/// `k` shards, which are either data or its first `k` parity shards.
#[derive(Default)]
pub(crate) struct Extender {
    shard_bytes: usize,
    buffer: Vec<u8>,
    /// Where the shards are in the buffer. They start on a cache line, so that no vector straddles two.
    start: usize,
    end: usize,
    /// The end of the power of two of shards that the transforms work on.
    coset_end: usize,
}

impl Extender {
    /// Drops its shards, and makes room for `k`.
    pub fn reset(&mut self, k: usize, shard_bytes: usize) {
        assert!(shard_bytes.is_multiple_of(BLOCK_BYTES));
        let coset_bytes = k.next_power_of_two() * shard_bytes;
        self.buffer.clear();
        self.buffer.reserve_exact(coset_bytes + BLOCK_BYTES);
        self.start = self.buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        (self.shard_bytes, self.end) = (shard_bytes, self.start + k * shard_bytes);
        self.coset_end = self.start + coset_bytes;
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
        self.buffer.resize(self.coset_end, 0);
        let (shards, shard_bytes) = (&mut self.buffer[self.start..], self.shard_bytes);
        let first_point = shards.len() / shard_bytes;
        Task::Interpolate { shards, shard_bytes, first_point: 0 }.run();
        Task::Evaluate { shards, shard_bytes, first_point }.run();
        self.buffer.truncate(self.end);
    }

    /// The shards, end to end.
    pub fn bytes(&self) -> &[u8] {
        &self.buffer[self.start..]
    }
}
