//! The journal of one real process, which may be killed at any moment.
//!
//! Entries go to the kernel at once, so they outlive the process. They are not synced: that would
//! compete with the verdict's own sync, which is the thing being timed.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use super::{Entry, RecordsError, history};

pub(super) const FOLDER: &str = "journals";

/// Appends one process's entries to `journals/NAME.jsonl`.
#[derive(Debug)]
pub struct Journal {
    file: File,
}

impl Journal {
    /// Opens the journal called `name` in a run's folder. A restarted process carries on in it.
    pub fn open(folder: &Path, name: &str) -> Result<Self, RecordsError> {
        let path = folder.join(FOLDER).join(format!("{name}.jsonl"));
        let open = || {
            fs::create_dir_all(folder.join(FOLDER))?;
            let mut file = OpenOptions::new().create(true).append(true).open(&path)?;
            // Ends the line that the last process may have been killed in.
            file.write_all(b"\n")?;
            Ok(Self { file })
        };
        open().map_err(RecordsError::at(&path))
    }

    /// Writes `entries` with one system call, or with none if there are none.
    pub fn append(&mut self, entries: impl IntoIterator<Item = Entry>) -> io::Result<()> {
        let mut text = Vec::new();
        for entry in entries {
            history::write_line(&mut text, &entry);
        }
        self.file.write_all(&text)
    }
}

/// The journals in a run's folder.
pub(super) fn paths(folder: &Path) -> Result<Vec<PathBuf>, RecordsError> {
    let folder = folder.join(FOLDER);
    if !folder.exists() {
        return Ok(Vec::new());
    }
    let list = || fs::read_dir(&folder)?.map(|file| Ok(file?.path())).collect::<io::Result<_>>();
    let mut paths: Vec<PathBuf> = list().map_err(RecordsError::at(&folder))?;
    paths.sort();
    Ok(paths)
}

/// Reads a journal, skipping lines that a kill or a power cut left unfinished.
pub(super) fn read(path: &Path) -> Result<Vec<Entry>, RecordsError> {
    let text = fs::read(path).map_err(RecordsError::at(path))?;
    let lines = text.split(|&byte| byte == b'\n' || byte == 0);
    let parsed = lines.map(serde_json::from_slice::<Entry>);
    let whole = parsed.filter(|line| !line.as_ref().is_err_and(serde_json::Error::is_eof));
    whole.collect::<Result<_, _>>().map_err(RecordsError::damaged(path))
}
