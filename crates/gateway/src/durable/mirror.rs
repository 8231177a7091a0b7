//! The archive's copy of a gateway's queue, from which a `data_dir` that was wiped or restored gets its
//! puts back. `journal/a-queue-in-the-archive.md` has the design.
//!
//! An archive deletes nothing, so each file of the queue lies in a numbered *cell*, which is emptied
//! and used again when its put has ended.
//!
//! Invariants:
//! - A cell gets its label after its bytes, and loses it before them.
//! - A cell is emptied only once its put has ended.
//! - A put that `data_dir` has seen to its end never comes back, even from a restored archive.

mod restore;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use larkspur_wire::PublicKey;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::refusal::PutRefusal;
use crate::retrieval::archive::ArchiveError;
use crate::retrieval::archive::queues::{Label, PART_BYTES, Queue};
use crate::retrieval::ledger::Ledger;
use crate::ticket::Ticket;

/// The note with the least and the greatest number of a ticket whose put has ended.
const ENDED: &str = "ended";
/// The least count of cells that is written, so that a short queue never changes it.
const CELLS_MIN: u64 = 16;
/// How many parts of one file are moved at once.
const PARTS_AT_ONCE: usize = 4;
/// The bytes that are uploaded at once. They leave half of the store's turns to confirmations.
const UPLOADS_BYTES_MAX: usize = 8 * PART_BYTES;
/// How long an emptied cell stays unused. Some stores take one write a second for each name.
const REST: Duration = Duration::from_secs(2);
/// The same after a write to it got no answer, and so may yet take effect.
const REST_AFTER_FAILURE: Duration = Duration::from_hours(1);
/// The pause after the check of each cell.
const CHECK_PAUSE: Duration = Duration::from_secs(1);

/// One run's access to the mirror of its gateway's key.
pub(crate) struct Mirror {
    ledger: Arc<Ledger>,
    key: PublicKey,
    state: Mutex<State>,
    uploads: Semaphore,
    /// Held while the count of cells is raised.
    counting: tokio::sync::Mutex<()>,
    /// Held while files are brought back.
    restoring: tokio::sync::Mutex<()>,
    /// When this run first found a cell unreadable.
    unreadable_since: OnceLock<Instant>,
}

#[derive(Default)]
struct State {
    /// The cell of each file.
    cells: BTreeMap<String, Arc<Cell>>,
    /// The free cells below `next`. All from there on are free too.
    free: BTreeSet<u64>,
    next: u64,
    /// How often this run has raised the count of cells, and to what it did last.
    raised: (u64, u64),
    /// What the note [`ENDED`] says.
    ended: Option<RangeInclusive<u64>>,
}

/// The place of one file in the archive.
pub(super) struct Cell {
    number: u64,
    file: String,
    progress: tokio::sync::Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    /// Whether the archive has the file, or needs it no more.
    is_done: bool,
    length: usize,
    /// How many tries to write it have begun, and have not succeeded at once.
    unanswered: usize,
}

impl Mirror {
    pub fn new(ledger: Arc<Ledger>, key: PublicKey) -> Self {
        let (state, counting, restoring, unreadable_since) = Default::default();
        let uploads = Semaphore::new(UPLOADS_BYTES_MAX);
        Self { ledger, key, state, uploads, counting, restoring, unreadable_since }
    }

    fn queue(&self) -> Queue<'_> {
        self.ledger.archive.queue(self.key)
    }

    /// The cell of `file`, which keeps it until it is [released](Self::release).
    pub(super) fn cell(&self, file: String) -> Arc<Cell> {
        let State { cells, free, next, .. } = &mut *self.state.lock();
        let cell = cells.entry(file).or_insert_with_key(|file| {
            let number = free.pop_first().unwrap_or(*next);
            *next = (number + 1).max(*next);
            Arc::new(Cell { number, file: file.clone(), progress: Default::default() })
        });
        cell.clone()
    }

    /// Makes sure that the gateway's own archive has `bytes` in `cell`.
    pub(super) async fn fill(&self, cell: &Cell, bytes: &[u8]) -> Result<(), PutRefusal> {
        let (queue, mut progress) = (self.queue(), cell.progress.lock().await);
        if progress.is_done {
            return Ok(());
        }
        // Another archive may have a put of this key in that cell, and may have come since the last try.
        if self.ledger.archive.is_foreign() || progress.unanswered > 0 {
            self.ledger.check_identity().await?;
        }
        progress.length = bytes.len();
        progress.unanswered += 1;
        let upload = async |part: usize| {
            let bytes = bytes.chunks(PART_BYTES).nth(part).expect("it has so many");
            let _turn = self.uploads.acquire_many(bytes.len() as u32).await;
            queue.put_part(cell.number, part, bytes).await
        };
        let parts = stream::iter(0..bytes.len().div_ceil(PART_BYTES)).map(upload);
        let parts = parts
            .buffer_unordered(PARTS_AT_ONCE)
            .try_fold(true, async |all, is_first_try| Ok(all && is_first_try));
        let (parts, count) = tokio::join!(biased; parts, self.count(cell.number));
        let are_first_tries = count.and(parts)?;
        let label = Label { file: cell.file.clone(), length: bytes.len() };
        let is_first_try = queue.put_label(cell.number, Some(&label)).await?;
        progress.unanswered -= usize::from(are_first_tries && is_first_try);
        self.ledger.check_identity().await?;
        progress.is_done = true;
        Ok(())
    }

    /// Makes sure that the next run looks at `cell`. It asks each time, since the archive may have changed.
    async fn count(&self, cell: u64) -> Result<(), ArchiveError> {
        let (queue, (earlier, _)) = (self.queue(), self.state.lock().raised);
        if queue.cells().await? <= cell {
            let _turn = self.counting.lock().await;
            // One write serves all who have waited for it.
            let (raises, count) = self.state.lock().raised;
            if raises == earlier || count <= cell {
                let count = self.cells_needed();
                queue.put_cells(count).await?;
                self.state.lock().raised = (raises + 1, count);
            }
        }
        Ok(())
    }

    fn cells_needed(&self) -> u64 {
        self.state.lock().next.next_power_of_two().max(CELLS_MIN)
    }

    /// Notes in `data_dir` that the put of `ticket` is ending, so that its cell cannot bring it back once it has an outcome.
    pub(super) async fn note_end(&self, ticket: &Ticket) {
        let note = {
            let (ended, serial) = (&mut self.state.lock().ended, ticket.serial);
            let (least, greatest) = ended.take().map_or((serial, serial), |all| all.into_inner());
            let ended = ended.insert(least.min(serial)..=greatest.max(serial));
            self.ledger.notebook.replace(ENDED.into(), format!("{} {}", ended.start(), ended.end()))
        };
        note.insist().await;
    }

    /// The greatest number of a ticket whose put has ended. New ones must be greater.
    pub(super) fn last_ended(&self) -> u64 {
        self.state.lock().ended.as_ref().map_or(0, |ended| *ended.end())
    }

    /// Every file that has a cell.
    pub(super) fn files(&self) -> BTreeSet<String> {
        self.state.lock().cells.keys().cloned().collect()
    }

    /// Empties the cells of `files`, whose puts have ended, and frees them, however long that takes.
    pub(super) async fn release(&self, files: Vec<String>) {
        let cells = files.iter().filter_map(|file| self.state.lock().cells.remove(file));
        join_all(cells.map(|cell| self.empty(cell))).await;
    }

    async fn empty(&self, cell: Arc<Cell>) {
        let (length, mut has_failed) = {
            let mut progress = cell.progress.lock().await;
            progress.is_done = true;
            (progress.length, progress.unanswered > 0)
        };
        let (queue, number) = (self.queue(), cell.number);
        let empty = || async {
            // Another archive may have a put of this key in that cell.
            self.ledger.check_identity().await?;
            let mut are_first_tries = queue.put_label(number, None).await?;
            for part in 0..length.div_ceil(PART_BYTES) {
                are_first_tries &= queue.put_part(number, part, &[]).await?;
            }
            Ok::<_, PutRefusal>(are_first_tries)
        };
        loop {
            let emptied = Box::pin(empty()).await;
            has_failed |= emptied != Ok(true);
            if emptied.is_ok() {
                break;
            }
            sleep(REST).await;
        }
        sleep(if has_failed { REST_AFTER_FAILURE } else { REST }).await;
        self.state.lock().free.insert(number);
    }

    /// Goes round the count, the labels and the parts, and writes again those that are lost, until it is dropped.
    pub(super) async fn keep_checking(&self) {
        loop {
            sleep(self.ledger.timing().slot()).await;
            let cells = self.state.lock().next;
            if cells > 0 && self.queue().lacks(None).await == Ok(true) {
                let _turn = self.counting.lock().await;
                _ = self.queue().put_cells(self.cells_needed()).await;
            }
            for number in 0..cells {
                // A write that emptied the cell for an earlier put may have taken effect late.
                let is_lost = match self.cell_at(number) {
                    Some(_) => matches!(
                        self.queue().label(number).await,
                        Ok(None) | Err(ArchiveError::Unreadable)
                    ),
                    None => self.queue().lacks(Some(number)).await == Ok(true),
                };
                if is_lost {
                    Box::pin(self.relabel(number)).await;
                }
                if let Some(cell) = self.cell_at(number) {
                    Box::pin(self.check_parts(&cell)).await;
                }
                sleep(CHECK_PAUSE).await;
            }
        }
    }

    /// Writes the parts of `cell` that are empty again, from its file.
    async fn check_parts(&self, cell: &Cell) {
        let is_in_use = || self.state.lock().cells.contains_key(&cell.file);
        // A cell that is being filled is left for the next round.
        let Some(length) =
            cell.progress.try_lock().ok().filter(|it| it.is_done).map(|it| it.length)
        else {
            return;
        };
        for part in 0..length.div_ceil(PART_BYTES) {
            // Most puts end within a few slots, and their bytes should not all be read again.
            sleep(CHECK_PAUSE).await;
            if !is_in_use() {
                return;
            }
            if self.queue().part(cell.number, part).await.is_ok_and(|bytes| bytes.is_empty()) {
                let file = cell.file.clone();
                let bytes = self.ledger.notebook.work_aside(move |files| files.load(&file)).await;
                let Some(bytes) = bytes.ok().filter(|bytes| bytes.len() == length) else { return };
                let bytes = bytes.chunks(PART_BYTES).nth(part).expect("it has so many");
                let mut progress = cell.progress.lock().await;
                if is_in_use() && self.ledger.check_identity().await.is_ok() {
                    let written = self.queue().put_part(cell.number, part, bytes).await;
                    progress.unanswered += usize::from(written != Ok(true));
                }
            }
        }
    }

    fn cell_at(&self, number: u64) -> Option<Arc<Cell>> {
        self.state.lock().cells.values().find(|cell| cell.number == number).cloned()
    }

    async fn relabel(&self, number: u64) {
        if self.ledger.check_identity().await.is_err() {
            return;
        }
        let is_free = self.state.lock().free.remove(&number);
        if is_free {
            let cell = Cell { number, file: String::new(), progress: Default::default() };
            return self.empty(Arc::new(cell)).await;
        }
        let Some(cell) = self.cell_at(number) else { return };
        let mut progress = cell.progress.lock().await;
        let is_in_use = self.state.lock().cells.contains_key(&cell.file);
        if is_in_use && progress.is_done {
            let label = Label { file: cell.file.clone(), length: progress.length };
            let written = self.queue().put_label(number, Some(&label)).await;
            progress.unanswered += usize::from(written != Ok(true));
        }
    }
}
