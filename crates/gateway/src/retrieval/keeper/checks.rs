//! Checking one slot: reading back all that the archive owes for it, and mending that.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use super::{Keeper, Trouble};
use crate::retrieval::archive::{ArchiveError, Receipt};
use crate::retrieval::blob::{Blob, CopyError};
use crate::retrieval::custodians::ReadClass;
use crate::retrieval::record::Record;
use crate::retrieval::wanted::Wanted;

/// How fast a round reads. An hour of full blobs then takes about 15 minutes.
const CHECKED_BYTES_PER_S: f64 = (16 << 20) as f64;

impl Keeper {
    /// Checks `slot`, notes what came of it, and gives its record if all is well.
    pub(super) async fn check(&self, slot: u64) -> Option<Arc<Record>> {
        let is_mendable = self.ledger.decision(slot).is_some();
        if !is_mendable && self.ledger.recall_identity().await.is_err() {
            return None;
        }
        let (mut trouble, was_past_custody) = (Trouble::Damaged, self.ledger.is_past_custody(slot));
        let wanted = if is_mendable { self.wanted.clone() } else { Wanted::default() };
        let outcome = self.restore(slot, &wanted, &mut trouble).await;
        let mark = format!("damaged/{slot}");
        match &outcome {
            Err(CopyError::Archive(ArchiveError::Unreachable)) if trouble != Trouble::Uncopied => {}
            Err(error) => {
                let before = self.notes().troubles.insert(slot, trouble);
                if before != Some(trouble) && trouble == Trouble::Damaged {
                    tracing::info!(slot, %error, "the archive is damaged, and mending has begun");
                    self.ledger.notebook.append(mark, String::new()).in_background();
                }
                if was_past_custody && self.notes().lost.insert(slot) {
                    tracing::error!(slot, %error, "the archive is damaged, and cannot be mended");
                }
                // The archive's receipts now show the loss, and an operator may give it up there.
                if Some(slot) <= self.ledger.expired() && !self.ledger.archive.is_unlistable() {
                    _ = self.ledger.archive.set_reported(slot, true).await;
                }
            }
            Ok(_) => {
                self.set_doubted(slot, false);
                self.notes().lost.remove(&slot);
                let before = self.notes().troubles.remove(&slot);
                if before.is_some_and(|it| it != Trouble::Suspect) {
                    self.ledger.notebook.remove(mark).in_background();
                }
                if before == Some(Trouble::Damaged) {
                    _ = self.ledger.archive.set_reported(slot, false).await;
                }
            }
        }
        outcome.ok().flatten()
    }

    /// Makes the archive hold all that it owes for `slot`, and all that is `wanted`.
    /// It sets `trouble` to what a failure would mean.
    async fn restore(
        &self,
        slot: u64,
        wanted: &Wanted,
        trouble: &mut Trouble,
    ) -> Result<Option<Arc<Record>>, CopyError> {
        let (archive, wants_all) = (&self.ledger.archive, !wanted.receipts.is_empty());
        // Ours are copied first, so that a put which is confirmed meanwhile does not look lost.
        let mut owed = self.receipts.of(slot).await;
        let stored = match archive.receipts(slot).await {
            // What this gateway knows to be owed is mended even if the store lists nothing.
            Err(_) if !archive.is_failing() && (wants_all || !owed.is_empty()) => owed.clone(),
            stored => stored?,
        };
        // A restore takes the mark away with the receipts. An operator who gives the slot up leaves it.
        if !owed.is_subset(&stored)
            && (&owed - &stored).is_subset(&archive.reported(slot).await?)
            && self.receipts.forget(slot).await.is_ok()
        {
            owed.clear();
        }
        // The archive gets these back even if their payloads are gone, so that all can see the loss.
        for receipt in owed.difference(&stored) {
            archive.return_receipt(slot, *receipt).await?;
        }
        let had_lost_receipts = !owed.is_subset(&stored);
        if self.ledger.decision(slot).is_some() {
            self.receipts.add(slot, &stored - &owed).in_background();
        }
        owed.extend(&stored);
        let record = self.restore_record(slot, &owed).await;
        if record.as_ref().is_err_and(|error| *error != ArchiveError::Unreachable) {
            self.ledger
                .point_to(slot, owed.iter().filter_map(|receipt| receipt.digest()).collect())
                .await?;
        }
        let Some(record) = record? else { return Ok(None) };
        // Nothing depends on that which a full store should hold up.
        _ = archive.note_skips(&record).await;
        let Some(listing) = &record.blob else {
            _ = self.ledger.note_vacant(slot).await;
            return Ok(Some(record));
        };
        // Evidence from a source needs the decision, and a table may need the bytes. The next check has both.
        let facts = self.restore_facts(&record, listing, !owed.is_empty()).await;
        let blob = Blob::new(self.ledger.clone(), record.clone(), ReadClass::Background);
        let bytes = blob.restore(&owed).await;
        if bytes.is_ok() && (blob.has_mended() || had_lost_receipts) {
            self.note_mended(slot);
        }
        if wants_all && !wanted.is_covered_by(&owed) {
            // A confirmed put that is lost is damage, even in a slot that has yet to be copied whole.
            if matches!(bytes, Ok(_) | Err(CopyError::Archive(ArchiveError::Unreachable))) {
                *trouble = Trouble::Uncopied;
            }
            // Reading a blob that cannot be written would only load the custodians.
            archive.probe().await?;
            blob.keep(&wanted.receipts).await?;
            if std::mem::replace(trouble, Trouble::Damaged) == Trouble::Damaged {
                self.note_mended(slot);
            }
            self.receipts.add(slot, wanted.receipts.clone()).in_background();
        } else {
            let bytes = bytes?;
            drop(blob);
            sleep(Duration::from_secs_f64(bytes as f64 / CHECKED_BYTES_PER_S)).await;
        }
        self.ledger.keep_indexed(&record).await?;
        facts.map(|()| Some(record))
    }

    /// The record of `slot`, which is written again if need be, or `None` if it never had one.
    async fn restore_record(
        &self,
        slot: u64,
        owed: &BTreeSet<Receipt>,
    ) -> Result<Option<Arc<Record>>, ArchiveError> {
        let (archive, has_receipts) = (&self.ledger.archive, !owed.is_empty());
        let lists_all = |record: &Record| {
            owed.iter()
                .filter_map(|receipt| receipt.digest())
                .all(|digest| record.place_of(digest).is_some())
        };
        let is_told =
            |record: &Record| self.ledger.decision(slot).is_some_and(|told| record.is_of(&told));
        let (known, is_settled) = {
            let catalogue = self.ledger.catalogue.borrow();
            (catalogue.recent.get(&slot).cloned(), catalogue.is_settled(slot))
        };
        match (archive.insist(|| archive.record(slot)).await, known) {
            // Puts were confirmed by the known one, so the other has taken its place since.
            (Ok(record), Some(known))
                if !lists_all(&record) && lists_all(&known) && is_told(&known) =>
            {
                self.ledger.reinstate(&known).await?;
                self.note_mended(slot);
                Ok(Some(known))
            }
            (Ok(record), known) => {
                let is_replaced = known.is_some_and(|known| record != *known);
                if !is_replaced && lists_all(&record) {
                    self.set_doubted(slot, false);
                    return Ok(Some(Arc::new(record)));
                }
                // If it is of another blob than the puts were, it may deny others' payloads too.
                let evidence = self.ledger.if_sound(true, || archive.evidence(slot)).await?;
                let is_same_blob = evidence
                    .zip(record.blob)
                    .is_some_and(|(evidence, blob)| evidence.header() == blob.header);
                self.set_doubted(slot, is_replaced || !is_same_blob);
                Err(ArchiveError::Damaged)
            }
            (Err(error), Some(known)) if error != ArchiveError::Unreachable => {
                archive.keep_record(&known).await?;
                self.note_mended(slot);
                Ok(Some(known))
            }
            (Err(ArchiveError::Missing), None) if !is_settled && !has_receipts => Ok(None),
            (Err(ArchiveError::Missing), None)
                if !has_receipts && self.ledger.is_skipped(slot).await? =>
            {
                Ok(None)
            }
            (Err(error), _)
                if error == ArchiveError::Unreachable || self.ledger.decision(slot).is_some() =>
            {
                Err(error)
            }
            (Err(error), _) => {
                let record = self.ledger.remake_record(slot).await.ok_or(error)?;
                self.note_mended(slot);
                Ok(Some(record))
            }
        }
    }

    fn set_doubted(&self, slot: u64, is_doubted: bool) {
        self.ledger.catalogue.send_if_modified(|catalogue| match is_doubted {
            true => catalogue.doubted.insert(slot),
            false => catalogue.doubted.remove(&slot),
        });
    }
}
