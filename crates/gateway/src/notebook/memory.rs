//! Files in memory, which a test hands from one life of a gateway to the next.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};

use parking_lot::Mutex;

use super::Files;

/// Files in memory, whose reads and writes can be made to fail.
#[derive(Default)]
pub(crate) struct Memory {
    files: Mutex<BTreeMap<String, Vec<u8>>>,
    is_unlistable: Mutex<bool>,
    unreadable: Mutex<Option<&'static str>>,
    unwritable: Mutex<Option<&'static str>>,
}

impl Memory {
    pub fn copy(&self) -> BTreeMap<String, Vec<u8>> {
        self.files.lock().clone()
    }

    /// Has the files be as they were in `copy`, as after a restore.
    pub fn roll_back(&self, copy: BTreeMap<String, Vec<u8>>) {
        *self.files.lock() = copy;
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
        self.files.lock().insert(name.into(), bytes.into());
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        check(&self.unwritable, name)?;
        self.files.lock().remove(name);
        Ok(())
    }

    fn may_block(&self) -> bool {
        false
    }
}
