//! The manifest in coded pages, each of which fits a packet and can be checked by itself.
//!
//! Any [`pages_needed`] different pages rebuild the manifest, so it spreads without anybody
//! keeping track of who has which.

use crate::code;
use crate::commitment::{Commitment, Context, manifest_bytes};
use crate::error::{Error, Result, expect_length};
use crate::geometry::{Shape, check_fits};
use crate::hash::{Domain, ShortHash, shorten};
use crate::memo;
use crate::tree::ShortTree;

const SQUARE_PAGE_BYTES: usize = 1024;
/// A tall grid has more pages, whose paths need the room.
const TALL_PAGE_BYTES: usize = 960;

/// The size of a page without its path.
pub const fn page_bytes(shape: Shape) -> usize {
    if shape.is_square() { SQUARE_PAGE_BYTES } else { TALL_PAGE_BYTES }
}

/// The number of different pages that rebuild a manifest.
pub fn pages_needed(shape: Shape) -> usize {
    manifest_bytes(shape).div_ceil(page_bytes(shape))
}

/// The number of pages: a power of two, and enough when only a third reach honest nodes.
pub fn page_count(shape: Shape) -> usize {
    (pages_needed(shape) * 9).div_ceil(2).next_power_of_two().max(64)
}

/// The size of a page with its path.
pub fn proven_page_bytes(shape: Shape) -> usize {
    page_bytes(shape) + ShortTree::path_bytes(page_count(shape))
}

/// All the pages of a manifest, with their tree.
#[derive(Clone, Debug)]
pub struct Pages {
    page_bytes: usize,
    shards: Vec<u8>,
    tree: ShortTree,
}

impl Pages {
    pub(crate) fn cut(context: &Context, shape: Shape, manifest: &[u8]) -> Self {
        let (page_bytes, domain) = (page_bytes(shape), context.bind(Domain::PAGE));
        let shards = code::encode(pages_needed(shape), page_bytes, manifest, 0..page_count(shape));
        let hashes = match page_bytes {
            SQUARE_PAGE_BYTES => domain.hash_chunks::<SQUARE_PAGE_BYTES>(&shards),
            _ => domain.hash_chunks::<TALL_PAGE_BYTES>(&shards),
        };
        let leaves: Vec<ShortHash> = hashes.into_iter().map(shorten).collect();
        Self { page_bytes, shards, tree: ShortTree::new(&leaves) }
    }

    pub(crate) fn root(&self) -> ShortHash {
        self.tree.root()
    }

    /// A page's shard, then its path. Empty if there is no such page.
    pub fn page(&self, index: u16) -> Vec<u8> {
        let index = usize::from(index);
        let shard = self.shards.chunks_exact(self.page_bytes).nth(index);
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
    check_fits(commitment.length as usize, context.capacity)?;
    let (index, shape) = (usize::from(index), commitment.shape(context.side));
    if index >= page_count(shape) {
        return Err(Error::OutOfRange);
    }
    let root = pages_root(context, shape, index as u16, proven)?;
    (root == commitment.pages_root).then_some(()).ok_or(Error::WrongRoot)
}

/// The root that the pages of a grid of this `shape` must have if `proven` is the one with this `index`.
pub fn pages_root(context: &Context, shape: Shape, index: u16, proven: &[u8]) -> Result<ShortHash> {
    let index = usize::from(index);
    expect_length(proven, proven_page_bytes(shape))?;
    let (shard, path) = proven.split_at(page_bytes(shape));
    let domain = context.bind(Domain::PAGE);
    let climb = || ShortTree::climb(shorten(domain.hash(shard)), index, path);
    Ok(memo::recall(&[b"page", domain.key(), &index.to_le_bytes(), shard, path], climb))
}
