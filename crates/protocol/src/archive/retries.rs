//! What a slot's failed repairs mean: when it is tried again, in which queue, for how long, and when it is lost.
//!
//! Invariant: silence and slowness never count towards a loss. They lengthen the next attempt's timeout.

use std::collections::BTreeMap;
use std::time::Duration;

use larkspur_grid::Axis;
use larkspur_wire::{Time, Validator};

use super::denials::Denials;
use super::inventory::{Entry, Inventory};
use super::quiet::{last_call, repairs_from};
use super::replies::Replies;
use crate::endpoint::Env;
use crate::tuning::archive::{
    AGE_TO_RETRY_MAX, BUSY_TIMEOUT, HANDOVER_TIME, HEADERLESS_SLOTS, MISSES_TO_GIVE_UP, RETRY,
    RETRY_GROWTH, RETRY_MAX, STALL, TIMEOUT_MAX,
};
use crate::tuning::fetch::CREDIT_PER_UNIT;

/// What an attempt has shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Ending {
    /// It has found lines.
    Found,
    /// It had to give way, which shows nothing.
    Interrupted,
    /// Peers that may have the lines were silent or busy.
    Unanswered,
    /// The custodians lack the lines. Holders and the whole blob were not sought.
    Absent,
    /// Nobody who was asked holds the blob either, and it cannot be rebuilt. Or the lines are forged.
    Unreadable,
}

/// The queues of slots that wait for a repair, from the most urgent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Queue {
    /// Slots whose repair has not failed.
    Fresh,
    /// Slots on which peers have been silent.
    Unanswered,
    /// Slots that are probably not to be had, or that nobody is owed.
    Doubtful,
}

/// How a slot's repairs have gone so far.
#[derive(Debug, Default)]
pub(super) struct Retries {
    /// Attempts since something last changed, which set the wait before the next.
    pub attempts: u8,
    /// The attempts that went unanswered, each of which doubles the timeout.
    pub unanswered: u8,
    /// Whether peers have said that they lack the lines, and nothing has changed since.
    is_absent: bool,
    /// How many attempts have found it unreadable although the node's connection was seen to work.
    misses: u8,
    /// [`Inventory::deliveries`] at the latest miss.
    deliveries_at_miss: u64,
    /// Whether an earlier run has counted it as lost.
    pub was_lost: bool,
    /// Whether an earlier run has ended its wait while the chain had yet to decide.
    pub was_denied: bool,
    pub denials: Denials,
    /// The [peers that have yet to answer](super::absentees), each with whether it is back.
    pub absentees: BTreeMap<Validator, bool>,
    /// Whether an attempt has met too much silence to tell a slot without a blob from one that the node has missed.
    pub was_cut_off: bool,
    /// In a large network, whether an attempt has met such silence, and no peer has since spoken of this
    /// slot or a later one.
    pub is_unheard: bool,
    /// Whether its denials have been set aside once.
    pub is_awaited_again: bool,
}

impl Retries {
    pub fn new(deliveries: u64) -> Self {
        Self { deliveries_at_miss: deliveries, ..Self::default() }
    }

    /// Forgets all failures, because the slot has since been accepted, or whole.
    pub fn reset(&mut self) {
        *self = Self::new(self.deliveries_at_miss);
    }

    pub fn has_given_up(&self) -> bool {
        let has_tried_again = self.is_absent || self.unanswered > 0;
        self.misses >= MISSES_TO_GIVE_UP || self.was_lost && has_tried_again
    }
}

impl Entry {
    pub fn queue(&self, now: Time) -> Queue {
        match self.retries {
            _ if self.is_rejected() || self.is_expired => Queue::Doubtful,
            _ if self.header.is_none() && !self.is_pending(now) => Queue::Doubtful,
            Retries { is_absent: true, .. } | Retries { misses: 1.., .. } => Queue::Doubtful,
            Retries { unanswered: 1.., .. } => Queue::Unanswered,
            _ => Queue::Fresh,
        }
    }

    /// How long its next attempt waits for peers that are silent.
    pub fn timeout(&self, now: Time) -> Duration {
        let most = if self.is_pending(now) { TIMEOUT_MAX } else { BUSY_TIMEOUT };
        (STALL * 2u32.saturating_pow(self.retries.unanswered.into())).min(most)
    }

    /// The credit of its next attempt for each unit that it needs. Each failure may be a sign of full queues.
    pub fn credit_per_needed(&self) -> f64 {
        CREDIT_PER_UNIT.powi(1 - i32::from(self.retries.attempts.min(2)))
    }

    /// Whether its next attempt may turn to holders and to the whole blob. If the node never had the lines,
    /// all nodes may lack them, and would crowd out the holder's handover by asking at once.
    pub fn may_seek_blob(&self, now: Time) -> bool {
        let is_time = self.may_have_lost || now >= self.info.start + HANDOVER_TIME;
        // A node that holds a blob as its own band makes no offers, so its peers must find it.
        let is_wanted = match self.is_band_a_blob {
            true => self.header.is_some(),
            false => self.accepted().is_some() && is_time,
        };
        is_wanted && !self.is_expired && self.lacks_a_sound_line()
    }

    /// Makes the next attempt soon, because something has changed.
    pub fn retry_soon(&mut self, now: Time) {
        self.due_at = self.due_at.min(now.max(repairs_from(&self.info)));
        self.retries.attempts = 0;
    }

    /// The wait for the next attempt. A slot that never had a blob gets only a handful in its hour.
    fn wait(&self, now: Time, is_doubted_expiry: bool) -> Duration {
        let (slot, age) = (self.info.timing.slot(), now.since(self.info.start));
        let may_exist = self.header.is_some() || age < HEADERLESS_SLOTS * slot;
        let most = match () {
            _ if self.is_pending(now) || is_doubted_expiry => slot,
            _ if self.is_expired => Duration::MAX,
            _ if self.accepted().is_some() || self.is_lost(now) => RETRY_MAX,
            _ if may_exist && !self.retries.is_absent => slot.max(age / AGE_TO_RETRY_MAX),
            _ => Duration::MAX,
        };
        (RETRY * RETRY_GROWTH.saturating_pow(self.retries.attempts.into())).min(most)
    }
}

impl Inventory {
    /// Notes that a repair of `slot` has asked peers, and has run to its end without a line.
    pub fn found_nothing(&mut self, now: Time, slot: u64) {
        let entry = self.entries.get(&slot).filter(|entry| entry.retries.attempts > 0);
        let ended_at = entry.map(|entry| entry.info.live_until().min(now));
        self.lacking_since = self.lacking_since.max(ended_at);
    }

    /// Notes the end of a repair, and puts off the next.
    ///
    /// Those who said "absent" may be the colluders, who alone are in the view of a node that is cut off.
    /// So an attempt counts as a miss only if peers have delivered something else since the last miss.
    pub fn attempted(&mut self, env: &Env, slot: u64, ending: Ending, replies: &Replies) {
        let now = env.now();
        self.learn_expiry(env, slot, ending, replies);
        let is_doubted_expiry = self.doubted_expiry(now) == Some(slot);
        let folder = (self.folder_since, self.is_before_launch(slot));
        let Some(entry) = self.entries.get_mut(&slot) else { return };
        // Holders are sought only for what the chain has accepted, and can be had.
        let has_other_ways = entry.accepted().is_some() && entry.lacks_a_sound_line();
        let was_denied = entry.retries.denials.are_enough();
        let had_met_silence =
            entry.retries.unanswered > 0 || was_denied && !entry.retries.absentees.is_empty();
        match ending {
            Ending::Interrupted => {}
            Ending::Found => {
                let retries = &mut entry.retries;
                (retries.denials, retries.was_lost, retries.is_unheard) = Default::default();
            }
            _ => entry.count_denials(env, folder, ending, replies),
        }
        let retries = &mut entry.retries;
        if retries.is_unheard {
            self.unheard_from = Some(self.unheard_from.map_or(slot, |first| first.min(slot)));
        }
        let have_come = ending == Ending::Found && (entry.may_have_lost || retries.was_cut_off);
        let are_peers_back =
            had_met_silence && (have_come || !was_denied && retries.denials.are_enough());
        let has_silent_keeper = entry.is_band_a_blob
            && has_other_ways
            && !retries.denials.are_from_all(&entry.info.validators);
        match ending {
            Ending::Interrupted => {}
            Ending::Found => (retries.is_absent, retries.misses) = (false, 0),
            Ending::Unanswered => {
                (retries.is_absent, retries.unanswered) =
                    (false, retries.unanswered.saturating_add(1));
            }
            Ending::Absent if has_other_ways => retries.is_absent = true,
            Ending::Unreadable if has_silent_keeper => retries.is_absent = true,
            Ending::Absent | Ending::Unreadable => {
                retries.is_absent = true;
                if retries.deliveries_at_miss < self.deliveries {
                    retries.misses = retries.misses.saturating_add(1);
                    retries.deliveries_at_miss = self.deliveries;
                }
            }
        }
        entry.due_at = now + entry.wait(now, is_doubted_expiry);
        // Peers with a later deadline deny nothing for longer, which must not look like a cut.
        if entry.retries.was_cut_off
            && !entry.retries.denials.are_enough()
            && entry.header.is_none()
            && let Some(at) = last_call(&entry.info, now)
        {
            entry.due_at = entry.due_at.min(at);
        }
        entry.retries.attempts = entry.retries.attempts.saturating_add(1);
        if are_peers_back {
            self.peers_are_back(now, have_come);
        }
    }

    /// Brings forward the repair of the slots just before `slot` that have no line along `axis`.
    /// Lines of `slot` have just come, so the node may have been cut off, and is now back.
    pub fn retry_gap_before(&mut self, now: Time, slot: u64, axis: Axis) {
        let earlier = self.entries.range_mut(..slot).rev().map(|(_, entry)| entry);
        let gap = earlier.take_while(|entry| !entry.holding(axis).may_have_any());
        gap.for_each(|entry| entry.retry_soon(now));
    }

    /// Tries again for every slot.
    pub fn retry_all(&mut self, now: Time) {
        self.entries.values_mut().for_each(|entry| entry.retry_soon(now));
    }
}
