//! What a gateway notes in `data_dir`, because its archive cannot vouch for it.
//!
//! | File, under `gateway/` and a name for the chain and the gateway's key | Each line |
//! |---|---|
//! | `receipts/SLOT` | a receipt that the archive has had for that slot |
//! | `disputes/SLOT` | a record that the consensus client's decision on that slot has contradicted |
//! | `damaged/SLOT` | none: the archive has lost something of that slot, which could not be mended |
//! | `quotas/KEY` | a time, and the bytes that the quota of the key with that hash then lacked |
//! | `offers/TIME` | a put with an offer that lapses then, the first slot that may have it, and its builder |
//! | `puts/PUT+CLIENT+SERIAL` | none: it has the payload of a durable put that has not ended |
//! | `probe` | nothing of use: it is written in each slot, to find out whether that works |
//!
//! No confirmed payload depends on these. A gateway that cannot write them warns, says so at `/health`,
//! refuses durable puts, and otherwise goes on.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use larkspur_runtime::compute::compute;
use tokio::sync::{Mutex, Semaphore};
use tokio::time::{sleep, timeout};

/// How long the disk is waited for, so that one which hangs stops no put.
const PATIENCE: Duration = Duration::from_secs(2);

/// How many jobs may run beside the others.
const ASIDE_MAX: usize = 16;
/// The end of the name of a file that is not yet whole.
pub(crate) const DRAFT: &str = ".new";

/// Files. Each change is durable once it returns.
pub(crate) trait Files: Send + Sync {
    /// The names in `folder`.
    fn list(&self, folder: &str) -> io::Result<Vec<String>>;
    /// The text of a file, which is empty if there is none.
    fn read(&self, name: &str) -> io::Result<String> {
        Ok(String::from_utf8_lossy(&self.load(name)?).into())
    }
    /// The bytes of a file, which are none if there is none.
    fn load(&self, name: &str) -> io::Result<Vec<u8>>;
    /// Replaces all of a file with `bytes`, or none of it.
    fn store(&self, name: &str, bytes: &[u8]) -> io::Result<()>;
    fn append(&self, name: &str, text: &str) -> io::Result<()>;
    fn replace(&self, name: &str, text: &str) -> io::Result<()> {
        self.store(name, text.as_bytes())
    }
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Whether a call can block its thread.
    fn may_block(&self) -> bool {
        true
    }
}

/// Access to some `Files`, one job at a time. The default has none, and so remembers nothing.
#[derive(Clone, Default)]
pub struct Notebook {
    files: Option<Arc<dyn Files>>,
    turn: Arc<Mutex<()>>,
    aside: Option<Arc<Semaphore>>,
}

impl Notebook {
    pub(crate) fn new(files: Arc<dyn Files>) -> Self {
        Self {
            files: Some(files),
            turn: Arc::default(),
            aside: Some(Arc::new(Semaphore::new(ASIDE_MAX))),
        }
    }

    /// Whether it remembers anything.
    pub(crate) fn has_files(&self) -> bool {
        self.files.is_some()
    }

    /// The notebook in `folder`, two levels below the `data_dir` that this process has locked. It is
    /// made when it is first written to.
    pub fn in_folder(folder: PathBuf) -> io::Result<Self> {
        let locked = File::open(data_dir_of(&folder))?;
        Ok(Self::new(Arc::new(Folder(folder, locked))))
    }

    /// Does `job` again and again until it has worked. With no files it gives the default.
    pub(crate) async fn insist<T: Default + Send + 'static>(
        &self,
        job: impl Fn(&dyn Files) -> io::Result<T> + Clone + Send + 'static,
    ) -> T {
        while self.has_files() {
            match self.work(job.clone()).await {
                Some(done) => return done,
                None => sleep(PATIENCE).await,
            }
        }
        T::default()
    }

    /// Does `job` after all earlier ones. One that has begun runs to its end, even if it is slow
    /// and so gives `None`.
    pub(crate) async fn work<T: Send + 'static>(
        &self,
        job: impl FnOnce(&dyn Files) -> io::Result<T> + Send + 'static,
    ) -> Option<T> {
        let files = self.files.clone()?;
        let done = timeout(PATIENCE, async {
            run(files, self.turn.clone().lock_owned().await, job).await
        });
        let done = done.await.unwrap_or(Err(ErrorKind::TimedOut.into()));
        done.inspect_err(warn).ok()
    }

    /// Does a long `job` beside the others, however long it takes. No other job may touch its files.
    pub(crate) async fn work_aside<T: Send + 'static>(
        &self,
        job: impl FnOnce(&dyn Files) -> io::Result<T> + Send + 'static,
    ) -> Option<T> {
        let turn = self.aside.clone()?.acquire_owned().await;
        run(self.files.clone()?, turn, job).await.inspect_err(warn).ok()
    }
}

/// Does `job`, which keeps its `turn` to its end even if nobody waits for it any more.
async fn run<T: Send + 'static>(
    files: Arc<dyn Files>,
    turn: impl Send + 'static,
    job: impl FnOnce(&dyn Files) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    compute(if files.may_block() { usize::MAX } else { 0 }, move || (job(&*files), drop(turn)).0)
        .await
}

fn warn(error: &io::Error) {
    tracing::warn!(%error, "the gateway's notes in `data_dir` fail");
}

/// The notebook's folder, and `data_dir` as it was when this process locked it.
struct Folder(PathBuf, File);

fn data_dir_of(folder: &Path) -> &Path {
    folder.ancestors().nth(2).unwrap_or(folder)
}

impl Folder {
    /// Where to write `name`, unless `data_dir` has been removed or replaced, and so has no lock.
    fn writable(&self, name: &str) -> io::Result<PathBuf> {
        let (now, locked) = (fs::metadata(data_dir_of(&self.0))?, self.1.metadata()?);
        let is_locked = (now.dev(), now.ino()) == (locked.dev(), locked.ino());
        is_locked.then(|| self.0.join(name)).ok_or_else(|| io::Error::other("it has been replaced"))
    }

    /// Syncs the folders that lead to `file`, from `data_dir` on.
    fn sync_above(&self, file: &Path) -> io::Result<()> {
        let data_dir = data_dir_of(&self.0);
        let mut above = file.ancestors().skip(1).take_while(|it| it.starts_with(data_dir));
        above.try_for_each(|folder| File::open(folder)?.sync_all())
    }
}

impl Files for Folder {
    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let names = fs::read_dir(self.0.join(folder)).and_then(|entries| {
            entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect()
        });
        or_nothing(names)
    }

    fn load(&self, name: &str) -> io::Result<Vec<u8>> {
        or_nothing(fs::read(self.0.join(name)))
    }

    fn append(&self, name: &str, text: &str) -> io::Result<()> {
        let path = self.writable(name)?;
        fs::create_dir_all(path.parent().unwrap_or(&self.0))?;
        let mut file = File::options().create(true).append(true).open(&path)?;
        file.write_all(text.as_bytes())?;
        file.sync_data()?;
        self.sync_above(&path)
    }

    fn store(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let (draft, path) = (self.writable(&format!("{name}{DRAFT}"))?, self.0.join(name));
        fs::create_dir_all(path.parent().unwrap_or(&self.0))?;
        let mut file = File::create(&draft)?;
        let written = file.write_all(bytes).and_then(|()| file.sync_data());
        written.inspect_err(|_| _ = fs::remove_file(&draft))?;
        fs::rename(draft, &path)?;
        self.sync_above(&path)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let path = self.writable(name)?;
        or_nothing(fs::remove_file(&path).and_then(|()| self.sync_above(&path)))
    }
}

fn or_nothing<T: Default>(outcome: io::Result<T>) -> io::Result<T> {
    outcome.or_else(|it| if it.kind() == ErrorKind::NotFound { Ok(T::default()) } else { Err(it) })
}

/// Files in memory, which a test hands from one life of a gateway to the next.
#[cfg(test)]
#[derive(Default)]
pub(crate) struct Memory(
    std::sync::Mutex<std::collections::BTreeMap<String, Vec<u8>>>,
    std::sync::Mutex<bool>,
);

#[cfg(test)]
impl Memory {
    pub fn set_unlistable(&self, is_unlistable: bool) {
        *self.1.lock().unwrap() = is_unlistable;
    }
}

#[cfg(test)]
impl Files for Memory {
    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        if *self.1.lock().unwrap() {
            return Err(ErrorKind::TimedOut.into());
        }
        let (files, prefix) = (self.0.lock().unwrap(), format!("{folder}/"));
        Ok(files.keys().filter_map(|it| Some(it.strip_prefix(&prefix)?.into())).collect())
    }

    fn load(&self, name: &str) -> io::Result<Vec<u8>> {
        Ok(self.0.lock().unwrap().get(name).cloned().unwrap_or_default())
    }

    fn append(&self, name: &str, text: &str) -> io::Result<()> {
        self.0.lock().unwrap().entry(name.into()).or_default().extend(text.bytes());
        Ok(())
    }

    fn store(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.0.lock().unwrap().insert(name.into(), bytes.into());
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.lock().unwrap().remove(name);
        Ok(())
    }

    fn may_block(&self) -> bool {
        false
    }
}
