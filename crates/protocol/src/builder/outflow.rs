//! One blob on its way out.
//!
//! Worker cores stay a little ahead of the uplink, making batches of strands. The first strands
//! are the blob itself and need no commitment, so the link is busy within milliseconds, and the
//! grid is committed meanwhile. Its pages then go out between the strands.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use larkspur_grid::{Context, Grid, Line, Loom, Pages, Weave, page_count, pages_needed};

use super::audience::Audience;
use super::runs::{self, Runs};
use crate::rival::{RIVAL, Seeding};
use crate::seeding::{self, SeededStrand};
use crate::tuning::{BATCH_STRANDS, BATCHES_AHEAD, PAGE_GAP, PAGE_ROUNDS, PAGES_AT_ONCE};
use crate::tuning::{PACER_LEAD, SEEDING_ENDS_BEFORE, STRAND_GAP_MIN};
use crate::wire::{Hop, Message, Page, Seed};
use crate::{Computed, Env, EventKind, Header, Job, Op, Output, Publication, SlotInfo, Time};
use crate::{Validator, Work};

pub(super) struct Outflow {
    info: Arc<SlotInfo>,
    context: Context,
    weave: Weave,
    /// What to commit to, until that job is started.
    uncommitted: Option<(Bytes, Option<Arc<Grid>>)>,
    /// The loom, except while a job has it.
    loom: Option<Loom>,
    batches_made: usize,
    ready: VecDeque<SeededStrand>,
    sending: Option<(Validator, std::vec::IntoIter<Seed>)>,
    strands_sent: u32,
    strand_due: Time,
    ended: bool,
    pages: Vec<Page>,
    pages_sent: usize,
    page_due: Time,
    wake_at: Option<Time>,
    /// What a rival design seeds, until it has been planned.
    lines: Vec<Line>,
    runs: Option<Runs>,
}

struct Woven {
    slot: u64,
    loom: Loom,
    strands: Vec<SeededStrand>,
}

struct Committed {
    publication: Publication,
    pages: Vec<Page>,
    lines: Vec<Line>,
}

impl Outflow {
    /// `blob` must fit the grid.
    pub fn start(env: &mut Env, info: Arc<SlotInfo>, blob: Bytes, grid: Option<Arc<Grid>>) -> Self {
        let context = info.context(&env.network);
        let used_rows = context.side.used_rows(blob.len());
        let weave = seeding::weave(&context, used_rows).expect("the blob fits");
        let mut outflow = Self {
            context,
            info,
            weave,
            uncommitted: Some((blob.clone(), grid)),
            loom: None,
            batches_made: 0,
            ready: VecDeque::new(),
            sending: None,
            strands_sent: 0,
            strand_due: env.now,
            ended: false,
            pages: Vec::new(),
            pages_sent: 0,
            page_due: env.now,
            wake_at: None,
            lines: Vec::new(),
            runs: None,
        };
        match RIVAL.seeding {
            Seeding::Strands => outflow.weave_batches(env, 1, move || Loom::new(weave, &blob)),
            Seeding::Tiles | Seeding::Pandas => outflow.commit(env),
        }
        outflow
    }

    pub fn slot(&self) -> u64 {
        self.info.slot
    }

    pub fn computed(&mut self, env: &mut Env, result: Computed) {
        match result.take::<Woven>().map_err(Computed::take::<Committed>) {
            Ok(woven) if woven.slot == self.slot() => {
                self.ready.extend(woven.strands);
                self.loom = Some(woven.loom);
                // The commitment takes every core, so the link gets its reserve first.
                if self.batches_made > 1 {
                    self.commit(env);
                }
                self.keep_ahead(env);
            }
            Err(Ok(done)) if done.publication.grid.manifest().context() == &self.context => {
                (self.pages, self.page_due, self.lines) = (done.pages, env.now, done.lines);
                env.note(self.slot(), EventKind::Published(Box::new(done.publication)));
            }
            _ => {}
        }
    }

    /// Returns whether there is any point in going on.
    pub fn tick(&mut self, env: &mut Env) -> bool {
        self.wake_at = None;
        let in_time = env.now < self.info.deadline();
        if !in_time {
            self.end(env);
        }
        in_time
    }

    pub fn wake_at(&self) -> Time {
        self.wake_at.map_or(self.info.deadline(), |at| at.min(self.info.deadline()))
    }

    pub fn next_message(
        &mut self,
        env: &mut Env,
        audience: &mut Audience,
    ) -> Option<(Validator, Message)> {
        if audience.is_satisfied() || env.now > self.info.deadline() - SEEDING_ENDS_BEFORE {
            self.end(env);
        }
        if !self.lines.is_empty() {
            self.runs = Some(Runs::new(env, audience, std::mem::take(&mut self.lines)));
        }
        self.next_page(env, audience).or_else(|| match &mut self.runs {
            Some(runs) if !self.ended => runs.next_message(),
            _ => self.next_seed(env, audience),
        })
    }

    /// Enough pages for a healthy network go at once, and the rest trickle out after them.
    fn next_page(&mut self, env: &Env, audience: &mut Audience) -> Option<(Validator, Message)> {
        let rounds = if self.ended { 1 } else { PAGE_ROUNDS };
        if self.pages_sent >= rounds * self.pages.len() || !self.is_due(env, self.page_due) {
            return None;
        }
        let page = self.pages[self.pages_sent % self.pages.len()].clone();
        self.pages_sent += 1;
        let needed = pages_needed(env.network.side);
        if self.pages_sent as f64 >= PAGES_AT_ONCE * needed as f64 {
            self.page_due = self.page_due + PAGE_GAP / needed as u32;
        }
        Some((audience.next_spinner()?, Message::Page(page)))
    }

    fn next_seed(
        &mut self,
        env: &mut Env,
        audience: &mut Audience,
    ) -> Option<(Validator, Message)> {
        if self.sending.as_ref().is_none_or(|(_, seeds)| seeds.len() == 0) {
            if self.ended || !self.is_due(env, self.strand_due) {
                return None;
            }
            let spinner = audience.next_spinner()?;
            self.sending = Some((spinner, self.ready.pop_front()?.seeds.into_iter()));
            self.strands_sent += 1;
            self.strand_due = self.strand_due.max(env.now - PACER_LEAD) + STRAND_GAP_MIN;
            self.keep_ahead(env);
        }
        let (spinner, seeds) = self.sending.as_mut()?;
        Some((*spinner, Message::Seed(seeds.next()?)))
    }

    /// Whether `due` has come. If not, a timer is set for it.
    fn is_due(&mut self, env: &Env, due: Time) -> bool {
        if due > env.now {
            self.wake_at = Time::earliest([self.wake_at, Some(due)]);
        }
        due <= env.now
    }

    fn end(&mut self, env: &mut Env) {
        if !std::mem::replace(&mut self.ended, true) {
            self.ready.clear();
            env.note(self.slot(), EventKind::SeedingEnded { strands: self.strands_sent });
        }
    }

    fn keep_ahead(&mut self, env: &mut Env) {
        let left = self.weave.strand_count() / BATCH_STRANDS - self.batches_made;
        let wanted = !self.ended && left > 0 && self.ready.len() < BATCHES_AHEAD * BATCH_STRANDS;
        if let Some(loom) = self.loom.take_if(|_| wanted) {
            self.weave_batches(env, left.min(BATCHES_AHEAD / 2), move || loom);
        } else if self.loom.is_some() {
            self.commit(env);
        }
    }

    fn weave_batches(
        &mut self,
        env: &mut Env,
        count: usize,
        loom: impl FnOnce() -> Loom + Send + 'static,
    ) {
        let (keys, context) = (env.keys.clone(), self.context);
        let batches = self.batches_made..self.batches_made + count;
        self.batches_made = batches.end;
        let job = Job::new(seeding::batch_work(&self.weave, count), move || {
            let loom = loom();
            let seed = |batch| seeding::seed_batch(&*keys, &context, &loom, batch as u16);
            Woven { slot: context.slot, strands: batches.flat_map(seed).collect(), loom }
        });
        env.outputs.push_back(Output::Compute(job));
    }

    fn commit(&mut self, env: &mut Env) {
        let Some((blob, grid)) = self.uncommitted.take() else { return };
        let (keys, context) = (env.keys.clone(), self.context);
        let mut work = Work::default();
        work.add(Op::Commit, context.side.get().pow(2));
        work.add(Op::Sign, 1);
        env.outputs.push_back(Output::Compute(Job::new(work, move || {
            let commit = || Arc::new(Grid::commit(context, &blob).expect("the blob fits"));
            let grid = grid.unwrap_or_else(commit);
            let header = Header::sign(&*keys, &context, *grid.manifest().commitment());
            let coded = Pages::new(grid.manifest());
            let page =
                |index| Page::new(Hop::ToSpinner, context.slot, index, &header, &coded.page(index));
            let pages = (0..page_count(context.side) as u16).map(page).collect();
            let is_rival = RIVAL.seeding != Seeding::Strands;
            let lines = if is_rival { runs::lines(&grid) } else { Vec::new() };
            Committed { publication: Publication { header, grid }, pages, lines }
        })));
    }
}
