//! What the peers that a repair has asked have said, which tells absence from silence and slowness.

use std::collections::BTreeMap;

use larkspur_wire::{Declined, Message, Share, Validator, ValidatorSet};

use crate::endpoint::Env;
use crate::tuning::fetch::{conclusive_share, expiry_share};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Reply {
    None,
    Data,
    Declined(Declined),
}

/// What the replies amount to, however few they are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Gist {
    /// Nobody has answered.
    Silence,
    /// All who have answered lack the lines.
    Denial,
    /// Somebody has sent data, or is busy.
    Mixed,
}

/// Whether the node's view has enough of `validators`, by heads and by stake, for their answers to show an
/// absence. Those outside it cannot be asked, so they are as good as silent.
pub(super) fn can_ask_enough(env: &Env, validators: &ValidatorSet) -> bool {
    let is_known = |peer| peer == env.me().validator || env.view().is_validated(peer);
    let all = validators.numbers().iter().copied();
    has_share(validators, conclusive_share(env.network().colluders_max), all, is_known)
}

/// Whether at least this `share` of `peers` count. That must hold by heads, since a poor
/// validator may have the only copy, and by stake, since keys may be cheap.
fn has_share(
    validators: &ValidatorSet,
    share: f64,
    peers: impl Iterator<Item = Validator> + Clone,
    counts: impl Fn(Validator) -> bool,
) -> bool {
    let counted = peers.clone().filter(|&peer| counts(peer));
    counted.clone().count() as f64 >= share * peers.clone().count() as f64
        && validators.stake_of(counted) as f64 >= share * validators.stake_of(peers) as f64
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

    /// Whether `peer` has been asked, and has not answered.
    pub fn is_silent(&self, peer: Validator) -> bool {
        self.0.get(&peer) == Some(&Reply::None)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether any peer's latest reply is a refusal for this `reason`.
    pub fn has(&self, reason: Declined) -> bool {
        self.0.values().any(|&reply| reply == Reply::Declined(reason))
    }

    pub fn gist(&self) -> Gist {
        if self.has(Declined::Busy) || self.0.values().any(|&reply| reply == Reply::Data) {
            Gist::Mixed
        } else if self.has_denial() {
            Gist::Denial
        } else {
            Gist::Silence
        }
    }

    /// Whether waiting is of no use: some say "absent", nobody is busy, and clearly more of `validators` have
    /// answered than can be colluding.
    pub fn show_absence(&self, validators: &ValidatorSet, colluders_max: Share) -> bool {
        let has_answered = |peer| self.0[&peer] != Reply::None;
        self.has_denial()
            && !self.has(Declined::Busy)
            && has_share(
                validators,
                conclusive_share(colluders_max),
                self.asked_of(validators),
                has_answered,
            )
    }

    /// Whether more of `validators` say "expired" than can be colluding. If all have answered, so that no keeper
    /// is hidden, those who cannot know are left out.
    pub fn show_expiry(&self, validators: &ValidatorSet, colluders_max: Share) -> bool {
        let says = |peer, reason| self.0[&peer] == Reply::Declined(reason);
        let have_all_answered = self.asked_of(validators).all(|peer| self.0[&peer] != Reply::None);
        let judges = self
            .asked_of(validators)
            .filter(|&peer| !have_all_answered || !says(peer, Declined::Unknown));
        let says_so = |peer| says(peer, Declined::Expired);
        judges.clone().any(says_so)
            && has_share(validators, expiry_share(colluders_max), judges, says_so)
    }

    /// Like [`Self::show_expiry`], but the share is of all other `validators`, whether asked or not. It then
    /// holds however many are silent, or outside the view.
    pub fn show_expiry_despite_silence(&self, env: &Env, validators: &ValidatorSet) -> bool {
        let says_so = |peer| self.0.get(&peer) == Some(&Reply::Declined(Declined::Expired));
        let others =
            validators.numbers().iter().copied().filter(|&peer| peer != env.me().validator);
        others.clone().any(says_so)
            && has_share(validators, expiry_share(env.network().colluders_max), others, says_so)
    }

    /// The peers that lack the lines, each with whether it would know if anybody had them.
    pub fn deniers(&self) -> impl Iterator<Item = (Validator, bool)> {
        self.0.iter().filter_map(|(&peer, reply)| match reply {
            Reply::Declined(Declined::Absent | Declined::Expired) => Some((peer, true)),
            Reply::Declined(Declined::Unknown) => Some((peer, false)),
            Reply::Declined(Declined::Busy) | Reply::Data | Reply::None => None,
        })
    }

    /// Those of `validators` that have been asked, and have not answered.
    pub fn silent_of(&self, validators: &ValidatorSet) -> impl Iterator<Item = Validator> {
        self.asked_of(validators).filter(|peer| self.0[peer] == Reply::None)
    }

    /// Whether over half of the `validators` that were asked lack the lines, and would know of them.
    pub fn most_would_know(&self, validators: &ValidatorSet) -> bool {
        let knowing =
            self.deniers().filter(|&(peer, would_know)| would_know && validators.contains(peer));
        2 * knowing.count() > self.asked_of(validators).count()
    }

    fn has_denial(&self) -> bool {
        self.deniers().next().is_some()
    }

    fn asked_of(&self, validators: &ValidatorSet) -> impl Iterator<Item = Validator> + Clone {
        self.0.keys().copied().filter(|&peer| validators.contains(peer))
    }
}
