//! Decoding this node's columns from their pieces, and checking them against the manifest.
//!
//! This runs on the worker cores, because it must not hold up the node's relaying or its verdict: the
//! widest band takes most of a member's margin before the deadline.

use std::sync::Arc;

use larkspur_grid::{StrandLayout, parity_columns};
use larkspur_wire::Evidence;

use super::chunks::{Chunk, LaneChunks};
use crate::machine::{Custody, Job, Op, Work};
use crate::node::context::SlotContext;
use crate::node::settings::ColumnCheck;

/// This node's columns, or the proof that they contradict the manifest.
pub(in crate::node) type Columns = Result<Custody, Arc<Evidence>>;

/// What the job has found.
pub(in crate::node) struct Rebuilt {
    pub slot: u64,
    pub columns: Columns,
}

/// The job that rebuilds the band from its complete `lanes`. `known` has the manifest.
pub(super) fn job(
    slot: &SlotContext,
    (layout, lanes): (StrandLayout, &[LaneChunks]),
    known: Custody,
    check_column: ColumnCheck,
) -> Job {
    let (kept, mut work) = (slot.kept, Work::default());
    let mut columns = lanes.len() * layout.lane_width();
    work.add(Op::Decode, lanes.len() * layout.needed() * layout.piece_bytes());
    if kept.home().is_only {
        work.add(Op::ExtendStrand, columns * known.manifest.layout().column_bytes());
        columns *= 2;
    }
    work.add(Op::BuildLine, columns * layout.side().get());

    let pieces = |lane: &LaneChunks| lane.chunks().iter().map(|(_, it)| it.clone()).collect();
    let lanes: Vec<Vec<Chunk>> = lanes.iter().map(pieces).collect();
    Job::new(work, move || {
        let mut halves: Vec<_> = lanes.iter().flat_map(|lane| decode(layout, lane)).collect();
        if kept.home().is_only {
            halves.extend(parity_columns(known.manifest.layout(), &halves));
        }
        let lines = kept.lines().zip(&halves);
        let lines = lines.map_while(|(id, half)| check_column(&known.manifest, id, half).ok());
        let passed = Custody { lines: lines.map(Arc::new).collect(), ..known };
        let slot = passed.slot();
        if passed.lines.len() == halves.len() {
            return Rebuilt { slot, columns: Ok(passed) };
        }
        let failed_lane = lanes.get(passed.lines.len() / layout.lane_width());
        Rebuilt { slot, columns: Err(evidence(passed, failed_lane).into()) }
    })
}

/// The proof that the column after those that have `passed` does not pass. It is in `lane`, or else
/// is a parity column that did not travel.
fn evidence(passed: Custody, lane: Option<&Vec<Chunk>>) -> Evidence {
    let Custody { header, manifest, lines } = passed;
    let Some(lane) = lane else {
        let data_columns = lines[..manifest.context().side.data_columns()].to_vec();
        return Evidence::BadParity { header, manifest, data_columns };
    };
    let pieces = lane.iter().filter_map(|chunk| match chunk {
        Chunk::Piece(piece) => Some(piece.clone()),
        Chunk::Page(_) => None,
    });
    Evidence::BadLane { header, manifest, pieces: pieces.collect() }
}

/// The used rows of each column of one lane.
fn decode(layout: StrandLayout, pieces: &[Chunk]) -> Vec<Vec<u8>> {
    let pieces = pieces.iter().map(|it| (it.id().1, &it.proven()[..layout.piece_bytes()]));
    layout.decode_lane(pieces).expect("enough distinct pieces have verified")
}
