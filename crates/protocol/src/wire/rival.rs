//! The messages of the rival designs, which move real cells.

use bytes::{BufMut, Bytes};
use larkspur_grid::LineId;

use super::message::{pack_line, unpack_line};
use super::{Cursor, Malformed};
use crate::Purpose;

/// Datagrams to a run of cells.
pub const RUN_PARTS: usize = 3;

/// Two adjacent cells, proven against the root of a line.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pair {
    /// The line whose tree the proof is in.
    pub line: LineId,
    /// The first cell's place in that line.
    pub first: u16,
    /// The cells, then their path.
    pub proven: Bytes,
}

/// What the rival designs say.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant's comment explains its fields")]
pub enum RivalMessage {
    /// From the builder: one part of one copy of the run that starts at cell `first` of `line`.
    Run { line: LineId, first: u16, copy: u8, part: u8, bytes: Bytes },
    /// For a row mate. It is sealed, because its sender will be counted on.
    RowPair(Pair),
    /// For a custodian of its column, who did not ask. It needs no seal.
    ColumnPair(Pair),
    /// For a column mate that asked. It needs no seal.
    AskedPair(Pair),
    /// "I have decoded this row."
    RowDone(LineId),
    /// "Of the pairs not in this bitmap, send me `amount` (tiles), or your first `amount` copies
    /// (PANDAS)."
    Want { amount: u16, have: Bytes },
}

impl RivalMessage {
    /// Whether it travels without a seal.
    pub fn is_open(&self) -> bool {
        matches!(self, Self::ColumnPair(_) | Self::AskedPair(_))
    }

    pub(super) fn purpose(&self) -> Purpose {
        match self {
            Self::Run { .. } => Purpose::Seed,
            Self::RowPair(_) | Self::RowDone(_) => Purpose::Relay,
            Self::ColumnPair(_) => Purpose::Spin,
            Self::AskedPair(_) | Self::Want { .. } => Purpose::Mend,
        }
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        let (kind, words, bytes): (u8, [u16; 2], &[u8]) = match self {
            Self::Run { line, first, copy, part, bytes } => {
                (0, [pack_line(*line) << 6 | u16::from(copy << 2 | part), *first], bytes)
            }
            Self::RowPair(pair) => (1, [pack_line(pair.line), pair.first], &pair.proven),
            Self::ColumnPair(pair) => (2, [pack_line(pair.line), pair.first], &pair.proven),
            Self::AskedPair(pair) => (3, [pack_line(pair.line), pair.first], &pair.proven),
            Self::RowDone(line) => (4, [pack_line(*line), 0], &[]),
            Self::Want { amount, have } => (5, [*amount, 0], have),
        };
        out.put_u8(kind);
        words.into_iter().for_each(|word| out.put_u16_le(word));
        out.put_slice(bytes);
    }

    pub(super) fn decode(input: &mut Cursor, datagram: &Bytes) -> Result<Self, Malformed> {
        let (kind, word, first) = (input.u8()?, input.u16()?, input.u16()?);
        let bytes = datagram.slice_ref(input.rest());
        let pair = |proven| Pair { line: unpack_line(word), first, proven };
        Ok(match kind {
            0 => {
                let (copy, part) = (word as u8 >> 2 & 15, word as u8 & 3);
                Self::Run { line: unpack_line(word >> 6), first, copy, part, bytes }
            }
            1 => Self::RowPair(pair(bytes)),
            2 => Self::ColumnPair(pair(bytes)),
            3 => Self::AskedPair(pair(bytes)),
            4 => Self::RowDone(unpack_line(word)),
            5 => Self::Want { amount: word, have: bytes },
            _ => return Err(Malformed),
        })
    }
}
