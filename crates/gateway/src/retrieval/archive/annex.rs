//! The archive's objects under `settlement/`, whose content is another crate's.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures_util::TryStreamExt;

use super::{Archive, Receipt, Result};

impl Archive {
    /// Reads `settlement/NAME`.
    pub async fn annexed(&self, name: &str) -> Result<Bytes> {
        self.read(&format!("settlement/{name}")).await
    }

    /// Writes `settlement/NAME` durably, in place of any other object.
    pub async fn annex(&self, name: &str, content: &[u8]) -> Result<()> {
        self.write(&format!("settlement/{name}"), content).await
    }

    /// The numbers that name the objects in `settlement/FOLDER`.
    pub async fn annexed_in(&self, folder: &str) -> Result<BTreeSet<u64>> {
        self.slots_in(&format!("settlement/{folder}")).try_collect().await
    }

    /// Whether a gateway on this archive has confirmed a put in `slot`.
    pub async fn has_put_in(&self, slot: u64) -> Result<bool> {
        Ok(self.receipts(slot).await?.iter().any(|receipt| matches!(receipt, Receipt::Payload(_))))
    }
}
