//! The builder's side: extending a blob to a square of cells, and committing to them.
//!
//! The two steps are separate, and the second takes the cells as they come. Whether they are a
//! codeword is for custodians to find out.

use std::fmt;
use std::sync::{Arc, OnceLock};

use rayon::prelude::*;

use crate::code;
use crate::commitment::Context;
use crate::committer;
use crate::error::{Error, Result};
use crate::geometry::{Axis, CELL_BYTES, Column, LineId, Position, Row, Side};
use crate::hash::{Domain, Hash};
use crate::layout::Layout;
use crate::line::Line;
use crate::manifest::Manifest;
use crate::tree::LineTree;

type Cell = [u8; CELL_BYTES];

/// A square of cells that nothing has been committed to yet.
#[derive(Clone, PartialEq, Eq)]
pub struct Cells {
    side: Side,
    /// The upper half by rows and the lower half by columns, as they come out of the encoder.
    upper_rows: Vec<Vec<u8>>,
    lower_columns: Vec<Vec<u8>>,
}

/// Lays a blob out and extends it, first along the rows and then down the columns.
pub fn extend(side: Side, blob: &[u8]) -> Result<Cells> {
    side.check_fits(blob.len())?;
    let (half, layout) = (side.half(), Layout::new(side, blob.len()));
    let extend_row = |row| {
        if row >= layout.used_rows() {
            return vec![0; side.columns() * CELL_BYTES];
        }
        code::encode(side.data_columns(), CELL_BYTES, &data_row(side, blob, row), 0..side.columns())
    };
    let upper_rows: Vec<Vec<u8>> = (0..half).into_par_iter().map(extend_row).collect();
    let extend_column = |column| {
        let data = gather(&upper_rows[..layout.used_rows()], column);
        code::encode(half, CELL_BYTES, &data, half..side.get())
    };
    let lower_columns = (0..side.columns()).into_par_iter().map(extend_column).collect();
    Ok(Cells { side, upper_rows, lower_columns })
}

fn data_row(side: Side, blob: &[u8], row: usize) -> Vec<u8> {
    let mut data = Vec::with_capacity(side.half_line_bytes());
    for column in blob.chunks(Layout::new(side, blob.len()).column_bytes()) {
        data.extend_from_slice(column.chunks(CELL_BYTES).nth(row).unwrap_or_default());
    }
    data
}

/// Cell number `index` of each of `lines`.
fn gather(lines: &[Vec<u8>], index: usize) -> Vec<u8> {
    lines.iter().map(|line| line.as_chunks().0[index]).collect::<Vec<Cell>>().into_flattened()
}

impl Cells {
    /// The size of the square.
    pub fn side(&self) -> Side {
        self.side
    }

    /// One cell.
    ///
    /// # Panics
    /// If the position is outside the square.
    pub fn cell(
        &self,
        Position { row: Row(row), column: Column(column) }: Position,
    ) -> &[u8; CELL_BYTES] {
        let (row, column) = (usize::from(row), usize::from(column));
        match row.checked_sub(self.side.half()) {
            None => &self.upper_rows[row].as_chunks().0[column],
            Some(row) => &self.lower_columns[column].as_chunks().0[row],
        }
    }

    /// One cell, to change.
    ///
    /// # Panics
    /// If the position is outside the square.
    pub fn cell_mut(&mut self, Position { row, column }: Position) -> &mut [u8; CELL_BYTES] {
        let (row, column) = (usize::from(row.0), usize::from(column.0));
        match row.checked_sub(self.side.half()) {
            None => &mut self.upper_rows[row].as_chunks_mut().0[column],
            Some(row) => &mut self.lower_columns[column].as_chunks_mut().0[row],
        }
    }

    fn line(&self, id: LineId) -> impl Iterator<Item = &Cell> {
        let cells = if id.axis() == Axis::Row { self.side.columns() } else { self.side.get() };
        (0..cells as u16).map(move |index| self.cell(id.position(index)))
    }

    /// Every cell's hash, column by column.
    fn leaves(&self, domain: Domain) -> Vec<Vec<Hash>> {
        let hash_column = |column| {
            let cells: Vec<&Cell> = self.line(LineId::new(Axis::Column, column)).collect();
            let mut leaves = vec![Hash::default(); cells.len()];
            domain.hash_each(&cells, &mut leaves);
            leaves
        };
        (0..self.side.columns() as u16).into_par_iter().map(hash_column).collect()
    }
}

impl fmt::Debug for Cells {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Cells").field("side", &self.side).finish_non_exhaustive()
    }
}

/// All the cells of a slot, with their manifest.
pub struct Grid {
    manifest: Arc<Manifest>,
    cells: OnceLock<Cells>,
    /// What `cells` are made from when they are first needed, unless they were given.
    blob: Box<dyn AsRef<[u8]> + Send + Sync>,
    /// The cells under the rows' roots, if they are not those under the columns' roots.
    row_cells: Option<Cells>,
}

impl Grid {
    /// Extends a blob and commits to it.
    pub fn commit(context: Context, blob: &[u8]) -> Result<Self> {
        Self::commit_cells(context, blob.len(), extend(context.side, blob)?)
    }

    /// Commits to a blob as [`Self::commit`] does, in much less time and memory. It keeps the blob, and
    /// extends it again if a cell or a line is ever asked for. An honest builder needs none.
    pub fn of_blob(
        context: Context,
        blob: impl AsRef<[u8]> + Send + Sync + 'static,
    ) -> Result<Self> {
        context.side.check_fits(blob.as_ref().len())?;
        let manifest = Arc::new(committer::manifest(context, blob.as_ref()));
        Ok(Self { manifest, cells: OnceLock::new(), blob: Box::new(blob), row_cells: None })
    }

    /// Commits to `cells` as they are, as the extension of a blob of `length` bytes.
    pub fn commit_cells(context: Context, length: usize, cells: Cells) -> Result<Self> {
        Self::new(context, length, None, cells)
    }

    /// Commits to the rows of one square and the columns of another, as only a dishonest builder
    /// would. Fingerprints and [`Self::cell`] follow the columns.
    pub fn commit_axes(
        context: Context,
        length: usize,
        rows: Cells,
        columns: Cells,
    ) -> Result<Self> {
        Self::new(context, length, Some(rows), columns)
    }

    fn new(
        context: Context,
        length: usize,
        row_cells: Option<Cells>,
        cells: Cells,
    ) -> Result<Self> {
        let side = context.side;
        side.check_fits(length)?;
        if let Some(other) = row_cells.iter().chain([&cells]).find(|cells| cells.side != side) {
            return Err(Error::BadSide(other.side.get()));
        }
        let roots = line_roots(&context, row_cells.as_ref(), &cells);
        let used_rows = &cells.upper_rows[..side.used_rows(length)];
        let manifest = Manifest::commit(context, length as u32, &roots, |challenge| {
            let columns = (0..side.data_columns()).into_par_iter();
            columns.map(|column| challenge.fingerprint(&gather(used_rows, column))).collect()
        });
        Ok(Self {
            manifest: Arc::new(manifest),
            cells: cells.into(),
            blob: Box::new([]),
            row_cells,
        })
    }

    fn cells(&self) -> &Cells {
        self.cells.get().unwrap_or_else(|| {
            // Made outside the lock: a pool thread that waits for others may pick up another call of this.
            let cells = extend(self.manifest.context().side, (*self.blob).as_ref());
            self.cells.get_or_init(|| cells.expect("the blob has been found to fit"))
        })
    }

    /// The roots and fingerprints, and through them the commitment.
    pub fn manifest(&self) -> &Arc<Manifest> {
        &self.manifest
    }

    /// One cell.
    ///
    /// # Panics
    /// If the position is outside the grid.
    pub fn cell(&self, position: Position) -> &[u8] {
        self.cells().cell(position)
    }

    /// A copy of a line as it was committed, whether or not it would pass.
    ///
    /// # Panics
    /// If the grid has no such line.
    pub fn line(&self, id: LineId) -> Line {
        let cells = match (id.axis(), &self.row_cells) {
            (Axis::Row, Some(row_cells)) => row_cells,
            _ => self.cells(),
        };
        let copy: Vec<Cell> = cells.line(id).copied().collect();
        Line::unchecked(&self.manifest, id, copy.as_flattened())
    }
}

impl fmt::Debug for Grid {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Grid").field("manifest", &self.manifest).finish_non_exhaustive()
    }
}

/// The rows' roots, then the columns'. A cell is hashed once for both of its trees.
fn line_roots(context: &Context, row_cells: Option<&Cells>, cells: &Cells) -> Vec<Hash> {
    let domain = context.bind(Domain::CELL);
    let leaves = cells.leaves(domain);
    let row_leaves = row_cells.map(|cells| cells.leaves(domain));
    let row_leaves = row_leaves.as_ref().unwrap_or(&leaves);
    let rows = (0..context.side.get()).into_par_iter().map(|row| {
        LineTree::new(&row_leaves.iter().map(|column| column[row]).collect::<Vec<_>>()).root()
    });
    rows.chain(leaves.par_iter().map(|column| LineTree::new(column).root())).collect()
}
