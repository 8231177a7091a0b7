// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// @title The Keccak tree over signers, over listings and over a payload's chunks.
/// @dev The first byte that is hashed says what a node is, so none can pass for another kind.
library Tree {
    bytes1 internal constant SIGNER = 0x01;
    bytes1 internal constant LISTING = 0x02;
    bytes1 internal constant CHUNK = 0x03;

    function leaf(bytes1 kind, bytes calldata content) internal pure returns (uint256 hash) {
        assembly ("memory-safe") {
            let free := mload(0x40)
            mstore(free, kind)
            calldatacopy(add(free, 1), content.offset, content.length)
            hash := keccak256(free, add(content.length, 1))
        }
    }

    /// Whether `nodes` are leaves of the tree with this `root` and `count` leaves, by exactly these `siblings`.
    /// @dev `nodes` has each leaf's index and then its hash, and is overwritten. The indexes must be strictly
    /// ascending, and below `count`. In plain Solidity the checks of bounds cost more than the hashes.
    function proves(
        bytes32 root,
        uint256 count,
        uint256[] memory nodes,
        bytes calldata siblings
    ) internal pure returns (bool) {
        uint256 used = 0;
        assembly ("memory-safe") {
            // A parent is the hash of 65 bytes here: a zero, the left child and the right.
            let pair := mload(0x40)
            mstore8(pair, 0)
            let first := add(nodes, 32)
            let end := add(first, mul(32, mload(nodes)))
            for {} gt(count, 1) {
                count := shr(1, add(count, 1))
            } {
                // Each level's nodes are written over those of the level below.
                let above := first
                for {
                    let node := first
                } lt(node, end) {
                    above := add(above, 64)
                } {
                    let index := mload(node)
                    let side := mul(32, and(index, 1))
                    mstore(add(add(pair, 1), side), mload(add(node, 32)))
                    node := add(node, 64)
                    switch and(lt(node, end), eq(mload(node), xor(index, 1)))
                    case 0 {
                        // A read past the end of `siblings` is refused below.
                        mstore(sub(add(pair, 33), side), calldataload(add(siblings.offset, used)))
                        used := add(used, 32)
                    }
                    default {
                        mstore(add(pair, 33), mload(add(node, 32)))
                        node := add(node, 64)
                    }
                    mstore(above, shr(1, index))
                    mstore(add(above, 32), keccak256(pair, 65))
                }
                end := above
            }
        }
        return used == siblings.length && (nodes.length == 0 || bytes32(nodes[1]) == root);
    }
}
