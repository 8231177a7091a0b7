//! A systematic, rateless Reed-Solomon code over GF(2^16): any `k` shards give back the data.
//!
//! With `n` the power of two at or above `k`, the data and `n - k` shards of zeros are the values
//! of a polynomial at the first `n` points. Parity shards are its values at the points after
//! those. Work is done a *coset* at a time: `n` points that start at a multiple of `n`. So the
//! memory that encoding and decoding need depends on `k`, and not on how long the code is.

mod decoder;
mod extender;
mod field;
mod kernel;
mod shards;

use std::ops::Range;
use std::sync::OnceLock;

pub use decoder::decode;
pub(crate) use extender::Extender;
pub(crate) use field::Symbol;
pub(crate) use kernel::{Pairs, Task, prefetch};
use shards::Shards;

/// The size of every shard is a multiple of this.
pub const SHARD_ALIGN_BYTES: usize = kernel::BLOCK_BYTES;

/// The number of different shards that `k` shards of data have: at least 32,768.
pub fn shard_limit(k: usize) -> usize {
    (field::ORDER + 1) - (k.next_power_of_two() - k)
}

/// The shards with these indexes, end to end. Those below `k` are the data itself.
///
/// `data` is padded with zeros to `k * shard_bytes`.
///
/// # Panics
/// If `k` is not from 1 to 32,768, `shard_bytes` is not a positive multiple of 64, `data` is too
/// long, or `indexes` goes beyond [`shard_limit`].
pub fn encode(k: usize, shard_bytes: usize, data: &[u8], indexes: Range<usize>) -> Vec<u8> {
    let shape = Shape::new(k, shard_bytes);
    assert!(data.len() <= k * shard_bytes, "the data is longer than k shards");
    assert!(indexes.end <= shard_limit(k), "the field has no such point");

    let mut output = Vec::with_capacity(indexes.len() * shard_bytes);
    if indexes.is_empty() {
        return output;
    }
    let offset = |index: usize| (index * shard_bytes).min(data.len());
    output.extend_from_slice(&data[offset(indexes.start)..offset(indexes.end)]);
    output.resize((indexes.start..indexes.end.min(k)).len() * shard_bytes, 0);
    if indexes.end > k {
        let points = shape.point(indexes.start.max(k))..shape.point(indexes.end);
        append_values(shape, data, points, &mut output);
    }
    output
}

/// Appends the values at `points` of the polynomial through `data`.
fn append_values(shape: Shape, data: &[u8], points: Range<usize>, output: &mut Vec<u8>) {
    let mut append_coset = |mut values: Shards, coset: usize| {
        let first = coset * shape.n;
        values.evaluate(first);
        let wanted = points.start.max(first) - first..(points.end - first).min(shape.n);
        output.extend_from_slice(values.get(wanted));
    };
    let mut coefficients = Shards::padded(shape, data);
    coefficients.interpolate(0);
    let last = (points.end - 1) / shape.n;
    for coset in points.start / shape.n..last {
        append_coset(Shards::padded(shape, coefficients.bytes()), coset);
    }
    append_coset(coefficients, last);
}

/// Appends the shards with these `indexes`, from `k` to `2 * k`, where `k` is a power of two. It takes a
/// product for each of them and each whole shard of `data`, so it beats [`encode`] only if those are few.
pub(crate) fn append_sparse_parity(
    k: usize,
    shard_bytes: usize,
    data: &[u8],
    indexes: Range<usize>,
    output: &mut Vec<u8>,
) {
    /// For each `k`, the code of a single one. Points add by XOR, so it gives every other shard's weights too.
    static UNITS: [OnceLock<Vec<Symbol>>; 16] = [const { OnceLock::new() }; 16];
    assert!(k.is_power_of_two());
    let unit = UNITS[k.ilog2() as usize].get_or_init(|| {
        let first = |block: &[u8]| u16::from_le_bytes([block[0], block[SHARD_ALIGN_BYTES / 2]]);
        let shards = encode(k, SHARD_ALIGN_BYTES, &[1], 0..2 * k);
        shards.chunks(SHARD_ALIGN_BYTES).map(first).map(Symbol).collect()
    });
    let start = output.len();
    output.resize(start + indexes.len() * shard_bytes, 0);
    let mut factors = Vec::with_capacity(indexes.len());
    for (place, source) in data.chunks_exact(shard_bytes).enumerate() {
        factors.clear();
        factors.extend(indexes.clone().map(|index| unit[index ^ place]));
        Task::AddMultiples { targets: &mut output[start..], source, factors: &factors }.run();
    }
}

/// The parameters of one code.
#[derive(Clone, Copy)]
struct Shape {
    k: usize,
    /// The size of a coset.
    n: usize,
    shard_bytes: usize,
}

impl Shape {
    fn new(k: usize, shard_bytes: usize) -> Self {
        assert!((1..=1 << 15).contains(&k), "k must leave room for parity");
        assert!(shard_bytes > 0 && shard_bytes.is_multiple_of(SHARD_ALIGN_BYTES));
        Self { k, n: k.next_power_of_two(), shard_bytes }
    }

    /// The index of the point whose value is this shard. The padding's points are skipped.
    fn point(self, shard: usize) -> usize {
        if shard < self.k { shard } else { shard - self.k + self.n }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parity_shards_are_values_of_the_polynomial_through_the_data() {
        let cubic = |x: Symbol| (x * x * x * Symbol(0x1234)) ^ (x * Symbol(0xfedc)) ^ Symbol(7);
        let shard = |point| cubic(Symbol::point(point)).0.to_le_bytes().map(|byte| [byte; 32]);
        let values: Vec<u8> = (0..1000).flat_map(shard).flatten().collect();
        assert_eq!(encode(4, 64, &values[..4 * 64], 0..1000), values);
    }
}
