//! The names of a slot's files.

use larkspur_grid::Axis;

/// Any file that is being written anew.
pub(crate) const DRAFT: &str = "custody.draft";
pub(crate) const BLOB: &str = "blob";
/// A blob that is not yet whole.
pub(crate) const BLOB_DRAFT: &str = "draft";

/// The name of a slot's file of this `kind`.
pub(crate) fn file_name(slot: u64, kind: &str) -> String {
    format!("{slot:010}.{kind}")
}

/// The slot and the kind of the file `name`, if it is a slot's.
pub(crate) fn parse_name(name: &str) -> Option<(u64, &str)> {
    let (slot, kind) = name.split_once('.')?;
    Some((slot.parse().ok()?, kind))
}

/// The name of a slot's band file along `axis`.
pub(crate) fn band_name(slot: u64, axis: Axis) -> String {
    file_name(slot, if axis == Axis::Row { "rows" } else { "columns" })
}
