//! A request that has been found to make sense, and how far it has been answered.

use std::ops::Range;

use larkspur_grid::{LineId, Side, page_count};

use super::shelf::Shelf;
use crate::wire::{Cells, Fetch, Message};
use crate::{Band, Dropped, Env};

#[derive(Clone, Debug)]
pub(super) struct Order {
    pub slot: u64,
    /// `None` for pages.
    pub cells: Option<Fetch>,
    /// The datagrams still to send: pages by their index, or pairs counted line after line.
    pub remaining: Range<u16>,
}

impl Order {
    pub fn pages(side: Side, slot: u64, first: u16, count: u16) -> Result<Self, Dropped> {
        let remaining = first..first.saturating_add(count).min(page_count(side) as u16);
        if remaining.is_empty() {
            return Err(Dropped::Malformed);
        }
        Ok(Self { slot, cells: None, remaining })
    }

    /// The pairs that cover the cells of `fetch`, whose lines must all be in one band.
    pub fn cells(side: Side, fetch: Fetch) -> Result<Self, Dropped> {
        let width = Band::width(fetch.line.axis());
        let end = usize::from(fetch.first) + usize::from(fetch.count);
        let lines_fit = (1..=width - fetch.line.index() % width).contains(&fetch.lines.into());
        if !lines_fit || fetch.count == 0 || end > side.get() {
            return Err(Dropped::Malformed);
        }
        let first = fetch.first & !1;
        let count = end.next_multiple_of(2) as u16 - first;
        let remaining = 0..u16::from(fetch.lines) * count / 2;
        Ok(Self { slot: fetch.slot, cells: Some(Fetch { first, count, ..fetch }), remaining })
    }

    /// The next datagram, passing over any for which the shelf does not have what it takes.
    pub fn next_answer(&mut self, env: &mut Env, shelf: &mut Shelf) -> Option<Message> {
        let slot = self.slot;
        let Some(fetch) = self.cells else {
            return shelf.page(env, slot, self.remaining.next()?).map(Message::Page);
        };
        let pairs = fetch.count / 2;
        self.remaining.find_map(|pair| {
            let line = LineId::new(fetch.line.axis(), fetch.line.index() + pair / pairs);
            let first = fetch.first + pair % pairs * 2;
            let proven = shelf.line(env.now, slot, line)?.prove(first, 2).into();
            Some(Message::Cells(Cells { slot, line, first, count: 2, proven }))
        })
    }
}
