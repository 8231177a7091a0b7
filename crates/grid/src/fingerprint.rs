//! Fingerprints let the holder of one column check that the whole grid is encoded correctly.
//!
//! The first half of a column is a matrix `M` of symbols, a cell to each row. Its fingerprint is
//! `a M b` for each of [`PAIRS`] pairs of vectors, which are drawn from the hash of all line roots.
//! That is linear in `M`, so a correct grid's fingerprints are a codeword of the row code. The
//! builder publishes those of the data columns, and anyone can extend them to any column.
//!
//! If `half + 1` columns are not part of one codeword, their parity check is a matrix `S` that is
//! not zero, and they can all pass only if `a S b = 0` for every pair. One pair does that with
//! probability below 2^-15, and there are fewer than 2^508 such sets of columns. So for each grid
//! that a builder tries, all passing columns belong to one blob, except with probability 2^-137.
//!
//! This is of the family of ZODA (Evans, Mohnblatt and Angeris, 2025), which checks an encoding
//! against random linear combinations drawn after the commitment, and of the homomorphic
//! fingerprints of Hendricks, Ganger and Reiter (PODC 2007).

use crate::code::{self, SHARD_ALIGN_BYTES, Symbol, Task};
use crate::geometry::{CELL_BYTES, Column, Side};
use crate::hash::{Domain, Hash};

/// The number of pairs of vectors in a challenge. It is the fewest that give 128 bits of security
/// at the largest side: 15 * 43 - 508 = 137.
const PAIRS: usize = 43;

pub const FINGERPRINT_BYTES: usize = 2 * PAIRS;

/// A little-endian symbol for each pair.
pub type Fingerprint = [u8; FINGERPRINT_BYTES];

/// The random pairs of vectors from which a grid's fingerprints are taken. They are 43 KiB, so they
/// are drawn again when needed, and not kept.
pub struct Challenge {
    side: Side,
    vectors: Vec<u8>,
}

impl Challenge {
    /// Draws the challenge of a grid from its `lines_root`, which also binds the context and the
    /// blob's length.
    pub fn new(side: Side, lines_root: &Hash) -> Self {
        let mut vectors = vec![0; PAIRS * Self::pair_bytes(side)];
        Domain::CHALLENGE.expand(lines_root, &mut vectors);
        Self { side, vectors }
    }

    /// The fingerprint of a column that starts with `cells`, and is zero from there to its middle.
    pub fn fingerprint(&self, cells: &[u8]) -> Fingerprint {
        let mut fingerprint = [0; FINGERPRINT_BYTES];
        let pairs = self.vectors.chunks_exact(Self::pair_bytes(self.side));
        for (bytes, pair) in fingerprint.as_chunks_mut().0.iter_mut().zip(pairs) {
            let (across, down) = pair.split_at(CELL_BYTES);
            let mut symbol = Symbol::default();
            Task::Fold { cells, down, across, result: &mut symbol }.run();
            *bytes = symbol.0.to_le_bytes();
        }
        fingerprint
    }

    fn pair_bytes(side: Side) -> usize {
        CELL_BYTES + side.half() * size_of::<Symbol>()
    }
}

/// The fingerprint that `column` must have, given those of the data columns.
pub fn expected(published: &[Fingerprint], column: Column) -> Fingerprint {
    const SHARD_BYTES: usize = FINGERPRINT_BYTES.next_multiple_of(SHARD_ALIGN_BYTES);
    let column = usize::from(column.0);
    if let Some(fingerprint) = published.get(column) {
        return *fingerprint;
    }
    let mut shards = vec![[0; SHARD_BYTES]; published.len()];
    for (shard, fingerprint) in shards.iter_mut().zip(published) {
        for (index, &byte) in fingerprint.iter().enumerate() {
            shard[offset_in_shard(index)] = byte;
        }
    }
    let shard = code::encode(shards.len(), SHARD_BYTES, shards.as_flattened(), column..column + 1);
    std::array::from_fn(|index| shard[offset_in_shard(index)])
}

/// Where a byte of a fingerprint goes in a shard of the erasure code, which keeps the low bytes of
/// 32 symbols together, and then their high bytes.
const fn offset_in_shard(fingerprint_byte: usize) -> usize {
    let (symbol, half) = (fingerprint_byte / 2, fingerprint_byte % 2);
    64 * (symbol / 32) + 32 * half + symbol % 32
}
