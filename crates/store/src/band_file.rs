//! One band on disk: the magic, the header, the manifest, then each line's index and first half.
//! A column's is cut off after the rows that the blob uses, since the rest is zero. A band that has
//! every column is stored without the parity columns, which are worked out again when it is read.
//!
//! There is no checksum, because the commitment is one. Reading a file extends every line again
//! and checks it as if it had come from a stranger.

use std::sync::Arc;

use larkspur_grid::{Axis, CELL_BYTES, Context, Line, LineId, Manifest, Side, other_columns};
use larkspur_protocol::Custody;
use larkspur_wire::{Band, Header};

/// The bytes that start every file. The last is the format's version.
const MAGIC: [u8; 4] = *b"LkB1";

/// The size of a file with a whole band of a full blob.
pub(crate) fn length(context: &Context, axis: Axis) -> usize {
    length_of_lines(context.side, Band::width(context, axis).into())
}

/// The size of a file with so many `lines` of a full blob.
pub(crate) fn length_of_lines(side: Side, lines: usize) -> usize {
    let lines = lines * (size_of::<u16>() + side.half() * CELL_BYTES);
    MAGIC.len() + Header::BYTES + Manifest::byte_length(side) + lines
}

/// How much of a line along `axis` is stored.
fn stored_bytes(manifest: &Manifest, axis: Axis) -> usize {
    match axis {
        Axis::Row => manifest.context().side.half() * CELL_BYTES,
        Axis::Column => manifest.layout().column_bytes(),
    }
}

/// The file for those of `custody`'s lines that run along `axis`, if there are any.
pub(crate) fn encode(custody: &Custody, axis: Axis) -> Option<Vec<u8>> {
    let mut lines: Vec<_> = custody.lines.iter().filter(|line| line.id().axis() == axis).collect();
    lines.first()?;
    let side = custody.manifest.context().side;
    if lines.len() == side.get() {
        lines.retain(|line| usize::from(line.id().index()) < side.half());
        lines.sort_by_key(|line| line.id());
    }
    let mut bytes = Vec::with_capacity(length(custody.manifest.context(), axis));
    bytes.extend(encode_start(custody));
    lines.into_iter().for_each(|line| bytes.extend(encode_line(&custody.manifest, line)));
    Some(bytes)
}

/// What a file has before its first line.
pub(crate) fn encode_start(custody: &Custody) -> Vec<u8> {
    [&MAGIC[..], &custody.header.to_bytes(), custody.manifest.as_bytes()].concat()
}

/// What a file has for one line.
pub(crate) fn encode_line(manifest: &Manifest, line: &Line) -> Vec<u8> {
    let id = line.id();
    [&id.index().to_le_bytes(), &line.data()[..stored_bytes(manifest, id.axis())]].concat()
}

/// The lines in `bytes`, if every one of them passes.
pub(crate) fn decode(context: Context, axis: Axis, bytes: &[u8]) -> Option<Custody> {
    decode_lines(context, axis, bytes, false)
}

/// Every column that passes, if `bytes` has half of them and every one of those does.
pub(crate) fn decode_blob(context: Context, bytes: &[u8]) -> Option<Custody> {
    decode_lines(context, Axis::Column, bytes, true)
}

fn decode_lines(context: Context, axis: Axis, bytes: &[u8], is_blob: bool) -> Option<Custody> {
    let (header, rest) = bytes.strip_prefix(&MAGIC)?.split_first_chunk()?;
    let header = Header::from_bytes(header);
    let (manifest, rest) = rest.split_at_checked(Manifest::byte_length(context.side))?;
    let manifest = Manifest::from_bytes(context, header.commitment, manifest).ok()?;
    let stored = stored_bytes(&manifest, axis);
    let lines = rest.chunks(size_of::<u16>() + stored).map(|bytes| {
        let (index, data) = bytes.split_first_chunk()?;
        let id = LineId::new(axis, u16::from_le_bytes(*index));
        let mut half = (data.len() == stored).then(|| data.to_vec())?;
        half.resize(context.side.half() * CELL_BYTES, 0);
        Line::from_data(&manifest, id, &half).ok().map(Arc::new)
    });
    let mut lines: Vec<_> = lines.collect::<Option<_>>()?;
    let is_half = lines.len() == context.side.half();
    if is_half && (is_blob || Band::new(&context, axis, 0).is_only) {
        let others = other_columns(&manifest, lines.iter().map(|line| &**line)).ok()?;
        lines.extend(others.into_iter().map(Arc::new));
        lines.sort_by_key(|line| line.id());
    } else if is_blob {
        return None;
    }
    Some(Custody { header, manifest: Arc::new(manifest), lines })
}
