//! Merkle trees over a power of two of leaves, with hashes of `N` bytes.
//!
//! A parent is the hash of its two children, padded to one 64-byte block. A path lists siblings
//! from the bottom up. Its length must be fixed by the verifier, and then it binds the leaf's
//! index.

use std::ops::Range;

use crate::hash::{Domain, Hash, ShortHash, shorten};

/// All the nodes: the root is at 1, and the children of node `i` are at `2i` and `2i + 1`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Tree<const N: usize>(Vec<[u8; N]>);

pub(crate) type LineTree = Tree<{ size_of::<Hash>() }>;

impl<const N: usize> Tree<N> {
    const DOMAIN: Domain =
        if N == size_of::<Hash>() { Domain::LINE_NODE } else { Domain::SHORT_NODE };

    pub fn new(leaves: &[[u8; N]]) -> Self {
        let mut leaves = leaves.to_vec();
        leaves.resize(leaves.len().next_power_of_two(), [0; N]);
        let mut nodes = vec![[0; N]; leaves.len()];
        nodes.extend_from_slice(&leaves);
        for width in (0..leaves.len().ilog2()).rev().map(|level| 1 << level) {
            let children = nodes[2 * width..4 * width].as_chunks().0;
            let blocks: Vec<_> = children.iter().map(|[a, b]| Self::block(a, b)).collect();
            let parents = Self::DOMAIN.hash_chunks::<64>(blocks.as_flattened());
            for (node, parent) in nodes[width..].iter_mut().zip(parents) {
                *node = shorten(parent);
            }
        }
        Self(nodes)
    }

    pub fn root(&self) -> [u8; N] {
        self.0[1]
    }

    /// Appends the path of the node that covers `count` leaves from `first` on.
    pub fn append_path(&self, first: usize, count: usize, output: &mut Vec<u8>) {
        let mut node = (self.0.len() / 2 + first) / count;
        while node > 1 {
            output.extend_from_slice(&self.0[node ^ 1]);
            node /= 2;
        }
    }

    /// The root that `path` leads to from the node with this index in its level.
    pub fn climb(mut node: [u8; N], mut index: usize, path: &[u8]) -> [u8; N] {
        for sibling in path.as_chunks().0 {
            let is_left = index.is_multiple_of(2);
            node =
                if is_left { Self::parent(&node, sibling) } else { Self::parent(sibling, &node) };
            index /= 2;
        }
        node
    }

    /// Appends what [`Self::climb_from`] needs for these leaves: level by level from the bottom,
    /// the sibling on their left if it is needed, and then the one on their right.
    pub fn append_siblings(&self, leaves: Range<usize>, output: &mut Vec<[u8; N]>) {
        let (mut first, mut end) = (self.0.len() / 2 + leaves.start, self.0.len() / 2 + leaves.end);
        while first > 1 {
            output.extend((first % 2 == 1).then(|| self.0[first - 1]));
            output.extend((end % 2 == 1).then(|| self.0[end]));
            (first, end) = (first / 2, end.div_ceil(2));
        }
    }

    /// The root of a tree of `width` leaves, given those from `first` on. It takes as many
    /// `siblings` as it needs, and gives `None` if there are too few.
    pub fn climb_from(
        mut nodes: Vec<[u8; N]>,
        mut first: usize,
        width: usize,
        siblings: &mut std::slice::Iter<[u8; N]>,
    ) -> Option<[u8; N]> {
        assert!(!nodes.is_empty() && first + nodes.len() <= width);
        for _ in 0..width.ilog2() {
            if first % 2 == 1 {
                nodes.insert(0, *siblings.next()?);
            }
            if nodes.len() % 2 == 1 {
                nodes.push(*siblings.next()?);
            }
            nodes =
                nodes.as_chunks().0.iter().map(|[left, right]| Self::parent(left, right)).collect();
            first /= 2;
        }
        Some(nodes[0])
    }

    pub fn parent(left: &[u8; N], right: &[u8; N]) -> [u8; N] {
        shorten(Self::DOMAIN.hash(&Self::block(left, right)))
    }

    fn block(left: &[u8; N], right: &[u8; N]) -> [u8; 64] {
        let mut block = [0; 64];
        block[..N].copy_from_slice(left);
        block[N..2 * N].copy_from_slice(right);
        block
    }
}

impl LineTree {
    /// The parent of each two `nodes`.
    pub fn parents(nodes: &[Hash]) -> Vec<Hash> {
        Self::DOMAIN.hash_chunks::<64>(nodes.as_flattened())
    }

    /// The root of the tree over two or more `leaves`, without its other nodes.
    pub fn root_of(leaves: &[Hash]) -> Hash {
        (1..leaves.len().ilog2()).fold(Self::parents(leaves), |nodes, _| Self::parents(&nodes))[0]
    }
}

/// A Merkle tree of [`ShortHash`]es.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShortTree(Tree<{ size_of::<ShortHash>() }>);

impl ShortTree {
    /// The tree over these leaves.
    ///
    /// # Panics
    /// If their number is not a power of two.
    pub fn new(leaves: &[ShortHash]) -> Self {
        Self(Tree::new(leaves))
    }

    /// The root, which in a tree of one leaf is that leaf.
    pub fn root(&self) -> ShortHash {
        self.0.root()
    }

    /// The siblings from a leaf up to the root.
    ///
    /// # Panics
    /// If there is no such leaf.
    pub fn path(&self, index: usize) -> Vec<u8> {
        let mut path = Vec::new();
        self.0.append_path(index, 1, &mut path);
        path
    }

    /// The root that `path` leads to. The caller checks the path's length, and that `index` is
    /// within the tree: its higher bits are ignored.
    pub fn climb(leaf: ShortHash, index: usize, path: &[u8]) -> ShortHash {
        Tree::climb(leaf, index, path)
    }

    /// The size of a path in a tree of this many leaves.
    pub const fn path_bytes(leaves: usize) -> usize {
        leaves.next_power_of_two().ilog2() as usize * size_of::<ShortHash>()
    }

    /// `item`, then the path of its leaf.
    pub(crate) fn prove(&self, index: usize, item: &[u8]) -> Vec<u8> {
        let mut proven = Vec::with_capacity(item.len() + Self::path_bytes(self.0.0.len() / 2));
        proven.extend_from_slice(item);
        self.0.append_path(index, 1, &mut proven);
        proven
    }
}
