//! The layout of many clients' payloads in one blob.
//!
//! A *bundle* describes itself, so that anybody who can read a blob can find every payload in it:
//!
//! | Bytes | Content |
//! |---|---|
//! | 8 | `LARKSPR` and the version, 1 |
//! | 4 | the number of payloads, little-endian |
//! | 36 each | a payload's Keccak-256 and its length |
//! | the rest | the payloads in that order, then anything |
//!
//! The table is only the builder's claim. Whoever uses it checks the bytes against their digest.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use larkspur_grid::Side;
use sha3::{Digest as _, Keccak256};

const MAGIC: [u8; 8] = *b"LARKSPR\x01";
/// The bytes of a bundle before its first entry.
pub const HEAD_BYTES: usize = MAGIC.len() + 4;
/// The bytes of one entry of the table.
pub const ENTRY_BYTES: usize = 32 + 4;
/// The most payloads in a bundle. The limit keeps the table within the first column of a full grid,
/// and an hour of tables within 50 MB of a gateway's memory.
pub const ENTRIES_MAX: usize = 2048;

/// The length of the longest payload: a whole blob, less a table with one entry.
pub fn payload_bytes_max(side: Side) -> usize {
    side.capacity_bytes() - HEAD_BYTES - ENTRY_BYTES
}

/// What a payload of `bytes` counts as when a blob is shared out. An entry in the table is scarce
/// too, so the smallest payload costs an entry's share of the blob.
pub fn charged_bytes(side: Side, bytes: usize) -> usize {
    (ENTRY_BYTES + bytes).clamp(side.capacity_bytes() / ENTRIES_MAX, side.capacity_bytes())
}

/// Whether `blob` starts with a table.
pub fn is_bundle(blob: &[u8]) -> bool {
    Table::count(blob).is_some()
}

/// The Keccak-256 of a payload, which is how rollups name their data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Digest(pub [u8; 32]);

impl Digest {
    /// The digest of `bytes`.
    pub fn of(bytes: &[u8]) -> Self {
        Self(Keccak256::digest(bytes).into())
    }
}

/// A client's bytes, with their digest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payload {
    /// The Keccak-256 of `bytes`.
    pub digest: Digest,
    /// What the client sent.
    pub bytes: Bytes,
}

impl Payload {
    /// Hashes `bytes`.
    pub fn new(bytes: Bytes) -> Self {
        Self { digest: Digest::of(&bytes), bytes }
    }
}

/// Writes a bundle over the start of `blob`, which grows if it has to.
pub fn pack(payloads: &[Payload], blob: &mut Vec<u8>) {
    let lengths = payloads.iter().map(|payload| ENTRY_BYTES + payload.bytes.len());
    blob.resize(blob.len().max(HEAD_BYTES + lengths.sum::<usize>()), 0);
    let mut out = &mut blob[..];
    out.put_slice(&MAGIC);
    out.put_u32_le(payloads.len() as u32);
    for Payload { digest, bytes } in payloads {
        out.put_slice(&digest.0);
        out.put_u32_le(bytes.len() as u32);
    }
    payloads.iter().for_each(|payload| out.put_slice(&payload.bytes));
}

/// What a blob says that it holds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Table {
    /// Each payload's digest and its bytes in the blob, sorted by digest.
    entries: Vec<(Digest, Range<u32>)>,
}

impl Table {
    /// How much of a blob [`Table::parse`] needs, given its start.
    pub fn bytes_needed(start: &[u8]) -> usize {
        Self::count(start).map_or(0, |count| HEAD_BYTES + count * ENTRY_BYTES)
    }

    /// Reads the table from the start of a blob of `blob_bytes`. A blob that is not a bundle holds
    /// nothing, and only the first entry for a digest counts.
    pub fn parse(start: &[u8], blob_bytes: usize) -> Self {
        let mut offset = Self::bytes_needed(start);
        let table = start.get(HEAD_BYTES..offset).unwrap_or_default();
        let mut entries = Vec::new();
        for mut entry in table.chunks_exact(ENTRY_BYTES) {
            let mut digest = Digest([0; 32]);
            entry.copy_to_slice(&mut digest.0);
            let end = offset.saturating_add(entry.get_u32_le() as usize);
            if end > blob_bytes {
                break;
            }
            entries.push((digest, offset as u32..end as u32));
            offset = end;
        }
        entries.sort_by_key(|(digest, _)| *digest);
        entries.dedup_by_key(|(digest, _)| *digest);
        Self { entries }
    }

    /// Where in the blob the payload with this digest is said to be.
    pub fn find(&self, digest: Digest) -> Option<Range<u64>> {
        let index = self.entries.binary_search_by_key(&digest, |(digest, _)| *digest).ok()?;
        let Range { start, end } = self.entries[index].1;
        Some(start.into()..end.into())
    }

    /// Each payload that is listed, with where in the blob it is said to be.
    pub fn entries(&self) -> impl Iterator<Item = (Digest, Range<usize>)> {
        self.entries
            .iter()
            .map(|(digest, bytes)| (*digest, bytes.start as usize..bytes.end as usize))
    }

    fn count(start: &[u8]) -> Option<usize> {
        let count = start.strip_prefix(&MAGIC)?.try_get_u32_le().ok()? as usize;
        (count <= ENTRIES_MAX).then_some(count)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn payloads(texts: &[&'static str]) -> Vec<Payload> {
        texts.iter().map(|text| Payload::new(Bytes::from_static(text.as_bytes()))).collect()
    }

    #[test]
    fn the_digest_is_ethereums_keccak_and_not_sha3() {
        assert!(hex::encode(Digest::of(b"").0).starts_with("c5d2460186f7233c"));
    }

    #[test]
    fn every_payload_is_found_where_the_table_says_whatever_follows_it() {
        let (payloads, mut blob) = (payloads(&["one", "three", "2"]), vec![0xee; 500]);
        pack(&payloads, &mut blob);
        let table = Table::parse(&blob[..Table::bytes_needed(&blob)], blob.len());
        for Payload { digest, bytes } in payloads {
            let range = table.find(digest).unwrap();
            assert_eq!(blob[range.start as usize..range.end as usize], bytes);
        }
        assert_eq!((blob.len(), table.find(Digest::of(b"four"))), (500, None));
    }

    #[test]
    fn a_payload_that_would_end_after_the_blob_is_not_listed() {
        let (payloads, mut blob) = (payloads(&["kept", "cut off"]), Vec::new());
        pack(&payloads, &mut blob);
        let table = Table::parse(&blob, blob.len() - 1);
        assert!(table.find(payloads[0].digest).is_some());
        assert!(table.find(payloads[1].digest).is_none());
    }

    proptest! {
        #[test]
        fn no_table_points_outside_its_blob(count in 0u32..6, rest: Vec<u8>) {
            let blob = [&MAGIC[..], &count.to_le_bytes(), &rest].concat();
            for (_, range) in Table::parse(&blob, blob.len()).entries {
                prop_assert!(range.start <= range.end && range.end as usize <= blob.len());
            }
        }
    }
}
