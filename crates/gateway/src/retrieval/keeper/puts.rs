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
use crate::retrieval::record::Record;

/// The ledger's record of one slot, as puts see it.
#[derive(Clone, Debug)]
pub(crate) struct SlotRecord(Arc<Record>);

impl SlotRecord {
    pub fn slot(&self) -> u64 {
        self.0.slot()
    }

    /// The first number that it settles. The chain skipped those before its slot.
    pub fn first_slot(&self) -> u64 {
        *self.0.settles.start()
    }

    pub fn start(&self) -> Time {
        self.0.start
    }

    /// Where its blob lists `id`.
    pub fn place_of(&self, id: PutId) -> Option<Place> {
        self.0.place_of_put(id)
    }

    /// Whether it is the very same record as `other`.
    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Keeper {
    /// The records of the last hour, oldest first.
    pub(crate) fn recent_records(&self) -> Vec<SlotRecord> {
        self.ledger.catalogue.borrow().recent.values().cloned().map(SlotRecord).collect()
    }

    /// The record that settles `slot`, however old, if the ledger has a sound one.
    pub(crate) async fn record_of(&self, slot: u64) -> Result<Option<SlotRecord>, ArchiveError> {
        let recent = self.ledger.catalogue.borrow().settling(slot..=slot).cloned();
        Ok(match recent {
            Some(record) => Some(SlotRecord(record)),
            None => self.ledger.archived(slot, true).await?.map(Arc::new).map(SlotRecord),
        })
    }

    /// The first slot from `first_slot` on whose table lists `id`, and its start, among those that
    /// started within `age` of the latest.
    pub(crate) fn recent_listing(
        &self,
        id: PutId,
        age: Duration,
        first_slot: u64,
    ) -> Option<(u64, Time)> {
        self.find_recent(age, |record| {
            record.place_of_put(id).filter(|place| place.slot >= first_slot)?;
            Some((record.slot(), record.start))
        })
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
    pub(super) fn has_expired(&self, slot: u64) -> bool {
        Some(slot) <= self.ledger.expired()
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

    /// Whether a put can still be [confirmed](Self::confirm) from `slot`.
    pub(crate) fn is_in_custody(&self, slot: u64) -> bool {
        let first = self.ledger.catalogue.borrow().recent.keys().next().copied();
        first.is_some_and(|first| first <= slot) && !self.is_past_confirming(slot)
    }

    /// Whether a put of `digest` was confirmed from `slot`, by its receipt in the archive or in the notes.
    pub(crate) async fn was_confirmed(
        &self,
        slot: u64,
        digest: Digest,
    ) -> Result<bool, ArchiveError> {
        let receipt = Receipt::Payload(digest);
        Ok(self.ledger.archive.has_receipt(slot, receipt).await?
            || self.receipts.of(slot).await.contains(&receipt))
    }

    /// The latest copy of `id` from which a gateway on this archive has confirmed a put, and the start
    /// of its slot. A slot that has lost its record is an error, since it may be that one.
    pub(crate) async fn confirmed_copy(
        &self,
        id: PutId,
    ) -> Result<Option<(Place, Time)>, ArchiveError> {
        let copy_in = async |slot: u64| {
            if !self.was_confirmed(slot, id.digest).await? {
                return Ok(None);
            }
            let record = self.record_of(slot).await?.ok_or(ArchiveError::Missing)?;
            Ok::<_, ArchiveError>(record.place_of(id).map(|place| (place, record.start())))
        };
        let pointer = self.confirmed_slot(id.digest).await?;
        let recent =
            self.recent_records().into_iter().filter(|record| record.place_of(id).is_some());
        let slots = BTreeSet::from_iter(recent.map(|record| record.slot()).chain(pointer));
        for slot in slots.into_iter().rev() {
            if let Some(copy) = copy_in(slot).await? {
                return Ok(Some(copy));
            }
        }
        // The pointer leads to a put of the same bytes into another namespace, if to any.
        if pointer.is_some() {
            for slot in self.ledger.archive.earlier_slots_of(id.digest).await?.into_iter().rev() {
                if let Some(copy) = copy_in(slot).await? {
                    return Ok(Some(copy));
                }
            }
        }
        Ok(None)
    }

    /// Has the archive owe the payload with `digest` in an old `slot`, whose bytes the caller has just got and checked.
    pub(crate) async fn adopt(&self, slot: u64, digest: Digest) -> Result<(), ArchiveError> {
        let archive = &self.ledger.archive;
        archive.keep_earlier_slot(digest, slot).await?;
        archive.put_slot_of(digest, slot).await?;
        archive.return_receipt(slot, Receipt::Payload(digest)).await
    }

    /// Writes the receipt of a put that was confirmed at `place` again, if the archive has lost it.
    pub(crate) async fn keep_receipt(
        &self,
        place: &Place,
        digest: Digest,
    ) -> Result<(), ArchiveError> {
        let (archive, slot, receipt) = (&self.ledger.archive, place.slot, Receipt::Payload(digest));
        // One that has been reported, and is gone, has been given up.
        if archive.has_receipt(slot, receipt).await?
            || archive.reported(slot).await?.contains(&receipt)
        {
            return Ok(());
        }
        // The put may rest on a false record that has been removed. Its receipt would put the true one in doubt.
        let listing = self.record_of(slot).await?.and_then(|record| record.0.blob.clone());
        if listing.is_some_and(|listing| listing.header == place.header) {
            archive.return_receipt(slot, receipt).await?;
        }
        Ok(())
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
        Ok(self.record_of(place.slot).await?.is_some_and(|SlotRecord(record)| {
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
