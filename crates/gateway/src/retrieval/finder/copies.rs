//! Answering gets with copies from other gateways, where the ledger or the archive falls short.
//!
//! Invariant: a source can turn a refusal into bytes with the right digest, and nothing else.
//! Its 404 counts for nothing.

use bytes::Bytes;
use larkspur_builder::hash_payload;
use larkspur_http::Party;
use larkspur_http::ration::Claim;
use larkspur_rollup::bundle::payload_bytes_max;
use larkspur_rollup::commitment::Commitment;
use tokio::time::timeout;

use super::{Finder, GetRefusal, MEMORY_PATIENCE, READ_BYTES_MIN, Result};
use crate::retrieval::archive::ArchiveError;
use crate::retrieval::sources::Allowance;

impl Finder {
    /// Like [`Finder::get_for`], but what this gateway lacks is fetched from its sources, and kept.
    /// A get that `is_relayed` from another gateway is given only the copies that are here already.
    pub async fn get_or_fetch(
        &self,
        party: Party,
        commitment: &Commitment,
        is_relayed: bool,
    ) -> Result<(Bytes, Claim)> {
        let own = || Box::pin(self.get_for(party, commitment));
        if self.ledger.sources.is_empty() {
            return own().await;
        }
        let copy = Box::pin(self.copy(party, commitment, is_relayed));
        // A search of the ledger waits for its gaps to close, which a rollup that syncs cannot afford for each batch.
        if !self.may_be_beyond_the_ledger(commitment).await {
            return match own().await {
                Err(
                    refusal @ (GetRefusal::Archive(_) | GetRefusal::Gap(_) | GetRefusal::Unread),
                ) => copy.await.ok_or(refusal),
                outcome => outcome,
            };
        }
        if let Some(found) = copy.await {
            return Ok(found);
        }
        // The ledger denies only from its origin on, and the sources are there for what came before.
        let may_be_earlier =
            matches!(commitment, Commitment::Keccak(_)) && self.ledger.known_origin() > 0;
        match own().await {
            Err(GetRefusal::Unknown) if may_be_earlier => Err(GetRefusal::Sources),
            outcome => outcome,
        }
    }

    /// Whether the payload may be in an earlier slot of which the ledger has no record.
    async fn may_be_beyond_the_ledger(&self, commitment: &Commitment) -> bool {
        let latest = self.ledger.latest_decided().unwrap_or(u64::MAX);
        match commitment {
            Commitment::Generic(place, _) => {
                let is_settled = self.ledger.catalogue.borrow().is_settled(place.slot);
                !is_settled
                    && place.slot < latest
                    && self.ledger.archive.record(place.slot).await == Err(ArchiveError::Missing)
            }
            Commitment::Keccak(digest) => {
                (self.ledger.origin().await != Ok(0)
                    || self.ledger.gaps().iter().any(|gap| *gap.start() < latest))
                    && self
                        .keeper
                        .recent_listing((*digest).into(), std::time::Duration::MAX)
                        .is_none()
                    && !self.is_archived(*digest).await
            }
        }
    }

    /// The archive's copy of the payload, which is first fetched if it is missing or damaged.
    async fn copy(
        &self,
        party: Party,
        commitment: &Commitment,
        is_relayed: bool,
    ) -> Option<(Bytes, Claim)> {
        let (archive, digest) = (&self.ledger.archive, commitment.digest());
        let longest = payload_bytes_max(archive.network.side);
        let length = if let Commitment::Generic(place, _) = commitment {
            Some(place.bytes().len())
        } else {
            None
        };
        let (claimed, bytes_max) = (
            length.unwrap_or(0).min(longest).max(READ_BYTES_MIN),
            length.unwrap_or(longest).min(longest),
        );
        let claim =
            async |bytes| timeout(MEMORY_PATIENCE, self.memory.claim(party, bytes)).await.ok();
        let room = claim(claimed).await?;
        let (bytes, more) = match archive.copy(digest, claimed).await {
            Ok(bytes) if hash_payload(bytes.clone()).await.digest == digest => {
                let excess = bytes.len().saturating_sub(claimed);
                (bytes, if excess > 0 { Some(claim(excess).await?) } else { None })
            }
            _ if is_relayed => return None,
            _ => {
                let allowance = Allowance { claimed, bytes_max, more: (&self.memory, party) };
                let fetched = self.ledger.sources.fetch(commitment, allowance).await?;
                // An archive that fails says so itself, and the next get fetches the payload again.
                _ = archive.put_copy(digest, &fetched.0).await;
                fetched
            }
        };
        let has_its_length = length.is_none_or(|length| length == bytes.len());
        has_its_length.then_some((bytes, more.unwrap_or(room)))
    }
}
