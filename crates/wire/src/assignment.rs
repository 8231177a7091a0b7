//! Who keeps which lines.
//!
//! A hash of node ID, slot and prior-block randomness gives each node one row and one band of
//! adjacent columns. Anyone can work out anyone's lines from an ID, so there is no list to agree on.
//!
//! The width of a column band follows the size of the network ([`column_bands`]): the fewer the
//! validators, the more columns each keeps, so that a band has about as many custodians at every
//! size. A band of any width travels as *lanes* of four columns, because that is what fills a
//! datagram.
//!
//! Invariant: the number of bands along an axis is a power of two, and a column band is a whole
//! number of lanes.
//!
//! Assigning custody by a hash follows PANDAS (Pigaglio and others, Middleware 2025).

use std::ops::Range;

use larkspur_grid::{Axis, Context, LineId, Side};

use crate::identity::{PublicKey, digest};
use crate::limits::lane_width;

/// The number of column bands in a slot with so many `validators`: the largest power of two that
/// leaves each band `custodians` of them on average, up to one band for each lane.
///
/// A network too small for two such bands has one, and every node then keeps the whole blob.
pub fn column_bands(side: Side, validators: u32, custodians: u32) -> u16 {
    let lanes = side.columns() as u32 / u32::from(lane_width(side));
    1 << (validators / custodians.max(1)).clamp(1, lanes).ilog2()
}

/// How many lanes the builder's strands are cut into for sending, in the slot of `context`. They
/// are numbered from zero. That is all of the grid's lanes, unless there is only one band.
pub fn lanes_sent(context: &Context) -> usize {
    usize::from(context.bands) * Band::new(context, Axis::Column, 0).lanes().len()
}

/// One row, or some adjacent columns, that share their custodians.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Band {
    /// Rows or columns.
    pub axis: Axis,
    /// Its place among the bands of that axis.
    pub index: u16,
    /// How many lines it has.
    pub width: u16,
    /// Whether it is the only band of its axis, and so has every line.
    pub is_only: bool,
    /// How many columns a lane of its grid has.
    pub lane_width: u16,
}

impl Band {
    /// The band with this `index` along `axis`, in the slot of `context`.
    pub fn new(context: &Context, axis: Axis, index: u16) -> Self {
        Self {
            axis,
            index,
            width: Self::width(context, axis),
            lane_width: lane_width(context.side),
            is_only: Self::count(context, axis) == 1,
        }
    }

    /// How many bands `axis` has.
    ///
    /// A row band is always a single row, however small the network is. Safety rests on the
    /// columns, and rows only offer a second way to get a cell.
    pub fn count(context: &Context, axis: Axis) -> u16 {
        match axis {
            Axis::Row => context.side.get() as u16,
            Axis::Column => context.bands,
        }
    }

    /// How many lines a band of `axis` has.
    pub fn width(context: &Context, axis: Axis) -> u16 {
        if axis == Axis::Row { 1 } else { context.side.columns() as u16 / context.bands }
    }

    /// All bands of `axis`.
    pub fn all(context: &Context, axis: Axis) -> impl Iterator<Item = Band> + use<> {
        let first = Self::new(context, axis, 0);
        (0..Self::count(context, axis)).map(move |index| Band { index, ..first })
    }

    /// The band that holds `line`.
    pub fn of_line(context: &Context, line: LineId) -> Self {
        Self::new(context, line.axis(), line.index() / Self::width(context, line.axis()))
    }

    /// The column band that `lane` is part of.
    pub fn of_lane(context: &Context, lane: u16) -> Self {
        Self::of_line(
            context,
            LineId::new(Axis::Column, u16::from(lane) * lane_width(context.side)),
        )
    }

    /// The band of `axis` that `node` keeps in the slot of `context`.
    pub fn assigned(context: &Context, node: &PublicKey, axis: Axis) -> Self {
        let [row, column] = Self::both_assigned(context, node);
        if axis == Axis::Row { row } else { column }
    }

    /// The row band and the column band that `node` keeps.
    pub fn both_assigned(context: &Context, node: &PublicKey) -> [Self; 2] {
        let parts: [&[u8]; 3] = [&node.0, &context.slot.to_le_bytes(), &context.randomness];
        let hash = digest("larkspur assignment v1", &parts);
        [(Axis::Row, 0), (Axis::Column, 2)].map(|(axis, offset)| {
            // Band counts are powers of two, so the remainder is unbiased.
            let draw = u16::from_le_bytes([hash[offset], hash[offset + 1]]);
            Self::new(context, axis, draw % Self::count(context, axis))
        })
    }

    /// Its lines, in order.
    pub fn lines(self) -> impl Iterator<Item = LineId> + Clone {
        let first = self.index * self.width;
        (first..first + self.width).map(move |index| LineId::new(self.axis, index))
    }

    /// Whether `line` is one of its lines.
    pub fn contains(self, line: LineId) -> bool {
        line.axis() == self.axis && line.index() / self.width == self.index
    }

    /// The lanes in which a column band travels, in order. Each strand has a piece for each of
    /// them.
    ///
    /// If there is only one band, the lanes of the parity columns are left out: its custodians have
    /// the whole blob, and compute those columns themselves.
    pub fn lanes(self) -> Range<u16> {
        debug_assert!(self.axis == Axis::Column && self.width.is_multiple_of(self.lane_width));
        let count = if self.is_only { self.width / 2 } else { self.width } / self.lane_width;
        self.index * count..(self.index + 1) * count
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::BAND_CUSTODIANS;

    fn bands(side: usize, validators: u32) -> u16 {
        column_bands(Side::new(side).unwrap(), validators, BAND_CUSTODIANS)
    }

    #[test]
    fn bands_widen_as_the_network_shrinks_and_a_scaled_down_network_keeps_their_width() {
        let sizes = [1, 127, 128, 300, 1000, 8191, 8192, 10_000, 1_000_000];
        assert_eq!(
            sizes.map(|validators| bands(512, validators)),
            [1, 1, 2, 4, 8, 64, 128, 128, 128]
        );
        for side in [16, 32, 64, 128, 256] {
            assert_eq!(usize::from(bands(side, 10_000 * side as u32 / 512)), side / 4);
        }
    }

    /// Promise 5 fails if more than half of the bands have no honest custodian that stays up.
    #[test]
    fn at_every_size_the_honest_custodians_all_but_certainly_hold_half_of_the_bands() {
        for validators in 128..20_000 {
            let (bands, honest) = (bands(512, validators), (0.35 * f64::from(validators)).floor());
            let kept = f64::from(bands / 2 - 1) / f64::from(bands);
            // There are fewer than 2^bands choices of the bands into which they must all fall.
            let log10_chance = f64::from(bands) * 2_f64.log10() + honest * kept.log10();
            assert!(log10_chance < -50.0, "10^{log10_chance} with {validators} validators");
        }
    }
}
