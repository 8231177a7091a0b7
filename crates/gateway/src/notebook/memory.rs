//! Files in memory, which a test hands from one life of a gateway to the next.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::{Arc, Barrier};

use parking_lot::Mutex;

use super::{Files, STAMP};

/// Files in memory, whose reads and writes can be made to fail.
#[derive(Default)]
pub(crate) struct Memory {
    files: Mutex<BTreeMap<String, Vec<u8>>>,
    restores: Mutex<u64>,
    /// Whether the stamp has been replaced since the last copy.
    is_restamped: Mutex<bool>,
    is_unlistable: Mutex<bool>,
    unreadable: Mutex<Option<&'static str>>,
    unwritable: Mutex<Option<&'static str>>,
    gate: Mutex<Option<(usize, Arc<Barrier>)>>,
}

/// A way in which files go back to a copy.
pub(crate) type WayBack = fn(&Memory, BTreeMap<String, Vec<u8>>);

impl Memory {
    /// The way back that a gateway can notice, and the one that it cannot.
    pub const WAYS_BACK: [WayBack; 2] = [Self::restore, Self::roll_back];

    pub fn copy(&self) -> BTreeMap<String, Vec<u8>> {
        *self.is_restamped.lock() = false;
        self.files.lock().clone()
    }

    /// Copies files back, as from a backup.
    pub fn restore(&self, copy: BTreeMap<String, Vec<u8>>) {
        *self.restores.lock() += 1;
        self.roll_back(copy);
    }

    /// Writes the last copy into the files that are there, so that the stamp keeps its birth.
    pub fn overwrite(&self, copy: BTreeMap<String, Vec<u8>>) {
        *self.restores.lock() += u64::from(*self.is_restamped.lock());
        self.files.lock().extend(copy);
    }

    /// Has the very same files be as they were, as a snapshot of their volume does.
    pub fn roll_back(&self, copy: BTreeMap<String, Vec<u8>>) {
        *self.files.lock() = copy;
    }

    /// Has a store of so many `bytes` wait twice at the barrier, on a thread of its own.
    pub fn hold_up_store_of(&self, bytes: usize) -> Arc<Barrier> {
        self.gate.lock().insert((bytes, Arc::new(Barrier::new(2)))).1.clone()
    }

    pub fn set_unlistable(&self, is_unlistable: bool) {
        *self.is_unlistable.lock() = is_unlistable;
    }

    /// Has reads fail for the files whose names start with `prefix`.
    pub fn set_unreadable(&self, prefix: Option<&'static str>) {
        *self.unreadable.lock() = prefix;
    }

    /// Has changes fail for the files whose names start with `prefix`.
    pub fn set_unwritable(&self, prefix: Option<&'static str>) {
        *self.unwritable.lock() = prefix;
    }
}

fn check(failing: &Mutex<Option<&str>>, name: &str) -> io::Result<()> {
    match *failing.lock() {
        Some(prefix) if name.starts_with(prefix) => Err(io::Error::other("the disk fails")),
        _ => Ok(()),
    }
}

impl Files for Memory {
    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        if *self.is_unlistable.lock() {
            return Err(ErrorKind::TimedOut.into());
        }
        let (files, prefix) = (self.files.lock(), format!("{folder}/"));
        Ok(files.keys().filter_map(|name| Some(name.strip_prefix(&prefix)?.into())).collect())
    }

    fn load(&self, name: &str) -> io::Result<Vec<u8>> {
        check(&self.unreadable, name)?;
        Ok(self.files.lock().get(name).cloned().unwrap_or_default())
    }

    fn append(&self, name: &str, text: &str) -> io::Result<()> {
        check(&self.unwritable, name)?;
        self.files.lock().entry(name.into()).or_default().extend(text.bytes());
        Ok(())
    }

    fn store(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        check(&self.unwritable, name)?;
        let gate = self.gate.lock().clone();
        if let Some((_, gate)) = gate.filter(|(length, _)| *length == bytes.len()) {
            gate.wait();
            gate.wait();
        }
        *self.is_restamped.lock() |= name == STAMP;
        self.files.lock().insert(name.into(), bytes.into());
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        check(&self.unwritable, name)?;
        self.files.lock().remove(name);
        Ok(())
    }

    fn birth(&self, _: &str) -> io::Result<String> {
        Ok(self.restores.lock().to_string())
    }

    fn sync(&self, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn may_block(&self) -> bool {
        self.gate.lock().is_some()
    }
}
