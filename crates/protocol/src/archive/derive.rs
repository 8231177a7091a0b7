//! Working out the lines that a node lacks from any half of a blob's columns.
//!
//! The columns may be a repair's, or the node's own, or those of a blob that it holds. A full blob takes
//! a quarter of a second, so the workers do it.

use std::sync::Arc;

use larkspur_grid::{Axis, Line, LineId, other_columns};

use super::Archive;
use super::entry::AXES;
use crate::endpoint::Env;
use crate::machine::{Custody, Job, Op, Work};
use crate::tuning::archive::REPAIRS_MAX;

/// What the workers have found of a node's lines of one slot.
#[derive(Debug)]
pub struct Derived {
    passing: Custody,
    /// The lines to which the builder has committed wrongly.
    forged: Vec<LineId>,
}

impl Archive {
    /// Has the workers find the lines that the slot of `source` lacks, if that has half of the columns.
    pub(super) fn derive(&mut self, env: &mut Env, source: &Custody) {
        let (slot, side) = (source.slot(), env.network().side);
        let Some(entry) = self.inventory.entries.get_mut(&slot) else { return };
        let is_of_use = source.lines.len() >= side.data_columns()
            && entry.is_custodian
            && entry.needs_repair()
            && entry.lacks_a_sound_line()
            && entry.claim(source.header_id());
        if !is_of_use || self.deriving.len() >= REPAIRS_MAX || !self.deriving.insert(slot) {
            return;
        }
        let short = entry.holdings.iter().filter(|holding| !holding.is_whole());
        let wanted: Vec<_> = short.flat_map(|holding| holding.bands.lines()).collect();
        let is_new = |id: &LineId| source.lines.iter().all(|line| line.id() != *id);
        let decodes = wanted.iter().any(|id| id.axis() == Axis::Column && is_new(id));
        let (mut source, mut work) = (source.clone(), Work::default());
        work.add(Op::BuildLine, side.get());
        if decodes {
            work.add(Op::Decode, source.manifest.layout().length());
            work.add(Op::BuildLine, side.data_columns() * side.get());
        }
        env.compute(Job::new(work, move || {
            if decodes {
                let others = other_columns(&source.manifest, source.lines.iter().map(Arc::as_ref));
                source.lines.extend(others.into_iter().flatten().map(Arc::new));
            }
            let find = |id: LineId| match id.axis() {
                Axis::Row => cut_row(id, &source).map(Arc::new),
                Axis::Column => source.lines.iter().find(|line| line.id() == id).cloned(),
            };
            let (mut lines, mut forged) = (Vec::new(), Vec::new());
            for id in wanted {
                match find(id) {
                    Some(line) => lines.push(line),
                    None => forged.push(id),
                }
            }
            Derived { passing: Custody { lines, ..source }, forged }
        }));
    }

    /// Takes the workers' lines. They wait for a live slot to end, whose columns must have the disk first.
    pub fn derived(&mut self, env: &mut Env, lines: Derived) {
        self.derived.push(lines);
        self.review_soon(env);
    }

    /// Saves the lines that have been worked out, unless they have come in another way meanwhile.
    pub(super) fn save_derived(&mut self, env: &mut Env) {
        for Derived { passing, forged } in std::mem::take(&mut self.derived) {
            self.deriving.remove(&passing.slot());
            let entry = self.inventory.entries.get_mut(&passing.slot());
            let Some(entry) = entry.filter(|entry| entry.header == Some(passing.header_id()))
            else {
                continue;
            };
            entry.is_forged |= !forged.is_empty();
            entry.forged_lines.extend(forged);
            let bands = AXES.map(|axis| {
                let mut band = passing.clone();
                band.lines.retain(|line| line.id().axis() == axis);
                band.lines.iter().any(|line| !entry.holding(axis).has(line.id())).then_some(band)
            });
            bands.into_iter().flatten().for_each(|band| _ = self.save(env, band));
        }
    }
}

/// Works out `row` from the columns of `source`, if those are half of all.
pub(super) fn cut_row(row: LineId, Custody { manifest, lines, .. }: &Custody) -> Option<Line> {
    let columns = lines.iter().filter(|line| line.id().axis() == Axis::Column);
    if columns.clone().count() < manifest.context().side.data_columns() {
        return None;
    }
    let cells =
        Vec::from_iter(columns.map(|line| (line.id().index(), line.copy_cell(row.index()))));
    Line::rebuild(manifest, row, cells.iter().map(|(index, cell)| (*index, &cell[..]))).ok()
}
