// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {WrongRoot} from "./Errors.sol";
import {Bridge, INitro} from "./Nitro.sol";
import {Settlement} from "./Settlement.sol";

/// @title The `customDAValidator` of one Arbitrum Nitro chain, for good.
/// @notice A certificate is valid if any contract in `settlements` says so. Gateways ask here too, so that a chain's
/// nodes and its prover cannot differ.
/// @dev Invariant: a posted certificate is as valid at the end of its block as it ever will be. Receipts never change
/// and the list only grows, so none turns invalid. An added contract is made here, without receipts, so each of its
/// anchors is a hash that nobody knew earlier, and none turns valid.
contract NitroValidator {
    /// No verdict is zero, so that blank memory or storage cannot pass for one.
    enum Verdict {
        None,
        Valid,
        Invalid
    }

    /// A contract that the chain had replaced before this one was made. It judged the batches before `endBatch`.
    struct Earlier {
        Settlement settlement;
        uint64 endBatch;
    }

    /// The contract of EIP-2935, and how many blocks' hashes it keeps.
    address private constant HISTORY = 0x0000F90827F1C53a10cb7A02335B175320002935;
    uint256 private constant HISTORY_BLOCKS = 8191;
    /// The hash of the code of bb811bb2's contract, which calls batches valid that no dispute can prove.
    bytes32 private constant UNPROVABLE = 0x55f0e15fdd835f86723e6998642d6b843d77dfdfc18922b10887709a64f3fff0;

    INitro private immutable BRIDGE;
    /// @notice The contract that the prover named when this one was made, if any, and then each added one.
    Settlement[] public settlements;
    /// @notice In order of `endBatch`. Their batches were confirmed before the prover left them, so no dispute asks them.
    Earlier[] public earlier;

    event SettlementAdded(Settlement indexed settlement);

    /// An earlier contract judges nothing, is still the prover's, or ends no later than the one before or in the future.
    error WrongEarlier();
    /// The prover's contract would for good let a poster stall the chain's nodes, or its disputes.
    error NotAdoptable();
    /// The caller is not the rollup's owner.
    error NotOwner();
    /// This is the validator of another bridge.
    error OtherBridge();
    /// The prover names another contract.
    error NotInUse();
    /// The bridge does not have this message at this batch number.
    error NotPosted();
    /// The call runs at a block that does not descend from the given one.
    error OtherChain();

    /// @dev It adopts the prover's contract, and adds none until the prover names it. So that change alters no verdict.
    constructor(INitro bridge_, Earlier[] memory earlier_) {
        BRIDGE = bridge_;
        address inUse = Bridge.validator(bridge_);
        // An address without code has judged nothing. It is this contract's own if the prover was made to expect it.
        if (inUse.code.length > 0) {
            require(canJudge(inUse) && inUse.codehash != UNPROVABLE, NotAdoptable());
            settlements.push(Settlement(inUse));
        }
        for (uint256 i = 0; i < earlier_.length; ++i) {
            Earlier memory entry = earlier_[i];
            // Of two that end together, nothing shows which one judged the batches.
            bool isInOrder = i == 0 || entry.endBatch > earlier_[i - 1].endBatch;
            bool isReplaced = i + 1 < earlier_.length || address(entry.settlement) != inUse;
            require(canJudge(address(entry.settlement)) && isInOrder && isReplaced, WrongEarlier());
            require(entry.endBatch <= bridge_.sequencerMessageCount(), WrongEarlier());
            earlier.push(entry);
        }
    }

    /// @notice Makes a settlement contract that trusts `firstTerm`. Gateways store all later batches in it.
    /// @dev Its address follows from that term, so it is known beforehand, and no term can be added twice.
    function add(bytes calldata firstTerm) external returns (Settlement settlement) {
        require(msg.sender == owner(), NotOwner());
        requireInUse(BRIDGE);
        settlement = new Settlement{salt: 0}(firstTerm);
        settlements.push(settlement);
        emit SettlementAdded(settlement);
    }

    /// @notice For Nitro's disputes: whether the certificate in `proof` is valid.
    /// @dev The prover chooses the gas. A call that lacks it reverts here too, and never looks like "false".
    function validateCertificate(bytes calldata proof) external view returns (bool) {
        return address(holder(proof)) != address(0);
    }

    /// @notice For Nitro's disputes: up to 32 bytes at `offset` of the batch whose certificate has the hash `certHash`.
    function validateReadPreimage(
        bytes32 certHash,
        uint256 offset,
        bytes calldata proof
    ) external view returns (bytes memory) {
        Settlement settlement = holder(proof);
        require(address(settlement) != address(0), WrongRoot());
        return settlement.validateReadPreimage(certHash, offset, proof);
    }

    /// @notice For gateways: the lasting verdict on a posted batch. It reverts in any state that cannot give that.
    /// @param ancestor A block that this state must descend from, which has the hash `ancestorHash`. That is checked
    /// for as long as Ethereum keeps the hash, since a fork could have the very same message and other receipts.
    function judgeBatch(
        INitro bridge_,
        uint256 batch,
        bytes calldata message,
        uint256 ancestor,
        bytes32 ancestorHash
    ) external view returns (Verdict) {
        requireInUse(bridge_);
        require(descendsFrom(ancestor, ancestorHash), OtherChain());
        require(Bridge.has(BRIDGE, batch, message), NotPosted());
        bytes memory proof = framed(message[Bridge.HEAD_BYTES:]);
        for (uint256 i = 0; i < earlier.length; ++i) {
            if (batch < earlier[i].endBatch) return verdict(earlier[i].settlement.validateCertificate(proof));
        }
        return verdict(address(holder(proof)) != address(0));
    }

    /// @notice For gateways: what a dispute would be told of `certificate` now.
    function judgeCertificate(INitro bridge_, bytes calldata certificate) external view returns (Verdict) {
        requireInUse(bridge_);
        return verdict(address(holder(framed(certificate))) != address(0));
    }

    /// @notice For gateways: the contract in which batches are stored now, or zero if there is none yet.
    function newestSettlement(INitro bridge_) external view returns (Settlement newest) {
        requireInUse(bridge_);
        if (settlements.length > 0) newest = settlements[settlements.length - 1];
    }

    /// @notice The bridge of the chain that it serves.
    function bridge() external view returns (INitro) {
        return BRIDGE;
    }

    /// @notice Who may add a contract. That is the rollup's owner, who could replace the prover anyway.
    function owner() public view returns (address) {
        return BRIDGE.rollup().owner();
    }

    function requireInUse(INitro bridge_) private view {
        require(address(bridge_) == address(BRIDGE), OtherBridge());
        require(Bridge.validator(BRIDGE) == address(this), NotInUse());
    }

    function descendsFrom(uint256 number, bytes32 hash) private view returns (bool) {
        if (number >= block.number) return false;
        if (block.number - number > HISTORY_BLOCKS) return true;
        // solhint-disable-next-line avoid-low-level-calls
        (bool isKnown, bytes memory known) = HISTORY.staticcall(abi.encode(number));
        return isKnown && abi.decode(known, (bytes32)) == hash;
    }

    /// Whether `judge` gives a verdict on the shortest certificate that can be posted.
    function canJudge(address judge) private view returns (bool) {
        bytes memory question = abi.encodeCall(
            Settlement.validateCertificate,
            (abi.encodePacked(uint64(1), true, true))
        );
        // solhint-disable-next-line avoid-low-level-calls
        (bool hasAnswered, bytes memory answer) = judge.staticcall(question);
        return hasAnswered && answer.length == 32;
    }

    /// The newest contract that holds the certificate in `proof` valid, or zero.
    function holder(bytes memory proof) private view returns (Settlement found) {
        for (uint256 i = settlements.length; i > 0; --i) {
            if (settlements[i - 1].validateCertificate(proof)) return settlements[i - 1];
        }
    }

    /// What Nitro's prover would pass for `certificate`: its size, its bytes, and the claim that it is valid.
    function framed(bytes calldata certificate) private pure returns (bytes memory) {
        return abi.encodePacked(uint64(certificate.length), certificate, true);
    }

    function verdict(bool isValid) private pure returns (Verdict) {
        return isValid ? Verdict.Valid : Verdict.Invalid;
    }
}
