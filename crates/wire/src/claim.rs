//! A run's claim to act for its validator or builder, which peers keep and show to its other runs.
//!
//! Invariant: only a holder of the network key that is in force for a claim's slot can make its tag. So
//! a peer can hide a claim, but cannot make one up or extend it.

use larkspur_grid::Hash;

use crate::cursor::{Cursor, Malformed};
use crate::{SlotInfo, Time};

/// A run's statement that it may act in every slot up to some point. `spec/claims.md` has the rules.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Claim {
    /// Whether it is a builder's. A validator that also builds has two processes under one number.
    pub is_builder: bool,
    /// The slot for which it was made.
    pub slot: u64,
    /// The end of the latest slot that the run has claimed, by the chain's schedule. It is zero before the first.
    pub until: Time,
    /// A random number that tells the run from others. Runs on the very same verdict log share it.
    pub run: u64,
    /// Since when the run has followed the chain, by its own clock. A wrong clock only changes which of
    /// two runs goes on, since both compare the same numbers.
    pub since: Time,
    /// A later run whose claim this one has seen, or else zero. That shows the later one that both are alive.
    pub junior: u64,
    /// What authenticates the rest.
    pub tag: [u8; 16],
}

impl Claim {
    /// The length of its encoding.
    pub const BYTES: usize = 53;

    /// The same claim, with the tag that `key` gives it.
    #[must_use]
    pub fn tagged(self, key: &Hash) -> Self {
        let hash = blake3::keyed_hash(key, &self.fields());
        Self { tag: *hash.as_bytes().first_chunk().expect("a hash is longer"), ..self }
    }

    /// Whether `key` has made its tag. The comparison takes constant time.
    pub fn is_tagged_by(&self, key: &Hash) -> bool {
        blake3::hash(&self.tagged(key).tag) == blake3::hash(&self.tag)
    }

    /// Whether its run may act in the slot of `info`. It goes by both number and time, so that neither
    /// bars other runs for long if a chain has announced it wrongly.
    pub fn covers(&self, info: &SlotInfo) -> bool {
        info.slot <= self.slot && info.start < self.until
    }

    /// Whether its run is the one to go on, if that of `other` is alive too.
    pub fn is_senior_to(&self, other: &Self) -> bool {
        (self.since, self.run) < (other.since, other.run)
    }

    /// Its encoding.
    pub fn to_bytes(&self) -> Vec<u8> {
        [&self.fields()[..], &self.tag].concat()
    }

    /// Decodes exactly one claim.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Malformed> {
        let input = &mut Cursor::new(bytes);
        let claim = Self {
            is_builder: input.bool()?,
            slot: input.slot()?,
            until: Time(input.u64()?),
            run: input.u64()?,
            since: Time(input.u64()?),
            junior: input.u64()?,
            tag: input.array()?,
        };
        input.rest().is_empty().then_some(claim).ok_or(Malformed)
    }

    fn fields(&self) -> Vec<u8> {
        let numbers = [self.until.0, self.run, self.since.0, self.junior].map(u64::to_le_bytes);
        let slot = (self.slot as u32).to_le_bytes();
        [&[u8::from(self.is_builder)][..], &slot, numbers.as_flattened()].concat()
    }
}
