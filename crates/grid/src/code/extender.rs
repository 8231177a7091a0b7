//! Doubling a power of two of shards in place, in memory that can be used again.

use super::kernel::{BLOCK_BYTES, Task};

/// `k` shards, which are either data or its first `k` parity shards.
pub(crate) struct Extender {
    shard_bytes: usize,
    buffer: Vec<u8>,
    /// Where the shards are in the buffer. They start on a cache line, so that no vector straddles two.
    start: usize,
    end: usize,
}

impl Extender {
    /// Room for `k` shards, which must be a power of two.
    pub fn new(k: usize, shard_bytes: usize) -> Self {
        assert!(k.is_power_of_two() && shard_bytes.is_multiple_of(BLOCK_BYTES));
        let buffer = Vec::<u8>::with_capacity(k * shard_bytes + BLOCK_BYTES);
        let start = buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        Self { shard_bytes, buffer, start, end: start + k * shard_bytes }
    }

    /// Takes up to `k` shards of data. Those that are short or missing are padded with zeros.
    pub fn load<'a>(&mut self, shards: impl Iterator<Item = &'a [u8]>) {
        self.buffer.resize(self.start, 0);
        for shard in shards {
            let end = self.buffer.len() + self.shard_bytes;
            self.buffer.extend_from_slice(shard);
            self.buffer.resize(end, 0);
        }
        self.buffer.resize(self.end, 0);
    }

    /// Replaces the data by its shards from `k` to `2 * k`.
    pub fn extend(&mut self) {
        let (shards, shard_bytes) = (&mut self.buffer[self.start..], self.shard_bytes);
        let first_point = shards.len() / shard_bytes;
        Task::Interpolate { shards, shard_bytes, first_point: 0 }.run();
        Task::Evaluate { shards, shard_bytes, first_point }.run();
    }

    /// The shards, end to end.
    pub fn bytes(&self) -> &[u8] {
        &self.buffer[self.start..]
    }
}
