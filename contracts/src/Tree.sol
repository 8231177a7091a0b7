// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// @title The Keccak tree over signers, over listings and over a payload's chunks.
/// @dev The first byte that is hashed says what a node is, so none can pass for another kind.
library Tree {
    bytes1 internal constant SIGNER = 0x01;
    bytes1 internal constant LISTING = 0x02;
    bytes1 internal constant CHUNK = 0x03;

    struct Node {
        uint256 index;
        bytes32 hash;
    }

    function leaf(bytes1 kind, bytes calldata content) internal pure returns (bytes32 hash) {
        assembly ("memory-safe") {
            let free := mload(0x40)
            mstore(free, kind)
            calldatacopy(add(free, 1), content.offset, content.length)
            hash := keccak256(free, add(content.length, 1))
        }
    }

    /// The parent of the node `own`, which is at `index` in its level, and its sibling `other`.
    function parent(uint256 index, bytes32 own, bytes32 other) internal pure returns (bytes32 hash) {
        if (index & 1 == 1) (own, other) = (other, own);
        assembly ("memory-safe") {
            let free := mload(0x40)
            mstore8(free, 0)
            mstore(add(free, 1), own)
            mstore(add(free, 33), other)
            hash := keccak256(free, 65)
        }
    }

    /// Whether `nodes` are leaves of the tree with this `root` and `count` leaves, by exactly these `siblings`.
    /// @dev The indexes must be strictly ascending, and below `count`. The nodes are overwritten.
    function proves(
        bytes32 root,
        uint256 count,
        Node[] memory nodes,
        bytes calldata siblings
    ) internal pure returns (bool) {
        // Every number here is bounded by the length of the calldata, or by `count`.
        unchecked {
            uint256 known = nodes.length;
            uint256 used = 0;
            for (; count > 1; count = (count + 1) / 2) {
                uint256 above = 0;
                for (uint256 i = 0; i < known; ++i) {
                    Node memory node = nodes[i];
                    bytes32 other;
                    if (i + 1 < known && nodes[i + 1].index == node.index ^ 1) {
                        other = nodes[++i].hash;
                    } else {
                        // A read past the end of `siblings` is refused below.
                        assembly ("memory-safe") {
                            other := calldataload(add(siblings.offset, used))
                        }
                        used += 32;
                    }
                    node.hash = parent(node.index, node.hash, other);
                    node.index /= 2;
                    nodes[above++] = node;
                }
                known = above;
            }
            return used == siblings.length && (known == 0 || nodes[0].hash == root);
        }
    }
}
