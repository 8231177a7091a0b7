//! Looking after what is kept of a blob besides its bytes: its decision, its table's proof and its audit.
//!
//! A blob may never have had one of these. So the slot's *inventory* says which have been seen, and only
//! those are missed.

use std::sync::Arc;

use super::Keeper;
use crate::retrieval::archive::ArchiveError;
use crate::retrieval::blob::CopyError;
use crate::retrieval::custodians::ReadClass;
use crate::retrieval::record::{Listing, Record};

/// Each with its bit in an inventory.
#[derive(Clone, Copy, Debug)]
enum Fact {
    Decision = 1,
    Table = 2,
    Audit = 4,
}

impl Keeper {
    /// Reads back the facts of the blob of `record`, which has this `listing`, and mends them.
    ///
    /// A backup of a live archive may lack some that its inventory has. So a missing one counts as damage
    /// only if the slot `has_receipts`, for whose proofs it is kept. No payload rests on an audit.
    pub(super) async fn restore_facts(
        &self,
        record: &Arc<Record>,
        listing: &Listing,
        has_receipts: bool,
    ) -> Result<(), CopyError> {
        let (archive, slot) = (&self.ledger.archive, record.slot());
        let noted = self.ledger.if_sound(true, || archive.inventory(slot)).await?;
        // The record may have been copied in, or have won a race with another.
        if noted.is_some_and(|(header, _)| header != listing.header) {
            self.ledger.point_to_if_replacing(record).await?;
        }
        let noted = noted.filter(|(header, _)| *header == listing.header).map(|(_, bits)| bits);
        let (mut seen, mut outcome) = (noted.unwrap_or(0), Ok(()));
        for fact in [Fact::Decision, Fact::Table, Fact::Audit] {
            let read = || archive.insist(move || self.read_fact(fact, record, listing));
            match read().await {
                Ok(()) => {}
                Err(error @ ArchiveError::Unreachable) => return Err(error.into()),
                Err(ArchiveError::Missing) if seen & fact as u8 == 0 => continue,
                Err(error) => match (self.write_fact(fact, record).await, read().await) {
                    (_, Ok(())) => self.note_mended(slot),
                    (Err(error @ CopyError::Archive(ArchiveError::Unreachable)), _) => {
                        return Err(error);
                    }
                    _ if error == ArchiveError::Missing
                        && (!has_receipts || matches!(fact, Fact::Audit)) =>
                    {
                        tracing::warn!(
                            slot,
                            folder = fact.folder(),
                            "the archive has lost an object that no payload needs"
                        );
                    }
                    _ => outcome = Err(CopyError::Object(fact.folder(), error)),
                },
            }
            seen |= fact as u8;
        }
        if Some(seen) != noted {
            archive.put_inventory(slot, listing.header, seen).await?;
        }
        outcome
    }

    async fn read_fact(
        &self,
        fact: Fact,
        record: &Record,
        listing: &Listing,
    ) -> Result<(), ArchiveError> {
        let (archive, slot) = (&self.ledger.archive, record.slot());
        match fact {
            Fact::Decision => record
                .is_of(&archive.decision(slot).await?)
                .then_some(())
                .ok_or(ArchiveError::Damaged),
            Fact::Table => archive.table(slot).await.map(drop),
            Fact::Audit if listing.table.entries().all(|(_, bytes)| bytes.is_empty()) => Ok(()),
            Fact::Audit => archive.audit(slot, listing).await.map(drop),
        }
    }

    async fn write_fact(&self, fact: Fact, record: &Arc<Record>) -> Result<(), CopyError> {
        let is_recent = self.ledger.decision(record.slot()).is_some();
        match fact {
            Fact::Decision if is_recent => self.ledger.keep_decision(record).await?,
            Fact::Decision => self.ledger.want_again(record.slot()),
            Fact::Table if is_recent => {
                self.open(record, ReadClass::Background).keep_facts().await?
            }
            Fact::Table => self.ledger.remake_table(record).await?,
            Fact::Audit => {
                self.open(record, ReadClass::Background)
                    .audit(self.receipts.recent(record.slot()))
                    .await?
            }
        }
        Ok(())
    }
}

impl Fact {
    fn folder(self) -> &'static str {
        match self {
            Self::Decision => "decisions",
            Self::Table => "tables",
            Self::Audit => "audits",
        }
    }
}
