//! Every hash in this crate is keyed BLAKE3, and the key names what is being hashed.

use blake3::IncrementCounter;
use blake3::platform::{Platform, words_from_le_bytes_32};

/// A BLAKE3 hash. Everything that safety rests on is committed with these.
pub type Hash = [u8; 32];

/// The first half of a BLAKE3 hash, for proofs that ride in every packet.
///
/// Nobody can match a given one, but 2^64 work finds a collision. So leaves are keyed by the slot's
/// randomness, which leaves seconds for that work, and only liveness rests on them: bad data that
/// got past would still be refused by the full hashes.
pub type ShortHash = [u8; 16];

/// A key that keeps one use of the hash function apart from all others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Domain(Hash);

impl Domain {
    pub const CELL: Self = Self::named("larkspur 1 cell");
    pub const LINE_NODE: Self = Self::named("larkspur 1 line node");
    pub const LINE_ROOTS: Self = Self::named("larkspur 1 line roots");
    pub const CHALLENGE: Self = Self::named("larkspur 1 challenge");
    pub const FINGERPRINTS: Self = Self::named("larkspur 1 fingerprints");
    pub const PAGE: Self = Self::named("larkspur 1 page");
    pub const PIECE_PART: Self = Self::named("larkspur 1 piece part");
    pub const PIECE: Self = Self::named("larkspur 1 piece");
    pub const SHORT_NODE: Self = Self::named("larkspur 1 short node");

    /// Leaves the last two bytes for [`Self::numbered`].
    const fn named(name: &str) -> Self {
        assert!(name.len() <= 30);
        let mut key = [0; 32];
        key.split_at_mut(name.len()).0.copy_from_slice(name.as_bytes());
        Self(key)
    }

    /// One of 65,536 domains under a name, at no cost in hashing.
    pub fn numbered(mut self, number: u16) -> Self {
        self.0[30..].copy_from_slice(&number.to_le_bytes());
        self
    }

    /// A domain of its own for each value of `scope`.
    pub fn within(self, scope: &[u8]) -> Self {
        Self(self.hash(scope))
    }

    pub fn key(&self) -> &[u8] {
        &self.0
    }

    pub fn hash(self, input: &[u8]) -> Hash {
        blake3::keyed_hash(&self.0, input).into()
    }

    /// Fills `output` with bytes that nobody can predict without `input`.
    pub fn expand(self, input: &[u8], output: &mut [u8]) {
        blake3::Hasher::new_keyed(&self.0).update(input).finalize_xof().fill(output);
    }

    /// [`Self::hash`] of each input, up to 16 side by side. `N` is a multiple of 64 up to 1,024.
    ///
    /// `blake3` exports this but does not document it, so a test holds it to the documented call.
    pub fn hash_each<const N: usize>(self, inputs: &[&[u8; N]], hashes: &mut [Hash]) {
        // The flags of the BLAKE3 specification, section 2.2.
        const CHUNK_START: u8 = 1;
        const CHUNK_END: u8 = 2;
        const ROOT: u8 = 8;
        const KEYED_HASH: u8 = 16;
        const { assert!(N > 0 && N <= blake3::CHUNK_LEN && N.is_multiple_of(blake3::BLOCK_LEN)) };
        assert_eq!(inputs.len(), hashes.len());
        Platform::detect().hash_many(
            inputs,
            &words_from_le_bytes_32(&self.0),
            0,
            IncrementCounter::No,
            KEYED_HASH,
            CHUNK_START,
            CHUNK_END | ROOT,
            hashes.as_flattened_mut(),
        );
    }

    /// [`Self::hash`] of each `N` bytes of `bytes`.
    pub fn hash_chunks<const N: usize>(self, bytes: &[u8]) -> Vec<Hash> {
        let inputs: Vec<&[u8; N]> = bytes.as_chunks().0.iter().collect();
        let mut hashes = vec![Hash::default(); inputs.len()];
        self.hash_each(&inputs, &mut hashes);
        hashes
    }
}

/// The first `N` bytes of a hash.
pub(crate) fn shorten<const N: usize>(hash: Hash) -> [u8; N] {
    std::array::from_fn(|index| hash[index])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn batches_match_single_hashes<const N: usize>() {
        let mut bytes = vec![0; 31 * N];
        Domain::CHALLENGE.expand(&[], &mut bytes);
        let singly: Vec<Hash> = bytes.chunks(N).map(|chunk| Domain::CELL.hash(chunk)).collect();
        assert_eq!(Domain::CELL.hash_chunks::<N>(&bytes), singly);
    }

    #[test]
    fn hashing_side_by_side_is_plain_keyed_blake3() {
        batches_match_single_hashes::<64>();
        batches_match_single_hashes::<128>();
        batches_match_single_hashes::<512>();
        batches_match_single_hashes::<1024>();
    }
}
