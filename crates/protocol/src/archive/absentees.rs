//! The validators of a small network that have not answered about a slot, and that may be its only keepers.
//!
//! A [search](super::search) can close without them, and attempts then grow rare. So the next one asks them all,
//! and one that is silent then is asked again as soon as it speaks.
//!
//! Invariants:
//! - A return makes no node unready. Only the lines that it brings do.
//! - A return moves no slot ahead of one that has been tried less, however often a peer comes and goes.

use larkspur_wire::{Time, Validator};

use super::entry::Entry;
use super::inventory::Inventory;
use super::replies::Replies;
use super::search::Stage;
use crate::endpoint::Env;

impl Entry {
    /// Whether any one validator may have a blob of this slot that nobody else knows of.
    fn may_have_hidden_keeper(&self) -> bool {
        self.is_band_a_blob && self.accepted().is_none() && !self.is_expired
    }

    /// Whether an absentee of a closed search is back, and has yet to be asked again.
    pub fn has_absentee_back(&self) -> bool {
        self.may_have_hidden_keeper()
            && self.search == Stage::Closed
            && self.absentees.values().any(|&is_back| is_back)
    }

    /// Those whom the next attempt asks besides its first few: the absentees that are back, and once the search
    /// is closed, all who have never been asked.
    pub fn possible_keepers(&self, env: &Env) -> Vec<Validator> {
        let is_due = |peer: &Validator| match self.absentees.get(peer) {
            Some(&is_back) => is_back,
            None => self.search == Stage::Closed && !self.deniers.0.contains_key(peer),
        };
        if !self.may_have_hidden_keeper() {
            return Vec::new();
        }
        let all = self.info.validators.numbers().iter().copied();
        all.filter(|peer| is_due(peer) && env.view().is_validated(*peer)).collect()
    }
}

impl Inventory {
    /// Notes who has been silent in an attempt at `slot` that has found nothing.
    pub fn note_absentees(&mut self, slot: u64, replies: &Replies) {
        let entry = self.entries.get_mut(&slot).filter(|entry| entry.may_have_hidden_keeper());
        let Some(entry) = entry else { return };
        let absentees = &mut entry.absentees;
        for peer in replies.silent_of(&entry.info.validators) {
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
