//! Which slots keep a node from being ready, which count as lost, and which as unsure.
//!
//! | The node lacks lines of a slot that | It is |
//! |---|---|
//! | the chain has accepted, or the node has called "available" | pending until it is repaired or lost |
//! | is undecided, and that the node may have missed | pending until its [search](super::search) is closed |
//! | is rejected, and that the node may have missed | pending while a peer offers its lines, and otherwise searched for until its search is closed |
//! | is not accepted, and is neither pending nor lost | unsure until every validator has denied it |
//!
//! Invariants:
//! - Readiness never waits for a rejected blob that nobody has.
//! - No number or stake of answers stands for a validator that has not answered: its slots stay unsure.
//! - A builder that withholds its blob makes no node unready that stays up and hears most of its peers.

use larkspur_wire::Time;

use super::entry::{Entry, Outcome};
use super::inventory::Inventory;
use super::search::Stage;
use crate::machine::{Backlog, Lack};

impl Entry {
    /// Whether it lacks lines, by now, of a blob that is known to have existed.
    fn is_owed(&self, now: Time) -> bool {
        let is_due = self.has_known_blob() && (self.may_have_lost || now >= self.info.end())
            || self.outcome.is_none() && self.may_have_lost && self.header.is_some();
        is_due && !self.is_expired && self.is_short()
    }

    /// Whether peers may have lines that the node has missed, of a blob that the chain has not accepted. Members may
    /// have called it available, so disks that are replaced in turn must not lose it.
    pub fn may_have_missed(&self, now: Time) -> bool {
        self.search.is_open() && self.lacks_unaccepted(now)
    }

    /// Whether the node lacks lines, by now, of a slot that the chain has not accepted.
    fn lacks_unaccepted(&self, now: Time) -> bool {
        let has_source = self.info.validators.len() > 1 || self.unchecked().is_some();
        (self.may_have_lost || now >= self.info.end())
            && self.accepted().is_none()
            && !self.is_expired
            && has_source
            && self.is_short()
    }

    /// Whether readiness would wait for the slot if the node had missed it.
    fn is_worth_a_wait(&self) -> bool {
        self.outcome != Some(Outcome::NoBlob) || self.search.has_offer()
    }

    fn is_awaited(&self, now: Time) -> bool {
        self.is_worth_a_wait() && self.may_have_missed(now)
    }

    /// Whether the node's readiness waits for this slot.
    pub fn is_pending(&self, now: Time) -> bool {
        !self.retries.has_given_up() && self.is_owed(now) || self.is_awaited(now)
    }

    /// Whether it is pending or searched for, so that somebody may be waiting for it.
    pub fn is_sought(&self, now: Time) -> bool {
        self.is_pending(now) || self.may_have_missed(now)
    }

    /// Whether the node has given up on a blob that is known to have existed.
    pub fn is_lost(&self, now: Time) -> bool {
        self.retries.has_given_up() && self.is_owed(now) && !self.is_awaited(now)
    }

    /// Whether the slot may have a blob that the node lacks, although it is neither pending nor lost.
    fn is_unsure(&self, now: Time) -> bool {
        self.lacks_unaccepted(now)
            && !self.is_denied_by_all()
            && !self.is_pending(now)
            && !self.is_lost(now)
    }

    /// Whether every validator has said that it has no blob. Without a header the node asks for the manifest,
    /// which each keeper has. With one it asks for a column, and to lack that shows little unless a band is a blob.
    fn is_denied_by_all(&self) -> bool {
        self.search == Stage::Closed
            && (self.header.is_none() || self.is_band_a_blob)
            && self.deniers.are_all(&self.info.validators)
    }

    /// Whether it is unsure, and its search is open.
    fn is_searched_for(&self, now: Time) -> bool {
        self.search.is_open() && self.is_unsure(now)
    }

    /// What a later run should know of a slot whose repair has just found nothing.
    pub fn lack(&self, now: Time) -> Option<Lack> {
        let is_denied = self.accepted().is_none() && self.search == Stage::Closed;
        let denial = if self.is_denied_by_all() { Lack::Empty } else { Lack::Denied };
        if self.is_lost(now) { Some(Lack::Lost) } else { is_denied.then_some(denial) }
    }
}

impl Inventory {
    /// The slots whose lines should be on disk at `now`, and are not. All whose expiry is doubted count as one.
    pub fn backlog(&self, now: Time) -> Backlog {
        let count = |is_counted: fn(&Entry, Time) -> bool| {
            self.in_custody(now).filter(|entry| is_counted(entry, now)).count()
        };
        let is_expiry_pending = self.doubted_expiries(now).any(Entry::is_worth_a_wait);
        let is_expiry_unsure = !is_expiry_pending && self.doubted_expiry(now).is_some();
        Backlog {
            pending: count(Entry::is_pending) + usize::from(is_expiry_pending),
            lost: count(Entry::is_lost),
            unsure: count(Entry::is_unsure) + usize::from(is_expiry_unsure),
            searching: count(Entry::is_searched_for) + usize::from(is_expiry_unsure),
        }
    }
}
