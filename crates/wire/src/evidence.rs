//! Proof that a builder has cheated, which anybody can check from the chain's word on the slot.
//!
//! Invariant: no bytes pass [`Offence::proven_by`] against a builder that has signed one header in
//! the slot, for the grid of one blob, and only strands of that blob.
//!
//! `spec/evidence.md` has the encoding and the checks.

use std::sync::Arc;

use bytes::BufMut;
use larkspur_grid::{self as grid, Axis, Context, Line, LineId, Manifest, parity_columns};

use crate::cursor::{Cursor, Malformed};
use crate::datagram::chunk::{Piece, StrandProof};
use crate::header::Header;
use crate::identity::{Keys, PublicKey};
use crate::limits::{BATCH_STRANDS, strands_per_row};
use crate::seeding;

const TWO_HEADERS: u8 = 1;
const BAD_LANE: u8 = 2;
const BAD_PARITY: u8 = 3;

/// What a builder can be shown to have done.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::EnumString, strum::IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
pub enum Offence {
    /// It has signed two headers for one slot.
    Equivocation,
    /// It has signed for a column that does not pass.
    BadEncoding,
}

/// What a node has seen of an offence.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant says what its fields are")]
pub enum Evidence {
    /// Two headers with different commitments.
    TwoHeaders([Header; 2]),
    /// Enough signed pieces of one lane, which decode to a column that fails under the manifest.
    BadLane { header: Header, manifest: Arc<Manifest>, pieces: Vec<Piece> },
    /// All the data columns, which pass, and extend to a parity column that fails. A slot with one
    /// band has no shorter proof of that, since its parity columns do not travel.
    BadParity { header: Header, manifest: Arc<Manifest>, data_columns: Vec<Arc<Line>> },
}

/// Why bytes prove no offence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its variant means")]
pub enum Unfounded {
    #[error("the bytes are not evidence")]
    Malformed(#[from] Malformed),
    #[error("the builder did not sign this header for this slot")]
    HeaderSignature,
    #[error("the builder did not sign this piece for this slot")]
    PieceSignature,
    #[error(transparent)]
    Grid(#[from] grid::Error),
    #[error("an honest builder could have signed all this")]
    NoOffence,
}

impl Unfounded {
    /// The name that the specification gives this refusal.
    pub fn reason(self) -> &'static str {
        match self {
            Self::Malformed(_) => "malformed",
            Self::HeaderSignature => "header_signature",
            Self::PieceSignature => "piece_signature",
            Self::Grid(error) => error.reason(),
            Self::NoOffence => "no_offence",
        }
    }
}

impl Evidence {
    /// The offence that it shows.
    pub fn offence(&self) -> Offence {
        match self {
            Self::TwoHeaders(_) => Offence::Equivocation,
            Self::BadLane { .. } | Self::BadParity { .. } => Offence::BadEncoding,
        }
    }

    /// The encoding, which [`Offence::proven_by`] checks.
    ///
    /// # Panics
    /// If a lane has no piece.
    pub fn to_bytes(&self) -> Vec<u8> {
        match self {
            Self::TwoHeaders([first, second]) => {
                [&[TWO_HEADERS][..], &first.to_bytes(), &second.to_bytes()].concat()
            }
            Self::BadLane { header, manifest, pieces } => {
                let mut out = [&[BAD_LANE][..], &header.to_bytes(), manifest.as_bytes()].concat();
                let used_rows = pieces[0].used_rows();
                out.put_u16_le(used_rows);
                out.put_u16_le(pieces[0].lane().into());
                // Bad pieces need not be one codeword, so these must be the ones that a decoder takes.
                let mut lowest = Vec::from_iter(pieces);
                lowest.sort_unstable_by_key(|piece| piece.strand());
                for piece in lowest
                    .into_iter()
                    .take(strands_per_row(manifest.context().side) * usize::from(used_rows))
                {
                    out.put_u16_le(piece.strand());
                    piece.proof().encode(&mut out);
                    out.put_slice(piece.proven());
                }
                out
            }
            Self::BadParity { header, manifest, data_columns } => {
                let mut out = [&[BAD_PARITY][..], &header.to_bytes(), manifest.as_bytes()].concat();
                let used = manifest.layout().column_bytes();
                data_columns.iter().for_each(|column| out.put_slice(column.prefix(used)));
                out
            }
        }
    }
}

impl Offence {
    /// Its name, which is also that of the verdict's reason.
    pub fn name(self) -> &'static str {
        self.into()
    }

    /// The offence of `builder` that `evidence` proves, in the slot of `context`.
    pub fn proven_by(
        evidence: &[u8],
        keys: &dyn Keys,
        context: &Context,
        builder: &PublicKey,
    ) -> Result<Self, Unfounded> {
        let mut check = Check { input: Cursor::new(evidence), keys, context, builder };
        let (offence, is_proven) = match check.input.u8()? {
            TWO_HEADERS => {
                let (first, second) = (check.header()?, check.header()?);
                (Self::Equivocation, first.commitment != second.commitment)
            }
            kind @ (BAD_LANE | BAD_PARITY) => {
                let manifest = check.manifest()?;
                let (first, halves) =
                    if kind == BAD_LANE { check.lane()? } else { check.parity(&manifest)? };
                (Self::BadEncoding, check_columns(&manifest, first, &halves).is_err())
            }
            _ => return Err(Malformed.into()),
        };
        check.input.end()?;
        is_proven.then_some(offence).ok_or(Unfounded::NoOffence)
    }
}

/// The index of the first of some adjacent columns, and the used rows of each.
type Columns = (usize, Vec<Vec<u8>>);

/// Evidence that is being read. Each method takes one part, and checks that it is the builder's.
struct Check<'a> {
    input: Cursor<'a>,
    keys: &'a dyn Keys,
    context: &'a Context,
    builder: &'a PublicKey,
}

impl Check<'_> {
    fn header(&mut self) -> Result<Header, Unfounded> {
        let header = Header::from_bytes(&self.input.array()?);
        let is_signed = header.is_valid(self.keys, self.context, self.builder);
        is_signed.then_some(header).ok_or(Unfounded::HeaderSignature)
    }

    fn manifest(&mut self) -> Result<Manifest, Unfounded> {
        let commitment = self.header()?.commitment;
        let bytes = self.input.bytes(Manifest::byte_length(commitment.shape(self.context.side)))?;
        Ok(Manifest::from_bytes(*self.context, commitment, bytes)?)
    }

    fn lane(&mut self) -> Result<Columns, Unfounded> {
        let (used_rows, lane) = (self.input.u16()?, self.input.u16()?);
        // Evidence outlives the limit on a blob's length, and is as long as the work that it causes.
        let context = Context { capacity: usize::MAX, ..*self.context };
        let layout = seeding::layout(&context, used_rows.into()).ok_or(Malformed)?;
        let (mut pieces, mut verified) = (Vec::new(), None);
        for _ in 0..layout.needed() {
            let (strand, proof) = (self.input.u16()?, StrandProof::decode(&mut self.input)?);
            let proven = self.input.bytes(layout.proven_piece_bytes())?;
            let is_ascending = pieces.last().is_none_or(|&(before, _)| before < strand);
            let root = layout.strand_root(strand, lane, proven).filter(|_| is_ascending);
            let root = proof.batch_root(strand, &root.ok_or(Malformed)?);
            let batch = strand / BATCH_STRANDS as u16;
            let digest = StrandProof::digest(self.context, used_rows, batch, &root);
            // A batch's pieces are adjacent, and share one signature.
            let is_known = verified.replace((digest, proof.signature)) == verified;
            if !is_known && !self.keys.verify(self.builder, &digest, &proof.signature) {
                return Err(Unfounded::PieceSignature);
            }
            pieces.push((strand, &proven[..layout.piece_bytes()]));
        }
        Ok((usize::from(lane) * layout.lane_width(), layout.decode_lane(pieces)?))
    }

    fn parity(&mut self, manifest: &Manifest) -> Result<Columns, Unfounded> {
        let (side, layout) = (self.context.side, manifest.layout());
        let mut data = Vec::new();
        for _ in 0..side.half() {
            data.push(self.input.bytes(layout.column_bytes())?.to_vec());
        }
        check_columns(manifest, 0, &data)?;
        Ok((side.half(), parity_columns(layout, &data)))
    }
}

fn check_columns(manifest: &Manifest, first: usize, halves: &[Vec<u8>]) -> grid::Result<()> {
    (first as u16..).zip(halves).try_for_each(|(index, half)| {
        Line::from_data(manifest, LineId::new(Axis::Column, index), half).map(drop)
    })
}
