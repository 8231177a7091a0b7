//! The tree of a payload's chunks, by which the contract reads 32 bytes without seeing the rest.
//!
//! An *opening* is the one or two chunks that have those bytes, and then their siblings.

use std::ops::Range;

use larkspur_wire::Cursor;

use crate::refusal::Refusal;
use crate::tree::{self, Hash, Node};

/// The largest power of two that Keccak takes in one step. See journal/settlement-contract.md.
const CHUNK_BYTES: usize = 128;
const READ_BYTES: usize = 32;

fn leaves(bytes: &[u8]) -> impl Iterator<Item = Hash> {
    bytes.chunks(CHUNK_BYTES).map(|chunk| Node::Chunk.hash(chunk))
}

pub(crate) fn root(payload: &[u8]) -> Hash {
    tree::root(leaves(payload).collect())
}

/// The chunks that a read at `offset` touches, and their bytes, unless it is past the end.
fn touched(length: usize, offset: u64) -> Option<(Range<usize>, Range<usize>)> {
    let offset = usize::try_from(offset).ok().filter(|&offset| offset < length)?;
    let chunks = offset / CHUNK_BYTES..length.min(offset + READ_BYTES).div_ceil(CHUNK_BYTES);
    Some((chunks.clone(), chunks.start * CHUNK_BYTES..length.min(chunks.end * CHUNK_BYTES)))
}

/// The opening of the 32 bytes of `payload` at `offset`. It is empty from the payload's end on.
pub fn open_payload(payload: &[u8], offset: u64) -> Vec<u8> {
    let Some((chunks, bytes)) = touched(payload.len(), offset) else { return Vec::new() };
    let siblings = tree::siblings(leaves(payload).collect(), chunks.collect());
    [&payload[bytes], siblings.as_flattened()].concat()
}

/// Up to 32 bytes at `offset` of the payload with this `root` and `length`.
pub(crate) fn read(
    root: Hash,
    length: usize,
    offset: u64,
    opening: &[u8],
) -> Result<&[u8], Refusal> {
    let Some((chunks, bytes)) = touched(length, offset) else {
        return Refusal::Malformed.unless(opening.is_empty()).map(|()| opening);
    };
    let mut input = Cursor::new(opening);
    let (shown, siblings) = (input.bytes(bytes.len())?, input.list(Cursor::array)?);
    let depth = tree::depth(length.div_ceil(CHUNK_BYTES));
    let found = tree::fold(chunks.zip(leaves(shown)).collect(), depth, &siblings);
    Refusal::WrongRoot.unless(found == Some(root))?;
    let from_offset = &shown[offset as usize - bytes.start..];
    Ok(&from_offset[..from_offset.len().min(READ_BYTES)])
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_offset_reads_back(
            payload in prop::collection::vec(any::<u8>(), 1..900),
            offset in 0..950usize,
        ) {
            let expected = Vec::from_iter(payload.iter().copied().skip(offset).take(32));
            let opening = open_payload(&payload, offset as u64);
            let found = read(root(&payload), payload.len(), offset as u64, &opening);
            prop_assert_eq!(found, Ok(&expected[..]));
        }
    }
}
