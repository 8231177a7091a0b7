//! Delivers chosen column bands, and no others.
//!
//! A strand cannot do that: it holds a share of every column, and its distributor extends it with the
//! true row code. So the builder makes the pieces itself, from the columns as it committed them,
//! signs for them as for any strand, and hands them straight to custodians that it knows to be
//! honest.

use std::collections::VecDeque;
use std::ops::Range;

use larkspur_grid::{Axis, CELL_BYTES, Grid, LineId, Strand, StrandLayout, code};
use larkspur_protocol::Party;
use larkspur_wire::seeding::{self, ProvenStrand};
use larkspur_wire::{BATCH_STRANDS, Band, Hop, Keys, Message, Validator};
use rayon::prelude::*;

/// Pieces made for each one that is needed, to make up for loss on two hops.
const SURPLUS: f64 = 1.2;

#[derive(Clone)]
struct Delivery {
    lane: u16,
    hop: Hop,
    /// The custodians that are sent the pieces, in turn.
    custodians: Vec<Validator>,
    sent: usize,
    /// How many pieces are sent in all.
    count: usize,
}

pub(super) struct BandSender {
    strands: Vec<ProvenStrand>,
    deliveries: VecDeque<Delivery>,
}

impl BandSender {
    /// Makes and signs the pieces of every band, on the current `rayon` pool.
    pub fn new(keys: &dyn Keys, grid: &Grid) -> Self {
        Self { strands: sign_strands(keys, grid, Self::batches(grid)), deliveries: VecDeque::new() }
    }

    /// The batches of strands that it uses. Those before them hold the blob's rows, for which the
    /// honest builder within signs.
    pub fn batches(grid: &Grid) -> Range<usize> {
        let needed = layout_of(grid).needed();
        let first = needed.div_ceil(BATCH_STRANDS);
        first..first + ((needed as f64 * SURPLUS) as usize + 4).div_ceil(BATCH_STRANDS)
    }

    /// Deals the pieces of `band` among `custodians`. Whether they pass them on depends on `hop`.
    pub fn deliver(&mut self, band: Band, hop: Hop, custodians: Vec<Validator>) {
        if !custodians.is_empty() {
            let count = self.strands.len();
            let delivery =
                |lane| Delivery { lane, hop, custodians: custodians.clone(), sent: 0, count };
            self.deliveries.extend(band.lanes().map(delivery));
        }
    }

    /// Deals `band` among `relays`, but leaves its last lane one piece short. It gives that piece,
    /// and a few more in case of loss.
    pub fn deliver_short(&mut self, band: Band, relays: Vec<Validator>) -> Vec<Message> {
        let (lane, count) = (band.lanes().end - 1, self.strands[0].layout.needed() - 1);
        self.deliver(band, Hop::ToRelay, relays);
        if let Some(last) = self.deliveries.pop_back_if(|it| it.lane == lane) {
            self.deliveries.extend([(); 3].map(|()| Delivery { count, ..last.clone() }));
        }
        let rest = self.strands[count..].iter().take(3);
        rest.map(|strand| Message::Piece(strand.piece(lane, Hop::ToMate))).collect()
    }

    pub fn next_message(&mut self) -> Option<(Party, Message)> {
        let delivery = self.deliveries.pop_front()?;
        let Delivery { lane, hop, sent, .. } = delivery;
        let piece = self.strands[sent].piece(lane, hop);
        let to = delivery.custodians[(sent + usize::from(lane)) % delivery.custodians.len()];
        if sent + 1 < delivery.count {
            self.deliveries.push_back(Delivery { sent: sent + 1, ..delivery });
        }
        Some((Party::Peer(to), Message::Piece(piece)))
    }
}

fn layout_of(grid: &Grid) -> StrandLayout {
    let used_rows = grid.manifest().layout().used_rows();
    seeding::layout(grid.manifest().context(), used_rows).expect("the blob fits")
}

/// Makes the strands of these `batches` from the columns of `grid`, and signs them for nobody.
pub(super) fn sign_strands(
    keys: &dyn Keys,
    grid: &Grid,
    batches: Range<usize>,
) -> Vec<ProvenStrand> {
    let (context, layout) = (grid.manifest().context(), layout_of(grid));
    let indexes = batches.start * BATCH_STRANDS..batches.end * BATCH_STRANDS;
    let mut unsigned = code_columns(grid, layout, indexes).into_iter();
    let sign = |batch| {
        let strands = unsigned.by_ref().take(BATCH_STRANDS).collect();
        let nobody = [Validator(u32::MAX); BATCH_STRANDS];
        seeding::sign_batch(keys, context, layout, batch as u16, strands, &nobody)
    };
    batches.flat_map(sign).collect()
}

/// The strands with these `indexes`, with every column coded by itself.
fn code_columns(grid: &Grid, layout: StrandLayout, indexes: Range<usize>) -> Vec<Strand> {
    let shard_bytes = layout.piece_bytes() / layout.lane_width();
    let code_column = |column| {
        let line = LineId::new(Axis::Column, column);
        let mut data = Vec::with_capacity(layout.used_rows() * CELL_BYTES);
        (0..layout.used_rows() as u16).for_each(|row| data.extend(grid.cell(line.position(row))));
        code::encode(layout.needed(), shard_bytes, &data, indexes.clone())
    };
    let columns: Vec<_> =
        (0..layout.side().get() as u16).into_par_iter().map(code_column).collect();
    let strand = |index: usize| {
        let offset = (index - indexes.start) * shard_bytes;
        let shards = columns.iter().map(|column| &column[offset..][..shard_bytes]);
        Strand::from_pieces(layout, index as u16, shards.collect::<Vec<_>>().concat())
    };
    indexes.clone().into_par_iter().map(strand).collect()
}
