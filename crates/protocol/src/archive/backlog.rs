//! Which slots keep a node from being ready, and which count as lost.
//!
//! A slot is *owed* if it is known to have had a blob that the node should keep. Readiness waits for it until
//! it is repaired, or shown to be lost. A slot is only *awaited* if peers may have a blob that the node has
//! missed. Their [denials](super::denials) end that wait, and no loss is counted.
//!
//! Invariant: a builder that withholds its blob makes no node unready that stays up and hears most of its peers.

use larkspur_grid::Axis;
use larkspur_wire::Time;

use super::inventory::{Entry, Inventory, Outcome};
use crate::machine::{Backlog, Lack};
use crate::tuning::archive::FRUITLESS_ATTEMPTS_MAX;

impl Entry {
    /// Whether it lacks lines that can exist. Lines count only once they are synced.
    fn is_short(&self) -> bool {
        let is_short = |axis| {
            let holding = self.holding(axis);
            let is_sound = |line| !self.forged_lines.contains(&line);
            holding.saves > 0
                || !holding.seems_whole(self.header) && holding.lacking().any(is_sound)
        };
        // Nobody can have a forged line, so a builder could otherwise make every node unready.
        is_short(Axis::Column) || is_short(Axis::Row) && !self.is_forged
    }

    fn is_owed(&self, now: Time) -> bool {
        let is_due = match self.outcome {
            _ if self.is_expired => false,
            Some(Outcome::NoBlob) => false,
            Some(Outcome::Accepted(_)) => self.may_have_lost || now >= self.info.end(),
            None => self.may_have_lost && self.header.is_some(),
        };
        is_due && self.is_short()
    }

    /// Members may have called a blob available that the chain has rejected, or has yet to decide. Disks that
    /// are replaced in turn must not lose it.
    pub fn is_awaited(&self, now: Time) -> bool {
        let is_suspended =
            self.retries.is_unheard && self.retries.unanswered >= FRUITLESS_ATTEMPTS_MAX;
        let was_cut_off = self.retries.was_cut_off
            && !is_suspended
            && !self.retries.denials.were_timely
            && now >= self.info.end();
        let may_have_missed = match self.outcome {
            _ if self.is_expired => false,
            Some(Outcome::NoBlob) if is_suspended => false,
            Some(Outcome::NoBlob) => self.may_have_lost && self.has_lost_file || was_cut_off,
            Some(Outcome::Accepted(_)) => false,
            None if self.retries.was_denied && !self.has_lost_file => was_cut_off,
            None => self.may_have_lost || was_cut_off,
        };
        let has_source = self.info.validators.len() > 1 || self.unchecked().is_some();
        may_have_missed && has_source && !self.retries.denials.end_wait() && self.is_short()
    }

    /// What a later run should know of a slot whose repair has just found nothing.
    pub fn lack(&self, now: Time) -> Option<Lack> {
        match &self.retries {
            _ if self.is_lost(now) => Some(Lack::Lost),
            _ if self.accepted().is_some() => None,
            retries if retries.denials.end_wait() && self.outcome.is_none() => {
                Some(Lack::DeniedUndecided)
            }
            retries if retries.denials.end_wait() => {
                (self.has_lost_file || retries.was_cut_off).then_some(Lack::Denied)
            }
            retries => retries.was_cut_off.then_some(Lack::Unanswered),
        }
    }

    /// Whether the node's readiness waits for this slot.
    pub fn is_pending(&self, now: Time) -> bool {
        !self.retries.has_given_up() && self.is_owed(now) || self.is_awaited(now)
    }

    /// Whether the node has given up on a blob that is known to have existed.
    pub fn is_lost(&self, now: Time) -> bool {
        self.retries.has_given_up() && self.is_owed(now) && !self.is_awaited(now)
    }
}

impl Inventory {
    /// The newest slot that the node lacks and takes for expired, until peers have denied it too.
    ///
    /// A folder knows only when its own period grew, and its peers' may have grown long before. Slots expire
    /// in order, so their word that one has expired stands for all older ones.
    pub fn doubted_expiry(&self, now: Time) -> Option<u64> {
        let is_sought = |entry: &&Entry| {
            let denials = &entry.retries.denials;
            let may_have_blob = entry.accepted().is_some()
                || (entry.has_lost_file || entry.unchecked().is_some()) && !denials.end_wait();
            entry.is_expired && entry.is_short() && (may_have_blob || denials.show_expiry)
        };
        let newest = self.in_custody(now).rfind(is_sought)?;
        (!newest.retries.denials.show_expiry).then_some(newest.info.slot)
    }

    /// The slots whose lines should be on disk at `now`, and are not.
    pub fn backlog(&self, now: Time) -> Backlog {
        let pending = self.in_custody(now).filter(|entry| entry.is_pending(now)).count();
        Backlog {
            pending: pending + usize::from(self.doubted_expiry(now).is_some()),
            lost: self.in_custody(now).filter(|entry| entry.is_lost(now)).count(),
        }
    }
}
