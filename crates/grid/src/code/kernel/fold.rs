//! The products `a M b` of one matrix of symbols with many pairs of vectors.
//!
//! Nearly all the work is in `a M`. Karatsuba's method makes that three products of matrices of bytes,
//! in place of four. Their *planes* are the symbols' low bytes, their high bytes, and the sums of the two.

use super::{BLOCK_BYTES, Block, Lanes, prefetch};
use crate::code::field::{Symbol, U_SQUARED_PLUS_U};
use crate::geometry::CELL_BYTES;

const CELL_BLOCKS: usize = CELL_BYTES / BLOCK_BYTES;
pub(super) const PLANE_BLOCKS: usize = CELL_BLOCKS / 2;
const HALF: usize = BLOCK_BYTES / 2;
/// How many pairs share each load of the matrix.
const GROUP: usize = 4;
/// How many rows of a plane every pair passes over in turn. They fit the first cache.
const ROWS: usize = 64;
/// How much of the next rows is asked of the memory in each pass of a group, which about keeps pace with them.
const PREFETCHED_BYTES: usize = 1024;

/// One plane of one cell.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct Plane([Block; PLANE_BLOCKS]);

const ZERO: Plane = Plane([[0; BLOCK_BYTES]; PLANE_BLOCKS]);

/// Pairs of vectors, laid out for [`Task::Fold`](super::Task::Fold).
pub struct Pairs {
    rows: usize,
    /// The planes of the vectors `a`, by group of pairs and then by row.
    down: [Vec<[u8; GROUP]>; 3],
    /// The vectors `b`.
    across: Vec<[Block; CELL_BLOCKS]>,
}

impl Pairs {
    /// Each pair in `vectors` is the cell `b`, and then a little-endian symbol of `a` for each of the `rows`.
    pub fn new(vectors: &[u8], rows: usize) -> Self {
        let pairs = vectors.chunks_exact(CELL_BYTES + rows * size_of::<Symbol>());
        let mut down = [(); 3].map(|()| vec![[0; GROUP]; pairs.len().div_ceil(GROUP) * rows]);
        for (index, pair) in pairs.clone().enumerate() {
            for (at, &[low, high]) in (index / GROUP * rows..).zip(pair[CELL_BYTES..].as_chunks().0)
            {
                for (plane, byte) in down.iter_mut().zip([low, high, low ^ high]) {
                    plane[at][index % GROUP] = byte;
                }
            }
        }
        let cell = |pair: &[u8]| *pair.as_chunks().0.first_chunk().expect("a pair has a cell");
        Self { rows, down, across: pairs.map(cell).collect() }
    }

    /// Appends `a M b` for each pair, where `M` is `cells` and then zeros. `WIDTH` blocks of each sum in a
    /// group must fit the registers.
    #[inline(always)]
    pub(super) fn fold<L: Lanes, const WIDTH: usize>(
        &self,
        lanes: L,
        cells: &[Block],
        results: &mut Vec<u8>,
    ) {
        let mut sums = [(); 3].map(|()| vec![[ZERO; GROUP]; self.across.len().div_ceil(GROUP)]);
        let mut rows = [ZERO; ROWS];
        let mut later = cells
            .as_flattened()
            .chunks(PREFETCHED_BYTES)
            .skip(ROWS * CELL_BYTES / PREFETCHED_BYTES);
        for (run, cells) in cells.as_chunks::<CELL_BLOCKS>().0.chunks(ROWS).enumerate() {
            let masks = [[u8::MAX, 0], [0, u8::MAX], [u8::MAX; 2]];
            for ((sums, down), masks) in sums.iter_mut().zip(&self.down).zip(masks) {
                for (row, cell) in rows.iter_mut().zip(cells) {
                    row.take(cell, masks);
                }
                for (sums, down) in sums.iter_mut().zip(down.chunks_exact(self.rows)) {
                    prefetch(later.next().unwrap_or_default());
                    add_products::<L, WIDTH>(
                        lanes,
                        sums,
                        &rows[..cells.len()],
                        &down[run * ROWS..],
                    );
                }
            }
        }
        let reduction = lanes.byte_factor(U_SQUARED_PLUS_U);
        for (index, across) in self.across.iter().enumerate() {
            let (mut combined, at) =
                ([[0; BLOCK_BYTES]; CELL_BLOCKS], (index / GROUP, index % GROUP));
            for (block, [first, second]) in combined.as_chunks_mut().0.iter_mut().enumerate() {
                let low = lanes.load(&sums[0][at.0][at.1].0[block]);
                let high = lanes.load(&sums[1][at.0][at.1].0[block]);
                let both = lanes.load(&sums[2][at.0][at.1].0[block]);
                lanes.store(lanes.add(low, lanes.scale(high, reduction)), first);
                lanes.store(lanes.add(low, both), second);
                first[HALF..].swap_with_slice(&mut second[..HALF]);
            }
            results.extend(lanes.dot(&combined, across).0.to_le_bytes());
        }
    }
}

impl Plane {
    /// Becomes the sum of the low and the high bytes of `cell`, as far as each mask lets them through.
    #[inline(always)]
    fn take(&mut self, cell: &[Block; CELL_BLOCKS], [low, high]: [u8; 2]) {
        for (half, block) in
            self.0.as_flattened_mut().as_chunks_mut::<HALF>().0.iter_mut().zip(cell)
        {
            for index in 0..HALF {
                half[index] = (block[index] & low) ^ (block[index + HALF] & high);
            }
        }
    }
}

/// Adds each of the `rows` to each of the `sums`, times its weight for that sum.
#[inline(always)]
fn add_products<L: Lanes, const WIDTH: usize>(
    lanes: L,
    sums: &mut [Plane; GROUP],
    rows: &[Plane],
    weights: &[[u8; GROUP]],
) {
    for first in (0..PLANE_BLOCKS / WIDTH).map(|tile| tile * WIDTH) {
        let mut tile = [[lanes.load(&ZERO.0[0]); WIDTH]; GROUP];
        for (row, weights) in rows.iter().zip(weights) {
            for (totals, &weight) in tile.iter_mut().zip(weights) {
                let factor = lanes.byte_factor(weight);
                for (total, block) in totals.iter_mut().zip(&row.0[first..][..WIDTH]) {
                    *total = lanes.add(*total, lanes.scale(lanes.load(block), factor));
                }
            }
        }
        for (sum, totals) in sums.iter_mut().zip(&tile) {
            for (block, &total) in sum.0[first..][..WIDTH].iter_mut().zip(totals) {
                lanes.store(lanes.add(lanes.load(block), total), block);
            }
        }
    }
}

/// The sum of the products of corresponding symbols. It goes through the bits of `b` with masks, which
/// compilers turn into vector instructions.
#[inline(always)]
pub(super) fn dot(a: &[Block], b: &[Block]) -> Symbol {
    let [mut straight, mut crossed] = [[0_u8; BLOCK_BYTES]; 2];
    for bit in (0..8).rev().map(|place| 1 << place) {
        for sums in [&mut straight, &mut crossed] {
            for sum in sums {
                *sum = (*sum << 1) ^ ((sum.cast_signed() >> 7).cast_unsigned() & 0x1b);
            }
        }
        for (a, b) in a.iter().zip(b) {
            for (low, high) in (0..HALF).zip(HALF..) {
                let of_low = if b[low] & bit == 0 { 0 } else { u8::MAX };
                let of_high = if b[high] & bit == 0 { 0 } else { u8::MAX };
                straight[low] ^= a[low] & of_low;
                straight[high] ^= a[high] & of_high;
                crossed[low] ^= a[low] & of_high;
                crossed[high] ^= a[high] & of_low;
            }
        }
    }
    sum_of_byte_products(&straight, &crossed)
}

/// The sum of 32 products of symbols, from the products of their bytes: `straight` has low by low and
/// high by high, and `crossed` has low by high and high by low.
#[inline(always)]
pub(super) fn sum_of_byte_products(straight: &Block, crossed: &Block) -> Symbol {
    let sum = |bytes: &[u8]| bytes.iter().fold(0, |sum, byte| sum ^ byte);
    Symbol::from_byte_products([
        [sum(&straight[..HALF]), sum(&crossed[..HALF])],
        [sum(&crossed[HALF..]), sum(&straight[HALF..])],
    ])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::code::Task;
    use crate::hash::Domain;

    #[test]
    fn a_fold_is_the_sum_of_every_symbol_times_its_two_weights() {
        let (count, rows, pair_bytes) = (GROUP + 1, 2 * ROWS, CELL_BYTES + 4 * ROWS);
        let mut bytes = vec![0; count * pair_bytes + rows * CELL_BYTES];
        Domain::CHALLENGE.expand(&[], &mut bytes);
        let (vectors, cells) = bytes.split_at(count * pair_bytes);
        let symbol = |bytes: &[u8], gap: usize| Symbol(u16::from_le_bytes([bytes[0], bytes[gap]]));
        for cells in [0, 1, ROWS + 1, rows].map(|used| &cells[..used * CELL_BYTES]) {
            let expected = vectors.chunks(pair_bytes).flat_map(|pair| {
                let terms = (0..cells.len()).filter(|at| at % BLOCK_BYTES < HALF).map(|at| {
                    let down = symbol(&pair[CELL_BYTES + at / CELL_BYTES * 2..], 1);
                    down * symbol(&cells[at..], HALF) * symbol(&pair[at % CELL_BYTES..], HALF)
                });
                terms.fold(0, |sum, term| sum ^ term.0).to_le_bytes()
            });
            let mut results = Vec::new();
            Task::Fold { cells, pairs: &Pairs::new(vectors, rows), results: &mut results }.run();
            assert_eq!(results, Vec::from_iter(expected));
        }
    }
}
