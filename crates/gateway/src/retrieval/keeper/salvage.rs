//! Keeping the last hour's blobs whole after `data_dir` has been lost.
//!
//! The archive may be a backup then, and nothing shows which payloads were confirmed after it was made.
//! So all payloads of the slots that began before the loss are copied, while custodians still have them.

use larkspur_wire::Time;

use super::{Keeper, Trouble};
use crate::retrieval::wanted::Wanted;

const NOTE: &str = "salvage";

impl Keeper {
    /// Has the blobs copied that began before `lost_at`, or before a loss that an earlier run has found.
    pub(crate) async fn salvage(&self, lost_at: Option<Time>) {
        let notebook = &self.ledger.notebook;
        let until = match lost_at {
            Some(time) => {
                tracing::warn!(
                    "`data_dir` has lost its notes of earlier puts, so the last hour's blobs are \
                     archived whole; if the archive is a backup, it may lack older puts"
                );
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

    fn is_salvaged(&self, slot: u64) -> bool {
        self.ledger.decision(slot).is_some_and(|told| told.info.start < self.notes().salvages_until)
    }

    /// What is to be kept of the blob of `slot`, whoever put it.
    pub(super) fn wanted_of(&self, slot: u64) -> Wanted {
        if self.is_salvaged(slot) { Wanted::new(true, &[]) } else { self.wanted.clone() }
    }
}
