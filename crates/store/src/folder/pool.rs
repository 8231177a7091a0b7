//! One copy of each large write, for any number of fake folders.
//!
//! Mates write the very same bytes, so 10,000 simulated disks hold only a few hundred different
//! files a slot. Even those come to tens of gigabytes an hour, so a pool can keep them in a
//! temporary file, where it reuses the room of those that every folder has deleted.

use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak};
use std::{fs, io};

use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_128;

/// Shares equal contents among [`FakeFolder`](super::FakeFolder)s. The default is in memory.
#[derive(Clone, Default)]
pub struct Pool(Arc<Shared>);

#[derive(Default)]
struct Shared {
    spill: Option<fs::File>,
    index: Mutex<Index>,
}

#[derive(Default)]
struct Index {
    chunks: FxHashMap<u128, Weak<Chunk>>,
    /// Free offsets in the spill file, by length. A run has only two common lengths.
    free: FxHashMap<usize, Vec<u64>>,
    spill_bytes: u64,
}

/// The bytes of one write.
pub(super) struct Chunk {
    pool: Pool,
    hash: u128,
    length: usize,
    place: OnceLock<Place>,
}

enum Place {
    Memory(Vec<u8>),
    Spilled { offset: u64 },
}

impl Pool {
    /// A pool in an unnamed file of the temporary directory. Whatever does not fit there stays in
    /// memory.
    pub fn spilling() -> io::Result<Self> {
        Ok(Self(Arc::new(Shared { spill: Some(tempfile::tempfile()?), index: Mutex::default() })))
    }

    pub(super) fn share(&self, bytes: &[u8]) -> Arc<Chunk> {
        let hash = xxh3_128(bytes);
        let mut index = self.index();
        let chunk = index.chunks.get(&hash).and_then(Weak::upgrade).unwrap_or_else(|| {
            let (pool, length) = (self.clone(), bytes.len());
            let chunk = Arc::new(Chunk { pool, hash, length, place: OnceLock::new() });
            index.chunks.insert(hash, Arc::downgrade(&chunk));
            chunk
        });
        drop(index);
        chunk
            .place
            .get_or_init(|| self.spill(bytes).unwrap_or_else(|| Place::Memory(bytes.into())));
        chunk
    }

    fn spill(&self, bytes: &[u8]) -> Option<Place> {
        let file = self.0.spill.as_ref()?;
        let offset = self.index().allocate(bytes.len());
        file.write_all_at(bytes, offset).ok().map(|()| Place::Spilled { offset })
    }

    fn index(&self) -> MutexGuard<'_, Index> {
        self.0.index.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Index {
    fn allocate(&mut self, length: usize) -> u64 {
        self.free.get_mut(&length).and_then(Vec::pop).unwrap_or_else(|| {
            self.spill_bytes += length as u64;
            self.spill_bytes - length as u64
        })
    }
}

impl Chunk {
    pub(super) fn len(&self) -> usize {
        self.length
    }

    /// Appends a `part` of its bytes to `output`.
    pub(super) fn append_to(&self, output: &mut Vec<u8>, part: Range<usize>) {
        match (self.place.wait(), &self.pool.0.spill) {
            (Place::Memory(bytes), _) => output.extend_from_slice(&bytes[part]),
            (Place::Spilled { offset }, file) => {
                let (start, offset) = (output.len(), offset + part.start as u64);
                output.resize(start + part.len(), 0);
                let file = file.as_ref().expect("only a pool with a file spills");
                file.read_exact_at(&mut output[start..], offset)
                    .expect("the host's own disk has failed");
            }
        }
    }
}

impl Drop for Chunk {
    fn drop(&mut self) {
        let mut index = self.pool.index();
        // Somebody may have shared the same bytes anew since the last reference went.
        if index.chunks.get(&self.hash).is_some_and(|chunk| chunk.strong_count() == 0) {
            index.chunks.remove(&self.hash);
        }
        if let Some(Place::Spilled { offset }) = self.place.get() {
            index.free.entry(self.length).or_default().push(*offset);
        }
    }
}
