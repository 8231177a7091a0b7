//! The hash by which a payload is known.

use sha3::{Digest as _, Keccak256};

/// The Keccak-256 of a payload, which is how rollups name their data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Digest(pub [u8; 32]);

impl Digest {
    /// The digest of `bytes`.
    pub fn of(bytes: &[u8]) -> Self {
        Self(Keccak256::digest(bytes).into())
    }

    /// The digest of the payload that `parts` make up, in order.
    pub fn of_parts<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> Self {
        Self(parts.into_iter().fold(Keccak256::new(), Keccak256::chain_update).finalize().into())
    }
}
