//! The part of each slot in which the archive leaves the link and the disk to the live slot.

use larkspur_wire::{SlotInfo, Time};
use rand::RngExt;

use super::inventory::{Entry, Inventory};
use crate::endpoint::Env;
use crate::tuning::archive::{
    OUTSIDER_QUIET_MAX, QUIET_LEAD, REPAIR_TIME_MIN, completion_spread, quiet_span,
};

/// When the repair of a slot may begin: at the end of its quiet time, but not before its deadline.
pub(super) fn repairs_from(info: &SlotInfo) -> Time {
    info.deadline().max(info.start - QUIET_LEAD + quiet_span(info.timing))
}

/// When to begin it: after a random delay, so that ten thousand nodes do not all ask for their rows at once.
pub(super) fn first_repair_at(env: &mut Env, info: &SlotInfo) -> Time {
    repairs_from(info) + completion_spread(info.timing).mul_f64(env.rng.random())
}

/// Until when the fetch of a slot's row goes on although the next slot's quiet time has begun. That happens
/// only where the deadline is near the slot's end.
pub(super) fn row_has_until(info: &SlotInfo) -> Time {
    repairs_from(info) + REPAIR_TIME_MIN
}

/// The first time from `now` on in this slot at which no node keeps quiet, whatever its deadline is.
pub(super) fn last_call(info: &SlotInfo, now: Time) -> Option<Time> {
    let next_quiet = info.end() - QUIET_LEAD;
    (now < next_quiet).then(|| now.max(next_quiet - REPAIR_TIME_MIN))
}

impl Inventory {
    /// The latest slot that has started, or is about to.
    pub fn current(&self, now: Time) -> Option<&Entry> {
        self.entries.values().rev().find(|entry| entry.info.start - QUIET_LEAD <= now)
    }

    /// When the live slot ends, if there is one now. Until then the archive keeps *quiet*: it
    /// pauses its repairs and reads nothing back, so as to leave the link and the disk to the live
    /// slot. Where the deadline is late, only a member keeps quiet for long, and every slot leaves
    /// some time for repairs.
    pub fn quiet_until(&self, now: Time) -> Option<Time> {
        let Entry { info, is_member, .. } = self.current(now)?;
        let end = info.start - QUIET_LEAD + quiet_span(info.timing);
        let end = if *is_member { end } else { end.min(info.start + OUTSIDER_QUIET_MAX) };
        Some(end).filter(|&end| now < end)
    }

    /// Whether a validator may be told now that the node lacks lines of `slot`. A small network denies slots that
    /// are over in the quiet time too. Its nodes take silence for a cut, and the asker's quiet time may be shorter.
    pub fn may_deny(&self, now: Time, slot: u64) -> bool {
        self.quiet_until(now).is_none()
            || self.entries.get(&slot).is_some_and(|it| it.is_band_a_blob && it.info.end() <= now)
    }

    /// When the next quiet time begins, if its slot has been announced.
    pub fn next_quiet(&self, now: Time) -> Option<Time> {
        let starts = self.entries.values().rev().map(|entry| entry.info.start - QUIET_LEAD);
        starts.take_while(|&start| now < start).last()
    }
}
