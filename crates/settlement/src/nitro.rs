//! The certificate that an Arbitrum Nitro chain posts on Ethereum in place of a batch.
//!
//! Invariant: a certificate that has been posted is valid for good or invalid for good. It quotes the
//! hash of the block before its root's relay, which nobody knew earlier, and a receipt never changes.

use larkspur_wire::{Cursor, Malformed};

use crate::listings::PayloadProof;
use crate::tree::Hash;

/// What the contract keeps of a slot whose root it has taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    /// The root of the slot's listings.
    pub root: Hash,
    /// The hash of the Ethereum block before the one in which it was taken.
    pub anchor: Hash,
}

/// A payload's proof, tied to the relay of its slot's root.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NitroCertificate {
    /// The anchor in the slot's [`Receipt`].
    pub anchor: Hash,
    /// The proof of the batch.
    pub proof: PayloadProof,
}

impl NitroCertificate {
    /// Nitro's byte for an external provider, Larkspur's L, and a version that no commitment has.
    pub const PREFIX: [u8; 3] = [1, b'L', 1];

    /// Whether Nitro's prover can prove each read of its batch. The replay reads 32 bytes at a time until
    /// it gets fewer, and the prover refuses a read that gives none.
    pub fn is_provable(&self) -> bool {
        !self.proof.length().is_multiple_of(32)
    }

    /// Whether `receipt`, which the contract has for its proof's slot, bears it out.
    pub fn matches(&self, receipt: Option<Receipt>) -> bool {
        receipt == Some(Receipt { root: self.proof.root(), anchor: self.anchor })
    }

    /// The encoding.
    pub fn to_bytes(&self) -> Vec<u8> {
        [&Self::PREFIX[..], &self.anchor, &self.proof.to_bytes()].concat()
    }

    /// Reads the encoding. What it refuses, the contract calls invalid.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut input = Cursor::new(bytes.strip_prefix(&Self::PREFIX).ok_or(Malformed)?);
        Ok(Self { anchor: input.array()?, proof: PayloadProof::from_bytes(input.rest())? })
    }
}

/// Splits what Nitro's prover gives the contract into the certificate and the bytes after it.
pub(crate) fn unframe(proof: &[u8]) -> Result<(&[u8], &[u8]), Malformed> {
    let mut input = Cursor::new(proof);
    let size = u64::from_be_bytes(input.array()?).try_into().map_err(|_| Malformed)?;
    Ok((input.bytes(size)?, input.rest()))
}
