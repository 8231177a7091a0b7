//! How an "available" whose sync is still under way at its deadline is marked, in case the process
//! dies before the log can strike it out.
//!
//! The mark is an empty file that is named after that very record. Another thread makes it, since the
//! log's is waiting for the sync.
//!
//! Invariant: a record that has a mark is never told. So a mark that is lost changes no verdict.

use std::sync::{Arc, Mutex, PoisonError};

use crate::Folder;

const PREFIX: &str = "verdicts.overdue-";

/// What another thread can do about a sync of the verdict log that takes too long.
#[derive(Clone)]
pub struct Overdue {
    folder: Arc<dyn Folder>,
    /// The slot and the mark of the "available" that is being written, until one thread takes them.
    writing: Arc<Mutex<Option<(u64, String)>>>,
}

impl Overdue {
    pub(crate) fn new(folder: Arc<dyn Folder>) -> Self {
        Self { folder, writing: Arc::default() }
    }

    /// Says that the deadline of `slot` has passed. If its "available" is still being written, that is
    /// then late, for this run and the next.
    pub fn mark(&self, slot: u64) {
        if let Some(name) = self.take(slot) {
            _ = self.folder.create(&name).and_then(|_| self.folder.sync());
        }
    }

    /// Notes that `record`, which says "available" of `slot`, is about to be written.
    pub(crate) fn begin(&self, slot: u64, record: &[u8]) {
        *self.writing.lock().unwrap_or_else(PoisonError::into_inner) = Some((slot, name(record)));
    }

    /// Ends the writing for `slot`. It gives the mark's name to the first who calls it, and only if
    /// that is the log may the record be told.
    pub(crate) fn take(&self, slot: u64) -> Option<String> {
        let mut writing = self.writing.lock().unwrap_or_else(PoisonError::into_inner);
        writing.take_if(|it| it.0 == slot).map(|it| it.1)
    }

    /// Whether `record` has a mark.
    pub(crate) fn is_marked(&self, record: &[u8]) -> std::io::Result<bool> {
        Ok(self.folder.list()?.contains(&name(record)))
    }

    /// Removes all marks, once the log has durably struck their records out.
    pub(crate) fn clear(&self) {
        let names = self.folder.list().unwrap_or_default();
        names.iter().filter(|it| it.starts_with(PREFIX)).for_each(|it| _ = self.folder.remove(it));
    }
}

fn name(record: &[u8]) -> String {
    format!("{PREFIX}{}", &blake3::hash(record).to_hex()[..32])
}
