//! Erasure decoding in two cosets of memory, wherever in a long code the shards come from.
//!
//! Let `f` be the data's polynomial, and `W(x)` the product of `x - r` over the `n` known points
//! `r` other than `x`. Lagrange's formula gives a missing value as
//!
//! ```text
//! f(e) = W(e) * sum over r of (f(r) / W(r)) / (e - r)
//! ```
//!
//! Take the terms of one coset `c`, and let `g` be the polynomial of degree below `n` that is
//! `f(r) / W(r)` at its known points and zero at its others. For `e` in the first coset those
//! terms add up to `g(e) / point(c)`, or to `g'(e)` if `c` is itself the first. So decoding is one
//! interpolation for each coset that has a shard, and one evaluation of their sum.

use super::field::Symbol;
use super::kernel::Task;
use super::shards::Shards;
use super::{Shape, shard_limit};
use crate::error::{Error, Result, expect_length};

/// A point's index, and the value there.
type Known<'a> = (usize, &'a [u8]);

/// Recovers the `k * shard_bytes` of data from any `k` different shards, given with their indexes.
///
/// Repeats and extra shards are ignored. A wrong shard gives wrong data, which only a commitment
/// can reveal.
///
/// # Panics
/// If `k` or `shard_bytes` is one that [`encode`](super::encode) refuses.
pub fn decode<'a>(
    k: usize,
    shard_bytes: usize,
    shards: impl IntoIterator<Item = (usize, &'a [u8])>,
) -> Result<Vec<u8>> {
    let shape = Shape::new(k, shard_bytes);
    let mut known = Vec::with_capacity(k);
    for (index, shard) in shards {
        expect_length(shard, shard_bytes)?;
        if index >= shard_limit(k) {
            return Err(Error::OutOfRange);
        }
        known.push((shape.point(index), shard));
    }
    known.sort_by_key(|&(point, _)| point);
    known.dedup_by_key(|&mut (point, _)| point);
    // The lowest points are the cheapest: data needs no work, and the rest span fewest cosets.
    let known = known.get(..k).ok_or(Error::TooFewShards { needed: k, got: known.len() })?;
    Ok(recover(shape, known))
}

/// `known` has exactly `k` shards, in the order of their points.
fn recover(shape: Shape, known: &[Known<'_>]) -> Vec<u8> {
    if known.iter().all(|&(point, _)| point < shape.k) {
        return known.iter().map(|&(_, shard)| shard).collect::<Vec<_>>().concat();
    }
    let log_weights = log_weights(shape, known);
    let sums = lagrange_sums(shape, known, &log_weights);

    let mut data = vec![0; shape.k * shape.shard_bytes];
    let mut known = known.iter().peekable();
    for (index, target) in data.chunks_exact_mut(shape.shard_bytes).enumerate() {
        if let Some((_, shard)) = known.next_if(|&&(point, _)| point == index) {
            target.copy_from_slice(shard);
        } else {
            let factor = Symbol::exp(log_weights[index]);
            Task::Scale { target, source: sums.get(index..index + 1), factor }.run();
        }
    }
    data
}

/// The sum in Lagrange's formula, at each missing point of the first coset.
fn lagrange_sums(shape: Shape, known: &[Known<'_>], log_weights: &[i64]) -> Shards {
    let mut sums = Shards::padded(shape, &[]);
    let mut terms = Shards::padded(shape, &[]);
    for shards in known.chunk_by(|a, b| a.0 / shape.n == b.0 / shape.n) {
        let coset = shards[0].0 / shape.n;
        let log_divisor = Symbol::point(coset).log();
        terms.bytes_mut().fill(0);
        for &(point, source) in shards {
            let factor = Symbol::exp(-log_weights[point] - log_divisor);
            Task::Scale { target: terms.shard_mut(point % shape.n), source, factor }.run();
        }
        terms.interpolate(coset * shape.n);
        if coset == 0 {
            // `g + g'` is as good as `g'`, because `g` is zero at the missing points.
            terms.add_derivative();
        }
        Task::Add { target: sums.bytes_mut(), source: terms.bytes() }.run();
    }
    sums.evaluate(0);
    sums
}

/// The logarithm of `W` at every point up to the last known one.
///
/// Points subtract by the XOR of their indexes, so this is an XOR convolution of the set of known
/// points with the points' logarithms. No number in it exceeds 2^48.
fn log_weights(shape: Shape, known: &[Known<'_>]) -> Vec<i64> {
    let points = known.iter().map(|&(point, _)| point).chain(shape.k..shape.n);
    let size = (points.clone().max().unwrap_or(0) + 1).next_power_of_two();
    let mut weights = vec![0; size];
    points.for_each(|point| weights[point] = 1);
    let mut logs: Vec<i64> = (0..size).map(|index| Symbol::point(index).log()).collect();

    walsh_hadamard(&mut weights);
    walsh_hadamard(&mut logs);
    weights.iter_mut().zip(logs).for_each(|(weight, log)| *weight *= log);
    walsh_hadamard(&mut weights);
    weights.iter_mut().for_each(|weight| *weight >>= size.ilog2());
    weights
}

fn walsh_hadamard(values: &mut [i64]) {
    for level in 0..values.len().ilog2() {
        for span in values.chunks_exact_mut(2 << level) {
            let (low, high) = span.split_at_mut(1 << level);
            for (a, b) in low.iter_mut().zip(high) {
                (*a, *b) = (*a + *b, *a - *b);
            }
        }
    }
}
