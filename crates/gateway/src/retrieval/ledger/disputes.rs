//! The slots on which the consensus client contradicts the ledger. Nothing is denied while there is one.
//!
//! A dispute is written to `data_dir` and to the archive, so that either may fail or be lost.

use std::sync::Arc;

use larkspur_chain_view::decisions::Contradiction;
use larkspur_wire::{Decision, PublicKey, Time};
use tokio::sync::{Mutex, OnceCell};
use tokio::time::{sleep, timeout};

use super::{ARCHIVE_PATIENCE, IdentityError, Ledger};
use crate::retrieval::catalogue::Catalogue;

/// One gateway's access to the archive's copy of its disputes.
#[derive(Default)]
pub(super) struct Archived {
    key: Option<PublicKey>,
    recalled: OnceCell<()>,
    /// Whether that copy may have a dispute. The lock keeps the writes in order.
    may_have_some: Mutex<bool>,
}

impl Ledger {
    /// Has the gateway keep its disputes in the archive too, under its `key`.
    pub(crate) fn with_key(mut self, key: PublicKey) -> Self {
        self.archived_disputes.key = Some(key);
        self
    }

    /// Notes that the client contradicts the ledger on `slot`, unless it has also agreed with it.
    pub(super) async fn dispute(&self, slot: u64, contradiction: &Contradiction) {
        let (Contradiction::Ledger(record) | Contradiction::Decision(record)) = *contradiction;
        if self.add_dispute(slot, record) {
            let note = self.notebook.append(format!("disputes/{slot}"), format!("\n{record}"));
            // The refusal is right whatever the disks do, and a node must go on. Both are tried again.
            if let (Err(_), false) = tokio::join!(note.saved_soon(), self.archive_disputes_soon()) {
                tracing::error!(slot, "a dispute is not yet on disk, so a restart would forget it");
            }
        }
    }

    /// Notes that in memory, and tells whether it is news.
    fn add_dispute(&self, slot: u64, record: u64) -> bool {
        let told = self.state.read(|snapshot| snapshot.decisions.settling(slot).cloned());
        self.catalogue.send_if_modified(|catalogue| {
            let known = catalogue.settling(slot..=slot);
            !told.is_some_and(|told| known.is_some_and(|it| it.is_of(&told)))
                && catalogue.disputed.insert(slot, record).is_none()
        })
    }

    /// Ends the disputes on the slots that `decision` settles, which is in the ledger.
    pub(super) async fn end_disputes(&self, decision: &Decision) {
        let slots: Vec<_> =
            self.catalogue.borrow().disputed.range(decision.settles()).map(|it| *it.0).collect();
        for slot in slots {
            self.catalogue.send_modify(|catalogue| _ = catalogue.disputed.remove(&slot));
            let note = self.notebook.remove(format!("disputes/{slot}"));
            if tokio::join!(note.saved_soon(), self.archive_disputes_soon()) != (Ok(()), true) {
                tracing::warn!(slot, "a dispute has ended, but a restart would bring it back");
            }
        }
    }

    /// Takes in the disputes that earlier runs left in the archive, unless that has been done.
    pub(in crate::retrieval) async fn recall_archived_disputes(&self) -> Result<(), IdentityError> {
        let Archived { key: Some(key), recalled, may_have_some } = &self.archived_disputes else {
            return Ok(());
        };
        let recall = || async {
            self.recall_identity().await?;
            let disputes = self.archive.disputes(*key).await?;
            *may_have_some.lock().await = !disputes.is_empty();
            for (slot, record) in disputes {
                self.add_dispute(slot, record);
            }
            Ok(())
        };
        recalled.get_or_try_init(recall).await.copied()
    }

    /// Makes the archive's copy say what memory does.
    async fn archive_disputes(&self) -> Result<(), IdentityError> {
        self.recall_archived_disputes().await?;
        let mut may_have_some = self.archived_disputes.may_have_some.lock().await;
        let disputes = self.catalogue.borrow().disputed.clone();
        *may_have_some |= !disputes.is_empty();
        if let Some(key) = self.archived_disputes.key.filter(|_| *may_have_some) {
            self.archive.put_disputes(key, &disputes).await?;
            *may_have_some = !disputes.is_empty();
        }
        Ok(())
    }

    async fn archive_disputes_soon(&self) -> bool {
        timeout(ARCHIVE_PATIENCE, Box::pin(self.archive_disputes())).await == Ok(Ok(()))
    }

    /// Writes that copy in each slot in which there is a dispute, and asks about old ones, until it is dropped.
    pub(in crate::retrieval) async fn watch_disputes(&self) {
        loop {
            // A store that fails says so itself.
            _ = self.archive_disputes().await;
            self.want_disputed().await;
            sleep(self.timing().slot()).await;
        }
    }

    /// Takes in the disputes that earlier runs left open.
    pub(in crate::retrieval) async fn recall_disputes(&self) {
        let disputes = self.notebook.insist(|files| {
            let slots = files.list("disputes")?.into_iter().filter_map(|it| it.parse::<u64>().ok());
            let record =
                |slot| files.read(&format!("disputes/{slot}")).ok()?.lines().last()?.parse().ok();
            Ok(Vec::from_iter(slots.map(|slot| (slot, record(slot).unwrap_or(slot)))))
        });
        let disputes = disputes.await;
        self.catalogue.send_modify(|catalogue| {
            catalogue.disputed.extend(disputes);
            catalogue.has_earlier_disputes = true;
        });
        // The client may have borne some out while the disk was slow.
        let told: Vec<_> = self.state.read(|snapshot| snapshot.decisions.iter().cloned().collect());
        for told in told {
            if self.catalogue.borrow().settling(told.settles()).is_some_and(|it| it.is_of(&told)) {
                self.end_disputes(&told).await;
            }
        }
    }

    /// A record that is in doubt, or that the client contradicts, whether or not that has been noticed yet.
    pub(in crate::retrieval) fn disputed(&self) -> Option<u64> {
        let told: Vec<_> = self.state.read(|snapshot| snapshot.decisions.iter().cloned().collect());
        let catalogue = self.catalogue.borrow();
        let contradicted = |told: &Arc<Decision>| {
            Some(catalogue.settling(told.settles()).filter(|it| !it.is_of(told))?.slot())
        };
        let noticed = catalogue.disputed.values().chain(&catalogue.doubted).next().copied();
        noticed.or_else(|| told.iter().find_map(contradicted))
    }

    /// Whether the index speaks for a recent slot whose record has yet to be held against the
    /// client's decision. Another gateway may have sealed it with a false one.
    pub(in crate::retrieval) fn has_unvetted(&self, catalogue: &Catalogue) -> bool {
        let told: Vec<_> = self.state.read(|snapshot| snapshot.decisions.iter().cloned().collect());
        let latest = catalogue.recent.values().next_back().map_or(Time(0), |record| record.start);
        // After a halt the client still speaks of slots that are hours old.
        let is_recent = |told: &&Arc<Decision>| {
            latest.since(told.info.start) < self.timing().custody()
                || !catalogue.is_crowded_out(told.info.slot)
        };
        told.iter().filter(is_recent).any(|told| {
            catalogue.is_settled(told.info.slot) && catalogue.settling(told.settles()).is_none()
        })
    }
}
