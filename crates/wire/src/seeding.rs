//! Strands as the builder signs them, and how one crosses to its distributor.
//!
//! A strand is of no use unless all of it arrives, and asking again would cost a round trip and let
//! liars spend the builder's link. So a strand and its [`StrandProof`] are cut into seeds, and a
//! few parity seeds go with them.
//!
//! Invariant: any [`SeedShape::needed`] of a strand's seeds rebuild it, and builder and distributor
//! work out that shape in integers, from the layout alone.

use bytes::Bytes;
use larkspur_grid::{Context, ShortTree, Strand, StrandEncoder, StrandLayout, code};
use rayon::prelude::*;

use crate::chain::slot::Network;
use crate::cursor::Cursor;
use crate::datagram::chunk::{Hop, Piece, StrandProof};
use crate::datagram::message::Seed;
use crate::datagram::straight::SlimPiece;
use crate::identity::{Keys, Validator};
use crate::limits::{BATCH_STRANDS, lane_width, seed_shard_bytes_max, strands_per_row};

/// The least share of the validators that is honest and up, for the promises to hold on any network.
pub const HONEST_SHARE_MIN: f64 = 0.35;

/// The share of the validators that is honest and up in the worst slot that `network` must pass.
pub fn honest_share(network: &Network) -> f64 {
    HONEST_SHARE_MIN + (Network::COLLUDERS_MAX.get() - network.colluders_max.get()).max(0.0)
}

/// How many strands or pages the builder sends at once, at full speed, if `needed` of them rebuild
/// the data. They are enough for a network in which everybody is honest, with a margin for loss.
pub fn burst(needed: usize) -> usize {
    needed + 3 * needed.isqrt() + 2
}

/// How many strands the builder must send for `needed` of them to reach honest distributors all but
/// surely, if as few as the [`honest_share`] are honest. The margin of five standard deviations
/// also covers the few pieces that a band with few honest custodians misses.
pub fn worst_case(network: &Network, needed: usize) -> usize {
    ((needed + 5 * needed.isqrt() + 5) as f64 / honest_share(network)) as usize
}

/// The layout of a blob that uses `used_rows` rows, if the grid has so many.
pub fn layout(context: &Context, used_rows: usize) -> Option<StrandLayout> {
    StrandLayout::new(
        context,
        used_rows,
        lane_width(context.side).into(),
        strands_per_row(context.side),
    )
    .ok()
}

/// How many seeds a strand has, and how large they are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SeedShape {
    /// Seeds that rebuild a strand.
    pub needed: usize,
    /// Seeds sent.
    pub count: usize,
    /// The size of each one's shard.
    pub shard_bytes: usize,
}

impl SeedShape {
    /// The shape of `layout`'s strands. About one seed in sixteen is parity, which delivers the
    /// most strands per byte at 1.5% loss. At twice that loss, one strand in 16 is lost.
    pub fn of(layout: &StrandLayout) -> Self {
        let bytes = StrandProof::BYTES + layout.strand_bytes();
        let shard_bytes_max = seed_shard_bytes_max(layout.version());
        let needed = bytes.div_ceil(shard_bytes_max);
        let shard_bytes = bytes.div_ceil(needed).next_multiple_of(code::SHARD_ALIGN_BYTES);
        debug_assert!(shard_bytes <= shard_bytes_max && needed * shard_bytes >= bytes);
        Self { needed, count: needed + (needed + 9) / 16, shard_bytes }
    }

    /// Rebuilds a strand's proof and data from enough of its shards.
    pub fn join(
        &self,
        layout: &StrandLayout,
        shards: &[(u8, Bytes)],
    ) -> Option<(StrandProof, Vec<u8>)> {
        let shards = shards.iter().map(|(index, shard)| (usize::from(*index), &shard[..]));
        let joined = code::decode(self.needed, self.shard_bytes, shards).ok()?;
        let mut input = Cursor::new(&joined);
        let proof = StrandProof::decode(&mut input).ok()?;
        Some((proof, input.rest().get(..layout.strand_bytes())?.to_vec()))
    }
}

/// An extended strand with the builder's proof for it, from which seeds or pieces can be cut.
#[derive(Clone, Debug)]
pub struct ProvenStrand {
    /// Its slot.
    pub slot: u64,
    /// How its blob is cut.
    pub layout: StrandLayout,
    /// Its index.
    pub index: u16,
    /// The proof that the builder made it.
    pub proof: StrandProof,
    strand: Strand,
}

impl ProvenStrand {
    /// Extends `data`. Whether it agrees with `proof` shows when a piece is checked.
    pub fn extend(
        slot: u64,
        layout: StrandLayout,
        index: u16,
        proof: StrandProof,
        data: &[u8],
    ) -> Self {
        Self { slot, layout, index, proof, strand: Strand::extend(layout, index, data) }
    }

    /// Its piece for `lane`.
    pub fn piece(&self, lane: u8, hop: Hop) -> Piece {
        let (used_rows, proven) = (self.used_rows(), self.strand.proven_piece(lane.into()));
        Piece::new(hop, self.slot, used_rows, (self.index, lane), &self.proof, &proven)
    }

    /// Its piece for `lane`, for a recipient that is sent its proof with another.
    pub fn slim_piece(&self, lane: u8) -> SlimPiece {
        let proven = self.strand.proven_piece(lane.into()).into();
        SlimPiece { slot: self.slot, strand: self.index, lane, proven }
    }

    /// Cuts the strand and its proof into seeds, parity last. Their `slack_ms` is zero, for the
    /// builder to fill in.
    pub fn seeds(&self) -> Vec<Seed> {
        let SeedShape { needed, count, shard_bytes } = SeedShape::of(&self.layout);
        let mut joined = Vec::with_capacity(StrandProof::BYTES + self.layout.strand_bytes());
        self.proof.encode(&mut joined);
        joined.extend_from_slice(self.strand.data());
        let coded = Bytes::from(code::encode(needed, shard_bytes, &joined, 0..count));
        let seed = |(shard, index)| Seed {
            slot: self.slot,
            used_rows: self.used_rows(),
            strand: self.index,
            index,
            slack_ms: 0,
            shard: coded.slice_ref(shard),
        };
        coded.chunks(shard_bytes).zip(0..).map(seed).collect()
    }

    fn used_rows(&self) -> u16 {
        self.layout.used_rows() as u16
    }
}

/// Makes and signs one batch of strands, each for its distributor, on the current `rayon` pool.
pub fn make_batch(
    keys: &dyn Keys,
    context: &Context,
    encoder: &StrandEncoder,
    batch: u16,
    distributors: &[Validator; BATCH_STRANDS],
) -> Vec<ProvenStrand> {
    let (layout, first) = (encoder.layout(), usize::from(batch) * BATCH_STRANDS);
    let data = encoder.strands(first..first + BATCH_STRANDS);
    let extend = |(at, data): (usize, &Vec<u8>)| Strand::extend(layout, (first + at) as _, data);
    let strands = data.par_iter().enumerate().map(extend).collect();
    sign_batch(keys, context, layout, batch, strands, distributors)
}

/// Signs batch number `batch`, whose `strands` must all be given, without checking that they come
/// from any blob.
pub fn sign_batch(
    keys: &dyn Keys,
    context: &Context,
    layout: StrandLayout,
    batch: u16,
    strands: Vec<Strand>,
    distributors: &[Validator; BATCH_STRANDS],
) -> Vec<ProvenStrand> {
    assert_eq!(strands.len(), BATCH_STRANDS);
    let leaves =
        strands.iter().zip(distributors).map(|(it, &to)| StrandProof::leaf(&it.root(), to));
    let tree = ShortTree::new(&leaves.collect::<Vec<_>>());
    let digest = StrandProof::digest(context, layout.used_rows() as u16, batch, &tree.root());
    let signature = keys.sign(&digest);
    let prove = |(at, strand)| {
        let path = tree.path(at).try_into().expect("a batch has BATCH_STRANDS leaves");
        let proof = StrandProof { distributor: distributors[at], signature, path };
        let index = batch * BATCH_STRANDS as u16 + at as u16;
        ProvenStrand { slot: context.slot, layout, index, proof, strand }
    };
    strands.into_iter().enumerate().map(prove).collect()
}
