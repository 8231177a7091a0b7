//! A folder in memory that is as treacherous as a real one may be.
//!
//! When it loses power it keeps any subset of the unsynced changes of name, and any subset of the
//! unsynced sectors, with zeros or noise in place of the others. After a failed sync, a file's
//! later bytes stay readable but never become durable.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::pool::Chunk;
use super::{File, Folder, Lock, Pool};

const SECTOR_BYTES: usize = 512;
/// A write goes to the pool if it is at least this long, and all earlier ones to its file did.
const POOLED_BYTES_MIN: usize = 4096;

/// A way for a disk to be out of order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Nothing can be created or appended. Reading, deleting and syncing work.
    Full,
    /// Every change and every sync fails.
    Failing,
}

/// A simulated disk. Clones are the same disk.
#[derive(Clone, Default)]
pub struct FakeFolder(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    pool: Pool,
    durable: BTreeMap<Box<str>, Inode>,
    /// The changes of name since the last sync, oldest first.
    pending: Vec<Change>,
    /// A fault, and how many more steps succeed before it sets in.
    fault: Option<(Fault, usize)>,
    fails_next_read: bool,
    lock: Weak<()>,
    syncs: usize,
    /// The bytes appended to any file since the last sync of any.
    unflushed_bytes: usize,
    flushed_bytes: usize,
    note: Option<Vec<u8>>,
    refuses_notes: bool,
    /// Whether the fault stands for the process's death, and so stops notes too.
    is_fault_fatal: bool,
}

type Inode = Arc<Mutex<Contents>>;

/// One step, which a crash keeps or loses whole: each name comes to mean a file, or none.
type Change = Vec<(Box<str>, Option<Inode>)>;

#[derive(Clone, Default)]
struct Contents {
    head: Vec<Arc<Chunk>>,
    tail: Vec<u8>,
    durable_bytes: usize,
    sync_failed: bool,
    /// The bytes that cannot be read.
    bad: Range<usize>,
}

struct FakeFile {
    folder: FakeFolder,
    inode: Inode,
}

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl FakeFolder {
    /// An empty disk that keeps its large files in `pool`.
    pub fn new(pool: &Pool) -> Self {
        Self(Arc::new(Mutex::new(State { pool: pool.clone(), ..State::default() })))
    }

    /// Puts the disk out of order from now on, or repairs it.
    pub fn set_fault(&self, fault: Option<Fault>) {
        locked(&self.0).fault = fault.map(|fault| (fault, 0));
    }

    /// Lets `steps` more changes and syncs succeed, and fails all later ones. Followed by
    /// [`Self::lose_power`], that is a crash in the middle of a request.
    pub fn fail_after(&self, steps: usize) {
        locked(&self.0).fault = Some((Fault::Failing, steps));
    }

    /// Like [`Self::fail_after`], but no note follows the last step either, as if the process were killed.
    pub fn kill_after(&self, steps: usize) {
        self.fail_after(steps);
        locked(&self.0).is_fault_fatal = true;
    }

    /// Fails the next read, and no later one.
    pub fn fail_next_read(&self) {
        locked(&self.0).fails_next_read = true;
    }

    /// How many syncs there have been since the last call, for a driver that charges for them.
    pub fn take_syncs(&self) -> usize {
        std::mem::take(&mut locked(&self.0).syncs)
    }

    /// How many bytes the syncs since the last call had to wait for. Each waits for all that was
    /// appended before it, to whichever file, as it may on a file system with one journal.
    pub fn take_flushed_bytes(&self) -> usize {
        std::mem::take(&mut locked(&self.0).flushed_bytes)
    }

    /// Loses or tears whatever was not synced, as `seed` has it, and frees the lock.
    pub fn lose_power(&self, seed: u64) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut state = locked(&self.0);
        state.pending.retain(|_| rng.random());
        state.commit();
        state.durable.values().for_each(|inode| locked(inode).tear(&mut rng));
        (state.lock, state.unflushed_bytes, state.flushed_bytes) = (Weak::new(), 0, 0);
        state.fault.take_if(|(fault, _)| *fault == Fault::Failing);
    }

    /// Loses the note, as a reboot does.
    pub fn reboot(&self) {
        locked(&self.0).note = None;
    }

    /// Has [`Folder::set_note`] fail from now on, as a full tmpfs does, or work again.
    pub fn refuse_notes(&self, refuses: bool) {
        locked(&self.0).refuses_notes = refuses;
    }

    /// Rolls the file system back in place to a `snapshot` of it. The note stays.
    pub fn roll_back(&self, snapshot: &Self) {
        let files = std::mem::take(&mut locked(&snapshot.snapshot(0).0).durable);
        let mut state = locked(&self.0);
        (state.durable, state.pending) = (files, Vec::new());
    }

    /// Another disk, with what a power cut would leave of this one now.
    pub fn snapshot(&self, seed: u64) -> Self {
        let state = locked(&self.0);
        let copy = |inode: &Inode| Arc::new(Mutex::new(locked(inode).clone()));
        let durable = state.durable.iter().map(|(name, inode)| (name.clone(), copy(inode)));
        let snapshot = Self::new(&state.pool);
        locked(&snapshot.0).durable = durable.collect();
        snapshot.lose_power(seed);
        snapshot
    }

    /// Changes a file behind its owner's back, if it is there.
    pub fn damage(&self, name: &str, change: impl FnOnce(&mut Vec<u8>)) {
        if let Ok(inode) = locked(&self.0).find(name) {
            let mut contents = locked(&inode);
            let mut bytes = contents.bytes();
            change(&mut bytes);
            contents.make_durable(bytes);
        }
    }

    /// Fails every read that touches `range` of a file, if it is there.
    pub fn spoil_sectors(&self, name: &str, range: Range<usize>) {
        if let Ok(inode) = locked(&self.0).find(name) {
            locked(&inode).bad = range;
        }
    }

    /// The size of all its files.
    pub fn used_bytes(&self) -> usize {
        let state = locked(&self.0);
        let inodes = state.names().into_iter().filter_map(|name| state.find(&name).ok());
        inodes.map(|inode| locked(&inode).len()).sum()
    }
}

impl State {
    fn count_sync(&mut self) {
        self.syncs += 1;
        self.flushed_bytes += std::mem::take(&mut self.unflushed_bytes);
    }

    /// Takes one step towards the fault, and fails if it has set in and stops this step.
    fn step(&mut self, needs_room: bool) -> io::Result<()> {
        match &mut self.fault {
            Some((Fault::Full, 0)) if needs_room => return Err(ErrorKind::StorageFull.into()),
            Some((Fault::Failing, 0)) => return Err(ErrorKind::Other.into()),
            Some((_, steps)) => *steps = steps.saturating_sub(1),
            None => {}
        }
        Ok(())
    }

    fn find(&self, name: &str) -> io::Result<Inode> {
        let latest = self.pending.iter().flatten().rfind(|(changed, _)| **changed == *name);
        let inode = latest.map_or_else(|| self.durable.get(name), |(_, inode)| inode.as_ref());
        inode.cloned().ok_or(ErrorKind::NotFound.into())
    }

    fn names(&self) -> Vec<String> {
        let mut names: Vec<_> = self.durable.keys().map(|name| name.to_string()).collect();
        for (name, inode) in self.pending.iter().flatten() {
            names.retain(|other| **other != **name);
            names.extend(inode.as_ref().map(|_| name.to_string()));
        }
        names
    }

    fn commit(&mut self) {
        for (name, inode) in self.pending.drain(..).flatten() {
            match inode {
                Some(inode) => self.durable.insert(name, inode),
                None => self.durable.remove(&name),
            };
        }
    }
}

impl Contents {
    fn make_durable(&mut self, bytes: Vec<u8>) {
        *self = Self { durable_bytes: bytes.len(), tail: bytes, ..Self::default() };
    }

    fn len(&self) -> usize {
        self.head.iter().map(|chunk| chunk.len()).sum::<usize>() + self.tail.len()
    }

    fn bytes(&self) -> Vec<u8> {
        self.part(0..self.len())
    }

    /// As much of `range` as there is. It touches only the chunks in that.
    fn part(&self, range: Range<usize>) -> Vec<u8> {
        let (mut bytes, mut at) = (Vec::with_capacity(range.len().min(self.len())), 0);
        let mut within = |length: usize| {
            let start = at;
            at += length;
            range.start.clamp(start, at) - start..range.end.clamp(start, at) - start
        };
        for chunk in &self.head {
            let part = within(chunk.len());
            if !part.is_empty() {
                chunk.append_to(&mut bytes, part);
            }
        }
        bytes.extend(&self.tail[within(self.tail.len())]);
        bytes
    }

    fn tear(&mut self, rng: &mut ChaCha8Rng) {
        if self.durable_bytes == self.len() {
            return;
        }
        let mut bytes = self.bytes();
        if rng.random() {
            bytes.truncate(rng.random_range(self.durable_bytes..=bytes.len()));
        }
        let lost_share = [0.0, 0.1, 0.9][rng.random_range(0..3)];
        for sector in bytes[self.durable_bytes..].chunks_mut(SECTOR_BYTES) {
            match (rng.random_bool(lost_share), rng.random()) {
                (false, _) => {}
                (true, false) => sector.fill(0),
                (true, true) => rng.fill(sector),
            }
        }
        self.make_durable(bytes);
    }
}

impl Folder for FakeFolder {
    fn lock(&self) -> io::Result<Lock> {
        let mut state = locked(&self.0);
        if state.lock.strong_count() > 0 {
            return Err(ErrorKind::WouldBlock.into());
        }
        let lock = Arc::new(());
        state.lock = Arc::downgrade(&lock);
        Ok(Box::new(lock))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(locked(&self.0).names())
    }

    fn read(&self, name: &str, bytes_max: usize) -> io::Result<Vec<u8>> {
        self.read_range(name, 0..bytes_max)
    }

    fn read_range(&self, name: &str, range: Range<usize>) -> io::Result<Vec<u8>> {
        if std::mem::take(&mut locked(&self.0).fails_next_read) {
            return Err(ErrorKind::Other.into());
        }
        let inode = locked(&self.0).find(name)?;
        let contents = locked(&inode);
        if range.start.max(contents.bad.start) < range.end.min(contents.bad.end) {
            return Err(ErrorKind::Other.into());
        }
        Ok(contents.part(range))
    }

    fn length(&self, name: &str) -> io::Result<usize> {
        let inode = locked(&self.0).find(name)?;
        Ok(locked(&inode).len())
    }

    fn note(&self) -> Option<Vec<u8>> {
        locked(&self.0).note.clone()
    }

    fn set_note(&self, bytes: &[u8]) -> io::Result<()> {
        let mut state = locked(&self.0);
        let is_dead = state.is_fault_fatal && matches!(state.fault, Some((_, 0)));
        if is_dead || (state.refuses_notes && !bytes.is_empty()) {
            return Err(ErrorKind::ReadOnlyFilesystem.into());
        }
        state.note = Some(bytes.to_vec());
        Ok(())
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        let mut state = locked(&self.0);
        if state.find(name).is_ok() {
            return Err(ErrorKind::AlreadyExists.into());
        }
        state.step(true)?;
        let inode = Inode::default();
        state.pending.push(vec![(name.into(), Some(inode.clone()))]);
        Ok(Box::new(FakeFile { folder: self.clone(), inode }))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = locked(&self.0);
        state.step(false)?;
        let inode = state.find(from)?;
        state.pending.push(vec![(from.into(), None), (to.into(), Some(inode))]);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = locked(&self.0);
        if state.find(name).is_ok() {
            state.step(false)?;
            state.pending.push(vec![(name.into(), None)]);
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = locked(&self.0);
        state.count_sync();
        state.step(false)?;
        state.commit();
        Ok(())
    }
}

impl File for FakeFile {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.append_parts(&[bytes])
    }

    fn append_parts(&mut self, parts: &[&[u8]]) -> io::Result<()> {
        let bytes: usize = parts.iter().map(|part| part.len()).sum();
        let mut state = locked(&self.folder.0);
        state.step(true)?;
        state.unflushed_bytes += bytes;
        let mut contents = locked(&self.inode);
        if contents.tail.is_empty() && (bytes >= POOLED_BYTES_MIN || parts.len() > 1) {
            contents.head.extend(parts.iter().map(|part| state.pool.share(part)));
        } else {
            parts.iter().for_each(|part| contents.tail.extend_from_slice(part));
        }
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        let mut state = locked(&self.folder.0);
        state.count_sync();
        let outcome = state.step(false);
        let mut contents = locked(&self.inode);
        contents.sync_failed |= outcome.is_err();
        if !contents.sync_failed {
            contents.durable_bytes = contents.len();
        }
        outcome
    }
}
