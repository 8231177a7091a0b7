//! The two classes of listener, and whom each counts.

/// The smallest committee that other nodes count. In a smaller one, colluders could have nearly
/// every seat by chance, so they count custodians as members do.
const COMMITTEE_COUNTED_MIN: u32 = 100;

/// The two classes of listener. Members are few and must be early, so each counts custodians.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// In the slot's committee.
    Member,
    /// Outside it.
    Other,
}

/// The capacity in which a count's poll asks its recipient for a "yes".
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Question {
    /// "Are your columns on disk?"
    Custodian,
    /// "Have you counted custodians?"
    Member,
}

impl Class {
    /// What this class counts, in a slot whose committee has so many `members`.
    pub fn counts(self, members: u32) -> Question {
        match self {
            Self::Other if members >= COMMITTEE_COUNTED_MIN => Question::Member,
            _ => Question::Custodian,
        }
    }
}
