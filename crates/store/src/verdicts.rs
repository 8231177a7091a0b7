//! The verdict log: the first verdict for a slot is the only one.
//!
//! The file is a run of checksummed records in the order of their slots. Recording a verdict is
//! one append and one sync. Whenever the file cannot be vouched for (on start, and after any
//! error) it is written afresh and renamed into place before anything in it is repeated. Syncing
//! it again would not do: a failed sync may drop pages that can still be read.
//!
//! A damaged record is dropped, and the rest are kept. Its slot cannot be given another verdict,
//! because the log only moves forwards. The newest record has no such guard, since a damaged one
//! looks like one that was never synced. There, as with a wiped disk, safety rests on the node's
//! two other guards: it decides no slot that was announced, or that began, before it started.
//!
//! While the node runs, the file is compared with the copy in memory once a slot, and is written
//! afresh if it has been damaged or removed.

#![allow(clippy::disallowed_methods, reason = "this is the log that makes synced verdicts")]

use std::io::ErrorKind;
use std::sync::Arc;

use larkspur_protocol::{DiskError, DiskReply, DiskRequest};
use larkspur_wire::{SyncedVerdict, Verdict};

use crate::health::Part;
use crate::{File, Folder, Health, Lock};

const NAME: &str = "verdicts";
const DRAFT: &str = "verdicts.draft";
/// The bytes that start every record. The last byte is the format's version.
const MAGIC: [u8; 4] = *b"LkV1";
const CHECKSUM_BYTES: usize = 16;
/// How many verdicts outlive a trim: a little over the hour for which their blobs are kept.
const KEPT: usize = 320;
/// The number of verdicts at which the log is trimmed.
const TRIMMED_AT: usize = KEPT + 64;
/// The most that is read of the file: several times the longest log. A damaged length then cannot
/// exhaust memory.
const FILE_BYTES_MAX: usize = 1 << 20;

/// A node's verdicts on the last hour's slots.
pub struct VerdictLog {
    folder: Arc<dyn Folder>,
    health: Health,
    /// Every verdict that is or may be in the file, by slot. `None` until it has been read.
    verdicts: Option<Vec<Verdict>>,
    /// The file, which is open only while it is known to hold exactly `verdicts`, durably.
    file: Option<Box<dyn File>>,
    _lock: Arc<Lock>,
}

impl VerdictLog {
    pub(crate) fn open(folder: Arc<dyn Folder>, lock: Arc<Lock>, health: Health) -> Self {
        let mut log = Self { folder, health, verdicts: None, file: None, _lock: lock };
        // A failure shows in the health, and the next use tries again.
        log.ensure_durable().ok();
        log
    }

    /// Runs a request for which [`DiskRequest::is_for_verdicts`], and ignores any other.
    pub fn execute(&mut self, request: DiskRequest) -> Option<DiskReply> {
        match request {
            DiskRequest::RecordVerdict(verdict) => Some(DiskReply::VerdictRecorded {
                slot: verdict.slot,
                result: self.record(verdict),
            }),
            DiskRequest::PrepareVerdict => {
                self.scrub();
                self.trim_at(TRIMMED_AT);
                self.ensure_durable().ok();
                None
            }
            _ => None,
        }
    }

    /// Makes `verdict` durable, unless its slot has one. Either way, returns the one that stands.
    pub fn record(&mut self, verdict: Verdict) -> Result<SyncedVerdict, DiskError> {
        if let Some(earlier) = self.get(verdict.slot)? {
            return Ok(earlier);
        }
        if self.ensure_durable()?.last().is_some_and(|newest| newest.slot > verdict.slot) {
            cov_mark::hit!(verdict_is_older_than_the_log);
            return Err(DiskError::Superseded);
        }
        let outcome = self.append(&verdict);
        self.health.note(Part::Verdicts, outcome)?;
        // Only a driver that never prepares gets this far.
        self.trim_at(2 * TRIMMED_AT);
        Ok(SyncedVerdict::after_sync(verdict))
    }

    /// The verdict for `slot`. `None` means "no record", which is not "unavailable".
    pub fn get(&mut self, slot: u64) -> Result<Option<SyncedVerdict>, DiskError> {
        let verdict = self.ensure_durable()?.iter().rfind(|verdict| verdict.slot == slot);
        Ok(verdict.cloned().map(SyncedVerdict::after_sync))
    }

    /// Every verdict that is kept, oldest first.
    pub fn all(&mut self) -> Result<Vec<SyncedVerdict>, DiskError> {
        Ok(self.ensure_durable()?.iter().cloned().map(SyncedVerdict::after_sync).collect())
    }

    /// What a folder's log holds, for inspection. None of it need be durable.
    pub fn inspect(folder: &dyn Folder) -> Result<Vec<Verdict>, DiskError> {
        match folder.read(NAME, FILE_BYTES_MAX) {
            Ok(bytes) => Ok(decode_all(&bytes)),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            Err(error) => Err(error.into()),
        }
    }

    fn append(&mut self, verdict: &Verdict) -> Result<(), DiskError> {
        let newest = self.verdicts.iter().flatten().next_back();
        assert!(newest.is_none_or(|it| it.slot < verdict.slot), "the log only moves forwards");
        let mut file = self.file.take().expect("the log has just been made durable");
        // From here on it may reach the disk, so it stands even if this write fails.
        self.verdicts.get_or_insert_default().push(verdict.clone());
        file.append(&encode(verdict))?;
        file.sync()?;
        self.file = Some(file);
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
        self.verdicts.iter().flatten().flat_map(encode).collect()
    }

    fn trim_at(&mut self, length: usize) {
        if let Some(verdicts) = self.verdicts.as_mut().filter(|it| it.len() >= length) {
            verdicts.drain(..verdicts.len() - KEPT);
            self.file = None;
        }
    }

    /// The verdicts, once all of them are known to be durable.
    fn ensure_durable(&mut self) -> Result<&[Verdict], DiskError> {
        if self.file.is_none() {
            let outcome = self.rewrite();
            self.file = Some(self.health.note(Part::Verdicts, outcome)?);
        }
        Ok(self.verdicts.as_deref().unwrap_or_default())
    }

    fn rewrite(&mut self) -> Result<Box<dyn File>, DiskError> {
        if self.verdicts.is_none() {
            self.verdicts = Some(Self::inspect(&*self.folder)?);
        }
        Ok(self.folder.replace(NAME, DRAFT, &self.contents())?)
    }
}

/// One record: the magic, the verdict's length, the verdict, and a checksum of all that.
fn encode(verdict: &Verdict) -> Vec<u8> {
    let body = verdict.to_bytes();
    let mut record = [&MAGIC[..], &(body.len() as u16).to_le_bytes(), &body].concat();
    record.extend_from_slice(&blake3::hash(&record).as_bytes()[..CHECKSUM_BYTES]);
    record
}

/// The record that `bytes` start with, and what follows it.
fn decode(bytes: &[u8]) -> Option<(Verdict, &[u8])> {
    let (length, rest) = bytes.strip_prefix(&MAGIC)?.split_first_chunk()?;
    let (body, _) = rest.split_at_checked(u16::from_le_bytes(*length).into())?;
    let verdict = Verdict::from_bytes(body).ok()?;
    let rest = bytes.strip_prefix(encode(&verdict).as_slice())?;
    Some((verdict, rest))
}

fn decode_all(mut bytes: &[u8]) -> Vec<Verdict> {
    let (mut verdicts, mut damaged_bytes) = (Vec::<Verdict>::new(), 0);
    while !bytes.is_empty() {
        match decode(bytes) {
            Some((verdict, rest)) if verdicts.last().is_none_or(|it| it.slot < verdict.slot) => {
                verdicts.push(verdict);
                bytes = rest;
            }
            _ => (damaged_bytes, bytes) = (damaged_bytes + 1, &bytes[1..]),
        }
    }
    if damaged_bytes > 0 {
        cov_mark::hit!(verdict_log_has_a_torn_record);
        tracing::warn!("dropped {damaged_bytes} torn or damaged bytes from the verdict log");
    }
    verdicts
}
