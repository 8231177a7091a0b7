//! Rebuilding a sample from its row, when its own column band is dead or late.
//!
//! Any half of a row's cells determine the rest, and each comes from a different column. So no band
//! is indispensable. Every cell that goes in is proven against its column's root, which keeps out
//! corrupt peers, and the row that comes out must have the root that the manifest gives it.
//!
//! Invariant: a row is decoded once, from exactly half of its cells.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use larkspur_grid::{Column, Line, LineId, Manifest, Position, Row};
use larkspur_wire::{ASK_CELLS_MAX, Band, Message, Time};
use rand::seq::SliceRandom;

use super::sources::{SampleSources, Standing};
use crate::endpoint::Env;
use crate::machine::Op;
use crate::node::context::{Addressed, SlotContext};
use crate::tuning::sampling::{ROW_PATIENCE, ROWS_MAX, ROWS_MAX_STRAIGHT};

/// How many cells a round asks for, as a multiple of those that are lacking.
const SPARE: f64 = 1.25;
/// The most custodians of which nothing is known that are asked for one lane in a round.
const STRANGERS_MAX: usize = 3;

/// The most samples that a node rebuilds from their rows in `slot`.
pub(super) fn rows_max(slot: &SlotContext) -> usize {
    if slot.route.is_some() { ROWS_MAX_STRAIGHT } else { ROWS_MAX }
}

/// One row that is being gathered.
pub(super) struct RowRepair {
    row: Row,
    /// The cells that have verified, by column.
    cells: BTreeMap<u16, Bytes>,
    /// The first column of each lane that may be asked, and how many have been asked for it.
    lanes: Vec<(u16, usize)>,
    /// Whether it has taken the cells of this node's own columns.
    has_own: bool,
    round_at: Time,
    requests: VecDeque<Addressed>,
}

impl RowRepair {
    /// Begins to gather `row` from all bands but the `late` ones.
    pub fn new(env: &mut Env, slot: &SlotContext, row: Row, late: &[Band]) -> Self {
        let columns = (0..env.network().side.get() as u16).step_by(ASK_CELLS_MAX.into());
        let is_late = |column| late.contains(&Band::of_line(&slot.context, column_line(column)));
        let mut lanes: Vec<_> = columns.filter(|&it| !is_late(it)).map(|it| (it, 0)).collect();
        lanes.shuffle(&mut env.rng);
        Self {
            row,
            cells: BTreeMap::new(),
            lanes,
            has_own: false,
            round_at: env.now(),
            requests: VecDeque::new(),
        }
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
        (self.cells.len() == side.half()).then(|| {
            env.work.add(Op::Decode, side.half() * larkspur_grid::CELL_BYTES);
            env.work.add(Op::BuildLine, side.get());
            let cells = self.cells.iter().map(|(&column, cell)| (column, &cell[..]));
            Line::rebuild(manifest, LineId::Row(self.row), cells)
        })
    }

    /// Takes its cells of this node's own `columns` if it has not yet, as [`Self::insert`] does each.
    pub fn take_columns(
        &mut self,
        env: &mut Env,
        manifest: &Manifest,
        columns: &[Arc<Line>],
    ) -> Option<larkspur_grid::Result<Line>> {
        if columns.is_empty() || std::mem::replace(&mut self.has_own, true) {
            return None;
        }
        columns.iter().find_map(|line| {
            let column = Column(line.id().index());
            let cell = self.lacks(column).then(|| line.copy_cell(self.row.0).into())?;
            self.insert(env, manifest, (column, cell))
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
        (working, out_at): (f64, Time),
    ) {
        if env.now() < self.round_at {
            return;
        }
        // Requests are held until the data is out.
        self.round_at = env.now().max(out_at) + ROW_PATIENCE;
        self.requests.clear();
        let cells = &self.cells;
        self.lanes.retain(|&(first, _)| cells.range(first..first + ASK_CELLS_MAX).count() < 2);
        let lacking = env.network().side.half().saturating_sub(cells.len());
        let mut lanes_wanted = SPARE * lacking.div_ceil(ASK_CELLS_MAX.into()) as f64 + 2.0;

        // A member keeps to the order of its lots where only its first few custodians owe it rows.
        let keeps_order = slot.in_committee && slot.route.is_none();
        let trusted = |sources: &mut SampleSources, (first, asked): (u16, usize)| {
            (asked == 0 && !keeps_order).then(|| sources.best_of(env, slot, column_line(first)))?
        };
        self.lanes.sort_by_cached_key(|&lane| {
            let standing = trusted(sources, lane).map(|(_, standing)| standing);
            // A lane with few custodians that has been asked in vain is probably dead.
            (standing.is_none(), standing, slot.route.map(|_| lane.1))
        });
        // The chance that each lane will not come of what this round has asked so far.
        let mut failing = vec![1.0; self.lanes.len()];
        for index in (0..failing.len()).cycle().take(STRANGERS_MAX * failing.len()) {
            let lane @ (first, asked) = self.lanes[index];
            if lanes_wanted <= 0.0 || failing[index] == 0.0 {
                continue;
            }
            let best = trusted(sources, lane);
            let custodians = sources.of(env, slot, column_line(first));
            let stranger = custodians.get(asked % custodians.len().max(1)).copied();
            let Some(peer) = best.map(|(peer, _)| peer).or(stranger) else { continue };
            let is_server = best.is_some_and(|(_, standing)| standing == Standing::Server);
            let gain = failing[index] * if is_server { 1.0 } else { working };
            (failing[index], lanes_wanted) = (failing[index] - gain, lanes_wanted - gain);
            self.lanes[index].1 += 1;
            let position = Position { row: self.row, column: Column(first) };
            let ask = Message::Ask { slot: slot.info.slot, position, count: ASK_CELLS_MAX as u8 };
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

fn column_line(column: u16) -> LineId {
    LineId::Column(Column(column))
}
