//! What a gateway remembers of a slot, in memory and in its archive.

use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, LazyLock};

use bytes::{BufMut, Bytes};
use futures_util::{StreamExt, stream};
use larkspur_grid::{Layout, Manifest, Side};
use larkspur_rollup::bundle::{Digest, Table};
use larkspur_rollup::commitment::{Commitment, Place};
use larkspur_rollup::namespace::{Namespace, PutId};
use larkspur_rollup::proof::AcceptedHeader;
use larkspur_wire::{
    Cursor, Decision, Header, HeaderId, LATEST_VERSION, Malformed, Network, PublicKey, SecretKey,
    Signature, SlotInfo, Time, Validator, Vote,
};

/// The most that a segment holds, unless one column is longer. Smaller ones cost more requests, and larger
/// ones make a gateway read and keep more of others' bytes around its own payloads.
const SEGMENT_BYTES_MAX: usize = 512 << 10;
/// How many segments of one payload are read at once.
const SEGMENTS_AT_ONCE: usize = 8;

/// Nothing is signed here. Keys are needed only to verify.
pub(super) static KEYS: LazyLock<SecretKey> = LazyLock::new(|| SecretKey::from_seed(&[0; 32]));

/// The chain's decision on a slot, and what its blob lists. Every slot has one in the archive.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Record {
    /// The slot is the last of these numbers. The chain skipped the others.
    pub settles: RangeInclusive<u64>,
    pub start: Time,
    /// `None` if the chain accepted no blob.
    pub blob: Option<Listing>,
}

/// An accepted blob, and the payloads that it says it holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Listing {
    pub header: HeaderId,
    pub layout: Layout,
    pub table: Arc<Table>,
}

impl Record {
    pub fn new(decision: &Decision, blob: Option<Listing>) -> Self {
        let record = Self { settles: decision.settles(), start: decision.info.start, blob };
        assert!(record.is_of(decision));
        record
    }

    pub fn slot(&self) -> u64 {
        *self.settles.end()
    }

    /// Whether this record says what `decision` says.
    pub fn is_of(&self, decision: &Decision) -> bool {
        (&self.settles, self.start) == (&decision.settles(), decision.info.start)
            && self.blob.as_ref().map(|blob| blob.header) == decision.header()
    }

    /// Where the slot's blob says that it has the payload with `digest`.
    pub fn place_of(&self, digest: Digest) -> Option<Place> {
        let blob = self.blob.as_ref()?;
        Some(Place { slot: self.slot(), header: blob.header, range: blob.table.find(digest)? })
    }

    /// The same, if the blob also lists it in the namespace of `id`.
    pub fn place_of_put(&self, PutId { digest, namespace }: PutId) -> Option<Place> {
        let (place, blob) = (self.place_of(digest)?, self.blob.as_ref()?);
        namespace.is_none_or(|namespace| blob.table.lists_in(namespace, digest)).then_some(place)
    }

    /// What the slot's blob lists in `namespace`, in order.
    pub fn commitments_in(&self, namespace: Namespace) -> Vec<Commitment> {
        let digests = self.blob.iter().flat_map(|blob| blob.table.digests_in(namespace));
        digests
            .filter_map(|digest| Some(Commitment::Generic(self.place_of(digest)?, digest)))
            .collect()
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        [*self.settles.start(), self.slot(), self.start.0]
            .iter()
            .for_each(|it| out.put_u64_le(*it));
        out.put_u8(self.blob.is_some().into());
        if let Some(blob) = &self.blob {
            out.put_slice(&blob.header.0);
            out.put_u32_le(blob.layout.length() as u32);
            out.put_slice(blob.table.as_bytes());
        }
        out
    }

    pub fn decode(input: &mut Cursor, side: Side) -> Result<Self, Malformed> {
        let (settles, start) = (input.u64()?..=input.u64()?, Time(input.u64()?));
        let blob = input.bool()?.then(|| {
            let (header, length) = (HeaderId(input.array()?), input.u32()? as usize);
            // A record has no bytes of a table that its slot's version does not know.
            Ok(Listing::new(header, Layout::new(side, length), input.rest(), LATEST_VERSION))
        });
        let blob = blob.transpose()?;
        if settles.is_empty() { Err(Malformed) } else { Ok(Self { settles, start, blob }) }
    }
}

impl Listing {
    /// `start` is the start of the blob, with all of its table, and `version` is its slot's.
    pub fn new(header: HeaderId, layout: Layout, start: &[u8], version: u8) -> Self {
        Self { header, layout, table: Arc::new(Table::parse(start, layout.length(), version)) }
    }

    /// The columns that show the blob's table, or that it has none.
    pub fn start_columns(&self) -> Range<usize> {
        self.layout.whole_columns(&(0..self.table.as_bytes().len().max(1)))
    }

    /// The columns with the table, if a proof of the payload at `bytes` needs some of them besides its own.
    pub fn table_columns(&self, bytes: &Range<usize>) -> Option<Range<usize>> {
        (bytes.start >= self.layout.column_bytes()).then(|| self.start_columns())
    }

    /// Those of them that the proof of `digest` shows: the first few, and those with its page if they lack that.
    pub fn columns_for(&self, digest: Digest) -> (Range<usize>, Option<Range<usize>>) {
        let (front_bytes, page) = self.table.parts_for(digest);
        let front = self.layout.whole_columns(&(0..front_bytes));
        match page.map(|page| self.layout.whole_columns(&page)) {
            Some(page) if page.start > front.end => (front, Some(page)),
            Some(page) => (0..page.end, None),
            None => (front, None),
        }
    }

    /// The numbers of the segments that hold `bytes`. A segment is a run of whole columns, and is
    /// the unit in which a blob is archived.
    pub fn segments_of(&self, bytes: &Range<usize>) -> Range<usize> {
        bytes.start / self.segment_bytes()..bytes.end.div_ceil(self.segment_bytes())
    }

    /// The bytes of the blob that segment `number` holds.
    pub fn segment(&self, number: usize) -> Range<usize> {
        let size = self.segment_bytes();
        number * size..((number + 1) * size).min(self.layout.length())
    }

    /// The numbers of the columns of segment `number` that hold any of `bytes`.
    pub fn columns_of(&self, number: usize, bytes: &Range<usize>) -> Range<usize> {
        let (held, size) = (self.segment(number), self.layout.column_bytes());
        let (start, end) = (bytes.start.max(held.start), bytes.end.min(held.end));
        if start < end { start / size..end.div_ceil(size) } else { 0..0 }
    }

    /// The bytes of the blob that the column with this `number` holds.
    pub fn column(&self, number: usize) -> Range<usize> {
        let at = |number: usize| {
            number.saturating_mul(self.layout.column_bytes()).min(self.layout.length())
        };
        at(number)..at(number.saturating_add(1))
    }

    /// Puts `bytes` together from the segments that hold them, which `read` gives by number.
    ///
    /// Each is copied and let go as it comes, so a long payload is never in memory twice.
    pub async fn gather<E, F: Future<Output = Result<Bytes, E>>>(
        &self,
        bytes: &Range<usize>,
        read: impl FnMut(usize) -> F,
    ) -> Result<Bytes, E> {
        let mut segments =
            stream::iter(self.segments_of(bytes)).map(read).buffered(SEGMENTS_AT_ONCE);
        let mut gathered = Vec::new();
        while let Some(segment) = segments.next().await.transpose()? {
            let start = (bytes.start + gathered.len()) % self.segment_bytes();
            let missing = bytes.len() - gathered.len();
            gathered.reserve_exact(missing);
            gathered.extend_from_slice(&segment[start..segment.len().min(start + missing)]);
        }
        Ok(gathered.into())
    }

    fn segment_bytes(&self) -> usize {
        let column = self.layout.column_bytes();
        column * (SEGMENT_BYTES_MAX / column).max(1)
    }
}

/// Whether `vote` is its validator's "available" for `header`, by the rules of a proof's checker.
pub(super) fn is_valid_vote(
    network: &Network,
    info: &SlotInfo,
    header: HeaderId,
    &(voter, signature): &(Validator, Signature),
) -> bool {
    let vote = Vote { slot: info.slot, voter, available: Some(header), signature };
    info.in_committee(voter) && vote.is_valid(&*KEYS, &network.chain, &info.validators)
}

/// All that a proof needs besides the blob's own bytes.
#[derive(Clone, Debug)]
pub(super) struct Evidence {
    pub accepted: AcceptedHeader,
    pub manifest: Arc<Manifest>,
}

impl Evidence {
    /// The evidence of the blob that `decision` accepted, which has this `header` and this `manifest`.
    pub fn new(decision: &Decision, header: Header, manifest: Arc<Manifest>) -> Self {
        let (context, builder) = (*manifest.context(), decision.info.builder.key);
        let certificate = decision.accepted.clone().filter(|it| it.header == header.id(&context));
        let votes = certificate.expect("reads ask for the accepted header").votes;
        Self { accepted: AcceptedHeader { context, builder, header, votes }, manifest }
    }

    /// The header that the chain accepted.
    pub fn header(&self) -> HeaderId {
        self.accepted.header.id(&self.accepted.context)
    }

    /// Whether the header has its builder's signature, which its ID does not cover.
    pub fn is_signed(&self) -> bool {
        let AcceptedHeader { context, builder, header, .. } = &self.accepted;
        header.is_valid(&*KEYS, context, builder)
    }

    pub fn encode(&self) -> Vec<u8> {
        let AcceptedHeader { context, builder, header, votes } = &self.accepted;
        let mut out = context.randomness.to_vec();
        out.put_slice(&builder.0);
        out.put_slice(&header.to_bytes());
        out.put_u32_le(votes.len() as u32);
        for (voter, signature) in votes {
            out.put_u32_le(voter.0);
            out.put_slice(&signature.0);
        }
        out.put_slice(self.manifest.as_bytes());
        out
    }

    pub fn decode(input: &mut Cursor, network: &Network, slot: u64) -> Result<Self, Malformed> {
        let context = AcceptedHeader::context(network.chain, slot, input.array()?, network.side);
        let (builder, header) = (PublicKey(input.array()?), Header::from_bytes(&input.array()?));
        let votes = (0..input.u32()?).map(|_| Ok((input.validator()?, Signature(input.array()?))));
        let votes = votes.collect::<Result<_, _>>()?;
        let manifest = Manifest::from_bytes(context, header.commitment, input.rest());
        let manifest = Arc::new(manifest.map_err(|_| Malformed)?);
        Ok(Self { accepted: AcceptedHeader { context, builder, header, votes }, manifest })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]

        #[test]
        fn segments_are_whole_columns_and_give_back_any_bytes(length in 1..6_000_000_usize, is_tall: bool, a: usize, b: usize) {
            let blob: Bytes = (0..length).map(|index| (index % 251) as u8).collect();
            let listing = Listing::new(HeaderId([0; 32]), Layout::new(if is_tall { Side::MIN } else { Side::FULL }, length), &[], LATEST_VERSION);
            let bytes = a % length..a % length + 1 + b % (length - a % length);
            let held: Vec<_> = listing.segments_of(&bytes).map(|it| listing.segment(it)).collect();
            prop_assert!(held.iter().all(|it| listing.layout.whole_columns(it) == *it));
            let segments: Vec<_> = held.into_iter().map(|it| blob.slice(it)).collect();
            let first = listing.segments_of(&bytes).start;
            let read = |number: usize| std::future::ready(Ok::<_, ()>(segments[number - first].clone()));
            let gathered = futures_util::FutureExt::now_or_never(listing.gather(&bytes, read));
            prop_assert!(gathered == Some(Ok(blob.slice(bytes))));
        }
    }
}
