//! What the crate promises, tried through its public interface on random grids.

mod code;
mod forgery;
mod inclusion;
mod lines;
mod reference;
mod seeding;
mod tall;

use larkspur_grid::{Axis, Context, Grid, LineId, Shape, Side};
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
    Context {
        capacity: side.tallest_capacity_bytes(),
        ..Context::square([1; 32], 7, [2; 32], side)
    }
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

    fn shape(self) -> Shape {
        Shape::new(self.side, self.length)
    }

    /// A random half of the indexes in a line along `axis`.
    fn any_half(self, axis: Axis) -> Vec<u16> {
        choose(self.seed, self.shape().half(axis), self.shape().cells(axis))
    }
}

/// Small grids, with empty, tiny, partial, full and tall blobs.
fn cases() -> impl Strategy<Value = Case> {
    (4..=6, any::<u64>()).prop_flat_map(|(log, seed)| {
        let side = Side::new(1_usize << log).unwrap();
        let capacity = side.capacity_bytes();
        let tall = capacity + 1..=capacity * (160 / side.half()).min(7);
        let full = (1..=4_usize).prop_map(move |squares| squares * capacity);
        prop_oneof![1 => Just(0), 1 => 1..600_usize, 4 => 0..capacity, 2 => Just(capacity), 3 => tall, 1 => full]
            .prop_map(move |length| Case { side, length, seed })
    })
}
