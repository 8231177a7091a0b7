//! Keeping single columns of an old blob, where no source can give their whole segment.
//!
//! A builder can spoil a column, or pad the last one, and the segment then passes no check. The payloads
//! in its other columns are sound all the same. Invariant: only a column that has passed is archived.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::Ledger;
use crate::retrieval::archive::Receipt;
use crate::retrieval::parts::Part;
use crate::retrieval::record::{Listing, Record};

impl Ledger {
    /// Segment `number`, of which only the columns at `bytes` may be used, if those are archived singly.
    pub(in crate::retrieval) async fn archived_columns(
        &self,
        slot: u64,
        listing: &Listing,
        number: usize,
        bytes: &Range<usize>,
    ) -> Option<Bytes> {
        assemble(listing, number, bytes, async |column| {
            self.archive.column(slot, listing, column).await.ok()
        })
        .await
    }

    /// The same for an old blob, where those that the archive lacks come from the sources.
    pub(in crate::retrieval) async fn fetch_columns(
        self: &Arc<Self>,
        record: &Record,
        number: usize,
        bytes: &Range<usize>,
    ) -> Option<Bytes> {
        let listing = record.blob.as_ref().filter(|_| self.decision(record.slot()).is_none())?;
        assemble(listing, number, bytes, |column| self.kept_column(record, column)).await
    }

    /// A `column` from the archive, or else from a source, after which it is archived.
    pub(in crate::retrieval) async fn kept_column(
        self: &Arc<Self>,
        record: &Record,
        column: usize,
    ) -> Option<Bytes> {
        let (slot, listing) = (record.slot(), record.blob.as_ref()?);
        if let Ok(cells) = self.archive.column(slot, listing, column).await {
            return Some(cells);
        }
        let manifest = self.manifest(record, false).await?.manifest;
        let cells =
            self.sources.columns(manifest, Part::Column(column), listing.column(column)).await?;
        // An archive that fails says so itself, and the next get or check fetches the column again.
        if !self.archive.is_failing() {
            _ = self.archive.put_column(slot, column, &cells).await;
            _ = self.archive.put_receipt(slot, Receipt::Column(column)).await;
        }
        Some(cells)
    }
}

/// Segment `number` with the columns at `bytes`, which `read` gives, and zeros elsewhere.
async fn assemble<F: Future<Output = Option<Bytes>>>(
    listing: &Listing,
    number: usize,
    bytes: &Range<usize>,
    read: impl Fn(usize) -> F,
) -> Option<Bytes> {
    let held = listing.segment(number);
    let mut segment = vec![0; held.len()];
    for column in listing.columns_of(number, bytes) {
        let cells = read(column).await?;
        segment[listing.column(column).start - held.start..][..cells.len()].copy_from_slice(&cells);
    }
    Some(segment.into())
}
