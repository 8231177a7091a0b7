//! What the chain said of each slot that has a blob, and what proves that blob's table.
//!
//! A validator set is large and seldom changes, so it is an object of its own, named by its hash.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::TryStreamExt;
use larkspur_wire::{Cursor, Decision, HeaderId, SlotCodec, ValidatorSet};

use super::{Archive, ArchiveError, Result};

/// About how long the object of a large set is, and that of a table.
const LONG_BYTES: usize = 512 << 10;

/// A validator set that is in the archive, with the hash that names it there.
pub(super) type NamedSet = ([u8; 32], Arc<ValidatorSet>);

impl Archive {
    /// The decision on `slot`. Its votes may not have been verified.
    pub(in crate::retrieval) async fn decision(&self, slot: u64) -> Result<Decision> {
        let object = self.read(&format!("decisions/{slot}")).await?;
        let (hash, rest) = object.split_first_chunk().ok_or(ArchiveError::Damaged)?;
        let mut codec = SlotCodec::new(self.network.timing).after(self.validators(*hash).await?);
        Decision::decode(&mut codec, &mut Cursor::new(rest)).map_err(|_| ArchiveError::Damaged)
    }

    pub(in crate::retrieval) async fn put_decision(&self, decision: &Decision) -> Result<()> {
        let set = &decision.info.validators;
        let mut object = self.put_validators(set).await?.to_vec();
        decision.encode(&mut SlotCodec::default().after(set.clone()), &mut object);
        self.write(&format!("decisions/{}", decision.info.slot), &object).await
    }

    /// Has the next decision's set read or written again, since the archive may have lost it.
    pub(in crate::retrieval) fn forget_validators(&self) {
        self.last_set.lock().take();
    }

    /// The [table's part](crate::retrieval::parts::Part::Table) of the blob of `slot`.
    pub(in crate::retrieval) async fn table(&self, slot: u64) -> Result<Bytes> {
        self.read_sized(&format!("tables/{slot}"), LONG_BYTES).await
    }

    pub(in crate::retrieval) async fn put_table(&self, slot: u64, part: &[u8]) -> Result<()> {
        self.write(&format!("tables/{slot}"), part).await
    }

    /// The header that the record of `slot` was seen to have, and a bit for each of that blob's facts
    /// that has been in the archive.
    pub(in crate::retrieval) async fn inventory(&self, slot: u64) -> Result<(HeaderId, u8)> {
        let decode = |input: &mut Cursor| Ok((HeaderId(input.array()?), input.u8()?));
        self.decode(&format!("inventory/facts/{slot}"), decode).await
    }

    pub(in crate::retrieval) async fn put_inventory(
        &self,
        slot: u64,
        header: HeaderId,
        bits: u8,
    ) -> Result<()> {
        self.write(&format!("inventory/facts/{slot}"), &[&header.0[..], &[bits]].concat()).await
    }

    /// Writes an empty inventory, unless there is a sound one. Tells whether it now has this `header`.
    pub(in crate::retrieval) async fn begin_inventory(
        &self,
        slot: u64,
        header: HeaderId,
    ) -> Result<bool> {
        let (name, empty) = (format!("inventory/facts/{slot}"), [&header.0[..], &[0]].concat());
        Ok(self.write_once(&name, &empty).await? || self.inventory(slot).await?.0 == header)
    }

    /// The numbers of the segments of `slot` that are there, sound or damaged.
    pub(in crate::retrieval) async fn segments(&self, slot: u64) -> Result<Vec<usize>> {
        self.list(&format!("blobs/{slot}"), |name| name.parse::<usize>().ok()).try_collect().await
    }

    async fn validators(&self, hash: [u8; 32]) -> Result<Arc<ValidatorSet>> {
        let last = self.last_set.lock().clone();
        if let Some((_, set)) = last.filter(|(name, _)| *name == hash) {
            return Ok(set);
        }
        let object = self.read_shared(None, set_name(hash), LONG_BYTES).await?;
        let set = ValidatorSet::decode(&mut Cursor::new(&object));
        let set = Arc::new(set.map_err(|_| ArchiveError::Damaged)?);
        *self.last_set.lock() = Some((hash, set.clone()));
        Ok(set)
    }

    async fn put_validators(&self, set: &Arc<ValidatorSet>) -> Result<[u8; 32]> {
        let last = self.last_set.lock().clone();
        if let Some((hash, _)) = last.filter(|(_, last)| last == set) {
            return Ok(hash);
        }
        let mut object = Vec::new();
        set.encode(&mut object);
        let hash = blake3::hash(&object).into();
        self.write(&set_name(hash), &object).await?;
        *self.last_set.lock() = Some((hash, set.clone()));
        Ok(hash)
    }
}

fn set_name(hash: [u8; 32]) -> String {
    format!("validators/{}", hex::encode(hash))
}
