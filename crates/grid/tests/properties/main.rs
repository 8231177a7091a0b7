//! What the crate promises, tried through its public interface on random grids.

mod code;
mod forgery;
mod inclusion;
mod lines;
mod reference;
mod seeding;

use larkspur_grid::{Axis, Context, Grid, LineId, Side};
use proptest::prelude::*;

/// Reproducible bytes with no pattern.
fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

/// `count` different numbers below `limit`, in no order.
fn choose(seed: u64, count: usize, limit: usize) -> Vec<u16> {
    let keys = noise(!seed, 8 * limit);
    let mut all: Vec<u16> = (0..limit).map(|index| index as u16).collect();
    all.sort_by_key(|&index| &keys[8 * usize::from(index)..][..8]);
    all.truncate(count);
    all
}

fn context(side: Side) -> Context {
    Context { chain: [1; 32], slot: 7, randomness: [2; 32], side, bands: 1 }
}

fn column(index: u16) -> LineId {
    LineId::new(Axis::Column, index)
}

fn row(index: u16) -> LineId {
    LineId::new(Axis::Row, index)
}

/// A blob of some length in a grid of some size, and a seed for further choices.
#[derive(Clone, Copy, Debug)]
struct Case {
    side: Side,
    length: usize,
    seed: u64,
}

impl Case {
    fn full(side: Side) -> Self {
        Self { side, length: side.capacity_bytes(), seed: 1 }
    }

    fn blob(self) -> Vec<u8> {
        noise(self.seed, self.length)
    }

    fn grid(self) -> Grid {
        Grid::commit(context(self.side), &self.blob()).unwrap()
    }

    /// A random half of a line's indexes.
    fn any_half(self) -> Vec<u16> {
        choose(self.seed, self.side.half(), self.side.get())
    }
}

/// Small grids, with empty, tiny, partial and full blobs.
fn cases() -> impl Strategy<Value = Case> {
    (4..=6, any::<u64>()).prop_flat_map(|(log, seed)| {
        let side = Side::new(1_usize << log).unwrap();
        let capacity = side.capacity_bytes();
        prop_oneof![1 => Just(0), 1 => 1..600_usize, 4 => 0..capacity, 2 => Just(capacity)]
            .prop_map(move |length| Case { side, length, seed })
    })
}
