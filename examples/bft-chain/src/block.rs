//! What a block holds: the decision on one slot, and all that the next slot is derived from.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Deserialize;

use crate::slashing::Equivocation;
use crate::types::{Hash, Height, Member, Number, Signature, Time, digest};

/// Signatures on one statement, by signer.
pub type Signatures = BTreeMap<Number, Signature>;

/// One block of the chain.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Block {
    pub height: Height,
    pub parent: Hash,
    pub author: Number,
    /// The blob of the slot whose number is `height`, if that is available.
    pub blob: Option<Blob>,
    /// A change of the validators.
    pub change: Option<Change>,
    /// Proof against a builder, which loses its bond and its turns.
    pub slashing: Option<Equivocation>,
    /// When the slot starts that this block opens.
    pub next_start: Time,
    /// The secret whose hash was `commitment` in the author's last block. It stirs the randomness.
    pub reveal: Option<Hash>,
    /// The hash of the secret that the author will reveal in its next block.
    pub commitment: Hash,
}

impl Block {
    /// The hash by which votes and the next block name this one.
    pub fn id(&self) -> Hash {
        digest("bft-chain block", self)
    }
}

/// A blob as the chain has it: the ID of its header, and the committee's votes that it is available.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Blob {
    pub header: Hash,
    pub votes: Signatures,
}

/// A new list of validators, and the present ones' endorsements of it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Change {
    pub validators: Vec<Member>,
    pub endorsements: Signatures,
}

/// A committee member's "available", signed with its own key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Deserialize)]
pub struct BlobVote {
    pub slot: Height,
    pub validator: Number,
    pub header: Hash,
    pub signature: Signature,
}

impl BlobVote {
    /// What a member signs, by Larkspur's rule.
    pub fn digest(chain: Hash, slot: Height, header: Hash) -> Hash {
        digest("larkspur vote v1", &(chain, slot, 1u8, header))
    }
}

/// A validator's word that it wants `validators` to take over.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Endorsement {
    pub validator: Number,
    pub validators: Vec<Member>,
    pub signature: Signature,
}
