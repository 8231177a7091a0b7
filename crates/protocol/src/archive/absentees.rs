//! The validators of a small network that have not answered about a slot, and that may be its only keepers.
//!
//! A [search](super::search) can close without them, but the slot stays unsure, and attempts grow rare.
//! So the next one asks them all, and one that is silent then is asked again as soon as it speaks.
//!
//! Invariants:
//! - A return makes no node unready. Only the lines that it brings do.
//! - A return moves no slot ahead of an open search, or of a closed one that was due before, however often a peer comes and goes.

use larkspur_wire::{Time, Validator};

use super::entry::Entry;
use super::inventory::Inventory;
use super::replies::Replies;
use super::search::Stage;
use crate::endpoint::Env;
use crate::tuning::archive::EVERYBODY_ASKED_MAX;

impl Entry {
    /// Whether the slot has so few validators that each can ask all the others about it.
    pub fn asks_everybody(&self) -> bool {
        self.is_band_a_blob || self.info.validators.len() <= EVERYBODY_ASKED_MAX
    }

    /// Whether any one validator may have a blob of this slot that nobody else knows of.
    fn may_have_hidden_keeper(&self) -> bool {
        self.asks_everybody() && self.accepted().is_none() && !self.is_expired
    }

    /// Whether an absentee of a closed search is back, and has yet to be asked again.
    pub fn has_absentee_back(&self) -> bool {
        self.may_have_hidden_keeper()
            && self.search == Stage::Closed
            && self.absentees.values().any(|&is_back| is_back)
    }

    /// Whether its search has closed, although some validator has yet to answer.
    pub fn awaits_an_answer(&self) -> bool {
        self.may_have_hidden_keeper()
            && self.search == Stage::Closed
            && !self.deniers.are_all(&self.info.validators)
    }

    /// Those whom the next attempt asks besides its first few: the absentees that are back, and once the search
    /// is closed, all who have yet to answer.
    pub fn possible_keepers(&self, env: &Env) -> Vec<Validator> {
        let is_due = |peer: &Validator| {
            self.absentees.get(peer) == Some(&true)
                || self.search == Stage::Closed && !self.deniers.0.contains_key(peer)
        };
        if !self.may_have_hidden_keeper() {
            return Vec::new();
        }
        let all = self.info.validators.numbers().iter().copied();
        all.filter(|peer| is_due(peer) && env.view().is_validated(*peer)).collect()
    }
}

impl Inventory {
    /// Has the newest slot that awaits an answer asked about within a slot, since a validator that is back need
    /// not speak first. Its answer then makes the older ones due.
    pub fn probe_absentees(&mut self, now: Time) {
        let awaits = |entry: &&Entry| entry.awaits_an_answer() && entry.needs_repair();
        let newest = self.in_custody(now).rev().find(awaits).map(|entry| entry.info.slot);
        if let Some(entry) = newest.and_then(|slot| self.entries.get_mut(&slot)) {
            entry.due_at = entry.due_at.min(now + entry.info.timing.slot());
        }
    }

    /// Notes who has been silent in an attempt at `slot` that has found nothing, and who could not be asked.
    pub fn note_absentees(&mut self, env: &Env, slot: u64, replies: &Replies) {
        let entry = self.entries.get_mut(&slot).filter(|entry| entry.may_have_hidden_keeper());
        let Some(entry) = entry else { return };
        let absentees = &mut entry.absentees;
        let is_out_of_view = |peer: &Validator| {
            *peer != env.me().validator
                && !env.view().is_validated(*peer)
                && !entry.deniers.0.contains_key(peer)
        };
        let out_of_view = entry.info.validators.numbers().iter().copied().filter(is_out_of_view);
        for peer in replies.silent_of(&entry.info.validators).chain(out_of_view) {
            absentees.insert(peer, false);
            self.away.insert(peer);
        }
        replies.deniers().for_each(|(peer, _)| _ = absentees.remove(&peer));
    }

    /// Notes that `peer` has spoken, and says whether it was away. The slots whose search has closed without it
    /// are then due.
    pub fn heard_from(&mut self, now: Time, peer: Validator) -> bool {
        if !self.away.remove(&peer) {
            return false;
        }
        for entry in self.entries.values_mut() {
            let Some(is_back) = entry.absentees.get_mut(&peer) else { continue };
            *is_back = true;
            if entry.search == Stage::Closed {
                entry.due_at = entry.due_at.min(now);
            }
        }
        true
    }
}
