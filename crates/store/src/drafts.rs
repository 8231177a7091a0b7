//! How a blob's file comes about: as a [`Draft`] of its columns, or by way of a [`PieceLog`].

use larkspur_protocol::{Custody, DiskError, LanePiece};

use crate::Folder;
use crate::blob_file::Draft;
use crate::names::{BLOB, BLOB_DRAFT, file_name};
use crate::piece_log::{self, PieceLog};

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
            let context = *columns.manifest.context();
            let bytes = folder.read(&name, piece_log::length_max(&context))?;
            let rebuilt = piece_log::decode(context, &bytes).ok_or(DiskError::Damaged)?;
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
