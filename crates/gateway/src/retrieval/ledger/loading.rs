//! Reading into the catalogue what the archive has of the ledger, whichever gateway wrote it.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use larkspur_rollup::bundle::Digest;
use larkspur_wire::HeaderId;
use tokio::time::sleep;

use super::{Ledger, pause};
use crate::retrieval::archive::ArchiveError;
use crate::retrieval::index::Volume;
use crate::retrieval::record::Record;
use larkspur_objects::lane::REQUESTS_MAX;

/// What an inventory has in place of a header: for a record with no blob, and if it may be either of two.
const NO_BLOB: HeaderId = HeaderId([0; 32]);
const UNSURE: HeaderId = HeaderId([0xff; 32]);

impl Ledger {
    /// Keeps filling the catalogue's gaps from the archive, and sealing the volumes that are whole.
    pub(in crate::retrieval) async fn load(&self) {
        let (mut failures, mut tried_ends, mut tried_volumes) =
            (0, BTreeSet::new(), BTreeSet::new());
        loop {
            let gaps = self.gaps();
            if !gaps.is_empty()
                && let Ok(origin) = self.archive.origin().await
            {
                self.catalogue.send_if_modified(|it| it.origin.replace(origin) != Some(origin));
            }
            for gap in self.gaps() {
                self.fill(&gap, !tried_ends.contains(gap.end()), &mut tried_volumes).await;
            }
            tried_ends = gaps.iter().map(|gap| *gap.end()).collect();
            let sealable = self.catalogue.borrow().sealable();
            if let Some((number, records)) = sealable
                && let Ok(volume) =
                    Volume::seal(&self.archive, number, records, tried_volumes.contains(&number))
                        .await
            {
                tried_volumes.insert(number);
                self.catalogue.send_modify(|catalogue| catalogue.add_sealed(volume));
            } else if self.gaps() == gaps {
                sleep(pause(if gaps.is_empty() { 1 } else { failures })).await;
                failures += 1;
                continue;
            }
            failures = 0;
        }
    }

    /// Tells the index that `record` is about to be written, in case its volume has been sealed.
    pub(super) async fn note_if_late(&self, record: &Record) -> Result<(), ArchiveError> {
        let slot = record.slot();
        let [number, next] =
            [slot, slot + 1].map(|slot| self.catalogue.borrow().index.volume_of(slot));
        // Puts wait for the latest slot, whose volume has slots to come.
        if number == next && self.latest_decided() == Some(slot) {
            return Ok(());
        }
        // Each late slot costs every search a read, and as a rule a lost record comes back as it was.
        if let Ok(volume) = Volume::load(&self.archive, number, 0).await
            && volume.has_keys_of(&self.archive, record).await == Ok(true)
        {
            return Ok(());
        }
        Volume::note_late(&self.archive, number, slot).await
    }

    /// Has all that `record` lists lead to its slot, if the inventory shows that the slot has had another
    /// record. Running gateways may have that one in the part of their index that is in memory.
    pub(in crate::retrieval) async fn point_to_if_replacing(
        &self,
        record: &Record,
    ) -> Result<(), ArchiveError> {
        let (Some(listing), slot) = (&record.blob, record.slot()) else { return Ok(()) };
        match self.archive.insist(|| self.archive.inventory(slot)).await {
            Ok((header, _)) if header != listing.header => {
                let digests = listing.table.entries().filter(|(_, bytes)| !bytes.is_empty());
                self.point_to(slot, digests.map(|(digest, _)| digest).collect()).await
            }
            Err(error @ ArchiveError::Unreachable) => Err(error),
            _ => Ok(()),
        }
    }

    /// Has each of `digests` lead to `slot`, unless it leads somewhere. No gateway denies it then.
    pub(in crate::retrieval) async fn point_to(
        &self,
        slot: u64,
        digests: Vec<Digest>,
    ) -> Result<(), ArchiveError> {
        let point =
            async |digest| match self.if_sound(true, || self.archive.slot_of(digest)).await? {
                Some(_) => Ok(()),
                None => self.archive.put_slot_of(digest, slot).await,
            };
        stream::iter(digests).map(point).buffered(8).try_collect().await
    }

    /// Notes in the inventory that `record` is about to be written, so that whoever replaces it can tell.
    pub(super) async fn note_header(&self, record: &Record) -> Result<(), ArchiveError> {
        let header = record.blob.as_ref().map_or(NO_BLOB, |blob| blob.header);
        match self.archive.begin_inventory(record.slot(), header).await {
            Ok(false) => {
                self.point_to_if_replacing(record).await?;
                self.archive.put_inventory(record.slot(), UNSURE, 0).await
            }
            Err(ArchiveError::Unreadable) => {
                self.archive.put_inventory(record.slot(), header, 0).await
            }
            begun => begun.map(drop),
        }
    }

    /// Notes in the inventory that the record of `slot` has no blob, unless that is done.
    pub(in crate::retrieval) async fn note_vacant(&self, slot: u64) -> Result<(), ArchiveError> {
        match self.archive.inventory(slot).await {
            Ok((NO_BLOB, _)) => Ok(()),
            _ => self.archive.put_inventory(slot, NO_BLOB, 0).await,
        }
    }

    /// Makes sure that the index leads to `record`, which has just been read from the archive.
    pub(in crate::retrieval) async fn keep_indexed(
        &self,
        record: &Arc<Record>,
    ) -> Result<(), ArchiveError> {
        let number = self.catalogue.borrow().index.volume_of(record.slot());
        let sealed = self.catalogue.borrow().index.sealed.get(&number).cloned();
        let listed = record.blob.as_ref().and_then(|blob| blob.table.entries().next());
        match (sealed, listed) {
            (_, None) => {}
            (None, Some(_)) => self.catalogue.send_modify(|catalogue| catalogue.index.add(record)),
            (Some(volume), Some((digest, _))) => {
                let slots = volume.search(&self.archive, digest).await;
                if slots.is_ok_and(|slots| !slots.contains(&record.slot())) {
                    Volume::note_late(&self.archive, number, record.slot()).await?;
                }
            }
        }
        Ok(())
    }

    /// Has a sealed volume made anew from the records, if `error` shows that it is damaged.
    pub(in crate::retrieval) fn rebuild(&self, volume: u64, error: ArchiveError) {
        if error != ArchiveError::Unreachable {
            tracing::warn!(volume, %error, "a page of the index is being rebuilt");
            self.catalogue.send_modify(|catalogue| catalogue.unseal(volume));
        }
    }

    /// Reads the end of `gap`, which is a slot that the record after it names. A gap that cannot be
    /// filled is asked for again and again, and so only a new one is read in bulk.
    ///
    /// Each sealed volume is used once. If its slots are a gap again, it has been found damaged.
    async fn fill(&self, gap: &RangeInclusive<u64>, is_new: bool, used: &mut BTreeSet<u64>) {
        let number = self.catalogue.borrow().index.volume_of(*gap.end());
        if !used.contains(&number)
            && let Ok(revision) = self.archive.revision().await
            && let Ok(volume) = Volume::load(&self.archive, number, revision).await
        {
            used.insert(number);
            return self.catalogue.send_modify(|catalogue| catalogue.add_sealed(volume));
        }
        let slots = gap.clone().rev().take(if is_new { REQUESTS_MAX } else { 1 });
        let records = join_all(slots.map(|slot| self.archive.record(slot))).await;
        self.catalogue.send_if_modified(|catalogue| {
            records.into_iter().flatten().map(|record| catalogue.add(Arc::new(record))).count() > 0
        });
    }
}
