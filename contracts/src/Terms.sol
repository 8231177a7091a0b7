// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Bls} from "./Bls.sol";
import {Malformed, NoQuorum, WrongRoot} from "./Errors.sol";
import {Tree} from "./Tree.sol";

/// What the contract keeps of a term. A certificate brings the rest, which `id` covers.
struct Term {
    bytes32 id;
    uint64 number;
    uint64 firstSlot;
    uint64 expiry;
}

/// @title The fields of an encoded term, and the check that a quorum of its signers has signed.
library Terms {
    uint256 internal constant BYTES = 202;
    uint256 private constant SIGNATURE_BYTES = 192;
    /// An index of 2 bytes, a weight of 8 and a key of 96.
    uint256 private constant ABSENTEE_BYTES = 106;

    function summarise(bytes memory term) internal pure returns (Term memory) {
        require(term.length == BYTES, Malformed());
        (, uint256 word) = abi.decode(term, (bytes32, uint256));
        bytes32 id = keccak256(bytes.concat("larkspur term v1", term));
        return Term(id, uint64(word >> 192), uint64(word >> 128), uint64(word >> 64));
    }

    /// Splits the end of a certificate, which is what follows its subject.
    function split(
        bytes calldata end
    ) internal pure returns (bytes calldata signature, bytes calldata absentees, bytes calldata siblings) {
        uint256 first = SIGNATURE_BYTES + 2;
        require(end.length >= first, Malformed());
        uint256 last = first + ABSENTEE_BYTES * uint16(bytes2(end[SIGNATURE_BYTES:first]));
        require(end.length >= last && (end.length - last) % 32 == 0, Malformed());
        return (end[:SIGNATURE_BYTES], end[first:last], end[last:]);
    }

    /// Reverts unless the `end` of a certificate shows that over five sixths of `term` signed `message`.
    function requireQuorum(bytes calldata term, bytes32 message, bytes calldata end) internal view {
        (bytes calldata signature, bytes calldata absentees, bytes calldata siblings) = split(end);
        requireMembers(term, absentees, siblings);

        uint256 weight = uint64(bytes8(term[66:74]));
        bytes memory negatedKey = Bls.negate(term[106:]);
        for (; absentees.length > 0; absentees = absentees[ABSENTEE_BYTES:]) {
            weight -= uint64(bytes8(absentees[2:10]));
            negatedKey = Bls.add(negatedKey, absentees[10:ABSENTEE_BYTES]);
        }
        uint256 totalWeight = uint64(bytes8(term[58:66]));
        require(6 * weight > 5 * totalWeight, NoQuorum());
        Bls.verify(negatedKey, message, signature);
    }

    /// Were an absentee named twice, or from outside the tree, a forger could steer the key.
    function requireMembers(bytes calldata term, bytes calldata absentees, bytes calldata siblings) private pure {
        (uint256 count, bytes32 signersRoot) = (uint16(bytes2(term[56:58])), bytes32(term[74:106]));
        Tree.Node[] memory leaves = new Tree.Node[](absentees.length / ABSENTEE_BYTES);
        for (uint256 i = 0; i < leaves.length; ++i) {
            uint256 index = uint16(bytes2(absentees));
            require(index < count && (i == 0 || leaves[i - 1].index < index), Malformed());
            leaves[i] = Tree.Node(index, Tree.leaf(Tree.SIGNER, absentees[:ABSENTEE_BYTES]));
            absentees = absentees[ABSENTEE_BYTES:];
        }
        require(Tree.proves(signersRoot, count, leaves, siblings), WrongRoot());
    }
}
