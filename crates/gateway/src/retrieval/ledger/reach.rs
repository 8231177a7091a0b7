//! How far back the ledger answers. That is the archive's to say, whatever a gateway's settings are.
//!
//! Invariant: the first slot only moves back, and a Keccak commitment is denied only once the slot
//! before it has been seen to have no record. So history that was filled in is answered for even if the
//! object `reach` is lost, is behind, or was never written. A backup may lack that history altogether, so the
//! reach is also noted with the archive's [identity](super::identity).

use futures_util::future::join_all;
use larkspur_objects::lane::REQUESTS_MAX;

use super::{IdentityError, Ledger};
use crate::retrieval::archive::ArchiveError;

impl Ledger {
    /// Reads how far back the ledger goes, and writes that down if the archive says less.
    pub(in crate::retrieval) async fn keep_reach(&self) -> Result<(), IdentityError> {
        // That takes in the noted reach.
        match self.recall_identity().await {
            Ok(()) | Err(IdentityError::Foreign) => {}
            Err(error) => return Err(error),
        }
        let (_, written) =
            tokio::try_join!(self.origin(), self.if_sound(true, || self.archive.reach()))?;
        written.into_iter().for_each(|slot| self.reach_back_to(slot));
        let mut at_once = 1;
        while !self.catalogue.borrow().knows_first_slot() {
            let first = self.catalogue.borrow().first_slot();
            match self.recorded_before(first, at_once).await? {
                Some(earlier) => self.reach_back_to(earlier),
                None => self.catalogue.send_modify(|catalogue| catalogue.bottom = Some(first)),
            }
            at_once = REQUESTS_MAX;
        }
        let filled = self.catalogue.borrow().filled_from();
        match filled.filter(|filled| written.is_none_or(|written| *filled < written)) {
            Some(filled) => Ok(self.archive.put_reach(filled).await?),
            None => Ok(()),
        }
    }

    pub(super) fn reach_back_to(&self, slot: u64) {
        self.catalogue.send_if_modified(|catalogue| {
            let is_earlier = catalogue.reach.is_none_or(|reach| slot < reach);
            if is_earlier {
                catalogue.reach = Some(slot);
            }
            is_earlier
        });
    }

    /// Where an unbroken run of records begins that ends just before `first`, by reading `count` slots.
    async fn recorded_before(&self, first: u64, count: usize) -> Result<Option<u64>, ArchiveError> {
        let (archive, slots, mut from) = (&self.archive, (0..first).rev().take(count), first);
        let records =
            join_all(slots.clone().map(|slot| archive.insist(move || archive.record(slot))));
        for (slot, record) in slots.zip(records.await) {
            match record {
                _ if slot >= from => {}
                Ok(record) => from = *record.settles.start(),
                Err(ArchiveError::Damaged | ArchiveError::Unreadable) => from = slot,
                Err(ArchiveError::Missing) => break,
                Err(error @ ArchiveError::Unreachable) => return Err(error),
            }
        }
        if from < first {
            return Ok(Some(from));
        }
        // The chain may have skipped that number.
        Ok(self.archived(first - 1, true).await?.map(|record| *record.settles.start()))
    }
}
