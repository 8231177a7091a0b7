//! The layout of many clients' payloads in one blob.
//!
//! A *bundle* starts with a [`Table`] of each payload's Keccak-256 and place, so that anybody who can read
//! a blob can find every payload in it. The payloads of one [`Namespace`] lie together, in a *run*
//! that the table marks.
//!
//! The table is only the builder's claim. Whoever uses it checks the bytes against their digest.

mod format;
mod table;

use bytes::{BufMut, Bytes};
use larkspur_wire::LATEST_VERSION;

use self::format::Form;
pub use self::format::{
    ENTRY_BYTES, HEAD_BYTES, PAYLOADS_MAX, PLAIN_ENTRIES_MAX, RUNS_MAX, TABLE_BYTES_MAX,
};
pub use self::table::Table;
pub use crate::digest::Digest;
use crate::namespace::{Namespace, PutId};

/// The length of the longest payload in blobs of this `capacity`: all but a table with one entry.
pub fn payload_bytes_max(capacity: usize) -> usize {
    capacity - HEAD_BYTES - ENTRY_BYTES
}

/// The length of the table of so many `payloads`, in so many `namespaces`.
pub fn table_bytes(payloads: usize, namespaces: usize) -> usize {
    Form::holding(payloads, namespaces).bytes()
}

/// Whether `blob` starts with a table of any version of the protocol.
pub fn is_bundle(blob: &[u8]) -> bool {
    Form::read(blob, LATEST_VERSION).is_some()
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

    /// The most that it adds to a bundle with a plain table: its bytes, its entry, and a marker.
    pub fn packed_bytes(&self) -> usize {
        self.bytes.len() + ENTRY_BYTES * (1 + usize::from(self.namespace.is_some()))
    }
}

/// Writes a bundle over the start of `blob`, which grows if it has to. Each namespace gets one run, in
/// which its payloads keep their order. The table is paged only if a plain one cannot hold them.
pub fn pack(payloads: &[Payload], blob: &mut Vec<u8>) {
    let mut payloads = Vec::from_iter(payloads);
    payloads.sort_by_key(|payload| payload.namespace);
    let (mut entries, mut runs, mut end) = (Vec::new(), Vec::new(), 0);
    for run in payloads.chunk_by(|one, next| one.namespace == next.namespace) {
        runs.extend(run[0].namespace.map(|namespace| (namespace.marker(), end)));
        for Payload { digest, bytes, .. } in run {
            entries.push((*digest, end..end + bytes.len()));
            end += bytes.len();
        }
    }
    let (form, filled) = (Form::holding(entries.len(), runs.len()), blob.len());
    let filler = blob.split_off(filled.min(form.bytes() + end));
    blob.clear();
    blob.reserve_exact(filled.max(form.bytes() + end));
    form.write(entries, &runs, blob);
    payloads.iter().for_each(|payload| blob.put_slice(&payload.bytes));
    blob.put_slice(&filler);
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
        let table = Table::parse(&blob[..Table::bytes_needed(&blob, 1)], blob.len(), 1);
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
        let table = Table::parse(&blob, blob.len() - 1, 1);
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
            assert_eq!(
                Table::parse(&blob, blob.len(), 2).digests_in(name.parse().unwrap()),
                expected
            );
        }
    }

    /// So many payloads in three namespaces and in none. Every `distinct`th has the same bytes.
    fn many(count: usize, distinct: usize) -> Vec<Payload> {
        let payload = |number: usize| Payload {
            namespace: ["", "a", "b", "c"][number % 4].parse().ok(),
            ..Payload::new((number % distinct).to_string().into())
        };
        (0..count).map(payload).collect()
    }

    /// What a proof's checker finds for `digest`, given only the parts of `blob` that it needs.
    fn looked_up(table: &Table, blob: &[u8], digest: Digest) -> Option<std::ops::Range<u64>> {
        let (front, page) = table.parts_for(digest);
        let page = page.map(|page| (page.start, &blob[page]));
        Table::look_up(&blob[..front.min(blob.len())], page, blob.len(), 2, digest)
    }

    #[test]
    fn any_number_of_payloads_are_found_and_listed() {
        for (count, distinct) in [(2045, 2045), (2046, 2046), (3000, 7), (PAYLOADS_MAX, 60_001)] {
            let (payloads, mut blob) = (many(count, distinct), Vec::new());
            pack(&payloads, &mut blob);
            assert_eq!(blob[7], if count <= 2045 { 1 } else { 2 });
            let table = Table::parse(&blob, blob.len(), 2);
            assert_eq!(table.as_bytes().len(), table_bytes(count, 3));
            for Payload { digest, bytes, namespace } in &payloads {
                let place = table.find(*digest).unwrap();
                assert_eq!(blob[place.start as usize..place.end as usize], *bytes);
                assert!(namespace.is_none_or(|namespace| table.lists_in(namespace, *digest)));
            }
            for payload in payloads.iter().step_by(97) {
                assert_eq!(looked_up(&table, &blob, payload.digest), table.find(payload.digest));
            }
            let (namespace, mut seen) = ("b".parse().unwrap(), std::collections::HashSet::new());
            let own = payloads.iter().filter(|payload| payload.namespace == Some(namespace));
            let own = own.map(|payload| payload.digest).filter(|digest| seen.insert(*digest));
            assert_eq!(table.digests_in(namespace), Vec::from_iter(own));
        }
    }

    #[test]
    fn a_paged_table_is_none_in_the_first_version() {
        let (payloads, mut blob) = (many(3000, 3000), Vec::new());
        pack(&payloads, &mut blob);
        let table = Table::parse(&blob, blob.len(), 1);
        assert_eq!(table, Table::parse(b"no bundle", blob.len(), 1));
        assert_eq!(Table::bytes_needed(&blob, 1), 0);
        let look_up =
            |version| Table::look_up(&blob, None, blob.len(), version, payloads[0].digest);
        assert_eq!([1, 2].map(|version| look_up(version).is_some()), [false, true]);
    }

    proptest! {
        #[test]
        fn no_table_points_outside_its_blob(count in 0u32..6, rest: Vec<u8>) {
            let blob = [&b"LARKSPR\x01"[..], &count.to_le_bytes(), &rest].concat();
            for (_, range) in Table::parse(&blob, blob.len(), 2).entries() {
                prop_assert!(range.start <= range.end && range.end <= blob.len());
            }
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn proofs_and_gateways_read_a_damaged_table_alike(
            flips in prop::collection::vec((prop_oneof![8..400_usize, 8..90_000_usize], 1..=255_u8), 1..8),
            copies in prop::collection::vec((0..2100_usize, 0..2100_usize), 0..40),
        ) {
            let (payloads, mut blob) = (many(2100, 1500), vec![0; 200_000]);
            pack(&payloads, &mut blob);
            let entry = |number: usize| HEAD_BYTES + 9 * ENTRY_BYTES + 40 * number;
            copies.iter().for_each(|&(from, to)| blob.copy_within(entry(from)..entry(from) + 32, entry(to)));
            flips.iter().for_each(|&(at, bits)| blob[at] ^= bits);
            let table = Table::parse(&blob, blob.len(), 2);
            prop_assert!(table.entries().all(|(_, place)| place.end <= blob.len()));
            prop_assert!(table.entries().map(|(_, place)| place.len()).sum::<usize>() <= blob.len());
            for payload in &payloads[..1500] {
                prop_assert_eq!(looked_up(&table, &blob, payload.digest), table.find(payload.digest));
            }
        }
    }
}
