//! How a colluder tells the builder what a victim has asked for.
//!
//! The builder then sends the cells itself. They prove themselves, so the victim cannot tell. That
//! is as good as giving every colluder the whole grid, and it leaves one party to count what is
//! out.

use larkspur_grid::{Column, LineId, Side};
use larkspur_wire::{Message, Validator};

/// A colluder's report that `victim` has asked for one cell of a column, or for a run of pairs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Leak {
    pub victim: Validator,
    pub line: LineId,
    pub first: u16,
    pub count: u16,
}

impl Leak {
    /// Encodes the leak as a list of mates, a message that no builder is otherwise sent.
    pub fn encode(self, slot: u64) -> Message {
        let fields = [self.line.index(), self.first, self.count].map(|it| Validator(it.into()));
        Message::Mates { slot, known: [&[self.victim][..], &fields].concat() }
    }

    pub fn decode(message: &Message, side: Side) -> Option<Self> {
        let Message::Mates { known, .. } = message else { return None };
        let [victim, column, first, count] = known[..] else { return None };
        let [column, first, count] = [column, first, count].map(|field| field.0 as u16);
        let fits = usize::from(column) < side.get()
            && usize::from(first) + usize::from(count) <= side.get()
            && (count == 1 || (first | count).is_multiple_of(2));
        fits.then_some(Self { victim, line: LineId::Column(Column(column)), first, count })
    }
}
