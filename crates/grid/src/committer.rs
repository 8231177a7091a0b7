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
use crate::geometry::{CELL_BYTES, Column, Side};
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
    let (data_columns, all_columns) = (context.side.data_columns(), context.side.columns());
    let is_wide = all_columns > 2 * data_columns;
    let data_column = |column: usize| &blob[layout.blob_range(Column(column as u16))];

    let extend_rows = |index| {
        let mut rows = spare().pop().unwrap_or_default();
        gather(
            &mut rows,
            data_columns,
            (0..data_columns).map(|column| run(data_column(column), index)),
        );
        rows.iter_mut().for_each(if is_wide { Extender::interpolate } else { Extender::extend });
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
        let column_roots: Vec<_> = leaves.iter().map(|leaves| LineTree::root_of(leaves)).collect();
        (across(leaves), column_roots)
    };
    let hash_data_column = |column| {
        // Hashing is slow enough to hide the wait for memory, so it reads the blob before the copy does.
        let hashed = domain.hash_chunks::<CELL_BYTES>(data_column(column));
        COLUMNS.with_borrow_mut(|[cells, ..]| {
            cells.reset(half, CELL_BYTES);
            data_column(column).chunks(CELL_BYTES).for_each(|cell| cells.push(cell));
            hash_column(cells, hashed)
        })
    };
    // Rows wait for memory and columns for the processor, so each thread takes them in turns.
    let strips = (0..half.max(data_columns) / STRIP_LINES).into_par_iter().with_max_len(1);
    let rows_and_columns = |index| {
        let rows = (index * STRIP_LINES < layout.used_rows()).then(|| extend_rows(index));
        let columns = (index * STRIP_LINES..).take(STRIP_LINES).map(hash_data_column);
        (rows, (index * STRIP_LINES < data_columns).then(|| roots(columns.collect())))
    };
    let (rows, hashed): (Vec<_>, Vec<_>) = strips.map(rows_and_columns).unzip();
    let mut hashed: Vec<_> = hashed.into_iter().flatten().collect();
    let rows: Vec<Strip> = rows.into_iter().flatten().collect();
    // A wide row keeps its coefficients, and is evaluated one coset at a time into the same memory.
    let (coefficients, mut parity_rows) = match is_wide {
        true => {
            let room = rows.iter().map(|_| spare().pop().unwrap_or_default()).collect();
            (rows, room)
        }
        false => (Vec::new(), rows),
    };
    for first in (data_columns..all_columns).step_by(data_columns) {
        parity_rows.par_iter_mut().zip(&coefficients).for_each(|(rows, coefficients)| {
            for (row, coefficients) in rows.iter_mut().zip(coefficients) {
                row.copy_from(coefficients);
                row.evaluate(first);
            }
        });
        let strips = 0..data_columns.min(all_columns - first) / STRIP_LINES;
        hashed.par_extend(strips.into_par_iter().with_max_len(1).map(|index| {
            COLUMNS.with_borrow_mut(|columns| {
                gather(
                    columns,
                    half,
                    parity_rows.iter().flatten().map(|row| run(row.bytes(), index)),
                );
                roots(columns.iter_mut().map(|cells| hash_column(cells, Vec::new())).collect())
            })
        }));
    }
    let (mut subtrees, column_roots): (Vec<_>, Vec<_>) = hashed.into_iter().unzip();
    let padding = LineTree::root_of(&[Hash::default(); STRIP_LINES]);
    subtrees.resize(subtrees.len().next_power_of_two(), vec![padding; context.side.get()]);
    spare().extend(parity_rows.into_iter().chain(coefficients));
    let subtrees = subtrees.into_par_iter().chunks(8).map(across).collect();

    let roots = [across(subtrees), column_roots.concat()].concat();
    Manifest::commit(context, blob.len() as u32, &roots, |challenge| {
        let fingerprint = |column| match data_column(column) {
            cells if cells.len().is_multiple_of(CELL_BYTES) => challenge.fingerprint(cells),
            cells => challenge
                .fingerprint(&[cells, &[0; CELL_BYTES][cells.len() % CELL_BYTES..]].concat()),
        };
        (0..data_columns).into_par_iter().map(fingerprint).collect()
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
