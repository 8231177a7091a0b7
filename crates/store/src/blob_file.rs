//! A whole blob on disk: its header's ID, and then a band file with any half of its columns.
//!
//! The columns are appended to a draft as they arrive, so that a download keeps few in memory. The
//! draft gets the slot's name only when it is whole and synced.
//!
//! Invariant: a file with a slot's name had its whole blob on disk before it had that name. The
//! file is therefore also the record that the slot was confirmed.

use std::io::ErrorKind;

use larkspur_grid::{Context, Hash};
use larkspur_protocol::{Custody, DiskError};
use larkspur_wire::HeaderId;

use crate::{File, Folder, band_file};

const DRAFT: &str = "blob.draft";

/// The blob that is being written.
pub(crate) struct Draft {
    header: HeaderId,
    file: Box<dyn File>,
    columns: usize,
}

/// Adds `columns` to `draft`, which has so many `earlier` ones. If that makes it whole, it is synced
/// under `name`, and this gives its header. After an error there is no draft.
pub(crate) fn append(
    folder: &dyn Folder,
    draft: &mut Option<Draft>,
    (columns, earlier): (&Custody, usize),
    name: &str,
) -> Result<Option<HeaderId>, DiskError> {
    let Custody { manifest, lines, .. } = columns;
    let header = columns.header.id(manifest.context());
    let mut file = match draft.take() {
        _ if earlier == 0 => {
            discard_draft(folder)?;
            let mut file = folder.create(DRAFT)?;
            file.append(&[&header.0[..], &band_file::encode_start(columns)].concat())?;
            file
        }
        Some(it) if (it.header, it.columns) == (header, earlier) => it.file,
        _ => return Err(DiskError::Failed(ErrorKind::InvalidInput)),
    };
    lines.iter().try_for_each(|line| file.append(&band_file::encode_line(manifest, line)))?;
    let columns = earlier + lines.len();
    if columns < manifest.context().side.half() {
        *draft = Some(Draft { header, file, columns });
        return Ok(None);
    }
    file.sync()?;
    folder.rename(DRAFT, name)?;
    folder.sync()?;
    Ok(Some(header))
}

/// Deletes whatever an unfinished download has left.
pub(crate) fn discard_draft(folder: &dyn Folder) -> Result<(), DiskError> {
    Ok(folder.remove(DRAFT)?)
}

/// The ID of the header whose blob is in the file `name`. Only [`load`] checks it.
pub(crate) fn header(folder: &dyn Folder, name: &str) -> Result<HeaderId, DiskError> {
    let bytes = folder.read(name, size_of::<Hash>())?;
    bytes.try_into().map(HeaderId).map_err(|_| DiskError::Damaged)
}

/// Every column of the blob in the file `name`, checked but for the header's signature.
pub(crate) fn load(
    folder: &dyn Folder,
    context: Context,
    name: &str,
) -> Result<Custody, DiskError> {
    let length = size_of::<Hash>() + band_file::length_of_lines(context.side, context.side.half());
    let bytes = folder.read(name, length)?;
    let (&id, rest) = bytes.split_first_chunk().ok_or(DiskError::Damaged)?;
    let blob = band_file::decode_blob(context, rest);
    blob.filter(|blob| blob.header.id(&context) == HeaderId(id)).ok_or_else(|| {
        tracing::warn!("{name} is damaged, and will not be served");
        DiskError::Damaged
    })
}
