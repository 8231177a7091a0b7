//! Decoding this node's columns from their pieces, and checking them against the manifest.
//!
//! This runs on the worker cores, because it must not hold up the node's "not yet"s. Decoding a
//! wide band takes as long as the silence that convinces a listener, and by holding back one piece
//! the builder can make every denier begin at the same moment. Nor must it hold up the verdict: the
//! widest band takes most of a member's margin before the deadline.

use std::sync::Arc;

use larkspur_grid::{StrandLayout, parity_columns};

use super::chunks::{Chunk, LaneChunks};
use crate::machine::{Custody, Job, Op, Work};
use crate::node::context::SlotContext;
use crate::node::settings::ColumnCheck;

/// What the job has found: this node's columns, or `None` if they contradict the manifest.
pub(in crate::node) struct Rebuilt {
    pub slot: u64,
    pub columns: Option<Custody>,
}

/// The job that rebuilds the band from its complete `lanes`. `known` has the manifest.
pub(super) fn job(
    slot: &SlotContext,
    (layout, lanes): (StrandLayout, &[LaneChunks]),
    known: Custody,
    check_column: ColumnCheck,
) -> Job {
    let (band, mut work) = (slot.band, Work::default());
    let mut columns = lanes.len() * layout.lane_width();
    work.add(Op::Decode, lanes.len() * layout.needed() * layout.piece_bytes());
    if band.is_only {
        work.add(Op::ExtendStrand, columns * known.manifest.layout().column_bytes());
        columns *= 2;
    }
    work.add(Op::BuildLine, columns * layout.side().get());

    let pieces = |lane: &LaneChunks| lane.chunks().iter().map(|(_, it)| it.clone()).collect();
    let lanes: Vec<Vec<Chunk>> = lanes.iter().map(pieces).collect();
    Job::new(work, move || {
        let mut halves: Vec<_> = lanes.iter().flat_map(|lane| decode(layout, lane)).collect();
        if band.is_only {
            halves.extend(parity_columns(known.manifest.layout(), &halves));
        }
        let lines = band.lines().zip(&halves);
        let lines = lines.map(|(id, half)| check_column(&known.manifest, id, half).map(Arc::new));
        let lines = lines.collect::<Result<_, _>>().ok();
        Rebuilt { slot: known.slot(), columns: lines.map(|lines| Custody { lines, ..known }) }
    })
}

/// The first half of each column of one lane.
fn decode(layout: StrandLayout, pieces: &[Chunk]) -> Vec<Vec<u8>> {
    let pieces = pieces.iter().map(|it| (it.id().1, &it.proven()[..layout.piece_bytes()]));
    layout.decode_lane(pieces).expect("enough distinct pieces have verified")
}
