//! Rebuilding a sample from its row, when its own column band is dead or late.
//!
//! Any half of a row's cells determine the rest, and each comes from a different column. So no band
//! is indispensable. Every cell that goes in is proven against its column's root, which keeps out
//! corrupt peers, and the row that comes out must have the root that the manifest gives it.
//!
//! Invariant: a row is decoded once, from exactly half of its cells.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use larkspur_grid::{Column, Line, LineId, Manifest, Position, Row};
use larkspur_wire::{ASK_CELLS_MAX, Band, Message, Time};
use rand::seq::SliceRandom;

use super::sources::SampleSources;
use crate::endpoint::Env;
use crate::machine::Op;
use crate::node::context::{Addressed, SlotContext};
use crate::tuning::sampling::ROW_PATIENCE;

/// How many cells a round asks for, as a multiple of those that are lacking.
const SPARE: f64 = 1.25;
/// The same, where it knows who has its columns.
const SPARE_OF_READY: f64 = 1.08;
/// The most custodians of which nothing is known that are asked for one lane in a round.
const STRANGERS_MAX: usize = 3;

/// One row that is being gathered.
pub(super) struct RowRepair {
    row: Row,
    /// The cells that have verified, by column.
    cells: BTreeMap<u16, Bytes>,
    /// The first column of each lane that may be asked, and how many have been asked for it.
    lanes: Vec<(u16, usize)>,
    round_at: Time,
    requests: VecDeque<Addressed>,
}

impl RowRepair {
    /// Begins to gather `row` from all bands but the `late` ones.
    pub fn new(env: &mut Env, slot: &SlotContext, row: Row, late: &[Band]) -> Self {
        let run = run(slot);
        let columns = (0..env.network().side.columns() as u16).step_by(run.into());
        let is_late = |column| late.contains(&Band::of_line(&slot.context, column_line(column)));
        let mut lanes: Vec<_> = columns.filter(|&it| !is_late(it)).map(|it| (it, 0)).collect();
        lanes.shuffle(&mut env.rng);
        Self { row, cells: BTreeMap::new(), lanes, round_at: env.now(), requests: VecDeque::new() }
    }

    pub fn row(&self) -> Row {
        self.row
    }

    /// Whether this row can use its cell in `column`.
    pub fn lacks(&self, column: Column) -> bool {
        !self.cells.contains_key(&column.0)
    }

    /// Takes a cell that has verified. If that makes enough, it rebuilds the row, and fails if the
    /// builder committed to one that the columns contradict.
    pub fn insert(
        &mut self,
        env: &mut Env,
        manifest: &Manifest,
        (column, cell): (Column, Bytes),
    ) -> Option<larkspur_grid::Result<Line>> {
        debug_assert!(self.lacks(column), "a cell that came twice could decode the row twice");
        self.cells.insert(column.0, cell);
        let side = env.network().side;
        (self.cells.len() == side.data_columns()).then(|| {
            env.work.add(Op::Decode, side.data_columns() * larkspur_grid::CELL_BYTES);
            env.work.add(Op::BuildLine, side.columns());
            let cells = self.cells.iter().map(|(&column, cell)| (column, &cell[..]));
            Line::rebuild(manifest, LineId::Row(self.row), cells)
        })
    }

    /// Asks for what is lacking, if a round is due: first of peers that have served this node, and
    /// then of further custodians. A peer that has once been asked in vain is not relied on again.
    /// A custodian of which nothing is known is taken to answer with a chance of `working`.
    pub fn advance(
        &mut self,
        env: &Env,
        slot: &SlotContext,
        sources: &mut SampleSources,
        working: f64,
    ) {
        if env.now() < self.round_at {
            return;
        }
        self.round_at = env.now() + ROW_PATIENCE;
        self.requests.clear();
        let (cells, run) = (&self.cells, run(slot));
        self.lanes.retain(|&(first, _)| cells.range(first..first + run).count() < 2);
        let lacking = env.network().side.data_columns().saturating_sub(cells.len());
        let ready = &slot.ready.borrow().0;
        let spare = if ready.is_empty() { SPARE } else { SPARE_OF_READY };
        let mut lanes_wanted = spare * lacking.div_ceil(run.into()) as f64 + 2.0;

        // A member keeps to the order of its lots, since only its first few custodians owe it rows.
        let trusted = |sources: &mut SampleSources, (first, asked): (u16, usize)| {
            let mut custodians = sources.of(env, slot, column_line(first)).iter().copied();
            let ready = custodians.find(|peer| ready.contains(peer));
            let server = sources.server_of(slot, column_line(first)).filter(|_| !slot.in_committee);
            ready.or(server).filter(|_| asked == 0)
        };
        // A lane that has been asked in vain may have no honest custodian, so it goes last.
        self.lanes.sort_by_cached_key(|&lane| (trusted(sources, lane).is_none(), lane.1));
        // The chance that each lane will not come of what this round has asked so far.
        let mut failing = vec![1.0; self.lanes.len()];
        for index in (0..failing.len()).cycle().take(STRANGERS_MAX * failing.len()) {
            let lane @ (first, asked) = self.lanes[index];
            if lanes_wanted <= 0.0 || failing[index] == 0.0 {
                continue;
            }
            let server = trusted(sources, lane);
            let custodians = sources.of(env, slot, column_line(first));
            let stranger = custodians.get(asked % custodians.len().max(1)).copied();
            let Some(peer) = server.or(stranger) else { continue };
            let gain = failing[index] * if server.is_some() { 1.0 } else { working };
            (failing[index], lanes_wanted) = (failing[index] - gain, lanes_wanted - gain);
            self.lanes[index].1 += 1;
            let position = Position { row: self.row, column: Column(first) };
            let ask = Message::Ask { slot: slot.info.slot, position, count: run as u8 };
            self.requests.push_back((peer, ask));
        }
    }

    pub fn next_request(&mut self) -> Option<Addressed> {
        self.requests.pop_front()
    }

    /// When its next round is due.
    pub fn round_at(&self) -> Time {
        self.round_at
    }
}

/// The cells that one request asks for.
fn run(slot: &SlotContext) -> u16 {
    ASK_CELLS_MAX.min(slot.kept.home().lane_width)
}

fn column_line(column: u16) -> LineId {
    LineId::Column(Column(column))
}
