//! Telling another chain's row from a damaged one, neither of which passes when it is read.

use larkspur_grid::{Axis, Context};
use larkspur_wire::{Header, Keys, PublicKey};

use crate::Folder;
use crate::band_file::MAGIC;
use crate::names::band_name;

/// Whether the folder's row of a slot begins as a band's file does, but with a header that the slot's `builder` has
/// not signed. Damage looks so only if it hits the header and spares the bytes just before that.
pub fn is_row_of_another_chain(
    folder: &dyn Folder,
    keys: &dyn Keys,
    context: &Context,
    builder: &PublicKey,
) -> bool {
    let name = band_name(context.slot, Axis::Row);
    let start = folder.read(&name, MAGIC.len() + Header::BYTES).unwrap_or_default();
    let header = start.strip_prefix(&MAGIC).and_then(<[u8]>::first_chunk).map(Header::from_bytes);
    header.is_some_and(|header| !header.is_valid(keys, context, builder))
}
