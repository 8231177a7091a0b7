//! The last slot for which a gateway has made an offer, as its archive has it.
//!
//! A `data_dir` that was wiped or restored lacks the trails of offers that may still stand. The archive
//! shows that, and every payload then counts as offered for that slot.
//!
//! Invariant: no offer is made for a slot until the archive has that slot or a later one.

mod lost_notes;

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use larkspur_builder::offer_stands;
use larkspur_wire::{SlotInfo, Time};
use tokio::sync::{Mutex, OnceCell};
use tokio::time::sleep;

pub(crate) use self::lost_notes::Provenance;
use crate::gateway::Gateway;
use crate::retrieval::archive::ArchiveError;
use crate::trails::Trail;

const RETRY_AFTER: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct LastOffer {
    of_earlier_runs: OnceCell<Option<Trail>>,
    /// When the one that this run has written lapses.
    written: Mutex<Time>,
    /// Whether the notes are known to be those that the last run left. A copy may lack some trails of its last slot.
    are_notes_original: AtomicBool,
    /// Held while the stamp is replaced.
    stamping: Mutex<()>,
}

fn trail_of(info: &SlotInfo) -> Trail {
    Trail {
        unseen: info.slot,
        lapses: info.start + offer_stands(info.timing),
        builder: info.builder.key,
    }
}

impl Gateway {
    /// The last offer of earlier runs, however long the archive takes to give it.
    pub(crate) async fn last_offer_of_earlier_runs(&self) -> Option<Trail> {
        let read = || async {
            loop {
                let last = self.ledger.archive.last_offer(self.builders.key()).await;
                // Another archive knows nothing of this gateway's offers.
                let is_own = self.ledger.check_identity().await;
                match is_own.map_err(|_| ArchiveError::Unreachable).and(last) {
                    Ok(trail) => return Some(trail),
                    Err(ArchiveError::Missing) => return None,
                    Err(ArchiveError::Unreachable) => sleep(RETRY_AFTER).await,
                    Err(_) => break,
                }
            }
            let latest = self
                .state
                .wait_for(|snapshot| snapshot.schedule.slots.values().next_back().cloned());
            Some(trail_of(&*latest.await))
        };
        *self.last_offer.of_earlier_runs.get_or_init(read).await
    }

    /// Until when offers of earlier runs may stand.
    pub(crate) fn earlier_offers_lapse(&self) -> Option<Time> {
        let Some(last) = self.last_offer.of_earlier_runs.get() else { return Some(Time(u64::MAX)) };
        Some(last.as_ref()?.lapses)
    }

    /// The same, if the notebook's trails do not reach that far.
    pub(crate) fn unknown_offers_lapse(&self) -> Option<Time> {
        self.earlier_offers_lapse().filter(|lapses| !self.trails.has_recalled(*lapses))
    }

    /// Whether offers whose trails are lost may have published a payload, and the ledger does not show it yet.
    pub(crate) fn has_unseen_offers(&self) -> bool {
        let lapses = match self.last_offer.are_notes_original.load(Ordering::Relaxed) {
            true => self.unknown_offers_lapse(),
            false => self.earlier_offers_lapse(),
        };
        lapses.is_some_and(|lapses| {
            let head = self.keeper.head();
            head.is_none_or(|(slot, start, _)| start < lapses || !self.sees_up_to(Some(slot)))
        })
    }

    /// Returns once the archive shows that offers may be made for the slot of `info`.
    pub(crate) async fn note_offers_for(&self, info: &SlotInfo) {
        let earlier = self.last_offer_of_earlier_runs().await.map_or(Time(0), |last| last.lapses);
        let (trail, mut written) = (trail_of(info), self.last_offer.written.lock().await);
        while earlier.max(*written) < trail.lapses {
            match self.ledger.archive.put_last_offer(self.builders.key(), trail).await {
                Ok(()) => *written = trail.lapses,
                Err(_) => sleep(RETRY_AFTER).await,
            }
        }
    }
}
