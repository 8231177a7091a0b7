//! How the verdict log tells that its file is the one that it left, and not an older copy.
//!
//! After each change of that file, its [fingerprint](Folder::fingerprint) is added to a second one.
//! A copy of both has another fingerprint, and so has a log that was changed after the last entry.
//!
//! Invariant: a seal that is lost, torn or stale only makes the log doubt itself. So no verdict waits
//! for its sync, and its failures are nobody's concern.

use std::io;

use crate::{File, Folder};

const NAME: &str = "verdicts.seal";
/// The most that is read of the file, which is begun afresh in each slot.
const FILE_BYTES_MAX: usize = 4096;

/// The file of fingerprints, open for more.
pub(crate) struct Seal(Box<dyn File>);

impl Seal {
    /// Whether the file `log` is as it was when it was last sealed.
    pub fn is_unbroken(folder: &dyn Folder, log: &str) -> bool {
        let sealed = folder.read(NAME, FILE_BYTES_MAX).unwrap_or_default();
        folder.fingerprint(log).is_some_and(|fingerprint| sealed.ends_with(&fingerprint))
    }

    /// Begins the file afresh, with this `fingerprint`, or with zeros that match none.
    pub fn create(folder: &dyn Folder, fingerprint: Option<[u8; 32]>) -> io::Result<Self> {
        folder.remove(NAME)?;
        let mut file = folder.create(NAME)?;
        file.append(&fingerprint.unwrap_or_default())?;
        Ok(Self(file))
    }

    /// Adds the log's new `fingerprint`.
    pub fn add(&mut self, fingerprint: Option<[u8; 32]>) {
        _ = self.0.append(&fingerprint.unwrap_or_default());
    }

    /// Syncs what has been added, which is as much work for the disk as a verdict.
    pub fn sync(&mut self) -> io::Result<()> {
        self.0.sync()
    }
}
