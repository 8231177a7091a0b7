//! Reading a held blob, from a [file of columns](crate::blob_file) or a [log of pieces](crate::piece_log).
//!
//! Invariants:
//! - Either form survives a few altered or unreadable sectors anywhere in it, by its [parity](block_parity).
//! - A blob's file is replaced only in one step, by a file of columns that is whole and synced.

use std::sync::Arc;

use larkspur_grid::{Axis, Context, rebuild_blob};
use larkspur_protocol::{Custody, DiskError, SlotFile};
use larkspur_wire::HeaderId;

use crate::blob_file::{self, Draft, LOG_MAGIC};
use crate::block_parity::{self, Condition, Recovered};
use crate::names::{BLOB, DRAFT, band_name, file_name};
use crate::{Checksums, Folder, band_file, piece_log};

/// The slot's blob, checked but for the header's signature: the columns of its file in their order, and then
/// all others that pass. A log, or a file that has had to be repaired, is written anew. Any other's checksum
/// is noted.
pub(crate) fn load(
    folder: &dyn Folder,
    context: Context,
    checksums: &Checksums,
) -> Result<Custody, DiskError> {
    checksums.set(context.slot, SlotFile::Blob, None);
    let (mut blob, file) = read(folder, context)?;
    if blob_file::magic(&file.content) == Some(LOG_MAGIC) {
        write_anew(folder, &blob);
    } else if file.condition != Condition::Sound || blob_file::encode(&blob) != file.content {
        cov_mark::hit!(blob_is_mended);
        let name = file_name(context.slot, BLOB);
        tracing::warn!("{name} is damaged or cut short, and is written anew");
        write_anew(folder, &blob);
    } else {
        checksums.set(context.slot, SlotFile::Blob, Some(file.checksum));
    }
    drop(file);
    band_file::add_other_columns(&mut blob).ok_or(DiskError::Damaged)?;
    Ok(blob)
}

/// If the slot's blob is a log, writes it anew as columns. Whoever loads it next learns of any damage.
pub(crate) fn tidy(folder: &dyn Folder, context: Context) {
    if piece_log::is_log(folder, &file_name(context.slot, BLOB))
        && let Ok((blob, _)) = read(folder, context)
    {
        write_anew(folder, &blob);
    }
}

/// The header and the bytes of the slot's blob. It writes nothing, so it is safe beside the store that owns
/// the file.
pub(crate) fn read_blob(
    folder: &dyn Folder,
    context: Context,
) -> Result<(HeaderId, Vec<u8>), DiskError> {
    let (blob, _) = read(folder, context)?;
    let bytes = rebuild_blob(&blob.manifest, blob.lines.iter().map(Arc::as_ref));
    Ok((blob.header_id(), bytes.map_err(|_| DiskError::Damaged)?))
}

/// Half of the columns of the slot's blob, and its file. If that has no sound header and
/// manifest, they are sought in the slot's band files.
fn read(folder: &dyn Folder, context: Context) -> Result<(Custody, Recovered), DiskError> {
    let name = file_name(context.slot, BLOB);
    let file = block_parity::read(folder, &name, piece_log::length_max(&context))?;
    let bytes = &file.content;
    let mut other_starts = [Axis::Column, Axis::Row].into_iter().filter_map(|axis| {
        band_file::read_start(folder, &band_name(context.slot, axis), context.side, 0).ok()
    });
    let blob = if blob_file::magic(bytes) == Some(LOG_MAGIC) {
        let is_whole = |blob: &Custody| blob.lines.len() == context.side.half();
        let under = |start: Vec<u8>| piece_log::decode_under(context, bytes, &start);
        (piece_log::decode(context, bytes).filter(is_whole))
            .or_else(|| other_starts.find_map(|start| under(start).filter(is_whole)))
    } else {
        blob_file::decode(context, bytes, other_starts)
    };
    let Some(blob) = blob else {
        tracing::warn!("{name} is damaged, and will not be served");
        return Err(file.failure.unwrap_or(DiskError::Damaged));
    };
    Ok((blob, file))
}

/// Replaces the file of `blob`, which has half of the columns. Should that fail, the old file stays, and the
/// next load tries again.
fn write_anew(folder: &dyn Folder, blob: &Custody) {
    let name = file_name(blob.slot(), BLOB);
    let replace = || -> Result<(), DiskError> {
        assert!(Draft::create(folder, DRAFT, blob)?.append(blob)?, "half of the columns are whole");
        folder.rename(DRAFT, &name)?;
        Ok(folder.sync()?)
    };
    if let Err(error) = replace() {
        tracing::warn!("{name} cannot be written anew for now: {error}");
        folder.remove(DRAFT).ok();
    }
}
