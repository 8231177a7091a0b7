//! Larkspur's evidence of two headers (spec/evidence.md), which every member checks for itself.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Deserialize;

use crate::types::{Hash, Height, Hex, PublicKey, Signature, digest, verify};

/// The first byte of such evidence.
const TWO_HEADERS: u8 = 1;

/// A commitment to a grid, and the builder's signature.
type Header = (Hex<84>, Signature);

/// The data of an `evidence` event whose offence is `equivocation`.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Deserialize,
)]
pub struct Equivocation {
    pub slot: Height,
    pub evidence: Hex<297>,
}

impl Equivocation {
    /// Whether `builder` has signed two headers, in a slot with this `randomness` and side of `grid`.
    pub fn is_proven(&self, chain: Hash, randomness: Hash, grid: u16, builder: &PublicKey) -> bool {
        let is_signed = |(commitment, signature): &Header| {
            let id =
                digest("larkspur header v1", &(chain, self.slot, randomness, grid, commitment));
            verify(builder, id, signature)
        };
        borsh::from_slice(&self.evidence.0).is_ok_and(|(kind, headers): (u8, [Header; 2])| {
            kind == TWO_HEADERS && headers[0].0 != headers[1].0 && headers.iter().all(is_signed)
        })
    }
}
