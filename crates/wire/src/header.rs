//! The header: the builder's signed commitment to a slot's grid.
//!
//! Invariant: the signature covers the chain, the slot and its randomness, so a header is valid in
//! one slot only.

use larkspur_grid::{Commitment, Context, Hash};

use crate::identity::{Keys, PublicKey, Signature, digest};

/// The digest that a header signs. It binds the commitment to chain, slot, randomness and side.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct HeaderId(pub Hash);

/// Enough of a [`HeaderId`] to tell two headers apart in a small packet.
pub type HeaderTag = [u8; 20];

impl HeaderId {
    /// The ID that a header with this commitment has.
    pub fn of(context: &Context, commitment: &Commitment) -> Self {
        let (slot, side) = (context.slot.to_le_bytes(), (context.side.get() as u16).to_le_bytes());
        let parts: [&[u8]; 5] =
            [&context.chain, &slot, &context.randomness, &side, &commitment.to_bytes()];
        Self(digest("larkspur header v1", &parts))
    }

    /// The short form.
    pub fn tag(&self) -> HeaderTag {
        std::array::from_fn(|index| self.0[index])
    }
}

/// A commitment with its builder's signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    /// What the builder committed to.
    pub commitment: Commitment,
    /// The builder's signature over the [`HeaderId`].
    pub signature: Signature,
}

impl Header {
    /// The size of the encoding.
    pub const BYTES: usize = Commitment::BYTES + 64;

    /// Signs `commitment` as the slot's builder.
    pub fn sign(keys: &dyn Keys, context: &Context, commitment: Commitment) -> Self {
        Self { commitment, signature: keys.sign(&HeaderId::of(context, &commitment).0) }
    }

    /// The digest that names this header.
    pub fn id(&self, context: &Context) -> HeaderId {
        HeaderId::of(context, &self.commitment)
    }

    /// Whether `builder` signed this header for this slot.
    pub fn is_valid(&self, keys: &dyn Keys, context: &Context, builder: &PublicKey) -> bool {
        keys.verify(builder, &self.id(context).0, &self.signature)
    }

    /// The encoding, on the wire and on disk.
    pub fn to_bytes(&self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        bytes[..Commitment::BYTES].copy_from_slice(&self.commitment.to_bytes());
        bytes[Commitment::BYTES..].copy_from_slice(&self.signature.0);
        bytes
    }

    /// Reads the encoding, without checking the signature.
    pub fn from_bytes(bytes: &[u8; Self::BYTES]) -> Self {
        let commitment = Commitment::from_bytes(&std::array::from_fn(|index| bytes[index]));
        let signature = Signature(std::array::from_fn(|index| bytes[Commitment::BYTES + index]));
        Self { commitment, signature }
    }
}
