//! Finding rot cheaply: the checksum of each file that this run has written whole, or has read and found sound.
//!
//! A load checks a file against its commitment, which takes as long as coding its lines. Once that is done,
//! it is enough to know that the bytes have not changed. The checksums are only in memory, since a run loads
//! every file that it inherits anyway. So files of every format have them.
//!
//! Invariant: a file counts as unchanged only if its device has just given the bytes that were sound. Any
//! doubt, and any race with a save, calls for a load.

use std::collections::BTreeMap;
use std::sync::Arc;

use larkspur_protocol::{DiskReply, DiskRequest, SlotFile};
use parking_lot::Mutex;
use xxhash_rust::xxh3::Xxh3Default;

use crate::Folder;
use crate::names::{BLOB, band_name, file_name};

/// The checksum of a whole file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Checksum(u128);

impl Checksum {
    /// That of a file with these `parts`, end to end.
    pub fn of(parts: &[&[u8]]) -> Self {
        let mut hasher = Xxh3Default::new();
        parts.iter().for_each(|part| hasher.update(part));
        Self(hasher.digest128())
    }
}

/// The checksums of a custody store's files. Clones share them, so that another thread can compare files
/// while the store saves.
#[derive(Clone)]
pub struct Checksums {
    folder: Arc<dyn Folder>,
    known: Arc<Mutex<BTreeMap<(u64, SlotFile), Checksum>>>,
}

impl Checksums {
    pub(crate) fn new(folder: Arc<dyn Folder>) -> Self {
        Self { folder, known: Arc::default() }
    }

    /// Runs a [`DiskRequest::CompareFile`], and no other request.
    pub fn execute(&self, request: DiskRequest) -> Option<DiskReply> {
        let DiskRequest::CompareFile { slot, file } = request else { return None };
        let known = self.known.lock().get(&(slot, file)).copied();
        let is_unchanged = known.is_some() && self.read(slot, file) == known;
        if !is_unchanged {
            self.set(slot, file, None);
        }
        Some(DiskReply::FileCompared { slot, file, is_unchanged })
    }

    /// Notes the checksum of a sound file, or that none is known.
    pub(crate) fn set(&self, slot: u64, file: SlotFile, checksum: Option<Checksum>) {
        let mut known = self.known.lock();
        known.remove(&(slot, file));
        known.extend(checksum.map(|checksum| ((slot, file), checksum)));
    }

    pub(crate) fn forget_before(&self, oldest: u64) {
        self.known.lock().retain(|(slot, _), _| *slot >= oldest);
    }

    fn read(&self, slot: u64, file: SlotFile) -> Option<Checksum> {
        let name = match file {
            SlotFile::Band(axis) => band_name(slot, axis),
            SlotFile::Blob => file_name(slot, BLOB),
        };
        let mut hasher = Xxh3Default::new();
        self.folder.scan(&name, &mut |part| hasher.update(part)).ok()?;
        Some(Checksum(hasher.digest128()))
    }
}
