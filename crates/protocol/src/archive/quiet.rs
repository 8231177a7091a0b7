//! The part of each slot in which the archive leaves the link and the disk to the live slot.

use larkspur_wire::{SlotInfo, Time};
use rand::RngExt;

use crate::endpoint::Env;
use crate::tuning::archive::{QUIET_LEAD, REPAIR_TIME_MIN, completion_spread, quiet_span};

/// When the repair of a slot may begin: at the end of its quiet time, but not before its deadline.
pub(super) fn repairs_from(info: &SlotInfo) -> Time {
    info.deadline().max(info.start - QUIET_LEAD + quiet_span(info.timing))
}

/// When to begin it: after a random delay, so that ten thousand nodes do not all ask for their rows at once.
pub(super) fn first_repair_at(env: &mut Env, info: &SlotInfo) -> Time {
    repairs_from(info) + completion_spread(info.timing).mul_f64(env.rng.random())
}

/// Until when the fetch of a slot's row goes on although the next slot's quiet time has begun. That happens
/// only where the deadline is near the next slot's start, or after it.
pub(super) fn row_has_until(info: &SlotInfo) -> Time {
    repairs_from(info) + REPAIR_TIME_MIN
}

/// The first time from `now` on in this slot at which no node keeps quiet, whatever its deadline is.
pub(super) fn last_call(info: &SlotInfo, now: Time) -> Option<Time> {
    let next_quiet = info.next_start() - QUIET_LEAD;
    (now < next_quiet).then(|| now.max(next_quiet - REPAIR_TIME_MIN))
}
