//! Reading the mirror at the start of a run, and giving `data_dir` the files that it has lost.
//!
//! A live archive looks like a backup that lacks a put's failure. So a put that the original `data_dir`
//! does not vouch for is *doubtful* once it is old enough to have failed, and is then offered no more.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use larkspur_objects::lane::REQUESTS_MAX;
use larkspur_wire::Time;
use tokio::time::{Instant, sleep};

use super::{Cell, ENDED, Mirror, PARTS_AT_ONCE, Progress, REST, State, UPLOADS_BYTES_MAX};
use crate::durable::Outcomes;
use crate::durable::task::insist;
use crate::last_offer::Provenance;
use crate::refusal::PutRefusal;
use crate::retrieval::archive::ArchiveError;
use crate::retrieval::archive::queues::{Label, PART_BYTES};
use crate::ticket::{PAYLOADS, SHARES, Ticket};

/// How long a run whose `data_dir` is the original waits for cells that cannot be read.
const UNREADABLE_MAX: Duration = Duration::from_mins(5);
/// How much of a slot's custody must be left, for a starting gateway to look for its puts there.
const SEARCH_TIME: Duration = Duration::from_mins(5);
/// The cause for a put that only the archive has, and whose slots can no longer be searched.
const TOO_OLD: &str = "the gateway lost its `data_dir`, and the archive's copy may be too old to \
                       offer again; it may have been published";

impl Mirror {
    /// Gives `data_dir` the files of the queue that it has lost, however long that takes. It comes
    /// before all else that a run does with its mirror.
    ///
    /// Gives the doubtful puts, by the `least_life` of a put of so many bytes. Their files are not
    /// brought back, so the next run doubts them too.
    pub(in crate::durable) async fn restore(
        &self,
        outcomes: &Outcomes,
        now: &(dyn Fn() -> Time + Sync),
        least_life: &(dyn Fn(usize) -> Duration + Sync),
    ) -> BTreeSet<Ticket> {
        let notebook = &self.ledger.notebook;
        if !notebook.has_files() {
            return BTreeSet::new();
        }
        // No put of this gateway fails from here on, so a slow start makes none doubtful.
        let started = now();
        let is_overdue =
            |ticket: &Ticket, length| started.since(Time(ticket.serial)) >= least_life(length);
        let known = notebook.insist(|files| {
            let mut known = BTreeSet::new();
            for folder in [PAYLOADS, SHARES] {
                known.extend(files.list(folder)?.iter().map(|name| format!("{folder}/{name}")));
            }
            // Without that note, the outcomes still tell which puts have ended.
            Ok((known, files.read(ENDED).unwrap_or_default()))
        });
        let (known, ended) = known.await;
        let is_a_copy = notebook.insist(Provenance::of).await == Provenance::Copied;
        let ended = ended
            .split_once(' ')
            .and_then(|(least, greatest)| Some(least.parse().ok()?..=greatest.parse().ok()?));
        let _restoring = self.restoring.lock().await;
        let (count, labels) = insist(|| self.labels()).await;
        let (mut lost, mut doubtful) = (Vec::new(), BTreeSet::new());
        if is_a_copy {
            let lengths = BTreeMap::from_iter(labels.values().map(|it| (&it.file, it.length)));
            doubtful.extend(known.iter().filter_map(|file| {
                // The tickets of older versions have no time.
                let ticket = ticket_in(PAYLOADS, file).filter(|it| it.time().is_some())?;
                is_overdue(&ticket, lengths.get(file).copied().unwrap_or(0)).then_some(ticket)
            }));
        }
        for (cell, label) in labels.iter().filter(|(_, label)| !known.contains(&label.file)) {
            let ticket =
                [PAYLOADS, SHARES].iter().find_map(|folder| ticket_in(folder, &label.file));
            let Some(ticket) = ticket else { continue };
            // The note alone proves nothing: a copy of a live folder may have listed the files before it read that.
            let may_have_ended = ended.as_ref().is_some_and(|ended| ended.contains(&ticket.serial));
            if !may_have_ended || !insist(|| outcomes.may_have_ended(&ticket)).await {
                lost.push(*cell);
            }
        }
        if !lost.is_empty() {
            tracing::warn!(files = lost.len(), "the archive has queued puts that `data_dir` lacks");
        }
        let labelled = &labels;
        let fetch = |cell: u64| async move {
            let label = &labelled[&cell];
            // This comes first, since the next run cannot tell that the file was ever gone.
            if let Some(ticket) = ticket_in(PAYLOADS, &label.file) {
                let is_judged = insist(|| self.drop_if_stale(ticket, now())).await;
                if !is_judged || is_overdue(&ticket, label.length) {
                    return Some(ticket);
                }
            }
            insist(|| self.fetch(cell, label)).await;
            None
        };
        let unfetched = stream::iter(lost).map(fetch).buffer_unordered(REQUESTS_MAX);
        doubtful.extend(unfetched.collect::<Vec<_>>().await.into_iter().flatten());
        self.take_over(labels, ended);
        // One long queue must not slow every later start.
        if count > 4 * self.cells_needed() {
            _ = self.queue().put_cells(self.cells_needed()).await;
        }
        doubtful
    }

    /// Waits for the archive's part of [`Self::restore`], if that is under way, and tells whether it was.
    pub async fn outwait_restore(&self) -> bool {
        let is_under_way = self.restoring.try_lock().is_err();
        drop(self.restoring.lock().await);
        is_under_way
    }

    /// Whether files are on their way to the archive or from it.
    pub(in crate::durable) fn is_busy(&self) -> bool {
        self.uploads.available_permits() < UPLOADS_BYTES_MAX
            || self.counting.try_lock().is_err()
            || self.restoring.try_lock().is_err()
    }

    /// The count of cells, and the label of each that is in use.
    async fn labels(&self) -> Result<(u64, BTreeMap<u64, Label>), PutRefusal> {
        let queue = &self.queue();
        let count = queue.cells().await?;
        let read = |cell| async move {
            let label = self.patiently(&queue.label_name(cell), || queue.label(cell)).await?;
            Ok::<_, ArchiveError>(label.map(|label| (cell, label)))
        };
        let labels: Vec<_> =
            stream::iter(0..count).map(read).buffered(REQUESTS_MAX).try_collect().await?;
        // Another archive knows nothing of this gateway's queue.
        self.ledger.check_identity().await?;
        Ok((count, labels.into_iter().flatten().collect()))
    }

    /// Does the `read` of `object`. A part of the store may be down, so what is unreadable counts as
    /// empty only after a while, and only beside a `data_dir` that has lost no put.
    async fn patiently<T: Default, F>(
        &self,
        object: &str,
        read: impl Fn() -> F,
    ) -> Result<T, ArchiveError>
    where
        F: Future<Output = Result<T, ArchiveError>>,
    {
        let mut is_reported = false;
        loop {
            match read().await {
                Err(ArchiveError::Unreadable) => {}
                content => return content,
            }
            if !std::mem::replace(&mut is_reported, true) {
                tracing::error!(
                    object,
                    "puts wait for an object of the archive's queue that cannot be read; to give it up, remove it"
                );
            }
            if self.unreadable_since.get_or_init(Instant::now).elapsed() >= UNREADABLE_MAX
                && self.has_original_notes().await
            {
                tracing::error!(object, "an object of the archive's queue is given up");
                return Ok(T::default());
            }
            sleep(REST).await;
        }
    }

    /// Whether `data_dir` is the one that the last run on this archive left.
    async fn has_original_notes(&self) -> bool {
        let provenance = self.ledger.notebook.work(Provenance::of).await;
        self.ledger
            .own_identity()
            .await
            .is_some_and(|own| provenance == Ok(Provenance::Original(own)))
    }

    /// Whether the start has found an object unreadable, and has yet to end.
    pub fn is_held_up(&self) -> bool {
        self.unreadable_since.get().is_some() && self.restoring.try_lock().is_err()
    }

    /// The file of this `length` in `cell`, without the parts that are lost.
    async fn read(&self, cell: u64, length: usize) -> Result<Vec<u8>, PutRefusal> {
        let queue = &self.queue();
        let parts = stream::iter(0..length.div_ceil(PART_BYTES));
        let parts = parts.map(|part| async move {
            self.patiently(&queue.part_name(cell, part), || queue.part(cell, part)).await
        });
        let bytes = parts.buffered(PARTS_AT_ONCE).try_collect::<Vec<_>>().await?.concat();
        self.ledger.check_identity().await?;
        Ok(bytes)
    }

    /// The archive's copy of `file`, if it has a cell.
    pub(in crate::durable) async fn copy_of(&self, file: &str) -> Option<Vec<u8>> {
        let cell = self.state.lock().cells.get(file).cloned()?;
        let length = cell.progress.lock().await.length;
        Some(insist(|| self.read(cell.number, length)).await)
    }

    /// Keeps a put whose file is gone from being offered, if it may have ended without a trace in its
    /// cell: the last release empties none, and the archive may be a backup. False if it cannot tell.
    async fn drop_if_stale(&self, ticket: Ticket, now: Time) -> Result<bool, ArchiveError> {
        let (archive, Ticket { id, serial, .. }) = (&self.ledger.archive, ticket);
        let is_old = now.since(Time(serial)) + SEARCH_TIME > self.ledger.timing().custody();
        let failure = || async { archive.failure_since(id, serial).await.map(Some) };
        let Some(cause) = self.patiently(&format!("puts/*/*/{id}*"), failure).await? else {
            return Ok(false);
        };
        if let Some(cause) = cause.as_deref().or(is_old.then_some(TOO_OLD))
            && archive.dropped(id, serial).await?.is_none()
        {
            archive.put_dropped(id, serial, cause).await?;
        }
        Ok(true)
    }

    /// Copies the file in `cell` to `data_dir`. If it is damaged, its put then fails as for any damaged file.
    async fn fetch(&self, cell: u64, label: &Label) -> Result<(), PutRefusal> {
        let (file, bytes) = (label.file.clone(), self.read(cell, label.length).await?);
        Ok(self.ledger.notebook.work_aside(move |files| files.store(&file, &bytes)).await?)
    }

    fn take_over(&self, labels: BTreeMap<u64, Label>, ended: Option<RangeInclusive<u64>>) {
        let mut cells = BTreeMap::new();
        for (number, Label { file, length }) in labels {
            let progress = Progress { is_done: true, length, unanswered: 0 }.into();
            cells.insert(file.clone(), Arc::new(Cell { number, file, progress }));
        }
        let used = BTreeSet::from_iter(cells.values().map(|cell| cell.number));
        let next = used.last().map_or(0, |last| last + 1);
        let free = (0..next).filter(|number| !used.contains(number)).collect();
        *self.state.lock() = State { cells, free, next, ended, raised: (0, 0) };
    }
}

/// The ticket of `file`, if that is in `folder`.
fn ticket_in(folder: &str, file: &str) -> Option<Ticket> {
    let ticket = Ticket::parse(file.split_once('/')?.1)?;
    (ticket.file(folder) == file).then_some(ticket)
}
