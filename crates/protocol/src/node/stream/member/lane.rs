//! One lane of a member's stream: its pieces, and who is asked for which.
//!
//! Only about as many pieces of a lane exist as rebuild it, so two custodians must not send the same
//! one. Each request therefore *leases* the strands that it lists, until it ends.

use bytes::Bytes;
use larkspur_wire::{Time, Validator};
use rustc_hash::FxHashMap;

use super::source::{End, Source, Standing};
use super::strands::{Sightings, StrandSet};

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
    pub index: u8,
    pub stage: Stage,
    /// Its custodians, in ascending order. A lane of the member's own band has none: it is relayed.
    pub sources: Vec<Source>,
    /// How many different pieces it has, up to those that it needs.
    pub count: usize,
    pub pieces: FxHashMap<u16, Bytes>,
    pub have: StrandSet,
    pub leased: StrandSet,
    /// The leased strands whose request is overdue.
    pub stale: StrandSet,
    /// The strands that a custodian has lately lacked.
    pub cold: StrandSet,
    /// The pieces that its open requests are expected to bring.
    pub expected: f32,
    /// How many probes it has made.
    pub probed: usize,
}

impl Lane {
    pub fn new(index: u8, custodians: Vec<Validator>) -> Self {
        Self {
            index,
            sources: custodians.into_iter().map(Source::new).collect(),
            ..Self::default()
        }
    }

    /// Where `peer` is among its sources.
    pub fn place(&self, peer: Validator) -> Option<usize> {
        self.sources.binary_search_by_key(&peer, |source| source.peer).ok()
    }

    /// The pieces that it has or expects.
    pub fn level(&self) -> f32 {
        self.count as f32 + self.expected
    }

    /// Keeps a piece if it is new, and says whether it was. So many are `needed`.
    pub fn keep(&mut self, strand: u16, piece: Bytes, needed: usize) -> bool {
        let is_new = !self.have.contains(strand);
        if is_new {
            self.have.set(strand, true);
            self.pieces.insert(strand, piece);
            self.count = needed.min(self.count + 1);
        }
        if self.stage == Stage::Gathering && self.count == needed {
            self.stage = Stage::Full;
        }
        is_new
    }

    /// Ends the request of the source at `place`, frees its leases, and notes what the source lacked.
    pub fn end_request(&mut self, now: Time, place: usize, end: End, sightings: &mut Sightings) {
        let Some(request) = self.sources[place].end(now, end) else { return };
        // What a custodian lacks is believed if it is trusted, or has delivered and has not stalled.
        let is_believed = request.leases == request.list.len()
            || request.got() > 0
            || self.sources[place].is_live() && !request.is_overdue;
        for (at, &strand) in request.list.iter().enumerate() {
            if at < request.leases {
                self.leased.set(strand, false);
                self.stale.set(strand, false);
            }
            if at < request.reached && is_believed {
                self.cold.set(strand, !self.have.contains(strand));
            }
            if at < request.reached && request.got() > 0 {
                sightings.tried(strand, self.have.contains(strand));
            }
        }
    }

    /// Ends the requests whose time is over, and gives the bytes a second that the others stand for.
    /// `deaf_at` is when the member last had trouble with its own link.
    pub fn review(&mut self, now: Time, deaf_at: Time, sightings: &mut Sightings) -> f32 {
        let mut load = 0.0;
        self.expected = 0.0;
        for place in 0..self.sources.len() {
            let source = &mut self.sources[place];
            match source.review(now, deaf_at) {
                None => {}
                Some(Standing::Expected(pieces)) => {
                    load += pieces * source.weight();
                    self.expected += if source.request.as_ref().is_some_and(|open| open.leases > 0)
                    {
                        pieces
                    } else {
                        0.0
                    };
                }
                Some(Standing::Overdue) => {
                    let strands = source.request.iter().flat_map(|open| &open.list[..open.leases]);
                    strands.for_each(|&strand| self.stale.set(strand, true));
                }
                Some(Standing::Over(end)) => self.end_request(now, place, end, sightings),
            }
        }
        load
    }
}
