//! Keeping the last hour's blobs whole after `data_dir` has been lost or restored.
//!
//! The archive may be a backup then, and nothing shows which payloads were confirmed after it was made.
//! So all payloads of the slots that began before the loss are copied, while custodians still have them.

use std::time::Duration;

use larkspur_wire::Time;
use tokio::time::sleep;

use super::{Keeper, Trouble};
use crate::notebook::Note;
use crate::retrieval::wanted::Wanted;

const NOTE: &str = "salvage";

impl Keeper {
    /// Has the blobs copied that began before `lost_at`, or before a loss that an earlier run has found.
    pub(crate) async fn salvage(&self, lost_at: Option<Time>) {
        let notebook = &self.ledger.notebook;
        let until = match lost_at {
            Some(time) => {
                tracing::warn!(
                    "`data_dir` may lack notes of earlier puts, so the last hour's blobs are \
                     archived whole; if the archive is a backup, it may lack older puts"
                );
                let time = time.max(self.notes().salvages_until);
                notebook.replace(NOTE.into(), time.0.to_string()).in_background();
                time
            }
            None => Time(notebook.insist(|files| files.read(NOTE)).await.parse().unwrap_or(0)),
        };
        self.notes().salvages_until = until;
        let slots = Vec::from_iter(self.ledger.catalogue.borrow().recent.keys().copied());
        for slot in slots {
            if self.is_salvaged(slot) && self.is_uncopied(slot).await {
                self.notes().troubles.entry(slot).or_insert(Trouble::Uncopied);
            }
        }
    }

    /// The note by which the next run goes on with a salvage.
    pub(crate) fn note_of_salvage(&self) -> Note {
        self.ledger.notebook.changes_to(NOTE.into())
    }

    /// Whether no gateway was running on the archive when this one `joined`, though one had confirmed a
    /// put into it. This returns only if this run has had to write the record of a slot that was decided
    /// well before that.
    pub(crate) async fn was_unattended(&self, joined: Time) -> bool {
        let (mut catalogue, slot) =
            (self.ledger.catalogue.subscribe(), self.ledger.timing().slot());
        // A client that is catching up makes the chain seem later than it is, so the least lag counts.
        let mut least_lag = self.ledger.timing().custody();
        let unrecorded = loop {
            let written = catalogue.borrow_and_update().oldest_written;
            least_lag = least_lag.min(self.lag_of_decisions().unwrap_or(least_lag));
            match written.filter(|(_, start)| *start + least_lag.max(slot) + slot < joined) {
                Some((unrecorded, _)) => break unrecorded,
                None => catalogue.changed().await.expect("the ledger is a sender"),
            }
        };
        loop {
            match self.ledger.archive.has_put_before(unrecorded).await {
                Ok(has_put) => return has_put,
                Err(_) => sleep(slot).await,
            }
        }
    }

    /// How long before the latest announced slot the latest decided one began.
    fn lag_of_decisions(&self) -> Option<Duration> {
        self.ledger.state.read(|snapshot| {
            let announced = snapshot.schedule.slots.values().next_back()?.start;
            Some(announced.since(snapshot.decisions.latest()?.info.start))
        })
    }

    fn is_salvaged(&self, slot: u64) -> bool {
        self.ledger.decision(slot).is_some_and(|told| told.info.start < self.notes().salvages_until)
    }

    /// What is to be kept of the blob of `slot`, whoever put it.
    pub(super) fn wanted_of(&self, slot: u64) -> Wanted {
        if self.is_salvaged(slot) { Wanted::new(true, &[]) } else { self.wanted.clone() }
    }
}
