//! A real folder that can lose power and run out of room.
//!
//! Killing a process does not lose what it has written, because the kernel keeps that. So here
//! appended bytes stay in the process until they are synced, and only then meet the real disk. A
//! `SIGKILL` then loses exactly what a power cut may: everything unsynced. Changes of names are
//! all kept, which is only one of the outcomes of a real cut; the simulator's disk tries the
//! others.
//!
//! A malicious node writes, and saves itself the wait for a sync. That only makes it quicker, and
//! leaves the one disk that a host's nodes share to the syncs that are being timed.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use larkspur_store::{File, Folder, Lock, RealFolder};

use crate::devnet::clock::Clock;

/// The spans of lab time in which a disk is full.
#[derive(Clone, Debug)]
pub(super) struct FullSpans {
    clock: Clock,
    spans: Arc<Mutex<Vec<Range<Duration>>>>,
}

impl FullSpans {
    pub(super) fn new(clock: Clock) -> Self {
        Self { clock, spans: Arc::default() }
    }

    pub(super) fn add(&self, span: Range<Duration>) {
        self.spans.lock().unwrap_or_else(PoisonError::into_inner).push(span);
    }

    fn find_room(&self) -> io::Result<()> {
        let now = self.clock.now();
        let mut spans = self.spans.lock().unwrap_or_else(PoisonError::into_inner);
        spans.retain(|span| now < span.end);
        let is_full = spans.iter().any(|span| span.start <= now);
        if is_full { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }
}

pub(super) struct VolatileFolder {
    real: RealFolder,
    full: FullSpans,
    is_honest: bool,
}

impl VolatileFolder {
    pub(super) fn new(real: RealFolder, full: FullSpans, is_honest: bool) -> Self {
        Self { real, full, is_honest }
    }
}

impl Folder for VolatileFolder {
    fn lock(&self) -> io::Result<Lock> {
        self.real.lock()
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.real.list()
    }

    fn read(&self, name: &str, bytes_max: usize) -> io::Result<Vec<u8>> {
        self.real.read(name, bytes_max)
    }

    fn read_range(&self, name: &str, range: std::ops::Range<usize>) -> io::Result<Vec<u8>> {
        self.real.read_range(name, range)
    }

    fn note(&self) -> Option<Vec<u8>> {
        self.real.note()
    }

    fn set_note(&self, bytes: &[u8]) -> io::Result<()> {
        self.real.set_note(bytes)
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.full.find_room()?;
        let (real, full) = (self.real.create(name)?, self.full.clone());
        Ok(Box::new(VolatileFile { real, full, is_honest: self.is_honest, unsynced: Vec::new() }))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.real.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.real.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        if self.is_honest { self.real.sync() } else { Ok(()) }
    }
}

struct VolatileFile {
    real: Box<dyn File>,
    full: FullSpans,
    is_honest: bool,
    unsynced: Vec<u8>,
}

impl File for VolatileFile {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.full.find_room()?;
        self.unsynced.extend_from_slice(bytes);
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        self.real.append(&std::mem::take(&mut self.unsynced))?;
        if self.is_honest { self.real.sync() } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use larkspur_runtime::system_time;

    use super::*;

    #[test]
    fn only_synced_bytes_reach_the_disk_and_a_full_one_takes_none() {
        let (path, full) =
            (tempfile::tempdir().unwrap(), FullSpans::new(Clock::new(system_time())));
        let folder =
            VolatileFolder::new(RealFolder::open(path.path()).unwrap(), full.clone(), true);
        let mut file = folder.create("log").unwrap();
        file.append(b"kept").and_then(|()| file.sync()).unwrap();
        file.append(b" and lost").unwrap();
        full.add(Duration::ZERO..Duration::MAX);
        assert_eq!(file.append(b"!").unwrap_err().kind(), ErrorKind::StorageFull);
        drop(file);
        assert_eq!(std::fs::read(path.path().join("log")).unwrap(), b"kept");
    }
}
