//! Runs: adjacent cells of a line under one proof.
//!
//! A path in every datagram would add a quarter to what a builder sends. Whoever has a whole run
//! can work out the lower part of each path, and so hand its cells on in pairs that verify alone.

use crate::hash::Domain;
use crate::tree::LineTree;
use crate::{CELL_BYTES, Context, Hash, Side};

/// Cells in a run. With their path they fill three datagrams.
pub const RUN_CELLS: usize = 8;

/// The size of what [`Line::prove_run`](crate::Line::prove_run) makes.
pub const fn proven_run_bytes(side: Side) -> usize {
    RUN_CELLS * CELL_BYTES + (side.get() / RUN_CELLS).ilog2() as usize * size_of::<Hash>()
}

/// Cuts a proven run into proven pairs, if it has the right size. It verifies nothing.
pub fn split_run(context: &Context, proven: &[u8]) -> Option<Vec<Vec<u8>>> {
    if proven.len() != proven_run_bytes(context.side) {
        return None;
    }
    let (cells, upper_path) = proven.split_at(RUN_CELLS * CELL_BYTES);
    let tree = LineTree::new(&context.bind(Domain::CELL).hash_chunks::<CELL_BYTES>(cells));
    let prove = |(place, pair): (usize, &[u8])| {
        let mut proven = pair.to_vec();
        tree.append_path(2 * place, 2, &mut proven);
        proven.extend_from_slice(upper_path);
        proven
    };
    Some(cells.chunks(2 * CELL_BYTES).enumerate().map(prove).collect())
}
