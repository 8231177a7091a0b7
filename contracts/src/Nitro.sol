// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// The public getters that are used of an Arbitrum Nitro chain's contracts. Each comment names the contract that has
/// them in OffchainLabs/nitro-contracts at efa8ce39.
interface INitro {
    // Bridge
    function sequencerMessageCount() external view returns (uint256);
    function sequencerInboxAccs(uint256 batch) external view returns (bytes32);
    function delayedInboxAccs(uint256 index) external view returns (bytes32);
    function rollup() external view returns (INitro);

    // RollupUserLogic
    function owner() external view returns (address);
    function challengeManager() external view returns (INitro);

    // EdgeChallengeManager
    function oneStepProofEntry() external view returns (INitro);

    // OneStepProofEntry
    function proverHostIo() external view returns (INitro);

    // OneStepProverHostIo
    function customDAValidator() external view returns (address);
}

/// @title What a Nitro chain's bridge shows.
library Bridge {
    /// A sequencer message begins with five numbers of 8 bytes. The last counts the delayed messages read so far.
    uint256 internal constant HEAD_BYTES = 40;

    /// The contract that the chain's disputes ask about certificates, or zero.
    function validator(INitro bridge) internal view returns (address) {
        return bridge.rollup().challengeManager().oneStepProofEntry().proverHostIo().customDAValidator();
    }

    /// Whether `message` is that of the batch with this number.
    function has(INitro bridge, uint256 batch, bytes calldata message) internal view returns (bool) {
        if (batch >= bridge.sequencerMessageCount()) return false;
        uint256 delayedCount = uint64(bytes8(message[32:HEAD_BYTES]));
        bytes memory link = bytes.concat(
            batch == 0 ? bytes32(0) : bridge.sequencerInboxAccs(batch - 1),
            keccak256(message),
            delayedCount == 0 ? bytes32(0) : bridge.delayedInboxAccs(delayedCount - 1)
        );
        return keccak256(link) == bridge.sequencerInboxAccs(batch);
    }
}
