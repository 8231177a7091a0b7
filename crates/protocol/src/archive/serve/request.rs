//! A request for pages or cells that the grid has, and how far it has been answered.
//!
//! Invariant: a request is answered with no more datagrams than it has paid for.

use std::ops::Range;

use larkspur_grid::{Axis, CELL_BYTES, LineId, Side, page_count};
use larkspur_wire::{Cells, Fetch, Message, Time};

use super::BandCache;
use crate::endpoint::Env;
use crate::machine::Dropped;

/// The part of a request that has been paid for, and is still to be answered.
#[derive(Clone, Debug)]
pub(in crate::archive) struct Request {
    pub slot: u64,
    /// The cells, widened to whole pairs. `None` for pages.
    pub cells: Option<Fetch>,
    /// The datagrams still to send: pages by their index, or pairs counted line after line.
    remaining: Range<u16>,
}

impl Request {
    /// Checks that `message` asks for pages or cells that a grid of this `side` has.
    pub fn new(side: Side, message: &Message) -> Result<Self, Dropped> {
        let paid = message.datagrams_paid();
        let request = match *message {
            Message::FetchPages { slot, first, .. } => {
                let end = first.saturating_add(paid).min(page_count(side) as u16);
                Self { slot, cells: None, remaining: first..end }
            }
            Message::Fetch(fetch) => {
                let pairs = fetch.pairs();
                let lines_end = usize::from(fetch.line.index()) + usize::from(fetch.lines);
                if fetch.count == 0
                    || pairs.end as usize > side.half()
                    || lines_end > side.get().max(side.columns())
                {
                    return Err(Dropped::Malformed);
                }
                let (first, count) = (2 * pairs.start as u16, 2 * pairs.len() as u16);
                let cells = Some(Fetch { first, count, ..fetch });
                Self { slot: fetch.slot, cells, remaining: 0..paid }
            }
            _ => return Err(Dropped::Misdirected),
        };
        debug_assert!(request.datagrams_left() <= paid.into());
        if request.is_answered() { Err(Dropped::Malformed) } else { Ok(request) }
    }

    pub fn datagrams_left(&self) -> usize {
        self.remaining.len()
    }

    pub fn is_answered(&self) -> bool {
        self.remaining.is_empty()
    }

    /// The first line that is needed to answer this request, or `None` if it is for pages.
    pub fn source(&self) -> Option<LineId> {
        let column = |index| LineId::new(Axis::Column, index);
        self.cells.map(|it| if it.is_cut_from_columns() { column(it.first) } else { it.line })
    }

    /// The next datagram, passing over any for which `cache` does not have what it takes.
    pub fn next_answer(&mut self, env: &mut Env, cache: &mut BandCache) -> Option<Message> {
        let slot = self.slot;
        let Some(fetch) = self.cells else {
            return cache.page(env, slot, self.remaining.next()?).map(Message::Page);
        };
        let pairs = fetch.count / 2;
        self.remaining.find_map(|pair| {
            let line = LineId::new(fetch.line.axis(), fetch.line.index() + pair / pairs);
            let first = fetch.first + pair % pairs * 2;
            let bytes = match fetch.bare {
                true => bare_pair(env.now(), cache, slot, line, first)?,
                false => cache.line(env.now(), slot, line)?.prove(first, 2),
            };
            Some(Message::Cells(Cells { slot, line, first, count: 2, proven: bytes.into() }))
        })
    }
}

/// Cell `first` of `line` and the next, both taken from columns.
fn bare_pair(
    now: Time,
    cache: &mut BandCache,
    slot: u64,
    line: LineId,
    first: u16,
) -> Option<Vec<u8>> {
    let mut pair = Vec::with_capacity(2 * CELL_BYTES);
    for at in [first, first + 1].map(|index| line.position(index)) {
        pair.extend(cache.line(now, slot, LineId::Column(at.column))?.copy_cell(at.row.0));
    }
    Some(pair)
}
