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
        uint256 keyedWeight = uint64(bytes8(term[66:74]));
        uint256 weight = keyedWeight - provenWeight(term, absentees, siblings);
        uint256 totalWeight = uint64(bytes8(term[58:66]));
        require(6 * weight > 5 * totalWeight, NoQuorum());

        bytes memory negatedKey = Bls.negate(term[106:]);
        for (uint256 i = 0; i < absentees.length / ABSENTEE_BYTES; ++i) {
            Bls.addTo(negatedKey, absenteeAt(absentees, i)[10:]);
        }
        Bls.verify(negatedKey, message, signature);
    }

    /// The weight of `absentees`. Were one named twice, or from outside the tree, a forger could steer the key.
    function provenWeight(
        bytes calldata term,
        bytes calldata absentees,
        bytes calldata siblings
    ) private pure returns (uint256 weight) {
        (uint256 count, bytes32 signersRoot) = (uint16(bytes2(term[56:58])), bytes32(term[74:106]));
        uint256[] memory leaves = new uint256[](2 * (absentees.length / ABSENTEE_BYTES));
        uint256 lowest = 0;
        // There are under 2^16 absentees, each with a weight under 2^64.
        unchecked {
            for (uint256 i = 0; 2 * i < leaves.length; ++i) {
                bytes calldata absentee = absenteeAt(absentees, i);
                uint256 index = uint16(bytes2(absentee));
                require(lowest <= index && index < count, Malformed());
                lowest = index + 1;
                (leaves[2 * i], leaves[2 * i + 1]) = (index, Tree.leaf(Tree.SIGNER, absentee));
                weight += uint64(bytes8(absentee[2:]));
            }
        }
        require(Tree.proves(signersRoot, count, leaves, siblings), WrongRoot());
    }

    /// The absentee number `i`, which the caller knows to be there.
    function absenteeAt(bytes calldata absentees, uint256 i) private pure returns (bytes calldata absentee) {
        assembly ("memory-safe") {
            absentee.offset := add(absentees.offset, mul(i, ABSENTEE_BYTES))
            absentee.length := ABSENTEE_BYTES
        }
    }
}
