//! Grids that are not codewords.
//!
//! Scattered cells are caught by the first custodian that re-encodes its column. So where it has
//! enough cells to spend, the builder turns whole columns into *other* codewords, which only the
//! fingerprints can tell from the real ones. It takes parity columns first: fingerprints are
//! published for the data columns, so that way every untouched column still passes.

use larkspur_grid::{CELL_BYTES, Cells, Column, Context, Grid, Position, Row, Shape, code, extend};

use crate::rng::SeededRng;
use crate::scenario::{BuilderPlan, Forgery};

/// Commits to the grid of `blob`, with `plan.cells` cells changed.
pub(super) fn forge(context: Context, blob: &[u8], plan: &BuilderPlan, mut rng: SeededRng) -> Grid {
    let side = context.side;
    let mut cells = extend(side, blob).expect("the blob fits");
    let columns = (plan.forgery == Forgery::RowTrees).then(|| cells.clone());
    match plan.forgery {
        Forgery::Columns if plan.cells > cells.shape().data_rows() => {
            swap_columns(&mut cells, plan.cells, side.used_rows(blob.len()), &mut rng);
        }
        _ => scatter(&mut cells, plan.cells, &mut rng),
    }
    let grid = match columns {
        Some(columns) => Grid::commit_axes(context, blob.len(), cells, columns),
        None => Grid::commit_cells(context, blob.len(), cells),
    };
    grid.expect("the blob fits")
}

/// Commits to the grid of `blob`, with the last cell of each of `columns` changed.
pub(super) fn spoil(context: Context, blob: &[u8], columns: &[u16]) -> Grid {
    let mut cells = extend(context.side, blob).expect("the blob fits");
    let last_row = cells.shape().height() - 1;
    for &column in columns {
        add(&mut cells, last_row, column.into(), &[1; CELL_BYTES]);
    }
    Grid::commit_cells(context, blob.len(), cells).expect("the blob fits")
}

fn scatter(cells: &mut Cells, count: usize, rng: &mut SeededRng) {
    let side = cells.shape().side().get();
    for place in rng.choose((0..side * cells.shape().height()).collect(), count) {
        add(cells, place / side, place % side, &noise(rng));
    }
}

/// Two codewords differ in at least half of their cells and one more.
fn swap_columns(cells: &mut Cells, count: usize, used_rows: usize, rng: &mut SeededRng) {
    let (shape, side) = (cells.shape(), cells.shape().side());
    let (half, data_rows) = (side.half(), shape.data_rows());
    let mut columns = rng.choose((half..side.get()).collect(), half);
    columns.extend(rng.choose((0..half).collect(), half));
    columns.truncate(count / (data_rows + 1));
    for (turn, &column) in columns.iter().enumerate() {
        let changed = (count + turn) / columns.len();
        let rows = rng.choose((0..used_rows).collect(), changed - data_rows);
        for (row, change) in codeword(shape, &rows, rng).chunks(CELL_BYTES).enumerate() {
            add(cells, row, column, change);
        }
    }
}

/// A column whose data is noise in `rows`, and zero elsewhere.
fn codeword(shape: Shape, rows: &[usize], rng: &mut SeededRng) -> Vec<u8> {
    let mut data = vec![[0; CELL_BYTES]; shape.data_rows()];
    rows.iter().for_each(|&row| data[row] = noise(rng));
    code::encode(shape.data_rows(), CELL_BYTES, data.as_flattened(), 0..shape.height())
}

fn noise(rng: &mut SeededRng) -> [u8; CELL_BYTES] {
    std::array::from_fn(|_| rng.bits() as u8)
}

fn add(cells: &mut Cells, row: usize, column: usize, change: &[u8]) {
    let cell = cells.cell_mut(Position { row: Row(row as u16), column: Column(column as u16) });
    cell.iter_mut().zip(change).for_each(|(byte, change)| *byte ^= change);
}
