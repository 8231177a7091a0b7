//! Finding the archive's own puts in the last hour's blobs, at every start.
//!
//! The archive and `data_dir` may both have gone back, and then nothing on this host shows it. So no
//! start asks whether they have. Each copies whatever the blobs from before it list in the archive's
//! [own namespaces](crate::retrieval::own) and in those of its puts, unless a receipt covers that.
//!
//! Anybody can put into a namespace. Later blobs are therefore left alone, which bounds what a
//! stranger can have archived by an hour of blobs for each start.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use larkspur_rollup::commitment::Place;
use larkspur_rollup::namespace::{Namespace, PutId};
use larkspur_wire::Time;
use tokio::time::sleep;

use super::{Keeper, PAUSE};
use crate::retrieval::archive::{ArchiveError, Receipt};
use crate::retrieval::custodians::ReadClass;
use crate::retrieval::own::{has_room_for_marker, namespace_of};
use crate::retrieval::record::Record;

/// How far the search has got.
#[derive(Default)]
pub(super) struct Recovery {
    namespaces: BTreeSet<Namespace>,
    /// The slots that began before this are searched. It is not known until the chain is.
    until: Option<Time>,
    /// The slots whose table has been searched for all of those.
    searched: BTreeSet<u64>,
    /// The slots that lack something, which is yet to be copied.
    pub lacking: BTreeMap<u64, Lacking>,
}

/// What is to be copied of one blob.
#[derive(Clone)]
pub(super) struct Lacking {
    record: Arc<Record>,
    receipts: BTreeSet<Receipt>,
    failures: u32,
}

impl Keeper {
    /// Has the blobs from before this start searched for `namespaces` too.
    pub fn recover_in(&self, namespaces: impl IntoIterator<Item = Namespace>) {
        let recovery = &mut self.notes().recovery;
        for namespace in namespaces {
            if recovery.namespaces.insert(namespace) {
                recovery.searched.clear();
            }
        }
    }

    /// Whether a blob lists `id` that has yet to be searched or copied.
    pub(crate) fn is_recovering(&self, id: PutId) -> bool {
        let records = self.recent_records();
        let listing = Vec::from_iter(records.iter().filter(|record| record.place_of(id).is_some()));
        let Recovery { until, searched, lacking, .. } = &self.notes().recovery;
        listing.iter().any(|record| {
            let is_due = until.is_none_or(|until| record.start() < until);
            lacking.contains_key(&record.slot()) || (is_due && !searched.contains(&record.slot()))
        })
    }

    /// The places at which `id` is listed, truly or not, and is archived with its whole namespace or blob.
    pub(crate) async fn recovered_places(&self, id: PutId) -> Result<Vec<Place>, ArchiveError> {
        let recent = self.recent_records().into_iter().filter_map(|record| record.place_of(id));
        let pointer = self.confirmed_slot(id.digest).await?;
        let namespaces = match id.namespace {
            Some(namespace) => [namespace].into(),
            None => self.notes().recovery.namespaces.clone(),
        };
        let mut places = Vec::new();
        for slot in BTreeSet::from_iter(recent.map(|place| place.slot).chain(pointer)) {
            let Some(record) = self.record_of(slot).await? else { continue };
            let Some(place) = record.place_of(id) else { continue };
            let own = namespaces.iter().copied().filter(|namespace| {
                record.place_of(PutId { namespace: Some(*namespace), ..id }).is_some()
            });
            let noted = self.receipts.of(slot).await;
            for receipt in Vec::from_iter(own.map(Receipt::Namespace).chain([Receipt::All])) {
                if noted.contains(&receipt)
                    || self.ledger.archive.has_receipt(slot, receipt).await?
                {
                    places.push(place);
                    break;
                }
            }
        }
        Ok(places)
    }

    /// Searches each blob from before this start as its record comes, until it is dropped.
    pub(super) async fn recover(&self) {
        let (started, slot) = ((self.clock)(), self.ledger.timing().slot());
        let state = &self.ledger.state;
        let joined = state.wait_for(|told| Some(told.schedule.slots.values().next_back()?.start));
        // This machine's clock may be behind, and so may its client.
        let until = started.max(joined.await) + slot;
        self.notes().recovery.until = Some(until);
        self.recover_in([namespace_of(self.ledger.own().await.identity)]);
        let recall_identities = async {
            loop {
                match self.ledger.archive.identities().await {
                    Ok(identities) => {
                        break self.recover_in(identities.into_iter().map(namespace_of));
                    }
                    Err(_) => sleep(slot).await,
                }
            }
        };
        let search = async {
            loop {
                self.search_before(until).await;
                if !self.copy_next().await {
                    sleep(PAUSE).await;
                }
            }
        };
        tokio::join!(biased; recall_identities, search);
    }

    /// Finds what is lacking of each slot that began before `until`. That comes before any copying, so
    /// that a slot whose hour ends first is reported.
    async fn search_before(&self, until: Time) {
        let mut records = Vec::from_iter(self.ledger.catalogue.borrow().recent.values().cloned());
        let searched = self.notes().recovery.searched.clone();
        records.retain(|record| record.start < until && !searched.contains(&record.slot()));
        records.retain(|record| self.ledger.decision(record.slot()).is_some());
        for record in records {
            let (slot, namespaces) = (record.slot(), self.notes().recovery.namespaces.clone());
            let Ok(receipts) = self.search(&record, &namespaces).await else { return };
            let recovery = &mut self.notes().recovery;
            if !receipts.is_empty() {
                recovery.lacking.insert(slot, Lacking { record, receipts, failures: 0 });
            }
            recovery.searched.extend((recovery.namespaces == namespaces).then_some(slot));
        }
    }

    /// Copies what is lacking of the slot whose turn it is, and tells whether it did.
    async fn copy_next(&self) -> bool {
        let expired = self.ledger.expired();
        let waiting = {
            let notes = &mut *self.notes();
            for (slot, _) in notes.recovery.lacking.extract_if(.., |slot, _| Some(*slot) <= expired)
            {
                tracing::error!(slot, "a slot's hour has ended, and its payloads are not archived");
                notes.missed += 1;
            }
            notes.recovery.lacking.clone()
        };
        let next = waiting
            .into_iter()
            .min_by_key(|(slot, lacking)| (lacking.failures, self.turn_of(*slot)));
        let Some((slot, Lacking { record, receipts, .. })) = next else { return false };
        let copy = async {
            // Reading a blob that cannot be written would only load the custodians.
            self.ledger.archive.probe().await?;
            self.open(&record, ReadClass::Background).keep(&receipts).await
        };
        if Box::pin(copy).await.is_err() {
            self.notes().recovery.lacking.entry(slot).and_modify(|lacking| lacking.failures += 1);
            return false;
        }
        self.receipts.add(slot, receipts).in_background();
        self.notes().recovery.lacking.remove(&slot);
        tracing::info!(
            slot,
            "payloads in this archive's namespaces had no receipt, and are archived"
        );
        true
    }

    /// The receipts that would cover what the blob of `record` lists in `namespaces`, as far as the
    /// archive does not owe that already.
    async fn search(
        &self,
        record: &Record,
        namespaces: &BTreeSet<Namespace>,
    ) -> Result<BTreeSet<Receipt>, ArchiveError> {
        let (archive, slot) = (&self.ledger.archive, record.slot());
        let Some(listing) = &record.blob else { return Ok(BTreeSet::new()) };
        let in_namespace = |namespace: &Namespace| {
            (Receipt::Namespace(*namespace), listing.table.digests_in(*namespace))
        };
        let mut listed = Vec::from_iter(namespaces.iter().map(in_namespace));
        // No table says whose payload it is that fills a blob.
        let mut entries = listing.table.entries();
        let whole = entries
            .find(|(_, bytes)| !has_room_for_marker(archive.network.capacity(), bytes.len()));
        listed.extend(whole.map(|(digest, _)| (Receipt::All, vec![digest])));
        listed.retain(|(_, digests)| !digests.is_empty());
        if listed.is_empty() {
            return Ok(BTreeSet::new());
        }
        // The rounds look after all that is wanted, or that has a receipt in either place.
        let mut owed = &self.receipts.of(slot).await | &self.wanted.receipts;
        match archive.receipts(slot).await {
            Ok(stored) => owed.extend(stored),
            // A store that only lists nothing can still take the payloads.
            Err(_) => archive.probe().await?,
        }
        listed.retain(|(receipt, digests)| {
            !owed.contains(receipt)
                && !owed.contains(&Receipt::All)
                && !digests.iter().all(|digest| owed.contains(&Receipt::Payload(*digest)))
        });
        Ok(listed.into_iter().map(|(receipt, _)| receipt).collect())
    }
}
