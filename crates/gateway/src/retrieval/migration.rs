//! The migration of what earlier versions stored of blobs. No other module knows how they differed.
//!
//! They gave no receipt to a segment that a get had fetched from a source, so its loss would go
//! unnoticed. The object `migrated` shows that this has been made up for. A backup from before lacks
//! it too, so the migration runs again after a restore. It only adds objects, and can be repeated.

use std::collections::BTreeSet;

use futures_util::TryStreamExt;
use tokio::time::sleep;

use super::archive::{Archive, ArchiveError, Receipt};
use super::ledger::Ledger;

/// Migrates the archive of `ledger` whenever that is due, until it is dropped.
pub(super) async fn run(ledger: &Ledger) {
    loop {
        // A store that fails says so itself.
        if ledger.recall_identity().await.is_ok() {
            _ = migrate(ledger).await;
        }
        sleep(ledger.timing().slot()).await;
    }
}

async fn migrate(ledger: &Ledger) -> Result<(), ArchiveError> {
    let archive = &ledger.archive;
    if archive.is_migrated().await? {
        return Ok(());
    }
    let stored: BTreeSet<_> = archive.slots_with_blobs().try_collect().await?;
    let owed: BTreeSet<_> = archive.slots_with_receipts().try_collect().await?;
    for &slot in stored.difference(&owed) {
        adopt_segments(archive, slot).await?;
    }
    ledger.check_identity().await.map_err(|_| ArchiveError::Unreachable)?;
    archive.note_migrated().await
}

/// Gives receipts to the sound segments of `slot`. A damaged one may have been given up.
async fn adopt_segments(archive: &Archive, slot: u64) -> Result<(), ArchiveError> {
    let record = archive.if_there(|| archive.record(slot)).await?;
    let Some(listing) = record.and_then(|record| record.blob) else { return Ok(()) };
    let has_evidence = archive.if_there(|| archive.evidence(slot)).await?.is_some();
    let mut receipts = Vec::new();
    for number in archive.segments(slot).await? {
        if archive.if_there(|| archive.segment(slot, &listing, number)).await?.is_some() {
            receipts.push(Receipt::Segment(number));
            receipts.extend((number == 0 && has_evidence).then_some(Receipt::Table));
        }
    }
    for receipt in receipts {
        archive.put_receipt(slot, receipt).await?;
    }
    Ok(())
}
