//! The pieces of this node's column band: checking them, and what their flow tells.
//!
//! A piece's check shows only that the builder made it, which keeps out corrupt peers. Whether the
//! builder itself told the truth shows when the decoded columns meet the manifest.
//!
//! Invariant: all pieces that verify in one slot have the same layout, and those of one batch have
//! the same root and signature.

use std::collections::VecDeque;
use std::time::Duration;

use larkspur_grid::{ShortHash, StrandLayout};
use larkspur_wire::{BATCH_STRANDS, Piece, Signature, SlimPiece, StrandProof, Time, seeding};
use rustc_hash::FxHashMap;

use super::chunks::LaneChunks;
use crate::endpoint::Env;
use crate::machine::Op;
use crate::node::context::SlotContext;
use crate::tuning::spread::{SUPPLY_LAG, SUPPLY_STRANDS_MIN};

/// Checks pieces against the builder's signatures, each of which it verifies only once.
#[derive(Default)]
pub(super) struct PieceVerifier {
    /// Fixed by the first piece that verifies.
    layout: Option<StrandLayout>,
    /// The root and the signature of each batch that has verified.
    batches: FxHashMap<u16, (ShortHash, Signature)>,
    /// The root of each strand that has verified and a piece with its proof, if slim pieces may follow.
    strands: FxHashMap<u16, (ShortHash, Piece)>,
}

impl PieceVerifier {
    /// The blob's layout, if the builder made `piece`.
    pub fn verify(
        &mut self,
        env: &mut Env,
        slot: &SlotContext,
        piece: &Piece,
    ) -> Option<StrandLayout> {
        let used_rows = usize::from(piece.used_rows());
        let layout = self.layout.or_else(|| seeding::layout(&slot.context, used_rows));
        let layout = layout.filter(|layout| layout.used_rows() == used_rows)?;
        env.work.add(Op::CheckProof, 1);
        let (strand, proof) = (piece.strand(), piece.proof());
        let strand_root = layout.strand_root(strand, piece.lane().into(), piece.proven())?;
        let (batch, root) = (strand / BATCH_STRANDS as u16, proof.batch_root(strand, &strand_root));
        // The signature must match too: our mates may need this copy of it.
        let is_signed = match self.batches.get(&batch) {
            Some(known) => *known == (root, proof.signature),
            None => {
                env.work.add(Op::Verify, 1);
                let digest = StrandProof::digest(&slot.context, piece.used_rows(), batch, &root);
                let is_signed =
                    env.keys().verify(&slot.info.builder.key, &digest, &proof.signature);
                env.work.wasted_checks += u64::from(!is_signed);
                self.batches.extend(is_signed.then_some((batch, (root, proof.signature))));
                is_signed
            }
        };
        if is_signed && slot.route.is_some_and(|route| route.is_straight(used_rows)) {
            self.strands.entry(strand).or_insert_with(|| (strand_root, piece.clone()));
        }
        is_signed.then(|| *self.layout.insert(layout))
    }

    /// Whether a slim piece of `strand` can be checked.
    pub fn has_proof(&self, strand: u16) -> bool {
        self.strands.contains_key(&strand)
    }

    /// The whole piece and the blob's layout, if `slim` belongs to a strand that has verified.
    pub fn verify_slim(&self, env: &mut Env, slim: SlimPiece) -> Option<(Piece, StrandLayout)> {
        let (layout, (root, first)) = (self.layout?, self.strands.get(&slim.strand)?);
        env.work.add(Op::CheckProof, 1);
        let claimed = layout.strand_root(slim.strand, slim.lane.into(), &slim.proven)?;
        (claimed == *root).then(|| (first.sibling(slim), layout))
    }

    /// The layout of the pieces, once one has verified.
    pub fn layout(&self) -> Option<StrandLayout> {
        self.layout
    }
}

/// Measures the *supply*: the share of the builder's strands that reaches one lane.
///
/// Colluders can raise it by working, so nothing in the spreading depends on it.
#[derive(Default)]
pub(super) struct SupplyMeter {
    /// The highest strand seen, at recent moments.
    frontier: VecDeque<(Time, u16)>,
    supply: Option<f64>,
}

impl SupplyMeter {
    /// Notes that the piece of `strand` has joined `lane`. Strands leave the builder in order, so
    /// those below one that was seen a while ago have had their chance.
    pub fn observe(&mut self, now: Time, strand: u16, lane: &LaneChunks) {
        match self.frontier.back_mut() {
            Some((at, highest)) if now.since(*at) < SUPPLY_LAG / 4 => {
                *highest = strand.max(*highest)
            }
            last => {
                let highest = last.map_or(strand, |(_, highest)| strand.max(*highest));
                self.frontier.push_back((now, highest));
            }
        }
        while let Some((_, settled)) =
            self.frontier.pop_front_if(|(at, _)| now.since(*at) >= SUPPLY_LAG)
        {
            if settled >= SUPPLY_STRANDS_MIN {
                let came = lane.chunks().iter().filter(|(_, it)| it.id().1 < settled).count();
                self.supply = Some(came as f64 / f64::from(settled));
            }
        }
    }

    pub fn supply(&self) -> Option<f64> {
        self.supply
    }
}

/// How long the missing pieces of `lane` will take, at the rate at which the latest half came.
pub(super) fn time_remaining(lane: &LaneChunks) -> Option<Duration> {
    let (pieces, needed) = (lane.chunks(), lane.needed()?);
    let have = pieces.len();
    if have < needed.div_ceil(4).max(2) {
        return (have >= needed).then_some(Duration::ZERO);
    }
    let span = pieces[have - 1].0.since(pieces[have / 2 - 1].0);
    Some(span * needed.saturating_sub(have) as u32 / (have - have / 2) as u32)
}
