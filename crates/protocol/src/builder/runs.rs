//! The rival builders' schedule: runs of real cells, straight to the custodians of their lines.
//!
//! It goes round the chosen lines, giving each run to one custodian, and then each run to another.
//! So every first copy goes before any second, and a healthy network is done after half a pass.

use larkspur_grid::{Axis, Grid, Line, LineId, RUN_CELLS};
use rand::seq::SliceRandom;
use rayon::prelude::*;

use super::audience::Audience;
use crate::rival::{RIVAL, Seeding};
use crate::wire::{Message, RUN_PARTS, RivalMessage};
use crate::{Band, Env, Validator};

struct Plan {
    line: LineId,
    /// A secret order, so that no column is always served last.
    runs: Vec<u16>,
    custodians: Vec<Validator>,
}

pub(super) struct Runs {
    slot: u64,
    plans: Vec<Plan>,
    lines: Vec<Line>,
    runs_sent: usize,
    parts: Vec<(Validator, Message)>,
}

fn axis() -> Axis {
    if RIVAL.seeding == Seeding::Tiles { Axis::Row } else { Axis::Column }
}

/// The lines with their trees. This is not charged for: committing has just made the same trees.
pub(super) fn lines(grid: &Grid) -> Vec<Line> {
    let indices = (0..grid.manifest().context().side.get() as u16).into_par_iter();
    indices.map(|index| grid.line(LineId::new(axis(), index))).collect()
}

impl Runs {
    pub fn new(env: &mut Env, audience: &Audience, lines: Vec<Line>) -> Self {
        let side = env.network.side;
        let custodians = env.view.custodians(&audience.info.context(&env.network));
        let present = |band| {
            let mut members = custodians.of(&env.view, band);
            members.retain(|&member| audience.is_present(member));
            (band, members)
        };
        let mut bands: Vec<_> = Band::all(side, axis()).map(present).collect();
        bands.sort_by_key(|(_, members)| std::cmp::Reverse(members.len()));
        bands.truncate((RIVAL.bands * bands.len()).div_ceil(256));
        let mut plans = Vec::new();
        for (band, members) in bands.into_iter().filter(|(_, members)| !members.is_empty()) {
            for line in band.lines() {
                let mut runs: Vec<_> = (0..side.get() as u16).step_by(RUN_CELLS).collect();
                let mut custodians = members.clone();
                runs.shuffle(&mut env.rng);
                custodians.shuffle(&mut env.rng);
                plans.push(Plan { line, runs, custodians });
            }
        }
        Self { slot: audience.info.slot, plans, lines, runs_sent: 0, parts: Vec::new() }
    }

    pub fn next_message(&mut self) -> Option<(Validator, Message)> {
        if self.parts.is_empty() {
            self.cut_next_run();
        }
        self.parts.pop()
    }

    fn cut_next_run(&mut self) -> Option<()> {
        let step = self.runs_sent.checked_div(self.plans.len())?;
        let Plan { line, runs, custodians } = &self.plans[self.runs_sent % self.plans.len()];
        let (copy, first) = (step / runs.len(), runs[step % runs.len()]);
        if copy >= RIVAL.copies {
            return None;
        }
        self.runs_sent += 1;
        // Carry on round the custodians, but never give a run to the same one twice.
        let seat = |copy, stride| (step % runs.len() + copy * stride) % custodians.len();
        let is_apart = |&stride: &usize| (1..RIVAL.copies).all(|it| seat(it, stride) != seat(0, 0));
        let stride = (runs.len()..runs.len() + custodians.len()).find(is_apart).unwrap_or(1);
        let proven = self.lines[usize::from(line.index())].prove_run(first);
        for (bytes, part) in proven.chunks(proven.len().div_ceil(RUN_PARTS)).zip(0..) {
            let bytes = bytes.to_vec().into();
            let body = RivalMessage::Run { line: *line, first, copy: copy as u8, part, bytes };
            let message = Message::Rival { slot: self.slot, body };
            self.parts.push((custodians[seat(copy, stride)], message));
        }
        Some(())
    }
}
