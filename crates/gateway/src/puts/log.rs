//! A gateway's log of puts: in the archive, with a copy in `data_dir`.
//!
//! | Object | Content |
//! |---|---|
//! | `log/KEY/N` | batch N: the records that came while batch N - 1 was written. It is created only if absent. |
//! | `log/KEY/head` | the number of the latest *checkpoint*, a batch that repeats all which still matters. It is only a hint. |
//! | `puts/ended/XX/PUT` | the last records of a put that the ledger does not explain, such as an abandoned one |
//!
//! The file `log` in `data_dir` has the latest checkpoint and all later records. A start takes the
//! union of both copies, and gives each what it lacks. If either has gone back, it logs a setback.
//!
//! Invariants:
//! - A record is *committed* once both copies have it. Nothing is offered or acknowledged before.
//! - A writer that finds N taken takes in that batch, and tries the next number. So a write of an
//!   earlier process that lands late overwrites nothing.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use larkspur_rollup::namespace::PutId;
use larkspur_runtime::watch;
use larkspur_wire::{PublicKey, Time};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::sync::Notify;
use tokio::time::sleep;

use super::book::{Book, Entry};
use super::record::{Record, seal, unseal};
use crate::refusal::PutRefusal;
use crate::retrieval::archive::ArchiveError;
use crate::retrieval::ledger::Ledger;

/// The copy in `data_dir`.
const FILE: &str = "log";
/// The line that marks a checkpoint.
const CHECKPOINT: &str = "checkpoint";
/// After so many batches, or so many records, the next batch is a checkpoint. That bounds what a start reads.
const CHECKPOINT_EVERY: (u64, usize) = (512, 1 << 16);
/// How many missing batches in a row end the log. A copy of a live archive may have holes.
const HOLE_MAX: u64 = 8;
/// How many batches are read at once.
const READS_AT_ONCE: usize = 16;
/// What a read allows time for, since a checkpoint can be long.
const BATCH_BYTES: usize = 64 << 10;
/// The pause before anything that has failed is tried again.
pub(crate) const RETRY_AFTER: Duration = Duration::from_millis(500);

/// The log of the gateway with one key. It works only while it [runs](Self::run).
pub(crate) struct Log {
    ledger: Arc<Ledger>,
    folder: String,
    state: Mutex<State>,
    has_work: Notify,
    pub progress: watch::Sender<Progress>,
}

#[derive(Default)]
struct State {
    book: Book,
    /// The records that are in the book, and are not committed.
    pending: Vec<Record>,
    /// How many records this run has appended. All that only one copy had at its start count as one.
    appended: u64,
    /// The first batch that a start would read, and the one after the last.
    batches: std::ops::Range<u64>,
    /// How many records those have, besides the checkpoint's.
    records: usize,
    needs_checkpoint: bool,
}

/// How far a log has got.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Progress {
    /// How often records of other processes have been taken in. It is zero until the log has been read.
    pub reads: u64,
    /// How many of this run's records are committed.
    pub committed: u64,
    /// Whether the last write to `data_dir` has failed.
    pub is_disk_failing: bool,
    /// Whether puts wait for an object or a file that cannot be read.
    pub is_held_up: bool,
}

/// The batches that have been read from the archive, each with its text unless that is lost.
type Batches = BTreeMap<u64, Option<String>>;

fn is_checkpoint(batch: &Option<String>) -> bool {
    batch.as_deref().is_some_and(|text| unseal(text).next() == Some(CHECKPOINT))
}

fn records_in(text: &str) -> impl Iterator<Item = Record> {
    unseal(text).filter_map(Record::parse)
}

/// The records in the `copy` in `data_dir`, and the number of its last batch. A batch that a crash has
/// cut short counts for nothing, or a quota could be charged for a put that was never logged.
fn whole_batches(copy: &str) -> (Vec<Record>, Option<u64>) {
    let (mut records, mut whole, mut last) = (Vec::new(), 0, None);
    for line in unseal(copy) {
        match line.strip_prefix("end ") {
            Some(number) => (whole, last) = (records.len(), number.parse().ok()),
            None if line == "begin" => records.truncate(whole),
            None => records.extend(Record::parse(line)),
        }
    }
    records.truncate(whole);
    (records, last)
}

impl Log {
    pub fn new(ledger: Arc<Ledger>, key: PublicKey) -> Self {
        let (folder, progress) = (format!("log/{}", hex::encode(key.0)), Progress::default());
        let (state, has_work) = Default::default();
        Self { ledger, folder, state, has_work, progress: watch::Sender::new(progress) }
    }

    /// The name of the object `name` in this log's folder.
    pub fn object(&self, name: &str) -> String {
        format!("{}/{name}", self.folder)
    }

    fn batch(&self, number: u64) -> String {
        self.object(&format!("{number:012}"))
    }

    /// What the records come to, whether or not they are committed.
    pub fn book(&self) -> MappedMutexGuard<'_, Book> {
        MutexGuard::map(self.state.lock(), |state| &mut state.book)
    }

    /// The records of `id`.
    pub fn entry(&self, id: PutId) -> Entry {
        self.book().entries.get(&id).cloned().unwrap_or_default()
    }

    /// Adds `record`, which is committed sooner or later unless the process ends first.
    pub fn append(&self, record: Record) {
        let mut state = self.state.lock();
        state.book.apply(record.clone());
        state.pending.push(record);
        state.appended += 1;
        self.has_work.notify_one();
    }

    /// Waits for the commit of all that has been appended so far. It fails if `data_dir` does.
    pub fn committed(&self) -> impl Future<Output = Result<(), PutRefusal>> + Send + use<> {
        let (appended, mut progress) = (self.state.lock().appended, self.progress.subscribe());
        async move {
            let mut is_fresh = false;
            loop {
                let Progress { committed, is_disk_failing, .. } = *progress.borrow_and_update();
                if committed >= appended {
                    return Ok(());
                }
                // A failure from before this call may have ended.
                if is_disk_failing && is_fresh {
                    return Err(PutRefusal::NoDisk);
                }
                is_fresh = true;
                progress.changed().await.map_err(|_| PutRefusal::NoDisk)?;
            }
        }
    }

    /// The same, however long `data_dir` fails.
    pub async fn insist(&self) {
        let appended = self.state.lock().appended;
        self.until(|progress| progress.committed >= appended).await;
    }

    /// Whether a record that bears on the status of `id` has yet to be committed.
    pub fn is_pending(&self, id: PutId) -> bool {
        let is_of_it = |record: &Record| matches!(record, Record::Put(own, _) | Record::Confirmed(own, _) if *own == id);
        self.state.lock().pending.iter().any(is_of_it)
    }

    /// Waits until the log's progress `is_enough`.
    pub async fn until(&self, is_enough: impl Fn(Progress) -> bool) {
        let mut progress = self.progress.subscribe();
        while !is_enough(*progress.borrow_and_update()) {
            progress.changed().await.expect("the log is a sender");
        }
    }

    /// Says whether puts wait for something that cannot be read.
    pub fn set_held_up(&self, is_held_up: bool) {
        self.progress.send_if_modified(|progress| {
            std::mem::replace(&mut progress.is_held_up, is_held_up) != is_held_up
        });
    }

    /// Reads the log, and then commits what is appended, until it is dropped.
    pub async fn run(&self) {
        self.load().await;
        let write = async {
            loop {
                while self.commit().await {}
                self.has_work.notified().await;
            }
        };
        tokio::join!(biased; write, self.keep_checking());
    }

    async fn load(&self) {
        let notebook = &self.ledger.notebook;
        let copy = loop {
            match notebook.read(FILE.into()).await {
                Ok(copy) => break copy,
                Err(_) => (self.set_held_up(true), sleep(RETRY_AFTER).await),
            };
        };
        let (copy, copied) = whole_batches(&copy);
        let batches = loop {
            match self.read_latest(copied).await {
                Ok(batches) => break batches,
                Err(_) => sleep(RETRY_AFTER).await,
            }
        };
        let mut own = Book::default();
        copy.iter().for_each(|record| _ = own.apply(record.clone()));
        let stored = batches.values().flatten().flat_map(|text| records_in(text));
        let copy_lacks = stored.filter(|record| own.apply(record.clone())).count() > 0;
        self.state.lock().batches.start = batches.keys().next().map_or(0, |first| *first);
        self.take_in(&batches);
        let mut state = self.state.lock();
        let archive_lacks =
            copy.into_iter().filter(|own| state.book.apply(own.clone())).count() > 0;
        // A crash leaves `data_dir` one batch ahead at most, since that is written first.
        let end = state.batches.end;
        let is_set_back = copied.is_none_or(|last| last != end && last + 1 != end)
            && state.book.entries.values().any(|entry| entry.queued_put().is_some());
        if is_set_back {
            let stamp = state.book.stamp(Time(0));
            state.book.apply(Record::Setback(stamp));
        }
        if is_set_back || archive_lacks || (copy_lacks && notebook.has_files()) {
            state.needs_checkpoint = true;
            state.appended += 1;
        }
        drop(state);
        self.progress.send_modify(|progress| (progress.reads, progress.is_held_up) = (1, false));
    }

    /// The batches from the latest checkpoint on. `data_dir` has a copy of those up to `copied`.
    async fn read_latest(&self, copied: Option<u64>) -> Result<Batches, PutRefusal> {
        self.ledger.check_identity().await?;
        let head = match self.ledger.archive.read_object(&self.object("head"), 0).await {
            Err(error @ ArchiveError::Unreachable) => return Err(error.into()),
            head => head.ok().and_then(|head| str::from_utf8(&head).ok()?.parse().ok()),
        };
        let mut first = head.unwrap_or(0);
        let mut batches = self.read_from(first, copied).await?;
        while first > 0 && !batches.first_key_value().is_some_and(|(_, text)| is_checkpoint(text)) {
            first -= 1;
            batches.extend(self.read_batch(first, copied).await?.map(|text| (first, text)));
        }
        // Another archive knows nothing of this gateway's puts.
        self.ledger.check_identity().await?;
        Ok(batches)
    }

    /// The batches from `first` to the end of the log, or only from the last checkpoint among them.
    async fn read_from(&self, first: u64, copied: Option<u64>) -> Result<Batches, PutRefusal> {
        let read = |number| async move { (number, self.read_batch(number, copied).await) };
        let mut reads = pin!(stream::iter(first..).map(read).buffered(READS_AT_ONCE));
        let (mut batches, mut end) = (Batches::new(), first);
        while let Some((number, batch)) = reads.next().await {
            match batch? {
                Some(text) if is_checkpoint(&text) => batches = [(number, text)].into(),
                Some(text) => drop(batches.insert(number, text)),
                None if number + 1 - end >= HOLE_MAX => break,
                None => continue,
            }
            end = number + 1;
        }
        Ok(batches)
    }

    /// A batch, if there is one. One that cannot be read is an error unless it is `copied`, since the store may still have it.
    async fn read_batch(
        &self,
        number: u64,
        copied: Option<u64>,
    ) -> Result<Option<Option<String>>, PutRefusal> {
        let (object, is_copied) = (self.batch(number), Some(number) <= copied);
        match self.ledger.archive.read_object(&object, BATCH_BYTES).await {
            Ok(text) => Ok(Some(Some(String::from_utf8_lossy(&text).into()))),
            Err(ArchiveError::Missing) => Ok(None),
            Err(ArchiveError::Damaged | ArchiveError::Unreadable) if is_copied => Ok(Some(None)),
            Err(ArchiveError::Damaged) => {
                tracing::error!(object, "a batch of the log of puts is damaged, and has no copy");
                Ok(Some(None))
            }
            Err(ArchiveError::Unreadable) if !self.progress.borrow().is_held_up => {
                tracing::error!(
                    object,
                    "puts wait for an object that cannot be read; to give it up, remove it"
                );
                self.set_held_up(true);
                Err(PutRefusal::NoArchive)
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Takes in `batches`, which lead up to the end of the log.
    fn take_in(&self, batches: &Batches) {
        let state = &mut *self.state.lock();
        for (number, text) in batches {
            let is_next = *number == state.batches.end.max(state.batches.start);
            state.needs_checkpoint |= text.is_none() || !is_next;
            state.batches.end = number + 1;
            for record in text.iter().flat_map(|text| records_in(text)) {
                state.records += usize::from(!is_checkpoint(text));
                state.book.apply(record);
            }
        }
    }

    /// Writes the next batch, or takes in one that has its number. False if there is nothing to write.
    async fn commit(&self) -> bool {
        let (number, count, appended, is_checkpoint, records) = {
            let state = &mut *self.state.lock();
            let State { batches, pending, .. } = state;
            let is_checkpoint = std::mem::take(&mut state.needs_checkpoint)
                || batches.end - batches.start >= CHECKPOINT_EVERY.0
                || state.records >= CHECKPOINT_EVERY.1;
            if pending.is_empty() && !is_checkpoint {
                return false;
            }
            let records = if is_checkpoint { state.book.checkpoint() } else { pending.clone() };
            (batches.end, pending.len(), state.appended, is_checkpoint, records)
        };
        let has_put = records.iter().any(|record| matches!(record, Record::Put(..)));
        let mark = is_checkpoint.then(|| seal(CHECKPOINT));
        let text = String::from_iter(mark.into_iter().chain(records.iter().map(seal)));
        self.copy(number, &text, is_checkpoint).await;
        loop {
            match self.write(number, &text, has_put).await {
                Ok(true) => break,
                Ok(false) => {
                    self.state.lock().needs_checkpoint |= is_checkpoint;
                    return true;
                }
                Err(_) => sleep(RETRY_AFTER).await,
            }
        }
        {
            let state = &mut *self.state.lock();
            state.pending.drain(..count);
            state.batches = if is_checkpoint { number } else { state.batches.start }..number + 1;
            state.records = if is_checkpoint { 0 } else { state.records + count };
        }
        self.progress.send_modify(|progress| progress.committed = appended);
        if is_checkpoint {
            let (head, number) = (self.object("head"), number.to_string());
            _ = self.ledger.archive.write_object(&head, number.as_bytes()).await;
        }
        true
    }

    /// Adds the `text` of batch `number` to the copy in `data_dir`, or `replaces` that, however long it takes.
    async fn copy(&self, number: u64, text: &str, replaces: bool) {
        let text = seal("begin") + text + &seal(format!("end {number}"));
        let note = match replaces {
            true => self.ledger.notebook.replace(FILE.into(), text),
            false => self.ledger.notebook.append(FILE.into(), text),
        };
        while note.saved().await.is_err() {
            self.progress.send_modify(|progress| progress.is_disk_failing = true);
            sleep(RETRY_AFTER).await;
        }
        self.progress.send_if_modified(|progress| std::mem::take(&mut progress.is_disk_failing));
    }

    /// Writes batch `number`, and tells whether it did. If that is taken, it takes in the rest of the log.
    async fn write(&self, number: u64, text: &str, has_put: bool) -> Result<bool, PutRefusal> {
        let archive = &self.ledger.archive;
        if archive.is_foreign() {
            self.ledger.check_identity().await?;
        }
        match archive.create_object(&self.batch(number), text.as_bytes()).await {
            // Most offers do not wait for this check, since their confirmation makes one. But the batches
            // that go astray while a volume is unmounted must be too few to end the log.
            Ok(true) if has_put || number.is_multiple_of(HOLE_MAX / 2) => {
                return Ok(self.ledger.check_identity().await.map(|()| true)?);
            }
            Ok(true) => return Ok(true),
            Ok(false) | Err(ArchiveError::Unreadable) => {}
            Err(error) => return Err(error.into()),
        }
        let batches = self.read_from(number, Some(number)).await?;
        self.ledger.check_identity().await?;
        self.copy(number, &String::from_iter(batches.values().flatten().cloned()), false).await;
        self.take_in(&batches);
        self.progress.send_modify(|progress| {
            (progress.reads, progress.is_held_up) = (progress.reads + 1, false)
        });
        Ok(false)
    }

    /// Reads back the latest batch and one other in each slot. A checkpoint makes up for any that is lost.
    async fn keep_checking(&self) {
        for turn in 0.. {
            sleep(self.ledger.timing().slot()).await;
            let batches = self.state.lock().batches.clone();
            let Some(other) = (turn as u64).checked_rem(batches.end - batches.start) else {
                continue;
            };
            for number in [batches.end - 1, batches.start + other] {
                if matches!(self.read_batch(number, Some(number)).await, Ok(None | Some(None))) {
                    tracing::warn!(number, "the archive has lost a batch of the log of puts");
                    self.state.lock().needs_checkpoint = true;
                    self.has_work.notify_one();
                    break;
                }
            }
        }
    }

    /// The records of `id` that have been [filed](Self::file).
    pub async fn filed(&self, id: PutId) -> Result<Entry, ArchiveError> {
        let text = match self.ledger.archive.read_object(&filed_name(id), 0).await {
            Err(ArchiveError::Missing) => return Ok(Entry::default()),
            text => text?,
        };
        let mut book = Book::default();
        records_in(&String::from_utf8_lossy(&text)).for_each(|record| _ = book.apply(record));
        Ok(book.entries.remove(&id).unwrap_or_default())
    }

    /// Keeps a `record` of `id` for good, where every gateway on the archive finds it by that ID.
    pub async fn file(&self, id: PutId, record: Record) -> Result<(), PutRefusal> {
        let (mut book, earlier) = match self.filed(id).await {
            Err(error @ ArchiveError::Unreachable) => return Err(error.into()),
            earlier => (Book::default(), earlier.unwrap_or_default()),
        };
        earlier.records(id).for_each(|earlier| _ = book.apply(earlier));
        if book.apply(record) {
            let text = String::from_iter(book.entries[&id].records(id).map(seal));
            self.ledger.archive.write_object(&filed_name(id), text.as_bytes()).await?;
        }
        Ok(self.ledger.check_identity().await?)
    }
}

fn filed_name(id: PutId) -> String {
    format!("puts/ended/{:02x}/{id}", id.digest.0[0])
}
