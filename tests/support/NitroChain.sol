// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

// Stand-ins for a Nitro chain's contracts. Each has only the getters that its namesake has in
// OffchainLabs/nitro-contracts at efa8ce39, and functions with which a test changes the chain.

contract OneStepProverHostIo {
    address public customDAValidator;

    constructor(address validator) {
        customDAValidator = validator;
    }
}

contract OneStepProofEntry {
    OneStepProverHostIo public proverHostIo;

    constructor(address validator) {
        proverHostIo = new OneStepProverHostIo(validator);
    }
}

contract EdgeChallengeManager {
    OneStepProofEntry public oneStepProofEntry;

    constructor(address validator) {
        oneStepProofEntry = new OneStepProofEntry(validator);
    }
}

contract Rollup {
    address public owner = tx.origin;
    EdgeChallengeManager public challengeManager = new EdgeChallengeManager(address(0));

    function name(address validator) external {
        challengeManager = new EdgeChallengeManager(validator);
    }
}

contract Bridge {
    Rollup public rollup = new Rollup();
    bytes32[] public sequencerInboxAccs;
    bytes32[] public delayedInboxAccs;

    event Posted(uint256 indexed batch, bytes message) anonymous;

    function sequencerMessageCount() external view returns (uint256) {
        return sequencerInboxAccs.length;
    }

    /// Gives the chain a new prover, which asks `validator`.
    function name(address validator) external {
        rollup.name(validator);
    }

    /// Posts a batch that reads every delayed message. Its report of costs is the next of those.
    function post(bytes calldata certificate) external {
        (uint64 time, uint64 height) = (uint64(block.timestamp), uint64(block.number));
        (uint256 batch, uint64 delayed) = (sequencerInboxAccs.length, uint64(delayedInboxAccs.length));
        bytes memory message = abi.encodePacked(time - 86400, time + 768, uint64(0), height + 64, delayed, certificate);
        bytes32[3] memory link;
        if (batch > 0) link[0] = sequencerInboxAccs[batch - 1];
        link[1] = keccak256(message);
        if (delayed > 0) link[2] = delayedInboxAccs[delayed - 1];
        sequencerInboxAccs.push(keccak256(abi.encode(link)));
        delayedInboxAccs.push(keccak256(abi.encode(link[2], batch)));
        emit Posted(batch, message);
    }
}
