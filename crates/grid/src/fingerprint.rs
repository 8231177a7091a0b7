//! Fingerprints let the holder of one column check that the whole grid is encoded correctly.
//!
//! The first half of a column is a matrix `M` of symbols, a cell to each row. Its fingerprint is
//! `a M b` for each of some [`pairs`] of vectors, which are drawn from the hash of all line roots.
//! That is linear in `M`, so a correct grid's fingerprints are a codeword of the row code. The
//! builder publishes those of the data columns, and anyone can extend them to any column.
//!
//! If `half + 1` columns are not part of one codeword, their parity check is a matrix `S` that is
//! not zero, and they can all pass only if `a S b = 0` for every pair. One pair does that with
//! probability below 2^-15, and there are fewer than 2^508 such sets of columns at the full side.
//! So for each grid
//! that a builder tries, all passing columns belong to one blob, except with probability 2^-137.
//!
//! This is of the family of ZODA (Evans, Mohnblatt and Angeris, 2025), which checks an encoding
//! against random linear combinations drawn after the commitment, and of the homomorphic
//! fingerprints of Hendricks, Ganger and Reiter (PODC 2007).

use crate::code::{self, Pairs, SHARD_ALIGN_BYTES, Symbol, Task};
use crate::geometry::{CELL_BYTES, Side};
use crate::hash::{Domain, Hash};

/// The number of pairs of vectors in a challenge. It is the fewest that give 128 bits of security at
/// the full side, 15 * 43 - 508 = 137, or else at the largest, 15 * 77 - 1019 = 136.
fn pairs(side: Side) -> usize {
    if side.columns() != side.get() {
        // The entropy bounds the logarithm of the number of sets of columns.
        let share = (side.data_columns() + 1) as f64 / side.columns() as f64;
        let entropy = -share * share.log2() - (1.0 - share) * (1.0 - share).log2();
        return ((128.0 + entropy * side.columns() as f64) / 15.0).ceil() as usize;
    }
    if side.get() <= Side::FULL.get() { 43 } else { 77 }
}

pub fn fingerprint_bytes(side: Side) -> usize {
    size_of::<Symbol>() * pairs(side)
}

/// A little-endian symbol for each pair.
pub type Fingerprint = Vec<u8>;

/// The random pairs of vectors from which a grid's fingerprints are taken. They are 43 KiB or more, so they
/// are not kept with each manifest.
pub struct Challenge(Pairs);

impl Challenge {
    /// Draws the challenge of a grid from its `lines_root`, which also binds the context and the
    /// blob's length.
    pub fn new(side: Side, lines_root: &Hash) -> Self {
        let mut vectors = vec![0; pairs(side) * Self::pair_bytes(side)];
        Domain::CHALLENGE.expand(lines_root, &mut vectors);
        Self(Pairs::new(&vectors, side.half()))
    }

    /// The fingerprint of a column that starts with `cells`, and is zero from there to its middle.
    pub fn fingerprint(&self, cells: &[u8]) -> Fingerprint {
        let mut fingerprint = Vec::with_capacity(fingerprint_bytes(Side::MAX));
        Task::Fold { cells, pairs: &self.0, results: &mut fingerprint }.run();
        fingerprint
    }

    fn pair_bytes(side: Side) -> usize {
        CELL_BYTES + side.half() * size_of::<Symbol>()
    }
}

/// The fingerprint that each column must have, given those of the data columns, end to end.
pub fn expected(side: Side, published: &[u8]) -> Vec<Fingerprint> {
    let published = published.chunks_exact(fingerprint_bytes(side));
    let shard_bytes = fingerprint_bytes(side).next_multiple_of(SHARD_ALIGN_BYTES);
    let mut shards = vec![0; shard_bytes * side.data_columns()];
    for (shard, fingerprint) in shards.chunks_exact_mut(shard_bytes).zip(published.clone()) {
        for (index, &byte) in fingerprint.iter().enumerate() {
            shard[offset_in_shard(index)] = byte;
        }
    }
    let parity = code::encode(
        side.data_columns(),
        shard_bytes,
        &shards,
        side.data_columns()..side.columns(),
    );
    let bytes = fingerprint_bytes(side);
    let of_shard = |shard: &[u8]| (0..bytes).map(|index| shard[offset_in_shard(index)]).collect();
    published.map(<[u8]>::to_vec).chain(parity.chunks(shard_bytes).map(of_shard)).collect()
}

/// Where a byte of a fingerprint goes in a shard of the erasure code, which keeps the low bytes of
/// 32 symbols together, and then their high bytes.
const fn offset_in_shard(fingerprint_byte: usize) -> usize {
    let (symbol, half) = (fingerprint_byte / 2, fingerprint_byte % 2);
    64 * (symbol / 32) + 32 * half + symbol % 32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_side_has_enough_pairs_for_128_bits() {
        for side in (0..16).filter_map(|power| Side::new(1 << power).ok()) {
            let factor =
                |chosen: usize| ((side.get() - chosen) as f64 / (chosen + 1) as f64).log2();
            let log2_sets: f64 = (0..=side.half()).map(factor).sum();
            assert!(15.0 * pairs(side) as f64 - log2_sets >= 128.0, "{side:?}");
        }
    }
}
