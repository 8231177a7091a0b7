//! A gateway's own copy of its archive's receipts.
//!
//! An archive that goes back to an older state, such as a backup, loses its receipts along with
//! their payloads. With this copy the last hour's are mended, and the last week's loss is reported.

use std::collections::{BTreeMap, BTreeSet};

use larkspur_rollup::bundle::Digest;
use parking_lot::Mutex;

use super::archive::Receipt;
use crate::notebook::{Note, Notebook, NotesError};

/// How many slots' receipts stay in the notebook: a week's, if each slot has some.
const SLOTS_KEPT: usize = 7 * 7200;

/// The receipts that a gateway has written or seen.
pub(super) struct Receipts {
    notebook: Notebook,
    memory: Mutex<Memory>,
    early: tokio::sync::Mutex<Early>,
}

#[derive(Default)]
struct Memory {
    /// The last hour's, which outlast a notebook that fails.
    recent: BTreeMap<u64, BTreeSet<Receipt>>,
    /// The slots whose file could not be read at the last try.
    unread: BTreeSet<u64>,
}

/// The payloads that the notebook shows as confirmed before the ledger's first slot. As a rule there are none.
#[derive(Default)]
struct Early {
    /// The first slot that has yet to be read.
    unread_from: u64,
    slots: BTreeMap<Digest, u64>,
}

impl Receipts {
    pub fn new(notebook: Notebook) -> Self {
        Self { notebook, memory: Mutex::default(), early: Default::default() }
    }

    /// The slots that have receipts in the notebook. It drops those that are too old.
    pub async fn slots(&self) -> BTreeSet<u64> {
        let names = self.notebook.insist(|files| files.list("receipts")).await;
        let mut slots: BTreeSet<u64> = names.iter().filter_map(|it| it.parse().ok()).collect();
        while slots.len() > SLOTS_KEPT {
            let oldest = slots.pop_first().expect("there are many");
            self.notebook.remove(file(oldest)).in_background();
        }
        slots
    }

    /// The receipts of `slot` in the notebook. After an error the slot is among the [unread](Self::unread).
    pub async fn noted(&self, slot: u64) -> Result<BTreeSet<Receipt>, NotesError> {
        let text = self.notebook.read(file(slot)).await;
        match text {
            Ok(_) => self.memory.lock().unread.remove(&slot),
            Err(NotesError) => self.memory.lock().unread.insert(slot),
        };
        Ok(parse(&text?))
    }

    /// A slot before `end` in which the notebook shows the payload with `digest` as confirmed.
    pub async fn confirmed_before(
        &self,
        end: u64,
        digest: Digest,
    ) -> Result<Option<u64>, NotesError> {
        let mut early = self.early.lock().await;
        if early.unread_from < end {
            for &slot in self.slots().await.range(early.unread_from..end) {
                let digests = self.noted(slot).await?.into_iter().filter_map(Receipt::digest);
                early.slots.extend(digests.map(|digest| (digest, slot)));
                early.unread_from = slot + 1;
            }
            early.unread_from = end;
        }
        Ok(early.slots.get(&digest).copied())
    }

    /// The slots whose receipts could not be read, and have not been [`Self::noted`] since.
    pub fn unread(&self) -> BTreeSet<u64> {
        self.memory.lock().unread.clone()
    }

    /// The receipts of `slot`, as far as they can be had now. If some cannot, the slot is among the unread.
    pub async fn of(&self, slot: u64) -> BTreeSet<Receipt> {
        let text = self.notebook.read(file(slot)).await;
        let mut memory = self.memory.lock();
        let mut receipts = memory.recent.get(&slot).cloned().unwrap_or_default();
        match text {
            Ok(text) => receipts.extend(parse(&text)),
            Err(NotesError) => drop(memory.unread.insert(slot)),
        }
        receipts
    }

    /// Those receipts of a `slot` of the last hour that are in memory.
    pub fn recent(&self, slot: u64) -> BTreeSet<Receipt> {
        self.memory.lock().recent.get(&slot).cloned().unwrap_or_default()
    }

    /// Notes `receipts` for a `slot` of the last hour.
    pub fn add(&self, slot: u64, receipts: impl IntoIterator<Item = Receipt>) -> Note {
        let recent = &mut self.memory.lock().recent;
        for receipt in receipts {
            if recent.entry(slot).or_default().insert(receipt) {
                self.notebook.append(file(slot), format!("\n{}", receipt.name())).in_background();
            }
        }
        // One that was known already may still be dirty.
        self.notebook.changes_to(file(slot))
    }

    /// Removes the receipts of an old `slot` from the notebook.
    pub async fn forget(&self, slot: u64) -> Result<(), NotesError> {
        self.notebook.remove(file(slot)).saved_soon().await
    }

    /// Leaves the slots up to `last` to the notebook alone.
    pub fn expire(&self, last: u64) {
        self.memory.lock().recent.retain(|slot, _| *slot > last);
    }
}

fn file(slot: u64) -> String {
    format!("receipts/{slot}")
}

fn parse(text: &str) -> BTreeSet<Receipt> {
    text.lines().filter_map(Receipt::parse).collect()
}
