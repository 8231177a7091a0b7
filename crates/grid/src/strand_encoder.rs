//! The builder's source of strands.
//!
//! The first strands are the blob itself, so seeding can start at once. Parity is made only when
//! it is asked for, a block about as large as the blob at a time, and old blocks are dropped.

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

/// A run of strands, held as the run of shards of each data column.
struct Block {
    strands: Range<usize>,
    columns: Vec<Vec<u8>>,
}

/// Makes the strands of one blob.
pub struct StrandEncoder {
    layout: StrandLayout,
    data: Arc<Block>,
    parity: Mutex<VecDeque<Arc<Block>>>,
}

impl StrandEncoder {
    /// Copies the blob, and does no coding yet.
    ///
    /// # Panics
    /// If the blob does not fit the layout's rows.
    pub fn new(layout: StrandLayout, blob: &[u8]) -> Self {
        let (half, column_bytes) = (layout.side().half(), layout.used_rows() * CELL_BYTES);
        assert!(blob.len() <= half * column_bytes, "the layout has too few rows for the blob");
        let copy_column = |column| {
            let mut bytes = blob.chunks(column_bytes).nth(column).unwrap_or_default().to_vec();
            bytes.resize(column_bytes, 0);
            bytes
        };
        let columns = (0..half).into_par_iter().map(copy_column).collect();
        let data = Arc::new(Block { strands: 0..layout.needed(), columns });
        Self { layout, data, parity: Mutex::default() }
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
        let blocks: Vec<_> = indexes.map(|index| (index, self.block_with(index))).collect();
        let strand = |(index, block): (usize, Arc<Block>)| {
            let offset = (index - block.strands.start) * shard_bytes;
            let shards = block.columns.iter().map(|column| &column[offset..][..shard_bytes]);
            shards.collect::<Vec<_>>().concat()
        };
        blocks.into_par_iter().map(strand).collect()
    }

    fn block_with(&self, strand: usize) -> Arc<Block> {
        let has_strand = |block: &&Arc<Block>| block.strands.contains(&strand);
        if let Some(block) = self.parity().iter().chain([&self.data]).find(has_strand) {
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
        let size = needed.next_power_of_two().max(BLOCK_STRANDS_MIN);
        let start = strand - (strand - needed) % size;
        let encode = |data: &Vec<u8>| code::encode(needed, shard_bytes, data, start..start + size);
        let columns = self.data.columns.par_iter().map(encode).collect();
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
