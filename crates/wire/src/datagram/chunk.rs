//! Pieces and pages: the two messages that nodes pass on to each other.
//!
//! Both carry the builder's signature and a Merkle path to it, so anybody can check them, and a
//! relay sends the same message to all its mates. Each therefore keeps the bytes that it came in, and its
//! copies share them. A node has thousands in several queues, so a copy is only a pointer and a hop.

use std::sync::Arc;

use bytes::{BufMut, Bytes};
use larkspur_grid::{Commitment, Context, Hash, Pages, ShortHash, ShortTree, pages_root};

use crate::cursor::{Cursor, Malformed};
use crate::datagram::straight::SlimPiece;
use crate::header::Header;
use crate::identity::{Signature, Validator, digest};
use crate::limits::{BATCH_STRANDS, PEER_OVERHEAD_BYTES, sent_bytes_max};

/// The kind bytes of a piece and of a page.
pub(super) const PIECE: u8 = 0x40;
pub(super) const PAGE: u8 = 0x41;
pub(super) const SHORT_PAGE: u8 = 0x42;

/// Where a piece or a page is on its way. It is a hint that nobody signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
#[repr(u8)]
pub enum Hop {
    /// From the builder to a distributor, who sends it on to every band. Pages only.
    ToDistributor,
    /// From a distributor to a relay, who sends it on to its mates.
    ToRelay,
    /// From a relay to a mate.
    ToMate,
    /// To a node that asked for it.
    ToAsker,
}

impl Hop {
    const OFFSET: usize = 1;

    fn decode(input: &mut Cursor) -> Result<Self, Malformed> {
        Self::from_repr(input.u8()?).ok_or(Malformed)
    }
}

/// The proof that the builder made a strand: a Merkle path from the strand's root and its
/// distributor to the root of a signed batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StrandProof {
    /// The one validator, besides the builder, who may ask for the strand's pieces to be relayed.
    pub distributor: Validator,
    /// The builder's signature over [`StrandProof::digest`].
    pub signature: Signature,
    /// The path within the batch.
    pub path: [u8; Self::PATH_BYTES],
}

impl StrandProof {
    const PATH_BYTES: usize = BATCH_STRANDS.ilog2() as usize * size_of::<ShortHash>();
    /// The size of the encoding.
    pub const BYTES: usize = 4 + 64 + Self::PATH_BYTES;

    /// A batch's leaf for the strand with this root.
    pub fn leaf(strand_root: &ShortHash, distributor: Validator) -> ShortHash {
        let hash = digest("larkspur strand v1", &[strand_root, &distributor.0.to_le_bytes()]);
        std::array::from_fn(|index| hash[index])
    }

    /// The root that the batch must have, if strand number `strand` has `strand_root`.
    pub fn batch_root(&self, strand: u16, strand_root: &ShortHash) -> ShortHash {
        let (place, distributor) = (strand.to_le_bytes(), self.distributor.0.to_le_bytes());
        larkspur_grid::memo::recall(
            &[b"batch root", &place, strand_root, &distributor, &self.path],
            || {
                let leaf = Self::leaf(strand_root, self.distributor);
                ShortTree::climb(leaf, usize::from(strand) % BATCH_STRANDS, &self.path)
            },
        )
    }

    /// What the builder signs for a batch of strands.
    pub fn digest(context: &Context, used_rows: u16, batch: u16, root: &ShortHash) -> Hash {
        let (slot, rows, batch) =
            (context.slot.to_le_bytes(), used_rows.to_le_bytes(), batch.to_le_bytes());
        let parts: [&[u8]; 6] = [&context.chain, &slot, &context.randomness, &rows, &batch, root];
        digest("larkspur batch v1", &parts)
    }

    /// Appends the encoding.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put_u32_le(self.distributor.0);
        out.put_slice(&self.signature.0);
        out.put_slice(&self.path);
    }

    /// Reads the encoding.
    pub fn decode(input: &mut Cursor) -> Result<Self, Malformed> {
        let (distributor, signature) = (input.validator()?, Signature(input.array()?));
        Ok(Self { distributor, signature, path: input.array()? })
    }
}

/// One lane's share of one strand.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    hop: Hop,
    body: Arc<PieceBody>,
}

/// All of a [`Piece`] that stays the same from hop to hop.
#[derive(Debug, PartialEq, Eq)]
struct PieceBody {
    /// The encoding of its [`StrandProof`].
    proof: Bytes,
    proven: Bytes,
    slot: u64,
    used_rows: u16,
    strand: u16,
    lane: u8,
}

impl Piece {
    /// The bytes before its proof.
    const PREFIX_BYTES: usize = 11;

    /// Wraps `proven`: the piece, then its path within the strand.
    pub fn new(
        hop: Hop,
        slot: u64,
        used_rows: u16,
        (strand, lane): (u16, u8),
        proof: &StrandProof,
        proven: &[u8],
    ) -> Self {
        let mut out = Vec::with_capacity(StrandProof::BYTES + proven.len());
        proof.encode(&mut out);
        out.put_slice(proven);
        let mut proven = Bytes::from(out);
        let proof = proven.split_to(StrandProof::BYTES);
        Self { hop, body: Arc::new(PieceBody { proof, proven, slot, used_rows, strand, lane }) }
    }

    pub(super) fn decode(encoded: Bytes) -> Result<Self, Malformed> {
        let mut input = Cursor::new(&encoded[Hop::OFFSET..]);
        let (hop, slot) = (Hop::decode(&mut input)?, input.slot()?);
        let (used_rows, strand, lane) = (input.u16()?, input.u16()?, input.u8()?);
        let (proof, proven) = input.rest().split_at_checked(StrandProof::BYTES).ok_or(Malformed)?;
        let (proof, proven) = (encoded.slice_ref(proof), encoded.slice_ref(proven));
        Ok(Self { hop, body: Arc::new(PieceBody { proof, proven, slot, used_rows, strand, lane }) })
    }

    /// Appends the whole message.
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.put_slice(&[PIECE, self.hop as u8]);
        out.put_u32_le(self.body.slot as u32);
        out.put_u16_le(self.body.used_rows);
        out.put_u16_le(self.body.strand);
        out.put_u8(self.body.lane);
        out.put_slice(&self.body.proof);
        out.put_slice(&self.body.proven);
    }

    /// The size of the whole message.
    pub(super) fn encoded_len(&self) -> usize {
        Self::PREFIX_BYTES + self.body.proof.len() + self.body.proven.len()
    }

    /// The same piece, for its next hop.
    pub fn with_hop(&self, hop: Hop) -> Self {
        Self { hop, body: self.body.clone() }
    }

    /// The piece that `slim` stands for, which must be of this one's strand. It shares the bytes of both.
    pub fn sibling(&self, slim: SlimPiece) -> Self {
        debug_assert_eq!((slim.slot, slim.strand), (self.body.slot, self.body.strand));
        let (proof, SlimPiece { lane, proven, .. }) = (self.body.proof.clone(), slim);
        Self { hop: Hop::ToMate, body: Arc::new(PieceBody { proof, proven, lane, ..*self.body }) }
    }

    /// Where it is on its way.
    pub fn hop(&self) -> Hop {
        self.hop
    }

    /// Its slot.
    pub fn slot(&self) -> u64 {
        self.body.slot
    }

    /// How many rows the blob uses, which fixes how many pieces are needed.
    pub fn used_rows(&self) -> u16 {
        self.body.used_rows
    }

    /// The strand that it is part of.
    pub fn strand(&self) -> u16 {
        self.body.strand
    }

    /// The lane whose columns it helps to rebuild.
    pub fn lane(&self) -> u8 {
        self.body.lane
    }

    /// The proof that the builder made its strand.
    pub fn proof(&self) -> StrandProof {
        StrandProof::decode(&mut Cursor::new(&self.body.proof))
            .expect("the length was checked when the piece was decoded")
    }

    /// The piece, then its path within the strand.
    pub fn proven(&self) -> &[u8] {
        &self.body.proven
    }

    /// At most the first `bytes` of [`Self::proven`], without a copy.
    pub(super) fn share_proven(&self, bytes: usize) -> Bytes {
        self.body.proven.slice(..bytes.min(self.body.proven.len()))
    }
}

/// One coded page of a manifest, with the header that vouches for it.
///
/// A *short* page leaves out the header's `pages_root`, which follows from the page and its path. Only the widest
/// square needs that, to fit a datagram of the second version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    hop: Hop,
    body: Arc<PageBody>,
}

/// All of a [`Page`] that stays the same from hop to hop.
#[derive(Debug, PartialEq, Eq)]
struct PageBody {
    /// The header, the page and its path.
    bytes: Bytes,
    is_short: bool,
    slot: u64,
    index: u16,
}

impl Page {
    /// The bytes before its header.
    const PREFIX_BYTES: usize = 8;
    const ROOT_OFFSET: usize = Commitment::BYTES - size_of::<ShortHash>();

    /// Wraps `proven`: the page, then its path.
    pub fn new(hop: Hop, slot: u64, index: u16, header: &Header, proven: &[u8]) -> Self {
        let bytes = [&header.to_bytes()[..], proven].concat().into();
        Self { hop, body: Arc::new(PageBody { bytes, is_short: false, slot, index }) }
    }

    /// Page number `index` of the `pages` of `header`, in the form that fits a datagram in the slot of `context`.
    pub fn of(context: &Context, hop: Hop, index: u16, header: &Header, pages: &Pages) -> Self {
        let page = Self::new(hop, context.slot, index, header, &pages.page(index));
        if PEER_OVERHEAD_BYTES + page.encoded_len() <= sent_bytes_max(context.version) {
            return page;
        }
        let (before, from_root) = page.body.bytes.split_at(Self::ROOT_OFFSET);
        let bytes = [before, &from_root[size_of::<ShortHash>()..]].concat().into();
        Self { hop, body: Arc::new(PageBody { bytes, is_short: true, ..*page.body }) }
    }

    pub(super) fn decode(encoded: Bytes) -> Result<Self, Malformed> {
        let mut input = Cursor::new(&encoded[Hop::OFFSET..]);
        let (hop, slot, index) = (Hop::decode(&mut input)?, input.slot()?, input.u16()?);
        let (bytes, is_short) = (encoded.slice(Self::PREFIX_BYTES..), encoded[0] == SHORT_PAGE);
        let page = Self { hop, body: Arc::new(PageBody { bytes, is_short, slot, index }) };
        (page.body.bytes.len() >= page.proven_offset()).then_some(page).ok_or(Malformed)
    }

    /// Appends the whole message.
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.put_slice(&[if self.is_short() { SHORT_PAGE } else { PAGE }, self.hop as u8]);
        out.put_u32_le(self.body.slot as u32);
        out.put_u16_le(self.body.index);
        out.put_slice(&self.body.bytes);
    }

    /// The size of the whole message.
    pub(super) fn encoded_len(&self) -> usize {
        Self::PREFIX_BYTES + self.body.bytes.len()
    }

    /// The same page, for its next hop.
    pub fn with_hop(&self, hop: Hop) -> Self {
        Self { hop, body: self.body.clone() }
    }

    /// Where it is on its way.
    pub fn hop(&self) -> Hop {
        self.hop
    }

    /// Its slot.
    pub fn slot(&self) -> u64 {
        self.body.slot
    }

    /// Which page it is.
    pub fn index(&self) -> u16 {
        self.body.index
    }

    /// Whether its header lacks the `pages_root`.
    pub fn is_short(&self) -> bool {
        self.body.is_short
    }

    fn proven_offset(&self) -> usize {
        Header::BYTES - usize::from(self.is_short()) * size_of::<ShortHash>()
    }

    /// What it carries of its header.
    pub fn header_bytes(&self) -> &[u8] {
        &self.body.bytes[..self.proven_offset()]
    }

    /// The header that it claims to belong to, in the slot of `context`. A short page always leads to that header's
    /// root, so if the page is wrong, then it is the signature that fails.
    pub fn header(&self, context: &Context) -> Header {
        let (sent, mut bytes) = (self.header_bytes(), [0; Header::BYTES]);
        let (commitment, signature) = sent.split_at(sent.len() - size_of::<Signature>());
        bytes[..commitment.len()].copy_from_slice(commitment);
        bytes[Commitment::BYTES..].copy_from_slice(signature);
        let mut header = Header::from_bytes(&bytes);
        if self.is_short() {
            let root = pages_root(
                context,
                header.commitment.shape(context.side),
                self.body.index,
                self.proven(),
            );
            header.commitment.pages_root = root.unwrap_or_default();
        }
        header
    }

    /// The page, then its path.
    pub fn proven(&self) -> &[u8] {
        &self.body.bytes[self.proven_offset()..]
    }
}
