// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Malformed, WrongRoot} from "./Errors.sol";
import {Tree} from "./Tree.sol";

/// @title The proof of a payload, and the opening of 32 bytes of it.
/// @dev A proof is a listing, its index and its siblings. A listing is the slot (8 bytes), the header's ID (32),
/// the offset (4), the length (4), the digest (32) and the root of the chunks (32).
library Payloads {
    uint256 private constant LISTING_BYTES = 112;
    uint256 private constant FIRST_SIBLING = LISTING_BYTES + 2;
    uint256 private constant DEPTH_MAX = 16;
    uint256 private constant CHUNK_BYTES = 128;

    /// Whether `proof` has a proof's form, which all other functions here assume. It never reverts.
    function isWellFormed(bytes calldata proof) internal pure returns (bool) {
        if (proof.length < FIRST_SIBLING || (proof.length - FIRST_SIBLING) % 32 != 0) return false;
        uint256 depth = (proof.length - FIRST_SIBLING) / 32;
        return depth <= DEPTH_MAX && index(proof) >> depth == 0;
    }

    function slot(bytes calldata proof) internal pure returns (uint64) {
        return uint64(bytes8(proof));
    }

    function payloadBytes(bytes calldata proof) internal pure returns (uint256) {
        return uint32(bytes4(proof[44:48]));
    }

    function digest(bytes calldata proof) internal pure returns (bytes32) {
        return bytes32(proof[48:80]);
    }

    /// Whether `proof` leads to `root`.
    function leadsTo(bytes calldata proof, bytes32 root) internal pure returns (bool) {
        uint256[] memory leaf = new uint256[](2);
        (leaf[0], leaf[1]) = (index(proof), Tree.leaf(Tree.LISTING, proof[:LISTING_BYTES]));
        bytes calldata siblings = proof[FIRST_SIBLING:];
        return Tree.proves(root, 1 << (siblings.length / 32), leaf, siblings);
    }

    /// Up to 32 bytes of the payload at `offset`. `opening` is the chunks that have them, and their siblings.
    function read(bytes calldata proof, uint256 offset, bytes calldata opening) internal pure returns (bytes calldata) {
        uint256 length = payloadBytes(proof);
        if (offset >= length) {
            require(opening.length == 0, Malformed());
            return opening;
        }
        uint256 end = min(offset + 32, length);
        uint256 start = offset - (offset % CHUNK_BYTES);
        uint256 shown = min(chunks(end) * CHUNK_BYTES, length) - start;
        require(opening.length >= shown && (opening.length - shown) % 32 == 0, Malformed());

        uint256[] memory leaves = new uint256[](2 * chunks(shown));
        for (uint256 i = 0; 2 * i < leaves.length; ++i) {
            bytes calldata chunk = opening[i * CHUNK_BYTES:min((i + 1) * CHUNK_BYTES, shown)];
            (leaves[2 * i], leaves[2 * i + 1]) = (start / CHUNK_BYTES + i, Tree.leaf(Tree.CHUNK, chunk));
        }
        require(Tree.proves(bytes32(proof[80:]), chunks(length), leaves, opening[shown:]), WrongRoot());
        return opening[offset - start:end - start];
    }

    function index(bytes calldata proof) private pure returns (uint256) {
        return uint16(bytes2(proof[LISTING_BYTES:]));
    }

    function chunks(uint256 length) private pure returns (uint256) {
        return (length + CHUNK_BYTES - 1) / CHUNK_BYTES;
    }

    function min(uint256 one, uint256 other) private pure returns (uint256) {
        return one < other ? one : other;
    }
}
