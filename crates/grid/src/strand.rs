//! Strands and pieces: the form in which columns travel from the builder to their custodians.
//!
//! The used rows of each data column are cut into [`StrandLayout::needed`] shards, and coded to many
//! times that number. Shard `j` of every data column makes *strand* `j`. Both codes are linear, so
//! extending a strand with the row code gives shard `j` of *every* column, and one node can do that
//! alone. A *lane* is a few adjacent columns, and its part of an extended strand is a *piece*.
//! Pieces of any `needed` different strands rebuild the lane.
//!
//! ```text
//!             data columns      parity columns
//!           +---+---+---+---+ - + - + - + - +
//! strand 0  |   |   |   |   |   :   :   :   :
//! strand 1  |   |   |###|###|   :   :   :   :    ### a piece, in a lane of two columns
//!    ...    |   |   |   |   |   :   :   :   :
//! ```
//!
//! A tree over each strand's pieces lets a piece be checked by whoever knows the strand's root.

use std::fmt;

use crate::code;
use crate::commitment::Context;
use crate::error::{Error, Result};
use crate::geometry::{CELL_BYTES, Side};
use crate::hash::{Domain, Hash, ShortHash, shorten};
use crate::memo;
use crate::tree::ShortTree;

/// The largest piece, which with its proof still fits a packet.
pub const PIECE_BYTES_MAX: usize = 1024;

/// The most strands that a blob has: four times what the longest needs. A bit for each fits one datagram.
pub const STRANDS_MAX: usize = 8192;

/// A piece is hashed in parts of this size, side by side, and then the parts' hashes together.
/// That takes four steps of the hash function for the largest piece, in place of sixteen.
const PART_BYTES: usize = 128;
const PARTS_MAX: usize = PIECE_BYTES_MAX / PART_BYTES;

/// How one slot's columns are cut into strands and pieces.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StrandLayout {
    side: Side,
    used_rows: usize,
    lane_width: usize,
    split: usize,
    /// The hash key for the parts of a piece. It depends on the slot's randomness.
    ///
    /// With a fixed key, somebody could search at leisure for two pieces with the same short hash,
    /// get one of them into a blob, and then pass off the other as the builder's.
    part_domain: Domain,
}

impl StrandLayout {
    /// A lane has `lane_width` columns, and a cell is cut into `split` shards. Each is 1, 2 or 4,
    /// or for a lane 8, and a piece must not exceed [`PIECE_BYTES_MAX`].
    pub fn new(
        context: &Context,
        used_rows: usize,
        lane_width: usize,
        split: usize,
    ) -> Result<Self> {
        let (side, part_domain) = (context.side, context.bind(Domain::PIECE_PART));
        let layout = Self { side, used_rows, lane_width, split, part_domain };
        let is_valid = (1..=side.half()).contains(&used_rows)
            && matches!((lane_width, split), (1 | 2 | 4 | 8, 1 | 2 | 4))
            && layout.piece_bytes() <= PIECE_BYTES_MAX;
        is_valid.then_some(layout).ok_or(Error::BadStrandLayout { used_rows, lane_width, split })
    }

    /// The size of the grid.
    pub fn side(&self) -> Side {
        self.side
    }

    /// The number of rows that hold the blob.
    pub fn used_rows(&self) -> usize {
        self.used_rows
    }

    /// The number of columns in a lane.
    pub fn lane_width(&self) -> usize {
        self.lane_width
    }

    /// The number of different pieces that rebuild a lane.
    pub fn needed(&self) -> usize {
        self.used_rows * self.split
    }

    /// The number of strands: a power of two, and at least eight times what is needed, up to [`STRANDS_MAX`].
    pub fn strand_count(&self) -> usize {
        (8 * self.needed().next_power_of_two()).clamp(256, STRANDS_MAX)
    }

    /// The number of lanes, and so of pieces in a strand.
    pub fn lanes(&self) -> usize {
        self.side.columns() / self.lane_width
    }

    /// The size of a strand before it is extended.
    pub fn strand_bytes(&self) -> usize {
        self.side.data_columns() * self.shard_bytes()
    }

    /// The size of a piece.
    pub fn piece_bytes(&self) -> usize {
        self.lane_width * self.shard_bytes()
    }

    /// The size of a piece with its path to the strand's root.
    pub fn proven_piece_bytes(&self) -> usize {
        self.piece_bytes() + ShortTree::path_bytes(self.lanes())
    }

    pub(crate) fn shard_bytes(&self) -> usize {
        CELL_BYTES / self.split
    }

    /// The root that a strand must have if `proven_piece` is its piece for `lane`. `None` if an
    /// index or the length is wrong.
    pub fn strand_root(&self, strand: u16, lane: u16, proven_piece: &[u8]) -> Option<ShortHash> {
        if usize::from(strand) >= self.strand_count()
            || usize::from(lane) >= self.lanes()
            || proven_piece.len() != self.proven_piece_bytes()
        {
            return None;
        }
        let (piece, path) = proven_piece.split_at(self.piece_bytes());
        let place = [strand, lane, piece.len() as u16].map(u16::to_le_bytes);
        let inputs = [b"strand root", self.part_domain.key(), place.as_flattened(), proven_piece];
        let climb = || ShortTree::climb(self.hash_piece(strand, piece), lane.into(), path);
        Some(memo::recall(&inputs, climb))
    }

    /// The leaf that `piece` makes in the tree of `strand`. `None` if its length is wrong.
    pub fn leaf(&self, strand: u16, piece: &[u8]) -> Option<ShortHash> {
        let inputs = [b"leaf", self.part_domain.key(), &strand.to_le_bytes(), piece];
        (piece.len() == self.piece_bytes())
            .then(|| memo::recall(&inputs, || self.hash_piece(strand, piece)))
    }

    fn hash_piece(&self, strand: u16, piece: &[u8]) -> ShortHash {
        let summary = summarise(&self.part_domain.hash_chunks::<PART_BYTES>(piece));
        shorten(Domain::PIECE.numbered(strand).hash(summary.as_flattened()))
    }

    /// Rebuilds the used rows of each of a lane's columns from [`Self::needed`] or more of its
    /// pieces, without their paths, each with its strand's index.
    ///
    /// The outcome is only a claim until [`Line::from_data`](crate::Line::from_data) accepts it.
    pub fn decode_lane<'a>(
        &self,
        pieces: impl IntoIterator<Item = (u16, &'a [u8])>,
    ) -> Result<Vec<Vec<u8>>> {
        let pieces: Vec<_> = pieces.into_iter().map(|(j, piece)| (usize::from(j), piece)).collect();
        if pieces.iter().any(|&(strand, _)| strand >= self.strand_count()) {
            return Err(Error::OutOfRange);
        }
        let shards = code::decode(self.needed(), self.piece_bytes(), pieces)?;
        let column = |offset| {
            let mut data = Vec::with_capacity(self.used_rows * CELL_BYTES);
            let shards = shards.chunks_exact(self.shard_bytes()).skip(offset);
            shards.step_by(self.lane_width).for_each(|shard| data.extend_from_slice(shard));
            data
        };
        Ok((0..self.lane_width).map(column).collect())
    }

    /// A lane's pieces of these `strands`, from the `halves` of its columns that [`Self::decode_lane`] gives.
    ///
    /// # Panics
    /// If a half is shorter than the used rows.
    pub fn encode_lane(&self, halves: &[Vec<u8>], strands: &[u16]) -> Vec<Vec<u8>> {
        let (shard_bytes, piece_bytes) = (self.shard_bytes(), self.piece_bytes());
        let mut data = Vec::with_capacity(self.needed() * piece_bytes);
        for at in (0..self.needed()).map(|shard| shard * shard_bytes) {
            halves.iter().for_each(|half| data.extend_from_slice(&half[at..at + shard_bytes]));
        }
        let end = strands.iter().max().map_or(0, |&last| usize::from(last) + 1);
        let all = code::encode(self.needed(), piece_bytes, &data, 0..end);
        let piece =
            |&strand: &u16| all[usize::from(strand) * piece_bytes..][..piece_bytes].to_vec();
        strands.iter().map(piece).collect()
    }

    /// Every lane's piece of one strand, end to end, from its pieces in half of the lanes or more, each
    /// with its lane. The outcome is right only if the builder has extended that strand properly.
    pub fn decode_strand<'a>(
        &self,
        pieces: impl IntoIterator<Item = (u16, &'a [u8])>,
    ) -> Result<Vec<u8>> {
        let shards = pieces.into_iter().flat_map(|(lane, piece)| {
            (usize::from(lane) * self.lane_width..).zip(piece.chunks(self.shard_bytes()))
        });
        let data = code::decode(self.side.data_columns(), self.shard_bytes(), shards)?;
        Ok(code::encode(
            self.side.data_columns(),
            self.shard_bytes(),
            &data,
            0..self.side.columns(),
        ))
    }
}

/// The short hashes of a piece's parts, padded with zeros.
fn summarise(part_hashes: &[Hash]) -> [ShortHash; PARTS_MAX] {
    std::array::from_fn(|part| part_hashes.get(part).copied().map(shorten).unwrap_or_default())
}

/// A strand extended to all columns, with the tree over its pieces.
#[derive(Clone)]
pub struct Strand {
    piece_bytes: usize,
    data_bytes: usize,
    pieces: Vec<u8>,
    tree: ShortTree,
}

impl Strand {
    /// Extends strand number `index` with the row code. If `data` is not what the builder signed,
    /// [`Self::root`] will differ from the signed root.
    ///
    /// # Panics
    /// If `data` is longer than [`StrandLayout::strand_bytes`].
    pub fn extend(layout: StrandLayout, index: u16, data: &[u8]) -> Self {
        let side = layout.side;
        let pieces =
            code::encode(side.data_columns(), layout.shard_bytes(), data, 0..side.columns());
        Self::from_pieces(layout, index, pieces)
    }

    /// Builds the tree over `pieces`, which has every lane's piece end to end, without checking
    /// that they are a codeword.
    pub fn from_pieces(layout: StrandLayout, index: u16, pieces: Vec<u8>) -> Self {
        let piece_bytes = layout.piece_bytes();
        let part_hashes = layout.part_domain.hash_chunks::<PART_BYTES>(&pieces);
        let summaries: Vec<_> =
            part_hashes.chunks(piece_bytes / PART_BYTES).map(summarise).collect();
        let hashes =
            Domain::PIECE.numbered(index).hash_chunks::<{ size_of::<[ShortHash; PARTS_MAX]>() }>(
                summaries.as_flattened().as_flattened(),
            );
        let leaves: Vec<ShortHash> = hashes.into_iter().map(shorten).collect();
        Self {
            piece_bytes,
            data_bytes: layout.strand_bytes(),
            pieces,
            tree: ShortTree::new(&leaves),
        }
    }

    /// The root of the tree over the pieces. It also binds the strand's index and the context.
    pub fn root(&self) -> ShortHash {
        self.tree.root()
    }

    /// The strand as it was before it was extended.
    pub fn data(&self) -> &[u8] {
        &self.pieces[..self.data_bytes]
    }

    /// A lane's piece, then its path. Empty if there is no such lane.
    pub fn proven_piece(&self, lane: u16) -> Vec<u8> {
        let lane = usize::from(lane);
        let piece = self.pieces.chunks_exact(self.piece_bytes).nth(lane);
        piece.map_or_else(Vec::new, |piece| self.tree.prove(lane, piece))
    }
}

impl fmt::Debug for Strand {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Strand").field("root", &self.root()).finish_non_exhaustive()
    }
}
