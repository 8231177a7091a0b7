//! When to check the disk, and when to start and end errands.

use larkspur_grid::Axis;

use super::errand::Errand;
use super::ledger::AXES;
use super::{Archive, use_disk};
use crate::tuning::archive::{CHECK_GAP, ERRANDS_MAX, STALL, WARINESS};
use crate::wire::{Cells, Message};
use crate::{DiskRequest, Env, Party, Time, Validator};

impl Archive {
    pub(super) fn receive_answer(&mut self, env: &mut Env, from: Party, message: &Message) {
        if let (Party::Peer(peer), Message::Cells(cells)) = (from, message) {
            self.make_way_for_gift(env, peer, cells);
        }
        if let Some(errand) = self.errands.iter_mut().find(|it| Some(it.slot) == message.slot()) {
            errand.receive(env, from, message);
            self.settle_errands(env);
        }
    }

    /// Starts an errand, out of turn, to catch a column that a member is handing on.
    fn make_way_for_gift(&mut self, env: &mut Env, from: Validator, cells: &Cells) {
        if self.errands.iter().all(|errand| errand.slot != cells.slot)
            && self.errands.len() < ERRANDS_MAX
            && let Some(entry) = self.ledger.current(env.now)
            && (entry.info.slot == cells.slot && entry.info.live_until() <= env.now)
            && entry.holding(Axis::Column).lacking().any(|line| line == cells.line)
            && entry.info.in_committee(from)
            && let Some(known) = self.shelf.any(cells.slot)
        {
            self.errands.push(Errand::new(env, entry, Some(known), env.now < self.wary_until));
        }
    }

    pub(super) fn review_soon(&mut self, env: &Env) {
        self.review_at = Time::earliest([self.review_at, Some(env.now + CHECK_GAP)]);
    }

    /// Checks or fetches what is due, newest slot first, and works out when to look again.
    pub(super) fn review(&mut self, env: &mut Env) {
        let now = env.now;
        self.shelf.tidy(now, 0);
        if let Some(end) = self.ledger.quiet_until(now) {
            self.errands.iter_mut().for_each(Errand::stop);
            self.handover.take_if(|handover| handover.starts_at.is_none());
            self.review_at = Some(end);
            return;
        }
        self.review_at = self.ledger.next_quiet(now);
        // An errand that the next slot would cut short is better left until after it.
        let is_too_late = self.review_at.is_some_and(|quiet| quiet < now + STALL);
        let current = self.ledger.current(now).map(|entry| entry.info.slot);
        for (&slot, entry) in self.ledger.entries.iter().rev().filter(|it| it.1.needs_work()) {
            let unchecked = AXES.into_iter().find(|&axis| entry.holding(axis).is_unchecked);
            // The last place is kept for the slot that must be complete before the next.
            let errands_max = ERRANDS_MAX - usize::from(Some(slot) != current);
            if now < entry.due_at {
                self.review_at = Time::earliest([self.review_at, Some(entry.due_at)]);
            } else if let Some(axis) = unchecked {
                self.review_at = Time::earliest([self.review_at, Some(now + CHECK_GAP)]);
                if !std::mem::replace(&mut self.is_loading, true) {
                    use_disk(env, DiskRequest::LoadCustody(entry.context(env), axis));
                }
            } else if self.errands.len() < errands_max
                && self.errands.iter().all(|errand| errand.slot != slot)
                && !is_too_late
            {
                self.errands.push(Errand::new(
                    env,
                    entry,
                    self.shelf.any(slot),
                    now < self.wary_until,
                ));
            }
        }
    }

    /// Saves the bands that errands have found, and ends the errands that are over.
    pub(super) fn settle_errands(&mut self, env: &mut Env) {
        for place in 0..self.errands.len() {
            for axis in AXES {
                if let Some(custody) = self.errands[place].take_band(axis) {
                    self.keep(env, axis, custody.clone());
                    use_disk(env, DiskRequest::SaveCustody(custody));
                }
            }
        }
        while let Some(place) = self.errands.iter().position(Errand::is_over) {
            let errand = self.errands.remove(place);
            if errand.was_spoilt {
                self.wary_until = env.now + WARINESS;
            }
            // This counts even if it succeeded, since its saves may yet fail.
            let entry = self.ledger.entries.get_mut(&errand.slot);
            entry.into_iter().for_each(|entry| entry.back_off(env.now));
            self.review_soon(env);
        }
    }
}
