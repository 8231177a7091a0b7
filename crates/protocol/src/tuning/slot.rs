//! A live slot as a whole.

use larkspur_wire::{GRACE_PERIOD, Timing};

/// Slots in progress at once: all that the timing makes live together, and one to spare for a wrong clock.
pub fn slots_live_max(timing: Timing) -> usize {
    timing.slots_in(timing.notice() + timing.deadline() + GRACE_PERIOD).max(2) + 1
}

/// Where slots overlap, the share of the uplink in which the archive's requests and answers go before
/// the live slots' bulk. Handovers get as much again. Colluders could otherwise keep the link full for good.
pub const ARCHIVE_SHARE: f64 = 0.05;
/// The datagrams other than "done" that a seeding builder reads from each validator, once its next slot
/// is announced: a greeting, the hellos that prove an address, and the answer to a claim.
pub const SCREENED_GREETINGS_MAX: u8 = 4;
/// The least view with which a builder or a reader goes ahead, as a share of the validators that
/// are honest and up.
pub const VIEW_HONEST_SHARE_MIN: f64 = 0.7;
