//! The genuine pieces that a colluder has of its own lanes, from which it answers members.

use larkspur_wire::{Listed, Piece, Want};
use rustc_hash::FxHashMap;

/// One colluder's pieces in one slot.
#[derive(Default)]
pub(super) struct LaneStock {
    /// The pieces in the order of their arrival, each with whether only colluders have its strand.
    pieces: Vec<(Piece, bool)>,
    /// The place of each, by lane and strand.
    places: FxHashMap<(u16, u16), u32>,
}

impl LaneStock {
    pub fn add(&mut self, piece: &Piece, is_stray: bool) {
        self.places.entry((piece.lane(), piece.strand())).or_insert_with(|| {
            self.pieces.push((piece.clone(), is_stray));
            self.pieces.len() as u32 - 1
        });
    }

    /// The pieces that would fill `want`, strays first, each with the siblings that it asks for.
    pub fn listed(&self, want: &Want) -> Vec<(Piece, u8)> {
        let find = |entry: &Listed| {
            let place = *self.places.get(&(want.lane, entry.strand))?;
            Some((&self.pieces[place as usize], entry.siblings))
        };
        let mut found: Vec<_> = want.strands.iter().filter_map(find).collect();
        found.sort_by_key(|((_, is_stray), _)| !is_stray);
        let found = found.into_iter().map(|((piece, _), siblings)| (piece.clone(), siblings));
        found.take(want.count.into()).collect()
    }

    /// As many pieces of its lane as `want` asks for, but none that it lists. Strays go first, and new
    /// pieces before old ones.
    pub fn unlisted(&self, want: &Want) -> Vec<(Piece, u8)> {
        let is_listed =
            |piece: &Piece| want.strands.iter().any(|entry| entry.strand == piece.strand());
        let of_kind =
            |kind| self.pieces.iter().rev().filter(move |(_, is_stray)| *is_stray == kind);
        let pieces = of_kind(true).chain(of_kind(false)).map(|(piece, _)| piece);
        let pieces = pieces.filter(|piece| piece.lane() == want.lane && !is_listed(piece));
        pieces.take(want.count.into()).map(|piece| (piece.clone(), Listed::WHOLE)).collect()
    }

    /// The strands that honest nodes have spread in `lane`, oldest first. They are much the same in
    /// every lane.
    pub fn common_strands(&self, lane: u16) -> impl Iterator<Item = u16> {
        let common =
            self.pieces.iter().filter(move |(piece, stray)| piece.lane() == lane && !stray);
        common.map(|(piece, _)| piece.strand())
    }
}
