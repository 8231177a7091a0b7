//! Drives a simulation through its scenario: the chain, the blobs, the faults, the reads and the
//! lab's own probes.
//!
//! The driver plans one *period* at a time, from one slot's start to the next, and then lets the
//! hosts run through it. So a run of any length needs no more memory than a period does.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use larkspur_wire::{HEADERS_BYTES, HeaderId, Timing};

use super::engine::Engine;
use super::host::{Host, HostEvent, Probes};
use crate::adversary::{self, Flood, JunkSource};
use crate::population::{LabTime, Strike, Who};
use crate::probes::{AuditRound, REBUILD_AGE_MAX, ReadPurpose, ReaderTask};
use crate::records::{Actor, Entry, Fact, Traffic};
use crate::scenario::{FaultKind, OLD_DISK_AGE};

/// Rebuilds begin this far apart, since each holds a few copies of a blob.
const REBUILD_GAP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Driver {
    timing: Timing,
    /// How many slots the run has. `None` until a run without an end is stopped.
    slots: Option<u64>,
    /// The headers that honest nodes vouched for and that are still to be rebuilt, by slot.
    owed: BTreeSet<(u64, HeaderId)>,
    /// How many honest nodes vouched for each header of the slots that have yet to be decided.
    vouches: BTreeMap<(u64, HeaderId), usize>,
    readers: u32,
    /// The lab's own entries, for the period just planned.
    pub(super) entries: Vec<Entry>,
}

impl Driver {
    pub(super) fn new(slots: u64, timing: Timing) -> Self {
        Self { timing, slots: (slots > 0).then_some(slots), ..Self::default() }
    }

    /// How many slots the run has, once that is known.
    pub(super) fn slots(&self) -> Option<u64> {
        self.slots
    }

    /// Makes the slot that starts at `now`, which has been announced already, the last.
    pub(super) fn stop(&mut self, now: Duration) {
        let slots = self.timing.slot_at(now) + 1;
        self.slots = Some(self.slots.map_or(slots, |planned| planned.min(slots)));
    }

    /// Takes note of the blobs that honest nodes have vouched for or confirmed in the last period.
    pub(super) fn owe(&mut self, probes: &[Probes]) {
        for &vouch in probes.iter().flat_map(|it| &it.vouched) {
            *self.vouches.entry(vouch).or_default() += 1;
        }
        self.owed.extend(probes.iter().flat_map(|it| it.vouched.iter().chain(&it.confirmed)));
    }

    /// When the last slot ends or the last audit is due.
    pub(super) fn end(&self, engine: &Engine) -> Option<Duration> {
        Some(engine.shared.population().end_after(self.slots?))
    }

    /// Whether anything is left to begin at `now` or later.
    pub(super) fn has_plans(&self, engine: &Engine, now: Duration) -> bool {
        !self.owed.is_empty() || self.end(engine).is_none_or(|end| now <= end)
    }

    /// Schedules everything that begins in `period`.
    pub(super) fn plan(&mut self, engine: &mut Engine, period: &Range<Duration>) {
        let next = (period.start.as_millis() / self.timing.slot().as_millis()) as u64;
        if self.has_slot(next) {
            announce(engine, next);
            self.flood(engine, next);
        }
        if let Some(slot) = next.checked_sub(1).filter(|&slot| self.has_slot(slot)) {
            self.run_slot(engine, slot);
        }
        // A slot is decided at the start of the first period after its deadline.
        let periods = 1 + self.timing.slots_in(self.timing.deadline()) as u64;
        if let Some(slot) = next.checked_sub(periods).filter(|&slot| self.has_slot(slot)) {
            self.decide(engine, slot, period.start);
        }
        strike(engine, period);
        self.audit(engine, period);
        self.rebuild(engine, period);
    }

    fn has_slot(&self, slot: u64) -> bool {
        self.slots.is_none_or(|slots| slot < slots)
    }

    fn run_slot(&mut self, engine: &mut Engine, slot: u64) {
        let population = engine.shared.population().clone();
        let roster = Fact::Roster(adversary::roster(&engine.shared.participants, slot));
        self.entries.push(Entry::at(
            population.timing(),
            population.slot_start(slot),
            slot,
            Actor::Lab,
            roster,
        ));
        let builder = Who::Builder(population.builder_of(slot));
        engine.schedule(builder, population.slot_start(slot), HostEvent::Blob(slot));
        for read in population.reads(slot) {
            self.send_reader(engine, read.into());
        }
    }

    /// Has the chain accept the header of `slot` that most honest nodes vouched for, if any did.
    fn decide(&mut self, engine: &mut Engine, slot: u64, now: Duration) {
        let vouches = self.vouches.iter().filter(|((it, _), _)| *it == slot);
        let accepted = vouches.max_by_key(|(_, count)| **count).map(|((_, header), _)| *header);
        self.vouches.retain(|&(other, _), _| other > slot);
        engine.shared.decisions.insert(slot, accepted);
        for node in 0..engine.shared.population().nodes() {
            engine.schedule(Who::Node(node), now, HostEvent::Decide(slot, accepted));
        }
    }

    /// Aims the floods of `slot` at their targets, and records what the attackers send for them.
    fn flood(&mut self, engine: &mut Engine, slot: u64) {
        for flood in Flood::all(&engine.shared.participants, slot).into_iter().map(Arc::new) {
            for &target in &flood.targets {
                engine.schedule(target, flood.during.start, HostEvent::Flood(flood.clone()));
            }
            let participants = &engine.shared.participants;
            let rng = participants.population().rng("junk", 0);
            let junk = JunkSource::new(participants, &flood, rng);
            let size = (junk.usual_len() + HEADERS_BYTES) as u64;
            let lasts = flood.during.end - flood.during.start;
            for &(node, mbit) in &flood.attackers {
                let bytes = (mbit * lasts.as_micros() as f64 / 8.0) as u64;
                let (up, packets) = ([("junk".into(), bytes)].into(), bytes / size);
                let fact = Fact::Traffic(Traffic { up, packets, ..Traffic::default() });
                self.entries.push(Entry { slot, by: Actor::Node(node), at_us: 0, fact });
            }
        }
    }

    fn audit(&mut self, engine: &mut Engine, period: &Range<Duration>) {
        let population = engine.shared.population().clone();
        let begun = (0..=population.slot_at(period.start)).filter(|&slot| self.has_slot(slot));
        let rounds = begun.flat_map(|slot| AuditRound::all(&population, slot));
        for round in rounds.filter(|it| period.contains(&it.at())).collect::<BTreeSet<_>>() {
            let (custodians, entry) = round.custodians(&engine.shared.participants);
            for node in custodians {
                engine.schedule(Who::Node(node), round.at(), HostEvent::Audit(round, node));
            }
            self.entries.push(entry);
            self.send_reader(engine, round.rebuild());
        }
    }

    /// Rebuilds what honest nodes vouched for, oldest first.
    fn rebuild(&mut self, engine: &mut Engine, period: &Range<Duration>) {
        let faults_passed = engine.shared.population().faults_passed().unwrap_or_default();
        let end = |slots| self.timing.slot_start(slots) + self.timing.overlap();
        let settled = self.slots.map_or(Duration::MAX, |slots| end(slots).max(faults_passed));
        let mut at = period.start;
        while let Some(&(slot, header)) = self.owed.first() {
            at = at.max(settled.min(self.timing.slot_start(slot) + REBUILD_AGE_MAX));
            if at >= period.end {
                return;
            }
            self.owed.pop_first();
            let purpose = ReadPurpose::Rebuild { header: Some(header), age: None };
            self.send_reader(engine, ReaderTask { at, slot, purpose });
            at += REBUILD_GAP;
        }
    }

    fn send_reader(&mut self, engine: &mut Engine, task: ReaderTask) {
        engine.admit(self.readers, Host::reader(&engine.shared, self.readers, task));
        self.readers = self.readers.wrapping_add(1);
    }
}

fn announce(engine: &mut Engine, slot: u64) {
    let (population, info) = (engine.shared.population().clone(), engine.shared.announce(slot));
    for who in population.validators() {
        if let Some(announcement) = population.announcement(who, slot).filter(|it| !it.is_dropped) {
            engine.schedule(who, announcement.at, HostEvent::Announce(info.clone()));
        }
    }
}

fn strike(engine: &mut Engine, period: &Range<Duration>) {
    let population = engine.shared.population().clone();
    for strike in population.strikes(period.start + OLD_DISK_AGE..period.end + OLD_DISK_AGE) {
        if strike.fault.kind == FaultKind::OldDisk {
            let copied_at = strike.at - OLD_DISK_AGE;
            engine.schedule(Who::Node(strike.node), copied_at, HostEvent::Snapshot(strike.draw));
        }
    }
    // A link is told a period ahead, so that a stall also holds what is in its queues by then.
    let is_foretold = |it: &Strike| it.fault.kind.is_of_link() && it.armed_until.is_none();
    for strike in population.strikes(period.start..period.end + population.timing().slot()) {
        let at =
            if is_foretold(&strike) { strike.at - population.timing().slot() } else { strike.at };
        if period.contains(&at) {
            engine.schedule(Who::Node(strike.node), at, HostEvent::Strike(Box::new(strike)));
        }
    }
}
