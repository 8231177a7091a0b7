//! Making an old slot's record, or its table's proof, anew from what is left: in this archive, at the
//! consensus client and at the sources.

use std::sync::Arc;

use bytes::Bytes;
use larkspur_http::Party;
use larkspur_rollup::bundle::Table;
use larkspur_runtime::compute::compute;
use larkspur_wire::{Decision, FIRST_VERSION, LATEST_VERSION};

use super::{Ledger, Unentered};
use crate::retrieval::archive::ArchiveError;
use crate::retrieval::parts::{check_table, encode_table, listing_if_empty};
use crate::retrieval::record::{Listing, Record};

impl Ledger {
    /// Writes the lost record of `slot` again if the archive has its decision. Otherwise the client is asked.
    pub(in crate::retrieval) async fn remake_record(&self, slot: u64) -> Option<Arc<Record>> {
        // Without its blob's evidence, it may be a false decision that an operator has undone.
        if let Ok(evidence) = self.archive.evidence(slot).await
            && let Ok(decision) = self.archive.decision(slot).await
            && decision.header() == Some(evidence.header())
            && let Ok(record) = self.old_record(&Arc::new(decision), true).await
        {
            return Some(record);
        }
        self.want_again(slot);
        None
    }

    /// Writes `record` over another that has taken its place in the ledger.
    pub(in crate::retrieval) async fn reinstate(
        &self,
        record: &Record,
    ) -> Result<(), ArchiveError> {
        self.note_if_late(record).await?;
        self.note_header(record).await?;
        self.archive.replace_record(record).await
    }

    /// Writes the proof of the table of `record` again, if that can be had.
    pub(in crate::retrieval) async fn remake_table(
        &self,
        record: &Record,
    ) -> Result<(), ArchiveError> {
        let table = match self.table_from_segment(None, record.slot(), None).await {
            Ok(table) => table,
            Err(_) => {
                let decision = Arc::new(self.decision_of(record).await?);
                let proven = self.sources.table(self.archive.network, &decision).await;
                proven.ok_or(ArchiveError::Missing)?.1
            }
        };
        self.archive.put_table(record.slot(), &table).await
    }

    /// Makes the table's part of `slot` from its evidence and its first segments, in the turn of `party`.
    /// A paged table takes the slot's version too, from the decision that is `told` or else from this gateway's.
    pub(in crate::retrieval) async fn table_from_segment(
        &self,
        party: Option<Party>,
        slot: u64,
        told: Option<Arc<Decision>>,
    ) -> Result<Bytes, ArchiveError> {
        let evidence = self.archive.evidence(slot).await?;
        let layout = evidence.manifest.layout();
        let blob = Listing::new(evidence.header(), layout, &[], LATEST_VERSION);
        let segment = |number| self.archive.segment_for(party, slot, &blob, number);
        let first = segment(0).await?;
        let needed = |version| Table::bytes_needed(&first, version);
        let version = match told.or_else(|| self.decision(slot)) {
            Some(decision) => decision.info.version(),
            None if needed(FIRST_VERSION) == needed(LATEST_VERSION) => FIRST_VERSION,
            None => self.archive.decision(slot).await?.info.version(),
        };
        let columns = layout.whole_columns(&(0..needed(version).max(1)));
        let columns = match columns.end <= first.len() {
            true => first.slice(columns),
            false => blob.gather(&columns, segment).await?,
        };
        let table = compute(columns.len(), move || encode_table(evidence, columns)).await;
        table.map(Bytes::from).ok_or(ArchiveError::Missing)
    }

    /// What the blob of an old `decision` lists, by whatever proves it.
    pub(super) async fn old_listing(
        &self,
        decision: &Arc<Decision>,
        was_recorded: bool,
    ) -> Result<Listing, Unentered> {
        let (network, slot) = (self.archive.network, decision.info.slot);
        if was_recorded {
            let told = Some(decision.clone());
            let own =
                [self.archive.table(slot).await, self.table_from_segment(None, slot, told).await];
            let check = |table: Bytes| check_table(&network, decision, &table);
            if let Some(listing) = own.into_iter().flatten().find_map(check) {
                return Ok(listing);
            }
        }
        match self.listing_from_sources(decision).await {
            Err(Unentered::Sources) => {}
            outcome => return outcome,
        }
        let accepted = decision.clone();
        let listing = compute(usize::MAX, move || listing_if_empty(&network, &accepted)).await;
        match listing {
            // Sources that are only down may yet give the proof, which is worth keeping.
            Some(listing) if self.sources.one_lacks_table(slot).await => Ok(listing),
            _ => Err(Unentered::Sources),
        }
    }
}
