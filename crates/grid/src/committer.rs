//! A blob's manifest, computed without ever holding its whole grid.
//!
//! Writing 128 MiB of cells to fresh memory and reading them back takes longer than coding and
//! hashing them. So only the upper right quarter is stored, because it is coded by rows and needed by
//! columns. Each column is then extended in place and hashed while it is in the cache.
//!
//! Invariant: the manifest is the one that [`Grid::commit`](crate::Grid::commit) gives.

use std::sync::{Mutex, MutexGuard, PoisonError};

use rayon::prelude::*;

use crate::code::Extender;
use crate::commitment::Context;
use crate::geometry::{CELL_BYTES, Column, Side};
use crate::hash::{Domain, Hash};
use crate::layout::Layout;
use crate::manifest::Manifest;
use crate::tree::LineTree;

/// How many adjacent lines one task takes. Their cells are gathered from the other axis in runs of so
/// many, and a task for columns also hashes each row's subtree over them.
const STRIP_LINES: usize = 4;

const _: () = assert!(Side::MIN.half().is_multiple_of(STRIP_LINES));

type Strip = [Extender; STRIP_LINES];

/// The memory that earlier commitments have used, which is about the size of the largest blob. Fresh
/// pages take a quarter of a commitment's time, and more threads hardly get them any sooner.
static SPARE: Mutex<Vec<Strip>> = Mutex::new(Vec::new());

fn spare() -> MutexGuard<'static, Vec<Strip>> {
    SPARE.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Adjacent lines of `half` cells, from one of these `runs` of cells for each place along them.
fn gather<'a>(half: usize, runs: impl Iterator<Item = &'a [u8]>) -> Strip {
    let mut strip = spare().pop().unwrap_or_default();
    strip.iter_mut().for_each(|line| line.reset(half, CELL_BYTES));
    for mut cells in runs.map(|run| run.chunks(CELL_BYTES)) {
        strip.iter_mut().for_each(|line| line.push(cells.next().unwrap_or_default()));
    }
    strip
}

/// The cells of `line` that the strip with this `index` crosses, as far as the line goes.
fn run(line: &[u8], index: usize) -> &[u8] {
    line.chunks(STRIP_LINES * CELL_BYTES).nth(index).unwrap_or_default()
}

/// The manifest of a `blob` that fits the grid.
pub(crate) fn manifest(context: Context, blob: &[u8]) -> Manifest {
    let (half, layout) = (context.side.half(), Layout::new(context.side, blob.len()));
    let data_column = |column: usize| &blob[layout.blob_range(Column(column as u16))];

    let extend_rows = |index| {
        let mut rows = gather(half, (0..half).map(|column| run(data_column(column), index)));
        rows.iter_mut().for_each(Extender::extend);
        rows
    };
    let row_strips = 0..layout.used_rows().div_ceil(STRIP_LINES);
    let parity_rows: Vec<Strip> =
        row_strips.into_par_iter().with_max_len(1).map(extend_rows).collect();

    let domain = context.bind(Domain::CELL);
    let hash_column = |cells: &mut Extender| {
        cells.pad();
        let upper = domain.hash_chunks::<CELL_BYTES>(cells.bytes());
        cells.extend();
        [upper, domain.hash_chunks::<CELL_BYTES>(cells.bytes())].concat()
    };
    let hash_columns = |index: usize| {
        let mut columns;
        if let Some(index) = index.checked_sub(half / STRIP_LINES) {
            columns = gather(half, parity_rows.iter().flatten().map(|row| run(row.bytes(), index)));
        } else {
            columns = gather(half, std::iter::empty());
            for (cells, column) in columns.iter_mut().zip(index * STRIP_LINES..) {
                data_column(column).chunks(CELL_BYTES).for_each(|cell| cells.push(cell));
            }
        }
        let leaves: Vec<_> = columns.iter_mut().map(hash_column).collect();
        spare().push(columns);
        let column_roots: Vec<_> = leaves.iter().map(|leaves| LineTree::root_of(leaves)).collect();
        (across(leaves), column_roots)
    };
    let strips = (0..2 * half / STRIP_LINES).into_par_iter().with_max_len(1).map(hash_columns);
    let (subtrees, column_roots): (Vec<_>, Vec<_>) = strips.unzip();
    spare().extend(parity_rows);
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
