//! Answering gets with copies from other gateways, where the ledger or the archive falls short.
//!
//! Invariant: a source is asked only for a payload that this gateway's own archive shows to be published.
//! Its 404 counts for nothing.

use bytes::Bytes;
use larkspur_builder::hash_payload;
use larkspur_http::Party;
use larkspur_http::ration::Claim;
use larkspur_rollup::bundle::payload_bytes_max;
use larkspur_rollup::commitment::Commitment;
use tokio::time::timeout;

use super::{Finder, GetRefusal, MEMORY_PATIENCE, READ_BYTES_MIN, Result};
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
        let own = Box::pin(self.get_for(party, commitment)).await;
        if self.ledger.sources.is_empty() {
            return own;
        }
        // The ledger denies only from its origin on, and the sources are there for what came before.
        let may_be_earlier =
            matches!(commitment, Commitment::Keccak(_)) && self.ledger.known_origin() > 0;
        match own {
            Err(GetRefusal::Unknown) if may_be_earlier => Err(GetRefusal::Sources),
            Err(refusal @ (GetRefusal::Archive(_) | GetRefusal::Unread))
                if self.is_published(commitment).await =>
            {
                Box::pin(self.copy(party, commitment, is_relayed)).await.ok_or(refusal)
            }
            outcome => outcome,
        }
    }

    /// Whether this archive shows that an accepted blob has the payload where its table lists it.
    async fn is_published(&self, commitment: &Commitment) -> bool {
        let (archive, digest) = (&self.ledger.archive, commitment.digest());
        let archived = archive.slot_of(digest).await.ok();
        let slots: Vec<_> = match commitment {
            Commitment::Generic(place, _) => vec![place.slot],
            Commitment::Keccak(_) => {
                self.ledger.catalogue.borrow().index.search(digest).chain(archived).collect()
            }
        };
        for slot in slots {
            if let Ok(record) = archive.record(slot).await
                && let (Some(place), Some(listing)) = (record.place_of(digest), &record.blob)
                && [Commitment::Keccak(digest), Commitment::Generic(place, digest)]
                    .contains(commitment)
                && (archived == Some(slot)
                    || archive.audit(slot, listing).await.is_ok_and(|lies| !lies.contains(&digest)))
            {
                return true;
            }
        }
        false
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
