//! Computing the pieces that a member lacks from those that it has.
//!
//! The pieces are a product code. Enough of a lane's pieces give all its others, and a strand's pieces in
//! half of the lanes give its pieces in the rest. So every piece that comes in a spare lane makes up for
//! one in a weak lane, and no lane has to wait for its own last pieces. Each lane that is finished
//! completes further strands, and those finish further lanes.
//!
//! Invariant: a computed piece is trusted no more than a streamed one. If the builder's strands are no
//! codewords, lanes fail against the manifest.

use std::sync::Arc;

use bytes::Bytes;
use larkspur_grid::{Axis, LineId, StrandLayout};

use super::lane::{Lane, Stage};
use crate::machine::{Custody, Job, Op, Work};
use crate::node::settings::ColumnCheck;

/// What a job of a member's stream has found.
pub(in crate::node) struct Decoded {
    pub slot: u64,
    /// The lane that it has rebuilt, if any, with its columns unless they contradict the manifest.
    pub(in crate::node::stream) lane: Option<(u16, Option<Custody>)>,
    /// Further pieces, each with its lane and its strand.
    pub(super) pieces: Vec<(u16, u16, Bytes)>,
}

/// The job that rebuilds the columns of a full `lane` and checks them against the manifest, which is
/// `known`. It also computes the lane's pieces of the `wanted` strands, which are in ascending order.
pub(super) fn lane_job(
    layout: StrandLayout,
    lane: &Lane,
    wanted: Vec<u16>,
    (known, check): (Custody, ColumnCheck),
) -> Job {
    let pieces: Vec<_> =
        lane.basis.iter().map(|&strand| (strand, lane.pieces[&strand].clone())).collect();
    let (lane, mut work) = (lane.index, Work::default());
    work.add(Op::Decode, layout.needed() * layout.piece_bytes());
    work.add(Op::BuildLine, layout.lane_width() * layout.side().get());
    work.add(Op::Encode, wanted.last().map_or(0, |&last| usize::from(last) * layout.piece_bytes()));
    Job::new(work, move || {
        let halves = layout.decode_lane(pieces.iter().map(|(strand, piece)| (*strand, &piece[..])));
        let halves = halves.expect("the lane has enough distinct pieces");
        let column = |(half, index): (&Vec<u8>, u16)| {
            check(&known.manifest, LineId::new(Axis::Column, index), half).map(Arc::new)
        };
        let columns = halves.iter().zip(u16::from(lane) * layout.lane_width() as u16..).map(column);
        let lines = columns.collect::<Result<_, _>>().ok();
        let more = wanted.iter().zip(layout.encode_lane(&halves, &wanted));
        let pieces = more.map(|(&strand, piece)| (lane, strand, piece.into())).collect();
        let (slot, columns) = (known.slot(), lines.map(|lines| Custody { lines, ..known }));
        Decoded { slot, lane: Some((lane, columns)), pieces }
    })
}

/// The job that computes the pieces of `strands` for the unfinished `lanes` that lack them, if any do. Each
/// of the strands has pieces in half of the grid's lanes.
pub(super) fn strands_job(
    slot: u64,
    layout: StrandLayout,
    lanes: &[Lane],
    strands: &[u16],
) -> Option<Job> {
    let task = |&strand: &u16| {
        let lacks = |lane: &&Lane| lane.stage == Stage::Gathering && !lane.have.contains(strand);
        let lacking: Vec<_> = lanes.iter().filter(lacks).map(|lane| lane.index).collect();
        let piece = |lane: &Lane| Some((lane.index, lane.pieces.get(&strand)?.clone()));
        (!lacking.is_empty()).then(|| (strand, lacking, lanes.iter().filter_map(piece).collect()))
    };
    let tasks: Vec<(_, _, Vec<_>)> = strands.iter().filter_map(task).collect();
    let mut work = Work::default();
    work.add(Op::Decode, tasks.len() * layout.strand_bytes());
    work.add(Op::Encode, tasks.len() * layout.strand_bytes());
    let is_needed = !tasks.is_empty();
    let run = move || {
        let mut pieces = Vec::new();
        for (strand, lacking, had) in tasks {
            let all = layout.decode_strand(had.iter().map(|(lane, piece)| (*lane, &piece[..])));
            let all = all.expect("the strand has enough distinct pieces");
            let piece = |lane: u16| {
                &all[usize::from(lane) * layout.piece_bytes()..][..layout.piece_bytes()]
            };
            pieces.extend(
                lacking.into_iter().map(|lane| (lane, strand, Bytes::copy_from_slice(piece(lane)))),
            );
        }
        Decoded { slot, lane: None, pieces }
    };
    is_needed.then(|| Job::new(work, run))
}
