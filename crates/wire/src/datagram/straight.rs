//! The messages of a slot whose distributors send straight to the custodians.
//!
//! Each says something only of its sender's own traffic, so a lie harms nobody else.

use bytes::{BufMut, Bytes};

use crate::cursor::{Cursor, Malformed};

/// A piece without its strand's proof, which another lane's piece brings to the same recipient.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SlimPiece {
    /// The slot.
    pub slot: u64,
    /// The strand.
    pub strand: u16,
    /// The lane.
    pub lane: u8,
    /// The piece, then its path within the strand.
    pub proven: Bytes,
}

/// What a custodian still wants of one distributor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Need {
    /// The slot.
    pub slot: u64,
    /// Numbers the sender's messages of this kind in the slot. The highest counts.
    pub turn: u8,
    /// Whether it lacks pages.
    pub lacks_pages: bool,
    /// The share of the builder's strands that it expects to reach it, in percent.
    pub supply: u8,
    /// The most pieces to send it in a second, from all distributors together. It is 0 if it has enough.
    pub pieces_per_s: u32,
}

/// How many strands a distributor can take from the builder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Room {
    /// The slot.
    pub slot: u64,
    /// Numbers the sender's messages of this kind in the slot. The highest counts.
    pub turn: u8,
    /// How many it can take by now, with those that it has had.
    pub strands: u16,
    /// The time in which it gains room for one more. It is 0 if its custodians have enough.
    pub gap_us: u32,
}

impl SlimPiece {
    /// Appends the fields that follow the slot.
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.put_u16_le(self.strand);
        out.put_u8(self.lane);
        out.put_slice(&self.proven);
    }

    /// Decodes `input`, which lies within `datagram`, sharing the piece with it.
    pub(super) fn decode(datagram: &Bytes, input: &mut Cursor) -> Result<Self, Malformed> {
        let (slot, strand, lane) = (input.slot()?, input.u16()?, input.u8()?);
        Ok(Self { slot, strand, lane, proven: datagram.slice_ref(input.rest()) })
    }
}

impl Need {
    /// Appends the fields that follow the slot.
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.put_slice(&[self.turn, self.lacks_pages.into(), self.supply]);
        out.put_u32_le(self.pieces_per_s);
    }

    pub(super) fn decode(input: &mut Cursor) -> Result<Self, Malformed> {
        let (slot, turn) = (input.slot()?, input.u8()?);
        Ok(Self {
            slot,
            turn,
            lacks_pages: input.bool()?,
            supply: input.u8()?,
            pieces_per_s: input.u32()?,
        })
    }
}

impl Room {
    /// How many of one validator's a builder reads in a slot.
    pub const TURNS: u8 = 64;

    /// Appends the fields that follow the slot.
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.put_u8(self.turn);
        out.put_u16_le(self.strands);
        out.put_u32_le(self.gap_us);
    }

    pub(super) fn decode(input: &mut Cursor) -> Result<Self, Malformed> {
        let (slot, turn) = (input.slot()?, input.u8()?);
        Ok(Self { slot, turn, strands: input.u16()?, gap_us: input.u32()? })
    }
}
