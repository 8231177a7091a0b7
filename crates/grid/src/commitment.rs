//! What the builder signs, and the circumstances that it is bound to.

use crate::fingerprint::fingerprint_bytes;
use crate::geometry::Side;
use crate::hash::{Domain, Hash, ShortHash};

/// Where and when a grid is published. Its hashes mean nothing in any other context.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Context {
    /// The chain's identity.
    pub chain: Hash,
    /// The slot's number.
    pub slot: u64,
    /// The prior block's randomness.
    pub randomness: Hash,
    /// The size of the grid.
    pub side: Side,
    /// The number of bands into which the columns are divided among their custodians: a power of
    /// two. It follows from the chain's word on the slot, and no hash depends on it.
    pub bands: u16,
}

impl Context {
    /// `domain`, narrowed to this context.
    pub(crate) fn bind(&self, domain: Domain) -> Domain {
        let (slot, side) = (self.slot.to_le_bytes(), (self.side.get() as u16).to_le_bytes());
        domain.within(&[&self.chain[..], &slot, &self.randomness, &side].concat())
    }
}

/// The hashes that the builder signs. They determine a [`Manifest`](crate::Manifest), and through
/// it every cell of a grid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Commitment {
    /// The blob's length in bytes.
    pub length: u32,
    /// The hash of the context, the length and the tree over every line's root.
    pub lines_root: Hash,
    /// The root of the tree over the data columns' fingerprints.
    pub fingerprints_root: Hash,
    /// The root of the tree over the manifest's pages.
    pub pages_root: ShortHash,
}

impl Commitment {
    /// The size of the encoding.
    pub const BYTES: usize = 4 + 32 + 32 + 16;

    /// The fields in order, the length little-endian.
    pub fn to_bytes(&self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        bytes[..4].copy_from_slice(&self.length.to_le_bytes());
        bytes[4..36].copy_from_slice(&self.lines_root);
        bytes[36..68].copy_from_slice(&self.fingerprints_root);
        bytes[68..].copy_from_slice(&self.pages_root);
        bytes
    }

    /// The inverse of [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8; Self::BYTES]) -> Self {
        Self {
            length: u32::from_le_bytes(field(bytes, 0)),
            lines_root: field(bytes, 4),
            fingerprints_root: field(bytes, 36),
            pages_root: field(bytes, 68),
        }
    }
}

fn field<const N: usize>(bytes: &[u8; Commitment::BYTES], offset: usize) -> [u8; N] {
    std::array::from_fn(|index| bytes[offset + index])
}

/// The size of a manifest: its roots, and a fingerprint for each data column.
pub(crate) fn manifest_bytes(side: Side) -> usize {
    roots_bytes(side) + side.data_columns() * fingerprint_bytes(side)
}

/// The size of the roots of all rows and columns.
pub(crate) fn roots_bytes(side: Side) -> usize {
    (side.get() + side.columns()) * size_of::<Hash>()
}
