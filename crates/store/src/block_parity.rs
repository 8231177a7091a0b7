//! A trailer that lets a file of any content survive damage to a few blocks in each mebibyte.
//!
//! The content is cut into blocks, and each group of those gets some blocks of Reed-Solomon parity. A table
//! has a checksum for every block of both kinds, which tells the damaged ones. The trailer is the first block
//! of parity, the table, the other blocks, and the table again. So no sector has both tables, or a table and
//! content. The file's length gives that of the content, so no field is needed to find another.
//!
//! Invariant: a block is changed only if its checksum fails, and then passes.

use larkspur_grid::code;
use larkspur_protocol::DiskError;
use xxhash_rust::xxh3::xxh3_64;

use crate::Folder;
use crate::checksums::Checksum;

/// How much of a file a disk loses at once.
const BLOCK_BYTES: usize = 4096;
/// The blocks of content in every group but the last.
const GROUP_BLOCKS: usize = 256;
const GROUP_BYTES: usize = GROUP_BLOCKS * BLOCK_BYTES;
const CHECKSUM_BYTES: usize = size_of::<u64>();
/// How many unreadable sectors end a read, since a disk may take long over each.
const BAD_SECTORS_MAX: usize = 32;

/// The trailer of a file that is being written.
#[derive(Default)]
pub(crate) struct BlockParity {
    /// The content after the last whole group.
    group: Vec<u8>,
    parity: Vec<u8>,
    /// For each group, the checksums of its content and then of its parity.
    table: Vec<u8>,
}

impl BlockParity {
    /// Takes the next `bytes` of the content.
    pub fn add(&mut self, mut bytes: &[u8]) {
        while let Some(part) = bytes.split_off(..GROUP_BYTES - self.group.len()) {
            self.group.extend(part);
            self.end_group();
        }
        self.group.extend(bytes);
    }

    /// What must follow the content, which is not empty.
    pub fn finish(mut self) -> Vec<u8> {
        if !self.group.is_empty() {
            self.end_group();
        }
        let (first, others) = self.parity.split_at(BLOCK_BYTES);
        [first, &self.table, others, &self.table].concat()
    }

    fn end_group(&mut self) {
        let blocks = self.group.len().div_ceil(BLOCK_BYTES);
        let indexes = blocks..blocks + parity_blocks(blocks);
        let parity = code::encode(blocks, BLOCK_BYTES, &self.group, indexes);
        let all = self.group.chunks(BLOCK_BYTES).chain(parity.chunks(BLOCK_BYTES));
        self.table.extend(all.flat_map(checksum));
        self.parity.extend(parity);
        self.group.clear();
    }
}

/// How many blocks of parity a group has, and so how many damaged ones it survives. Damage of a sector's
/// length can touch three, since the last block of content is short.
fn parity_blocks(content_blocks: usize) -> usize {
    content_blocks.div_ceil(8).clamp(3, 8)
}

/// The length of the trailer of so many bytes of content.
pub(crate) fn trailer_bytes(content_bytes: usize) -> usize {
    let (parity, table) = parity_and_table_bytes(content_bytes);
    parity + 2 * table
}

fn parity_and_table_bytes(content_bytes: usize) -> (usize, usize) {
    let content = content_bytes.div_ceil(BLOCK_BYTES);
    let last = Some(content % GROUP_BLOCKS).filter(|&blocks| blocks > 0).map_or(0, parity_blocks);
    let parity = content / GROUP_BLOCKS * parity_blocks(GROUP_BLOCKS) + last;
    (parity * BLOCK_BYTES, (content + parity) * CHECKSUM_BYTES)
}

/// How much of a file of this `length` is content, if it has a trailer.
pub(crate) fn content_bytes(length: usize) -> Option<usize> {
    (1..=length / BLOCK_BYTES).rev().find_map(|blocks| {
        let content = length.checked_sub(trailer_bytes(blocks * BLOCK_BYTES))?;
        (content.div_ceil(BLOCK_BYTES) == blocks).then_some(content)
    })
}

/// What a file's trailer has shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Condition {
    Sound,
    /// Some byte of the file is wrong, whether or not that could be repaired.
    Damaged,
    /// No trailer was found. The file has none, or is cut short or badly damaged.
    Unprotected,
}

/// A file that has been read, and repaired in memory as far as its trailer allows.
pub(crate) struct Recovered {
    /// All of the file but a trailer that was found.
    pub content: Vec<u8>,
    pub condition: Condition,
    /// That of the whole file, as it was read.
    pub checksum: Checksum,
    /// Why it could not be read in one piece.
    pub failure: Option<DiskError>,
}

/// Reads the file `name`, which has at most `content_max` bytes before any trailer.
pub(crate) fn read(
    folder: &dyn Folder,
    name: &str,
    content_max: usize,
) -> Result<Recovered, DiskError> {
    let length = content_max + trailer_bytes(content_max);
    let (mut content, failure) = match folder.read(name, length).map_err(DiskError::from) {
        Err(error @ DiskError::Failed(_)) => {
            (read_around_bad_sectors(folder, name, length).ok_or(error.clone())?, Some(error))
        }
        read => (read?, None),
    };
    let checksum = Checksum::of(&[&content]);
    let condition = match repair(&mut content) {
        // A bad sector may have had only zeros.
        Condition::Sound if failure.is_some() => Condition::Damaged,
        condition => condition,
    };
    Ok(Recovered { content, condition, checksum, failure })
}

/// Up to `length_max` bytes of a file, with zeros for the sectors that cannot be read, if those are few.
fn read_around_bad_sectors(folder: &dyn Folder, name: &str, length_max: usize) -> Option<Vec<u8>> {
    let length = folder.length(name).ok()?.min(length_max);
    let (mut bytes, mut spare) = (Vec::new(), BAD_SECTORS_MAX);
    for at in (0..length).step_by(BLOCK_BYTES) {
        let end = length.min(at + BLOCK_BYTES);
        match folder.read_range(name, at..end) {
            Ok(sector) => bytes.extend(sector),
            Err(_) => spare = spare.checked_sub(1)?,
        }
        bytes.resize(end, 0);
    }
    Some(bytes)
}

/// Rebuilds the damaged blocks of `file` that it can, and takes its trailer off. A file without one stays as it is.
fn repair(file: &mut Vec<u8>) -> Condition {
    let Some(length) = content_bytes(file.len()) else { return Condition::Unprotected };
    let (content, trailer) = file.split_at_mut(length);
    let (_, table_bytes) = parity_and_table_bytes(length);
    let (first, rest) = trailer.split_at(BLOCK_BYTES);
    let (table, rest) = rest.split_at(table_bytes);
    let (others, spare_table) = rest.split_at(rest.len() - table_bytes);

    let mut parity = std::iter::once(first).chain(others.chunks(BLOCK_BYTES));
    let mut sums = table.chunks(CHECKSUM_BYTES).zip(spare_table.chunks(CHECKSUM_BYTES));
    let (mut has_trailer, mut is_sound) = (false, table == spare_table);
    for group in content.chunks_mut(GROUP_BYTES) {
        let blocks = group.len().div_ceil(BLOCK_BYTES);
        let parity: Vec<_> = parity.by_ref().take(parity_blocks(blocks)).collect();
        let sums: Vec<_> = sums.by_ref().take(blocks + parity.len()).map(Into::into).collect();
        let passed = repair_group(group, &parity, &sums);
        has_trailer |= passed > 0;
        is_sound &= passed == sums.len();
    }
    if !has_trailer {
        return Condition::Unprotected;
    }
    file.truncate(length);
    if is_sound { Condition::Sound } else { Condition::Damaged }
}

/// Rebuilds the damaged blocks of `group` if it can. Gives how many blocks, with those of `parity`, had either of
/// their two `sums`.
fn repair_group(group: &mut [u8], parity: &[&[u8]], sums: &[[&[u8]; 2]]) -> usize {
    let blocks = group.len().div_ceil(BLOCK_BYTES);
    let passes = |place: usize, block: &[u8]| sums[place].contains(&&checksum(block)[..]);
    let all = group.chunks(BLOCK_BYTES).chain(parity.iter().copied());
    let is_sound: Vec<_> = all.enumerate().map(|(place, block)| passes(place, block)).collect();
    if is_sound[..blocks].contains(&false) {
        let mut padded = group.to_vec();
        padded.resize(blocks * BLOCK_BYTES, 0);
        let all = padded.chunks(BLOCK_BYTES).chain(parity.iter().copied());
        let sound = all.enumerate().filter(|&(place, _)| is_sound[place]);
        let rebuilt = code::decode(blocks, BLOCK_BYTES, sound).unwrap_or_default();
        let pairs = group.chunks_mut(BLOCK_BYTES).zip(rebuilt.chunks(BLOCK_BYTES));
        for (place, (block, rebuilt)) in pairs.enumerate() {
            let rebuilt = &rebuilt[..block.len()];
            if !is_sound[place] && passes(place, rebuilt) {
                block.copy_from_slice(rebuilt);
            }
        }
    }
    is_sound.into_iter().filter(|&is_sound| is_sound).count()
}

fn checksum(block: &[u8]) -> [u8; CHECKSUM_BYTES] {
    xxh3_64(block).to_le_bytes()
}
