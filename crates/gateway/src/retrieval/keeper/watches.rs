//! Watching what belongs to no one slot: the store, the archive's description, and the notes.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::{Keeper, PAUSE, Trouble};
use crate::retrieval::archive::ArchiveError;

impl Keeper {
    /// Finds out in each slot whether the archive is still the same one.
    pub(super) async fn watch_identity(&self) {
        loop {
            let is_own =
                self.ledger.check_identity().await.is_ok() && self.ledger.keep_mark().await.is_ok();
            sleep(if is_own { self.ledger.timing().slot() } else { PAUSE }).await;
        }
    }

    /// Learns how far back the ledger goes, in each slot and whenever its first slot has changed.
    pub(super) async fn watch_reach(&self) {
        let mut due = Instant::now();
        loop {
            let is_due =
                due <= Instant::now() || !self.ledger.catalogue.borrow().knows_first_slot();
            if is_due && self.ledger.keep_reach().await.is_ok() {
                due = Instant::now() + self.ledger.timing().slot();
            }
            sleep(PAUSE).await;
        }
    }

    /// Tests the store, and finds out when a failing one works again. No put is taken on until then.
    pub(super) async fn watch_store(&self) {
        let archive = &self.ledger.archive;
        loop {
            let is_refused = archive.test_store().await.is_err() && archive.refusal().is_some();
            if archive.is_failing() || archive.is_unlistable() {
                _ = archive.probe().await;
            }
            if archive.is_unlistable() {
                _ = archive.receipts(0).await;
            }
            self.notes().is_unlistable = archive.is_unlistable();
            sleep(if is_refused { self.ledger.timing().slot() } else { PAUSE }).await;
        }
    }

    /// Learns where the ledger begins, and writes that again if the archive loses it.
    pub(super) async fn watch_origin(&self) {
        let archive = &self.ledger.archive;
        loop {
            _ = self.ledger.origin().await;
            sleep(self.ledger.timing().slot()).await;
            let Err(error) = archive.insist(|| archive.origin()).await else { continue };
            // An archive that was emptied must not get the origin by which it would pass for the old one.
            if error == ArchiveError::Unreachable || self.ledger.check_identity().await.is_err() {
                continue;
            }
            // An operator may remove a mistyped origin while the gateway is down.
            let noted = self.ledger.noted_origin().await.filter(|_| error != ArchiveError::Missing);
            let origin = self.ledger.catalogue.borrow().origin.or(noted);
            if let Some(origin) = origin
                && archive.keep_origin(origin).await.is_ok()
            {
                self.note_mended(origin);
            } else if error != ArchiveError::Missing {
                archive.note_damaged("origin", error);
            }
        }
    }

    /// Has each slot checked soon for which the archive lacks a receipt that it once had. That is
    /// done at the start, since an archive is restored while its gateways are down, and each day.
    pub(super) async fn review_receipts(&self) {
        let mut next_round = Instant::now();
        loop {
            let mut slots = self.receipts.unread();
            if next_round <= Instant::now() {
                slots.extend(self.receipts.slots().await);
                next_round = Instant::now() + Duration::from_hours(24);
            }
            for slot in slots.into_iter().rev() {
                let Ok(own) = self.receipts.noted(slot).await else { continue };
                loop {
                    match self.ledger.archive.receipts(slot).await {
                        Ok(stored) if own.is_subset(&stored) => break,
                        Ok(_) => break self.suspect(slot),
                        Err(_) => sleep(self.ledger.timing().slot()).await,
                    }
                }
            }
            sleep(PAUSE).await;
        }
    }

    /// Takes in the damage that earlier runs have found. A round may take days to find it again.
    pub(super) async fn recall_damage(&self) {
        let names = self.ledger.notebook.insist(|files| files.list("damaged")).await;
        let slots = names.iter().filter_map(|it| it.parse().ok());
        self.notes().troubles.extend(slots.map(|slot| (slot, Trouble::Damaged)));
    }
}
