//! The messages: a kind byte, the slot, then the fields in order.
//!
//! `spec/datagrams.md` lists them, and `CONTRIBUTING.md` says what else changes with one.

use std::ops::Range;

use bytes::{BufMut, Bytes};
use larkspur_grid::{Axis, CELL_BYTES, Column, LineId, Position, Row};
use larkspur_verdict::Question;

use crate::cursor::{Cursor, Malformed, put_contact};
use crate::datagram::chunk::{Hop, PAGE, PIECE, Page, Piece};
use crate::datagram::hello::Hello;
use crate::header::{Header, HeaderTag};
use crate::identity::{Contact, Validator};
use crate::limits::{DATAGRAM_PRICE_BYTES, MANIFEST_LANE, REQUEST_DATAGRAMS_MAX};
use crate::purpose::Purpose;

/// Everything that one party can say to another. It converts into the name of its kind.
#[derive(Clone, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
#[expect(missing_docs, reason = "each variant's comment explains its fields")]
pub enum Message {
    /// "This is where to reach me. Show me that you are where I have sent this."
    Hello(Box<Hello>),
    /// "You may need my address in this slot: ask for it if you lack it."
    Greet { slot: u64 },
    /// "These are the mates whose addresses I have; tell me of others."
    Mates { slot: u64, known: Vec<Validator> },
    /// "Here are others."
    Introduce { slot: u64, contacts: Vec<Contact> },
    /// Part of a strand.
    Seed(Seed),
    /// A lane's share of a strand.
    Piece(Piece),
    /// A page of the manifest.
    Page(Page),
    /// To the builder: "I have rebuilt my columns." From it: "Every band has; stop distributing."
    Done { slot: u64 },
    /// "Send me `wanted` of this lane's pieces of strands that are not in this bitmap, if you have
    /// had them for `settled_ms`." The [`MANIFEST_LANE`] stands for pages.
    Repair { slot: u64, lane: u8, wanted: u16, settled_ms: u16, have: Bytes },
    /// "Send me `count` cells of this row, from this one on, as soon as you have them."
    Ask { slot: u64, position: Position, count: u8 },
    /// One or two cells, with their proof.
    Cells(Cells),
    /// "I do not hold my columns."
    NotYet { slot: u64 },
    /// "Tell me when you can vouch for this header."
    Poll(Poll),
    /// "I can": the answer to the poll with this nonce.
    Yes { slot: u64, nonce: u32 },
    /// "This is the header that I hold." If it is not the recipient's, the builder has equivocated.
    Header { slot: u64, header: Box<Header> },
    /// "Send me `count` pages of the manifest, from page `first` on."
    FetchPages { slot: u64, first: u16, count: u16 },
    /// "Send me these cells if you hold them."
    Fetch(Fetch),
    /// "I will not answer one of your requests for pages or cells."
    Decline { slot: u64, reason: Declined },
    /// "I hold the whole blob of this header. Do you lack your columns?"
    Offer { slot: u64, header: HeaderTag },
    /// "I do: send them, after the manifest if I lack that too."
    Accept { slot: u64, lacks_manifest: bool },
}

/// Why a node does not answer a request for pages or cells.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Declined {
    /// It has what was asked for, and more requests than it can serve. Asking again may succeed.
    Busy,
    /// It holds nothing of the slot.
    Absent,
}

/// One shard of a strand and its proof, on the way from the builder to a distributor.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seed {
    /// The slot.
    pub slot: u64,
    /// How many rows the blob uses.
    pub used_rows: u16,
    /// The strand.
    pub strand: u16,
    /// Which shard this is. The later ones are parity.
    pub index: u8,
    /// How long the strand's pieces can take to arrive without delaying a hostile slot.
    pub slack_ms: u16,
    /// The shard.
    pub shard: Bytes,
}

/// One cell, or an aligned pair, proven against the root of a line, or else [bare](Self::is_bare).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cells {
    /// The slot.
    pub slot: u64,
    /// The line whose tree the proof is in.
    pub line: LineId,
    /// The first cell's place in that line.
    pub first: u16,
    /// One or two.
    pub count: u8,
    /// The cells, then their path.
    pub proven: Bytes,
}

/// A request for the same run of cells from each of some adjacent lines, answered in pairs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fetch {
    /// The slot.
    pub slot: u64,
    /// The first line.
    pub line: LineId,
    /// How many lines.
    pub lines: u8,
    /// The first cell's place in each line.
    pub first: u16,
    /// How many cells of each.
    pub count: u16,
    /// Whether to leave out the paths. A row is then cut from the recipient's columns.
    pub bare: bool,
}

/// A roll call's question.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Poll {
    /// The slot.
    pub slot: u64,
    /// The capacity in which the recipient is asked.
    pub question: Question,
    /// The header that the asker knows.
    pub header: HeaderTag,
    /// A random number that ties the answer to this poll.
    pub nonce: u32,
}

/// The questions of a poll, in the order of their codes.
const QUESTIONS: [Question; 3] = [Question::Custodian, Question::Member, Question::Witness];

impl From<Hello> for Message {
    fn from(hello: Hello) -> Self {
        Self::Hello(Box::new(hello))
    }
}

impl Declined {
    /// The size of a datagram that carries a [`Message::Decline`] and its MAC.
    pub const DATAGRAM_BYTES: usize = 27;
}

impl Fetch {
    /// The aligned pairs that cover its run of cells, by their place in a line.
    pub fn pairs(&self) -> Range<u32> {
        let first = u32::from(self.first);
        first / 2..(first + u32::from(self.count)).div_ceil(2)
    }

    /// Whether it is for part of a row, and is answered from the columns that cross that part.
    pub fn is_cut_from_columns(&self) -> bool {
        self.bare && self.line.axis() == Axis::Row
    }
}

impl Cells {
    /// Whether it has no path, and so rests on its sender's word until its whole line is checked.
    pub fn is_bare(&self) -> bool {
        self.proven.len() == usize::from(self.count) * CELL_BYTES
    }
}

impl Message {
    /// The slot that it is about.
    pub fn slot(&self) -> Option<u64> {
        match self {
            Self::Hello(_) => None,
            Self::Piece(piece) => Some(piece.slot()),
            Self::Page(page) => Some(page.slot()),
            Self::Greet { slot, .. }
            | Self::Mates { slot, .. }
            | Self::Introduce { slot, .. }
            | Self::Seed(Seed { slot, .. })
            | Self::Done { slot }
            | Self::Repair { slot, .. }
            | Self::Ask { slot, .. }
            | Self::Cells(Cells { slot, .. })
            | Self::Poll(Poll { slot, .. })
            | Self::Yes { slot, .. }
            | Self::NotYet { slot }
            | Self::Header { slot, .. }
            | Self::FetchPages { slot, .. }
            | Self::Decline { slot, .. }
            | Self::Offer { slot, .. }
            | Self::Accept { slot, .. }
            | Self::Fetch(Fetch { slot, .. }) => Some(*slot),
        }
    }

    /// What it is for, between validators.
    pub fn purpose(&self) -> Purpose {
        match self {
            Self::Hello(_) => Purpose::Hello,
            Self::Done { .. } => Purpose::Greeting,
            Self::Greet { .. } | Self::Mates { .. } | Self::Introduce { .. } => Purpose::Greeting,
            Self::Seed(_) => Purpose::Seed,
            Self::Piece(piece) => match piece.hop() {
                Hop::ToDistributor | Hop::ToRelay => Purpose::Distribute,
                Hop::ToMate => Purpose::Relay,
                Hop::ToAsker => Purpose::Repair,
            },
            Self::Page(_) | Self::FetchPages { .. } => Purpose::Manifest,
            Self::Repair { lane: MANIFEST_LANE, .. } => Purpose::Manifest,
            Self::Repair { .. } => Purpose::Repair,
            Self::Ask { .. } | Self::Cells(Cells { count: 1, .. }) => Purpose::Sample,
            Self::NotYet { .. } | Self::Poll(_) | Self::Yes { .. } | Self::Header { .. } => {
                Purpose::RollCall
            }
            Self::Fetch(_) | Self::Cells(_) | Self::Decline { .. } => Purpose::Custody,
            Self::Offer { .. } | Self::Accept { .. } => Purpose::Custody,
        }
    }

    /// The datagrams that a request for pages or cells has paid for with its padding.
    ///
    /// A node that cannot serve all requests serves a random share of them. Since each datagram
    /// costs the asker the same number of bytes, the only way to a larger share is to send more.
    pub fn datagrams_paid(&self) -> u16 {
        let asked = match self {
            Self::FetchPages { count, .. } => u32::from(*count),
            Self::Fetch(fetch) => u32::from(fetch.lines) * fetch.pairs().len() as u32,
            _ => 0,
        };
        asked.min(REQUEST_DATAGRAMS_MAX.into()) as u16
    }

    /// A request pays for its first datagram with its headers, and for the rest with zeros.
    fn padding_bytes(&self) -> usize {
        usize::from(self.datagrams_paid().saturating_sub(1)) * DATAGRAM_PRICE_BYTES
    }

    /// Whether it carries part of a blob or of its manifest.
    pub fn is_data(&self) -> bool {
        matches!(self, Self::Seed(_) | Self::Piece(_) | Self::Page(_) | Self::Cells(_))
    }

    /// The size of the part of a blob or of its manifest that it carries, proof included.
    pub(super) fn data_len(&self) -> usize {
        match self {
            Self::Seed(seed) => seed.shard.len(),
            Self::Cells(cells) => cells.proven.len(),
            _ => self.encoded().map_or(0, Bytes::len),
        }
    }

    /// The encoding of a message that keeps its own: a piece or a page.
    fn encoded(&self) -> Option<&Bytes> {
        match self {
            Self::Piece(piece) => Some(piece.encoded()),
            Self::Page(page) => Some(page.encoded()),
            _ => None,
        }
    }

    fn kind(&self) -> u8 {
        match self {
            Self::Hello(_) => 0,
            Self::Greet { .. } => 2,
            Self::Mates { .. } => 3,
            Self::Introduce { .. } => 4,
            Self::Seed(_) => 5,
            Self::Done { .. } => 6,
            Self::Repair { .. } => 7,
            Self::Ask { .. } => 8,
            Self::Cells(_) => 9,
            Self::Poll(_) => 10,
            Self::Yes { .. } => 11,
            Self::NotYet { .. } => 12,
            Self::Header { .. } => 15,
            Self::FetchPages { .. } => 13,
            Self::Fetch(_) => 14,
            Self::Decline { .. } => 16,
            Self::Offer { .. } => 20,
            Self::Accept { .. } => 21,
            Self::Page(_) => PAGE,
            Self::Piece(_) => PIECE,
        }
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        if let Some(encoded) = self.encoded() {
            return out.put_slice(encoded);
        }
        out.put_u8(self.kind());
        if let Some(slot) = self.slot() {
            out.put_u32_le(slot as u32);
        }
        match self {
            Self::Hello(hello) => hello.encode(out),
            Self::Mates { known, .. } => known.iter().for_each(|mate| out.put_u32_le(mate.0)),
            Self::Introduce { contacts, .. } => contacts.iter().for_each(|it| put_contact(out, it)),
            Self::Seed(seed) => {
                put_u16s(out, &[seed.used_rows, seed.strand, seed.slack_ms]);
                out.put_u8(seed.index);
                out.put_slice(&seed.shard);
            }
            Self::Repair { lane, wanted, settled_ms, have, .. } => {
                out.put_u8(*lane);
                put_u16s(out, &[*wanted, *settled_ms]);
                out.put_slice(have);
            }
            Self::Ask { position, count, .. } => {
                put_u16s(out, &[position.row.0, position.column.0]);
                out.put_u8(*count);
            }
            Self::Cells(cells) => {
                put_u16s(out, &[pack_line(cells.line), cells.first]);
                out.put_u8(cells.count);
                out.put_slice(&cells.proven);
            }
            Self::Poll(poll) => {
                out.put_u8(poll.question as u8);
                out.put_slice(&poll.header);
                out.put_u32_le(poll.nonce);
            }
            Self::Yes { nonce, .. } => out.put_u32_le(*nonce),
            Self::Header { header, .. } => out.put_slice(&header.to_bytes()),
            Self::FetchPages { first, count, .. } => put_u16s(out, &[*first, *count]),
            Self::Fetch(fetch) => {
                put_u16s(out, &[pack_line(fetch.line), fetch.first, fetch.count]);
                out.put_slice(&[fetch.lines, fetch.bare.into()]);
            }
            Self::Decline { reason, .. } => out.put_u8(*reason as u8),
            Self::Offer { header, .. } => out.put_slice(header),
            Self::Accept { lacks_manifest, .. } => out.put_u8((*lacks_manifest).into()),
            Self::Greet { .. }
            | Self::Done { .. }
            | Self::NotYet { .. }
            | Self::Piece(_)
            | Self::Page(_) => {}
        }
        out.put_bytes(0, self.padding_bytes());
    }

    /// Decodes `body`, which lies within `datagram`, sharing any bulk data with it.
    pub(super) fn decode(datagram: &Bytes, body: &[u8]) -> Result<Self, Malformed> {
        let mut input = Cursor::new(body);
        let message = match input.u8()? {
            0 => Self::Hello(Box::new(Hello::decode(&mut input)?)),
            PIECE => return Piece::decode(datagram.slice_ref(body)).map(Self::Piece),
            PAGE => return Page::decode(datagram.slice_ref(body)).map(Self::Page),
            kind => Self::decode_in_slot(kind, input.slot()?, &mut input, datagram)?,
        };
        let padding = input.rest();
        let is_padded =
            padding.len() == message.padding_bytes() && padding.iter().all(|&it| it == 0);
        is_padded.then_some(message).ok_or(Malformed)
    }

    fn decode_in_slot(
        kind: u8,
        slot: u64,
        input: &mut Cursor,
        datagram: &Bytes,
    ) -> Result<Self, Malformed> {
        let rest = |input: &mut Cursor| datagram.slice_ref(input.rest());
        Ok(match kind {
            2 => Self::Greet { slot },
            3 => Self::Mates { slot, known: input.list(Cursor::validator)? },
            4 => Self::Introduce { slot, contacts: input.list(Cursor::contact)? },
            5 => {
                let (used_rows, strand, slack_ms) = (input.u16()?, input.u16()?, input.u16()?);
                let (index, shard) = (input.u8()?, rest(input));
                Self::Seed(Seed { slot, used_rows, strand, index, slack_ms, shard })
            }
            6 => Self::Done { slot },
            7 => {
                let (lane, wanted, settled_ms) = (input.u8()?, input.u16()?, input.u16()?);
                Self::Repair { slot, lane, wanted, settled_ms, have: rest(input) }
            }
            8 => {
                let position = Position { row: Row(input.u16()?), column: Column(input.u16()?) };
                Self::Ask { slot, position, count: input.u8()? }
            }
            9 => {
                let (line, first, count) = (unpack_line(input.u16()?), input.u16()?, input.u8()?);
                Self::Cells(Cells { slot, line, first, count, proven: rest(input) })
            }
            10 => {
                let question = *QUESTIONS.get(usize::from(input.u8()?)).ok_or(Malformed)?;
                Self::Poll(Poll { slot, question, header: input.array()?, nonce: input.u32()? })
            }
            11 => Self::Yes { slot, nonce: input.u32()? },
            12 => Self::NotYet { slot },
            15 => Self::Header { slot, header: Box::new(Header::from_bytes(&input.array()?)) },
            13 => Self::FetchPages { slot, first: input.u16()?, count: input.u16()? },
            14 => {
                let (line, first, count) = (unpack_line(input.u16()?), input.u16()?, input.u16()?);
                let (lines, bare) = (input.u8()?, input.bool()?);
                Self::Fetch(Fetch { slot, line, first, count, lines, bare })
            }
            16 => {
                let reason = if input.bool()? { Declined::Absent } else { Declined::Busy };
                Self::Decline { slot, reason }
            }
            20 => Self::Offer { slot, header: input.array()? },
            21 => Self::Accept { slot, lacks_manifest: input.bool()? },
            _ => return Err(Malformed),
        })
    }
}

fn put_u16s(out: &mut Vec<u8>, values: &[u16]) {
    values.iter().for_each(|&value| out.put_u16_le(value));
}

fn pack_line(line: LineId) -> u16 {
    line.index() << 1 | u16::from(line.axis() == Axis::Column)
}

fn unpack_line(packed: u16) -> LineId {
    LineId::new(if packed & 1 == 1 { Axis::Column } else { Axis::Row }, packed >> 1)
}
