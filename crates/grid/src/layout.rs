//! Where a blob's bytes lie in the grid.
//!
//! The blob fills the data columns one after another, each down to the last row that it uses. A
//! range of bytes therefore lies in few columns, which matters because a column, unlike a row, can
//! be checked by itself. And a short blob leaves whole rows of zeros, which nobody has to send.

use std::ops::Range;

use crate::code;
use crate::geometry::{CELL_BYTES, Column, Shape, Side};

/// The placement of a blob of some length in a grid of some size.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    side: Side,
    length: usize,
    used_rows: usize,
}

impl Layout {
    /// The layout of `length` bytes, or of as many of them as fit the tallest grid.
    pub fn new(side: Side, length: usize) -> Self {
        let length = length.min(side.tallest_capacity_bytes());
        Self { side, length, used_rows: side.used_rows(length) }
    }

    /// The size of the blob's grid.
    pub fn shape(&self) -> Shape {
        Shape::of_rows(self.side, self.used_rows)
    }

    /// The blob's length in bytes.
    pub fn length(&self) -> usize {
        self.length
    }

    /// The number of rows, from the top, that hold the blob.
    pub fn used_rows(&self) -> usize {
        self.used_rows
    }

    /// The number of bytes at the top of each data column that are the blob's, or padding after it.
    pub fn column_bytes(&self) -> usize {
        self.used_rows * CELL_BYTES
    }

    /// The bytes of the blob that a column starts with. Empty for a column after the blob's end.
    pub fn blob_range(&self, column: Column) -> Range<usize> {
        let start = usize::from(column.0) * self.column_bytes();
        start.min(self.length)..(start + self.column_bytes()).min(self.length)
    }

    /// Widens `bytes` to all of the blob that is in the columns which they touch.
    pub fn whole_columns(&self, bytes: &Range<usize>) -> Range<usize> {
        let size = self.column_bytes();
        bytes.start / size * size..bytes.end.next_multiple_of(size).min(self.length)
    }

    /// The columns that hold `bytes` of the blob, in order, each with the range of its
    /// [`Line::data`](crate::Line::data) to take. Whatever is beyond the blob's end is left out.
    pub fn locate(
        &self,
        bytes: Range<usize>,
    ) -> impl Iterator<Item = (Column, Range<usize>)> + use<> {
        let (size, start, end) = (self.column_bytes(), bytes.start, bytes.end.min(self.length));
        let columns = if start < end { start / size..end.div_ceil(size) } else { 0..0 };
        columns.map(move |column| {
            let base = column * size;
            (Column(column as u16), start.max(base) - base..(end - base).min(size))
        })
    }
}

/// The used rows of each parity column, from those of each of the `data_columns`.
///
/// All of those must be given, in order. Cells that one lacks at its end are zero.
pub fn parity_columns(layout: Layout, data_columns: &[impl AsRef<[u8]>]) -> Vec<Vec<u8>> {
    let half = data_columns.len();
    let mut parity = vec![vec![0; layout.column_bytes()]; half];
    for row in (0..layout.column_bytes()).step_by(CELL_BYTES).map(|at| at..at + CELL_BYTES) {
        let data: Vec<&[u8]> = data_columns
            .iter()
            .map(|column| column.as_ref().get(row.clone()).unwrap_or(&[0; CELL_BYTES]))
            .collect();
        let cells = code::encode(half, CELL_BYTES, &data.concat(), half..2 * half);
        for (column, cell) in parity.iter_mut().zip(cells.chunks_exact(CELL_BYTES)) {
            column[row.clone()].copy_from_slice(cell);
        }
    }
    parity
}
