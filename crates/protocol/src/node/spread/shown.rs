//! Checking the headers that peers show in the roll call.
//!
//! Any of them may prove that the builder equivocated, so each must be checked. But a signature
//! takes about twice as long to check as so short a message takes on the downlink, and forgeries
//! would hold up every datagram behind them. So the checks go to the worker cores, and only the
//! passing of the roll call waits for them.
//!
//! Invariant: a peer gets one check in a slot. An honest one never has a second header to show.

use std::collections::BTreeSet;

use larkspur_verdict::HeadersShown;
use larkspur_wire::{Header, Time, Validator};
use rustc_hash::FxHashSet;

use super::jobs::{Finished, Outcome};
use crate::endpoint::Env;
use crate::machine::{Dropped, Job, Op, Work};
use crate::node::context::SlotContext;
use crate::node::timers::Timer;

/// The most headers in one job, which then takes about a millisecond.
const JOB_HEADERS_MAX: usize = 16;

/// The shown headers whose signatures have yet to be checked.
#[derive(Default)]
pub(super) struct ShownHeaders {
    /// The peers whose header has been queued.
    senders: FxHashSet<Validator>,
    /// The latest headers, which are in no job yet.
    waiting: Vec<Header>,
    /// The `first` of each job that has not finished. Jobs finish in any order.
    running: BTreeSet<usize>,
}

impl ShownHeaders {
    /// Queues a header that `peer` has shown, unless it has had its check.
    pub fn queue(
        &mut self,
        slot: &SlotContext,
        peer: Validator,
        header: Header,
    ) -> Result<(), Dropped> {
        if !self.senders.insert(peer) {
            return Err(Dropped::OverBudget);
        }
        self.waiting.push(header);
        slot.timers.set(Timer::CheckHeaders, Time::ZERO);
        Ok(())
    }

    /// Hands the waiting headers to the workers.
    pub fn check(&mut self, env: &mut Env, slot: &SlotContext) {
        let (context, builder) = (slot.context, slot.info.builder.key);
        let firsts = (self.in_jobs()..).step_by(JOB_HEADERS_MAX);
        for (headers, first) in
            std::mem::take(&mut self.waiting).chunks(JOB_HEADERS_MAX).zip(firsts)
        {
            let (headers, keys, mut work) = (headers.to_vec(), env.keys_for_job(), Work::default());
            work.add(Op::Verify, headers.len());
            self.running.insert(first);
            env.compute(Job::new(work, move || {
                let check = |it: Header| (it, it.is_valid(&*keys, &context, &builder));
                let checked = headers.into_iter().map(check).collect();
                Finished { slot: context.slot, outcome: Outcome::Headers { first, checked } }
            }));
        }
    }

    /// Notes that the job that began with header number `first` has finished.
    pub fn finish(&mut self, first: usize) {
        self.running.remove(&first);
    }

    pub fn progress(&self) -> HeadersShown {
        let checked = self.running.first().copied().unwrap_or(self.in_jobs());
        HeadersShown { queued: self.senders.len(), checked }
    }

    /// How many headers have been handed to the workers.
    fn in_jobs(&self) -> usize {
        self.senders.len() - self.waiting.len()
    }
}
