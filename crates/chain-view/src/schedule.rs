//! The slots and the validator sets that the chain has announced.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use larkspur_wire::{SlotInfo, Time, Timing, ValidatorSet};
use tokio::time::Instant;

/// How far a node's clock may be behind the chain's.
const CLOCK_BEHIND_MAX: Duration = Duration::from_secs(2);

/// The announcements of the custody period, and when the next is due.
#[derive(Debug, Default)]
pub struct Schedule {
    /// The chain's timing.
    pub timing: Timing,
    /// The slots, by number.
    pub slots: BTreeMap<u64, Arc<SlotInfo>>,
    /// The validator sets of the slots in `slots` and of slots to come, by first slot.
    pub sets: BTreeMap<u64, Arc<ValidatorSet>>,
    /// The number after the last slot that was already announced when this run joined the chain.
    pub first_slot_after_join: Option<u64>,
    /// The earliest start of a slot that is yet to be announced. `None` until the chain answers.
    pub next_start_min: Option<Time>,
    /// The same by the monotonic clock, which a step of the system's does not move.
    silent_from: Option<Instant>,
    /// How many announcements in a row have come too early by this machine's clock.
    early_announcements: u32,
    /// When the latest slot was announced, unless that was in the join.
    pub(crate) announced_at: Option<Instant>,
}

impl Schedule {
    /// Whether every slot that has started by `now` is known.
    pub fn is_current(&self, now: Time) -> bool {
        self.next_start_min.is_some_and(|next_start_min| now < next_start_min)
            && self.silent_from.is_none_or(|silent_from| Instant::now() < silent_from)
    }

    /// The time between slots on a chain that keeps them further apart than it must, as it does while
    /// its timing is changed. One long gap is only an outage, so this is the shorter of the last two.
    pub fn pace(&self) -> Duration {
        let starts = Vec::from_iter(self.slots.values().rev().take(3).map(|info| info.start));
        let [last, second, third] = starts[..] else { return self.timing.slot() };
        last.since(second).min(second.since(third)).clamp(self.timing.slot(), Timing::SLOT_MAX)
    }

    /// Whether a slot that is due at that pace has not been announced by `now`. This is for health
    /// only: an answer that needs every slot must go by [`Self::is_current`].
    pub fn is_silent(&self, now: Time) -> bool {
        let slack = self.pace() - self.timing.slot();
        self.next_start_min.is_none_or(|next_start_min| now >= next_start_min + slack)
            || self.silent_from.is_some_and(|silent_from| silent_from.elapsed() > slack)
    }

    /// Whether this machine's clock seems to be so far behind the chain's that verdicts are late.
    pub fn is_clock_behind(&self) -> bool {
        self.early_announcements >= 2
    }

    /// Whether a slot is being decided at `now`, so that all other traffic should wait. Where slots overlap
    /// one always is, so the last second before each start then counts as free, and nothing waits for good.
    pub fn is_deciding(&self, now: Time) -> bool {
        let busy_for = |timing: Timing| timing.deadline() - timing.overlap();
        let mut latest = self.slots.values().rev().take(2);
        latest.any(|info| (info.start..info.start + busy_for(info.timing)).contains(&now))
    }

    /// The validator set of the latest slot, or the first set if no slot has been announced.
    pub fn latest_set(&self) -> Option<&Arc<ValidatorSet>> {
        let latest = self.slots.keys().next_back().and_then(|&slot| self.set_of(slot));
        latest.or(self.sets.values().next())
    }

    /// The first set, from the latest slot's on, whose version of the protocol this program lacks.
    pub fn unknown_set(&self) -> Option<&Arc<ValidatorSet>> {
        let sets = self.sets.range(self.latest_set()?.first_slot()..);
        sets.map(|(_, set)| set).find(|set| !set.is_version_known())
    }

    /// The validator set that the chain has named for `slot`.
    pub fn set_of(&self, slot: u64) -> Option<&Arc<ValidatorSet>> {
        self.sets.range(..=slot).next_back().map(|(_, set)| set)
    }

    /// Takes the `slots` that had been announced when the process joined the chain, at `now`.
    pub(crate) fn join(&mut self, now: Time, slots: &[Arc<SlotInfo>]) {
        (self.next_start_min, self.announced_at) = (None, None);
        if slots.is_empty() {
            self.expect_no_slot_before(now, now + self.timing.notice());
        }
        slots.iter().for_each(|info| self.insert(now, info));
        let after = slots.iter().map(|info| info.slot.saturating_add(1)).max();
        self.first_slot_after_join = Some(after.unwrap_or(0));
    }

    /// Takes an announcement that comes at `now`.
    pub(crate) fn announce(&mut self, now: Time, info: &Arc<SlotInfo>) {
        if self.slots.last_key_value().is_none_or(|(&newest, _)| newest < info.slot) {
            self.announced_at = Some(Instant::now());
            let is_early = info.start.since(now) > info.timing.notice() + CLOCK_BEHIND_MAX;
            self.early_announcements = if is_early { self.early_announcements + 1 } else { 0 };
        }
        self.insert(now, info);
    }

    /// Notes at `now` that no slot which is yet to be announced starts before `start`.
    fn expect_no_slot_before(&mut self, now: Time, start: Time) {
        if self.next_start_min < Some(start) {
            self.next_start_min = Some(start);
            self.silent_from = Instant::now().checked_add(start.since(now));
        }
    }

    fn insert(&mut self, now: Time, info: &Arc<SlotInfo>) {
        self.expect_no_slot_before(now, info.next_start());
        self.sets.insert(info.validators.first_slot(), info.validators.clone());
        self.slots.insert(info.slot, info.clone());
        // A slot is remembered for a little longer than it is served.
        let kept_for = info.timing.custody() + 2 * info.timing.slot();
        while let Some(oldest) = self.slots.first_entry()
            && oldest.get().start + kept_for < info.start
        {
            self.sets = self.sets.split_off(&oldest.remove().validators.first_slot());
        }
    }
}
