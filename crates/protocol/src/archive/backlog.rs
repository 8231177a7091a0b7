//! Which slots keep a node from being ready, and which count as lost.
//!
//! A slot is *owed* if it is known to have had a blob that the node should keep. Readiness waits for it until
//! it is repaired, or shown to be lost. A slot is only *awaited* if peers may have a blob that the node has
//! missed. A few fruitless attempts end that wait, and no loss is counted.
//!
//! Invariant: a builder that withholds its blob makes no node unready that stays up and hears its peers.

use larkspur_grid::Axis;
use larkspur_wire::Time;

use super::inventory::{Entry, Inventory, Outcome};
use crate::machine::Backlog;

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
    fn is_awaited(&self, now: Time) -> bool {
        let may_have_missed = match self.outcome {
            _ if self.is_expired => false,
            Some(Outcome::NoBlob) => self.may_have_lost && self.has_lost_file,
            Some(Outcome::Accepted(_)) => false,
            None => self.may_have_lost || self.retries.was_cut_off && now >= self.info.end(),
        };
        let has_source = self.info.validators.len() > 1 || self.unchecked().is_some();
        may_have_missed && has_source && !self.retries.seems_absent() && self.is_short()
    }

    /// Whether it is a rejected slot without a file, for which the node has stopped waiting.
    pub fn was_awaited_in_vain(&self) -> bool {
        self.is_rejected() && self.has_lost_file && !self.is_expired && self.retries.seems_absent()
    }

    /// Whether the node's readiness waits for this slot.
    pub fn is_pending(&self, now: Time) -> bool {
        !self.retries.has_given_up() && (self.is_owed(now) || self.is_awaited(now))
    }

    /// Whether the node has given up on a blob that is known to have existed.
    pub fn is_lost(&self, now: Time) -> bool {
        self.retries.has_given_up() && self.is_owed(now)
    }
}

impl Inventory {
    /// The newest accepted slot that the node lacks and takes for expired, until peers have denied it too.
    ///
    /// A folder knows only when its own period grew, and its peers' may have grown long before. Slots expire
    /// in order, so one denial stands for all older ones.
    pub fn doubted_expiry(&self, now: Time) -> Option<u64> {
        let is_lacking =
            |entry: &&Entry| entry.is_expired && entry.accepted().is_some() && entry.is_short();
        let newest = self.in_custody(now).rfind(is_lacking)?;
        (!newest.retries.seems_absent()).then_some(newest.info.slot)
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
