//! Reading some bytes of a blob from whoever has them: the archive, a source or the custodians.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::select_ok;
use futures_util::{FutureExt, TryFutureExt};
use larkspur_http::Party;
use tokio::sync::Notify;
use tokio::time::timeout;

use super::{Finder, GetRefusal, Query, Read, Result};
use crate::retrieval::archive::ArchiveError;
use crate::retrieval::custodians::{ReadClass, Unread};
use crate::retrieval::ledger::ARCHIVE_PATIENCE;
use crate::retrieval::record::{Evidence, Listing, Record};

/// How long the sources have before the custodians are asked too.
const SOURCES_LEAD: Duration = Duration::from_millis(250);
/// The most that one read from the custodians brings for a get. A reader holds its columns, with their
/// trees, until it has them all. Shorter pieces would repeat the rebuild of a blob that has lost columns.
const PIECE_BYTES_MAX: usize = 8 << 20;
/// A read takes one of the readers' turns for so many bytes. Reads share one link, so more bytes at
/// once would only take more memory.
const TURN_BYTES: usize = 1 << 20;

impl Finder {
    /// Reads `bytes` of a blob from the archive. If that fails or is slow, the sources are asked
    /// as well, and then the custodians, and the first to deliver wins. `None` means that the archive has only an audit,
    /// which shows that those bytes are not what is asked for.
    pub(super) async fn read(
        &self,
        record: &Record,
        listing: &Listing,
        bytes: &Range<usize>,
        query: &Query<'_>,
    ) -> Result<Read> {
        let key = (record.slot(), query.digest, bytes.clone(), query.needs_proof);
        self.reads.share(key, self.read_alone(record, listing, bytes, query)).await
    }

    /// The same, without joining a read of those bytes that is in progress.
    async fn read_alone(
        &self,
        record: &Record,
        listing: &Listing,
        bytes: &Range<usize>,
        query: &Query<'_>,
    ) -> Result<Read> {
        let needs_evidence = query.needs_proof;
        let (archive, slot, failed) = (&self.ledger.archive, record.slot(), Notify::new());
        let mut archive_error = ArchiveError::Unreachable;
        let archived = async {
            let segment = async |number| {
                let segment = archive.segment_for(Some(query.party), slot, listing, number).await;
                if matches!(segment, Err(ArchiveError::Missing | ArchiveError::Damaged))
                    && self.ledger.decision(slot).is_none()
                    && let Some(columns) =
                        self.ledger.archived_columns(slot, listing, number, bytes).await
                {
                    return Ok(columns);
                }
                segment
            };
            let gathered = listing.gather(bytes, segment).await?;
            let evidence = if needs_evidence { Some(archive.evidence(slot).await?) } else { None };
            Ok(Some((gathered, evidence)))
        };
        let archived = archived.or_else(async |error| match archive.audit(slot, listing).await {
            Ok(lies) if lies.contains(&query.digest) => Ok(None),
            _ => Err(error),
        });
        let archived = archived.map(|outcome| {
            outcome.map_err(|error| {
                archive_error = error;
                self.keeper.suspect(slot);
                failed.notify_one();
            })
        });
        let custodians_turn = Notify::new();
        let at_sources = async {
            _ = timeout(ARCHIVE_PATIENCE, failed.notified()).await;
            let mut read = Box::pin(self.read_from_sources(record, bytes, needs_evidence));
            let prompt = timeout(SOURCES_LEAD, &mut read).await;
            custodians_turn.notify_one();
            if let Ok(read) = prompt { read } else { read.await }.map(Some).ok_or(())
        };
        let mut has_custodians = true;
        let in_custody = async {
            custodians_turn.notified().await;
            let read = self.read_from_custodians(query.party, record, bytes).await;
            let (bytes, evidence) =
                read.map_err(|it| has_custodians = !matches!(it, Unread::NoDecision))?;
            Ok(Some((bytes, needs_evidence.then_some(evidence))))
        };
        let first = select_ok([archived.boxed(), at_sources.boxed(), in_custody.boxed()])
            .await
            .map(|(first, _)| first);
        first.map_err(|()| if has_custodians { GetRefusal::Unread } else { archive_error.into() })
    }

    /// Reads `bytes` from the custodians, a piece at a time.
    async fn read_from_custodians(
        &self,
        party: Party,
        record: &Record,
        bytes: &Range<usize>,
    ) -> Result<(Bytes, Evidence), Unread> {
        let (mut gathered, mut start) = (Vec::new(), bytes.start);
        loop {
            let piece = start..bytes.end.min(start + PIECE_BYTES_MAX);
            let _turn = self.readers.claim(party, piece.len().div_ceil(TURN_BYTES).max(1)).await;
            let (read, evidence) =
                self.ledger.read_blob(ReadClass::Get(party), record, piece.clone()).await?;
            if piece == *bytes {
                return Ok((read, evidence));
            }
            gathered.reserve_exact(bytes.end - start);
            gathered.extend_from_slice(&read);
            if piece.end == bytes.end {
                return Ok((gathered.into(), evidence));
            }
            start = piece.end;
        }
    }

    async fn read_from_sources(
        &self,
        record: &Record,
        bytes: &Range<usize>,
        needs_evidence: bool,
    ) -> Read {
        let bytes = self.ledger.read_from_sources(record, bytes, true).await?;
        if !needs_evidence {
            return Some((bytes, None));
        }
        Some((bytes, Some(self.ledger.evidence_from_sources(record).await?)))
    }
}
