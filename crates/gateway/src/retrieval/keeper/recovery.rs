//! Finding the archive's own puts in the last hour's blobs, at every start.
//!
//! The archive and `data_dir` may both have gone back, and then nothing on this host shows it. So no
//! start asks whether they have. Each copies whatever the blobs from before it list in the archive's
//! [own namespaces](crate::retrieval::own) and in those of its puts, unless a receipt covers that.
//!
//! Anybody can put into a namespace. Later blobs are therefore left alone, which bounds what a
//! stranger can have archived by an hour of blobs for each start.

use std::collections::BTreeSet;
use std::sync::Arc;

use larkspur_rollup::namespace::Namespace;
use larkspur_wire::Time;
use tokio::time::sleep;

use super::{Keeper, PAUSE};
use crate::retrieval::archive::Receipt;
use crate::retrieval::blob::CopyError;
use crate::retrieval::custodians::ReadClass;
use crate::retrieval::own::{has_room_for_marker, namespace_of};
use crate::retrieval::record::Record;

/// How far the search has got.
#[derive(Default)]
pub(super) struct Recovery {
    namespaces: BTreeSet<Namespace>,
    /// The slots that lack nothing in those namespaces.
    searched: BTreeSet<u64>,
    /// The slots that lack something, which is yet to be copied.
    pub lacking: BTreeSet<u64>,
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

    /// Searches each blob from before this start as its record comes, until it is dropped.
    pub(super) async fn recover(&self) {
        let (started, slot) = ((self.clock)(), self.ledger.timing().slot());
        let state = &self.ledger.state;
        let joined = state.wait_for(|told| Some(told.schedule.slots.values().next_back()?.start));
        // This machine's clock may be behind, and so may its client.
        let until = started.max(joined.await) + slot;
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
                sleep(PAUSE).await;
            }
        };
        tokio::join!(biased; recall_identities, search);
    }

    /// Tries once to copy what is lacking of each slot that began before `until`.
    async fn search_before(&self, until: Time) {
        let mut records = Vec::from_iter(self.ledger.catalogue.borrow().recent.values().cloned());
        let searched = self.notes().recovery.searched.clone();
        records.retain(|record| record.start < until && !searched.contains(&record.slot()));
        records.retain(|record| self.ledger.decision(record.slot()).is_some());
        records.sort_by_cached_key(|record| self.turn_of(record.slot()));
        for record in records {
            let namespaces = self.notes().recovery.namespaces.clone();
            if self.search(&record, &namespaces).await.is_ok() {
                let recovery = &mut self.notes().recovery;
                recovery.lacking.remove(&record.slot());
                recovery
                    .searched
                    .extend((recovery.namespaces == namespaces).then(|| record.slot()));
            }
        }
        let (expired, notes) = (self.ledger.expired(), &mut *self.notes());
        for slot in notes.recovery.lacking.extract_if(.., |slot| Some(*slot) <= expired) {
            tracing::error!(slot, "a slot's hour has ended, and its payloads are not archived");
            notes.missed += 1;
        }
    }

    /// Copies what the blob of `record` lists in `namespaces`, unless the archive owes that already.
    async fn search(
        &self,
        record: &Arc<Record>,
        namespaces: &BTreeSet<Namespace>,
    ) -> Result<(), CopyError> {
        let (archive, slot) = (&self.ledger.archive, record.slot());
        let Some(listing) = &record.blob else { return Ok(()) };
        let in_namespace = |namespace: &Namespace| {
            (Receipt::Namespace(*namespace), listing.digests_in(*namespace))
        };
        let mut listed = Vec::from_iter(namespaces.iter().map(in_namespace));
        // No table says whose payload it is that fills a blob.
        let mut entries = listing.table.entries();
        let whole =
            entries.find(|(_, bytes)| !has_room_for_marker(archive.network.side, bytes.len()));
        listed.extend(whole.map(|(digest, _)| (Receipt::All, vec![digest])));
        listed.retain(|(_, digests)| !digests.is_empty());
        if listed.is_empty() {
            return Ok(());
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
                && !digests.iter().all(|digest| owed.contains(&Receipt::Payload(*digest)))
        });
        if listed.is_empty() || owed.contains(&Receipt::All) {
            return Ok(());
        }
        let lacking = BTreeSet::from_iter(listed.into_iter().map(|(receipt, _)| receipt));
        self.notes().recovery.lacking.insert(slot);
        // Reading a blob that cannot be written would only load the custodians.
        archive.probe().await?;
        Box::pin(self.open(record, ReadClass::Background).keep(&lacking)).await?;
        self.receipts.add(slot, lacking).in_background();
        tracing::info!(
            slot,
            "payloads in this archive's namespaces had no receipt, and are archived"
        );
        Ok(())
    }
}
