//! Holds back a vote until its node has the whole blob on its disk.
//!
//! A node that has counted knows only that some honest custodians have the blob, and not that they
//! will keep it. So it is asked to fetch the whole blob,
//! and its vote leaves this process only if it got it.
//!
//! The rule is kept where the vote is made, and not where a block is judged. So every honest vote
//! in a block rests on the blob itself, anybody can check that block alone, and a validator whose
//! own link is flooded cannot stall the chain by its doubts.

use std::collections::BTreeMap;

use serde::Deserialize;

use crate::block::BlobVote;
use crate::slashing::Equivocation;
use crate::types::{Hash, Height};

/// How many slots it remembers: more than can be open at once.
const KEPT: usize = 4;

/// What a member learns from its own node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Finding {
    /// The node says "available" in this slot, so the committee's votes are worth waiting for.
    Available(Height),
    /// The node's vote, for a blob that it has on its disk.
    Vote(BlobVote),
    /// The node has seen two headers.
    Equivocation(Box<Equivocation>),
}

/// The data of a `verdict` event that says "available".
#[derive(Deserialize)]
struct Available {
    slot: Height,
    header: Hash,
    ground: String,
}

/// The data of a `confirmation` event that says "confirmed". No other has a header.
#[derive(Deserialize)]
struct Confirmed {
    slot: Height,
    header: Hash,
}

/// A node's latest votes, and what there is to back them.
#[derive(Default)]
pub struct Escrow {
    votes: BTreeMap<Height, BlobVote>,
    /// The latest blobs that the node holds.
    backed: BTreeMap<Height, Hash>,
}

impl Escrow {
    /// Takes one event of the node's stream. Those that say "unavailable" or "unconfirmed" do not
    /// parse, and are left out: to say nothing means the same.
    pub fn hear(&mut self, topic: &str, data: &str) -> Vec<Finding> {
        let mut findings = Vec::new();
        match topic {
            "verdict"
                if let Ok(Available { slot, header, ground }) = serde_json::from_str(data) =>
            {
                findings.push(Finding::Available(slot));
                if ground == "held" {
                    keep(&mut self.backed, slot, header);
                }
            }
            "confirmation" if let Ok(Confirmed { slot, header }) = serde_json::from_str(data) => {
                keep(&mut self.backed, slot, header);
            }
            "vote" if let Ok(vote) = serde_json::from_str::<BlobVote>(data) => {
                keep(&mut self.votes, vote.slot, vote);
            }
            "evidence" if let Ok(proof) = serde_json::from_str(data) => {
                findings.push(Finding::Equivocation(proof));
            }
            _ => {}
        }
        let is_backed =
            |slot: &Height, vote: &mut BlobVote| self.backed.get(slot) == Some(&vote.header);
        findings.extend(self.votes.extract_if(.., is_backed).map(|(_, vote)| Finding::Vote(vote)));
        findings
    }

    /// The slots of the votes that are being held back.
    pub fn awaited(&self) -> Vec<Height> {
        self.votes.keys().copied().collect()
    }
}

fn keep<T>(by_slot: &mut BTreeMap<Height, T>, slot: Height, value: T) {
    by_slot.insert(slot, value);
    if by_slot.len() > KEPT {
        by_slot.pop_first();
    }
}
