//! A `data_dir` whose process can die in any write, and an archive in which that write can land late.

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::stream::BoxStream;
use larkspur_objects::store::{Failure, Store};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Weakness;
use crate::notebook::{Files, Memory};

#[derive(Default)]
pub struct DataDir {
    pub files: Memory,
    pub has_crashed: Notify,
    pub weakness: Option<Weakness>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// How many more writes succeed, and what share of the next one takes effect.
    crash: Option<(u32, f64)>,
    is_dead: bool,
}

impl DataDir {
    pub fn new(weakness: Option<Weakness>) -> Self {
        Self { weakness, ..Self::default() }
    }

    pub fn crash_after(&self, writes: u32, share: f64) {
        self.state.lock().crash = Some((writes, share));
    }

    pub fn revive(&self) {
        let mut state = self.state.lock();
        (state.crash, state.is_dead) = (None, false);
    }

    /// Does `write`, to which it gives the share that takes effect if the process dies in it.
    fn step(&self, write: impl FnOnce(Option<f64>) -> io::Result<()>) -> io::Result<()> {
        let mut state = self.state.lock();
        if state.is_dead {
            return Err(io::Error::other("the process is dead"));
        }
        let fatal = state.crash.take_if(|(writes, _)| *writes == 0).map(|(_, share)| share);
        state.crash.iter_mut().for_each(|(writes, _)| *writes -= 1);
        state.is_dead = fatal.is_some();
        drop(state);
        write(fatal)?;
        if fatal.is_some() {
            self.has_crashed.notify_one();
            return Err(io::Error::other("the process has died"));
        }
        Ok(())
    }
}

impl Files for DataDir {
    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.files.list(folder)
    }

    fn load(&self, name: &str) -> io::Result<Vec<u8>> {
        let is_hidden = self.weakness == Some(Weakness::LogIsNotOnDisk) && name == "log";
        if is_hidden { Ok(Vec::new()) } else { self.files.load(name) }
    }

    fn store(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.step(|fatal| match fatal {
            Some(..0.3) => Ok(()),
            _ => self.files.store(name, bytes),
        })
    }

    fn append(&self, name: &str, text: &str) -> io::Result<()> {
        self.step(|fatal| {
            let share = fatal.map_or(1.0, |share| (2.0 * share).min(1.0));
            self.files.append(name, &text[..(share * text.len() as f64) as usize])
        })
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.step(|fatal| match fatal {
            Some(..0.5) => Ok(()),
            _ => self.files.remove(name),
        })
    }

    fn may_block(&self) -> bool {
        false
    }
}

/// Writes that their process did not live to see, each with its name, and whether it may replace an object.
pub type LateWrites = Arc<Mutex<Vec<(String, Bytes, bool)>>>;

/// The archive, as the process of a [`DataDir`] sees it. That process can die before or after any write to it.
pub struct FatalStore(pub Arc<dyn Store>, pub Arc<DataDir>, pub LateWrites);

#[async_trait]
impl Store for FatalStore {
    async fn get(&self, name: &str) -> Result<Option<Bytes>, Failure> {
        let is_hidden = match self.1.weakness {
            Some(Weakness::SpoolsAreNotInTheArchive) => name.contains("/spool/"),
            _ => false,
        };
        Ok(self.0.get(name).await?.filter(|_| !is_hidden))
    }

    async fn put(&self, name: &str, content: Bytes, may_replace: bool) -> Result<bool, Failure> {
        let (is_batch, weakness) = (name.contains("/log/"), self.1.weakness);
        if is_batch && weakness == Some(Weakness::LogIsNotInTheArchive) {
            return Ok(true);
        }
        let is_late =
            |_: &io::Error| self.2.lock().push((name.into(), content.clone(), may_replace));
        self.1.step(|_| Ok(())).inspect_err(is_late)?;
        let written = self.0.put(name, content, may_replace).await;
        self.1.step(|_| Ok(()))?;
        written
    }

    fn list(&self, folder: &str) -> BoxStream<'static, Result<String, Failure>> {
        self.0.list(folder)
    }
}
