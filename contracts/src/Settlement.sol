// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Expired, Malformed, NotSuccessor, OutOfTerm, Taken, UnknownTerm, WrongRoot} from "./Errors.sol";
import {Payloads} from "./Payloads.sol";
import {Term, Terms} from "./Terms.sol";

/// @title Checks that Larkspur published a payload.
/// @notice It follows Larkspur's signers from term to term, and keeps the root that they sign for a slot. Anybody
/// can relay those, in any order: a term's roots are taken until it expires, however many handovers have followed.
/// It has no owner, and cannot be upgraded. spec/settlement.md has the formats.
contract Settlement {
    /// A slot's root, and the hash of the block before the one in which it was taken. It never changes.
    struct Receipt {
        bytes32 root;
        bytes32 anchor;
    }

    bytes1 private constant ROOT = 0x00;
    bytes1 private constant HANDOVER = 0x01;
    /// A slot of 8 bytes, a header's ID and a root.
    uint256 private constant ROOT_BYTES = 72;
    /// A Nitro certificate is this prefix, an anchor and the proof of a payload.
    bytes3 private constant NITRO_PREFIX = 0x014c01;
    uint256 private constant NITRO_HEAD_BYTES = 35;

    uint64 private immutable FIRST_NUMBER;
    Term private newest;
    /// The first slot of a term's successor, which is never zero. It is zero if the term has not handed over here.
    mapping(bytes32 id => uint64 slot) private endOf;
    /// @notice The receipt of a slot. Its anchor is zero if its root has not been taken.
    mapping(uint64 slot => Receipt) public receipt;

    event TermBegun(uint64 indexed number, bytes32 id, uint64 firstSlot, uint64 expiry);
    event RootTaken(uint64 indexed slot, bytes32 header, bytes32 root);

    /// @param firstTerm The term to trust. Users must check its ID against the Larkspur chain.
    constructor(bytes memory firstTerm) {
        Term memory term = Terms.summarise(firstTerm);
        FIRST_NUMBER = term.number;
        begin(term);
    }

    /// @notice Takes the certificate of a slot's root, or of a handover to the next term.
    function submit(bytes calldata certificate) external {
        (bytes calldata encodedTerm, bytes calldata subject, bytes calldata end) = split(certificate);
        Term memory term = Terms.summarise(encodedTerm);
        bool isNewest = term.id == newest.id;
        require(isNewest || endOf[term.id] != 0, UnknownTerm());
        require(block.timestamp < term.expiry, Expired());

        if (subject[0] == ROOT) {
            uint64 slot = uint64(bytes8(subject[1:]));
            require(slot >= term.firstSlot && (isNewest || slot < endOf[term.id]), OutOfTerm());
            require(receipt[slot].anchor == 0, Taken());
            receipt[slot] = Receipt(bytes32(subject[41:]), blockhash(block.number - 1));
            emit RootTaken(slot, bytes32(subject[9:]), bytes32(subject[41:]));
        } else {
            Term memory next = Terms.summarise(subject[1:]);
            bool isSameChain = bytes32(subject[1:]) == bytes32(encodedTerm);
            require(isSameChain && next.number > term.number && next.firstSlot > term.firstSlot, NotSuccessor());
            require(isNewest, Taken());
            endOf[term.id] = next.firstSlot;
            begin(next);
        }
        // This is last because it costs most, so a relayer that has lost a race pays little. A revert undoes the above.
        Terms.requireQuorum(encodedTerm, keccak256(bytes.concat("larkspur statement v1", term.id, subject)), end);
    }

    /// @notice The last term that has been handed over to, and the number of the term that this contract began with.
    function newestTerm()
        external
        view
        returns (bytes32 id, uint64 number, uint64 firstSlot, uint64 expiry, uint64 firstNumber)
    {
        return (newest.id, newest.number, newest.firstSlot, newest.expiry, FIRST_NUMBER);
    }

    /// @notice Whether `proof` shows that the payload with the Keccak-256 `digest` was published. If so, its first
    /// 80 bytes are those of the payload's generic commitment after 0x014c00, and begin with the slot.
    function verifyPayload(bytes32 digest, bytes calldata proof) public view returns (bool) {
        return isProven(proof) && Payloads.digest(proof) == digest;
    }

    /// @notice The 32 bytes at `offset` of that payload, or as many as are left. It reverts unless they are proven.
    function readPayload(
        bytes32 digest,
        uint256 offset,
        bytes calldata proof,
        bytes calldata opening
    ) external view returns (bytes memory) {
        require(verifyPayload(digest, proof), WrongRoot());
        return Payloads.read(proof, offset, opening);
    }

    /// @notice For Nitro's disputes: whether the certificate in `proof` is valid. It never reverts.
    /// @dev The prover chooses the bytes after the certificate, and the gas. So this reads none of those, and calls
    /// nothing whose lack of gas could look like "false".
    function validateCertificate(bytes calldata proof) external view returns (bool) {
        uint256 end = certificateEnd(proof);
        return end <= proof.length && isCertified(proof[8:end]);
    }

    /// @notice For Nitro's disputes: up to 32 bytes at `offset` of the batch whose certificate has the hash `certHash`.
    function validateReadPreimage(
        bytes32 certHash,
        uint256 offset,
        bytes calldata proof
    ) external view returns (bytes memory) {
        uint256 end = certificateEnd(proof);
        require(end <= proof.length, Malformed());
        bytes calldata certificate = proof[8:end];
        require(keccak256(certificate) == certHash && isCertified(certificate), WrongRoot());
        return Payloads.read(certificate[NITRO_HEAD_BYTES:], offset, proof[end:]);
    }

    function begin(Term memory term) private {
        newest = term;
        emit TermBegun(term.number, term.id, term.firstSlot, term.expiry);
    }

    /// No hash is zero, so nothing is proven in a slot that has no root or no payloads.
    function isProven(bytes calldata proof) private view returns (bool) {
        return Payloads.isWellFormed(proof) && Payloads.leadsTo(proof, receipt[Payloads.slot(proof)].root);
    }

    /// Nobody knows the anchor before the relay, so a certificate that was invalid when it was posted stays so.
    function isCertified(bytes calldata certificate) private view returns (bool) {
        if (certificate.length < NITRO_HEAD_BYTES || bytes3(certificate) != NITRO_PREFIX) return false;
        bytes calldata proof = certificate[NITRO_HEAD_BYTES:];
        // Nitro's replay would end such a batch with a read of no bytes, which its prover refuses.
        if (!isProven(proof) || Payloads.payloadBytes(proof) % 32 == 0) return false;
        return bytes32(certificate[3:]) == receipt[Payloads.slot(proof)].anchor;
    }

    /// Where the certificate ends in what Nitro's prover gives, which is past the end if that is too short.
    function certificateEnd(bytes calldata proof) private pure returns (uint256) {
        return 8 + uint256(uint64(bytes8(proof)));
    }

    function split(
        bytes calldata certificate
    ) private pure returns (bytes calldata term, bytes calldata subject, bytes calldata end) {
        require(certificate.length > Terms.BYTES && certificate[Terms.BYTES] <= HANDOVER, Malformed());
        uint256 cut = Terms.BYTES + 1 + (certificate[Terms.BYTES] == ROOT ? ROOT_BYTES : Terms.BYTES);
        require(certificate.length >= cut, Malformed());
        // A malformed end is refused before anything else is.
        Terms.split(certificate[cut:]);
        return (certificate[:Terms.BYTES], certificate[Terms.BYTES:cut], certificate[cut:]);
    }
}
