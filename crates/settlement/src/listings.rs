//! The tree of a blob's true listings, and the proof that a payload is among them.
//!
//! Invariant: the root follows from the blob's bytes. The table is only the builder's claim, so a
//! listing whose bytes have another digest gets no leaf.

use larkspur_rollup::bundle::{Digest, PAYLOADS_MAX, Table};
use larkspur_rollup::commitment::{Commitment, Place};
use larkspur_wire::{Cursor, HeaderId, Malformed};

use crate::certificate::Subject;
use crate::chunks;
use crate::refusal::Refusal;
use crate::tree::{self, Hash, Node};

/// The slot and the header of a blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Origin {
    slot: u64,
    header: HeaderId,
}

impl Origin {
    fn to_bytes(self) -> Vec<u8> {
        [&self.slot.to_be_bytes()[..], &self.header.0].concat()
    }

    fn read(input: &mut Cursor) -> Result<Self, Malformed> {
        Ok(Self { slot: u64::from_be_bytes(input.array()?), header: HeaderId(input.array()?) })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Listing {
    offset: u32,
    length: u32,
    digest: Digest,
    chunks_root: Hash,
}

impl Listing {
    fn to_bytes(self) -> Vec<u8> {
        let [offset, length] = [self.offset, self.length].map(u32::to_be_bytes);
        [&offset[..], &length, &self.digest.0, &self.chunks_root].concat()
    }

    fn read(input: &mut Cursor) -> Result<Self, Malformed> {
        Ok(Self {
            offset: u32::from_be_bytes(input.array()?),
            length: u32::from_be_bytes(input.array()?),
            digest: Digest(input.array()?),
            chunks_root: input.array()?,
        })
    }

    fn leaf(self, origin: Origin) -> Hash {
        Node::Listing.hash(&[origin.to_bytes(), self.to_bytes()].concat())
    }
}

/// The payloads that a blob truly has. They take 72 bytes each, and prove any of them without the blob.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listings {
    origin: Origin,
    /// In ascending order of their digests.
    entries: Vec<Listing>,
}

impl Listings {
    /// Those of `blob`, which has this `header`, in a `slot` of this `version`. It hashes each byte three times
    /// over, so keep it off a thread that others wait for.
    pub fn of_blob(slot: u64, version: u8, header: HeaderId, blob: &[u8]) -> Self {
        let table = Table::parse(blob, blob.len(), version);
        let entries = table.entries().filter_map(|(digest, place)| {
            let (offset, length, payload) = (place.start as u32, place.len() as u32, &blob[place]);
            let is_true = length > 0 && Digest::of(payload) == digest;
            is_true.then(|| Listing { offset, length, digest, chunks_root: chunks::root(payload) })
        });
        Self { origin: Origin { slot, header }, entries: entries.collect() }
    }

    /// The root of their tree. It is all zeros if there are none.
    pub fn root(&self) -> Hash {
        tree::root(self.leaves())
    }

    /// What a signer who holds the blob vouches for, once the chain has accepted it.
    pub fn subject(&self) -> Subject {
        Subject::Root { slot: self.origin.slot, header: self.origin.header, root: self.root() }
    }

    /// The proof of the payload with this `digest`, if the blob has it.
    pub fn prove(&self, digest: Digest) -> Option<PayloadProof> {
        let index = self.entries.binary_search_by_key(&digest, |listing| listing.digest).ok()?;
        let (listing, siblings) = (self.entries[index], tree::siblings(self.leaves(), vec![index]));
        Some(PayloadProof { origin: self.origin, listing, index: index as u16, siblings })
    }

    /// An encoding for storage.
    pub fn to_bytes(&self) -> Vec<u8> {
        let entries = self.entries.iter().flat_map(|listing| listing.to_bytes());
        self.origin.to_bytes().into_iter().chain(entries).collect()
    }

    /// Reads that encoding. Compare its root with a certificate's before relying on it.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Malformed> {
        let input = &mut Cursor::new(bytes);
        let (origin, entries) = (Origin::read(input)?, input.list(Listing::read)?);
        let is_ascending = entries.is_sorted_by(|one, next| one.digest < next.digest);
        let is_valid = is_ascending && entries.len() <= PAYLOADS_MAX;
        is_valid.then_some(Self { origin, entries }).ok_or(Malformed)
    }

    fn leaves(&self) -> Vec<Hash> {
        self.entries.iter().map(|listing| listing.leaf(self.origin)).collect()
    }
}

/// A listing with its path. It proves the payload to whoever knows [its root](Self::root) to be its slot's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PayloadProof {
    origin: Origin,
    listing: Listing,
    index: u16,
    siblings: Vec<Hash>,
}

impl PayloadProof {
    /// The slot that it names.
    pub fn slot(&self) -> u64 {
        self.origin.slot
    }

    /// The payload's Keccak-256.
    pub fn digest(&self) -> Digest {
        self.listing.digest
    }

    /// The payload's length.
    pub(crate) fn length(&self) -> u32 {
        self.listing.length
    }

    /// The payload's generic commitment.
    pub fn commitment(&self) -> Commitment {
        let (Origin { slot, header }, start) = (self.origin, u64::from(self.listing.offset));
        let range = start..start + u64::from(self.listing.length);
        Commitment::Generic(Place { slot, header, range }, self.digest())
    }

    /// The root to which it leads.
    pub fn root(&self) -> Hash {
        let leaf = (self.index.into(), self.listing.leaf(self.origin));
        let root = tree::fold(vec![leaf], self.siblings.len(), &self.siblings);
        root.expect("the index is within the tree")
    }

    /// Up to 32 bytes of the payload at `offset`, from their [opening](crate::open_payload).
    pub fn read<'a>(&self, offset: u64, opening: &'a [u8]) -> Result<&'a [u8], Refusal> {
        chunks::read(self.listing.chunks_root, self.listing.length as usize, offset, opening)
    }

    /// The encoding, which the contract takes. It has at most 626 bytes.
    pub fn to_bytes(&self) -> Vec<u8> {
        let (origin, listing) = (self.origin.to_bytes(), self.listing.to_bytes());
        [&origin[..], &listing, &self.index.to_be_bytes(), self.siblings.as_flattened()].concat()
    }

    /// Reads the encoding.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Malformed> {
        let input = &mut Cursor::new(bytes);
        let (origin, listing) = (Origin::read(input)?, Listing::read(input)?);
        let (index, siblings) = (u16::from_be_bytes(input.array()?), input.list(Cursor::array)?);
        let is_valid =
            siblings.len() <= tree::depth(PAYLOADS_MAX) && u32::from(index) >> siblings.len() == 0;
        is_valid.then_some(Self { origin, listing, index, siblings }).ok_or(Malformed)
    }
}
