//! The last step before a gateway says that something was not published.
//!
//! A search only shows that the records do not list a payload. Invariant: that becomes a 404, or a
//! listing that leaves the payload out, only by way of an [`Authority`].

use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;

use super::{Finder, GetRefusal, Query, Result};
use crate::retrieval::archive::{ArchiveError, Receipt};
use crate::retrieval::ledger::IdentityError;
use crate::retrieval::record::Record;

/// How long the archive and the notes are waited for.
const TIMEOUT: Duration = Duration::from_secs(20);

/// Shows that the ledger is this gateway's own, and that nothing known to the gateway contradicts it.
pub(super) struct Authority(());

/// A record whose silence about a payload may be passed on.
pub(super) struct Undisputed(Arc<Record>);

impl Authority {
    pub fn vouch_for(self, record: Arc<Record>) -> Undisputed {
        Undisputed(record)
    }

    fn deny(self) -> GetRefusal {
        GetRefusal::Unknown
    }
}

impl std::ops::Deref for Undisputed {
    type Target = Record;

    fn deref(&self) -> &Record {
        &self.0
    }
}

impl Finder {
    pub(super) async fn authority(&self) -> Result<Authority> {
        if !self.ledger.catalogue.borrow().has_earlier_disputes {
            return Err(GetRefusal::Unrecalled);
        }
        let recall = async {
            self.ledger.recall_identity().await?;
            self.ledger.recall_archived_disputes().await
        };
        recall.await.map_err(|error| match error {
            IdentityError::Foreign => GetRefusal::ForeignArchive,
            IdentityError::NoteUnread => GetRefusal::Unrecalled,
            IdentityError::Archive(error) => error.into(),
        })?;
        self.ledger.disputed().map_or(Ok(Authority(())), |slot| Err(GetRefusal::Disputed(slot)))
    }

    /// The answer to a `query` for which a complete search has found nothing.
    pub(super) async fn deny(&self, query: &Query<'_>) -> GetRefusal {
        let denial = async {
            let authority = self.authority().await?;
            let confirmed = self.confirmed_unlisted(query).await?;
            Ok(confirmed.map_or_else(|| authority.deny(), GetRefusal::Lost))
        };
        let denial: Result<_> =
            timeout(TIMEOUT, denial).await.unwrap_or(Err(ArchiveError::Unreachable.into()));
        denial.unwrap_or_else(|doubt| doubt)
    }

    /// A slot in which a receipt shows the payload as confirmed, though the ledger does not list it there.
    async fn confirmed_unlisted(&self, query: &Query<'_>) -> Result<Option<u64>> {
        let (receipts, receipt) = (&self.keeper.receipts, Receipt::Payload(query.digest));
        let Some(slot) = query.place.map(|place| place.slot) else {
            // From the first slot on, a lost record is a gap, and a false one leaves the digest's pointer.
            let first = self.ledger.catalogue.borrow().first_slot();
            return receipts
                .confirmed_before(first, query.digest)
                .await
                .map_err(|_| GetRefusal::Unrecalled);
        };
        let is_confirmed = self.ledger.archive.has_receipt(slot, receipt).await?;
        let is_elsewhere = |place| Some(&place) != query.place;
        if !is_confirmed
            || self.archived_record(slot).await?.place_of(query.digest).is_some_and(is_elsewhere)
        {
            return Ok(None);
        }
        self.keeper.suspect(slot);
        Ok(Some(slot))
    }
}
