//! The archive's objects under `settlement/`, whose content is another crate's.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures_util::TryStreamExt;
use larkspur_rollup::bundle::Digest;

use super::{Archive, ArchiveError, Receipt, Result};

impl Archive {
    /// Reads `settlement/NAME`.
    pub async fn annexed(&self, name: &str) -> Result<Bytes> {
        let name = format!("settlement/{name}");
        let object = self.read(&name).await;
        if object == Err(ArchiveError::Damaged) {
            self.note_damaged(&name, ArchiveError::Damaged);
        }
        object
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
    pub async fn annexed_in(&self, folder: &str) -> Result<BTreeSet<u64>> {
        self.slots_in(&format!("settlement/{folder}")).try_collect().await
    }

    /// Whether a gateway on this archive has confirmed a put in `slot`.
    pub async fn has_put_in(&self, slot: u64) -> Result<bool> {
        Ok(self.receipts(slot).await?.iter().any(|receipt| matches!(receipt, Receipt::Payload(_))))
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
