//! When a node may stop waiting for a slot that need not have had a blob, or that may have expired.
//!
//! Only the word of validators that *would know* ends the wait. One whose disk is newer than the slot, or has
//! lost its file, lacks a blob whether there was one or not, and says so. In a network so small that one band
//! is a blob, those who know of none must outnumber those who have not answered, unless all have. In a larger
//! one, where the colluders may be silent for good, one of them is enough.
//!
//! The share that may always be down is not waited for in two cases: if it is that small by stake, and those
//! who know of no blob have most of the stake, and in a network that has yet to accept a blob, where nobody would know.
//!
//! Invariant: silence alone ends no wait, except for a slot that the node already takes for expired.
//! In a large network it suspends one until a peer speaks of that slot or a
//! later one, since a node that hears nobody is unready for that reason.

use std::collections::BTreeMap;

use larkspur_verdict::DOWN_MAX;
use larkspur_wire::{Declined, Time, Timing, Validator, ValidatorSet};

use super::inventory::{Entry, Inventory};
use super::replies::{Gist, Replies};
use super::retries::Ending;
use crate::endpoint::Env;
use crate::tuning::archive::{FRUITLESS_ATTEMPTS_MAX, RETRY};

/// What peers have said of a slot since any of its lines last came.
#[derive(Debug, Default)]
pub(super) struct Denials {
    /// Those who lack the lines, each with whether it would know of them. A large network seldom needs any.
    deniers: BTreeMap<Validator, bool>,
    /// The attempts that have found nothing since enough of those who would know have denied it.
    fruitless: u8,
    /// Whether peers have not refuted that it has expired, which then holds for all older slots.
    pub show_expiry: bool,
    /// Whether they were enough before the slot's end, when no wait for it had begun.
    pub were_timely: bool,
}

impl Denials {
    /// Whether enough validators have denied the slot, although others may still be offering it.
    pub fn are_enough(&self) -> bool {
        self.fruitless > 0
    }

    /// Whether the slot has been sought long enough.
    pub fn end_wait(&self) -> bool {
        self.fruitless >= FRUITLESS_ATTEMPTS_MAX
    }

    /// Whether `peer` lacks the lines.
    pub fn are_from(&self, peer: Validator) -> bool {
        self.deniers.contains_key(&peer)
    }

    /// Whether all `validators` lack the lines.
    pub fn are_from_all(&self, validators: &ValidatorSet) -> bool {
        validators.numbers().iter().all(|&peer| self.are_from(peer))
    }

    /// The shares of the heads and of the stake of those whose `word` is that they would know, or would not,
    /// or who have not answered.
    fn shares(&self, validators: &ValidatorSet, word: Option<bool>) -> (f64, f64) {
        let all = validators.numbers().iter().copied();
        let peers = all.filter(|peer| self.deniers.get(peer).copied() == word);
        (
            peers.clone().count() as f64 / validators.len() as f64,
            validators.stake_of(peers) as f64 / validators.total_stake() as f64,
        )
    }

    /// Whether those who would know outweigh those who have not answered, by heads and by stake. Keys may be
    /// cheap, so heads with next to no stake do not count against most of it, if that is not the node's alone.
    fn outweigh_silence(&self, validators: &ValidatorSet, me: Validator) -> bool {
        let (knowing_heads, knowing_stake) = self.shares(validators, Some(true));
        let (silent_heads, silent_stake) = self.shares(validators, None);
        let has_witness = self.deniers.iter().any(|(&peer, &would_know)| would_know && peer != me);
        knowing_heads > silent_heads && knowing_stake > silent_stake
            || has_witness && knowing_stake > 0.5 && silent_stake <= DOWN_MAX
    }

    /// Whether no more have failed to answer than may always be down, by heads and by stake.
    fn are_from_nearly_all(&self, validators: &ValidatorSet) -> bool {
        let (heads, stake) = self.shares(validators, None);
        heads.max(stake) <= DOWN_MAX
    }
}

impl Entry {
    /// Whether the node's lack of this slot's lines is any sign that nobody has them. Its folder has been in
    /// use `since` that time.
    fn would_know(&self, since: Time) -> bool {
        let has_missed_it = self.has_lost_file && self.may_have_lost;
        let has_learned = self.accepted().is_none() && self.retries.denials.end_wait();
        !self.had_damage && (!has_missed_it || since <= self.announced.start) || has_learned
    }

    /// Takes in the `replies` to an attempt that has found nothing. The slot may be from `before_launch`.
    pub fn count_denials(
        &mut self,
        env: &Env,
        (since, before_launch): (Time, bool),
        ending: Ending,
        replies: &Replies,
    ) {
        let (would_know, validators) = (self.would_know(since), &self.info.validators);
        let expects_absence = self.is_rejected() || self.is_expired;
        let is_absence_expiry = self.accepted().is_some() || replies.has(Declined::Expired);
        let (denials, is_answered) = (&mut self.retries.denials, ending != Ending::Unanswered);
        let deniers = || replies.deniers().filter(|&(peer, _)| validators.contains(peer));
        let is_denied = !self.is_band_a_blob && deniers().any(|(_, would_know)| would_know) || {
            denials.deniers.extend(deniers().chain([(env.me().validator, would_know)]));
            denials.are_from_all(validators)
                || denials.outweigh_silence(validators, env.me().validator)
                || before_launch && denials.are_from_nearly_all(validators)
                || is_answered && replies.most_would_know(validators)
        };
        if is_denied || denials.are_enough() {
            self.retries.is_unheard = false;
            denials.were_timely |= env.now() < self.info.end();
            let is_plain = expects_absence && (is_answered || replies.gist() == Gist::Denial);
            let count = if is_plain { FRUITLESS_ATTEMPTS_MAX } else { 1 };
            denials.fruitless = denials.fruitless.saturating_add(count);
        } else if !is_answered && replies.gist() != Gist::Mixed {
            self.retries.was_cut_off |= self.is_band_a_blob;
            self.retries.is_unheard |= !self.retries.was_cut_off;
        }
        // Peers with a shorter period may never have been told of the slot, and then say nothing.
        let stays_silent = replies.gist() != Gist::Mixed
            && !is_answered
            && self.retries.unanswered >= FRUITLESS_ATTEMPTS_MAX - 1;
        denials.show_expiry |=
            self.is_expired && (stays_silent || denials.end_wait() && is_absence_expiry);
    }
}

impl Inventory {
    /// Whether `slot` is older than the folder, and the chain has rejected all such slots. Nothing then shows
    /// that the network was running before.
    pub fn is_before_launch(&self, slot: u64) -> bool {
        let is_older = |entry: &Entry| entry.announced.start < self.folder_since;
        self.entries.get(&slot).is_some_and(is_older)
            && self.entries.values().filter(|entry| is_older(entry)).all(Entry::has_no_blob)
    }

    /// What to tell a validator that asks for lines of `slot` which the node lacks. Slots are forgotten by
    /// count, so after a standstill many are remembered whose custody has ended.
    pub fn reason_for_lack(&self, now: Time, slot: u64) -> Declined {
        let is_kept = |it: &&Entry| !it.is_expired && it.info.start >= self.custody_from(now);
        match self.entries.get(&slot).filter(is_kept) {
            None => Declined::Expired,
            Some(entry) if entry.would_know(self.folder_since) => Declined::Absent,
            Some(_) => Declined::Unknown,
        }
    }

    /// Notes that a peer has spoken of `slot`. If repairs of that or earlier slots have met only silence, the
    /// node was cut off and is back. It then waits for all such slots, and this gives true.
    pub fn heard_of(&mut self, now: Time, slot: u64) -> bool {
        if self.unheard_from.take_if(|first| *first <= slot).is_none() {
            return false;
        }
        for (&number, entry) in self.entries.iter_mut().filter(|it| it.1.retries.is_unheard) {
            let retries = &mut entry.retries;
            (retries.was_cut_off, retries.unanswered, retries.attempts) = (true, 0, 0);
            entry.due_at = entry.due_at.min(now + RETRY);
            // The cut may have begun after the slot that the peer speaks of.
            retries.is_unheard = slot < number;
            self.unheard_from = self.unheard_from.or(retries.is_unheard.then_some(number));
        }
        true
    }

    /// Seeks again what some peers were silent on, because a slot that had met silence has just been answered.
    /// If its lines `have_come`, their keeper may be back with more, so others' denials are set aside, once.
    pub fn peers_are_back(&mut self, now: Time, have_come: bool) {
        for entry in self.entries.values_mut().filter(|entry| entry.needs_repair()) {
            let is_optional = entry.accepted().is_none() || entry.is_expired;
            let retries = &mut entry.retries;
            if !is_optional || retries.denials.are_from_all(&entry.info.validators) {
                continue;
            }
            let is_denied = retries.denials.are_enough() || retries.denials.show_expiry;
            if is_denied {
                if !have_come
                    || !(entry.is_band_a_blob || entry.is_expired)
                    || retries.is_awaited_again
                {
                    continue;
                }
                (retries.denials, retries.is_awaited_again) = (Denials::default(), true);
            }
            retries.unanswered = 0;
            entry.retry_soon(now);
        }
    }

    /// Takes `slot`, which peers lack, and all before it for expired if their `replies` show that. A new disk
    /// has no other way to learn that the period was shorter. None is shorter than the default.
    pub fn learn_expiry(&mut self, env: &Env, slot: u64, ending: Ending, replies: &Replies) {
        let today = self.entries.values().next_back().map(|entry| entry.info.validators.clone());
        let Some(entry) = self.entries.get_mut(&slot) else { return };
        let is_shown = entry.info.start + Timing::DEFAULT.custody() < env.now()
            && match ending {
                Ending::Found | Ending::Interrupted => false,
                // Validators that have left need not stay beyond the period that they knew.
                Ending::Unanswered => std::iter::once(&entry.info.validators)
                    .chain(&today)
                    .any(|validators| replies.show_expiry_despite_silence(env, validators)),
                Ending::Absent | Ending::Unreadable => {
                    replies.show_expiry(&entry.info.validators, env.network().colluders_max)
                }
            };
        entry.retries.denials.show_expiry |= is_shown;
        if is_shown && !entry.is_expired {
            let until = entry.announced.deadline();
            self.expired_until(until);
        }
    }
}
