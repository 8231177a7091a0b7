//! The chunks that a node has collected in one slot.
//!
//! A *chunk* is a piece or a page. Both are shards of an erasure code with a proof attached, so
//! they are stored, relayed and repaired alike. A node needs enough pieces for each lane of its
//! band, and enough pages, which count as one more lane ([`MANIFEST_LANE`]).
//!
//! Invariant: every chunk in a [`LaneChunks`] has verified, and no two have the same index.

use std::iter;

use larkspur_wire::{Hop, KeptBands, MANIFEST_LANE, Message, Page, Piece, Time};
use rustc_hash::FxHashMap;

/// A piece or a page.
#[derive(Clone)]
pub(super) enum Chunk {
    Piece(Piece),
    Page(Page),
}

/// A chunk's lane, and its index in that lane's code.
pub(super) type ChunkId = (u8, u16);

impl Chunk {
    pub fn id(&self) -> ChunkId {
        match self {
            Self::Piece(piece) => (piece.lane(), piece.strand()),
            Self::Page(page) => (MANIFEST_LANE, page.index()),
        }
    }

    pub fn hop(&self) -> Hop {
        match self {
            Self::Piece(piece) => piece.hop(),
            Self::Page(page) => page.hop(),
        }
    }

    /// The shard, followed by its Merkle path.
    pub fn proven(&self) -> &[u8] {
        match self {
            Self::Piece(piece) => piece.proven(),
            Self::Page(page) => page.proven(),
        }
    }

    /// The message that carries this chunk over `hop`.
    pub fn message(&self, hop: Hop) -> Message {
        match self {
            Self::Piece(piece) => Message::Piece(piece.with_hop(hop)),
            Self::Page(page) => Message::Page(page.with_hop(hop)),
        }
    }
}

/// The chunks of one lane.
#[derive(Default)]
pub(super) struct LaneChunks {
    /// Each chunk with the time at which it came, in that order.
    chunks: Vec<(Time, Chunk)>,
    /// Where each index is in `chunks`.
    places: FxHashMap<u16, u16>,
    /// How many chunks decode the lane. The first chunk tells.
    needed: Option<usize>,
}

impl LaneChunks {
    pub fn chunks(&self) -> &[(Time, Chunk)] {
        &self.chunks
    }

    pub fn get(&self, index: u16) -> Option<&Chunk> {
        self.places.get(&index).map(|&place| &self.chunks[usize::from(place)].1)
    }

    pub fn needed(&self) -> Option<usize> {
        self.needed
    }

    /// How many more chunks it has than decode the lane.
    pub fn surplus(&self) -> usize {
        self.needed.map_or(0, |needed| self.chunks.len().saturating_sub(needed))
    }

    /// When there were enough chunks to decode the lane.
    pub fn completed_at(&self) -> Option<Time> {
        self.chunks.get(self.needed? - 1).map(|(at, _)| *at)
    }
}

/// A [`LaneChunks`] for each lane of this node's bands, and one for the manifest.
pub(super) struct ChunkStore {
    kept: KeptBands,
    lanes: Vec<LaneChunks>,
    pages: LaneChunks,
    lanes_incomplete: usize,
    band_completed_at: Option<Time>,
}

impl ChunkStore {
    pub fn new(kept: KeptBands) -> Self {
        let lanes: Vec<_> = kept.lanes().map(|_| LaneChunks::default()).collect();
        let lanes_incomplete = lanes.len();
        Self {
            kept,
            lanes,
            pages: LaneChunks::default(),
            lanes_incomplete,
            band_completed_at: None,
        }
    }

    /// The chunks of `lane`, if this node collects that lane.
    pub fn of(&self, lane: u8) -> Option<&LaneChunks> {
        match lane {
            MANIFEST_LANE => Some(&self.pages),
            _ => self.lanes.get(self.kept.place_of_lane(lane)?),
        }
    }

    /// The chunks of the band's lanes, in order.
    pub fn lanes(&self) -> &[LaneChunks] {
        &self.lanes
    }

    pub fn pages(&self) -> &LaneChunks {
        &self.pages
    }

    /// Every lane that cannot be decoded yet, with its chunks.
    pub fn incomplete(&self) -> impl Iterator<Item = (u8, &LaneChunks)> {
        let all =
            iter::once((MANIFEST_LANE, &self.pages)).chain(self.kept.lanes().zip(&self.lanes));
        all.filter(|(_, held)| held.completed_at().is_none())
    }

    /// When every lane of the band had enough pieces.
    pub fn band_completed_at(&self) -> Option<Time> {
        self.band_completed_at
    }

    /// Keeps a new chunk that has verified, of a lane that takes `needed` chunks to decode.
    pub fn insert(&mut self, now: Time, chunk: Chunk, needed: usize) {
        let (lane, index) = chunk.id();
        let held = match lane {
            MANIFEST_LANE => &mut self.pages,
            _ => &mut self.lanes[self.kept.place_of_lane(lane).expect("the lane is kept")],
        };
        assert_eq!(*held.needed.get_or_insert(needed), needed, "a lane has one code");
        // Well past what is needed, a chunk is not worth its memory.
        if held.chunks.len() >= 2 * needed + SPARE_CHUNKS {
            return;
        }
        // A lane ends a little past a power of two, where doubling would leave half of its room unused.
        if held.chunks.len() == held.chunks.capacity() && held.chunks.len() >= needed / 2 {
            held.chunks.reserve_exact(needed / 8 + needed.saturating_sub(held.chunks.len()) + 1);
        }
        let earlier = held.places.insert(index, held.chunks.len() as u16);
        assert!(earlier.is_none(), "the chunk is new");
        held.chunks.push((now, chunk));
        if lane != MANIFEST_LANE && held.chunks.len() == needed {
            self.lanes_incomplete -= 1;
            self.band_completed_at = (self.lanes_incomplete == 0).then_some(now);
        }
    }
}

/// Chunks that a lane keeps beyond twice what it needs, so that it recognises the duplicates of a
/// very small blob too.
const SPARE_CHUNKS: usize = 64;
