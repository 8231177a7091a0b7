//! The builder's source of strands.
//!
//! The first strands are the blob itself, so seeding can start at once. Parity is made only when
//! it is asked for, a block at a time, and old blocks are dropped.

use std::collections::VecDeque;
use std::fmt;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use rayon::prelude::*;

use crate::code;
use crate::geometry::CELL_BYTES;
use crate::strand::StrandLayout;

/// How many blocks of parity are cached. With two, requests around the end of a block need not
/// arrive in order.
const BLOCKS_KEPT: usize = 2;

/// The fewest strands that are coded at once, so that a tiny blob does not go to the thread pool
/// for every strand.
const BLOCK_STRANDS_MIN: usize = 64;

/// The most strands that are coded at once: 256 MiB. A block as long as a tall blob would keep the link
/// waiting for its fresh memory, which takes longer than the transforms that shorter blocks repeat.
const BLOCK_STRANDS_MAX: usize = 4096;

/// A run of parity strands, held as the run of shards of each data column.
struct Block {
    strands: Range<usize>,
    columns: Vec<Vec<u8>>,
}

/// Makes the strands of one blob.
pub struct StrandEncoder {
    layout: StrandLayout,
    blob: Box<dyn AsRef<[u8]> + Send + Sync>,
    parity: Mutex<VecDeque<Arc<Block>>>,
}

impl StrandEncoder {
    /// [`Self::of_blob`] with a copy of `blob`.
    pub fn new(layout: StrandLayout, blob: &[u8]) -> Self {
        Self::of_blob(layout, blob.to_vec())
    }

    /// Keeps the blob, and does no work yet.
    ///
    /// # Panics
    /// If the blob does not fit the layout's rows.
    pub fn of_blob(layout: StrandLayout, blob: impl AsRef<[u8]> + Send + Sync + 'static) -> Self {
        let room = layout.side().half() * layout.used_rows() * CELL_BYTES;
        assert!(blob.as_ref().len() <= room, "the layout has too few rows for the blob");
        Self { layout, blob: Box::new(blob), parity: Mutex::default() }
    }

    /// How the blob is cut.
    pub fn layout(&self) -> StrandLayout {
        self.layout
    }

    /// The strands with these indexes, not yet extended. Going through them in order is cheapest.
    ///
    /// # Panics
    /// If `indexes` goes beyond [`StrandLayout::strand_count`].
    pub fn strands(&self, indexes: Range<usize>) -> Vec<Vec<u8>> {
        assert!(indexes.end <= self.layout.strand_count(), "the layout has no such strand");
        let shard_bytes = self.layout.shard_bytes();
        // The blocks are found in order, so that each is coded once.
        let block = |index| (index >= self.layout.needed()).then(|| self.block_with(index));
        let blocks: Vec<_> = indexes.map(|index| (index, block(index))).collect();
        let strand = |(index, block): (usize, Option<Arc<Block>>)| {
            let mut strand = Vec::with_capacity(self.layout.strand_bytes());
            for column in 0..self.layout.side().half() {
                let (shards, first) = match &block {
                    Some(block) => (&block.columns[column][..], block.strands.start),
                    None => (self.data_column(column), 0),
                };
                strand.extend_from_slice(
                    shards.chunks(shard_bytes).nth(index - first).unwrap_or_default(),
                );
                strand.resize((column + 1) * shard_bytes, 0);
            }
            strand
        };
        blocks.into_par_iter().map(strand).collect()
    }

    /// The blob's bytes in one data column, without the zeros that follow them.
    fn data_column(&self, column: usize) -> &[u8] {
        let column_bytes = self.layout.used_rows() * CELL_BYTES;
        (*self.blob).as_ref().chunks(column_bytes).nth(column).unwrap_or_default()
    }

    fn block_with(&self, strand: usize) -> Arc<Block> {
        let has_strand = |block: &&Arc<Block>| block.strands.contains(&strand);
        if let Some(block) = self.parity().iter().find(has_strand) {
            return Arc::clone(block);
        }
        // Coded without the lock: a pool thread that waits for others picks up more work, which
        // could be a call of this function. Callers that race may each code the same block.
        let block = Arc::new(self.code_block_with(strand));
        let mut parity = self.parity();
        parity.retain(|kept| kept.strands != block.strands);
        parity.push_front(Arc::clone(&block));
        parity.truncate(BLOCKS_KEPT);
        block
    }

    fn code_block_with(&self, strand: usize) -> Block {
        let (needed, shard_bytes) = (self.layout.needed(), self.layout.shard_bytes());
        let size = needed.next_power_of_two().clamp(BLOCK_STRANDS_MIN, BLOCK_STRANDS_MAX);
        let start = strand - (strand - needed) % size;
        let encode = |column| {
            code::encode(needed, shard_bytes, self.data_column(column), start..start + size)
        };
        let columns = (0..self.layout.side().half()).into_par_iter().map(encode).collect();
        Block { strands: start..start + size, columns }
    }

    fn parity(&self) -> MutexGuard<'_, VecDeque<Arc<Block>>> {
        // The cache is valid at every step, so a panic elsewhere cannot have spoilt it.
        self.parity.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl fmt::Debug for StrandEncoder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("StrandEncoder").field("layout", &self.layout).finish_non_exhaustive()
    }
}
