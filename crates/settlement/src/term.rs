//! A term: the summary of one set of signers, by which the contract knows them.

use larkspur_wire::{Cursor, Malformed};

use crate::tree::{Hash, keccak};

/// The hash of a [`Term`]. It covers the chain, the term's number and its signers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TermId(pub Hash);

/// The time in office of one set of signers. [`Signers::term`](crate::Signers::term) makes one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Term {
    /// The identity of the Larkspur chain.
    pub chain: Hash,
    /// Its number, which is above that of the term before.
    pub number: u64,
    /// The first slot that it signs. The last is the one before its successor's first.
    pub first_slot: u64,
    /// From this Unix second on its signatures count for nothing, since the stake may have left.
    pub expiry: u64,
    /// How many signers have a key.
    pub count: u16,
    /// The weight of all who were drawn, with a key or without.
    pub total_weight: u64,
    /// The weight of those with a key.
    pub keyed_weight: u64,
    /// The root of the tree of their keys and weights.
    pub signers_root: Hash,
    /// The sum of their keys, uncompressed.
    pub key_sum: [u8; 96],
}

/// Whether `weight` is over five sixths of `total`. See journal/settlement-review.md for the odds.
pub(crate) fn is_quorum(weight: u64, total: u64) -> bool {
    6 * u128::from(weight) > 5 * u128::from(total)
}

impl Term {
    /// Its ID.
    pub fn id(&self) -> TermId {
        TermId(keccak(&[b"larkspur term v1", &self.to_bytes()]))
    }

    /// Whether it may take over from `parent`.
    pub fn follows(&self, parent: &Self) -> bool {
        self.chain == parent.chain
            && self.number > parent.number
            && self.first_slot > parent.first_slot
    }

    /// The encoding, of 202 bytes.
    pub fn to_bytes(&self) -> Vec<u8> {
        [
            &self.chain[..],
            &self.number.to_be_bytes(),
            &self.first_slot.to_be_bytes(),
            &self.expiry.to_be_bytes(),
            &self.count.to_be_bytes(),
            &self.total_weight.to_be_bytes(),
            &self.keyed_weight.to_be_bytes(),
            &self.signers_root,
            &self.key_sum,
        ]
        .concat()
    }

    /// Reads the encoding.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut input = Cursor::new(bytes);
        let term = Self::read(&mut input)?;
        input.end().map(|()| term)
    }

    pub(crate) fn read(input: &mut Cursor) -> Result<Self, Malformed> {
        Ok(Self {
            chain: input.array()?,
            number: u64::from_be_bytes(input.array()?),
            first_slot: u64::from_be_bytes(input.array()?),
            expiry: u64::from_be_bytes(input.array()?),
            count: u16::from_be_bytes(input.array()?),
            total_weight: u64::from_be_bytes(input.array()?),
            keyed_weight: u64::from_be_bytes(input.array()?),
            signers_root: input.array()?,
            key_sum: input.array()?,
        })
    }
}
