//! Mending the pointers that lead from a payload's digest to a slot that has it.
//!
//! A pointer can lead to a false listing, since one is written unchecked for all that a replaced record lists.

use std::ops::Range;
use std::sync::atomic::Ordering;

use larkspur_rollup::bundle::Digest;
use larkspur_runtime::compute::compute;

use super::{Blob, Result};
use crate::retrieval::archive::Receipt;

impl Blob {
    /// Makes `digest` lead to this slot, unless it leads to another or the table has lied.
    ///
    /// If it `was_put` here, the other slot must have it. That is asked of no other payload, or a
    /// builder could have each check read from thousands of blobs.
    pub(super) async fn restore_pointer(
        &self,
        digest: Digest,
        bytes: Range<usize>,
        was_put: bool,
    ) -> Result<()> {
        let (archive, own) = (&self.ledger.archive, self.record.slot());
        if let Some(slot) = self.if_sound(|| archive.slot_of(digest)).await?
            && (slot == own || !was_put || self.is_kept_in(slot, digest).await?)
        {
            return Ok(());
        }
        self.fetch(self.listing().segments_of(&bytes).collect()).await?;
        if self.digest_of(&bytes).await? == digest {
            archive.put_slot_of(digest, own).await?;
            self.has_written.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Whether another `slot` has a put's receipt for `digest`, or its bytes, which are written first.
    async fn is_kept_in(&self, slot: u64, digest: Digest) -> Result<bool> {
        let archive = &self.ledger.archive;
        if archive.has_receipt(slot, Receipt::Payload(digest)).await? {
            return Ok(true);
        }
        let Some(record) = self.if_sound(|| archive.record(slot)).await? else { return Ok(false) };
        let Some((listing, place)) = record.blob.as_ref().zip(record.place_of(digest)) else {
            return Ok(false);
        };
        let bytes = place.bytes();
        let read = || listing.gather(&bytes, |number| archive.segment(slot, listing, number));
        let Some(found) = self.if_sound(read).await? else { return Ok(false) };
        Ok(compute(found.len(), move || Digest::of_parts([&found[..]])).await == digest)
    }
}
