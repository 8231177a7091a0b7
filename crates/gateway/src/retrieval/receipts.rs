//! A gateway's own copy of its archive's receipts.
//!
//! An archive that goes back to an older state, such as a backup, loses its receipts along with
//! their payloads. With this copy the last hour's are mended, and the last week's loss is reported.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use super::archive::Receipt;
use crate::notebook::Notebook;

/// How many slots' receipts stay in the notebook: a week's, if each slot has some.
const SLOTS_KEPT: usize = 7 * 7200;

/// The receipts that a gateway has written or seen.
pub(super) struct Receipts {
    notebook: Notebook,
    memory: Arc<Mutex<Memory>>,
}

#[derive(Default)]
struct Memory {
    /// The last hour's, which outlast a notebook that fails.
    recent: BTreeMap<u64, BTreeSet<Receipt>>,
    /// The lines that have yet to be written. Puts that are confirmed together share a sync.
    unsaved: BTreeMap<u64, String>,
}

impl Receipts {
    pub fn new(notebook: Notebook) -> Self {
        Self { notebook, memory: Arc::default() }
    }

    /// The slots that have receipts in the notebook. It drops those that are too old.
    pub async fn slots(&self) -> BTreeSet<u64> {
        let names = self.notebook.insist(|files| files.list("receipts")).await;
        let mut slots: BTreeSet<u64> = names.iter().filter_map(|it| it.parse().ok()).collect();
        while slots.len() > SLOTS_KEPT {
            self.forget(slots.pop_first().expect("there are many")).await;
        }
        slots
    }

    /// The receipts of `slot` in the notebook, however long that takes to answer.
    pub async fn noted(&self, slot: u64) -> BTreeSet<Receipt> {
        let text = self.notebook.insist(move |files| match files.read(&file(slot)) {
            // One file on a bad sector must not hide the others.
            Err(error) => {
                Ok(String::new()).inspect(|_| tracing::warn!(slot, %error, "receipts are lost"))
            }
            text => text,
        });
        text.await.lines().filter_map(Receipt::parse).collect()
    }

    /// The receipts of `slot`, as far as they can be had now.
    pub async fn of(&self, slot: u64) -> BTreeSet<Receipt> {
        let text = self.notebook.work(move |files| files.read(&file(slot))).await;
        let mut receipts: BTreeSet<_> =
            text.iter().flat_map(|it| it.lines()).filter_map(Receipt::parse).collect();
        receipts.extend(lock(&self.memory).recent.get(&slot).into_iter().flatten());
        receipts
    }

    /// Notes `receipts` for a `slot` of the last hour.
    pub async fn add(&self, slot: u64, receipts: impl IntoIterator<Item = Receipt>) {
        {
            let Memory { recent, unsaved } = &mut *lock(&self.memory);
            for receipt in receipts {
                if recent.entry(slot).or_default().insert(receipt) {
                    // Each starts a line, so that one which a crash cut short spoils no other.
                    unsaved.entry(slot).or_default().extend(["\n", &receipt.name()]);
                }
            }
        }
        let memory = self.memory.clone();
        let save = self.notebook.work(move |files| {
            let unsaved = std::mem::take(&mut lock(&memory).unsaved);
            unsaved.iter().try_for_each(|(slot, lines)| files.append(&file(*slot), lines))
        });
        save.await;
    }

    /// Removes the receipts of an old `slot` from the notebook.
    pub async fn forget(&self, slot: u64) {
        self.notebook.work(move |files| files.remove(&file(slot))).await;
    }

    /// Leaves the slots up to `last` to the notebook alone.
    pub fn expire(&self, last: u64) {
        let Memory { recent, unsaved } = &mut *lock(&self.memory);
        recent.retain(|slot, _| *slot > last);
        unsaved.retain(|slot, _| *slot > last);
    }
}

fn file(slot: u64) -> String {
    format!("receipts/{slot}")
}

fn lock(memory: &Mutex<Memory>) -> MutexGuard<'_, Memory> {
    memory.lock().unwrap_or_else(PoisonError::into_inner)
}
