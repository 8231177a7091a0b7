//! The archive's objects under `settlement/`, whose content is another crate's.
//!
//! A foreign archive, such as an unmounted volume, shows no object to be missing. A relay would give its root up.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures_util::TryStreamExt;
use larkspur_rollup::bundle::Digest;

use super::{Archive, ArchiveError, Receipt, Result};

/// A kind of object under `settlement/` that gateways give each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Annex {
    /// The certificate of a slot's root.
    Root,
    /// The true listings of a slot's blob.
    Listings,
    /// The certificate by which a term names its successor.
    Handover,
}

impl Annex {
    /// The name in `settlement/` of that of the slot, or the term, with this `number`.
    pub fn name(self, number: u64) -> String {
        match self {
            Self::Root => format!("roots/{number}"),
            Self::Listings => format!("listings/{number}"),
            Self::Handover => format!("handovers/{number}"),
        }
    }
}

impl Archive {
    /// Reads `settlement/NAME`.
    pub(in crate::retrieval) async fn annexed(&self, name: &str) -> Result<Bytes> {
        let name = format!("settlement/{name}");
        let object = self.read(&name).await;
        if object == Err(ArchiveError::Damaged) {
            self.note_damaged(&name, ArchiveError::Damaged);
        }
        match object {
            Err(ArchiveError::Missing) if self.is_foreign() => Err(ArchiveError::Unreachable),
            object => object,
        }
    }

    /// Writes `settlement/NAME` durably, in place of any other object.
    pub async fn annex(&self, name: &str, content: &[u8]) -> Result<()> {
        let name = format!("settlement/{name}");
        self.write(&name, content).await?;
        self.take_stock(&name).await
    }

    /// The names in `settlement/` of the objects that have been found lost or damaged, and not written since.
    pub fn damaged_annexes(&self) -> Vec<String> {
        let names = self.damaged_objects();
        names.iter().filter_map(|name| name.strip_prefix("settlement/")).map(Into::into).collect()
    }

    /// The numbers that name the objects in `settlement/FOLDER`.
    pub(in crate::retrieval) async fn annexed_in(&self, folder: &str) -> Result<BTreeSet<u64>> {
        let numbers = self.slots_in(&format!("settlement/{folder}")).try_collect().await;
        if self.is_foreign() { Err(ArchiveError::Unreachable) } else { numbers }
    }

    /// Whether a gateway on this archive has confirmed a put in `slot`.
    pub async fn has_put_in(&self, slot: u64) -> Result<bool> {
        Ok(self.receipts(slot).await?.iter().any(|receipt| matches!(receipt, Receipt::Payload(_))))
    }

    /// The slots in which a put has got its lost receipt back. A search for puts may have passed them.
    pub fn returned_puts(&self) -> BTreeSet<u64> {
        self.returned_puts.lock().clone()
    }

    /// Takes `slot` out of those.
    pub fn note_filed(&self, slot: u64) {
        self.returned_puts.lock().remove(&slot);
    }

    /// The slots in which a put of `digest` was confirmed before it was in another, from the oldest.
    pub async fn earlier_slots_of(&self, digest: Digest) -> Result<BTreeSet<u64>> {
        self.annexed_in(&format!("copies/{}", hex::encode(digest.0))).await
    }

    /// Keeps the slot that `digest` leads to before it is made to lead to `slot`, since the contract
    /// may have only that slot's root.
    pub(crate) async fn keep_earlier_slot(&self, digest: Digest, slot: u64) -> Result<()> {
        match self.insist(|| self.slot_of(digest)).await {
            Ok(earlier) if earlier != slot => {
                self.annex(&format!("copies/{}/{earlier}", hex::encode(digest.0)), &[]).await
            }
            Err(ArchiveError::Unreachable) => Err(ArchiveError::Unreachable),
            _ => Ok(()),
        }
    }
}
