//! Working space for one coset of shards, which hold either values or coefficients.

use std::ops::Range;

use super::Shape;
use super::kernel::{BLOCK_BYTES, Task};

/// `n` shards, starting on a cache line so that no vector straddles two.
pub struct Shards {
    shape: Shape,
    buffer: Vec<u8>,
    start: usize,
}

impl Shards {
    /// `data`, then zeros.
    pub fn padded(shape: Shape, data: &[u8]) -> Self {
        let length = shape.n * shape.shard_bytes;
        let mut buffer = Vec::<u8>::with_capacity(length + BLOCK_BYTES);
        let start = buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        buffer.resize(start, 0);
        buffer.extend_from_slice(data);
        buffer.resize(start + length, 0);
        Self { shape, buffer, start }
    }

    pub fn bytes(&self) -> &[u8] {
        &self.buffer[self.start..]
    }

    pub fn bytes_mut(&mut self) -> &mut [u8] {
        &mut self.buffer[self.start..]
    }

    pub fn get(&self, shards: Range<usize>) -> &[u8] {
        &self.bytes()[shards.start * self.shape.shard_bytes..shards.end * self.shape.shard_bytes]
    }

    pub fn shard_mut(&mut self, index: usize) -> &mut [u8] {
        let shard_bytes = self.shape.shard_bytes;
        &mut self.bytes_mut()[index * shard_bytes..][..shard_bytes]
    }

    /// From coefficients to the values on the coset that starts at `first_point`.
    pub fn evaluate(&mut self, first_point: usize) {
        let shard_bytes = self.shape.shard_bytes;
        Task::Evaluate { shards: self.bytes_mut(), shard_bytes, first_point }.run();
    }

    /// From the values on the coset that starts at `first_point` to coefficients.
    pub fn interpolate(&mut self, first_point: usize) {
        let shard_bytes = self.shape.shard_bytes;
        Task::Interpolate { shards: self.bytes_mut(), shard_bytes, first_point }.run();
    }

    /// Adds to a polynomial its own derivative. In a Cantor basis, the derivative of basis
    /// polynomial `i` is the sum of those whose index is `i` with one bit cleared.
    pub fn add_derivative(&mut self) {
        let shard_bytes = self.shape.shard_bytes;
        for index in 1..self.shape.n {
            let span = shard_bytes << index.trailing_zeros();
            let (below, above) = self.bytes_mut().split_at_mut(index * shard_bytes);
            let target = &mut below[index * shard_bytes - span..];
            Task::Add { target, source: &above[..span] }.run();
        }
    }
}
