//! The messages with which a committee member streams the blob from custodians while it is seeded.
//!
//! A member fetches the same strands in many lanes, so it soon knows most of each strand's tree. It
//! therefore says how much of a piece's proof it lacks, and is sent only that.

use bytes::{BufMut, Bytes};
use larkspur_grid::{PIECE_BYTES_MAX, ShortHash};

use crate::cursor::{Cursor, Malformed};
use crate::datagram::chunk::{Piece, StrandProof};

/// A member's request for pieces of one of the recipient's lanes. It replaces the last for that lane.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Want {
    /// The slot.
    pub slot: u64,
    /// Numbers this member's requests to this custodian for this lane. Answers repeat it.
    pub turn: u8,
    /// The lane.
    pub lane: u8,
    /// The most pieces to send. A request for none only measures the round trip.
    pub count: u8,
    /// For how long after its arrival the request may be served.
    pub ttl_ms: u16,
    /// Whether the member also asks for [`Message::Has`](crate::Message::Has).
    pub wants_bitmap: bool,
    /// The strands whose pieces will do, in the order in which to send those that are at hand.
    pub strands: Vec<Listed>,
}

/// An entry in a [`Want`]'s list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Listed {
    /// The strand.
    pub strand: u16,
    /// How many siblings the member lacks on the piece's path, from the leaf up, or
    /// [`Self::WHOLE`]. It is below 16.
    pub siblings: u8,
}

/// A piece for a member, with as much of its proof as was asked for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Streamed {
    /// The slot.
    pub slot: u64,
    /// The [`Want::turn`] that it answers.
    pub turn: u8,
    /// The lane.
    pub lane: u8,
    /// The strand.
    pub strand: u16,
    /// Whether the request gets nothing more, because it is filled or the custodian lacks the rest.
    pub is_last: bool,
    /// What ties the strand's root to the builder, if the whole proof was asked for.
    pub origin: Option<Box<Origin>>,
    /// The piece, then the siblings on its path that were asked for.
    pub proven: Bytes,
}

/// What a member needs to check a strand's root against the builder's signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Origin {
    /// How many rows the blob uses.
    pub used_rows: u16,
    /// The proof that the builder made the strand.
    pub proof: StrandProof,
}

impl Listed {
    /// The value of `siblings` that asks for the whole path, and for the strand's [`Origin`].
    pub const WHOLE: u8 = 15;
    const STRAND_BITS: u32 = 12;

    /// Whether it fits two bytes. Only the largest grid has strands whose numbers do not.
    fn is_short(&self) -> bool {
        self.strand >> Self::STRAND_BITS == 0
    }

    fn decode_long(input: &mut Cursor) -> Result<Self, Malformed> {
        let entry = Self { strand: input.u16()?, siblings: input.u8()? };
        (entry.siblings <= Self::WHOLE).then_some(entry).ok_or(Malformed)
    }

    fn pack(self) -> u16 {
        assert!(self.is_short() && self.siblings <= Self::WHOLE, "{self:?}");
        self.strand | u16::from(self.siblings) << Self::STRAND_BITS
    }

    fn unpack(packed: u16) -> Self {
        let strand = packed % (1 << Self::STRAND_BITS);
        Self { strand, siblings: (packed >> Self::STRAND_BITS) as u8 }
    }
}

impl Want {
    /// Appends the fields that follow the slot.
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.put_slice(&[self.turn, self.lane, self.count]);
        out.put_u16_le(self.ttl_ms);
        let is_long = !self.strands.iter().all(Listed::is_short);
        out.put_u8(u8::from(self.wants_bitmap) + 2 * u8::from(is_long));
        for entry in &self.strands {
            if is_long {
                out.put_u16_le(entry.strand);
                out.put_u8(entry.siblings);
            } else {
                out.put_u16_le(entry.pack());
            }
        }
    }

    pub(super) fn decode(input: &mut Cursor) -> Result<Self, Malformed> {
        let (slot, [turn, lane, count]) = (input.slot()?, input.array()?);
        let (ttl_ms, form) = (input.u16()?, input.u8()?);
        let is_long = form >= 2;
        let strands: Vec<_> = match is_long {
            true => input.list(Listed::decode_long)?,
            false => input.list(|entry| entry.u16().map(Listed::unpack))?,
        };
        if form > 3 || is_long == strands.iter().all(Listed::is_short) {
            return Err(Malformed);
        }
        Ok(Self { slot, turn, lane, count, ttl_ms, wants_bitmap: form % 2 == 1, strands })
    }
}

impl Streamed {
    /// `piece` as an answer to the request numbered `turn`, with as much of its proof as
    /// [`Listed::siblings`] says. It shares the piece's bytes.
    pub fn new(piece: &Piece, siblings: u8, turn: u8, is_last: bool) -> Self {
        let bytes = PIECE_BYTES_MAX + usize::from(siblings) * size_of::<ShortHash>();
        let origin = || Box::new(Origin { used_rows: piece.used_rows(), proof: piece.proof() });
        Self {
            slot: piece.slot(),
            turn,
            lane: piece.lane(),
            strand: piece.strand(),
            is_last,
            origin: (siblings == Listed::WHOLE).then(origin),
            proven: piece.share_proven(bytes),
        }
    }

    /// The size of the piece and of all its proof.
    pub(super) fn data_len(&self) -> usize {
        self.proven.len() + self.origin.as_ref().map_or(0, |_| 2 + StrandProof::BYTES)
    }

    /// Appends the fields that follow the slot.
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.put_slice(&[self.turn, self.lane]);
        out.put_u16_le(self.strand);
        out.put_slice(&[self.is_last.into(), self.origin.is_some().into()]);
        if let Some(origin) = &self.origin {
            out.put_u16_le(origin.used_rows);
            origin.proof.encode(out);
        }
        out.put_slice(&self.proven);
    }

    /// Decodes `input`, which lies within `datagram`, sharing the piece with it.
    pub(super) fn decode(datagram: &Bytes, input: &mut Cursor) -> Result<Self, Malformed> {
        let origin = |input: &mut Cursor| {
            Ok(Box::new(Origin { used_rows: input.u16()?, proof: StrandProof::decode(input)? }))
        };
        Ok(Self {
            slot: input.slot()?,
            turn: input.u8()?,
            lane: input.u8()?,
            strand: input.u16()?,
            is_last: input.bool()?,
            origin: input.bool()?.then(|| origin(input)).transpose()?,
            proven: datagram.slice_ref(input.rest()),
        })
    }
}
