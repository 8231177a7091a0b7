//! Everything that a run leaves behind.
//!
//! A run has one folder for each host:
//!
//! ```text
//! run.json                    what was run and what is expected; the same on every host
//! host.json                   which nodes ran here, and how the host fared
//! history/slot-00000.jsonl.gz every entry about that slot, one JSON object to a line
//! journals/NAME.jsonl         entries of a process that is running, not yet in the history
//! nodes.csv, summary.json     derived from the history when the run is checked
//! ```
//!
//! An [`Entry`] says who did what and when. Entries are filed under the slot that they are about,
//! however late they happen, so both writing and checking need memory for one slot only. The
//! simulator appends to the [`History`] directly. A real process may be killed at any moment, so it
//! writes each entry through to its own [`Journal`], and its host collects those afterwards or, in a
//! run without an end, after every slot.
//!
//! Either way, a [`Recorder`] beside each machine makes the entries.
//!
//! Cells are far too large to keep. [`evidence`] shrinks them to what the checks need.

mod entry;
pub mod evidence;
mod history;
mod journal;
mod meter;
mod recorder;
mod roster;
mod run;
mod setup;
mod truth;

use std::path::{Path, PathBuf};
use std::time::Duration;

pub use entry::{
    Actor, Answer, Audited, Committed, Entry, Fact, Ground, Phase, Place, Read, Rebuilt, Sampled,
    Sent, Traffic, Verdict,
};
pub use evidence::{CellSet, Cells, Digest, GridTags, Tag};
pub use history::History;
pub use journal::Journal;
pub use recorder::Recorder;
pub use roster::{NodeStatus, Roster};
pub use run::Run;
pub use setup::{Host, Mode, Setup};
pub(crate) use setup::{read_json, write_json};
pub use truth::position;

/// A span in microseconds, as the entries have their times.
pub fn micros(span: Duration) -> i64 {
    span.as_micros() as i64
}

/// A span in whole milliseconds, as the tables have their times.
pub fn millis(span: Duration) -> i64 {
    span.as_millis() as i64
}

/// Why records could not be written or read.
#[derive(Debug, thiserror::Error)]
pub enum RecordsError {
    /// The file system refused.
    #[error("{}: {source}", path.display())]
    Io {
        /// The file or folder.
        path: PathBuf,
        /// What the system said.
        source: std::io::Error,
    },
    /// A file is not what its name says.
    #[error("{} is damaged: {source}", path.display())]
    Damaged {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        source: serde_json::Error,
    },
    /// None of the folders holds a run.
    #[error("{} holds no run (it has no run.json)", .0.display())]
    NoRun(PathBuf),
    /// Folders that were given together describe different runs.
    #[error("{} belongs to another run than the folders before it", .0.display())]
    OtherRun(PathBuf),
    /// Two folders come from one host.
    #[error("host {0} was given twice")]
    HostTwice(u32),
}

impl RecordsError {
    /// Names the path in an I/O error, as in `.map_err(RecordsError::at(path))`.
    pub fn at(path: &Path) -> impl Fn(std::io::Error) -> Self {
        move |source| Self::Io { path: path.to_owned(), source }
    }

    fn damaged(path: &Path) -> impl Fn(serde_json::Error) -> Self {
        move |source| Self::Damaged { path: path.to_owned(), source }
    }
}
