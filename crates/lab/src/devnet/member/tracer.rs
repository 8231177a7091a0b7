//! Observes a member from inside its process: it writes the journal, and hands votes to the chain.

use std::cell::RefCell;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use larkspur_devchain::ChainClient;
use larkspur_node::operator::ChainFeed;
use larkspur_protocol::{Counters, DiskReply, Event, EventKind, Input, Output};
use larkspur_runtime::Observer;
use larkspur_wire::{Time, Verdict, Vote};
use signal_hook::consts::SIGTERM;

use super::local_faults::LocalFaults;
use super::{Decision, MemberConfig, Notice};
use crate::devnet::clock::Clock;
use crate::devnet::shaper::Tap;
use crate::devnet::{Result, doing};
use crate::participants::Participants;
use crate::population::Population;
use crate::records::{Journal, Recorder};
use crate::scenario::Behaviour;

/// The journal in which a host's builders say what they committed to.
const COMMITMENTS: &str = "commitments";

pub(super) struct Tracer {
    population: Arc<Population>,
    /// The node's number, if it is an honest node.
    honest: Option<u32>,
    recorder: Recorder,
    journal: Journal,
    /// The folder of the records.
    out: PathBuf,
    chain: ChainClient,
    clock: Clock,
    skew_us: i64,
    tap: Rc<RefCell<Tap>>,
    local_faults: LocalFaults,
    told_to_end: Arc<AtomicBool>,
}

impl Tracer {
    pub(super) fn new(
        &MemberConfig { who, chain, .. }: &MemberConfig,
        out: PathBuf,
        participants: &Participants,
        clock: Clock,
        tap: Rc<RefCell<Tap>>,
        local_faults: LocalFaults,
    ) -> Result<Self> {
        let population = participants.population().clone();
        let told_to_end = Arc::default();
        signal_hook::flag::register(SIGTERM, Arc::clone(&told_to_end))
            .map_err(doing("catching signals"))?;
        Ok(Self {
            honest: who.node().filter(|&node| population.is_honest(node)),
            skew_us: population.clock_offset_us(who),
            population,
            recorder: Recorder::new(participants, who),
            journal: Journal::open(&out, &who.to_string().replace(' ', "-"))?,
            out,
            chain: ChainClient(chain),
            clock,
            tap,
            local_faults,
            told_to_end,
        })
    }

    /// Whether the voter is denying in that slot. The honest node inside a denier may well vote
    /// "available", and with a devnet's low quorum that would undo the denial.
    fn denies(&self, vote: &Vote) -> bool {
        let group = self.population.group(vote.voter.0);
        group.is_some_and(|it| it.behaviour == Behaviour::Deny && it.misbehaves_in(vote.slot))
    }

    fn write_journal(&mut self) {
        let scenario = self.population.scenario();
        let entries = self.recorder.drain().filter(|entry| scenario.has_slot(entry.slot));
        self.journal.append(entries).unwrap_or_else(give_up);
    }

    fn record_commitment(&mut self, now: Time, slot: u64) {
        let Some(entry) = self.recorder.take_published(now, slot) else { return };
        let out = self.out.clone();
        std::thread::spawn(move || {
            let journal = Journal::open(&out, COMMITMENTS).map_err(std::io::Error::other);
            journal.and_then(|mut journal| journal.append([entry()])).unwrap_or_else(give_up);
        });
    }

    /// Keeps the records on the true clock if somebody has stepped the system's.
    fn allow_for_steps(&mut self) {
        if let Some(step_us) = self.clock.step_us() {
            self.recorder.set_clock_offset(self.skew_us + step_us);
        }
    }

    fn decided(&self, verdict: &Verdict) {
        let Some(node) = self.honest else { return };
        let available = verdict.header.filter(|_| verdict.is_available()).map(|header| header.0);
        let (slot, at, lag_max) = (verdict.slot, self.clock.now(), self.tap.borrow().lag_max);
        Notice::Decided(Decision { node, slot, available, at, lag_max }).send();
    }
}

/// Ends the process after `error`, because a member must not run without its records.
fn give_up(error: std::io::Error) {
    eprintln!("the journal cannot be written: {error}");
    std::process::exit(1);
}

impl Observer for Tracer {
    fn input(&mut self, now: Time, input: &Input) {
        match input {
            Input::Slot(_) => self.tap.borrow_mut().lag_max = Duration::ZERO,
            Input::Disk(DiskReply::VerdictRecorded { result: Ok(synced), .. }) => {
                self.allow_for_steps();
                self.decided(synced.verdict());
            }
            _ => {}
        }
        self.recorder.input(now, input);
    }

    fn output(&mut self, now: Time, output: &Output) {
        self.recorder.output(now, output);
        if matches!(output, Output::Disk(_) | Output::Vote(_)) {
            self.write_journal();
        }
        if let &Output::Event(Event { slot, ref kind }) = output {
            match kind {
                EventKind::Published(_) => self.record_commitment(now, slot),
                EventKind::Confirmed(header) if self.honest.is_some() => {
                    Notice::Confirmed { slot, header: header.0 }.send();
                }
                _ => {}
            }
        }
        let Output::Vote(vote) = output else { return };
        if self.denies(vote) {
            return;
        }
        let strikes = self.local_faults.take_armed();
        if strikes.is_empty() {
            return self.chain.hand_in(vote);
        }
        // The vote has to be out before the power goes.
        _ = self.chain.vote(vote);
        self.recorder.flush(now);
        self.write_journal();
        self.local_faults.suffer(&strikes);
    }

    fn rest(&mut self, now: Time, counters: &Counters) {
        self.allow_for_steps();
        self.local_faults.look_ahead();
        self.recorder.counters(counters);
        for (place, count) in std::mem::take(&mut self.tap.borrow_mut().drops) {
            self.recorder.dropped(now, place, count);
        }
        if self.told_to_end.load(Ordering::Relaxed) {
            self.recorder.flush(now);
            self.write_journal();
            std::process::exit(0);
        }
        self.write_journal();
    }
}
