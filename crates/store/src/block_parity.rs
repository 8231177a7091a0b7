//! A trailer that lets a file of any content survive damage to two neighbouring blocks.
//!
//! The content is padded with zeros to whole blocks. Two blocks of parity follow, which make the XOR of all
//! even blocks zero, and that of all odd ones. Last comes a checksum for each block of the content, which tells
//! the damaged one. The file's length gives the number of blocks, so no field is needed to find another.

use xxhash_rust::xxh3::xxh3_64;

/// How much of a file a disk loses at once.
pub(crate) const BLOCK_BYTES: usize = 4096;
/// How many neighbours parity can rebuild.
pub(crate) const STRIPES: usize = 2;
const CHECKSUM_BYTES: usize = size_of::<u64>();

/// The trailer of a file that is being written.
#[derive(Default)]
pub(crate) struct BlockParity {
    /// The content after the last whole block.
    rest: Vec<u8>,
    /// The XOR of the blocks so far, for each stripe. The next block's comes first.
    stripes: [Vec<u8>; STRIPES],
    checksums: Vec<u8>,
}

impl BlockParity {
    /// Takes the next `bytes` of the content.
    pub fn add(&mut self, bytes: &[u8]) {
        self.rest.extend(bytes);
        let (blocks, _) = self.rest.as_chunks::<BLOCK_BYTES>();
        for block in blocks {
            self.checksums.extend(checksum(block));
            xor(&mut self.stripes[0], block);
            self.stripes.rotate_left(1);
        }
        self.rest.drain(..size_of_val(blocks));
    }

    /// What must follow the content.
    pub fn finish(mut self) -> Vec<u8> {
        let padding = vec![0; self.rest.len().next_multiple_of(BLOCK_BYTES) - self.rest.len()];
        self.add(&padding);
        [padding, self.stripes.concat(), self.checksums].concat()
    }
}

/// Rebuilds the damaged blocks of `file` that it can. A file without a trailer stays as it is.
pub(crate) fn repair(file: &mut [u8]) {
    let Some(bytes) = file.len().checked_sub(STRIPES * BLOCK_BYTES) else { return };
    let count = bytes / (BLOCK_BYTES + CHECKSUM_BYTES);
    let (blocks, checksums) = file.split_at_mut((count + STRIPES) * BLOCK_BYTES);
    // If a stripe has one damaged block, its XOR is the damage.
    let mut damage: [Vec<u8>; STRIPES] = Default::default();
    for (place, block) in blocks.chunks(BLOCK_BYTES).enumerate() {
        xor(&mut damage[place % STRIPES], block);
    }
    let content = blocks.chunks_mut(BLOCK_BYTES).take(count).enumerate();
    for ((place, block), sum) in content.zip(checksums.chunks(CHECKSUM_BYTES)) {
        if checksum(block) != sum {
            let mut rebuilt = damage[place % STRIPES].clone();
            xor(&mut rebuilt, block);
            if checksum(&rebuilt) == sum {
                block.copy_from_slice(&rebuilt);
            }
        }
    }
}

fn checksum(block: &[u8]) -> [u8; CHECKSUM_BYTES] {
    xxh3_64(block).to_le_bytes()
}

/// Adds `bytes` to `sum`, which grows to their length.
pub(crate) fn xor(sum: &mut Vec<u8>, bytes: &[u8]) {
    sum.resize(sum.len().max(bytes.len()), 0);
    sum.iter_mut().zip(bytes).for_each(|(sum, byte)| *sum ^= byte);
}
