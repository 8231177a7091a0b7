//! What a folder remembers of slots whose lines it lacks, so that a restart does not begin their search anew.
//! It is all in the names of empty files.
//!
//! - `since-TIME` says when the folder was new. One without it is taken to be older than every slot.
//! - `SLOT.denied` says that enough peers know of no blob.
//! - `SLOT.empty` says that every validator has denied it.
//! - `SLOT.lost` says that all who might have had the slot have denied it.
//!
//! Nothing is synced here. The next slot does that, and until then a power cut only undoes the note.

use larkspur_protocol::{DiskError, Lack, Past};
use larkspur_wire::Time;

use crate::Folder;
use crate::names::{file_name, parse_name};

const SINCE: &str = "since-";
/// The kind of the file that marks a slot as lost.
pub(crate) const LOST: &str = "lost";
/// The kind of the file that marks a slot as denied.
pub(crate) const DENIED: &str = "denied";
/// The kind of the file that marks a slot as denied by all.
pub(crate) const EMPTY: &str = "empty";

/// Reads the notes. A folder that has no slot's file yet is noted as new at `now`.
pub(crate) fn recall(folder: &dyn Folder, now: Time) -> Result<Past, DiskError> {
    let names = folder.list()?;
    let files = || names.iter().filter_map(|name| parse_name(name));
    let noted = names.iter().filter_map(|name| name.strip_prefix(SINCE)?.parse().ok()).max();
    let since = match noted {
        Some(since) => Time(since),
        None if files().next().is_some() => Time::ZERO,
        None => {
            if let Err(error) = folder.create(&format!("{SINCE}{}", now.0)) {
                tracing::warn!("`data_dir` cannot be marked as new: {error}");
            }
            now
        }
    };
    let marked = |mark| files().filter(|&(_, kind)| kind == mark).map(|(slot, _)| slot).collect();
    Ok(Past { since, lost: marked(LOST), denied: marked(DENIED), empty: marked(EMPTY) })
}

/// The name of the file that notes a slot's `lack`.
pub(crate) fn mark(slot: u64, lack: Lack) -> String {
    match lack {
        Lack::Denied => file_name(slot, DENIED),
        Lack::Empty => file_name(slot, EMPTY),
        Lack::Lost => file_name(slot, LOST),
    }
}
