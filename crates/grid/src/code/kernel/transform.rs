//! The additive FFT of Lin, Chung and Han, between a polynomial's coefficients and its values.
//!
//! At level `l`, each span of `2 << l` shards has its halves mixed by a butterfly. The work is
//! bound by memory, so two levels are done in each pass, and spans are visited depth first.

use super::{BLOCK_BYTES, Block, Lanes, blocks_mut};
use crate::code::field::Symbol;

pub struct Transform<'a, L> {
    lanes: L,
    blocks: &'a mut [Block],
    /// The number of blocks in a shard.
    width: usize,
    count: usize,
    first_point: usize,
}

impl<'a, L: Lanes> Transform<'a, L> {
    #[inline(always)]
    pub fn new(lanes: L, shards: &'a mut [u8], shard_bytes: usize, first_point: usize) -> Self {
        let (width, count) = (shard_bytes / BLOCK_BYTES, shards.len() / shard_bytes);
        Self { lanes, blocks: blocks_mut(shards), width, count, first_point }
    }

    #[inline(always)]
    pub fn evaluate(mut self) {
        self.odd_top_level::<true>();
        for start in (0..self.count).step_by(4) {
            for pass in (0..(start | self.count).trailing_zeros() / 2).rev() {
                self.two_levels::<true>(start, 2 * pass);
            }
        }
    }

    #[inline(always)]
    pub fn interpolate(mut self) {
        for end in (4..self.count + 1).step_by(4) {
            for pass in 0..end.trailing_zeros() / 2 {
                self.two_levels::<false>(end - (4 << (2 * pass)), 2 * pass);
            }
        }
        self.odd_top_level::<false>();
    }

    /// The level that is left over when their number is odd.
    #[inline(always)]
    fn odd_top_level<const FORWARD: bool>(&mut self) {
        let (lanes, levels) = (self.lanes, self.count.ilog2());
        if levels.is_multiple_of(2) {
            return;
        }
        let factor = (lanes, lanes.factor(self.factor(0, levels - 1)));
        let (low, high) = self.blocks.split_at_mut(self.blocks.len() / 2);
        for (low, high) in low.iter_mut().zip(high) {
            let (a, b) =
                butterfly::<L, _, FORWARD>(lanes, lanes.load(low), lanes.load(high), factor);
            lanes.store(a, low);
            lanes.store(b, high);
        }
    }

    /// Levels `level` and `level + 1` of the `4 << level` shards from `start` on.
    #[inline(always)]
    fn two_levels<const FORWARD: bool>(&mut self, start: usize, level: u32) {
        // The first 256 points are the bytes.
        match (self.first_point + start) >> level < 256 {
            true => self.two_levels_by::<_, FORWARD>(Bytewise(self.lanes), start, level),
            false => self.two_levels_by::<_, FORWARD>(self.lanes, start, level),
        }
    }

    #[inline(always)]
    fn two_levels_by<M: Multiplier<L>, const FORWARD: bool>(
        &mut self,
        by: M,
        start: usize,
        level: u32,
    ) {
        let (lanes, quarter) = (self.lanes, self.width << level);
        let outer = (by, by.prepare(self.factor(start, level + 1)));
        let left = (by, by.prepare(self.factor(start, level)));
        let right = (by, by.prepare(self.factor(start + (2 << level), level)));
        let (first, rest) = self.blocks[start * self.width..].split_at_mut(quarter);
        let (second, rest) = rest.split_at_mut(quarter);
        let (third, fourth) = rest.split_at_mut(quarter);
        for (((w, x), y), z) in first.iter_mut().zip(second).zip(third).zip(fourth) {
            let (mut a, mut b) = (lanes.load(w), lanes.load(x));
            let (mut c, mut d) = (lanes.load(y), lanes.load(z));
            if FORWARD {
                (a, c) = butterfly::<L, _, FORWARD>(lanes, a, c, outer);
                (b, d) = butterfly::<L, _, FORWARD>(lanes, b, d, outer);
            }
            (a, b) = butterfly::<L, _, FORWARD>(lanes, a, b, left);
            (c, d) = butterfly::<L, _, FORWARD>(lanes, c, d, right);
            if !FORWARD {
                (a, c) = butterfly::<L, _, FORWARD>(lanes, a, c, outer);
                (b, d) = butterfly::<L, _, FORWARD>(lanes, b, d, outer);
            }
            lanes.store(a, w);
            lanes.store(b, x);
            lanes.store(c, y);
            lanes.store(d, z);
        }
    }

    /// The value, on a span's first half, of the polynomial that vanishes on the first
    /// `1 << level` points. In a Cantor basis that is another point.
    #[inline(always)]
    fn factor(&self, start: usize, level: u32) -> Symbol {
        Symbol::point((self.first_point + start) >> level)
    }
}

/// One way to multiply the vectors of `L`.
trait Multiplier<L: Lanes>: Copy {
    type Prepared: Copy;
    fn prepare(self, symbol: Symbol) -> Self::Prepared;
    fn times(self, vector: L::Vector, factor: Self::Prepared) -> L::Vector;
}

impl<L: Lanes> Multiplier<L> for L {
    type Prepared = L::Factor;

    #[inline(always)]
    fn prepare(self, symbol: Symbol) -> L::Factor {
        self.factor(symbol)
    }

    #[inline(always)]
    fn times(self, vector: L::Vector, factor: L::Factor) -> L::Vector {
        self.multiply(vector, factor)
    }
}

/// The way for symbols whose high byte is zero.
#[derive(Clone, Copy)]
struct Bytewise<L>(L);

impl<L: Lanes> Multiplier<L> for Bytewise<L> {
    type Prepared = L::ByteFactor;

    #[inline(always)]
    fn prepare(self, symbol: Symbol) -> L::ByteFactor {
        debug_assert!(symbol.0 < 256);
        self.0.byte_factor(symbol.0 as u8)
    }

    #[inline(always)]
    fn times(self, vector: L::Vector, factor: L::ByteFactor) -> L::Vector {
        self.0.scale(vector, factor)
    }
}

#[inline(always)]
fn butterfly<L: Lanes, M: Multiplier<L>, const FORWARD: bool>(
    lanes: L,
    a: L::Vector,
    b: L::Vector,
    (by, factor): (M, M::Prepared),
) -> (L::Vector, L::Vector) {
    if FORWARD {
        let a = lanes.add(a, by.times(b, factor));
        (a, lanes.add(a, b))
    } else {
        let b = lanes.add(a, b);
        (lanes.add(a, by.times(b, factor)), b)
    }
}
