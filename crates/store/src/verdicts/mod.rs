//! The verdict log: the first verdict for a slot is the only one.
//!
//! The file is a run of checksummed records in the order of their writing. Recording a verdict is
//! one append and one sync. Whenever the file cannot be vouched for (on start, and after any
//! error) it is written afresh and renamed into place before anything in it is repeated. Syncing
//! it again would not do: a failed sync may drop pages that can still be read.
//!
//! A record bars only its own slot. A damaged one is dropped, and the rest are kept. That a slot whose record is
//! lost gets no other is up to the consensus client and the [seal](crate::seal).
//!
//! A record says what the node found, and not that it was durable by the deadline, which no disk can show.
//!
//! While the node runs, the file is compared with the copy in memory once a slot, and is written
//! afresh if it has been damaged or removed.

#![allow(clippy::disallowed_methods, reason = "this is the log that makes synced verdicts")]

mod migration;
mod record;

use std::io::ErrorKind;
use std::sync::Arc;

use larkspur_protocol::{DiskError, DiskReply, DiskRequest, DueVerdict, LogEnd};
use larkspur_wire::{Evidence, Reason, SyncedVerdict, Time, Timing, Verdict};

pub use self::record::RandomnessMark;
use self::record::Record;
use crate::health::Part;
use crate::probe::Probe;
use crate::seal::Sealer;
use crate::{File, Folder, Health, Lock, evidence};

const NAME: &str = "verdicts";
/// The most that is read of the file: several times the longest log. A damaged length then cannot
/// exhaust memory.
const FILE_BYTES_MAX: usize = 1 << 23;
const DRAFT: &str = "verdicts.draft";
/// How many verdicts outlive a trim, besides those of an hour.
const SPARE: usize = 20;
/// How many verdicts are added between two trims.
const TRIMMED_EVERY: usize = 32;

/// A node's verdicts on the last hour's slots.
pub struct VerdictLog {
    folder: Arc<dyn Folder>,
    health: Health,
    /// Every verdict that is or may be in the file, in the order of writing. `None` until it has been read.
    verdicts: Option<Vec<Record>>,
    /// The file, which is open only while it is known to hold exactly `verdicts`, durably.
    file: Option<Box<dyn File>>,
    evidence: evidence::Writer,
    sealer: Sealer,
    probe: Probe,
    /// How many verdicts outlive a trim.
    kept: usize,
    _lock: Arc<Lock>,
}

impl VerdictLog {
    pub(crate) fn open(folder: Arc<dyn Folder>, lock: Arc<Lock>, health: Health) -> Self {
        let verdicts = read(&*folder).ok();
        let has_record = |slot| verdicts.iter().flatten().any(|record| record.verdict.slot == slot);
        let mut log = Self {
            evidence: evidence::Writer::new(folder.clone(), health.clone()),
            sealer: Sealer::open(folder.clone(), has_record),
            folder,
            health,
            verdicts,
            file: None,
            probe: Probe::default(),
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

    /// What earlier processes have left. A node has to be told that before it joins, in a [`DiskReply::LogOpened`].
    ///
    /// The ID is that of the last process if this is provably the log which that one left. Otherwise it is the
    /// `fresh` one, which no process of this validator may have had before.
    pub fn end(&self, fresh: u64) -> LogEnd {
        let (id, sealed) = self.sealer.identify(fresh);
        let recorded = self.verdicts.iter().flatten().map(|record| record.verdict.slot);
        let refuted = evidence::list(&*self.folder).into_iter().flatten().map(|(slot, _)| slot);
        LogEnd { id, closed: recorded.chain(sealed).chain(refuted).collect() }
    }

    /// What lets another thread carry out a [`DiskRequest::BarSlot`].
    pub fn sealer(&self) -> Sealer {
        self.sealer.clone()
    }

    /// The evidence that the last request has made durable, with its slots. Each is given once.
    pub fn take_saved_evidence(&mut self) -> Vec<(u64, Arc<Evidence>)> {
        self.evidence.take_saved()
    }

    /// Runs a request for which [`DiskRequest::is_for_verdicts`], and ignores any other. `clock` is
    /// the node's own.
    pub fn execute_by(
        &mut self,
        request: DiskRequest,
        mut clock: impl FnMut() -> Time,
    ) -> Option<DiskReply> {
        match request {
            DiskRequest::RecordVerdict(DueVerdict { mut verdict, deadline, randomness }) => {
                if !verdict.is_available() {
                    self.evidence.save();
                } else if clock() > deadline {
                    verdict.reason = Reason::Late;
                }
                let (slot, randomness) = (verdict.slot, Some(RandomnessMark::of(&randomness)));
                let result = self.add(Record { verdict, randomness });
                Some(DiskReply::VerdictRecorded { slot, result })
            }
            DiskRequest::RecallVerdict { slot, randomness } => {
                let record = self.find(slot).ok()??;
                (record.randomness == Some(RandomnessMark::of(&randomness)))
                    .then(|| DiskReply::VerdictRecalled(record.synced()))
            }
            DiskRequest::PrepareVerdict => {
                self.evidence.save();
                self.scrub();
                self.trim_at(self.kept + TRIMMED_EVERY);
                self.ensure_durable().ok()?;
                let began = clock();
                self.probe.sync(&*self.folder).ok()?;
                Some(DiskReply::VerdictPrepared { sync: clock().since(began) })
            }
            DiskRequest::BarSlot { slot } => {
                self.sealer.close(slot);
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
        self.add(Record { verdict, randomness: None })
    }

    /// The verdict for `slot`. `None` means "no record", which is not "unavailable".
    pub fn get(&mut self, slot: u64) -> Result<Option<SyncedVerdict>, DiskError> {
        Ok(self.find(slot)?.map(Record::synced))
    }

    /// Every verdict that is kept, in the order of writing.
    pub fn all(&mut self) -> Result<Vec<SyncedVerdict>, DiskError> {
        Ok(self.ensure_durable()?.iter().map(Record::synced).collect())
    }

    /// The randomness that each slot had when it was decided, where that was recorded.
    pub fn randomness(&self) -> impl Iterator<Item = (u64, RandomnessMark)> {
        self.verdicts.iter().flatten().filter_map(|it| Some((it.verdict.slot, it.randomness?)))
    }

    /// What a folder's log holds, for inspection. None of it need be durable.
    pub fn inspect(folder: &dyn Folder) -> Result<Vec<Verdict>, DiskError> {
        Ok(read(folder)?.into_iter().map(|record| record.verdict).collect())
    }

    /// The durable record of `slot`.
    fn find(&mut self, slot: u64) -> Result<Option<&Record>, DiskError> {
        Ok(self.ensure_durable()?.iter().rfind(|record| record.verdict.slot == slot))
    }

    /// Makes `record` durable, unless its slot has one. Either way, gives the verdict that stands.
    fn add(&mut self, record: Record) -> Result<SyncedVerdict, DiskError> {
        let slot = record.verdict.slot;
        if let Some(earlier) = self.find(slot)? {
            let marks = earlier.randomness.zip(record.randomness);
            let is_same_chain = marks.is_none_or(|(earlier, new)| earlier == new);
            return is_same_chain.then(|| earlier.synced()).ok_or(DiskError::OtherChain);
        }
        // After a failure the file is written afresh, with this record in it.
        _ = self.append(record);
        self.get(slot)?.ok_or(DiskError::Missing)
    }

    /// Adds `record` to the file, and syncs that.
    fn append(&mut self, record: Record) -> Result<(), DiskError> {
        let (slot, bytes) = (record.verdict.slot, record.encode());
        // It may reach the disk even if the write fails, so its slot gets no other.
        self.sealer.close(slot);
        self.verdicts.get_or_insert_default().push(record);
        let mut file = self.file.take().ok_or(DiskError::Missing)?;
        self.health.note(Part::Verdicts, file.append(&bytes).map_err(DiskError::from))?;
        self.sealer.note_record(slot);
        self.health.note(Part::Verdicts, file.sync().map_err(DiskError::from))?;
        self.file = Some(file);
        // Only a driver that never prepares gets this far.
        self.trim_at(2 * (self.kept + TRIMMED_EVERY));
        Ok(())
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
        self.verdicts.iter().flatten().flat_map(Record::encode).collect()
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
        if self.verdicts.is_none() {
            self.verdicts = Some(read(&*self.folder)?);
        }
        let file = self.folder.replace(NAME, DRAFT, &self.contents())?;
        // A mark that stays does no harm, since its record is `late` already.
        overdue_marks(&*self.folder).iter().flatten().for_each(|name| _ = self.folder.remove(name));
        Ok(file)
    }
}

/// The sound records of a folder's log.
fn read(folder: &dyn Folder) -> Result<Vec<Record>, DiskError> {
    match folder.read(NAME, FILE_BYTES_MAX) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        bytes => Ok(record::parse(&migration::migrate(&bytes?, &overdue_marks(folder)?))),
    }
}

fn overdue_marks(folder: &dyn Folder) -> Result<Vec<String>, DiskError> {
    Ok(folder.list()?.into_iter().filter(|name| name.starts_with(migration::OVERDUE)).collect())
}
