//! What shows that settlement has halted, long before the contract's term expires.

use larkspur_settlement::Term;

use super::{Collector, Object};
use crate::share::Topic;

/// How settlement stands, as far as a gateway can see. All is zero on a chain that names no terms.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// How many slots after the last that has a certificate are overdue for theirs.
    pub overdue_roots: usize,
    /// How many terms are overdue for their handover.
    pub overdue_handovers: usize,
    /// The Unix second at which the chain's present term expires.
    pub term_expiry: u64,
    /// The same for the contract's newest term, as a relay has named it since this process began.
    pub contract_expiry: u64,
}

impl Collector {
    /// How settlement stands now.
    pub fn status(&self) -> Status {
        let term_expiry = self.current_term().map_or(0, |term| term.expiry);
        Status { term_expiry, ..*self.status.lock() }
    }

    /// Notes that a relay's contract has reached `term`.
    pub fn note_relayed(&self, term: &Term) {
        self.status.lock().contract_expiry = term.expiry;
    }

    pub(super) fn note_overdue(&self, topics: Vec<Topic>) {
        let last_certified =
            self.certificates.lock().keys().rev().find_map(|object| match object {
                Object::Root(slot) => Some(*slot),
                _ => None,
            });
        let mut status = self.status.lock();
        status.overdue_roots = topics.iter().filter(|topic| topic.slot > last_certified).count();
        status.overdue_handovers = topics.iter().filter(|topic| topic.slot.is_none()).count();
    }
}
