//! The size of a grid, and the names of its lines and cells.

use crate::error::{Error, Result};
use crate::hash::Hash;

/// The size of every cell.
pub const CELL_BYTES: usize = 512;

/// The most cells under one of a manifest's nodes. A longer column has a node there for each such
/// *segment*, so that a pair of cells with its path fits a datagram at any height.
pub(crate) const SEGMENT_CELLS: usize = 1024;

/// The most rows that a blob may use. The field has too few strands for more.
pub const DATA_ROWS_MAX: usize = 8192;

/// The length of the longest blob at any side.
pub const BLOB_BYTES_MAX: usize = 1 << 30;

/// The number of columns of a network's grids, which is also the least number of rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Side(u16);

impl Side {
    /// The smallest grid, whose square holds 32 KiB.
    pub const MIN: Self = Self(16);
    /// The full grid, whose square holds 32 MiB.
    pub const FULL: Self = Self(512);
    /// The widest grid, whose square holds 128 MiB.
    pub const MAX: Self = Self(1024);

    /// Accepts a power of two from 16 to 1,024.
    pub fn new(side: usize) -> Result<Self> {
        if !side.is_power_of_two() || !(Self::MIN.get()..=Self::MAX.get()).contains(&side) {
            return Err(Error::BadSide(side));
        }
        Ok(Self(side as u16))
    }

    /// The number of columns, and so of cells in a row.
    pub const fn get(self) -> usize {
        self.0 as usize
    }

    /// The number of data columns, and so of cells that determine a row.
    pub const fn half(self) -> usize {
        self.get() / 2
    }

    /// The length of the longest blob whose grid is a square.
    pub const fn capacity_bytes(self) -> usize {
        self.half() * self.half_line_bytes()
    }

    /// The length of the longest blob that any network may allow at this side.
    pub const fn tallest_capacity_bytes(self) -> usize {
        let bytes = DATA_ROWS_MAX * self.half_line_bytes();
        if bytes < BLOB_BYTES_MAX { bytes } else { BLOB_BYTES_MAX }
    }

    /// The grid of every blob of at most [`Self::capacity_bytes`].
    pub const fn square(self) -> Shape {
        Shape { side: self, data_rows: self.0 / 2 }
    }

    /// The rows that a blob of `length` bytes occupies, or that the longest does. It is at least one.
    pub fn used_rows(self, length: usize) -> usize {
        length.clamp(1, self.tallest_capacity_bytes()).div_ceil(self.half_line_bytes())
    }

    pub(crate) const fn half_line_bytes(self) -> usize {
        self.half() * CELL_BYTES
    }
}

pub(crate) fn check_fits(length: usize, capacity: usize) -> Result<()> {
    (length <= capacity).then_some(()).ok_or(Error::BlobTooLong { length, capacity })
}

/// The size of one blob's grid. It has its network's columns, and a height that follows the blob's
/// length, in steps of a square.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Shape {
    side: Side,
    data_rows: u16,
}

impl Shape {
    /// The grid of a blob of `length` bytes, or the tallest if none holds so many.
    pub fn new(side: Side, length: usize) -> Self {
        Self::of_rows(side, side.used_rows(length))
    }

    /// The grid of a blob that uses so many rows, or the tallest if none has so many.
    pub fn of_rows(side: Side, used_rows: usize) -> Self {
        let used_rows = used_rows.clamp(1, side.used_rows(usize::MAX));
        Self { side, data_rows: used_rows.next_multiple_of(side.half()) as u16 }
    }

    /// The number of columns.
    pub const fn side(self) -> Side {
        self.side
    }

    /// The number of rows in the upper half, which determine the others.
    pub const fn data_rows(self) -> usize {
        self.data_rows as usize
    }

    /// The number of rows, and so of cells in a column.
    pub const fn height(self) -> usize {
        2 * self.data_rows()
    }

    /// Whether it has no more rows than columns.
    pub const fn is_square(self) -> bool {
        self.height() == self.side.get()
    }

    /// The number of rows, or of columns.
    pub const fn lines(self, axis: Axis) -> usize {
        match axis {
            Axis::Row => self.height(),
            Axis::Column => self.side.get(),
        }
    }

    /// The number of cells in a row, or in a column.
    pub const fn cells(self, axis: Axis) -> usize {
        match axis {
            Axis::Row => self.side.get(),
            Axis::Column => self.height(),
        }
    }

    /// The number of cells that determine a row, or a column.
    pub const fn half(self, axis: Axis) -> usize {
        self.cells(axis) / 2
    }

    /// The size of the first half of a row, or of a column.
    pub const fn half_bytes(self, axis: Axis) -> usize {
        self.half(axis) * CELL_BYTES
    }

    /// Whether the grid has a cell at `position`.
    pub const fn contains(self, position: Position) -> bool {
        (position.row.0 as usize) < self.height() && position.column.0 < self.side.0
    }

    /// The size of `count` (1 or 2) adjacent cells of a row or a column, with their path to the manifest.
    pub const fn proven_cells_bytes(self, axis: Axis, count: u16) -> usize {
        let levels = self.segment_levels(axis) as usize - (count == 2) as usize;
        count as usize * CELL_BYTES + levels * size_of::<Hash>()
    }

    /// The number of segments in a row, or in a column.
    pub(crate) const fn segments(self, axis: Axis) -> usize {
        self.cells(axis).div_ceil(SEGMENT_CELLS)
    }

    /// The number of levels between a cell's leaf and its segment's node.
    pub(crate) const fn segment_levels(self, axis: Axis) -> u32 {
        let cells = if self.segments(axis) > 1 { SEGMENT_CELLS } else { self.cells(axis) };
        cells.next_power_of_two().ilog2()
    }

    /// Whether `count` cells from `first` on are one cell or an aligned pair, within a row or a column.
    pub const fn is_provable(self, axis: Axis, first: u16, count: u16) -> bool {
        (first as usize) < self.cells(axis)
            && (count == 1 || (count == 2 && first.is_multiple_of(2)))
    }
}

/// A row's index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Row(pub u16);

/// A column's index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Column(pub u16);

/// Where a cell is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position {
    /// The cell's row, and so its index within its column.
    pub row: Row,
    /// The cell's column, and so its index within its row.
    pub column: Column,
}

/// The direction of a line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Axis {
    /// Left to right.
    Row,
    /// Top to bottom.
    Column,
}

/// Names a row or a column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum LineId {
    /// A row.
    Row(Row),
    /// A column.
    Column(Column),
}

impl LineId {
    /// The line with this index along `axis`.
    pub const fn new(axis: Axis, index: u16) -> Self {
        match axis {
            Axis::Row => Self::Row(Row(index)),
            Axis::Column => Self::Column(Column(index)),
        }
    }

    /// Whether this is a row or a column.
    pub const fn axis(self) -> Axis {
        match self {
            Self::Row(_) => Axis::Row,
            Self::Column(_) => Axis::Column,
        }
    }

    /// The line's index among those of its axis.
    pub const fn index(self) -> u16 {
        match self {
            Self::Row(Row(index)) | Self::Column(Column(index)) => index,
        }
    }

    /// The position of this line's cell number `cell`.
    pub const fn position(self, cell: u16) -> Position {
        match self {
            Self::Row(row) => Position { row, column: Column(cell) },
            Self::Column(column) => Position { row: Row(cell), column },
        }
    }
}
