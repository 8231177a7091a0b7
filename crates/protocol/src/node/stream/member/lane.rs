//! One lane of a member's stream: its pieces, who is asked for which, and its decoding.
//!
//! Only about as many pieces of a lane exist as rebuild it, so two custodians must not send the same
//! one. Each request therefore *leases* the strands that it lists, until it ends.

use std::sync::Arc;

use bytes::Bytes;
use larkspur_grid::{Axis, Line, LineId, StrandLayout};
use larkspur_wire::{LANE_WIDTH, Time, Validator};

use super::source::{End, Source, Standing};
use super::strands::{Sightings, StrandSet};
use crate::machine::{Custody, Job, Op, Work};
use crate::node::settings::ColumnCheck;

/// What a lane's job has found: its columns, or `None` if they contradict the manifest.
pub(in crate::node) struct Decoded {
    pub slot: u64,
    pub(in crate::node::stream) lane: u8,
    pub(in crate::node::stream) columns: Option<Custody>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Stage {
    #[default]
    Gathering,
    /// It has enough pieces, and waits for the manifest or for its job.
    Full,
    /// Its columns have passed.
    Passed,
    /// The builder's pieces do not make the columns that it has committed to.
    Spoilt,
}

#[derive(Default)]
pub(super) struct Lane {
    pub index: u8,
    pub stage: Stage,
    /// Its custodians, in ascending order. A lane of the member's own band has none: it is relayed.
    pub sources: Vec<Source>,
    /// How many different pieces have come.
    pub count: usize,
    pieces: Vec<(u16, Bytes)>,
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

    /// Keeps a piece that has verified, if it is of use, and says whether it was.
    pub fn keep(&mut self, strand: u16, piece: Bytes, needed: usize) -> bool {
        let is_new = self.stage == Stage::Gathering && !self.have.contains(strand);
        if is_new {
            self.have.set(strand, true);
            self.pieces.push((strand, piece));
            self.count += 1;
            self.stage = if self.count == needed { Stage::Full } else { Stage::Gathering };
        }
        is_new
    }

    /// Ends the request of the source at `place`, frees its leases, and notes what the source lacked.
    pub fn end_request(&mut self, now: Time, place: usize, end: End, sightings: &mut Sightings) {
        let Some(request) = self.sources[place].end(now, end) else { return };
        for (at, &strand) in request.list.iter().enumerate() {
            if request.is_leased {
                self.leased.set(strand, false);
                self.stale.set(strand, false);
            }
            // A custodian that has never delivered is not believed.
            if at < request.reached && (request.is_leased || request.got() > 0) {
                self.cold.set(strand, !self.have.contains(strand));
            }
            if at < request.reached && request.got() > 0 {
                sightings.tried(strand, self.have.contains(strand));
            }
        }
    }

    /// Ends the requests whose time is over, by `timeout` if they have had no last word. Gives the
    /// bytes a second that the others stand for.
    pub fn review(&mut self, now: Time, timeout: End, sightings: &mut Sightings) -> f32 {
        let mut load = 0.0;
        self.expected = 0.0;
        for place in 0..self.sources.len() {
            let source = &mut self.sources[place];
            match source.review(now) {
                None => {}
                Some(Standing::Expected(pieces)) => {
                    load += pieces * source.weight();
                    self.expected += if source.is_live() { pieces } else { 0.0 };
                }
                Some(Standing::Overdue) => {
                    let leases = source.request.iter().filter(|request| request.is_leased);
                    let strands = leases.flat_map(|request| &request.list);
                    strands.for_each(|&strand| self.stale.set(strand, true));
                }
                Some(Standing::Over(End::Lapsed)) => {
                    self.end_request(now, place, timeout, sightings)
                }
                Some(Standing::Over(end)) => self.end_request(now, place, end, sightings),
            }
        }
        load
    }

    /// The job that rebuilds its columns and checks them against the manifest, which is `known`. There
    /// is one, once the lane is full.
    pub fn job(
        &mut self,
        layout: StrandLayout,
        known: &Custody,
        check: ColumnCheck,
    ) -> Option<Job> {
        if self.stage != Stage::Full || self.pieces.is_empty() {
            return None;
        }
        let (pieces, known, lane) = (std::mem::take(&mut self.pieces), known.clone(), self.index);
        let mut work = Work::default();
        work.add(Op::Decode, layout.needed() * layout.piece_bytes());
        work.add(Op::BuildLine, layout.lane_width() * layout.side().get());
        Some(Job::new(work, move || {
            let halves =
                layout.decode_lane(pieces.iter().map(|(strand, piece)| (*strand, &piece[..])));
            let halves = halves.expect("enough distinct pieces have verified");
            let column = |(half, index): (&Vec<u8>, u16)| {
                check(&known.manifest, LineId::new(Axis::Column, index), half).map(Arc::<Line>::new)
            };
            let columns = halves.iter().zip(u16::from(lane) * LANE_WIDTH..).map(column);
            let lines = columns.collect::<Result<_, _>>().ok();
            Decoded {
                slot: known.slot(),
                lane,
                columns: lines.map(|lines| Custody { lines, ..known }),
            }
        }))
    }
}
