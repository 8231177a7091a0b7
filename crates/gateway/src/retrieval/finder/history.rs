//! What others may ask of an archive besides payloads: the parts of its blobs, and the chain's facts.
//!
//! Both come from the archive alone, so no request goes round in a circle of sources.

use std::sync::Arc;

use bytes::Bytes;
use larkspur_http::Party;
use larkspur_http::ration::Claim;
use larkspur_rollup::commitment::Commitment;
use larkspur_wire::{Cursor, HeaderId, SlotInfo};

use super::{Finder, GetRefusal, READ_BYTES_MIN, Result};
use crate::retrieval::archive::ArchiveError;
use crate::retrieval::parts::{Part, SignedManifest, check_header};
use crate::retrieval::record::Record;

impl Finder {
    /// A `part` of the blob of `slot`, for a gateway that has this one as a source.
    pub async fn part(&self, party: Party, slot: u64, part: Part) -> Result<(Bytes, Claim)> {
        let archive = &self.ledger.archive;
        let column_bytes = archive.network.capacity() / archive.network.side.half();
        let room = self.room(party, READ_BYTES_MIN.max(column_bytes)).await?;
        let bytes = match part {
            Part::Manifest => SignedManifest::from(archive.evidence(slot).await?).encode().into(),
            Part::Segment(number) => self.archived_segment(party, slot, number).await?,
            Part::Column(number) => self.archived_column(party, slot, number).await?,
            Part::Annex(annex) => self.ledger.annexed(&annex.name(slot)).await?,
            Part::Table => match archive.table(slot).await {
                Ok(table) if !self.has_false_header(slot, &table).await => table,
                _ => self.table_from_segment(party, slot).await?,
            },
        };
        Ok((bytes, room))
    }

    /// The header that the chain accepted in an old `slot`, if it accepted one.
    pub async fn archived_header(&self, slot: u64) -> Result<Option<HeaderId>> {
        let record = self.old_record(slot).await?;
        Ok(record.blob.as_ref().filter(|_| record.slot() == slot).map(|listing| listing.header))
    }

    /// The slot in which a get finds a payload that none of the slots `listing` it could prove, if only a
    /// get can find that. A source alone may have an old payload, or its pointer may lead to a false listing.
    pub async fn further_slot(
        &self,
        party: Party,
        commitment: &Commitment,
        listing: &[u64],
    ) -> Option<u64> {
        let Commitment::Keccak(digest) = commitment else { return None };
        // A client asks again and again until a recent slot is certified, which must not take a get each time.
        let may_be_elsewhere = match self.ledger.archive.slot_of(*digest).await {
            Ok(slot) => !self.ledger.catalogue.borrow().recent.contains_key(&slot),
            Err(_) => listing.is_empty() && !self.ledger.sources.is_empty(),
        };
        if !may_be_elsewhere {
            return None;
        }
        let (found, _) = self.prove_for(party, commitment).await.ok()?;
        Some(found.accepted.context.slot).filter(|slot| !listing.contains(slot))
    }

    /// The announcement of an old `slot` that has a blob.
    pub async fn archived_slot(&self, slot: u64) -> Result<Arc<SlotInfo>> {
        let record = Some(self.old_record(slot).await?).filter(|record| record.slot() == slot);
        Ok(self.ledger.decision_of(&record.ok_or(ArchiveError::Missing)?).await?.info)
    }

    /// The record that settles `slot`, unless the client has yet to decide on it.
    async fn old_record(&self, slot: u64) -> Result<Record> {
        let is_open = self.ledger.state.read(|snapshot| {
            let announced = &snapshot.schedule.slots;
            announced.contains_key(&slot)
                || announced.keys().last().is_some_and(|last| *last < slot)
        });
        if is_open {
            return Err(GetRefusal::Undecided);
        }
        if self.ledger.catalogue.borrow().disputed.contains_key(&slot) {
            return Err(GetRefusal::Disputed(slot));
        }
        Ok(self.ledger.archived(slot, false).await?.ok_or(ArchiveError::Missing)?)
    }

    async fn archived_segment(
        &self,
        party: Party,
        slot: u64,
        number: usize,
    ) -> Result<Bytes, ArchiveError> {
        let archive = &self.ledger.archive;
        let listing = archive.record(slot).await?.blob.ok_or(ArchiveError::Missing)?;
        let segment = archive.segment_for(Some(party), slot, &listing, number).await;
        if segment == Err(ArchiveError::Damaged) {
            self.keeper.suspect(slot);
        }
        segment
    }

    async fn archived_column(
        &self,
        party: Party,
        slot: u64,
        number: usize,
    ) -> Result<Bytes, ArchiveError> {
        let archive = &self.ledger.archive;
        let listing =
            archive.record(slot).await?.blob.filter(|listing| !listing.column(number).is_empty());
        let listing = listing.ok_or(ArchiveError::Missing)?;
        let segment = |number| archive.segment_for(Some(party), slot, &listing, number);
        match listing.gather(&listing.column(number), segment).await {
            Err(error) => archive.column(slot, &listing, number).await.or(Err(error)),
            column => column,
        }
    }

    /// Whether the archived decision on `slot` refutes the header in its `table`.
    async fn has_false_header(&self, slot: u64, table: &[u8]) -> bool {
        let archive = &self.ledger.archive;
        archive.decision(slot).await.is_ok_and(|decision| {
            check_header(&archive.network, &decision, &mut Cursor::new(table)).is_none()
        })
    }

    /// Makes the table's part of a slot whose own object is false or not there.
    async fn table_from_segment(&self, party: Party, slot: u64) -> Result<Bytes, ArchiveError> {
        let table = self.ledger.table_from_segment(Some(party), slot, None).await;
        if table == Err(ArchiveError::Damaged) {
            self.keeper.suspect(slot);
        }
        table
    }
}
