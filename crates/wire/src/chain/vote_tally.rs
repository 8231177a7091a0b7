//! Counting one slot's votes, as a chain or a gateway does.
//!
//! Invariant: a tally counts each member once for each of its seats, by the first valid vote that it sees from it.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::chain::decision::Certificate;
use crate::chain::slot::{Network, SlotInfo};
use crate::chain::vote::Vote;
use crate::header::HeaderId;
use crate::identity::{Keys, Signature, Validator};

/// Why a vote was not counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VoteError {
    /// It is for another slot, or the voter is not in the committee.
    #[error("the voter is not in this slot's committee")]
    NotInCommittee,
    /// Its signature does not verify.
    #[error("the vote's signature is forged")]
    Forged,
    /// The same validator has voted for another header.
    #[error("the vote contradicts an earlier one")]
    Contradicts,
}

impl VoteError {
    /// The name that the specification gives this refusal.
    pub fn reason(self) -> &'static str {
        match self {
            Self::NotInCommittee => "not_in_committee",
            Self::Forged => "vote_signature",
            Self::Contradicts => "vote_conflict",
        }
    }
}

/// One slot's votes. A missing vote reads as "unavailable".
#[derive(Debug)]
pub struct VoteTally {
    network: Network,
    info: Arc<SlotInfo>,
    votes: BTreeMap<Validator, (HeaderId, Signature)>,
}

impl VoteTally {
    /// An empty tally.
    pub fn new(network: Network, info: Arc<SlotInfo>) -> Self {
        Self { network, info, votes: BTreeMap::new() }
    }

    /// Counts `vote`, once.
    pub fn add(&mut self, keys: &dyn Keys, vote: &Vote) -> Result<(), VoteError> {
        if vote.slot != self.info.slot || !self.info.in_committee(vote.voter) {
            return Err(VoteError::NotInCommittee);
        }
        let is_valid = vote.is_valid(keys, &self.network.chain, &self.info.validators);
        let header = vote.available.filter(|_| is_valid).ok_or(VoteError::Forged)?;
        let (first, _) = *self.votes.entry(vote.voter).or_insert((header, vote.signature));
        debug_assert!(self.votes.len() <= self.info.committee.len());
        if first == header { Ok(()) } else { Err(VoteError::Contradicts) }
    }

    /// How many seats have voted "available".
    pub fn available(&self) -> usize {
        self.votes.keys().map(|&voter| self.info.seats(voter)).sum()
    }

    /// The slot that the votes are for.
    pub fn info(&self) -> &Arc<SlotInfo> {
        &self.info
    }

    /// The header that the most seats have voted for, and those votes, if they have at least `quorum` seats.
    pub fn certificate(&self, quorum: usize) -> Option<Certificate> {
        let mut by_header = BTreeMap::<_, Vec<_>>::new();
        for (&voter, &(header, signature)) in &self.votes {
            by_header.entry(header).or_default().push((voter, signature));
        }
        let seats = |votes: &[(Validator, Signature)]| -> usize {
            votes.iter().map(|&(voter, _)| self.info.seats(voter)).sum()
        };
        let (header, votes) = by_header.into_iter().max_by_key(|(_, votes)| seats(votes))?;
        (seats(&votes) >= quorum).then_some(Certificate { header, votes })
    }
}
