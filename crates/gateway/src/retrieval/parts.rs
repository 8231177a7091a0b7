//! The parts of an old blob that gateways give each other, and their checks.
//!
//! Invariant: each check starts from a header's ID that the checker's own chain has accepted. So a
//! part that passes is that blob's, whoever sent it. The ID does not cover the builder's signature,
//! so that is checked against the key in the chain's decision.

use std::borrow::Cow;
use std::fmt;
use std::ops::Range;
use std::str::FromStr;
use std::sync::Arc;

use bytes::{BufMut, Bytes};
use larkspur_grid::{CELL_BYTES, DATA_ROWS_MAX, Grid, Inclusion, Layout, Line, LineId, Manifest};
use larkspur_rollup::bundle::{HEAD_BYTES, TABLE_BYTES_MAX, Table, pack};
use larkspur_rollup::proof::{AcceptedHeader, Proof};
use larkspur_wire::{Cursor, Decision, Header, HeaderId, Network, PublicKey};

use super::archive::Annex;
use super::record::{Evidence, KEYS, Listing};

/// What one gateway can ask another for, of one slot's blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    /// The signed header, and the columns with the table, with what leads from those to it.
    Table,
    /// The slot's randomness, the signed header and the manifest.
    Manifest,
    /// The run of whole columns with this number.
    Segment(usize),
    /// The column with this number, for when another column of its segment is spoilt.
    Column(usize),
    /// An object of settlement, whose check is another crate's.
    Annex(Annex),
}

impl fmt::Display for Part {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Table => out.write_str("table"),
            Self::Manifest => out.write_str("manifest"),
            Self::Segment(number) => number.fmt(out),
            Self::Column(number) => write!(out, "column-{number}"),
            Self::Annex(Annex::Root) => out.write_str("root"),
            Self::Annex(Annex::Listings) => out.write_str("listings"),
            Self::Annex(Annex::Handover) => out.write_str("handover"),
        }
    }
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let number =
            |text: &str| text.parse().ok().filter(|_| text.len() <= 3 && !text.starts_with('+'));
        let part = match (text, text.strip_prefix("column-")) {
            ("table", _) => Some(Self::Table),
            ("manifest", _) => Some(Self::Manifest),
            ("root", _) => Some(Self::Annex(Annex::Root)),
            ("listings", _) => Some(Self::Annex(Annex::Listings)),
            ("handover", _) => Some(Self::Annex(Annex::Handover)),
            (_, Some(column)) => number(column).map(Self::Column),
            (_, None) => number(text).map(Self::Segment),
        };
        part.ok_or("a part is `table`, `manifest`, `root`, `listings`, `handover`, `column-N` or the number of a segment")
    }
}

/// No part is longer than this, on any grid: the longest table, the rest of its last column, and their proof.
pub(super) const PART_BYTES_MAX: usize = TABLE_BYTES_MAX + DATA_ROWS_MAX * CELL_BYTES + (1 << 20);

/// Makes [`Part::Table`] from the blob's first `columns`, unless the builder committed to others.
pub(super) fn encode_table(evidence: Evidence, columns: Bytes) -> Option<Vec<u8>> {
    let proof = Proof::of_start(evidence.accepted, &evidence.manifest, columns).ok()?;
    let mut out = proof.accepted.header.to_bytes().to_vec();
    out.put_u32_le(proof.inclusion.siblings.len() as u32);
    out.put_slice(proof.inclusion.siblings.as_flattened());
    out.put_slice(&proof.payload);
    Some(out)
}

/// Reads the header at the start of a [`Part::Table`], if `decision` accepted it and its builder signed it.
pub(super) fn check_header(
    network: &Network,
    decision: &Decision,
    part: &mut Cursor,
) -> Option<Header> {
    let (header, context) =
        (Header::from_bytes(&part.array().ok()?), decision.info.context(network));
    (decision.header() == Some(header.id(&context))
        && header.is_valid(&*KEYS, &context, &decision.info.builder.key))
    .then_some(header)
}

/// All that the blob of `decision` lists, if `part` proves that.
pub(super) fn check_table(network: &Network, decision: &Decision, part: &[u8]) -> Option<Listing> {
    let (mut input, context) = (Cursor::new(part), decision.info.context(network));
    let (header, id) = (check_header(network, decision, &mut input)?, decision.header()?);
    let siblings =
        (0..input.u32().ok()?).map(|_| input.array().ok()).collect::<Option<Vec<_>>>()?;
    let (start, length) = (input.rest(), header.commitment.length as usize);
    if length > 0 || !start.is_empty() || !siblings.is_empty() {
        let inclusion = Inclusion { before: Vec::new(), after: Vec::new(), siblings };
        inclusion.verify(&context, &header.commitment, 0, start).ok()?;
    }
    let listing = Listing::new(id, Layout::new(network.side, length), start, context.version);
    // The part is archived as it comes, so it may have no more than the table's columns.
    let needed = Table::bytes_needed(start, context.version).max(HEAD_BYTES).min(length);
    (needed..=listing.start_columns().end).contains(&start.len()).then_some(listing)
}

/// The listing of the blob of `decision`, if that is one of those which a builder makes of no payloads.
/// It takes no proof, since anybody can commit to those.
pub(super) fn listing_if_empty(network: &Network, decision: &Decision) -> Option<Listing> {
    let (context, id, mut bundle) =
        (decision.info.context(network), decision.header()?, Vec::new());
    pack(&[], &mut bundle);
    [bundle, Vec::new()].into_iter().find_map(|blob| {
        let commitment = *Grid::commit(context, &blob).ok()?.manifest().commitment();
        (Header::sign(&*KEYS, &context, commitment).id(&context) == id).then(|| {
            Listing::new(id, Layout::new(network.side, blob.len()), &blob, context.version)
        })
    })
}

/// Whether `part` is the whole columns at `bytes` of the blob that has this `manifest`.
pub(super) fn is_segment(manifest: &Manifest, bytes: &Range<usize>, part: &[u8]) -> bool {
    let layout = manifest.layout();
    let passes = |((column, _), used): (_, &[u8])| {
        let mut cells = Cow::from(used);
        if used.len() < layout.column_bytes() {
            cells.to_mut().resize(layout.column_bytes(), 0);
        }
        Line::from_data(manifest, LineId::Column(column), &cells).is_ok()
    };
    part.len() == bytes.len()
        && layout.locate(bytes.clone()).zip(part.chunks(layout.column_bytes())).all(passes)
}

/// A blob's signed header, and the manifest that it commits to.
#[derive(Clone)]
pub(super) struct SignedManifest {
    pub header: Header,
    pub manifest: Arc<Manifest>,
}

impl From<Evidence> for SignedManifest {
    fn from(Evidence { accepted, manifest }: Evidence) -> Self {
        Self { header: accepted.header, manifest }
    }
}

impl SignedManifest {
    /// Makes [`Part::Manifest`].
    pub fn encode(&self) -> Vec<u8> {
        let Self { header, manifest } = self;
        [&manifest.context().randomness[..], &header.to_bytes(), manifest.as_bytes()].concat()
    }

    /// Reads `part`, if it is of the header that was `accepted` in `slot`. That ID covers the randomness.
    ///
    /// Without the key of the `builder`, the result is good for checking segments, and not for a proof.
    pub fn check(
        network: &Network,
        slot: u64,
        accepted: HeaderId,
        builder: Option<PublicKey>,
        part: &[u8],
    ) -> Option<Self> {
        let mut input = Cursor::new(part);
        let context =
            AcceptedHeader::context(network.chain, slot, input.array().ok()?, network.side);
        let header = Header::from_bytes(&input.array().ok()?);
        (header.id(&context) == accepted).then_some(())?;
        builder.is_none_or(|key| header.is_valid(&*KEYS, &context, &key)).then_some(())?;
        let manifest = Manifest::from_bytes(context, header.commitment, input.rest()).ok()?;
        Some(Self { header, manifest: Arc::new(manifest) })
    }
}
