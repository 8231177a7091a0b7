//! A whole row or column with its Merkle tree: what a custodian keeps, and proves cells from.

use std::fmt;
use std::sync::Arc;

use crate::code;
use crate::commitment::Commitment;
use crate::error::{Error, Result, expect_length};
use crate::geometry::{Axis, CELL_BYTES, LineId, Shape};
use crate::hash::Hash;
use crate::line_body::{Body, is_zero};
use crate::manifest::Manifest;
use crate::memo;
use crate::tree::LineTree;

/// All the cells of one line, which match its committed root.
#[derive(Clone)]
pub struct Line {
    id: LineId,
    shape: Shape,
    body: Arc<Body>,
}

/// A root stands for all of its line's cells.
impl PartialEq for Line {
    fn eq(&self, other: &Self) -> bool {
        (self.id, self.shape, self.root()) == (other.id, other.shape, other.root())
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
        let (shape, root) = (manifest.shape(), manifest.root(id)?);
        let (length, half_bytes) = (first_half.len(), shape.half_bytes(id.axis()));
        let used_bytes = match id {
            LineId::Row(_) => half_bytes,
            LineId::Column(_) => manifest.layout().column_bytes(),
        };
        if id.axis() == Axis::Row || length > half_bytes || !length.is_multiple_of(CELL_BYTES) {
            expect_length(first_half, half_bytes)?;
        }
        // A builder can sign pieces for fewer rows than its manifest has.
        if length < used_bytes {
            let padded = [first_half, &vec![0; used_bytes - length]].concat();
            return Self::from_data_without_fingerprint(manifest, id, &padded);
        }
        let (used, unused) = first_half.split_at(used_bytes);
        let (key, is_tidy) = ((manifest.commitment().lines_root, Some(id)), is_zero(unused));
        if let Some(body) =
            memo::line::<Body>(key).filter(|body| is_tidy && body.prefix(used_bytes) == used)
        {
            return Ok(Self { id, shape, body });
        }
        let data = if is_tidy { used } else { first_half };
        let body = Body::of_data(shape.half(id.axis()), manifest.cell_domain(), data);
        let line = Self { id, shape, body: Arc::new(body) };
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
        manifest.root(id)?;
        Self::from_data(manifest, id, &decode_line(manifest.shape().half(id.axis()), cells)?)
    }

    pub(crate) fn unchecked(manifest: &Manifest, id: LineId, cells: &[u8]) -> Self {
        Self {
            id,
            shape: manifest.shape(),
            body: Arc::new(Body::of_cells(manifest.cell_domain(), cells)),
        }
    }

    /// The size of its grid.
    pub fn shape(&self) -> Shape {
        self.shape
    }

    /// Which line this is.
    pub fn id(&self) -> LineId {
        self.id
    }

    /// One cell.
    ///
    /// # Panics
    /// If `index` is beyond the line.
    pub fn cell(&self, index: u16) -> &[u8] {
        self.body.cell(index.into())
    }

    /// A copy of one cell. A line that has seldom been asked works that out, where [`Self::cell`] makes all its parity.
    ///
    /// # Panics
    /// If `index` is beyond the line.
    pub fn copy_cell(&self, index: u16) -> Vec<u8> {
        let (index, mut cell) = (usize::from(index), Vec::with_capacity(CELL_BYTES));
        self.body.append_cells(index..index + 1, &mut cell);
        cell
    }

    /// The first half of the cells, which determines the rest.
    pub fn data(&self) -> &[u8] {
        self.prefix(self.shape.half_bytes(self.id.axis()))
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
    /// [`Shape::is_provable`].
    pub fn prove(&self, first: u16, count: u16) -> Vec<u8> {
        if !self.shape.is_provable(self.id.axis(), first, count) {
            return Vec::new();
        }
        let bytes = self.shape.proven_cells_bytes(self.id.axis(), count);
        let mut proven = Vec::with_capacity(bytes);
        let (first, count) = (usize::from(first), usize::from(count));
        self.body.append_cells(first..first + count, &mut proven);
        self.body.append_path(first, count, &mut proven);
        proven.truncate(bytes);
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
    let mut blob = vec![0; side.half() * layout.column_bytes()];
    for row in 0..layout.used_rows() {
        let cells = columns.iter().map(|column| (column.id().index(), column.cell(row as u16)));
        let data = decode_line(side.half(), cells)?;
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
    let all = (0..side.get() as u16).map(|index| LineId::new(Axis::Column, index));
    let lacking = all.filter(|&id| columns.iter().all(|column| column.id() != id));
    let mut halves: Vec<_> = lacking.map(|id| (id, Vec::new())).collect();
    for row in 0..manifest.layout().used_rows() as u16 {
        let cells = columns.iter().map(|column| (column.id().index(), column.cell(row)));
        let cells =
            code::encode(side.half(), CELL_BYTES, &decode_line(side.half(), cells)?, 0..side.get());
        for (id, half) in &mut halves {
            half.extend_from_slice(&cells[usize::from(id.index()) * CELL_BYTES..][..CELL_BYTES]);
        }
    }
    let passing =
        halves.into_iter().filter_map(|(id, used)| Line::from_data(manifest, id, &used).ok());
    Ok(passing.collect())
}

/// The first half of a line, from any half of its cells.
fn decode_line<'a>(
    half: usize,
    cells: impl IntoIterator<Item = (u16, &'a [u8])>,
) -> Result<Vec<u8>> {
    let cells: Vec<_> = cells.into_iter().map(|(index, cell)| (usize::from(index), cell)).collect();
    if cells.iter().any(|&(index, _)| index >= 2 * half) {
        return Err(Error::OutOfRange);
    }
    code::decode(half, CELL_BYTES, cells)
}
