//! The terms of a slot's next repair, and what the end of one changes.

use std::time::Duration;

use larkspur_grid::Axis;
use larkspur_wire::{Declined, Time};

use super::entry::Entry;
use super::inventory::Inventory;
use super::quiet::last_call;
use super::replies::{Gist, Replies};
use super::retries::{Ending, Queue};
use super::search::{Deniers, Finding, Stage};
use crate::endpoint::Env;
use crate::tuning::archive::{
    AGE_TO_RETRY_MAX, BUSY_TIMEOUT, HANDOVER_TIME, HEADERLESS_SLOTS, RETRY, RETRY_GROWTH,
    RETRY_MAX, STALL, TIMEOUT_MAX,
};
use crate::tuning::fetch::CREDIT_PER_UNIT;

impl Entry {
    pub fn queue(&self, now: Time) -> Queue {
        let is_doubtful = self.is_rejected() || self.header.is_none();
        match self.is_expired || is_doubtful && !self.is_pending(now) {
            true => Queue::Doubtful,
            false => self.retries.queue(),
        }
    }

    /// How long its next attempt waits for peers that are silent.
    pub fn timeout(&self, now: Time) -> Duration {
        let most = if self.is_sought(now) { TIMEOUT_MAX } else { BUSY_TIMEOUT };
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
            false => self.has_known_blob() && is_time,
        };
        is_wanted && !self.is_expired && self.lacks_a_sound_line()
    }

    /// The wait for the next attempt. A slot that never had a blob gets few in its hour.
    fn wait(&self, now: Time, is_doubted_expiry: bool) -> Duration {
        let (slot, age) = (self.info.timing.slot(), now.since(self.info.start));
        let may_exist = self.header.is_some() || age < HEADERLESS_SLOTS * slot;
        let most = match () {
            _ if self.is_sought(now) || is_doubted_expiry || self.has_absentee_back() => slot,
            _ if self.is_expired => Duration::MAX,
            _ if self.accepted().is_some() || self.is_lost(now) => RETRY_MAX,
            _ if may_exist && !self.retries.is_absent || self.awaits_an_answer() => {
                slot.max(age / AGE_TO_RETRY_MAX)
            }
            _ => Duration::MAX,
        };
        (RETRY * RETRY_GROWTH.saturating_pow(self.retries.attempts.into())).min(most)
    }

    /// Whether the node's lack of this slot's lines is any sign that nobody has them. Its folder has been in
    /// use `since` that time.
    fn would_know(&self, since: Time) -> bool {
        let was_there = !self.may_have_lost || since <= self.announced.start;
        was_there && !self.had_damage || self.accepted().is_none() && self.search == Stage::Closed
    }

    /// What the `replies` to an attempt without a line show. The node's folder has been in use `since` that time.
    fn weigh(&mut self, env: &Env, since: Time, ending: Ending, replies: &Replies) -> Finding {
        let (me, validators) = (env.me().validator, &self.info.validators);
        let (own_answer, is_answered) =
            ((me, self.would_know(since)), ending != Ending::Unanswered);
        let deniers = || replies.deniers().filter(|&(peer, _)| validators.contains(peer));
        let has_witness = !self.is_band_a_blob && deniers().any(|(_, would_know)| would_know);
        if !has_witness || self.asks_everybody() {
            self.deniers.0.extend(deniers().chain([own_answer]));
        }
        let is_denied = has_witness
            || self.deniers.are_all(validators)
            || self.deniers.outweigh_silence(validators, me)
            || is_answered && replies.most_would_know(validators);
        if is_denied {
            let is_plain = is_answered || replies.gist() == Gist::Denial;
            let is_timely = !self.may_have_lost && env.now() < self.info.end();
            let expects_absence = self.is_rejected() || self.is_expired;
            Finding::Denial { is_final: is_timely || expects_absence && is_plain }
        } else if is_answered || replies.gist() == Gist::Mixed {
            Finding::Nothing
        } else {
            Finding::Silence { is_small_network: self.is_band_a_blob }
        }
    }

    /// Whether an attempt with this `ending` has left no way untried.
    fn is_exhausted(&self, ending: Ending) -> bool {
        // Holders are sought only for a blob that is known to exist, and can be had.
        let has_other_ways = self.has_known_blob() && self.lacks_a_sound_line();
        let has_silent_keeper = self.is_band_a_blob && !self.deniers.are_all(&self.info.validators);
        match ending {
            Ending::Absent => !has_other_ways,
            Ending::Unreadable => !(has_other_ways && has_silent_keeper),
            Ending::Found | Ending::Interrupted | Ending::Unanswered => false,
        }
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
    pub fn attempted(&mut self, env: &Env, slot: u64, ending: Ending, replies: &Replies) {
        let now = env.now();
        let is_doubted_expiry = self.doubted_expiry(now) == Some(slot);
        self.learn_expiry(env, slot, ending, replies);
        let Some(entry) = self.entries.get_mut(&slot) else { return };
        let (before, had_met_silence) = (entry.search, entry.retries.unanswered > 0);
        match ending {
            Ending::Interrupted => {}
            Ending::Found => {
                entry.search = before.after(Finding::Line { may_have_lost: entry.may_have_lost });
                entry.deniers = Deniers::default();
            }
            _ => entry.search = before.after(entry.weigh(env, self.folder_since, ending, replies)),
        }
        if entry.search == Stage::Unheard {
            self.unheard_from = Some(self.unheard_from.map_or(slot, |first| first.min(slot)));
        }
        entry.retries.ended(ending);
        if entry.is_exhausted(ending) {
            entry.retries.missed(self.deliveries);
        }
        entry.due_at = now + entry.wait(now, is_doubted_expiry);
        // Peers with a later deadline deny nothing for longer, which must not look like a cut.
        if entry.search == Stage::Missed
            && entry.header.is_none()
            && let Some(at) = last_call(&entry.info, now)
        {
            entry.due_at = entry.due_at.min(at);
        }
        entry.retries.attempts = entry.retries.attempts.saturating_add(1);

        let is_keeper_back = had_met_silence && ending == Ending::Found && entry.may_have_lost;
        if is_keeper_back || had_met_silence && !before.is_denied() && entry.search.is_denied() {
            self.retry_unanswered(now);
        }
        if is_keeper_back {
            self.doubt_expiry_again(now);
        } else {
            self.confirm_expiry(slot, ending, replies);
        }
    }

    /// Seeks again the open slots on which peers were silent, because one such slot has just been answered.
    fn retry_unanswered(&mut self, now: Time) {
        let is_open = |entry: &&mut Entry| {
            entry.needs_repair() && entry.accepted().is_none() && !entry.search.is_denied()
        };
        for entry in self.entries.values_mut().filter(is_open) {
            entry.retries.unanswered = 0;
            entry.retry_soon(now);
        }
    }

    /// Notes that a peer has spoken of `slot`. If repairs of that or earlier slots have met only silence, the
    /// node was cut off and is back. It then seeks all such slots, and this gives true.
    pub fn heard_of(&mut self, now: Time, slot: u64) -> bool {
        if self.unheard_from.take_if(|first| *first <= slot).is_none() {
            return false;
        }
        let is_unheard = |(_, entry): &(&u64, &mut Entry)| entry.search == Stage::Unheard;
        for (&number, entry) in self.entries.iter_mut().filter(is_unheard) {
            (entry.retries.unanswered, entry.retries.attempts) = (0, 0);
            entry.due_at = entry.due_at.min(now + RETRY);
            // The cut may have begun after the slot that the peer speaks of.
            match number <= slot {
                true => entry.search = entry.search.after(Finding::PeerHeard),
                false => self.unheard_from = self.unheard_from.or(Some(number)),
            }
        }
        true
    }

    /// What to tell a validator that asks for lines of `slot` which the node lacks. Slots are forgotten by
    /// count, so after a standstill many are remembered whose custody has ended.
    pub fn reason_for_lack(&self, now: Time, slot: u64) -> Declined {
        let is_kept =
            |entry: &&Entry| !entry.is_expired && entry.info.start >= self.custody_from(now);
        match self.entries.get(&slot).filter(is_kept) {
            None => Declined::Expired,
            Some(entry) if entry.would_know(self.folder_since) => Declined::Absent,
            Some(_) => Declined::Unknown,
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
