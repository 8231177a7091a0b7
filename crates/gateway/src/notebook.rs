//! What a gateway notes in `data_dir`, because its archive cannot vouch for it.
//!
//! | File, under `gateway/` and a name for the chain and the gateway's first key | Each line |
//! |---|---|
//! | `archive` | the identity of the gateway's archive, and then its origin and its reach |
//! | `pace` | the machine's boot, when the most punctual announcement was due, the uptime when it came, and its lead over the wall clock |
//! | `receipts/SLOT` | a receipt that the archive has had for that slot |
//! | `disputes/SLOT` | a record that the consensus client's decision on that slot has contradicted |
//! | `damaged/SLOT` | none: the archive has lost something of that slot, which could not be mended |
//! | `log` | a record of the log of puts, from its latest checkpoint on |
//! | `spool/NAME` | none: it has the payloads of some durable puts |
//! | `probe` | nothing of use: it is written in each slot, to find out whether that works |
//!
//! Invariants:
//! - A note stays dirty until it has been written. `Notebook::keep_saving` tries again until then.
//! - A read that fails is an error, and never an empty file.
//!
//! Whatever rests on a note waits for `Note::saved`. So a gateway that cannot write its notes makes
//! no offer and confirms no put, and says so at `/health`. It still answers gets.

mod files;
#[cfg(test)]
mod memory;

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use larkspur_runtime::compute::compute;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use self::files::Folder;
pub(crate) use self::files::{DRAFT, Files};
#[cfg(test)]
pub(crate) use self::memory::Memory;

/// How long a caller that must go on waits for the disk.
const PATIENCE: Duration = Duration::from_secs(2);
/// The pause before a job that has failed is tried again.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// How many jobs may run beside the others.
const ASIDE_MAX: usize = 16;

/// The disk has failed a job, or was too slow for a caller that could not wait. The log has the cause.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this gateway cannot use its `data_dir`")]
pub struct NotesError;

/// One run's access to some `Files`, one job at a time. The default has none, and so remembers nothing.
#[derive(Clone, Default)]
pub struct Notebook {
    files: Option<Arc<dyn Files>>,
    turn: Arc<tokio::sync::Mutex<()>>,
    aside: Option<Arc<Semaphore>>,
    dirty: Arc<Mutex<Dirty>>,
}

/// The notes that have yet to be written.
#[derive(Default)]
struct Dirty {
    /// For each file, the serial number of its oldest such note, and what they all come to.
    files: BTreeMap<String, (u64, Change)>,
    last_serial: u64,
}

enum Change {
    Append(String),
    Replace(String),
    Remove,
}

impl Change {
    /// The one change that does this and then `later`.
    fn then(self, later: Self) -> Self {
        match (self, later) {
            (Self::Append(text), Self::Append(more)) => Self::Append(text + &more),
            (Self::Replace(text), Self::Append(more)) => Self::Replace(text + &more),
            (Self::Remove, Self::Append(text)) => Self::Replace(text),
            (_, later) => later,
        }
    }
}

/// A change to a file, which is written sooner or later unless the process ends first.
#[must_use = "wait until it is `saved`, or say that nothing rests on it with `in_background`"]
pub(crate) struct Note {
    notebook: Notebook,
    file: String,
    serial: u64,
}

impl Note {
    /// Tries once to make the note durable, however slow the disk is. Notes that wait together share a sync.
    pub async fn saved(&self) -> Result<(), NotesError> {
        let Notebook { files: Some(files), turn, dirty, .. } = self.notebook.clone() else {
            return Ok(());
        };
        let (turn, name) = (turn.lock_owned().await, self.file.clone());
        if dirty.lock().files.get(&name).is_none_or(|(oldest, _)| *oldest > self.serial) {
            return Ok(());
        }
        run(files, turn, move |files| write(&dirty, files, name)).await
    }

    /// The same, for a caller that must go on even if the disk hangs.
    pub async fn saved_soon(&self) -> Result<(), NotesError> {
        soon(self.saved()).await
    }

    /// Returns once the note is durable, however many tries that takes.
    pub async fn insist(&self) {
        while self.saved().await.is_err() {
            sleep(RETRY_AFTER).await;
        }
    }

    /// Leaves the note to [`Notebook::keep_saving`].
    pub fn in_background(self) {}
}

impl Notebook {
    pub(crate) fn new(files: Arc<dyn Files>) -> Self {
        let aside = Some(Arc::new(Semaphore::new(ASIDE_MAX)));
        Self { files: Some(files), aside, ..Self::default() }
    }

    /// The notebook in `folder`, two levels below the `data_dir` that this process has locked. It is
    /// made when it is first written to.
    ///
    /// The folder's name is `CHAIN-KEY`. If there is none, but one of that chain and another key,
    /// that one serves instead, so that a change of key loses nothing.
    pub fn in_folder(folder: PathBuf) -> io::Result<Self> {
        Ok(Self::new(Arc::new(Folder::open(folder)?)))
    }

    /// The notebook as the next run finds it, which is without this run's dirty notes.
    #[cfg(test)]
    pub(crate) fn reopened(&self) -> Self {
        self.files.clone().map(Self::new).unwrap_or_default()
    }

    /// Holds up all jobs for this `time`, as a slow sync does.
    #[cfg(test)]
    pub(crate) async fn stall(&self, time: Duration) {
        let _turn = self.turn.lock().await;
        sleep(time).await;
    }

    /// Whether it remembers anything.
    pub(crate) fn has_files(&self) -> bool {
        self.files.is_some()
    }

    /// Adds `text` to a file. After a failure a part of it may be there twice, so it should start a line.
    pub(crate) fn append(&self, file: String, text: String) -> Note {
        self.note(file, Change::Append(text))
    }

    pub(crate) fn replace(&self, file: String, text: String) -> Note {
        self.note(file, Change::Replace(text))
    }

    pub(crate) fn remove(&self, file: String) -> Note {
        self.note(file, Change::Remove)
    }

    /// All the changes that have been made to `file` so far.
    pub(crate) fn changes_to(&self, file: String) -> Note {
        Note { notebook: self.clone(), file, serial: self.dirty.lock().last_serial }
    }

    fn note(&self, file: String, change: Change) -> Note {
        if self.has_files() {
            let Dirty { files, last_serial } = &mut *self.dirty.lock();
            *last_serial += 1;
            let all = match files.remove(&file) {
                Some((oldest, earlier)) => (oldest, earlier.then(change)),
                None => (*last_serial, change),
            };
            files.insert(file.clone(), all);
        }
        self.changes_to(file)
    }

    /// Tries once to write every dirty note. One file that fails holds up no other.
    async fn save_all(&self) -> Result<(), NotesError> {
        let (files, mut outcome) =
            (Vec::from_iter(self.dirty.lock().files.keys().cloned()), Ok(()));
        for file in files {
            outcome = outcome.and(self.changes_to(file).saved().await);
        }
        outcome
    }

    /// Writes every dirty note, unless the disk fails or hangs.
    pub async fn flush(&self) -> Result<(), NotesError> {
        soon(async {
            // A note that is being written is dirty again if that fails.
            drop(self.turn.lock().await);
            self.save_all().await
        })
        .await
    }

    /// Writes the dirty notes again and again, until it is dropped.
    pub(crate) async fn keep_saving(self) {
        loop {
            sleep(RETRY_AFTER).await;
            while self.save_all().await.is_err() {
                sleep(RETRY_AFTER).await;
            }
        }
    }

    /// The text of `file` on disk, which is empty if there is none.
    pub(crate) async fn read(&self, file: String) -> Result<String, NotesError> {
        if !self.has_files() {
            return Ok(String::new());
        }
        self.work(move |files| files.read(&file).map_err(|error| naming(&file, &error))).await
    }

    /// Does `job` again and again until it has worked. With no files it gives the default.
    pub(crate) async fn insist<T: Default + Send + 'static>(
        &self,
        job: impl Fn(&dyn Files) -> io::Result<T> + Clone + Send + 'static,
    ) -> T {
        let Some(files) = &self.files else { return T::default() };
        loop {
            match run(files.clone(), self.turn.clone().lock_owned().await, job.clone()).await {
                Ok(done) => return done,
                Err(NotesError) => sleep(RETRY_AFTER).await,
            }
        }
    }

    /// Does `job` after all earlier ones. One that has begun runs to its end, even if it is slow
    /// and so gives an error.
    pub(crate) async fn work<T: Send + 'static>(
        &self,
        job: impl FnOnce(&dyn Files) -> io::Result<T> + Send + 'static,
    ) -> Result<T, NotesError> {
        let files = self.files.clone().ok_or(NotesError)?;
        soon(async { run(files, self.turn.clone().lock_owned().await, job).await }).await
    }

    /// Does a long `job` beside the others, however long it takes. No other job may touch its files.
    pub(crate) async fn work_aside<T: Send + 'static>(
        &self,
        job: impl FnOnce(&dyn Files) -> io::Result<T> + Send + 'static,
    ) -> Result<T, NotesError> {
        let (files, aside) = self.files.clone().zip(self.aside.clone()).ok_or(NotesError)?;
        run(files, aside.acquire_owned().await, job).await
    }
}

/// Writes the dirty notes of the file `name`. If that fails they are dirty again.
fn write(dirty: &Mutex<Dirty>, files: &dyn Files, name: String) -> io::Result<()> {
    let Some((oldest, change)) = dirty.lock().files.remove(&name) else { return Ok(()) };
    let written = match &change {
        Change::Append(text) => files.append(&name, text),
        Change::Replace(text) => files.replace(&name, text),
        Change::Remove => files.remove(&name),
    };
    let Err(error) = written else { return Ok(()) };
    let (error, dirty) = (naming(&name, &error), &mut dirty.lock().files);
    let all = match dirty.remove(&name) {
        Some((_, later)) => change.then(later),
        None => change,
    };
    dirty.insert(name, (oldest, all));
    Err(error)
}

/// Does `job`, which keeps its `turn` to its end even if nobody waits for it any more.
async fn run<T: Send + 'static>(
    files: Arc<dyn Files>,
    turn: impl Send + 'static,
    job: impl FnOnce(&dyn Files) -> io::Result<T> + Send + 'static,
) -> Result<T, NotesError> {
    let cost = if files.may_block() { usize::MAX } else { 0 };
    compute(cost, move || (job(&*files), drop(turn)).0).await.map_err(|error| logged(&error))
}

async fn soon<T>(work: impl Future<Output = Result<T, NotesError>>) -> Result<T, NotesError> {
    timeout(PATIENCE, work).await.unwrap_or_else(|_| Err(logged(&ErrorKind::TimedOut.into())))
}

fn naming(file: &str, error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{file}: {error}"))
}

fn logged(error: &io::Error) -> NotesError {
    tracing::warn!(%error, "the gateway's notes in `data_dir` fail");
    NotesError
}
