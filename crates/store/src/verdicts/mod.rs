//! The verdict log: the first verdict for a slot is the only one.
//!
//! The file is a run of checksummed records in the order of their slots. Recording a verdict is
//! an append and a sync. Whenever the file cannot be vouched for (on start, and after any
//! error) it is written afresh and renamed into place before anything in it is repeated. Syncing
//! it again would not do: a failed sync may drop pages that can still be read.
//!
//! A damaged record is dropped, and the rest are kept. Its slot cannot be given another verdict,
//! because the log only moves forwards. The newest record has no such guard, since a damaged one
//! looks like one that was never synced. There, as with a wiped disk, safety rests on the node's
//! two other guards: the damage ends its [`Tenure`], so it decides no slot that was announced, or that
//! began, before it started.
//!
//! An "available" counts only if it is durable by the deadline, which is known only after its sync. So it
//! is first synced as a *provisional* record. The clock is then read, and a final record follows, which
//! says "available" or `late`. It says `late` also if its own sync cannot be expected in time, and is the only
//! record if that is known beforehand. Only a final record is ever given out, and none is altered or taken back.
//! A crash or a backup between the two leaves a slot that has no verdict, and can get no other.
//!
//! While the node runs, the file is compared with the copy in memory once a slot, and is written
//! afresh if it has been damaged or removed.

#![allow(clippy::disallowed_methods, reason = "this is the log that makes synced verdicts")]

mod record;

use std::sync::Arc;
use std::time::Duration;

use larkspur_protocol::{DiskError, DiskReply, DiskRequest, DueVerdict, LogEnd, Tenure};
use larkspur_wire::{Evidence, Reason, SyncedVerdict, Time, Timing, Verdict};

pub use self::record::RandomnessMark;
use self::record::{FILE_BYTES_MAX, NAME, Record, apply_overdue_mark, read};
use crate::health::Part;
use crate::probe::Probe;
use crate::seal::{Renewal, Sealed, Sealer};
use crate::{File, Folder, Health, Lock, evidence};

const DRAFT: &str = "verdicts.draft";
/// How many verdicts outlive a trim, besides those of an hour.
const SPARE: usize = 20;
/// How many verdicts are added between two trims.
const TRIMMED_EVERY: usize = 32;

/// A node's verdicts on the last hour's slots.
pub struct VerdictLog {
    folder: Arc<dyn Folder>,
    health: Health,
    /// Every verdict that is or may be in the file, by slot. `None` until it has been read.
    verdicts: Option<Vec<Record>>,
    /// The file, which is open only while it is known to hold exactly `verdicts`, durably.
    file: Option<Box<dyn File>>,
    evidence: evidence::Writer,
    /// The last renewal of a tenure whose verdicts are all in the log.
    renewal: Option<Renewal>,
    identity: Option<u64>,
    sealer: Sealer,
    probe: Probe,
    /// How long the probe's last two syncs took, the older first.
    timed: [Duration; 2],
    /// How many verdicts outlive a trim.
    kept: usize,
    _lock: Arc<Lock>,
}

impl VerdictLog {
    pub(crate) fn open(folder: Arc<dyn Folder>, lock: Arc<Lock>, health: Health) -> Self {
        let (verdicts, file, renewal, probe) = Default::default();
        let sealer = Sealer::new(folder.clone());
        let mut log = Self {
            evidence: evidence::Writer::new(folder.clone(), health.clone()),
            folder,
            health,
            verdicts,
            file,
            renewal,
            identity: None,
            sealer,
            probe,
            timed: Default::default(),
            kept: 0,
            _lock: lock,
        };
        log.set_timing(Timing::DEFAULT);
        // A failure shows in the health, and the next use tries again.
        log.ensure_durable().ok();
        log
    }

    /// Has it keep a little over an hour of slots with this `timing`, in place of the default.
    pub fn set_timing(&mut self, timing: Timing) {
        self.kept = timing.slots_in(Timing::DEFAULT.custody()) + SPARE;
    }

    /// Where it ends, given what the node's clock has just shown. A node has to be told that before it
    /// joins, in a [`DiskReply::LogOpened`].
    pub fn end(&self, now: Time) -> LogEnd {
        let tenure = self.renewal.and_then(|Renewal { first_slot, uptime, at, .. }| {
            let age = self.folder.uptime()?.checked_sub(uptime)?;
            // The uptime stands still while a virtual machine is paused, and the wall clock can be put back.
            let renewed_at = Time(now.0.checked_sub(age.as_micros() as u64)?).min(at);
            // The slots that the tenure's first run had to leave out must be over by this run's clock too.
            (at <= now).then_some(Tenure { first_slot, renewed_at })
        });
        LogEnd {
            newest: self.newest(),
            tenure,
            refuted: evidence::list(&*self.folder).ok().and_then(|all| Some(all.last()?.0)),
        }
    }

    /// The number under which a node on this log claims its slots. It is that of the last run if this is
    /// provably the log which that run left, and otherwise the `fresh` one, which must be random.
    pub fn identity(&mut self, fresh: u64) -> u64 {
        *self
            .identity
            .get_or_insert(self.renewal.and_then(|renewal| renewal.identity).unwrap_or(fresh))
    }

    /// What lets another thread carry out a [`DiskRequest::BarSlot`].
    pub fn sealer(&self) -> Sealer {
        self.sealer.clone()
    }

    /// The evidence that the last request has made durable, with its slots. Each is given once.
    pub fn take_saved_evidence(&mut self) -> Vec<(u64, Arc<Evidence>)> {
        self.evidence.take_saved()
    }

    fn newest(&self) -> Option<u64> {
        self.verdicts.iter().flatten().next_back().map(|it| it.verdict.slot)
    }

    /// Runs a request for which [`DiskRequest::is_for_verdicts`], and ignores any other. `clock` is
    /// the node's own.
    pub fn execute_by(
        &mut self,
        request: DiskRequest,
        mut clock: impl FnMut() -> Time,
    ) -> Option<DiskReply> {
        match request {
            DiskRequest::RecordVerdict(due) => {
                if !due.is_available() {
                    self.evidence.save();
                }
                Some(DiskReply::VerdictRecorded {
                    slot: due.slot,
                    result: self.record_by(due, clock),
                })
            }
            DiskRequest::RecallVerdict { slot, randomness, deadline } => {
                let mark = Some(RandomnessMark::of(&randomness));
                let record = self
                    .ensure_durable()
                    .ok()?
                    .iter()
                    .rfind(|record| record.verdict.slot == slot && record.randomness == mark)?;
                let synced = record.synced().or_else(|| {
                    // The original of a copy may have made the same record `late`.
                    let is_original = self.renewal.is_some() && self.newest() == Some(slot);
                    let has_time = clock() + self.timed[1] <= deadline;
                    (is_original && has_time).then(|| self.finalize(false).ok())?
                });
                synced.map(DiskReply::VerdictRecalled)
            }
            DiskRequest::PrepareVerdict => {
                self.evidence.save();
                self.scrub();
                self.trim_at(self.kept + TRIMMED_EVERY);
                self.ensure_durable().ok()?;
                let began = clock();
                self.probe.sync(&*self.folder).ok()?;
                let (newest, sync) = (self.newest(), clock().since(began));
                self.timed = [self.timed[1], sync];
                Some(DiskReply::VerdictPrepared { newest, sync })
            }
            DiskRequest::RenewTenure { first_slot, at } => {
                self.renewal = self.folder.uptime().map(|uptime| Renewal {
                    identity: self.identity,
                    first_slot,
                    uptime,
                    at,
                });
                self.seal_again();
                None
            }
            DiskRequest::BarSlot { slot } => {
                self.sealer.bar(slot);
                None
            }
            DiskRequest::SaveEvidence { slot, evidence } => {
                self.evidence.add(slot, evidence);
                self.evidence.save();
                None
            }
            _ => None,
        }
    }

    /// [`VerdictLog::execute_by`], as if the disk took no time.
    pub fn execute(&mut self, request: DiskRequest) -> Option<DiskReply> {
        self.execute_by(request, || Time::ZERO)
    }

    /// Makes `verdict` durable, however long that takes, unless its slot has one. Either way, returns
    /// the one that stands.
    pub fn record(&mut self, verdict: Verdict) -> Result<SyncedVerdict, DiskError> {
        if let Some(earlier) = self.make_way_for(verdict.slot)? {
            return Ok(earlier);
        }
        let record = Record::new(verdict, None, false);
        let synced = record.synced().expect("it is final");
        self.append(record).map(|()| synced)
    }

    /// Like [`VerdictLog::record`], but an "available" that is not durable by the deadline ends as `late`.
    fn record_by(
        &mut self,
        DueVerdict { mut verdict, deadline, randomness }: DueVerdict,
        mut clock: impl FnMut() -> Time,
    ) -> Result<SyncedVerdict, DiskError> {
        let slot = verdict.slot;
        if let Some(earlier) = self.make_way_for(slot)? {
            return Ok(earlier);
        }
        // A `late` needs only one sync if it is foreseen. That costs a vote, so it takes two slow probes in a row.
        let (began, sync) = (clock(), self.timed[0].min(self.timed[1]));
        if verdict.is_available() && began + 2 * sync + sync / 8 > deadline {
            verdict.reason = Reason::Late;
        }
        let (randomness, is_provisional) =
            (Some(RandomnessMark::of(&randomness)), verdict.is_available());
        // After a failure the file is written afresh, with this record in it.
        _ = self.append(Record::new(verdict, randomness, is_provisional));
        if !is_provisional {
            return self.get(slot)?.ok_or(DiskError::Missing);
        }
        let (is_durable, now) = (self.ensure_durable().is_ok(), clock());
        // Nothing is told before the second sync, which is taken to last as long as the first.
        self.finalize(!is_durable || now + now.since(began) > deadline)
    }

    /// Follows the newest record, which is provisional, with its final form.
    fn finalize(&mut self, is_late: bool) -> Result<SyncedVerdict, DiskError> {
        let newest = self.verdicts.iter().flatten().next_back().expect("there is a record");
        let (mut verdict, randomness) = (newest.verdict.clone(), newest.randomness);
        if is_late {
            verdict.reason = Reason::Late;
        }
        let slot = verdict.slot;
        // After a failure the file is written afresh, with this record in it.
        _ = self.append(Record::new(verdict, randomness, false));
        self.get(slot)?.ok_or(DiskError::Missing)
    }

    /// The verdict for `slot`. `None` means "no record", which is not "unavailable".
    pub fn get(&mut self, slot: u64) -> Result<Option<SyncedVerdict>, DiskError> {
        Ok(self
            .ensure_durable()?
            .iter()
            .rfind(|it| it.verdict.slot == slot)
            .and_then(Record::synced))
    }

    /// Every verdict that is kept, oldest first.
    pub fn all(&mut self) -> Result<Vec<SyncedVerdict>, DiskError> {
        Ok(self.ensure_durable()?.iter().filter_map(Record::synced).collect())
    }

    /// The slots that have only a provisional "available", which may have been late.
    pub fn provisional(&self) -> impl Iterator<Item = u64> {
        let records = self.verdicts.iter().flatten();
        records.filter(|record| record.is_provisional).map(|record| record.verdict.slot)
    }

    /// The randomness that each slot had when it was decided, where that was recorded.
    pub fn randomness(&self) -> impl Iterator<Item = (u64, RandomnessMark)> {
        self.verdicts.iter().flatten().filter_map(|it| Some((it.verdict.slot, it.randomness?)))
    }

    /// What a folder's log holds, for inspection. None of it need be durable.
    pub fn inspect(folder: &dyn Folder) -> Result<Vec<Verdict>, DiskError> {
        let records = read(folder)?.into_iter().filter(|record| !record.is_provisional);
        Ok(records.map(|record| record.verdict).collect())
    }

    /// Gives the verdict that `slot` has, or else makes sure that one can be appended.
    fn make_way_for(&mut self, slot: u64) -> Result<Option<SyncedVerdict>, DiskError> {
        let earlier = self.get(slot)?;
        if earlier.is_none() && self.newest() >= Some(slot) {
            cov_mark::hit!(verdict_is_older_than_the_log);
            return Err(DiskError::Superseded);
        }
        Ok(earlier)
    }

    /// Adds `record` to the file, and syncs that.
    fn append(&mut self, record: Record) -> Result<(), DiskError> {
        let bytes = record.encode();
        // It may reach the disk even if the write fails, so its slot gets no other.
        record.add_to(self.verdicts.get_or_insert_default());
        let mut file = self.file.take().ok_or(DiskError::Missing)?;
        self.sealer.expect(&self.contents());
        let written = file.append(&bytes).map_err(DiskError::from);
        self.seal_again();
        self.health.note(Part::Verdicts, written)?;
        self.health.note(Part::Verdicts, file.sync().map_err(DiskError::from))?;
        self.file = Some(file);
        self.seal_again();
        // Only a driver that never prepares gets this far.
        self.trim_at(2 * (self.kept + TRIMMED_EVERY));
        Ok(())
    }

    /// Writes the seal for the file as it is now, once that has been read.
    fn seal_again(&mut self) {
        let log = self.verdicts.as_ref().and_then(|_| sealed(&*self.folder, self.newest()));
        log.into_iter().for_each(|log| self.sealer.write(self.renewal, log));
    }

    /// Has the file written afresh unless it reads back as it was written.
    fn scrub(&mut self) {
        if self.file.is_none() {
            return;
        }
        self.folder.evict(NAME);
        if self.folder.read(NAME, FILE_BYTES_MAX).ok() != Some(self.contents()) {
            cov_mark::hit!(verdict_log_is_damaged_while_open);
            tracing::warn!("the verdict log is damaged or gone, and is written again from memory");
            self.file = None;
        }
    }

    fn contents(&self) -> Vec<u8> {
        self.verdicts
            .iter()
            .flatten()
            .flat_map(|record| [&record.earlier[..], &record.encode()].concat())
            .collect()
    }

    fn trim_at(&mut self, length: usize) {
        if let Some(verdicts) = self.verdicts.as_mut().filter(|it| it.len() >= length) {
            verdicts.drain(..verdicts.len() - self.kept);
            self.file = None;
        }
    }

    /// The verdicts, once all of them are known to be durable.
    fn ensure_durable(&mut self) -> Result<&[Record], DiskError> {
        if self.file.is_none() {
            let outcome = self.rewrite();
            self.file = Some(self.health.note(Part::Verdicts, outcome)?);
        }
        Ok(self.verdicts.as_deref().unwrap_or_default())
    }

    fn rewrite(&mut self) -> Result<Box<dyn File>, DiskError> {
        let mut overdue = None;
        if self.verdicts.is_none() {
            let mut records = read(&*self.folder)?;
            overdue = apply_overdue_mark(&*self.folder, &mut records)?;
            self.verdicts = Some(records);
            let log = sealed(&*self.folder, self.newest());
            let found = self.folder.read(NAME, FILE_BYTES_MAX).ok();
            self.renewal = log.zip(found).and_then(|(log, found)| self.sealer.read(log, &found));
        }
        let contents = self.contents();
        self.sealer.expect(&contents);
        let file = self.folder.write_and_rename(NAME, DRAFT, &contents);
        self.seal_again();
        let file = file?;
        self.folder.sync()?;
        // A mark that stays names no record of the new file, and does no harm.
        overdue.iter().for_each(|name| _ = self.folder.remove(name));
        Ok(file)
    }
}

/// A folder's log, which ends at `newest`, if its file can be told from a copy.
fn sealed(folder: &dyn Folder, newest: Option<u64>) -> Option<Sealed> {
    Some(Sealed { fingerprint: folder.fingerprint(NAME)?, newest, expected: None })
}
