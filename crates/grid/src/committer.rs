//! A blob's manifest, computed without ever holding its whole grid.
//!
//! Writing 128 MiB of cells to fresh memory and reading them back takes longer than coding and
//! hashing them. So only the upper right quarter is stored, because it is coded by rows and needed by
//! columns. Each column is then extended in place and hashed while it is in the cache.
//!
//! Invariant: the manifest is the one that [`Grid::commit`](crate::Grid::commit) gives.

use std::cell::RefCell;
use std::sync::{Mutex, MutexGuard, PoisonError};

use rayon::prelude::*;

use crate::code::{Extender, prefetch};
use crate::commitment::Context;
use crate::geometry::{Axis, CELL_BYTES, Column, Side};
use crate::hash::{Domain, Hash};
use crate::layout::Layout;
use crate::manifest::Manifest;
use crate::tree::LineTree;

/// How many adjacent lines one task takes. Their cells are gathered from the other axis in runs of so
/// many, and a task for columns also hashes each row's subtree over them.
const STRIP_LINES: usize = 4;

const _: () = assert!(Side::MIN.half().is_multiple_of(STRIP_LINES));

/// How many runs are on their way from memory while one is copied. Each is in a page of its own.
const RUNS_AHEAD: usize = 4;

type Strip = [Extender; STRIP_LINES];

/// The memory that earlier commitments have used, which is about the size of the largest blob. Fresh
/// pages take a quarter of a commitment's time, and more threads hardly get them any sooner.
static SPARE: Mutex<Vec<Strip>> = Mutex::new(Vec::new());

fn spare() -> MutexGuard<'static, Vec<Strip>> {
    SPARE.lock().unwrap_or_else(PoisonError::into_inner)
}

thread_local! {
    /// The room for columns. Each thread has its own, which stays in its core's cache.
    static COLUMNS: RefCell<Strip> = RefCell::default();
}

/// Makes `strip` adjacent lines of `half` cells, from one of these `runs` of cells for each place along them.
fn gather<'a>(strip: &mut Strip, half: usize, runs: impl Iterator<Item = &'a [u8]> + Clone) {
    strip.iter_mut().for_each(|line| line.reset(half, CELL_BYTES));
    let mut later = runs.clone().skip(RUNS_AHEAD);
    for mut cells in runs.map(|run| run.chunks(CELL_BYTES)) {
        prefetch(later.next().unwrap_or_default());
        strip.iter_mut().for_each(|line| line.push(cells.next().unwrap_or_default()));
    }
}

/// The cells of `line` that the strip with this `index` crosses, as far as the line goes.
fn run(line: &[u8], index: usize) -> &[u8] {
    line.chunks(STRIP_LINES * CELL_BYTES).nth(index).unwrap_or_default()
}

/// The manifest of a `blob` that fits the grid.
pub(crate) fn manifest(context: Context, blob: &[u8]) -> Manifest {
    let (half, layout) = (context.side.half(), Layout::new(context.side, blob.len()));
    let data_rows = layout.shape().data_rows();
    let data_column = |column: usize| &blob[layout.blob_range(Column(column as u16))];

    let extend_rows = |index| {
        let mut rows = spare().pop().unwrap_or_default();
        gather(&mut rows, half, (0..half).map(|column| run(data_column(column), index)));
        rows.iter_mut().for_each(Extender::extend);
        rows
    };

    let domain = context.bind(Domain::CELL);
    // All of a column's leaves, given its first few.
    let hash_column = |cells: &mut Extender, mut leaves: Vec<Hash>| {
        cells.pad();
        leaves
            .extend(domain.hash_chunks::<CELL_BYTES>(&cells.bytes()[leaves.len() * CELL_BYTES..]));
        cells.extend();
        leaves.extend(domain.hash_chunks::<CELL_BYTES>(cells.bytes()));
        leaves
    };
    let roots = |leaves: Vec<Vec<Hash>>| {
        let levels = 0..layout.shape().segment_levels(Axis::Column);
        let segments = |leaves: &Vec<Hash>| LineTree::ancestors(leaves, levels.clone());
        let column_roots = Vec::from_iter(leaves.iter().flat_map(segments));
        (across(leaves), column_roots)
    };
    let hash_data_column = |column| {
        // Hashing is slow enough to hide the wait for memory, so it reads the blob before the copy does.
        let hashed = domain.hash_chunks::<CELL_BYTES>(data_column(column));
        COLUMNS.with_borrow_mut(|[cells, ..]| {
            cells.reset(data_rows, CELL_BYTES);
            data_column(column).chunks(CELL_BYTES).for_each(|cell| cells.push(cell));
            hash_column(cells, hashed)
        })
    };
    // Rows wait for memory and columns for the processor, so each thread takes them in turns.
    let strips = (0..half / STRIP_LINES).into_par_iter().with_max_len(1);
    let rows_and_columns = |index| {
        let each = layout.used_rows().div_ceil(half);
        let is_used = |strip: &usize| strip * STRIP_LINES < layout.used_rows();
        let rows = Vec::from_iter((index * each..).take(each).filter(is_used).map(extend_rows));
        (rows, roots((index * STRIP_LINES..).take(STRIP_LINES).map(hash_data_column).collect()))
    };
    let (parity_rows, mut hashed): (Vec<_>, Vec<_>) = strips.clone().map(rows_and_columns).unzip();
    let parity_rows: Vec<Strip> = parity_rows.into_iter().flatten().collect();
    hashed.par_extend(strips.map(|index| {
        COLUMNS.with_borrow_mut(|columns| {
            gather(
                columns,
                data_rows,
                parity_rows.iter().flatten().map(|row| run(row.bytes(), index)),
            );
            roots(columns.iter_mut().map(|cells| hash_column(cells, Vec::new())).collect())
        })
    }));
    let (subtrees, column_roots): (Vec<_>, Vec<_>) = hashed.into_iter().unzip();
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
            let context = Context::square([1; 32], 7, [2; 32], side);
            let full = side.capacity_bytes();
            let square = [0, 1, 512, 513, side.half_line_bytes() + 1, full / 3, full - 1, full];
            let tall = [full + 1, 2 * full, 5 * full / 2, 4 * full + 600, 9 * full - 1];
            for length in square.into_iter().chain(tall) {
                let mut blob = vec![0; length];
                Domain::CHALLENGE.expand(&[], &mut blob);
                let whole = Grid::commit(context, &blob).unwrap();
                let lean = Grid::of_blob(context, blob).unwrap();
                assert_eq!(lean.manifest(), whole.manifest(), "{length} B at {side:?}");
                let id = LineId::Column(Column(13));
                assert_eq!(lean.line(id), whole.line(id));
            }
            assert!(Grid::of_blob(context, vec![0; side.tallest_capacity_bytes() + 1]).is_err());
        }
    }
}
