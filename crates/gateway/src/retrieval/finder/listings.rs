//! Listing what a slot has in a namespace, and proving that the list is whole.
//!
//! To leave a payload out is to deny it. Invariant: a listing rests on what the 404 of a generic
//! commitment rests on, which is a record in the ledger that the consensus client does not contradict.

use std::sync::Arc;
use std::time::Duration;

use larkspur_http::Party;
use larkspur_http::ration::Claim;
use larkspur_rollup::bundle::Digest;
use larkspur_rollup::commitment::Commitment;
use larkspur_rollup::namespace::Namespace;
use larkspur_rollup::proof::Proof;
use larkspur_runtime::compute::compute;
use larkspur_wire::HeaderId;
use tokio::time::{Instant, timeout};

use super::denial::Undisputed;
use super::{Finder, GetRefusal, PATIENCE, PROOF_WEIGHT, Query, READ_BYTES_MIN, Result};
use crate::retrieval::archive::ArchiveError;
use crate::retrieval::record::Record;

/// How long a listing waits for the record of a slot that has been decided.
const RECORD_TIMEOUT: Duration = Duration::from_secs(20);

/// What one slot has in a namespace.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SlotListing {
    /// The slot that was asked for, or the next one if the chain skipped that number.
    pub slot: u64,
    /// The header that the chain accepted, if any.
    pub header: Option<HeaderId>,
    /// The generic commitments, in the table's order.
    pub commitments: Vec<Commitment>,
}

impl Finder {
    /// What `slot` has in `namespace`.
    pub async fn list(&self, namespace: Namespace, slot: u64) -> Result<SlotListing> {
        let record = self.await_record(slot).await?;
        let header = record.blob.as_ref().map(|blob| blob.header);
        Ok(SlotListing {
            slot: record.slot(),
            header,
            commitments: record.commitments_in(namespace),
        })
    }

    /// The same, but it waits for the chain to decide `slot`.
    pub async fn list_when_settled(&self, namespace: Namespace, slot: u64) -> Result<SlotListing> {
        let state = &self.ledger.state;
        state
            .wait_for(|snapshot| (snapshot.decisions.latest()?.info.slot >= slot).then_some(()))
            .await;
        self.list(namespace, slot).await
    }

    /// A proof of the table of the blob of `slot`. "Unknown" means that the slot has no blob.
    pub async fn prove_table(&self, party: Party, slot: u64) -> Result<(Proof, Claim)> {
        let record = self.await_record(slot).await?;
        let listing =
            record.blob.as_ref().filter(|_| record.slot() == slot).ok_or(GetRefusal::Unknown)?;
        let room = self
            .room(party, READ_BYTES_MIN.max(PROOF_WEIGHT * listing.start_columns().len()))
            .await?;
        // No blob can list its own header's ID, so no audit refutes this read.
        let (digest, columns) = (Digest(listing.header.0), listing.start_columns());
        let query = Query { party, digest, place: None, needs_proof: true, asked: Instant::now() };
        let read = timeout(PATIENCE, self.read(&record, listing, &columns, &query)).await;
        let Some((start, Some(evidence))) = read.map_err(|_| GetRefusal::Unread)?? else {
            return Err(ArchiveError::Damaged.into());
        };
        let proof = compute(start.len(), move || {
            Proof::of_start(evidence.accepted, &evidence.manifest, start)
        });
        Ok((proof.await.map_err(|_| GetRefusal::Unprovable)?, room))
    }

    /// The undisputed record of `slot`. If that is decided, it waits for the ledger to take it in.
    async fn await_record(&self, slot: u64) -> Result<Undisputed> {
        let (mut catalogue, mut told) =
            (self.ledger.catalogue.subscribe(), self.ledger.state.changes());
        let give_up = Instant::now() + RECORD_TIMEOUT;
        loop {
            let refusal = match self.undisputed_record(slot).await {
                Err(refusal @ (GetRefusal::Behind | GetRefusal::Unrecalled)) => refusal,
                outcome => return outcome,
            };
            tokio::select! {
                biased;
                () = tokio::time::sleep_until(give_up) => return Err(refusal),
                _ = catalogue.changed() => {}
                _ = told.changed() => {}
            }
        }
    }

    async fn undisputed_record(&self, slot: u64) -> Result<Undisputed> {
        let authority = self.authority().await?;
        Ok(authority.vouch_for(self.settled_record(slot).await?))
    }

    /// The record that settles `slot`, if the client has borne it out or can no longer speak of it.
    async fn settled_record(&self, slot: u64) -> Result<Arc<Record>> {
        let (told, is_announced) = self.ledger.state.read(|snapshot| {
            (
                snapshot.decisions.settling(slot).cloned(),
                snapshot.schedule.slots.range(..=slot).next().is_some(),
            )
        });
        let recent = self.ledger.catalogue.borrow().settling(slot..=slot).cloned();
        if let Some(told) = told {
            return recent.filter(|record| record.is_of(&told)).ok_or(GetRefusal::Behind);
        }
        let may_be_told = (is_announced || recent.is_some()) && Some(slot) > self.ledger.expired();
        if Some(slot) > self.ledger.latest_decided() {
            return Err(GetRefusal::Undecided);
        }
        if may_be_told {
            return Err(GetRefusal::Behind);
        }
        let record = self.ledger.archived(slot, false).await?;
        let catalogue = self.ledger.catalogue.borrow();
        let (first, declared) =
            (catalogue.first_slot(), catalogue.origin.into_iter().chain(catalogue.history_from));
        match record {
            Some(record) => Ok(Arc::new(record)),
            None if slot < first => Err(GetRefusal::BeforeOrigin(declared.min().unwrap_or(first))),
            None => Err(GetRefusal::Gap(slot)),
        }
    }
}
