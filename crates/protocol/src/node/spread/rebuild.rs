//! Decoding this node's columns from their pieces, and checking them against the manifest.
//!
//! Each lane is a job of its own, which begins as soon as the lane has enough pieces. So the worker cores
//! share the lanes, and none has more than one lane's scratch memory at a time. With only one band, the
//! parity columns do not travel. They are computed once the data columns have passed, and checked likewise.
//!
//! Invariant: each lane is rebuilt once, and there is one outcome: all columns, or the first proof against them.

use std::collections::BTreeMap;
use std::sync::Arc;

use larkspur_grid::{Line, LineId, StrandLayout, parity_columns};
use larkspur_wire::{Evidence, KeptBands};

use super::chunks::{Chunk, LaneChunks};
use crate::endpoint::Env;
use crate::machine::{Custody, Job, Op, Work};
use crate::node::context::SlotContext;
use crate::node::settings::ColumnCheck;

/// What one job has made of some of this node's columns.
pub(in crate::node) struct Columns(Step);

enum Step {
    /// Columns that agree with the manifest.
    Passed(Vec<Arc<Line>>),
    /// The used rows of every parity column, which are yet to be checked.
    Parity(Vec<Vec<u8>>),
    /// The pieces of a lane that contradicts the manifest.
    BadLane(Vec<Chunk>),
    BadParity,
}

/// The result of a job.
pub(in crate::node) struct Rebuilt {
    pub slot: u64,
    pub columns: Columns,
}

/// The jobs that rebuild this node's columns, and what they have found so far.
pub(super) struct Rebuilder {
    kept: KeptBands,
    check_column: ColumnCheck,
    /// Whether each lane has been begun.
    begun: Vec<bool>,
    /// The header and the manifest, from the first job until the outcome.
    known: Option<Custody>,
    passed: BTreeMap<LineId, Arc<Line>>,
}

impl Rebuilder {
    pub fn new(slot: &SlotContext, check_column: ColumnCheck) -> Self {
        let begun = slot.kept.lanes().map(|_| false).collect();
        Self { kept: slot.kept, check_column, begun, known: None, passed: BTreeMap::new() }
    }

    /// Begins each of the `lanes` that has become complete. `known` has the manifest.
    ///
    /// A single lane is rebuilt right here, and returned. That delays no verdict, and it spares a host
    /// with many nodes a thread pool for each.
    pub fn begin(
        &mut self,
        env: &mut Env,
        known: &Custody,
        layout: StrandLayout,
        lanes: &[LaneChunks],
    ) -> Option<Columns> {
        if !self.begun.contains(&true) {
            self.known = Some(known.clone());
        }
        for (place, lane) in lanes.iter().enumerate() {
            if lane.completed_at().is_none() || std::mem::replace(&mut self.begun[place], true) {
                continue;
            }
            let width = layout.lane_width();
            let mut work = check_work(known, width);
            work.add(Op::Decode, layout.needed() * layout.piece_bytes());
            let pieces: Vec<_> = lane.chunks().iter().map(|(_, chunk)| chunk.clone()).collect();
            let check = self.checker(known, place * width, width);
            let rebuild =
                move || check(&decode(layout, &pieces)).map_or(Step::BadLane(pieces), Step::Passed);
            if lanes.len() == 1 {
                Op::ALL.into_iter().for_each(|op| env.work.add(op, work.get(op) as usize));
                return Some(Columns(rebuild()));
            }
            compute(env, known, work, rebuild);
        }
        None
    }

    /// Takes the result of a job, and gives the outcome once there is one: this node's columns, or the
    /// proof that they contradict the manifest.
    pub fn take(
        &mut self,
        env: &mut Env,
        Columns(step): Columns,
    ) -> Option<Result<Custody, Arc<Evidence>>> {
        let known = self.known.clone()?;
        let Custody { header, manifest, .. } = known.clone();
        let half = manifest.context().side.half();
        let outcome = match step {
            Step::Passed(lines) => {
                self.passed.extend(lines.into_iter().map(|line| (line.id(), line)));
                if self.kept.home().is_only && self.passed.len() == half {
                    self.extend(env, &known);
                }
                if self.passed.len() < self.kept.width().into() {
                    return None;
                }
                Ok(Custody { lines: self.passed.values().cloned().collect(), ..known })
            }
            Step::Parity(halves) => {
                self.check_parity(env, &known, halves);
                return None;
            }
            Step::BadLane(chunks) => {
                let pieces = chunks.into_iter().filter_map(|chunk| match chunk {
                    Chunk::Piece(piece) => Some(piece),
                    Chunk::Page(_) => None,
                });
                Err(Evidence::BadLane { header, manifest, pieces: pieces.collect() }.into())
            }
            Step::BadParity => {
                let data_columns = self.passed.values().take(half).cloned().collect();
                Err(Evidence::BadParity { header, manifest, data_columns }.into())
            }
        };
        (self.known, self.passed) = Default::default();
        Some(outcome)
    }

    /// Starts the job that computes the parity columns from the data columns, which have passed.
    fn extend(&self, env: &mut Env, known: &Custody) {
        let (layout, data) =
            (known.manifest.layout(), Vec::from_iter(self.passed.values().cloned()));
        let mut work = Work::default();
        work.add(Op::ExtendStrand, data.len() * layout.column_bytes());
        compute(env, known, work, move || {
            let halves = Vec::from_iter(data.iter().map(|line| line.prefix(layout.column_bytes())));
            Step::Parity(parity_columns(layout, &halves))
        });
    }

    /// Starts a job for each lane of the parity columns, whose used rows are `halves`.
    fn check_parity(&self, env: &mut Env, known: &Custody, mut halves: Vec<Vec<u8>>) {
        let (half, width) = (halves.len(), usize::from(self.kept.home().lane_width));
        for first in (0..half).step_by(width).rev() {
            let (lane, check) = (halves.split_off(first), self.checker(known, half + first, width));
            let check = move || check(&lane).map_or(Step::BadParity, Step::Passed);
            compute(env, known, check_work(known, width), check);
        }
    }

    /// What checks `count` of this node's columns from the one at the place `first` on, given their used rows.
    fn checker(
        &self,
        known: &Custody,
        first: usize,
        count: usize,
    ) -> impl FnOnce(&[Vec<u8>]) -> Option<Vec<Arc<Line>>> + Send + use<> {
        let (manifest, check_column) = (known.manifest.clone(), self.check_column);
        let ids = Vec::from_iter(self.kept.lines().skip(first).take(count));
        move |halves| {
            let line =
                |(id, half): (_, &Vec<u8>)| check_column(&manifest, id, half).ok().map(Arc::new);
            ids.into_iter().zip(halves).map(line).collect()
        }
    }
}

fn compute(
    env: &mut Env,
    known: &Custody,
    work: Work,
    run: impl FnOnce() -> Step + Send + 'static,
) {
    let slot = known.slot();
    env.compute(Job::new(work, move || Rebuilt { slot, columns: Columns(run()) }).for_slot(slot));
}

/// What it costs to check so many `columns`.
fn check_work(known: &Custody, columns: usize) -> Work {
    let mut work = Work::default();
    work.add(Op::BuildLine, columns * known.manifest.shape().height());
    work
}

/// The used rows of each column of one lane.
fn decode(layout: StrandLayout, pieces: &[Chunk]) -> Vec<Vec<u8>> {
    let pieces = pieces.iter().map(|piece| (piece.id().1, &piece.proven()[..layout.piece_bytes()]));
    layout.decode_lane(pieces).expect("enough distinct pieces have verified")
}
