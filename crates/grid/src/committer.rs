//! A blob's manifest, computed without ever holding its whole grid.
//!
//! Writing 128 MiB of cells to fresh memory and reading them back takes longer than coding and
//! hashing them. So only the upper right quarter is stored, because it is coded by rows and needed by
//! columns. Each column is then extended in place and hashed while it is in the cache.
//!
//! Invariant: the manifest is the one that [`Grid::commit`](crate::Grid::commit) gives.

use rayon::prelude::*;

use crate::code::Extender;
use crate::commitment::Context;
use crate::geometry::{CELL_BYTES, Column};
use crate::hash::{Domain, Hash};
use crate::layout::Layout;
use crate::manifest::Manifest;
use crate::tree::LineTree;

/// How many adjacent columns one task takes. It also hashes each row's subtree over them.
const STRIP_COLUMNS: usize = 4;

/// The manifest of a `blob` that fits the grid.
pub(crate) fn manifest(context: Context, blob: &[u8]) -> Manifest {
    let (half, layout) = (context.side.half(), Layout::new(context.side, blob.len()));
    let data_column = |column: usize| &blob[layout.blob_range(Column(column as u16))];
    let extender = || Extender::new(half, CELL_BYTES);

    let extend_row = |row: usize| {
        let mut cells = extender();
        cells.load(
            (0..half)
                .map(|column| data_column(column).chunks(CELL_BYTES).nth(row).unwrap_or_default()),
        );
        cells.extend();
        cells
    };
    let parity_rows: Vec<_> = (0..layout.used_rows()).into_par_iter().map(extend_row).collect();

    let domain = context.bind(Domain::CELL);
    let hash_column = |cells: &mut Extender, column: usize| {
        match column.checked_sub(half) {
            None => cells.load(data_column(column).chunks(CELL_BYTES)),
            Some(index) => cells.load(
                parity_rows.iter().map(|row| &row.bytes()[index * CELL_BYTES..][..CELL_BYTES]),
            ),
        }
        let upper = domain.hash_chunks::<CELL_BYTES>(cells.bytes());
        cells.extend();
        [upper, domain.hash_chunks::<CELL_BYTES>(cells.bytes())].concat()
    };
    let width = STRIP_COLUMNS.min(2 * half);
    let hash_strip = |cells: &mut Extender, strip: usize| {
        let columns = strip * width..(strip + 1) * width;
        let leaves: Vec<_> = columns.map(|column| hash_column(cells, column)).collect();
        let column_roots: Vec<_> = leaves.iter().map(|leaves| LineTree::root_of(leaves)).collect();
        (across(leaves), column_roots)
    };
    let strips = (0..2 * half / width).into_par_iter().map_init(extender, hash_strip);
    let (subtrees, column_roots): (Vec<_>, Vec<_>) = strips.unzip();
    let subtrees = subtrees.into_par_iter().chunks(8).map(across).collect();

    let roots = [across(subtrees), column_roots.concat()].concat();
    Manifest::commit(context, blob.len() as u32, &roots, |challenge| {
        let fingerprint = |column| match data_column(column) {
            cells if cells.len().is_multiple_of(CELL_BYTES) => challenge.fingerprint(cells),
            cells => challenge
                .fingerprint(&[cells, &[0; CELL_BYTES][cells.len() % CELL_BYTES..]].concat()),
        };
        (0..half).into_par_iter().map(fingerprint).collect()
    })
}

/// For each row, the root of the tree over its nodes in these `columns`, which are a power of two.
fn across(mut columns: Vec<Vec<Hash>>) -> Vec<Hash> {
    while columns.len() > 1 {
        let parents = |[left, right]: &[Vec<Hash>; 2]| {
            let pairs: Vec<_> =
                left.iter().zip(right).map(|(&left, &right)| [left, right]).collect();
            LineTree::parents(pairs.as_flattened())
        };
        columns = columns.as_chunks().0.iter().map(parents).collect();
    }
    columns.pop().expect("a grid has columns")
}

#[cfg(test)]
mod tests {
    use crate::hash::Domain;
    use crate::{Column, Context, Grid, LineId, Side};

    #[test]
    fn a_grid_that_keeps_only_its_blob_equals_one_that_keeps_its_cells() {
        for side in [16, 32, 128].map(|side| Side::new(side).unwrap()) {
            let context = Context { chain: [1; 32], slot: 7, randomness: [2; 32], side, bands: 1 };
            let full = side.capacity_bytes();
            for length in [0, 1, 512, 513, side.half_line_bytes() + 1, full / 3, full - 1, full] {
                let mut blob = vec![0; length];
                Domain::CHALLENGE.expand(&[], &mut blob);
                let whole = Grid::commit(context, &blob).unwrap();
                let lean = Grid::of_blob(context, blob).unwrap();
                assert_eq!(lean.manifest(), whole.manifest(), "{length} B at {side:?}");
                let id = LineId::Column(Column(13));
                assert_eq!(lean.line(id), whole.line(id));
            }
            assert!(Grid::of_blob(context, vec![0; full + 1]).is_err());
        }
    }
}
