//! Taking a member's samples from the blob that it streams.
//!
//! Half of the columns give every row. So a sample lies in one of those columns, or in a row that is rebuilt from them.
//!
//! Invariant: only a row that matches its root in the manifest gives a sample.

use std::sync::Arc;

use larkspur_grid::{CELL_BYTES, Line, LineId, Manifest, Position, Row};
use larkspur_wire::Time;

use crate::endpoint::Env;
use crate::machine::{Job, Op, Work};
use crate::tuning::stream::{FORECAST_ERROR, ROWS_IN_JOB, SAMPLES_TAKE};

/// What a job has made of some rows.
pub(in crate::node) struct Rows {
    pub slot: u64,
    /// Each row, unless the columns contradict its root.
    pub(super) rows: Vec<Option<Line>>,
}

/// The columns that a member's stream has rebuilt.
#[derive(Default)]
pub(super) struct FromBlob {
    columns: Vec<Arc<Line>>,
    /// How many rows the workers have yet to give, once they have been asked.
    pending: Option<usize>,
}

impl FromBlob {
    /// Keeps `columns` that have passed. With half of all, it has the rows of the `missing` samples rebuilt.
    pub fn add(
        &mut self,
        env: &mut Env,
        manifest: &Arc<Manifest>,
        columns: Vec<Arc<Line>>,
        missing: &[Position],
    ) {
        if self.pending.is_some() || missing.is_empty() {
            return self.columns.clear();
        }
        self.columns.extend(columns);
        if self.columns.len() < manifest.context().side.half() {
            return;
        }
        let columns: Arc<[_]> = std::mem::take(&mut self.columns).into();
        let mut rows: Vec<_> = missing.iter().map(|position| position.row).collect();
        rows.sort_unstable();
        rows.dedup();
        self.pending = Some(rows.len());
        for rows in rows.chunks(ROWS_IN_JOB) {
            env.compute(rows_job(manifest.clone(), columns.clone(), rows.to_vec()));
        }
    }

    /// Takes a job's result, and gives the rows that have passed.
    pub fn rebuilt(&mut self, Rows { rows, .. }: Rows) -> impl Iterator<Item = Line> + use<> {
        self.pending = self.pending.map(|pending| pending.saturating_sub(rows.len()));
        rows.into_iter().flatten()
    }

    /// Whether the blob, which is expected `at` some time or not at all, is likely to give the samples `by` the
    /// time to give up. Once its rows have been rebuilt, it has no more to give.
    pub fn is_awaited(&self, now: Time, at: Option<Time>, by: Time) -> bool {
        let by = if now + SAMPLES_TAKE < by { by + FORECAST_ERROR } else { by };
        self.pending.map_or(at.is_some_and(|at| at < by), |pending| pending > 0)
    }
}

fn rows_job(manifest: Arc<Manifest>, columns: Arc<[Arc<Line>]>, rows: Vec<Row>) -> Job {
    let (slot, half) = (manifest.context().slot, manifest.context().side.half());
    let mut work = Work::default();
    work.add(Op::Decode, rows.len() * half * CELL_BYTES);
    work.add(Op::BuildLine, rows.len() * 2 * half);
    Job::new(work, move || {
        let rebuild = |&row: &Row| {
            let cell = |column: &Arc<Line>| (column.id().index(), column.copy_cell(row.0));
            let cells: Vec<_> = columns.iter().take(half).map(cell).collect();
            let cells = cells.iter().map(|(column, cell)| (*column, &cell[..]));
            Line::rebuild(&manifest, LineId::Row(row), cells).ok()
        };
        Rows { slot, rows: rows.iter().map(rebuild).collect() }
    })
}
