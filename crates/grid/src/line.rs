//! A whole row or column with its Merkle tree: what a custodian keeps, and proves cells from.

use std::fmt;
use std::sync::Arc;

use crate::code;
use crate::commitment::Commitment;
use crate::error::{Error, Result, expect_length};
use crate::geometry::{Axis, CELL_BYTES, LineId, Side};
use crate::hash::Hash;
use crate::line_body::{Body, is_zero};
use crate::manifest::Manifest;
use crate::memo;
use crate::tree::LineTree;

/// All the cells of one line, which match its committed root.
#[derive(Clone)]
pub struct Line {
    id: LineId,
    side: Side,
    body: Arc<Body>,
}

/// A root stands for all of its line's cells.
impl PartialEq for Line {
    fn eq(&self, other: &Self) -> bool {
        (self.id, self.side, self.root()) == (other.id, other.side, other.root())
    }
}

impl Eq for Line {}

impl Line {
    /// Extends the first half of a line, and checks it against its root.
    ///
    /// A column must also be zero in the rows that the blob does not use, and have the expected
    /// fingerprint. Then it *passes*, and all columns that pass belong to one blob. A row has no
    /// such guarantee. A column may be given without the zero cells at its end.
    pub fn from_data(manifest: &Manifest, id: LineId, first_half: &[u8]) -> Result<Self> {
        let line = Self::from_data_without_fingerprint(manifest, id, first_half)?;
        if let LineId::Column(column) = id {
            // The cells have matched their root, so the commitment determines them.
            let Commitment { lines_root, fingerprints_root, .. } = manifest.commitment();
            let inputs: [&[u8]; _] =
                [b"fingerprint", lines_root, fingerprints_root, &column.0.to_le_bytes()];
            let used_cells = line.prefix(manifest.layout().column_bytes());
            let passes = || manifest.check_fingerprint(column, used_cells).is_ok();
            memo::recall_check(&inputs, passes).then_some(()).ok_or(Error::WrongFingerprint)?;
        }
        Ok(line)
    }

    /// [`Self::from_data`] without the check that ties a column to the others.
    ///
    /// It is there to show what that check prevents: columns accepted this way can decode to
    /// different blobs for different readers.
    pub fn from_data_without_fingerprint(
        manifest: &Manifest,
        id: LineId,
        first_half: &[u8],
    ) -> Result<Self> {
        let side = manifest.context().side;
        let root = manifest.root(id)?;
        let used_bytes = match id {
            LineId::Row(_) => side.half_line_bytes(),
            LineId::Column(_) => manifest.layout().column_bytes(),
        };
        let (length, half_bytes) = (first_half.len(), side.half_line_bytes());
        if id.axis() == Axis::Row || length > half_bytes || !length.is_multiple_of(CELL_BYTES) {
            expect_length(first_half, half_bytes)?;
        }
        // A builder can sign pieces for fewer rows than its manifest has.
        if length < used_bytes {
            let padded = [first_half, &vec![0; used_bytes - length]].concat();
            return Self::from_data_without_fingerprint(manifest, id, &padded);
        }
        let (used, unused) = first_half.split_at(used_bytes);
        let (key, is_tidy) = ((manifest.commitment().lines_root, id), is_zero(unused));
        if let Some(body) =
            memo::line::<Body>(key).filter(|body| is_tidy && body.prefix(used_bytes) == used)
        {
            return Ok(Self { id, side, body });
        }
        let body =
            Body::of_data(side, manifest.cell_domain(), if is_tidy { used } else { first_half });
        let line = Self { id, side, body: Arc::new(body) };
        if line.root() != root {
            return Err(Error::WrongRoot);
        }
        if !is_tidy {
            return Err(Error::DataInUnusedRows);
        }
        memo::keep_line(key, &line.body);
        Ok(line)
    }

    /// Decodes a line from any half of its cells, and checks it as [`Self::from_data`] does.
    pub fn rebuild<'a>(
        manifest: &Manifest,
        id: LineId,
        cells: impl IntoIterator<Item = (u16, &'a [u8])>,
    ) -> Result<Self> {
        let (root, side) = (manifest.root(id)?, manifest.context().side);
        if id.axis() == Axis::Column {
            return Self::from_data(manifest, id, &decode_line(side.half(), side.get(), cells)?);
        }
        let data = decode_row(side, cells)?;
        let cells = code::encode(side.data_columns(), CELL_BYTES, &data, 0..side.columns());
        Some(Self::unchecked(manifest, id, &cells))
            .filter(|row| row.root() == root)
            .ok_or(Error::WrongRoot)
    }

    pub(crate) fn unchecked(manifest: &Manifest, id: LineId, cells: &[u8]) -> Self {
        let side = manifest.context().side;
        let body = if id.axis() == Axis::Row { Body::of_row } else { Body::of_cells };
        Self { id, side, body: Arc::new(body(side, manifest.cell_domain(), cells)) }
    }

    /// Which line this is.
    pub fn id(&self) -> LineId {
        self.id
    }

    /// One cell.
    ///
    /// # Panics
    /// If `index` is not below the grid's side.
    pub fn cell(&self, index: u16) -> &[u8] {
        self.body.cell(index.into())
    }

    /// A copy of one cell. A nearly empty column works that out, where [`Self::cell`] makes all its parity.
    ///
    /// # Panics
    /// If `index` is not below the grid's side.
    pub fn copy_cell(&self, index: u16) -> Vec<u8> {
        let (index, mut cell) = (usize::from(index), Vec::with_capacity(CELL_BYTES));
        self.body.append_cells(index..index + 1, &mut cell);
        cell
    }

    /// The first half of the cells, which determines the rest.
    pub fn data(&self) -> &[u8] {
        self.prefix(self.side.half_line_bytes())
    }

    /// The first so many `bytes` of the cells. A column has those of the blob's rows at no cost.
    ///
    /// # Panics
    /// If its first half is shorter.
    pub fn prefix(&self, bytes: usize) -> &[u8] {
        self.body.prefix(bytes)
    }

    /// The root of the line's tree.
    pub fn root(&self) -> Hash {
        self.body.root()
    }

    pub(crate) fn tree(&self) -> &LineTree {
        self.body.tree()
    }

    /// One cell or an aligned pair, then its path, for [`Manifest::verify`]. Empty unless
    /// [`Side::is_provable`].
    pub fn prove(&self, first: u16, count: u16) -> Vec<u8> {
        if !self.side.is_provable(first, count) {
            return Vec::new();
        }
        let mut proven = Vec::with_capacity(self.side.proven_cells_bytes(count));
        let (first, count) = (usize::from(first), usize::from(count));
        self.body.append_cells(first..first + count, &mut proven);
        self.body.append_path(first, count, &mut proven);
        proven
    }
}

impl fmt::Debug for Line {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Line").field("id", &self.id).finish_non_exhaustive()
    }
}

/// Rebuilds the blob from any half of the columns that passed under `manifest`. Rows are ignored.
pub fn rebuild_blob<'a>(
    manifest: &Manifest,
    columns: impl IntoIterator<Item = &'a Line>,
) -> Result<Vec<u8>> {
    let (side, layout) = (manifest.context().side, manifest.layout());
    let columns: Vec<&Line> =
        columns.into_iter().filter(|line| matches!(line.id(), LineId::Column(_))).collect();
    for column in &columns {
        if manifest.root(column.id())? != column.root() {
            return Err(Error::WrongRoot);
        }
    }
    let mut blob = vec![0; side.data_columns() * layout.column_bytes()];
    for row in 0..layout.used_rows() {
        let cells = columns.iter().map(|column| (column.id().index(), column.cell(row as u16)));
        let data = decode_row(side, cells)?;
        let targets = blob.chunks_exact_mut(layout.column_bytes());
        for (column, cell) in targets.zip(data.chunks_exact(CELL_BYTES)) {
            column[row * CELL_BYTES..][..CELL_BYTES].copy_from_slice(cell);
        }
    }
    blob.truncate(layout.length());
    Ok(blob)
}

/// Works out the columns that are not among `columns`, which must be half of those that passed
/// under `manifest`. Any that the builder has committed to wrongly are left out.
pub fn other_columns<'a>(
    manifest: &Manifest,
    columns: impl IntoIterator<Item = &'a Line>,
) -> Result<Vec<Line>> {
    let (side, columns) = (manifest.context().side, Vec::from_iter(columns));
    let all = (0..side.columns() as u16).map(|index| LineId::new(Axis::Column, index));
    let lacking = all.filter(|&id| columns.iter().all(|column| column.id() != id));
    let mut halves: Vec<_> = lacking.map(|id| (id, Vec::new())).collect();
    for row in 0..manifest.layout().used_rows() as u16 {
        let cells = columns.iter().map(|column| (column.id().index(), column.cell(row)));
        let cells = code::encode(
            side.data_columns(),
            CELL_BYTES,
            &decode_row(side, cells)?,
            0..side.columns(),
        );
        for (id, half) in &mut halves {
            half.extend_from_slice(&cells[usize::from(id.index()) * CELL_BYTES..][..CELL_BYTES]);
        }
    }
    let passing =
        halves.into_iter().filter_map(|(id, used)| Line::from_data(manifest, id, &used).ok());
    Ok(passing.collect())
}

fn decode_row<'a>(side: Side, cells: impl IntoIterator<Item = (u16, &'a [u8])>) -> Result<Vec<u8>> {
    decode_line(side.data_columns(), side.columns(), cells)
}

/// The data of a line of this `length`, from any `needed` of its cells.
fn decode_line<'a>(
    needed: usize,
    length: usize,
    cells: impl IntoIterator<Item = (u16, &'a [u8])>,
) -> Result<Vec<u8>> {
    let cells: Vec<_> = cells.into_iter().map(|(index, cell)| (usize::from(index), cell)).collect();
    if cells.iter().any(|&(index, _)| index >= length) {
        return Err(Error::OutOfRange);
    }
    code::decode(needed, CELL_BYTES, cells)
}
