//! The size of a grid, and the names of its lines and cells.

use crate::error::{Error, Result};
use crate::hash::Hash;

/// The size of every cell.
pub const CELL_BYTES: usize = 512;

/// The number of cells in a line of the extended grid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Side(u16);

impl Side {
    /// The smallest grid, which holds 32 KiB.
    pub const MIN: Self = Self(16);
    /// The full grid, which holds 32 MiB.
    pub const FULL: Self = Self(512);
    /// The largest grid, which holds 128 MiB.
    pub const MAX: Self = Self(1024);

    /// Accepts a power of two from 16 to 1,024.
    pub fn new(side: usize) -> Result<Self> {
        if !side.is_power_of_two() || !(Self::MIN.get()..=8 * Self::MAX.get()).contains(&side) {
            return Err(Error::BadSide(side));
        }
        Ok(Self(side as u16))
    }

    /// The number of cells in a line.
    pub const fn get(self) -> usize {
        self.0 as usize
    }

    /// The number of cells that determine a line.
    pub const fn half(self) -> usize {
        self.get() / 2
    }

    /// The length of the longest blob.
    pub fn capacity_bytes(self) -> usize {
        self.data_columns() * self.half_line_bytes()
    }

    /// The rows that a blob of `length` bytes occupies: at least one, at most half of the side.
    pub fn used_rows(self, length: usize) -> usize {
        length.div_ceil(self.data_columns() * CELL_BYTES).clamp(1, self.half())
    }

    /// The size of `count` (1 or 2) adjacent cells with their path to a line's root.
    pub const fn proven_cells_bytes(self, count: u16) -> usize {
        let levels = self.0.ilog2() as usize - (count == 2) as usize;
        count as usize * CELL_BYTES + levels * size_of::<Hash>()
    }

    /// Whether `count` cells from `first` on are one cell or an aligned pair, within a line.
    pub const fn is_provable(self, first: u16, count: u16) -> bool {
        first < self.0 && (count == 1 || (count == 2 && first.is_multiple_of(2)))
    }

    pub(crate) const fn half_line_bytes(self) -> usize {
        self.half() * CELL_BYTES
    }

    pub(crate) fn check_fits(self, length: usize) -> Result<()> {
        if length > self.capacity_bytes() {
            return Err(Error::BlobTooLong { length, capacity: self.capacity_bytes() });
        }
        Ok(())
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
