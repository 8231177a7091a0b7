//! How a blob's file comes about: as a [`Draft`] of its columns, or by way of a [`PieceLog`].
//!
//! Invariant: a whole log is replaced only in one step, by a file of columns that is whole and synced.

use std::sync::Arc;

use larkspur_grid::{Context, rebuild_blob};
use larkspur_protocol::{Custody, DiskError, LanePiece};
use larkspur_wire::HeaderId;

use crate::Folder;
use crate::blob_file::{self, Draft};
use crate::piece_log::{self, PieceLog};

/// Any file that is being written anew.
pub(crate) const DRAFT: &str = "custody.draft";
pub(crate) const BLOB: &str = "blob";
/// A blob that is not yet whole.
pub(crate) const BLOB_DRAFT: &str = "draft";

/// The name of a slot's file of this `kind`.
pub(crate) fn file_name(slot: u64, kind: &str) -> String {
    format!("{slot:010}.{kind}")
}

/// A blob that is being written.
pub(crate) enum Unfinished {
    Columns(Draft),
    Pieces(PieceLog),
}

/// Adds `columns` to what there is `so_far`, and gives that back unless it is now whole and synced.
///
/// With `pieces`, the columns were rebuilt from those and from earlier ones, and need not be written.
/// Any other columns turn a log into a draft of columns.
pub(crate) fn add(
    folder: &dyn Folder,
    so_far: Option<Unfinished>,
    columns: &Custody,
    pieces: Option<&[LanePiece]>,
) -> Result<Option<Unfinished>, DiskError> {
    let (name, header) = (file_name(columns.slot(), BLOB_DRAFT), columns.header_id());
    let so_far = match so_far {
        Some(Unfinished::Columns(draft)) if draft.header == header => Unfinished::Columns(draft),
        Some(Unfinished::Pieces(log)) if log.header == header => Unfinished::Pieces(log),
        _ if pieces.is_some() => Unfinished::Pieces(PieceLog::create(folder, &name, columns)?),
        _ => Unfinished::Columns(Draft::create(folder, &name, columns)?),
    };
    let mut draft = match so_far {
        Unfinished::Columns(draft) => draft,
        Unfinished::Pieces(mut log) => {
            log.append(pieces.unwrap_or_default())?;
            if pieces.is_some() && log.covers(columns) {
                return Ok((!log.count(columns)?).then_some(Unfinished::Pieces(log)));
            }
            cov_mark::hit!(unfinished_log_becomes_columns);
            let rebuilt = piece_log::read(folder, *columns.manifest.context(), &name)?;
            let mut draft = Draft::create(folder, &name, columns)?;
            if rebuilt.header_id() == header && draft.append(&rebuilt)? {
                return Ok(None);
            }
            draft
        }
    };
    Ok((!draft.append(columns)?).then_some(Unfinished::Columns(draft)))
}

/// Durably gives the slot's name to its draft, which is whole and synced.
pub(crate) fn name_as_blob(folder: &dyn Folder, slot: u64) -> Result<(), DiskError> {
    folder.rename(&file_name(slot, BLOB_DRAFT), &file_name(slot, BLOB))?;
    Ok(folder.sync()?)
}

/// If the slot's blob is a sound log, gives half of its columns, and writes it anew as those. Should the
/// writing fail, the log stays, and is tried again when it is next read.
pub(crate) fn tidy(folder: &dyn Folder, context: Context) -> Result<Option<Custody>, DiskError> {
    let name = file_name(context.slot, BLOB);
    if !piece_log::is_log(folder, &name) {
        return Ok(None);
    }
    let blob = piece_log::read(folder, context, &name)?;
    if blob.lines.len() < context.side.half() {
        tracing::warn!("{name} is damaged, and will not be served");
        return Err(DiskError::Damaged);
    }
    let replace = || -> Result<(), DiskError> {
        assert!(
            Draft::create(folder, DRAFT, &blob)?.append(&blob)?,
            "half of the columns are whole"
        );
        folder.rename(DRAFT, &name)?;
        Ok(folder.sync()?)
    };
    if let Err(error) = replace() {
        tracing::warn!("{name} stays without parity for now: {error}");
        folder.remove(DRAFT).ok();
    }
    Ok(Some(blob))
}

/// The header and the bytes of the slot's blob, in either form. It writes nothing, so it is safe beside the
/// store that owns the file.
pub(crate) fn read_blob(
    folder: &dyn Folder,
    context: Context,
) -> Result<(HeaderId, Vec<u8>), DiskError> {
    let name = file_name(context.slot, BLOB);
    let read = if piece_log::is_log(folder, &name) { piece_log::read } else { blob_file::read };
    let blob = read(folder, context, &name)?;
    let bytes = rebuild_blob(&blob.manifest, blob.lines.iter().map(Arc::as_ref));
    Ok((blob.header_id(), bytes.map_err(|_| DiskError::Damaged)?))
}
