//! How a colluder tells the builder what a victim has asked for.
//!
//! The builder then sends the cells itself. They prove themselves, so the victim cannot tell. That
//! is as good as giving every colluder the whole grid, and it leaves one party to count what is
//! out.

use larkspur_grid::{Column, LineId, Side};
use larkspur_wire::{Cursor, Message, Validator};

/// A colluder's report that `victim` has asked for one cell of a column, or for a run of pairs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Leak {
    pub victim: Validator,
    pub line: LineId,
    pub first: u16,
    pub count: u16,
}

impl Leak {
    /// Encodes the leak as the bitmap of a `Repair`, a message that no builder is otherwise sent.
    pub fn encode(self, slot: u64) -> Message {
        let fields = [self.line.index(), self.first, self.count].map(u16::to_le_bytes);
        let have = [&self.victim.0.to_le_bytes(), fields.as_flattened()].concat().into();
        Message::Repair { slot, lane: 0, wanted: 0, settled_ms: 0, have }
    }

    pub fn decode(message: &Message, side: Side) -> Option<Self> {
        let Message::Repair { have, .. } = message else { return None };
        let mut input = Cursor::new(have);
        let victim = input.validator().ok()?;
        let (column, first, count) = (input.u16().ok()?, input.u16().ok()?, input.u16().ok()?);
        let fits = usize::from(column) < side.columns()
            && usize::from(first) + usize::from(count) <= side.get()
            && (count == 1 || (first | count).is_multiple_of(2));
        fits.then_some(Self { victim, line: LineId::Column(Column(column)), first, count })
    }
}
