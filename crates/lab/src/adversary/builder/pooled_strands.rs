//! What a dishonest builder lets its accomplices stream to the victims.
//!
//! The accomplices are taken to have every strand, signed by the builder. They give a victim the
//! whole of each lane that the builder releases, and all but one of the pieces that would rebuild
//! each other lane. All of them keep back the same strand, so all victims together stay short too.

use std::sync::Arc;

use larkspur_grid::{Axis, Context, Grid, LineId};
use larkspur_protocol::Custodians;
use larkspur_wire::seeding::ProvenStrand;
use larkspur_wire::{Band, Hop, Keys, Listed, Piece, Want, lane_width, strands_per_row};

use super::band_sender::{BandSender, sign_strands};
use super::reserve::Reserve;
use super::withhold::{commit, reserve_of};
use crate::population::Population;
use crate::scenario::Tactic;

/// One slot's strands, and which of their pieces may be given out.
#[derive(Debug)]
pub struct PooledStrands {
    strands: Vec<ProvenStrand>,
    /// Whether each lane may be given out whole.
    released: Vec<bool>,
    /// In other lanes, only the strands that are the blob itself are, except for this one.
    kept_back: u16,
}

impl PooledStrands {
    /// Makes the strands of the slot of `context`, on the current `rayon` pool.
    pub fn new(
        population: &Population,
        builder_keys: &dyn Keys,
        context: Context,
        custodians: &Custodians,
    ) -> Arc<Self> {
        let (blob, side) = (population.blob(context.slot), context.side);
        let inverted = |blob: &[u8]| blob.iter().map(|byte| !byte).collect::<Vec<u8>>();
        let whole = |blob: &[u8]| {
            (Grid::commit(context, blob).expect("the blob fits"), Reserve::of(side, Vec::new()))
        };
        let withheld = |blob: Vec<u8>| {
            let reserve = reserve_of(population, &context, custodians);
            (commit(population, context, blob.into(), &reserve).1, reserve)
        };
        let (grid, reserve) = match population.scenario().builder_plan(context.slot).tactic {
            Tactic::WholeBlob => whole(&blob),
            Tactic::OtherStrands => {
                whole(&inverted(&population.blob_range(context.slot, 0, side.capacity_bytes())))
            }
            Tactic::Decoy => withheld(inverted(&blob)),
            _ => withheld(blob),
        };
        let is_released = |lane: usize| {
            let band = Band::of_lane(&context, lane as u16);
            band.lines().all(|line| reserve.has_released(line))
        };
        let is_kept = |&row: &u16| !reserve.has_released(LineId::new(Axis::Row, row));
        let kept_row = (0..side.half() as u16).rfind(is_kept).unwrap_or_default();
        Arc::new(Self {
            strands: sign_strands(builder_keys, &grid, 0..BandSender::batches(&grid).end),
            released: (0..side.get() / usize::from(lane_width(side))).map(is_released).collect(),
            kept_back: kept_row * strands_per_row(side) as u16,
        })
    }

    /// The pieces that may be given for `want`, each with the siblings that it asks for.
    pub fn listed(&self, want: &Want) -> Vec<(Piece, u8)> {
        let find = |entry: &Listed| {
            let strand = self.strands.get(usize::from(entry.strand))?;
            let piece = || (strand.piece(want.lane, Hop::ToAsker), entry.siblings);
            self.may_give(want.lane, strand).then(piece)
        };
        want.strands.iter().filter_map(find).take(want.count.into()).collect()
    }

    /// A bit for each strand whose piece of `lane` may be given.
    pub fn bitmap(&self, lane: u16) -> Vec<u8> {
        let mut bits = vec![0; self.strands.len().div_ceil(8)];
        for strand in self.strands.iter().filter(|strand| self.may_give(lane, strand)) {
            bits[usize::from(strand.index / 8)] |= 1 << (strand.index % 8);
        }
        bits
    }

    fn may_give(&self, lane: u16, strand: &ProvenStrand) -> bool {
        let is_blob = usize::from(strand.index) < strand.layout.needed();
        (self.released.get(usize::from(lane)))
            .is_some_and(|&is_released| is_released || is_blob && strand.index != self.kept_back)
    }
}
