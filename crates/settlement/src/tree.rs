//! The Merkle tree over signers, over listings and over a payload's chunks.
//!
//! A level with an odd number of nodes is filled with a node of zeros. One list of siblings proves
//! any set of leaves, and leaves out the nodes that follow from them.
//!
//! Invariant: the first byte that is hashed says what a node is, so none can pass for another kind.

use larkspur_rollup::bundle::Digest;

/// A Keccak-256 hash.
pub type Hash = [u8; 32];

/// The Keccak-256 of `parts`, end to end.
pub fn keccak(parts: &[&[u8]]) -> Hash {
    Digest::of(&parts.concat()).0
}

/// What a node of a tree stands for.
#[derive(Clone, Copy)]
pub(crate) enum Node {
    Inner = 0,
    Signer = 1,
    Listing = 2,
    Chunk = 3,
}

impl Node {
    pub fn hash(self, content: &[u8]) -> Hash {
        keccak(&[&[self as u8], content])
    }
}

fn parent(left: Hash, right: Hash) -> Hash {
    Node::Inner.hash([left, right].as_flattened())
}

fn level_above(level: &[Hash]) -> Vec<Hash> {
    level.chunks(2).map(|pair| parent(pair[0], pair.get(1).copied().unwrap_or_default())).collect()
}

/// How many levels a tree of `count` leaves has above them.
pub(crate) fn depth(count: usize) -> usize {
    count.next_power_of_two().ilog2() as usize
}

/// The root over the leaves in `level`. It is all zeros if there are none.
pub(crate) fn root(mut level: Vec<Hash>) -> Hash {
    while level.len() > 1 {
        level = level_above(&level);
    }
    level.pop().unwrap_or_default()
}

/// The siblings that prove the leaves at the ascending `indexes`: lowest first, and then from the left.
pub(crate) fn siblings(mut level: Vec<Hash>, mut indexes: Vec<usize>) -> Vec<Hash> {
    let mut siblings = Vec::new();
    while level.len() > 1 {
        let lone = indexes.chunk_by(|left, right| left ^ 1 == *right).filter(|run| run.len() == 1);
        siblings.extend(lone.map(|run| level.get(run[0] ^ 1).copied().unwrap_or_default()));
        indexes.iter_mut().for_each(|index| *index /= 2);
        indexes.dedup();
        level = level_above(&level);
    }
    siblings
}

/// The root to which `nodes` lead, unless there are too few or too many `siblings`. The indexes of
/// the nodes must be strictly ascending, and below `2^depth`.
pub(crate) fn fold(mut nodes: Vec<(usize, Hash)>, depth: usize, siblings: &[Hash]) -> Option<Hash> {
    let mut siblings = siblings.iter().copied();
    for _ in 0..depth {
        let above = |run: &[(usize, Hash)]| {
            let (index, own) = run[0];
            let other = run.get(1).map(|(_, right)| *right).or_else(|| siblings.next())?;
            Some((index / 2, if index % 2 == 0 { parent(own, other) } else { parent(other, own) }))
        };
        let pairs = nodes.chunk_by(|(left, _), (right, _)| left ^ 1 == *right);
        nodes = pairs.map(above).collect::<Option<_>>()?;
    }
    match (&nodes[..], siblings.next()) {
        (&[(0, root)], None) => Some(root),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_leaves_fold_to_the_root(chosen in prop::collection::vec(any::<bool>(), 1..70)) {
            let leaves = Vec::from_iter((0..chosen.len()).map(|at| Node::Chunk.hash(&[at as u8])));
            let indexes = Vec::from_iter((0..chosen.len()).filter(|&at| chosen[at]));
            let nodes = Vec::from_iter(indexes.iter().map(|&at| (at, leaves[at])));
            let expected = (!nodes.is_empty()).then(|| root(leaves.clone()));
            let (depth, mut siblings) = (depth(leaves.len()), siblings(leaves, indexes));
            prop_assert_eq!(fold(nodes.clone(), depth, &siblings), expected);
            siblings.push([0; 32]);
            prop_assert_eq!(fold(nodes, depth, &siblings), None);
        }
    }
}
