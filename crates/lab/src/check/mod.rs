//! Judges a finished run from its records alone.
//!
//! Nothing here imports the protocol, the grid or the store. A check reads what was seen to happen
//! and holds it against the scenario and against what the builder really committed to, so a bug in
//! the logic cannot excuse itself. Missing evidence is never a pass.
//!
//! The run is read one [`Slot`] at a time. The checks that hold in every run are in
//! `standing`, those of the scenario's `[expect]` table in `expect`, and those on the records
//! themselves in `hosts` and `table`.

mod census;
mod expect;
mod findings;
mod histogram;
mod hosts;
mod slot;
mod standing;
mod summary;
mod table;
#[cfg(test)]
mod tests;

use std::path::Path;

pub use census::{ByGroup, Census, Counted, Flows, Outcomes};
pub use findings::{Check, Finding, Findings};
pub use histogram::Histogram;
pub use hosts::{Removal, Scope};
pub use slot::{Node, Slot};
pub use summary::Summary;

use self::hosts::Coverage;
use self::table::{TableReader, TableWriter};
use crate::records::{RecordsError, Run, write_json};

/// What the checks made of a run.
#[derive(Debug)]
pub struct Judgement {
    /// The run's figures, as in `summary.json`.
    pub summary: Summary,
    /// What each check looked at, and what it found.
    pub findings: Findings,
    /// What a reader of the figures should know, though it fails nothing.
    pub warnings: Vec<String>,
}

impl Judgement {
    /// Whether every check and expectation holds.
    pub fn passed(&self) -> bool {
        self.findings.failed().is_empty()
    }
}

/// Judges `run`, and shows each slot to `visit` on the way. If `out` is a folder, `nodes.csv` and
/// `summary.json` are written there.
pub fn judge(
    run: &Run,
    scope: &Scope,
    out: Option<&Path>,
    mut visit: impl FnMut(&Slot),
) -> Result<Judgement, RecordsError> {
    let coverage = Coverage::new(run, scope);
    let mut findings = Findings::new(&run.setup.expect);
    let mut tally = summary::Tally::default();
    let mut tables = TableReader::open_all(run, out)?;
    let mut new_table = out.map(TableWriter::create).transpose()?;
    let mut warnings = hosts::check(run, scope, &mut findings);

    for number in 0..run.slot_count()? {
        let Some(slot) = Slot::new(number, &run.setup, run.entries(number)?, &coverage) else {
            findings.fail(Check::Complete, || format!("slot {number} was not run to its deadline"));
            continue;
        };
        standing::check(&slot, &run.setup, &mut findings);
        expect::check(&slot, &run.setup, &mut findings);
        tables.iter_mut().try_for_each(|table| table.compare(&slot, &mut findings))?;
        new_table.iter_mut().try_for_each(|table| table.append(&slot))?;
        tally.add(&slot, &run.setup);
        visit(&slot);
    }
    expect::check_share(&tally.committee, &run.setup.expect, scope, &mut findings);
    if findings.iter().any(|(check, found)| check == Check::ReadsSucceed && found.cases == 0) {
        warnings.push("reads are expected to succeed, but none is on record".into());
    }
    if let count @ 1.. = tally.summary.cut_short {
        warnings.push(format!("`decided` excused {count} stopped before their own clocks' 4 s"));
    }

    let summary = tally.finish(run, &findings, &warnings);
    new_table.map(TableWriter::finish).transpose()?;
    out.map(|folder| write_json(&folder.join("summary.json"), &summary)).transpose()?;
    Ok(Judgement { summary, findings, warnings })
}
