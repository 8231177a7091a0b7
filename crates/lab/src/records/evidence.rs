//! Cells and blobs, shrunk to what the checks need.
//!
//! A cell becomes a 16-bit [`Tag`]. The builder's host keeps the tag of every cell that it
//! committed to. A node keeps only the positions of the cells that it sampled or served and one
//! checksum over their tags, which the checks recompute from the builder's side. A wrong cell slips
//! through once in 65,536 times: plenty against bugs, and no part of the protocol's own security.
//! None of this shares code with the commitment that it is there to judge.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64;

/// The name of a commitment or of some bytes: the first 8 bytes of a hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Digest(#[serde(with = "hex")] [u8; 8]);

impl Digest {
    /// Names `bytes` by their BLAKE3 hash.
    pub fn of(bytes: &[u8]) -> Self {
        Self::from_hash(blake3::hash(bytes).as_bytes())
    }

    /// Shortens a hash.
    pub fn from_hash(hash: &[u8; 32]) -> Self {
        Self(std::array::from_fn(|index| hash[index]))
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

/// A short hash of a cell's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tag(u16);

impl Tag {
    /// Tags a cell.
    pub fn of(cell: &[u8]) -> Self {
        Self(xxh3_64(cell) as u16)
    }
}

/// Sums `(position, tag)` pairs so that their order does not matter, but their pairing does.
pub fn checksum(cells: impl IntoIterator<Item = (u32, Tag)>) -> u32 {
    let mix = |(position, tag): (u32, Tag)| {
        xxh3_64(&(u64::from(position) << 16 | u64::from(tag.0)).to_le_bytes()) as u32
    };
    cells.into_iter().map(mix).fold(0, u32::wrapping_add)
}

/// Positions of cells, each `column * side + row`, in ascending order. Repeats are kept. A tall grid is
/// numbered in that way square after square.
///
/// It is written as the gaps between positions, which are small within a column and compress well.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CellSet(Vec<u32>);

impl CellSet {
    /// The positions, in ascending order.
    pub fn positions(&self) -> &[u32] {
        &self.0
    }
}

impl FromIterator<u32> for CellSet {
    fn from_iter<I: IntoIterator<Item = u32>>(positions: I) -> Self {
        let mut positions: Vec<u32> = positions.into_iter().collect();
        positions.sort_unstable();
        Self(positions)
    }
}

impl Serialize for CellSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let previous = std::iter::once(&0).chain(&self.0);
        serializer.collect_seq(self.0.iter().zip(previous).map(|(next, previous)| next - previous))
    }
}

impl<'de> Deserialize<'de> for CellSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut position = 0u32;
        let advance = |gap| {
            position = position.saturating_add(gap);
            position
        };
        Ok(Self(Vec::<u32>::deserialize(deserializer)?.into_iter().map(advance).collect()))
    }
}

/// Some cells: where they are, and a checksum of what they hold.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cells {
    /// Their positions.
    pub at: CellSet,
    /// The [`checksum`] of their tags.
    pub checksum: u32,
}

impl Cells {
    /// Sums up cells. One that was seen with two different contents stays in twice, so that the
    /// right one cannot hide the wrong one.
    pub fn new(mut cells: Vec<(u32, Tag)>) -> Self {
        cells.sort_unstable();
        cells.dedup();
        Self { at: CellSet(cells.iter().map(|cell| cell.0).collect()), checksum: checksum(cells) }
    }
}

/// The tag of every cell of a grid, by position.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GridTags(#[serde(with = "hex")] Vec<u8>);

impl GridTags {
    /// How many cells the grid has.
    pub fn cells(&self) -> u32 {
        (self.0.len() / size_of::<Tag>()) as u32
    }

    /// The checksum that the cells at `positions` should have, if all are inside the grid.
    pub fn checksum(&self, positions: impl IntoIterator<Item = u32>) -> Option<u32> {
        let (tags, _) = self.0.as_chunks();
        let tagged = |at: u32| Some((at, Tag(u16::from_le_bytes(*tags.get(at as usize)?))));
        positions.into_iter().map(tagged).collect::<Option<Vec<_>>>().map(checksum)
    }
}

impl FromIterator<Tag> for GridTags {
    fn from_iter<I: IntoIterator<Item = Tag>>(tags: I) -> Self {
        Self(tags.into_iter().flat_map(|tag| tag.0.to_le_bytes()).collect())
    }
}
