//! What puts ask of the ledger, in order to publish nothing twice.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};
use std::time::Duration;

use larkspur_rollup::bundle::Digest;
use larkspur_rollup::commitment::Place;
use larkspur_rollup::namespace::PutId;
use larkspur_wire::Time;
use tokio::time::{Instant, timeout};

use super::Keeper;
use crate::retrieval::archive::{ArchiveError, Receipt};
use crate::retrieval::custodians::ReadClass;

impl Keeper {
    /// Waits for the ledger to settle `slot`, and tells whether that record lists `id`.
    pub(crate) async fn comes_to_list(&self, id: PutId, slot: u64) -> bool {
        self.settled(slot).await.place_of_put(id).is_some()
    }

    /// The first slot whose table lists `id`, among those that started within `age` of the latest and
    /// are not `refuted`.
    pub(crate) fn recent_listing(
        &self,
        id: PutId,
        age: Duration,
        refuted: &BTreeSet<u64>,
    ) -> Option<u64> {
        self.listing_among(id, age, |slot| !refuted.contains(&slot))
    }

    /// The same among the slots that `count`.
    pub(crate) fn listing_among(
        &self,
        id: PutId,
        age: Duration,
        count: impl Fn(u64) -> bool,
    ) -> Option<u64> {
        self.find_recent(age, |record| {
            Some(record.place_of_put(id)?.slot).filter(|slot| count(*slot))
        })
    }

    /// The last slot that is known to be too old for [`Self::recent_listing`] with this `age`.
    pub(crate) fn last_older_than(&self, age: Duration) -> Option<u64> {
        let old = self.head().and_then(|(_, latest, _)| {
            let recent = &self.ledger.catalogue.borrow().recent;
            Some(recent.values().rfind(|record| latest.since(record.start) >= age)?.slot())
        });
        old.max(self.ledger.expired())
    }

    /// The first and last slot of each run up to `last` that [`Self::recent_listing`] cannot search.
    pub(crate) fn unseen_runs(&self, last: u64, age: Duration) -> Vec<(u64, u64)> {
        let first =
            self.ledger.known_origin().max(self.ledger.expired().map_or(0, |slot| slot + 1));
        let (catalogue, age) =
            (self.ledger.catalogue.borrow(), age.min(self.ledger.timing().custody()));
        let latest = catalogue.recent.values().next_back().map_or(Time(0), |record| record.start);
        let (mut runs, mut next) = (Vec::new(), Some(last).filter(|last| *last >= first));
        for record in catalogue.recent.values().rev() {
            let Some(end) = next else { break };
            if record.slot() < end {
                runs.push((first.max(record.slot() + 1), end));
            }
            let before = record.settles.start().checked_sub(1).map(|before| before.min(end));
            next = before.filter(|before| *before >= first && latest.since(record.start) < age);
        }
        runs.extend(next.map(|end| (first, end)));
        runs
    }

    /// The slot of the ledger's latest record, its start, and when it was taken in.
    pub(crate) fn head(&self) -> Option<(u64, Time, Instant)> {
        let catalogue = self.ledger.catalogue.borrow();
        let record = catalogue.recent.values().next_back()?;
        Some((record.slot(), record.start, catalogue.grown))
    }

    /// Reads the start of the latest blob from its custodians, if that is later than the slot `after`.
    /// Gives its slot, and whether the read took less than a slot.
    pub(crate) async fn probe_read(&self, after: Option<u64>) -> Option<(u64, bool)> {
        let record = self
            .ledger
            .catalogue
            .borrow()
            .recent
            .values()
            .rfind(|record| record.blob.is_some())
            .cloned();
        let record = record.filter(|record| Some(record.slot()) > after)?;
        self.ledger.decision(record.slot())?;
        let read = self.ledger.read_blob(ReadClass::Put, &record, 0..1);
        Some((record.slot(), matches!(timeout(self.ledger.timing().slot(), read).await, Ok(Ok(_)))))
    }

    /// Ends when the ledger has changed since this call.
    pub(crate) fn ledger_changes(&self) -> impl Future<Output = ()> + use<> {
        let mut catalogue = self.ledger.catalogue.subscribe();
        async move { catalogue.changed().await.expect("the ledger is a sender") }
    }

    /// Whether the custody of `slot` is over, so that no put can be confirmed from it.
    pub(crate) fn has_expired(&self, slot: u64) -> bool {
        Some(slot) <= self.ledger.expired()
    }

    /// The slot from which the archive has the payload with `digest`.
    pub(crate) async fn archived_slot(&self, digest: Digest) -> Result<Option<u64>, ArchiveError> {
        let archive = &self.ledger.archive;
        archive.if_there(|| archive.slot_of(digest)).await
    }

    /// The slot from which a put of `digest` was confirmed. An object that is damaged or unreadable
    /// is an error, since it shows that there may be one.
    pub(crate) async fn confirmed_slot(&self, digest: Digest) -> Result<Option<u64>, ArchiveError> {
        let archive = &self.ledger.archive;
        match archive.insist(|| archive.slot_of(digest)).await {
            Err(ArchiveError::Missing) => Ok(None),
            slot => slot.map(Some),
        }
    }

    /// That slot and its start, if it is in custody and lists the payload in the namespace of `id`.
    pub(crate) async fn archived_listing(
        &self,
        id: PutId,
    ) -> Result<Option<(u64, Time)>, ArchiveError> {
        let (archive, slot) = (&self.ledger.archive, self.confirmed_slot(id.digest).await?);
        let Some(slot) = slot.filter(|slot| !self.has_expired(*slot)) else { return Ok(None) };
        let record = archive.insist(|| archive.record(slot)).await?;
        Ok(record.place_of_put(id).map(|_| (slot, record.start)))
    }

    /// Tells for each of `slots` whether a put was confirmed in it, which is `known` of some. Each
    /// answer's range ends with its slot, and has the numbers that the chain skipped just before.
    pub async fn find_puts(
        &self,
        slots: &[u64],
        known: &BTreeSet<u64>,
    ) -> Result<Vec<(RangeInclusive<u64>, bool)>, ArchiveError> {
        // A restored archive gets its receipts back from the notes only one slot at a time.
        let mut known =
            BTreeSet::from_iter(slots.iter().copied().filter(|slot| known.contains(slot)));
        for &slot in slots {
            let noted = self.receipts.noted(slot).await.map_err(|_| ArchiveError::Unreachable)?;
            known.extend(noted.iter().any(|receipt| receipt.digest().is_some()).then_some(slot));
        }
        self.ledger.find_puts(slots, &known).await
    }

    /// Whether a put in progress has read `id` from the custodians of `slot`, and so waits only for the archive.
    pub(crate) fn has_read(&self, slot: u64, id: PutId) -> bool {
        let blob = self.notes().open.get(&slot).and_then(Weak::upgrade);
        blob.is_some_and(|blob| blob.has_read(id))
    }

    /// Whether the ledger shows that the chain did not accept the blob of `place`. A lost record shows nothing.
    pub(crate) async fn refutes(&self, place: &Place) -> Result<bool, ArchiveError> {
        let recent = self.ledger.catalogue.borrow().settling(place.slot..=place.slot).cloned();
        let record = match recent {
            Some(record) => Some(record),
            None => self.ledger.archived(place.slot, true).await?.map(Arc::new),
        };
        Ok(record.is_some_and(|record| {
            record.blob.as_ref().is_none_or(|blob| blob.header != place.header)
        }))
    }

    /// Whether the archive has the bytes at `place`, and a receipt for them as the payload with `digest`.
    pub(crate) async fn holds(&self, place: &Place, digest: Digest) -> Result<bool, ArchiveError> {
        let (archive, slot) = (&self.ledger.archive, place.slot);
        let record = archive.if_there(|| archive.record(slot)).await?;
        let Some(listing) = record.and_then(|record| record.blob) else { return Ok(false) };
        for number in listing.segments_of(&place.bytes()) {
            if archive.if_there(|| archive.segment(slot, &listing, number)).await?.is_none() {
                return Ok(false);
            }
        }
        archive.has_receipt(slot, Receipt::Payload(digest)).await
    }
}
