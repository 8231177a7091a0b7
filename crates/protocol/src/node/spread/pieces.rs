//! Checking the pieces of this node's column band.
//!
//! A piece's check shows only that the builder made it, which keeps out corrupt peers. Whether the
//! builder itself told the truth shows when the decoded columns meet the manifest.
//!
//! Invariant: all pieces that verify in one slot have the same layout, and those of one batch have
//! the same root and signature.

use larkspur_grid::{ShortHash, StrandLayout};
use larkspur_wire::{BATCH_STRANDS, Piece, Signature, StrandProof, seeding};
use rustc_hash::FxHashMap;

use crate::endpoint::Env;
use crate::machine::Op;
use crate::node::context::SlotContext;

/// Checks pieces against the builder's signatures, each of which it verifies only once.
#[derive(Default)]
pub(super) struct PieceVerifier {
    /// Fixed by the first piece that verifies.
    layout: Option<StrandLayout>,
    /// The root and the signature of each batch that has verified.
    batches: FxHashMap<u16, (ShortHash, Signature)>,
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
        if let Some(known) = self.batches.get(&batch) {
            return (*known == (root, proof.signature)).then_some(layout);
        }
        env.work.add(Op::Verify, 1);
        let digest = StrandProof::digest(&slot.context, piece.used_rows(), batch, &root);
        env.keys().verify(&slot.info.builder.key, &digest, &proof.signature).then(|| {
            self.batches.insert(batch, (root, proof.signature));
            *self.layout.insert(layout)
        })
    }

    /// The layout of the pieces, once one has verified.
    pub fn layout(&self) -> Option<StrandLayout> {
        self.layout
    }
}
