//! The one place that knows how earlier versions kept custody. It brings a folder up to date when that is opened.
//!
//! | What they left | What becomes of it |
//! |---|---|
//! | a blob's file with one copy of its ID, and the band file right after that | it gets today's label |
//! | `SLOT.damaged`, which marked a blob as damaged | it is deleted, since a blob goes by its bytes |
//! | `blob.draft`, the one blob that was being written | it is deleted |
//!
//! Their files also end before some or all of today's parity. Such a file is one of today's that has been cut
//! short, which any read survives.
//!
//! Invariant: a crash at any step leaves each blob whole, in one format or the other.

use std::io;

use larkspur_grid::Hash;
use larkspur_wire::HeaderId;

use crate::names::{BLOB, DRAFT, parse_name};
use crate::{Folder, band_file, blob_file};

/// Migrates every file that it can. After an error it should be run again.
pub(crate) fn run(folder: &dyn Folder) -> io::Result<()> {
    let mut outcome = Ok(());
    for name in folder.list()? {
        let migrated = match parse_name(&name) {
            Some((_, BLOB)) => relabel(folder, &name),
            Some((_, "damaged")) => folder.remove(&name),
            None if name == "blob.draft" => folder.remove(&name),
            _ => Ok(()),
        };
        if let Err(error) = migrated {
            tracing::warn!("{name} cannot be checked for an earlier format, or migrated: {error}");
            outcome = Err(error);
        }
    }
    outcome
}

/// Gives the blob's file `name` today's label, if it has the first format.
pub(crate) fn relabel(folder: &dyn Folder, name: &str) -> io::Result<()> {
    let start = folder.read(name, blob_file::LABEL_BYTES)?;
    // One damaged byte can give today's label that magic, but leaves it two copies of the ID.
    let has_two_ids = start.first_chunk().is_some_and(|id: &Hash| start.ends_with(id));
    if blob_file::magic(&start) != Some(band_file::MAGIC) || has_two_ids {
        return Ok(());
    }
    let old = folder.read(name, usize::MAX)?;
    let (id, band) = old.split_first_chunk().ok_or(io::ErrorKind::UnexpectedEof)?;
    let new = [&blob_file::encode_label(HeaderId(*id), blob_file::MAGIC)[..], band].concat();
    folder.replace(name, DRAFT, &new).map(drop).inspect_err(|_| _ = folder.remove(DRAFT))
}
