// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Settlement} from "./Settlement.sol";

/// @title Submits a handover only if the roots that it shuts out are in.
/// @notice After a reorganisation, transactions may be mined in another order. A relay sends this code as a
/// creation, so that the check and the handover are one transaction. It leaves no code behind.
contract Handover {
    /// A root that the handover would shut out is not in the contract.
    error RootLacking();

    /// @param slots The slots of those roots, of 8 bytes each.
    constructor(Settlement settlement, bytes memory slots, bytes memory certificate) {
        for (uint256 end = 8; end <= slots.length; end += 8) {
            uint256 word;
            assembly ("memory-safe") {
                word := mload(add(slots, end))
            }
            (, bytes32 anchor) = settlement.receipt(uint64(word));
            require(anchor != 0, RootLacking());
        }
        settlement.submit(certificate);
        assembly ("memory-safe") {
            return(0, 0)
        }
    }
}
