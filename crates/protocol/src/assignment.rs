//! Who keeps which lines.
//!
//! A hash of node ID, slot and prior-block randomness gives each node one row band and one column
//! band. Anyone can work out anyone's bands from an ID, so there is no list to agree on.

use larkspur_grid::{Axis, Context, LineId, Side};

use crate::PublicKey;
use crate::identity::digest;
use crate::rival::RIVAL;
use crate::tuning::ROW_BAND_WIDTH;

/// A few adjacent rows, or a few adjacent columns, that share their custodians.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Band {
    /// Rows or columns.
    pub axis: Axis,
    /// Its place among the bands of that axis.
    pub index: u16,
}

impl Band {
    /// How many lines a band of `axis` has.
    pub fn width(axis: Axis) -> u16 {
        match axis {
            Axis::Row => ROW_BAND_WIDTH,
            Axis::Column => RIVAL.width,
        }
    }

    /// How many bands `axis` has.
    pub fn count(side: Side, axis: Axis) -> u16 {
        side.get() as u16 / Self::width(axis)
    }

    /// All bands of `axis`.
    pub fn all(side: Side, axis: Axis) -> impl Iterator<Item = Band> {
        (0..Self::count(side, axis)).map(move |index| Band { axis, index })
    }

    /// The band that holds `line`.
    pub fn of_line(line: LineId) -> Self {
        Self { axis: line.axis(), index: line.index() / Self::width(line.axis()) }
    }

    /// The band of `axis` that `node` keeps in the slot of `context`.
    pub fn assigned(context: &Context, node: &PublicKey, axis: Axis) -> Self {
        let [row, column] = Self::both_assigned(context, node);
        if axis == Axis::Row { row } else { column }
    }

    /// The row band and the column band that `node` keeps.
    pub(crate) fn both_assigned(context: &Context, node: &PublicKey) -> [Self; 2] {
        let parts: [&[u8]; 3] = [&node.0, &context.slot.to_le_bytes(), &context.randomness];
        let hash = digest("larkspur assignment v1", &parts);
        [(Axis::Row, 0), (Axis::Column, 2)].map(|(axis, offset)| {
            // Band counts are powers of two, so the remainder is unbiased.
            let draw = u16::from_le_bytes([hash[offset], hash[offset + 1]]);
            Self { axis, index: draw % Self::count(context.side, axis) }
        })
    }

    /// Its lines, in order.
    pub fn lines(self) -> impl Iterator<Item = LineId> + Clone {
        let width = Self::width(self.axis);
        (0..width).map(move |offset| LineId::new(self.axis, self.index * width + offset))
    }
}
