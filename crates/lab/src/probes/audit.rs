//! The audit of one custodian, which asks it as a reader for all that it should keep.
//!
//! An [`Audit`] fetches the manifest from the custodian itself, then every pair of cells of its rows
//! and columns, and counts a pair as served only if its proof holds. It asks in small rounds, and
//! asks again for what goes unanswered or is declined, so neither loss nor other askers can fail
//! an honest custodian.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use larkspur_grid::{Axis, Context, LineId, Manifest, Shape, pages_needed};
use larkspur_wire::{
    Cells, Cookie, Datagram, Declined, Fetch, KeptBands, Message, Page, REQUEST_DATAGRAMS_MAX,
};
use rustc_hash::FxHashMap;

use crate::records::{Audited, Tag, evidence, position};

/// Pairs of cells asked for at a time: 50 ms of a usual uplink.
const ROUND_PAIRS: usize = 128;
/// Pairs of a round that may be left for a later one.
const ROUND_STRAGGLERS: usize = 16;
/// A round ends when all of it has come, or after this much silence.
const ROUND_SILENCE: Duration = Duration::from_millis(500);
/// The audit ends when the custodian has served nothing new for this long.
const PATIENCE: Duration = Duration::from_secs(10);

/// An audit in progress. Times are on any one clock.
#[derive(Debug)]
pub struct Audit {
    context: Context,
    age: Duration,
    /// The custodian's rows, then its columns.
    lines: Vec<LineId>,
    /// The size of the grid, for which the least stands in until a page has come.
    shape: Shape,
    /// Where each is in `lines`.
    places: FxHashMap<LineId, usize>,
    cookie: Cookie,
    pages: BTreeMap<u16, Page>,
    manifest: Option<Manifest>,
    /// For each pair of each line in turn, whether it has been served. A row has as many places as a
    /// column, and those beyond its end count as served.
    served: Vec<bool>,
    unserved: usize,
    /// Where in `served` the next round starts, so that one missing line cannot hide the others.
    cursor: usize,
    /// Where the latest round started.
    round_start: usize,
    checksum: u32,
    requests: VecDeque<Message>,
    awaited: usize,
    next_round: Duration,
    gives_up: Duration,
}

impl Audit {
    /// Starts to audit a node that keeps these `bands`, when the slot of `context` is `age` old.
    pub fn new(now: Duration, context: Context, bands: [KeptBands; 2], age: Duration) -> Self {
        let lines: Vec<LineId> = bands.into_iter().flat_map(KeptBands::lines).collect();
        let mut audit = Self {
            context,
            age,
            shape: context.side.square(),
            served: Vec::new(),
            unserved: 0,
            places: lines.iter().copied().zip(0..).collect(),
            lines,
            cookie: Cookie::default(),
            pages: BTreeMap::new(),
            manifest: None,
            cursor: 0,
            round_start: 0,
            checksum: 0,
            requests: VecDeque::new(),
            awaited: 0,
            next_round: now,
            gives_up: now + PATIENCE,
        };
        audit.expect(context.side.square());
        audit
    }

    /// Expects every pair of its lines in a grid of this `shape`.
    fn expect(&mut self, shape: Shape) {
        let places = |line: &LineId| {
            let pairs = shape.half(line.axis());
            (0..shape.data_rows()).map(move |pair| pair >= pairs)
        };
        (self.shape, self.served) = (shape, self.lines.iter().flat_map(places).collect());
        self.unserved = self.served.iter().filter(|&&is_served| !is_served).count();
    }

    /// The slot that is audited.
    pub fn slot(&self) -> u64 {
        self.context.slot
    }

    /// Takes in a datagram from the custodian.
    pub fn receive(&mut self, now: Duration, datagram: Bytes) {
        let is_new = match Datagram::decode(datagram) {
            Ok(Datagram::Cookie(cookie)) if cookie != self.cookie => {
                (self.cookie, self.next_round) = (cookie, now);
                false
            }
            Ok(Datagram::Open(Message::Page(page))) => self.take_page(page),
            Ok(Datagram::Open(Message::Cells(cells))) => self.take_cells(&cells),
            Ok(Datagram::Open(Message::Decline { reason: Declined::Busy, .. })) => {
                self.ask(REQUEST_DATAGRAMS_MAX.into());
                false
            }
            _ => false,
        };
        if is_new {
            self.awaited = self.awaited.saturating_sub(1);
            self.gives_up = now + PATIENCE;
            let is_over = self.awaited <= if self.is_early() { ROUND_STRAGGLERS } else { 0 };
            self.next_round = if is_over { now } else { now + ROUND_SILENCE };
        }
    }

    /// The next datagram for the custodian. Call it until it has none.
    pub fn poll(&mut self, now: Duration) -> Option<Bytes> {
        if self.requests.is_empty() && now >= self.next_round {
            self.next_round = now + ROUND_SILENCE;
            self.round_start = self.cursor;
            self.awaited = self.ask(ROUND_PAIRS);
        }
        self.requests.pop_front().map(|request| Datagram::Request(self.cookie, request).encode())
    }

    /// When to call [`Audit::poll`] and [`Audit::outcome`] again, if no datagram comes first.
    pub fn wake_at(&self) -> Duration {
        self.next_round.min(self.gives_up)
    }

    /// The result, once everything was served or patience has run out.
    pub fn outcome(&self, now: Duration) -> Option<Audited> {
        if now < self.gives_up && (self.awaited > 0 || self.unserved > 0) {
            return None;
        }
        let indexes = |axis| {
            let lines = self.lines.iter().filter(|line| line.axis() == axis);
            lines.map(|line| u32::from(line.index())).collect()
        };
        Some(Audited {
            age_ms: self.age.as_millis() as u64,
            rows: indexes(Axis::Row),
            columns: indexes(Axis::Column),
            missing: 2 * self.unserved as u32,
            checksum: self.checksum,
        })
    }

    /// Whether so much is left that no round waits for its stragglers. A wide band takes a thousand.
    fn is_early(&self) -> bool {
        self.manifest.is_some() && self.unserved > 2 * ROUND_PAIRS
    }

    /// Asks for up to `count` pages or pairs that are still missing, and says for how many.
    fn ask(&mut self, count: usize) -> usize {
        if self.manifest.is_some() { self.ask_for_cells(count) } else { self.ask_for_pages(count) }
    }

    fn ask_for_pages(&mut self, count: usize) -> usize {
        let needed = pages_needed(self.shape) as u16;
        let wanted: Vec<u16> =
            (0..needed).filter(|it| !self.pages.contains_key(it)).take(count).collect();
        for run in wanted.chunk_by(|&at, &next| next == at + 1).flat_map(in_requests) {
            let (slot, first, count) = (self.slot(), run[0], run.len() as u16);
            self.requests.push_back(Message::FetchPages { slot, first, count });
        }
        wanted.len()
    }

    fn ask_for_cells(&mut self, count: usize) -> usize {
        let (slot, pairs, total) = (self.slot(), self.shape.data_rows(), self.served.len());
        let in_turn = (self.cursor..total).chain(0..self.cursor);
        let wanted: Vec<usize> = in_turn.filter(|&at| !self.served[at]).take(count).collect();
        let runs = wanted.chunk_by(|&at, &next| next == at + 1 && next % pairs != 0);
        for run in runs.flat_map(in_requests) {
            let (line, first) = (self.lines[run[0] / pairs], 2 * (run[0] % pairs) as u16);
            let count = 2 * run.len() as u16;
            let fetch = Fetch { slot, line, lines: 1, first, count, bare: false };
            self.requests.push_back(Message::Fetch(fetch));
        }
        self.cursor = wanted.last().map_or(0, |last| last + 1);
        wanted.len()
    }

    fn take_page(&mut self, page: Page) -> bool {
        let commitment = page.header(&self.context).commitment;
        if page.slot() != self.slot()
            || self.manifest.is_some()
            || self.pages.insert(page.index(), page).is_some()
        {
            return false;
        }
        if self.pages.len() == 1 {
            self.expect(commitment.shape(self.context.side));
        }
        if self.pages.len() == pages_needed(self.shape) {
            let pages = self.pages.iter().map(|(&index, page)| (index, page.proven()));
            self.manifest = Manifest::from_pages(self.context, commitment, pages).ok();
        }
        if self.manifest.is_some() {
            self.pages.clear();
        }
        true
    }

    fn take_cells(&mut self, cells: &Cells) -> bool {
        let Some((place, checksum)) = self.verify(cells) else { return false };
        (self.served[place], self.unserved) = (true, self.unserved - 1);
        // A straggler of an earlier round is not what this one waits for.
        self.awaited += usize::from(self.is_early() && place < self.round_start);
        self.checksum = self.checksum.wrapping_add(checksum);
        true
    }

    /// The place in `served` of a pair that is new and right, and its part of the checksum.
    fn verify(&self, cells: &Cells) -> Option<(usize, u32)> {
        let side = self.context.side;
        let line = *self.places.get(&cells.line)?;
        let pair =
            self.manifest.as_ref()?.verify(cells.line, cells.first, 2, &cells.proven).ok()?;
        let place = line * self.shape.data_rows() + usize::from(cells.first / 2);
        // Where a row crosses one of the custodian's columns, the cell counts with the column.
        let crosses = |index| {
            cells.line.axis() == Axis::Row
                && self.places.contains_key(&LineId::new(Axis::Column, index))
        };
        let own = pair.cells().filter(|&(index, _)| !crosses(index));
        let tagged = own.map(|(at, cell)| (position(side, cells.line.position(at)), Tag::of(cell)));
        (!self.served[place]).then(|| (place, evidence::checksum(tagged)))
    }
}

/// Cuts a run of pages or pairs into the most that one request can ask for.
fn in_requests<T>(run: &[T]) -> std::slice::Chunks<'_, T> {
    run.chunks(REQUEST_DATAGRAMS_MAX.into())
}
