//! One lane of a member's stream: its pieces, and who is asked for which.
//!
//! Only about as many pieces of a lane exist as rebuild it, so two custodians must not send the same
//! one. Each request therefore *leases* the strands that it lists, until it ends.

use bytes::Bytes;
use larkspur_wire::{Time, Validator};
use rustc_hash::FxHashMap;

use super::source::{End, Source, Standing};
use super::strands::{StrandSet, Strands};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Stage {
    #[default]
    Gathering,
    /// It has enough pieces, and waits for the manifest or for the stream to begin.
    Full,
    /// Its columns are being rebuilt, or have passed.
    Finished,
    /// The builder's pieces do not make the columns that it has committed to.
    Spoilt,
}

#[derive(Default)]
pub(super) struct Lane {
    pub index: u16,
    pub stage: Stage,
    /// Its custodians, in ascending order. A lane of the member's own band has none: it is relayed.
    pub sources: Vec<Source>,
    /// The strands of its first pieces, up to those that it needs. It is rebuilt from these alone, which the
    /// disk has too: a dishonest builder's other pieces could make other columns.
    pub basis: Vec<u16>,
    pub pieces: FxHashMap<u16, Bytes>,
    pub have: StrandSet,
    /// The strands of the open requests that are counted on.
    pub leased: StrandSet,
    /// The strands of the other open requests.
    pub doubtful: StrandSet,
    /// The strands of the requests that have lapsed.
    pub lapsed: StrandSet,
    /// The pieces that its open requests are expected to bring.
    pub expected: f32,
    /// The pieces that requests were expected to bring and have not, since this was last taken.
    pub shortfall: f32,
    /// How many probes it has made.
    pub probed: usize,
}

impl Lane {
    pub fn new(index: u16, sources: Vec<Source>) -> Self {
        debug_assert!(sources.is_sorted_by_key(|source| source.peer));
        Self { index, sources, ..Self::default() }
    }

    /// Where `peer` is among its sources.
    pub fn place(&self, peer: Validator) -> Option<usize> {
        self.sources.binary_search_by_key(&peer, |source| source.peer).ok()
    }

    /// How many different pieces it has, up to those that it needs.
    pub fn count(&self) -> usize {
        self.basis.len()
    }

    /// The pieces that it has or expects.
    pub fn level(&self) -> f32 {
        self.count() as f32 + self.expected
    }

    /// The strands that it has, or that a trusted custodian has shown in its bitmap.
    pub fn obtainable(&self) -> StrandSet {
        let mut all = self.have.clone();
        let trusted = self.sources.iter().filter(|source| source.is_trusted());
        for has in trusted.filter_map(|source| source.has.as_deref()) {
            all.0.iter_mut().zip(&has.0).for_each(|(word, more)| *word |= more);
        }
        all
    }

    /// Keeps a piece if it is new, and says whether it was. So many are `needed`.
    pub fn keep(&mut self, strand: u16, piece: Bytes, needed: usize) -> bool {
        let is_new = !self.have.contains(strand);
        if is_new {
            self.have.set(strand, true);
            self.pieces.insert(strand, piece);
            self.basis.extend((self.stage == Stage::Gathering).then_some(strand));
        }
        if self.stage == Stage::Gathering && self.count() == needed {
            self.stage = Stage::Full;
        }
        is_new
    }

    /// Ends the request of the source at `place`. Its strands are free after the next [`Self::review`].
    pub fn end_request(&mut self, now: Time, place: usize, end: End) {
        let Some(request) = self.sources[place].end(now, end) else { return };
        // Pieces that an outage has lost may well have been sent.
        self.shortfall += if end == End::Outage { 0.0 } else { request.shortfall() };
        if end == End::Lapsed {
            request.leases().for_each(|strand| self.lapsed.set(strand, true));
        }
    }

    /// Marks the strands of the open request at `place`, from which so many `pieces` are expected.
    pub fn lease(&mut self, place: usize, pieces: f32, strands: &mut Strands) {
        let Some(request) = &self.sources[place].request else { return };
        let is_counted_on = request.is_trusted && pieces > 0.0;
        for strand in request.leases().filter(|&strand| !self.have.contains(strand)) {
            if !is_counted_on {
                self.doubtful.set(strand, true);
            } else if !self.leased.contains(strand) {
                self.leased.set(strand, true);
                strands.expect(strand);
            }
        }
        self.expected += if is_counted_on { pieces } else { 0.0 };
    }

    /// Ends the requests whose time is over, and marks the strands of the others anew.
    /// `deaf_at` is when the member last had trouble with its own link.
    pub fn review(&mut self, now: Time, deaf_at: Time, strands: &mut Strands) {
        (self.expected, self.leased, self.doubtful) = Default::default();
        for place in 0..self.sources.len() {
            match self.sources[place].review(now, deaf_at) {
                None => {}
                Some(Standing::Expected(pieces)) => self.lease(place, pieces, strands),
                Some(Standing::Over(end)) => self.end_request(now, place, end),
            }
        }
    }
}
