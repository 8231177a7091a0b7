//! Noticing that the notes are a copy, by their *stamp*: a file that says when it was itself made.

use std::io;
use std::sync::atomic::Ordering;

use larkspur_wire::Time;
use tokio::time::sleep;

use crate::gateway::Gateway;
use crate::notebook::{Files, STAMP};

/// What the notes say of themselves when a run begins.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Provenance {
    /// No gateway has used them.
    New,
    /// They are of a version that wrote no stamp.
    #[default]
    Unstamped,
    /// They are the files that the last run left, on the archive with this identity.
    Original(u64),
    /// They are a copy, or their stamp cannot be read.
    Copied,
}

impl Provenance {
    pub fn of(files: &dyn Files) -> io::Result<Self> {
        let Ok(text) = files.read(STAMP) else { return Ok(Self::Copied) };
        if text.is_empty() {
            let is_new = files.list("receipts")?.is_empty();
            return Ok(if is_new { Self::New } else { Self::Unstamped });
        }
        let identity =
            || text.strip_prefix(&format!("{}\n", files.birth(STAMP).ok()?))?.parse().ok();
        Ok(identity().map_or(Self::Copied, Self::Original))
    }
}

impl Gateway {
    /// Reads the stamp, and keeps the stamp fresh, until it is dropped.
    pub(crate) async fn look_for_lost_notes(&self) {
        if !self.ledger.notebook.has_files() {
            return;
        }
        let provenance = self.ledger.notebook.insist(Provenance::of).await;
        let is_original = matches!(provenance, Provenance::Original(_));
        self.last_offer.are_notes_original.store(is_original, Ordering::Relaxed);
        self.recalled().await;
        self.last_offer_of_earlier_runs().await;
        self.keep_stamping().await;
    }

    /// Replaces an original stamp by one that says the same, so that an older one which is copied into
    /// its file no longer fits.
    pub(crate) async fn renew_stamp(&self) {
        let _turn = self.last_offer.stamping.lock().await;
        let renew = |files: &dyn Files| match Provenance::of(files)? {
            Provenance::Original(identity) => files.stamp(STAMP, &identity.to_string()),
            _ => Ok(()),
        };
        self.ledger.notebook.insist(renew).await;
    }

    /// Makes a new stamp whenever there have been offers, so that a restore which only replaces
    /// the files that have changed replaces it too.
    async fn keep_stamping(&self) {
        let mut stamped = None::<(u64, Time)>;
        loop {
            sleep(self.network.timing.slot() / 4).await;
            let Some(identity) = self.ledger.own_identity().await else { continue };
            let due = Some((identity, *self.last_offer.written.lock().await));
            if stamped != due {
                let stamp = move |files: &dyn Files| files.stamp(STAMP, &identity.to_string());
                let _turn = self.last_offer.stamping.lock().await;
                stamped = self.ledger.notebook.work_aside(stamp).await.ok().and(due);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::notebook::Notebook;

    #[tokio::test]
    async fn a_copy_of_a_folder_is_told_from_the_original() {
        let data_dir = tempfile::tempdir().unwrap();
        let folder = data_dir.path().join("gateway/aa-01");
        let (notebook, path) = (Notebook::in_folder(folder.clone()).unwrap(), folder.join(STAMP));
        assert!(notebook.insist(Provenance::of).await == Provenance::New);
        notebook.insist(|files| files.stamp(STAMP, "7")).await;
        assert!(notebook.insist(Provenance::of).await == Provenance::Original(7));
        // A file system's clock can be as coarse as 10 ms.
        sleep(std::time::Duration::from_millis(50)).await;
        fs::copy(&path, folder.join("backup")).unwrap();
        fs::rename(folder.join("backup"), path).unwrap();
        assert!(notebook.insist(Provenance::of).await == Provenance::Copied);
    }
}
