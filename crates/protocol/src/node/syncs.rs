//! Times the syncs of the verdict log for all live slots, and keeps the record of how they went.
//!
//! A timed sync takes the log's thread, so a verdict that comes meanwhile waits for two. Where slots
//! overlap, the moments at which one slot wants the disk timed can be those at which an earlier one gives up.
//!
//! Invariant: no sync is timed for one slot while the verdict of an earlier one is about to be due.

use std::time::Duration;

use larkspur_wire::Time;

use crate::endpoint::Env;
use crate::machine::DiskRequest;
use crate::tuning::sampling::{QUICK_SYNC, QUICK_SYNCS_AFTER_STALL, QUICK_SYNCS_MIN};

/// The record of one process's syncs, and the timing that is due next.
pub(super) struct Syncs {
    /// How many more quick syncs it takes to make a long record.
    lacking: u32,
    has_stalled: bool,
    /// The earliest slot that waits for a timing.
    wanted_for: Option<u64>,
    /// When to time one more sync for the sake of the record, and for which slot.
    probe: Option<(Time, u64)>,
}

impl Default for Syncs {
    fn default() -> Self {
        Self { lacking: QUICK_SYNCS_MIN, has_stalled: false, wanted_for: None, probe: None }
    }
}

impl Syncs {
    /// Whether the disk has a long record of quick syncs.
    pub fn are_quick(&self) -> bool {
        self.lacking == 0
    }

    /// Adds a `sync` to the record: one that was timed, or a verdict's whole way to the disk and back.
    pub fn record(&mut self, sync: Duration) {
        let is_stall = sync > QUICK_SYNC;
        self.has_stalled |= is_stall;
        self.lacking =
            if is_stall { QUICK_SYNCS_AFTER_STALL } else { self.lacking.saturating_sub(1) };
    }

    /// Has another sync timed soon, if `slot` could use a long record and only its length is lacking.
    /// A new process thus has one within half of a notice. After a stall it must wait for the usual syncs.
    pub fn extend_for(&mut self, env: &Env, slot: Option<u64>) {
        let at = env.now() + env.timing().notice() / (2 * QUICK_SYNCS_MIN);
        self.probe = slot.filter(|_| !self.are_quick() && !self.has_stalled).map(|slot| (at, slot));
    }

    /// Notes that `slot` wants a sync timed.
    pub fn want(&mut self, slot: u64) {
        self.wanted_for = Some(self.wanted_for.map_or(slot, |other| other.min(slot)));
    }

    /// Has a sync timed if one is wanted, unless an earlier slot `needs_log` for its verdict.
    pub fn advance(&mut self, env: &mut Env, needs_log: Option<u64>) {
        if let Some((_, slot)) = self.probe.take_if(|(at, _)| *at <= env.now()) {
            self.want(slot);
        }
        if self.wanted_for.take_if(|slot| needs_log.is_none_or(|other| other >= *slot)).is_some() {
            env.use_disk(DiskRequest::PrepareVerdict);
        }
    }

    /// When [`Self::advance`] is next due by the clock.
    pub fn wake_at(&self) -> Option<Time> {
        self.probe.map(|(at, _)| at)
    }
}
