//! The reads for settlement in which an absence counts, since a relay gives a root up for it.
//!
//! Invariant: an absence is reported only if the archive is then seen to be this gateway's own. A volume
//! can be unmounted at any moment.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use bytes::Bytes;
use futures_util::future::try_join_all;

use super::Ledger;
use crate::retrieval::archive::ArchiveError;

impl Ledger {
    /// Reads `settlement/NAME`.
    pub async fn annexed(&self, name: &str) -> Result<Bytes, ArchiveError> {
        let object = self.archive.annexed(name).await;
        if object == Err(ArchiveError::Missing) {
            self.check_absence().await?;
        }
        object
    }

    /// The numbers that name the objects in `settlement/FOLDER`.
    pub async fn annexed_in(&self, folder: &str) -> Result<BTreeSet<u64>, ArchiveError> {
        let numbers = self.archive.annexed_in(folder).await?;
        self.check_absence().await.map(|()| numbers)
    }

    /// The archive's part in [`Keeper::find_puts`](crate::retrieval::keeper::Keeper::find_puts).
    pub(in crate::retrieval) async fn find_puts(
        &self,
        slots: &[u64],
        known: &BTreeSet<u64>,
    ) -> Result<Vec<(RangeInclusive<u64>, bool)>, ArchiveError> {
        let look = |slot: u64| async move {
            let first =
                self.archive.record(slot).await.map_or(slot, |record| *record.settles.start());
            let has_put = known.contains(&slot) || self.archive.has_put_in(slot).await?;
            Ok::<_, ArchiveError>((first.min(slot)..=slot, has_put))
        };
        // The caller keeps the answers, so a volume that is mounted again meanwhile must not pass.
        self.check_absence().await?;
        let found = try_join_all(slots.iter().copied().map(look)).await?;
        self.check_absence().await.map(|()| found)
    }

    async fn check_absence(&self) -> Result<(), ArchiveError> {
        self.check_identity().await.map_err(|_| ArchiveError::Unreachable)
    }
}
