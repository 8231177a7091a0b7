//! What can be done only while a blob is in custody: auditing it, and noticing that it was not copied in time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::OptionFuture;
use larkspur_rollup::bundle::Digest;
use larkspur_wire::HeaderId;
use tokio::time::{Instant, sleep};

use super::{Keeper, PAUSE, Trouble};
use crate::retrieval::archive::{ArchiveError, Receipt};
use crate::retrieval::blob::CopyError;
use crate::retrieval::custodians::ReadClass;
use crate::retrieval::record::Record;

/// How often a recent blob's audit is looked for again, and the longest wait after a failed one.
const AUDIT_AGAIN_AFTER: Duration = Duration::from_mins(10);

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

    /// Counts each slot whose hour has ended and that was not copied whole, since the archive began
    /// to keep everything. The archive says how far that has come, so no absence hides a slot.
    pub(super) async fn count_missed(&self) {
        let archive = &self.ledger.archive;
        if self.wanted.receipts.is_empty() {
            return;
        }
        loop {
            let count = async {
                let first = match archive.insist(|| archive.first_uncounted()).await {
                    Ok(first) => first,
                    Err(error @ ArchiveError::Unreachable) => return Err(error),
                    Err(_) => {
                        let Some(latest) = self.ledger.latest_decided() else { return Ok(()) };
                        return archive.put_first_uncounted(latest).await;
                    }
                };
                let Some(last) = self.ledger.expired().filter(|last| first <= *last) else {
                    return Ok(());
                };
                let missed = self.uncopied(first, last).await?;
                archive.put_first_uncounted(last + 1).await?;
                for slot in &missed {
                    tracing::error!(
                        slot,
                        "a slot's hour has ended, and its payloads are not archived"
                    );
                }
                self.notes().missed += missed.len() as u64;
                Ok(())
            };
            _ = count.await;
            sleep(self.ledger.timing().slot()).await;
        }
    }

    /// The slots from `first` to `last` whose record has a blob, and that were not copied whole.
    /// Those that have no sound record are reported as gaps or as damaged.
    async fn uncopied(&self, first: u64, last: u64) -> Result<Vec<u64>, ArchiveError> {
        let (archive, mut uncopied, mut next) = (&self.ledger.archive, Vec::new(), Some(last));
        while let Some(slot) = next.filter(|slot| *slot >= first) {
            let start = match archive.insist(|| archive.record(slot)).await {
                Ok(record) => {
                    if record.blob.is_some()
                        && !self.wanted.is_covered_by(&archive.receipts(slot).await?)
                    {
                        uncopied.push(slot);
                    }
                    *record.settles.start()
                }
                Err(error @ ArchiveError::Unreachable) => return Err(error),
                Err(_) => self
                    .ledger
                    .gaps()
                    .iter()
                    .find(|gap| gap.contains(&slot))
                    .map_or(slot, |gap| *gap.start()),
            };
            next = start.checked_sub(1);
        }
        Ok(uncopied)
    }

    /// The blob with this `header` in a recent `slot`, up to the end of its last listed payload, if that can be had now.
    /// The download is shared with the slot's audit or its copy, so the blob still crosses the link once.
    pub async fn bundle(&self, slot: u64, header: HeaderId) -> Option<Bytes> {
        let record = self.ledger.catalogue.borrow().recent.get(&slot).cloned();
        let record = record.filter(|it| it.blob.as_ref().is_some_and(|blob| blob.header == header));
        let blob = self.open(&record?, ReadClass::Background);
        if !self.wanted.receipts.contains(&Receipt::All) {
            blob.audit().await.ok()?;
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
        let audit = OptionFuture::from(self.wanted.needs_audits().then(|| blob.audit()));
        let (audited, kept) = tokio::join!(audit, blob.keep_facts());
        audited.unwrap_or(Ok(())).and(kept)
    }
}
