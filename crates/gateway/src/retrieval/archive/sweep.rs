//! Checking the objects that belong to no slot's blob: those of settlement, and the filed records of puts.
//!
//! Their content is others' to repair. This finds those that are damaged, or that are gone though
//! `inventory/` has their name, and counts each until it is sound again or has been given up.

use std::pin::pin;
use std::time::Duration;

use futures_util::StreamExt;
use tokio::time::sleep;

use super::{Archive, ArchiveError, Result};

/// The pause after each object.
const PAUSE: Duration = Duration::from_millis(250);

impl Archive {
    /// The names of such objects that have been found lost or damaged.
    pub(crate) fn damaged_objects(&self) -> Vec<String> {
        self.damaged.lock().iter().cloned().collect()
    }

    /// Goes round all of them, and more often round the damaged ones, until it is dropped.
    pub(in crate::retrieval) async fn sweep(&self) {
        let recheck = async {
            loop {
                sleep(self.network.timing.slot()).await;
                for name in self.damaged_objects() {
                    self.check(&name).await;
                }
            }
        };
        tokio::join!(
            recheck,
            self.sweep_folder("puts/ended"),
            self.sweep_folder("inventory/puts/ended"),
            self.sweep_folder("settlement"),
            self.sweep_folder("inventory/settlement"),
        );
    }

    async fn sweep_folder(&self, folder: &str) {
        let home = folder.trim_start_matches("inventory/");
        loop {
            sleep(self.network.timing.slot()).await;
            let mut names = pin!(self.list(folder, |name| Some(format!("{home}/{name}"))));
            while let Some(Ok(name)) = names.next().await {
                self.check(&name).await;
            }
        }
    }

    /// Checks one object. A store that fails says so itself, and the next round tries again.
    async fn check(&self, name: &str) {
        let is_noted = async || match self.read(&format!("inventory/{name}")).await {
            Ok(_) | Err(ArchiveError::Damaged) => Some(true),
            Err(ArchiveError::Missing) => Some(false),
            Err(_) => None,
        };
        match self.insist(|| self.read(name)).await {
            Ok(_) => _ = self.take_stock(name).await,
            Err(ArchiveError::Unreachable) => {}
            Err(error @ ArchiveError::Missing) => match is_noted().await {
                Some(true) => self.note_damaged(name, error),
                Some(false) => _ = self.damaged.lock().remove(name),
                None => {}
            },
            Err(error) => self.note_damaged(name, error),
        }
        sleep(PAUSE).await;
    }

    /// Notes that the object `name` is there and sound, so that it would be missed.
    pub(super) async fn take_stock(&self, name: &str) -> Result<()> {
        self.damaged.lock().remove(name);
        let entry = format!("inventory/{name}");
        match self.read(&entry).await {
            Ok(_) => Ok(()),
            Err(_) => self.write(&entry, &[]).await,
        }
    }

    /// Counts the object `name` as damaged, until a check finds it sound or gone.
    pub(in crate::retrieval) fn note_damaged(&self, name: &str, error: ArchiveError) {
        if self.damaged.lock().insert(name.into()) {
            tracing::error!(name, %error, "an object of the archive is lost or damaged");
        }
    }
}
