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
//! An entry of length 0 whose digest is a [marker](Namespace::marker) puts the entries after it, up to
//! the next empty one, into that namespace. A reader that knows no namespaces still finds every payload.
//!
//! The table is only the builder's claim. Whoever uses it checks the bytes against their digest.

use std::collections::HashSet;
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use larkspur_grid::Side;

pub use crate::digest::Digest;
use crate::namespace::{Namespace, PutId};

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

/// A client's bytes, with their digest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payload {
    /// The Keccak-256 of `bytes`.
    pub digest: Digest,
    /// What the client sent.
    pub bytes: Bytes,
    /// The namespace in which it is to be listed.
    pub namespace: Option<Namespace>,
}

impl Payload {
    /// Hashes `bytes`.
    pub fn new(bytes: Bytes) -> Self {
        Self { digest: Digest::of(&bytes), bytes, namespace: None }
    }

    /// What tells its put from others.
    pub fn id(&self) -> PutId {
        PutId { digest: self.digest, namespace: self.namespace }
    }

    /// The most that it adds to a bundle: its bytes, its entry, and a marker.
    pub fn packed_bytes(&self) -> usize {
        self.bytes.len() + ENTRY_BYTES * (1 + usize::from(self.namespace.is_some()))
    }
}

/// Writes a bundle over the start of `blob`, which grows if it has to. Each namespace gets one run, in
/// which its payloads keep their order.
pub fn pack(payloads: &[Payload], blob: &mut Vec<u8>) {
    let mut payloads = Vec::from_iter(payloads);
    payloads.sort_by_key(|payload| payload.namespace);
    let mut entries = Vec::new();
    for run in payloads.chunk_by(|one, next| one.namespace == next.namespace) {
        entries.extend(run[0].namespace.map(|namespace| (namespace.marker(), &[][..])));
        entries.extend(run.iter().map(|payload| (payload.digest, &payload.bytes[..])));
    }
    let lengths = entries.iter().map(|(_, bytes)| ENTRY_BYTES + bytes.len());
    blob.resize(blob.len().max(HEAD_BYTES + lengths.sum::<usize>()), 0);
    let mut out = &mut blob[..];
    out.put_slice(&MAGIC);
    out.put_u32_le(entries.len() as u32);
    for (digest, bytes) in &entries {
        out.put_slice(&digest.0);
        out.put_u32_le(bytes.len() as u32);
    }
    entries.iter().for_each(|(_, bytes)| out.put_slice(bytes));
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
        let mut entries = Vec::from_iter(Self::in_order(start, blob_bytes));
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

    /// The digests that a blob lists in `namespace`, each once and in the table's order. The arguments
    /// are those of [`Table::parse`], and [`Table::find`] gives the places, none of which is empty.
    pub fn digests_in(namespace: Namespace, start: &[u8], blob_bytes: usize) -> Vec<Digest> {
        let (marker, mut is_inside, mut spent) = (namespace.marker(), false, HashSet::new());
        let own = Self::in_order(start, blob_bytes).filter(|(digest, bytes)| {
            if bytes.is_empty() {
                is_inside = *digest == marker;
            }
            !bytes.is_empty() && is_inside && spent.insert(*digest)
        });
        let table = Self::parse(start, blob_bytes);
        let has_bytes =
            |digest: &Digest| table.find(*digest).is_some_and(|bytes| !bytes.is_empty());
        own.map(|(digest, _)| digest).filter(has_bytes).collect()
    }

    /// Every entry, up to the first that would end after the blob.
    fn in_order(start: &[u8], blob_bytes: usize) -> impl Iterator<Item = (Digest, Range<u32>)> {
        let mut end = Self::bytes_needed(start);
        let table = start.get(HEAD_BYTES..end).unwrap_or_default();
        table.chunks_exact(ENTRY_BYTES).map_while(move |mut entry| {
            let (mut digest, offset) = (Digest([0; 32]), end);
            entry.copy_to_slice(&mut digest.0);
            end = offset.saturating_add(entry.get_u32_le() as usize);
            (end <= blob_bytes).then_some((digest, offset as u32..end as u32))
        })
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
        for Payload { digest, bytes, .. } in payloads {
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

    #[test]
    fn each_namespace_lists_its_own_payloads_in_order_though_another_has_the_same_bytes() {
        let names = [Some("b"), None, Some("a"), Some("b"), Some("b")];
        let (mut payloads, mut blob) = (payloads(&["1", "shared", "2", "shared", "3"]), Vec::new());
        for (payload, name) in payloads.iter_mut().zip(names) {
            payload.namespace = name.map(|name| name.parse().unwrap());
        }
        pack(&payloads, &mut blob);
        for (name, expected) in [("a", &["2"][..]), ("b", &["1", "shared", "3"]), ("c", &[])] {
            let expected = Vec::from_iter(expected.iter().map(|text| Digest::of(text.as_bytes())));
            assert_eq!(Table::digests_in(name.parse().unwrap(), &blob, blob.len()), expected);
        }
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
