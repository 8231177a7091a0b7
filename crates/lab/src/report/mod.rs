//! One self-contained HTML page that explains a run.
//!
//! The charts are SVG, drawn here, so the page needs no network, prints well and can be mailed. Its
//! only script switches between slots. It shows what [`check`](crate::check) and
//! [`breakdown`](crate::breakdown) work out, and computes nothing of its own.

mod bars;
mod census;
mod grid;
mod page;
mod svg;
mod times;

use crate::breakdown::Breakdown;
use crate::check::{Scope, judge};
use crate::records::{RecordsError, Run};

/// How many slots are shown in full, besides the slowest of the rest. Each takes about 200 KB.
const FIRST_SLOTS_SHOWN: usize = 12;

/// Judges `run`, and returns the page.
pub fn render(run: &Run, scope: &Scope) -> Result<String, RecordsError> {
    let slowness = |slot: &Breakdown| slot.committee_verdicts().percentile(99).unwrap_or(i64::MAX);
    let mut overview = Vec::new();
    let mut shown: Vec<Breakdown> = Vec::new();
    let judgement = judge(run, scope, None, |slot| {
        let breakdown = Breakdown::of(slot);
        overview
            .push(times::Range::of(&breakdown, run.setup.expect.available.contains(slot.number)));
        match shown.get_mut(FIRST_SLOTS_SHOWN) {
            None => shown.push(breakdown),
            Some(slowest) if slowness(&breakdown) > slowness(slowest) => *slowest = breakdown,
            Some(_) => {}
        }
    })?;
    Ok(page::render(&run.setup, &judgement, &overview, &shown))
}
