//! What can be done only while a blob is in custody: auditing it, and noticing that it was not copied in time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::OptionFuture;
use larkspur_rollup::bundle::Digest;
use larkspur_wire::HeaderId;
use rangemap::RangeInclusiveSet;
use tokio::time::{Instant, sleep};

use super::{Keeper, PAUSE, Trouble};
use crate::retrieval::archive::{ArchiveError, Receipt};
use crate::retrieval::blob::CopyError;
use crate::retrieval::custodians::ReadClass;
use crate::retrieval::record::Record;

/// How often a recent blob's audit is looked for again, and the longest wait after a failed one.
const AUDIT_AGAIN_AFTER: Duration = Duration::from_mins(10);
/// How many slots whose hour has ended are seen to before that is written down.
const COUNTED_AT_ONCE: usize = 64;

impl Keeper {
    /// The order in which slots of the last hour are read from the custodians, or `None` for another.
    /// No backlog holds up the latest. Of the rest the oldest has least time left, but one that may
    /// run out of it goes last, or the reads would chase the end of the hour and all fail.
    pub(super) fn turn_of(&self, slot: u64) -> Option<(bool, bool, u64)> {
        self.ledger.state.read(|snapshot| {
            let start = snapshot.decisions.get(slot)?.info.start;
            let now = snapshot.schedule.slots.values().next_back().map_or(start, |info| info.start);
            let is_latest = snapshot.decisions.latest()?.info.slot == slot;
            Some((
                now.since(start) + self.ledger.timing().slot() > self.ledger.timing().custody(),
                !is_latest,
                slot,
            ))
        })
    }

    /// Sees to each slot whose hour has ended, since the archive began to keep others' payloads. One
    /// that was not copied is copied from the sources, or else counted. The archive says which slots are
    /// left, and those of a gap stay so until they have their records. So no absence hides a slot.
    pub(super) async fn count_missed(&self) {
        let mut remembered = None;
        while !self.wanted.receipts.is_empty() {
            if self.count_some(&mut remembered).await != Ok(true) {
                sleep(self.ledger.timing().slot()).await;
            }
        }
    }

    /// Sees to some of those slots, and tells whether more are due. Those that are left are also `remembered`.
    async fn count_some(
        &self,
        remembered: &mut Option<RangeInclusiveSet<u64>>,
    ) -> Result<bool, ArchiveError> {
        let archive = &self.ledger.archive;
        let stored = self.ledger.if_sound(true, || archive.uncounted()).await?;
        let from_now = || Some([self.ledger.latest_decided()?..=u64::MAX].into());
        let Some(mut left) = stored.clone().or(remembered.clone()).or_else(from_now) else {
            return Ok(false);
        };
        let due = self.ledger.expired().map_or(Vec::new(), |last| {
            let settled = self.ledger.catalogue.borrow().settled_among(&left);
            settled
                .into_iter()
                .flatten()
                .take_while(|slot| *slot <= last)
                .take(COUNTED_AT_ONCE)
                .collect()
        });
        let mut missed = Vec::new();
        for &slot in &due {
            missed.extend(self.is_missed(slot).await?.then_some(slot));
            left.remove(slot..=slot);
        }
        // The chain may skip billions of numbers.
        if let Some(&last) = due.get(COUNTED_AT_ONCE - 1)
            && let Some(next) =
                self.ledger.archived(last, true).await?.filter(|it| it.slot() > last)
        {
            left.remove(last..=next.slot() - 1);
        }
        if stored.as_ref() != Some(&left) {
            archive.put_uncounted(&left).await?;
        }
        *remembered = Some(left);
        for slot in &missed {
            tracing::error!(slot, "a slot's hour has ended, and its payloads are not archived");
        }
        self.notes().missed += missed.len() as u64;
        Ok(due.len() == COUNTED_AT_ONCE)
    }

    /// Whether an old `slot` has a blob that was not copied, and that the sources do not give now.
    /// One that has no sound record is reported as damaged.
    async fn is_missed(&self, slot: u64) -> Result<bool, ArchiveError> {
        let archive = &self.ledger.archive;
        let record = self.ledger.if_sound(true, || archive.record(slot)).await?;
        let Some(record) = record.filter(|record| record.blob.is_some()) else { return Ok(false) };
        if self.wanted.is_covered_by(&archive.receipts(slot).await?) {
            return Ok(false);
        }
        if self.ledger.sources.is_empty() {
            return Ok(true);
        }
        let blob = self.open(&Arc::new(record), ReadClass::Background);
        let receipts = &self.wanted.receipts | &[Receipt::Table].into();
        match blob.keep(&receipts).await {
            Err(CopyError::Archive(error @ ArchiveError::Unreachable)) => Err(error),
            copied => Ok(copied.is_err()),
        }
    }

    /// Counts in each slot how many are still to be copied.
    pub(super) async fn watch_backlog(&self) {
        let mut waiting = Vec::new();
        loop {
            sleep(self.ledger.timing().slot()).await;
            let (expired, notes) = (self.ledger.expired(), &mut *self.notes());
            let ended = waiting.iter().filter(|slot| Some(**slot) <= expired).count();
            let uncopied =
                notes.troubles.iter().filter(|(_, trouble)| **trouble == Trouble::Uncopied);
            waiting =
                uncopied.map(|(slot, _)| *slot).filter(|slot| Some(*slot) > expired).collect();
            notes.backlog.count(waiting.len() as u64, ended as u64);
        }
    }

    /// The blob with this `header` in a recent `slot`, up to the end of its last listed payload, if that can be had now.
    /// The download is shared with the slot's audit or its copy, so the blob still crosses the link once.
    pub async fn bundle(&self, slot: u64, header: HeaderId) -> Option<Bytes> {
        let record = self.ledger.catalogue.borrow().recent.get(&slot).cloned();
        let record = record.filter(|it| it.blob.as_ref().is_some_and(|blob| blob.header == header));
        let blob = self.open(&record?, ReadClass::Background);
        if !self.wanted.receipts.contains(&Receipt::All) {
            blob.audit(self.receipts.recent(slot)).await.ok()?;
        } else if self.is_uncopied(slot).await
            || self.notes().troubles.get(&slot) == Some(&Trouble::Uncopied)
        {
            return None;
        }
        blob.bundle().await.ok()
    }

    /// The slot from which the archive has `digest`, and then the recent ones that list it, truly or not.
    pub async fn slots_listing(&self, digest: Digest) -> Result<Vec<u64>, ArchiveError> {
        let archived = match self.ledger.archive.slot_of(digest).await {
            Err(ArchiveError::Missing) => None,
            slot => Some(slot?),
        };
        let catalogue = self.ledger.catalogue.borrow();
        let recent = catalogue.recent.values().filter_map(|record| record.place_of(digest));
        Ok(archived.into_iter().chain(recent.map(|place| place.slot)).collect())
    }

    /// Reads each blob while that is possible, to find out which of its listings are false. Later
    /// they could not be told from true ones, and would rule out a 404 for good. Its facts are kept too.
    pub(super) async fn audit_last_hour(&self) {
        // For each slot, how often its audit has failed in a row, and when it is next due.
        let mut tried = BTreeMap::<u64, (u32, Instant)>::new();
        let mut set_read_at = Instant::now();
        loop {
            if set_read_at.elapsed() > AUDIT_AGAIN_AFTER {
                set_read_at = Instant::now();
                self.ledger.archive.forget_validators();
            }
            let mut due: Vec<_> = self.ledger.catalogue.borrow().recent.values().cloned().collect();
            let oldest = due.first().map(|it| it.slot());
            tried.retain(|slot, _| Some(*slot) >= oldest);
            due.retain(|it| {
                it.blob.is_some()
                    && tried.get(&it.slot()).is_none_or(|(_, at)| *at <= Instant::now())
                    && self.ledger.decision(it.slot()).is_some()
                    && self.notes().open.get(&it.slot()).is_none_or(|blob| blob.strong_count() == 0)
            });
            let failures = |slot| tried.get(&slot).map_or(0, |it| it.0);
            let next =
                due.into_iter().min_by_key(|it| (failures(it.slot()), self.turn_of(it.slot())));
            let Some(record) = next.filter(|_| !self.ledger.archive.is_failing()) else {
                sleep(PAUSE).await;
                continue;
            };
            let slot = record.slot();
            let (failures, wait) = match self.audit(record).await {
                Ok(()) => (0, AUDIT_AGAIN_AFTER),
                Err(_) => (
                    failures(slot) + 1,
                    AUDIT_AGAIN_AFTER
                        .min(self.ledger.timing().slot() * (1 << failures(slot).min(8))),
                ),
            };
            tried.insert(slot, (failures, Instant::now() + wait));
        }
    }

    async fn audit(&self, record: Arc<Record>) -> Result<(), CopyError> {
        let blob = self.open(&record, ReadClass::Background);
        let audit = OptionFuture::from(
            self.wanted.needs_audits().then(|| blob.audit(self.receipts.recent(record.slot()))),
        );
        let (audited, kept) = tokio::join!(audit, blob.keep_facts());
        audited.unwrap_or(Ok(())).and(kept)
    }
}
