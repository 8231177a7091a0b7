//! Checking streamed pieces, which come with only the part of their proof that the member lacks.
//!
//! A member gets each strand in most of its lanes. So it keeps the nodes of the strand's tree that have
//! verified, and a piece needs only the siblings below the first of those on its path.
//!
//! Invariant: every node that is kept hashes up to a root that the builder has signed.

use larkspur_grid::{PIECE_BYTES_MAX, ShortHash, ShortTree, StrandLayout};
use larkspur_wire::{BATCH_STRANDS, Listed, Origin, StrandProof};
use rustc_hash::FxHashMap;

use crate::endpoint::Env;
use crate::machine::Op;
use crate::node::stream::Terms;

/// The nodes of one strand's tree. The root is at 1, and the children of `n` are at `2n` and `2n + 1`.
type Tree = Box<[Option<ShortHash>]>;

/// What has verified of the trees of one blob's strands.
pub(super) struct Trees {
    layout: StrandLayout,
    /// The root of each batch whose signature has verified.
    batches: FxHashMap<u16, ShortHash>,
    trees: FxHashMap<u16, Tree>,
}

impl Trees {
    pub fn new(layout: StrandLayout) -> Self {
        Self { layout, batches: FxHashMap::default(), trees: FxHashMap::default() }
    }

    /// How many strands the blob has.
    pub fn strand_count(&self) -> usize {
        self.layout.strand_count()
    }

    /// The entry that asks for the piece of `strand` in `lane`, with the proof that it still needs.
    pub fn entry(&self, strand: u16, lane: u16) -> Listed {
        let leaf = self.layout.lanes() + usize::from(lane);
        let known = |tree: &Tree| (0..).find(|height| tree[leaf >> height].is_some());
        Listed {
            strand,
            siblings: self.trees.get(&strand).and_then(known).unwrap_or(Listed::WHOLE),
        }
    }

    /// Checks a piece and its siblings against the first known node above it, or else against the
    /// builder's signature in its `origin`. It is `None` if the piece is not shown to be the builder's.
    pub fn verify(
        &mut self,
        env: &mut Env,
        terms: &Terms,
        (strand, lane): (u16, u16),
        proven: &[u8],
        origin: Option<&Origin>,
    ) -> Option<()> {
        if usize::from(strand) >= self.strand_count() {
            return None;
        }
        let (piece, path) = proven.split_at_checked(PIECE_BYTES_MAX)?;
        env.work.add(Op::CheckProof, 1);
        let mut hash = self.layout.leaf(strand, piece)?;
        let mut node = self.layout.lanes() + usize::from(lane);
        let (tree, mut learnt) = (self.trees.get(&strand), Vec::with_capacity(16));
        let mut siblings = path.as_chunks().0.iter();
        while node > 1 && tree.is_none_or(|tree| tree[node].is_none()) {
            let sibling: &ShortHash = siblings.next()?;
            learnt.extend([(node, hash), (node ^ 1, *sibling)]);
            (hash, node) = (ShortTree::climb(hash, node, sibling), node / 2);
        }
        match tree {
            Some(tree) => (tree[node] == Some(hash)).then_some(())?,
            None => self.verify_root(env, terms, (strand, &hash), &origin?.proof)?,
        }
        let new_tree = || vec![None; 2 * self.layout.lanes()].into();
        let tree = self.trees.entry(strand).or_insert_with(new_tree);
        learnt.into_iter().chain([(node, hash)]).for_each(|(node, hash)| tree[node] = Some(hash));
        Some(())
    }

    fn verify_root(
        &mut self,
        env: &mut Env,
        terms: &Terms,
        (strand, root): (u16, &ShortHash),
        proof: &StrandProof,
    ) -> Option<()> {
        let (batch, root) = (strand / BATCH_STRANDS as u16, proof.batch_root(strand, root));
        if !self.batches.contains_key(&batch) {
            env.work.add(Op::Verify, 1);
            let rows = self.layout.used_rows() as u16;
            let digest = StrandProof::digest(&terms.context, rows, batch, &root);
            let is_signed = env.keys().verify(&terms.info.builder.key, &digest, &proof.signature);
            env.work.wasted_checks += u64::from(!is_signed);
            is_signed.then_some(())?;
        }
        (*self.batches.entry(batch).or_insert(root) == root).then_some(())
    }
}
