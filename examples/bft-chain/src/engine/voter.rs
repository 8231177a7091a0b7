//! The only signer of this validator's prevotes and precommits.
//!
//! Invariants: a vote is on disk before it is signed, and no vote breaks Tendermint's rules, given
//! those before it. So safety does not rest on the engine's log, which does not restore every lock.

use std::sync::Mutex;

use malachite::types::core::{NilOrVal, Round, SignedMessage, SigningProvider, VoteType};

use super::context::{Context, Gossip, Proposal, Signer, Vote};
use super::log::Log;
use crate::store::{Record, Store};
use crate::types::{Hash, PublicKey, Signature};

/// What this validator has voted at its latest height, and what it was asked to vote on.
#[derive(Default)]
pub struct Ballots {
    /// In the order in which they were cast.
    votes: Vec<Vote>,
    proposals: Vec<Proposal>,
}

impl Ballots {
    /// Notes a vote that is on disk.
    pub fn note_vote(&mut self, vote: Vote) {
        self.votes.retain(|earlier| earlier.height >= vote.height);
        self.votes.push(vote);
    }

    /// Notes a proposal that the engine is about to consider.
    pub fn note_proposal(&mut self, proposal: Proposal) {
        self.proposals.retain(|earlier| earlier.block.height >= proposal.block.height);
        self.proposals.push(proposal);
    }

    /// The vote to cast in place of `wanted`. That is the earlier one if this step has been voted in,
    /// and nil if a vote for the block would be unsafe.
    pub fn permitted(&self, wanted: Vote) -> Vote {
        if let Some(earlier) = self.votes.iter().find(|vote| vote.step() == wanted.step()) {
            return earlier.clone();
        }
        let is_next = self.votes.iter().all(|vote| vote.step() < wanted.step());
        match wanted.block {
            NilOrVal::Val(block) if is_next && self.keeps_lock(&wanted, block) => wanted,
            _ => Vote { block: NilOrVal::Nil, ..wanted },
        }
    }

    /// A precommit for a block locks it. Another block then gets a prevote only if two thirds have
    /// prevoted for it since, which the engine checks whenever a proposal names such a round.
    fn keeps_lock(&self, wanted: &Vote, block: Hash) -> bool {
        let is_lock = |vote: &&Vote| {
            (vote.height, vote.kind) == (wanted.height, VoteType::Precommit) && vote.block.is_val()
        };
        self.votes.iter().rfind(is_lock).is_none_or(|lock| {
            wanted.kind == VoteType::Precommit
                || wanted.block == lock.block
                || self.valid_round(wanted.round, block) >= lock.round
        })
    }

    /// The earliest round that a proposal of `block` in `round` names for its prevotes.
    fn valid_round(&self, round: Round, block: Hash) -> Round {
        let is_its = |proposal: &&Proposal| (proposal.round, proposal.block.id()) == (round, block);
        let named = self.proposals.iter().filter(is_its).map(|proposal| proposal.valid_round);
        named.min().unwrap_or(Round::Nil)
    }
}

/// What the engine signs with.
pub(super) struct Voter {
    pub signer: Signer,
    pub ballots: Mutex<Ballots>,
    pub store: Store,
    pub log: Log,
}

/// Defines the engine's check of each kind of message.
macro_rules! verifies {
    ($($name:ident: $message:ty),*) => {$(
        fn $name(&self, message: &$message, signature: &Signature, key: &PublicKey) -> bool {
            self.signer.verify(message, signature, key)
        }
    )*};
}

impl SigningProvider<Context> for Voter {
    /// The engine takes no error here. A panic ends it, and [`super::Engine::check`] the process.
    fn sign_vote(&self, wanted: Vote) -> SignedMessage<Context, Vote> {
        let mut ballots = self.ballots.lock().expect("a panic has ended the engine");
        let vote = ballots.permitted(wanted);
        if !ballots.votes.contains(&vote) {
            self.store.append(&Record::Vote(vote.clone())).expect("cannot record a vote");
            ballots.note_vote(vote.clone());
        }
        self.signer.sign(vote)
    }

    /// The engine has every proposal signed just before it acts on it, and logs only its own. So this
    /// is where the others get their true place in the log.
    fn sign_proposal(&self, proposal: Proposal) -> SignedMessage<Context, Proposal> {
        self.ballots.lock().expect("a panic has ended the engine").note_proposal(proposal.clone());
        self.log.append(proposal.clone());
        self.signer.sign(proposal)
    }

    fn sign_proposal_part(&self, gossip: Gossip) -> SignedMessage<Context, Gossip> {
        self.signer.sign(gossip)
    }

    fn sign_vote_extension(&self, (): ()) -> SignedMessage<Context, ()> {
        self.signer.sign(())
    }

    verifies!(
        verify_signed_vote: Vote,
        verify_signed_proposal: Proposal,
        verify_signed_proposal_part: Gossip,
        verify_signed_vote_extension: ()
    );
}
