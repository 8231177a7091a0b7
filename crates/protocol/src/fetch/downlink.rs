//! Pacing requests so that their answers fill the downlink, and do not overflow it.
//!
//! Time on the link is reserved when a request is made.
//! Reservations that nothing came for are handed back, or loss and useless peers would leave part
//! of the link idle.

use larkspur_grid::{Axis, CELL_BYTES, Shape};
use larkspur_wire::{HEADERS_BYTES, Time};

use super::Goal;
use crate::endpoint::Pacer;
use crate::tuning::fetch::UNRESERVED_UNITS_MAX;

/// What surrounds a pair of cells and its path in a packet to a reader.
const UNIT_OVERHEAD_BYTES: usize = HEADERS_BYTES + 12;

/// The part of the downlink that one fetch has reserved for answers.
#[derive(Debug)]
pub(super) struct DownlinkWindow {
    pacer: Pacer,
    /// The size of the grid, as far as it is known.
    pub shape: Shape,
    /// The size of the units that were reserved last.
    unit_bytes: usize,
    /// The units that were reserved, less the datagrams that have come.
    reserved_units: isize,
}

impl DownlinkWindow {
    pub fn new(shape: Shape, bits_per_s: u64) -> Self {
        Self { pacer: Pacer::new(bits_per_s), shape, unit_bytes: 0, reserved_units: 0 }
    }

    pub fn set_rate(&mut self, bits_per_s: u64) {
        self.pacer.set_rate(bits_per_s);
    }

    pub fn has_room(&mut self, now: Time) -> bool {
        self.pacer.is_ready(now)
    }

    /// When the link will have room again, or `None` if it has room now.
    pub fn wake_at(&mut self, now: Time) -> Option<Time> {
        (!self.has_room(now)).then(|| self.pacer.wake_at())
    }

    /// Reserves time on the link for so many `units` of `goal`.
    pub fn reserve(&mut self, now: Time, goal: Goal, units: usize) {
        let pair_bytes = match goal {
            Goal::Bare(_) => 2 * CELL_BYTES,
            _ => self.shape.proven_cells_bytes(Axis::Column, 2),
        };
        self.unit_bytes = pair_bytes + UNIT_OVERHEAD_BYTES;
        self.reserved_units += units as isize;
        self.pacer.sent(now, units * self.unit_bytes);
    }

    /// Counts a datagram, good or bad. One that was not reserved holds back no request, or anybody
    /// could stop a fetch with junk.
    pub fn arrived(&mut self) {
        self.reserved_units -= 1;
    }

    /// Hands back whatever is reserved beyond the units that are still owed.
    pub fn settle(&mut self, owed_units: usize) {
        let idle_units = self.reserved_units - owed_units as isize;
        self.pacer.refund(idle_units.max(0) as usize * self.unit_bytes);
        self.reserved_units = owed_units as isize + idle_units.clamp(-UNRESERVED_UNITS_MAX, 0);
    }
}
