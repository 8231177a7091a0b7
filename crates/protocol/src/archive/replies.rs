//! What the peers that a repair has asked have said, which tells absence from silence and slowness.

use std::collections::BTreeMap;

use larkspur_wire::{Declined, Message, Share, Validator, ValidatorSet};

use crate::tuning::fetch::conclusive_share;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Reply {
    None,
    Data,
    Declined(Declined),
}

/// The latest reply of each peer that has been asked.
#[derive(Debug, Default)]
pub(super) struct Replies(BTreeMap<Validator, Reply>);

impl Replies {
    pub fn asked(&mut self, peer: Validator) {
        self.0.entry(peer).or_insert(Reply::None);
    }

    /// Notes a page, cells or a refusal, if its sender has been asked.
    pub fn heard(&mut self, peer: Validator, message: &Message) {
        let reply = match *message {
            Message::Decline { reason, .. } => Reply::Declined(reason),
            _ => Reply::Data,
        };
        self.0.entry(peer).and_modify(|latest| *latest = reply);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether any peer's latest reply is a refusal for this `reason`.
    pub fn has(&self, reason: Declined) -> bool {
        self.0.values().any(|&reply| reply == Reply::Declined(reason))
    }

    /// Whether waiting is of no use: some say "absent", nobody is busy, and clearly more of `validators` have
    /// answered than can be colluding. That must hold by heads, since a poor validator may have the only
    /// copy, and by stake, since keys may be cheap.
    pub fn show_absence(&self, validators: &ValidatorSet, colluders_max: Share) -> bool {
        let asked = || self.0.keys().copied().filter(|&peer| validators.contains(peer));
        let answered = || asked().filter(|peer| self.0[peer] != Reply::None);
        let share = conclusive_share(colluders_max);
        self.has(Declined::Absent)
            && !self.has(Declined::Busy)
            && answered().count() as f64 >= share * asked().count() as f64
            && validators.stake_of(answered()) as f64 >= share * validators.stake_of(asked()) as f64
    }
}
