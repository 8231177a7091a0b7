//! The manifest in coded pages, each of which fits a packet and can be checked by itself.
//!
//! Any [`pages_needed`] different pages rebuild the manifest, so it spreads without anybody
//! keeping track of who has which.

use crate::code;
use crate::commitment::{Commitment, Context, manifest_bytes};
use crate::error::{Error, Result, expect_length};
use crate::geometry::Side;
use crate::hash::{Domain, ShortHash, shorten};
use crate::memo;
use crate::tree::ShortTree;

/// The size of a page without its path.
pub const PAGE_SHARD_BYTES: usize = 1024;

/// The number of different pages that rebuild a manifest.
pub fn pages_needed(side: Side) -> usize {
    manifest_bytes(side).div_ceil(PAGE_SHARD_BYTES)
}

/// The number of pages: a power of two, and enough when only a third reach honest nodes.
pub fn page_count(side: Side) -> usize {
    (pages_needed(side) * 9).div_ceil(2).next_power_of_two().max(64)
}

/// The size of a page with its path.
pub fn proven_page_bytes(side: Side) -> usize {
    PAGE_SHARD_BYTES + ShortTree::path_bytes(page_count(side))
}

/// All the pages of a manifest, with their tree.
#[derive(Clone, Debug)]
pub struct Pages {
    shards: Vec<u8>,
    tree: ShortTree,
}

impl Pages {
    pub(crate) fn cut(context: &Context, manifest: &[u8]) -> Self {
        let side = context.side;
        let shards =
            code::encode(pages_needed(side), PAGE_SHARD_BYTES, manifest, 0..page_count(side));
        let hashes = context.bind(Domain::PAGE).hash_chunks::<PAGE_SHARD_BYTES>(&shards);
        let leaves: Vec<ShortHash> = hashes.into_iter().map(shorten).collect();
        Self { shards, tree: ShortTree::new(&leaves) }
    }

    pub(crate) fn root(&self) -> ShortHash {
        self.tree.root()
    }

    /// A page's shard, then its path. Empty if there is no such page.
    pub fn page(&self, index: u16) -> Vec<u8> {
        let index = usize::from(index);
        let shard = self.shards.chunks_exact(PAGE_SHARD_BYTES).nth(index);
        shard.map_or_else(Vec::new, |shard| self.tree.prove(index, shard))
    }
}

/// Whether `proven` is the page with this index under `commitment`.
pub fn verify_page(context: &Context, commitment: &Commitment, index: u16, proven: &[u8]) -> bool {
    check_page(context, commitment, index, proven).is_ok()
}

/// [`verify_page`], with the reason for a refusal.
pub fn check_page(
    context: &Context,
    commitment: &Commitment,
    index: u16,
    proven: &[u8],
) -> Result<()> {
    let index = usize::from(index);
    if index >= page_count(context.side) {
        return Err(Error::OutOfRange);
    }
    expect_length(proven, proven_page_bytes(context.side))?;
    let (shard, path) = proven.split_at(PAGE_SHARD_BYTES);
    let domain = context.bind(Domain::PAGE);
    let climb = || ShortTree::climb(shorten(domain.hash(shard)), index, path);
    let root = memo::recall(&[b"page", domain.key(), &index.to_le_bytes(), proven], climb);
    (root == commitment.pages_root).then_some(()).ok_or(Error::WrongRoot)
}
