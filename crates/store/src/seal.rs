//! How a process proves that it has the very log that an earlier one left, and so may take over that one's slots.
//!
//! The seal is the folder's [note](Folder::note). It goes with no copy, is not rolled back with the file system,
//! waits for no disk, and ends with a reboot, which cannot be told from the restoring of an image. It holds the
//! log's ID, the slots that have lately been closed, and the slot of the log's last record. A process that finds
//! it, beside a log with that record, keeps the ID. Any other gets a new ID, to which no slot has been given.
//!
//! Invariants:
//! - A slot is closed in the seal before its verdict is written. So no two processes with one ID decide it,
//!   whatever happens to the folder.
//! - A seal that cannot be written is removed. That costs the open slots, and changes no verdict.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::Folder;

/// How many closed slots it keeps: far more than can be open at once.
const CLOSED_KEPT: usize = 64;
/// What stands for a slot where there is none.
const NONE: u64 = u64::MAX;
/// The context of its checksum. A note in any other format is void.
const FORMAT: &str = "larkspur seal v2";

#[derive(Default)]
struct Seal {
    /// The log's ID. Nothing is written until there is one.
    id: Option<u64>,
    /// The slot of the last record that was written to the log.
    last_record: Option<u64>,
    /// The slots that no later process may decide, in the order of their closing.
    closed: VecDeque<u64>,
    /// Whether the last write has failed, which has then been logged.
    is_failing: bool,
}

impl Seal {
    fn decode(note: &[u8]) -> Option<Self> {
        let (body, checksum) = note.split_last_chunk()?;
        (blake3::derive_key(FORMAT, body) == *checksum).then_some(())?;
        let mut numbers = body.as_chunks().0.iter().copied().map(u64::from_le_bytes);
        let (id, last_record) = (numbers.next(), numbers.next().filter(|&slot| slot != NONE));
        let closed = numbers.filter(|&slot| slot != NONE).collect();
        Some(Self { id, last_record, closed, is_failing: false })
    }

    /// Its length is fixed, so that a kill never leaves half a note.
    fn encode(&self) -> Option<Vec<u8>> {
        let mut numbers = vec![self.id?, self.last_record.unwrap_or(NONE)];
        numbers.extend(&self.closed);
        numbers.resize(2 + CLOSED_KEPT, NONE);
        let mut note = Vec::from_iter(numbers.into_iter().flat_map(u64::to_le_bytes));
        note.extend(blake3::derive_key(FORMAT, &note));
        Some(note)
    }
}

/// What writes a folder's seal. Clones share it, so that a slot can be closed while the log's thread waits for the disk.
#[derive(Clone)]
pub struct Sealer {
    folder: Arc<dyn Folder>,
    seal: Arc<Mutex<Seal>>,
}

impl Sealer {
    /// Takes over the seal in `folder`. Its ID is kept only if the log `has_record` of the slot that it names.
    pub(crate) fn open(folder: Arc<dyn Folder>, has_record: impl Fn(u64) -> bool) -> Self {
        let found = folder.note().and_then(|note| Seal::decode(&note));
        let found = found.filter(|seal| seal.last_record.is_none_or(&has_record));
        let sealer = Self { folder, seal: Arc::new(Mutex::new(found.unwrap_or_default())) };
        // If it cannot be written now, the last process may have failed to close a slot in it.
        if !sealer.change(|_| ()) {
            sealer.seal.lock().id = None;
        }
        sealer
    }

    /// The log's ID, which becomes the `fresh` one if it has none, and the slots that have lately been closed.
    pub(crate) fn identify(&self, fresh: u64) -> (u64, Vec<u64>) {
        self.change(|seal| _ = seal.id.get_or_insert(fresh));
        let seal = self.seal.lock();
        (seal.id.unwrap_or(fresh), seal.closed.iter().copied().collect())
    }

    /// Keeps every later process with this log's ID from deciding `slot`. It waits for no disk.
    pub fn close(&self, slot: u64) {
        self.change(|seal| {
            seal.closed.retain(|&earlier| earlier != slot);
            if seal.closed.len() == CLOSED_KEPT {
                seal.closed.pop_front();
            }
            seal.closed.push_back(slot);
        });
    }

    /// Notes that the log's file has a record of `slot`, so that an older file is not taken for it.
    pub(crate) fn note_record(&self, slot: u64) {
        self.change(|seal| seal.last_record = Some(slot));
    }

    /// Changes the seal, and says whether the folder's note now has it.
    fn change(&self, change: impl FnOnce(&mut Seal)) -> bool {
        let mut seal = self.seal.lock();
        change(&mut seal);
        let Some(note) = seal.encode() else { return false };
        let outcome = self.folder.set_note(&note);
        let was_failing = std::mem::replace(&mut seal.is_failing, outcome.is_err());
        if let Err(error) = &outcome {
            cov_mark::hit!(seal_is_removed_for_want_of_a_write);
            _ = self.folder.set_note(&[]);
            if !was_failing {
                tracing::warn!(%error, "a restart will cost the open slots; set RUNTIME_DIRECTORY to a tmpfs with room");
            }
        }
        outcome.is_ok()
    }
}
