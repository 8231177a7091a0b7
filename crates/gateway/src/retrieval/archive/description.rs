//! What an archive says of itself: which one it is, and for which slots its ledger answers.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::sync::atomic::Ordering;

use futures_util::{StreamExt, TryStreamExt};
use larkspur_objects::store::Failure;
use larkspur_wire::{Cursor, PublicKey};

use super::{Archive, ArchiveError, Result};

impl Archive {
    /// The number that tells this archive from all others. A backup or a copy has it too.
    pub(in crate::retrieval) async fn identity(&self) -> Result<u64> {
        self.insist(|| self.decode("identity", |input| input.u64())).await
    }

    /// Gives the archive this `identity`, unless it has a sound one. Returns the one that it now has.
    pub(in crate::retrieval) async fn name(&self, identity: u64) -> Result<u64> {
        self.put_mark(identity).await?;
        match self.keep("identity", &identity.to_le_bytes()).await {
            Err(ArchiveError::Damaged) => self.identity().await,
            kept => kept.map(|()| identity),
        }
    }

    /// Gives the archive a new identity, unless it has a sound one. Returns the one that it now has.
    pub async fn name_if_new(&self) -> Result<u64> {
        match self.if_there(|| self.decode("identity", |input| input.u64())).await? {
            Some(identity) => Ok(identity),
            None => self.name(self.draw()).await,
        }
    }

    /// Every identity of which it has the mark.
    pub(in crate::retrieval) async fn identities(&self) -> Result<BTreeSet<u64>> {
        self.list("identities", |name| name.parse::<u64>().ok()).try_collect().await
    }

    /// Whether the [migration](crate::retrieval::migration) has been through it.
    pub(in crate::retrieval) async fn is_migrated(&self) -> Result<bool> {
        Ok(self.if_there(|| self.read("migrated")).await?.is_some())
    }

    pub(in crate::retrieval) async fn note_migrated(&self) -> Result<()> {
        self.write("migrated", &[]).await
    }

    /// Reads the *mark* which shows that this archive has had `identity`. The mark is its name, so
    /// one that is damaged or unreadable shows that too.
    pub(in crate::retrieval) async fn mark(&self, identity: u64) -> Result<()> {
        let name = format!("identities/{identity}");
        self.insist(|| self.read(&name)).await.map(drop)
    }

    pub(in crate::retrieval) async fn put_mark(&self, identity: u64) -> Result<()> {
        self.write(&format!("identities/{identity}"), &[]).await
    }

    /// A number that no gateway has drawn before.
    pub(crate) fn draw(&self) -> u64 {
        self.next_draw.fetch_add(1, Ordering::Relaxed)
    }

    /// Bytes that nobody can know beforehand.
    pub(crate) fn nonce(&self) -> Vec<u8> {
        blake3::keyed_hash(&self.nonce_key, &self.draw().to_le_bytes()).as_bytes().into()
    }

    /// Has it draw from `seed`, so that a history replays.
    #[cfg(test)]
    pub(crate) fn with_seed(self, seed: u64) -> Self {
        Self { next_draw: seed.into(), ..self }
    }

    /// Has it make nonces by `key`. Gateways that start together have one seed, and must not share nonces.
    #[cfg(test)]
    pub(crate) fn with_nonce_key(self, key: u64) -> Self {
        Self { nonce_key: blake3::hash(&key.to_le_bytes()).into(), ..self }
    }

    /// Whether it has been found to be another archive than the one that `data_dir` knows.
    pub fn is_foreign(&self) -> bool {
        self.is_foreign.load(Ordering::Relaxed)
    }

    /// Notes whether it is, and tells whether that is a change.
    pub(in crate::retrieval) fn set_foreign(&self, is_foreign: bool) -> bool {
        self.is_foreign.swap(is_foreign, Ordering::Relaxed) != is_foreign
    }

    pub(in crate::retrieval) async fn origin(&self) -> Result<u64> {
        self.decode("origin", |input| input.u64()).await
    }

    /// Declares, once and for all, that the ledger need answer for no slot before `first_slot`.
    pub async fn begin(&self, first_slot: u64) -> Result<(), Failure> {
        let failed = |error| self.explain(error);
        self.test_store().await.map_err(failed)?;
        let confirmed = self.slots_with_puts();
        let earlier =
            self.slots_with_blobs().chain(confirmed).try_filter(|slot| ready(*slot < first_slot));
        if let Some(slot) = Box::pin(earlier).try_next().await.map_err(failed)? {
            return Err(format!("the archive has payloads of slot {slot}, which is earlier").into());
        }
        self.name_if_new().await.map_err(failed)?;
        if self.write_once("origin", &first_slot.to_le_bytes()).await.map_err(failed)? {
            return Ok(());
        }
        let origin = self.origin().await.map_err(failed)?;
        Err(format!("the ledger began at slot {origin}, for good").into())
    }

    /// Writes the origin again, which has been read from this archive.
    pub(in crate::retrieval) async fn keep_origin(&self, first_slot: u64) -> Result<()> {
        self.keep("origin", &first_slot.to_le_bytes()).await
    }

    /// The slot back to which the ledger has been filled, before its origin.
    pub(in crate::retrieval) async fn reach(&self) -> Result<u64> {
        self.decode("reach", |input| input.u64()).await
    }

    pub(in crate::retrieval) async fn put_reach(&self, slot: u64) -> Result<()> {
        self.write("reach", &slot.to_le_bytes()).await
    }

    /// The slots that the client of the gateway with `key` disputes, each with the record that it contradicts.
    pub(in crate::retrieval) async fn disputes(
        &self,
        key: PublicKey,
    ) -> Result<BTreeMap<u64, u64>> {
        let name = format!("disputes/{}", hex::encode(key.0));
        let decode = |input: &mut Cursor| {
            Ok(std::iter::from_fn(|| input.u64().ok().zip(input.u64().ok())).collect())
        };
        Ok(self.if_there(|| self.decode(&name, decode)).await?.unwrap_or_default())
    }

    pub(in crate::retrieval) async fn put_disputes(
        &self,
        key: PublicKey,
        disputes: &BTreeMap<u64, u64>,
    ) -> Result<()> {
        let words = disputes.iter().flat_map(|(slot, record)| [*slot, *record]);
        let bytes = Vec::from_iter(words.flat_map(u64::to_le_bytes));
        self.write(&format!("disputes/{}", hex::encode(key.0)), &bytes).await
    }
}
