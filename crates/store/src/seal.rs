//! How the verdict log tells that its file is the one that it left, and not an older copy.
//!
//! After each change of that file, its [fingerprint](Folder::fingerprint) is added to a second one.
//! The slot that was last taken on goes with it.
//! A copy of both has another fingerprint, and so has a log that was changed after the last entry.
//!
//! Invariant: a seal that is lost, torn or stale only makes the log doubt itself. So no verdict waits
//! for its sync, and its failures are nobody's concern.

use std::io;

use crate::{File, Folder};

const NAME: &str = "verdicts.seal";
/// The most that is read of the file, which is begun afresh in each slot.
const FILE_BYTES_MAX: usize = 4096;
const NO_SLOT: u64 = u64::MAX;

/// What the seal says of the log.
#[derive(Clone, Copy)]
pub(crate) struct Entry {
    /// The file's fingerprint, unless the log doubts itself.
    pub fingerprint: Option<[u8; 32]>,
    /// The last slot that a run on this log set out to decide.
    pub taken_on: Option<u64>,
}

/// The file of entries, open for more.
pub(crate) struct Seal(Box<dyn File>);

impl Seal {
    /// The last entry, if the file `log` is still as that says.
    pub fn unbroken(folder: &dyn Folder, log: &str) -> Option<Entry> {
        let sealed = folder.read(NAME, FILE_BYTES_MAX).ok()?;
        let fingerprint = folder.fingerprint(log)?;
        let slot = u64::from_le_bytes(*sealed.strip_suffix(&fingerprint)?.last_chunk()?);
        Some(Entry { fingerprint: Some(fingerprint), taken_on: (slot != NO_SLOT).then_some(slot) })
    }

    /// Begins the file afresh.
    pub fn create(folder: &dyn Folder, entry: Entry) -> io::Result<Self> {
        folder.remove(NAME)?;
        let mut seal = Self(folder.create(NAME)?);
        seal.add(entry).map(|()| seal)
    }

    /// Adds an entry, which replaces all before it.
    pub fn add(&mut self, Entry { fingerprint, taken_on }: Entry) -> io::Result<()> {
        let slot = taken_on.unwrap_or(NO_SLOT).to_le_bytes();
        self.0.append(&[&slot[..], &fingerprint.unwrap_or_default()].concat())
    }

    /// Syncs what has been added, which is as much work for the disk as a verdict.
    pub fn sync(&mut self) -> io::Result<()> {
        self.0.sync()
    }
}
