//! The faults that come to a member from outside: power cuts, pauses and swapped disks.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Duration;

use larkspur_store::{RealFolder, VerdictLog};

use super::fleet::Fleet;
use crate::devnet::{Result, at};
use crate::population::{Population, Strike};
use crate::records::{Actor, Entry, Fact, Place};
use crate::scenario::{FaultKind, OLD_DISK_AGE};
use crate::timer_queue::TimerQueue;

enum Step {
    /// Copy the node's disk, for an `old-disk` fault that is to come.
    CopyDisk,
    Begin,
    End,
}

/// The strikes on one host's nodes, step by step.
#[derive(Default)]
pub(super) struct Faults {
    steps: TimerQueue<(Step, Strike)>,
    planned_until: Duration,
    /// Strikes that wait for a vote.
    armed: Vec<Strike>,
    /// By node and draw, the copies of its disk and when each was made.
    copies: BTreeMap<(u32, u64), Vec<(Duration, PathBuf)>>,
}

impl Faults {
    /// When the next step is due.
    pub(super) fn next_at(&self) -> Duration {
        self.steps.next_at()
    }

    /// Takes every step that is due, and gives what the disks of struck nodes showed.
    pub(super) fn act(
        &mut self,
        population: &Population,
        fleet: &mut Fleet,
        now: Duration,
    ) -> Result<Vec<Entry>> {
        self.plan(population, fleet, now);
        let mut entries = Vec::new();
        while let Some((due, (step, strike))) = self.steps.pop_due(now) {
            let (node, kind) = (strike.node, strike.fault.kind);
            match step {
                Step::CopyDisk => self.copy_disk(fleet, &strike, due)?,
                Step::Begin if kind == FaultKind::Pause => fleet.pause(node),
                Step::Begin => {
                    fleet.cut_power(node);
                    if kind.replaces_disk() {
                        entries.extend(verdicts_on_disk(population, fleet, node, now));
                        self.replace_disk(fleet, &strike, due)?;
                    }
                }
                Step::End if kind == FaultKind::Pause => fleet.resume(node),
                Step::End => {
                    entries.extend(verdicts_on_disk(population, fleet, node, now));
                    fleet.restore_power(node, now)?;
                }
            }
        }
        Ok(entries)
    }

    /// Follows up a strike that a node's vote has set off.
    pub(super) fn struck(&mut self, node: u32, draw: u64, began: Duration) {
        let found = self.armed.extract_if(.., |it| (it.node, it.draw) == (node, draw)).next();
        if let Some(strike) = found {
            self.schedule(strike, began);
        }
    }

    /// Whether `node` may have cut its own power, and the news may not have arrived yet.
    pub(super) fn is_armed(&self, node: u32) -> bool {
        self.armed.iter().any(|strike| strike.node == node)
    }

    fn plan(&mut self, population: &Population, fleet: &Fleet, now: Duration) {
        if now + OLD_DISK_AGE + population.timing().slot() <= self.planned_until {
            return;
        }
        self.armed.retain(|strike| {
            strike.armed_until >= Some(now.saturating_sub(population.timing().slot()))
        });
        let span = self.planned_until..now + OLD_DISK_AGE + 2 * population.timing().slot();
        self.planned_until = span.end;
        for strike in population.strikes(span) {
            // A host that joins late has been spared the faults that are over.
            let is_over =
                strike.ends(strike.armed_until.unwrap_or(strike.at)).is_some_and(|it| it < now);
            if fleet.has(strike.node) && strike.fault.kind.stops_node() && !is_over {
                self.plan_copies(population, &strike, now);
                match strike.armed_until {
                    Some(_) => self.armed.push(strike),
                    None => self.schedule(strike.clone(), strike.at),
                }
            }
        }
    }

    /// A vote comes soon after its fault is armed, or else in the slot that ends the wait.
    fn plan_copies(&mut self, population: &Population, strike: &Strike, now: Duration) {
        let last_slot = strike
            .armed_until
            .map(|until| until - population.timing().deadline() - population.timing().slot() / 12);
        let may_begin = [strike.at].into_iter().chain(last_slot.filter(|&at| at > strike.at));
        for due in may_begin.filter_map(|at| at.checked_sub(OLD_DISK_AGE)) {
            if strike.fault.kind == FaultKind::OldDisk && due >= now {
                self.steps.add(due, (Step::CopyDisk, strike.clone()));
            }
        }
    }

    fn schedule(&mut self, strike: Strike, began: Duration) {
        self.steps.add(began, (Step::Begin, strike.clone()));
        if let Some(ends) = strike.ends(began) {
            self.steps.add(ends, (Step::End, strike));
        }
    }

    fn copy_disk(&mut self, fleet: &Fleet, strike: &Strike, due: Duration) -> Result<()> {
        let disk = fleet.data().disk(strike.node);
        let copy = disk.with_extension(format!("{:x}.{}", strike.draw, due.as_millis()));
        copy_folder(&disk, &copy).map_err(at(&copy))?;
        self.copies.entry((strike.node, strike.draw)).or_default().push((due, copy));
        Ok(())
    }

    /// Leaves the node the newest copy that is old enough, or else no disk at all.
    fn replace_disk(&mut self, fleet: &Fleet, strike: &Strike, began: Duration) -> Result<()> {
        let disk = fleet.data().disk(strike.node);
        let mut copies = self.copies.remove(&(strike.node, strike.draw)).unwrap_or_default();
        let chosen = copies.iter().rposition(|(made, _)| *made + OLD_DISK_AGE <= began);
        let chosen = chosen.map(|place| copies.remove(place).1);
        for folder in copies.iter().map(|(_, copy)| copy).chain([&disk]) {
            unless_missing(fs::remove_dir_all(folder)).map_err(at(folder))?;
        }
        chosen.map_or(Ok(()), |copy| fs::rename(copy, &disk)).map_err(at(&disk))
    }
}

/// What the log of `node` holds, as entries for the records. A log that cannot be read shows none.
pub(super) fn verdicts_on_disk(
    population: &Population,
    fleet: &Fleet,
    node: u32,
    now: Duration,
) -> Vec<Entry> {
    let folder = RealFolder::open(fleet.data().disk(node)).ok();
    let verdicts = folder.and_then(|folder| VerdictLog::inspect(&folder).ok()).unwrap_or_default();
    let shown = |verdict: &larkspur_wire::Verdict| {
        let fact = Fact::Shown { verdict: verdict.into(), place: Place::Disk };
        Entry::at(population.timing(), now, verdict.slot, Actor::Node(node), fact)
    };
    verdicts.iter().map(shown).collect()
}

/// Copies a flat folder that is in use, so that files may vanish meanwhile.
fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    let copy = |file: io::Result<fs::DirEntry>| {
        unless_missing(file.and_then(|it| fs::copy(it.path(), to.join(it.file_name()))).map(drop))
    };
    unless_missing(fs::read_dir(from).and_then(|mut files| files.try_for_each(copy)))
}

fn unless_missing(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
