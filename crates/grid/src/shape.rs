//! A trial's switches for the width of the grid, read from the environment. With none set, the grid is square.
//!
//! The network's `side` is then only the height. See `journal/wide-grid.md`.

use std::sync::LazyLock;

use crate::geometry::Side;

fn read(name: &str) -> Option<usize> {
    Some(std::env::var(name).ok()?.parse().expect("a switch is a whole number"))
}

/// The lanes that determine a row, all lanes, and the columns in a lane.
static SHAPE: LazyLock<Option<[usize; 3]>> = LazyLock::new(|| {
    Some([read("GRID_DATA_LANES")?, read("GRID_LANES")?, read("GRID_LANE_WIDTH")?])
});

impl Side {
    /// The number of columns in a lane.
    pub fn lane_width(self) -> usize {
        SHAPE.map_or(if self <= Self::FULL { 4 } else { 8 }, |[.., width]| width)
    }

    /// The number of cells that determine a row. It is a power of two.
    pub fn data_columns(self) -> usize {
        SHAPE.map_or(self.half(), |[data_lanes, _, width]| data_lanes * width)
    }

    /// The number of cells in a row. It is a multiple of four.
    pub fn columns(self) -> usize {
        SHAPE.map_or(self.get(), |[_, lanes, width]| lanes * width)
    }

    /// What extending so many `bytes` along the rows costs, in bytes that are only doubled.
    pub fn as_doubled(self, bytes: usize) -> usize {
        bytes * self.columns() / (2 * self.data_columns())
    }
}
