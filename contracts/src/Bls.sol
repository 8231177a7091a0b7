// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {WrongSignature} from "./Errors.sol";

/// @title BLS12-381 signatures, on the precompiles of EIP-2537.
/// @dev Calldata has the standard uncompressed points, with 48 bytes to a coordinate. Memory has the
/// precompiles' form, with 64 bytes, and with the two halves of a coordinate of G2 the other way round.
library Bls {
    address private constant MODEXP = address(0x05);
    uint160 private constant G1_ADD = 0x0b;
    address private constant G2_ADD = address(0x0d);
    address private constant PAIRING = address(0x0f);
    address private constant MAP_TO_G2 = address(0x11);

    bytes16 private constant PAD = 0;
    /// The ciphersuite's tag, followed by its length.
    bytes private constant TAG = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_\x2b";
    /// The field's modulus, in two words.
    uint256 private constant MODULUS_HIGH = 0x1a0111ea397fe69a4b1ba7b6434bacd7;
    uint256 private constant MODULUS_LOW = 0x64774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab;
    bytes private constant GENERATOR =
        hex"0000000000000000000000000000000017f1d3a73197d7942695638c4fa9ac0f"
        hex"c3688c4f9774b905a14e3a3f171bac586c55e83ff97a1aeffb3af00adb22c6bb"
        hex"0000000000000000000000000000000008b3f481e3aaa0f1a09e30ed741d8ae4"
        hex"fcf5e095d5d00af600db18cb2c04b3edd03cc744a2888ae40caa232946c5e7e1";

    /// The negative of `key`.
    function negate(bytes calldata key) internal pure returns (bytes memory) {
        uint256 high = uint128(bytes16(key[48:64]));
        uint256 low = uint256(bytes32(key[64:96]));
        unchecked {
            high = MODULUS_HIGH - high - (low > MODULUS_LOW ? 1 : 0);
            return abi.encodePacked(PAD, key[:48], high, MODULUS_LOW - low);
        }
    }

    /// Adds `key` to `point`, in place.
    function addTo(bytes memory point, bytes calldata key) internal view {
        bool succeeded;
        assembly ("memory-safe") {
            let free := mload(0x40)
            mcopy(free, add(point, 32), 128)
            mstore(add(free, 128), 0)
            calldatacopy(add(free, 144), key.offset, 48)
            mstore(add(free, 192), 0)
            calldatacopy(add(free, 208), add(key.offset, 48), 48)
            succeeded := staticcall(gas(), G1_ADD, free, 256, add(point, 32), 128)
            succeeded := and(succeeded, eq(returndatasize(), 128))
        }
        require(succeeded, WrongSignature());
    }

    /// Reverts unless `signature` is on `message`, by the key whose negative is `negatedKey`.
    function verify(bytes memory negatedKey, bytes32 message, bytes calldata signature) internal view {
        // Infinity would pass as the signature of the key infinity. No other signature would.
        require(keccak256(signature) != keccak256(new bytes(192)), WrongSignature());
        bytes memory x = bytes.concat(PAD, signature[48:96], PAD, signature[:48]);
        bytes memory y = bytes.concat(PAD, signature[144:], PAD, signature[96:144]);
        // The pairing also checks that every point is in its subgroup.
        bytes memory isOne = run(PAIRING, bytes.concat(negatedKey, hashToCurve(message), GENERATOR, x, y));
        require(uint256(bytes32(isOne)) == 1, WrongSignature());
    }

    /// RFC 9380's `hash_to_curve`: four elements of the field, from eight hashes, make two points.
    function hashToCurve(bytes32 message) private view returns (bytes memory) {
        bytes32 seed = sha256(abi.encodePacked(new bytes(64), message, uint16(256), uint8(0), TAG));
        bytes[2] memory halves;
        bytes32 low = 0;
        for (uint8 i = 0; i < 4; ++i) {
            bytes32 high = sha256(abi.encodePacked(seed ^ low, 2 * i + 1, TAG));
            low = sha256(abi.encodePacked(seed ^ high, 2 * i + 2, TAG));
            halves[i / 2] = bytes.concat(halves[i / 2], reduce(high, low));
        }
        return run(G2_ADD, bytes.concat(run(MAP_TO_G2, halves[0]), run(MAP_TO_G2, halves[1])));
    }

    /// A number of two words modulo the field's order, which is its first power.
    function reduce(bytes32 high, bytes32 low) private view returns (bytes memory) {
        return run(MODEXP, abi.encode(64, 32, 64, high, low, 1, MODULUS_HIGH, MODULUS_LOW));
    }

    function run(address precompile, bytes memory input) private view returns (bytes memory) {
        (bool succeeded, bytes memory output) = precompile.staticcall(input);
        // On a chain that lacks the precompile, the call succeeds with no output.
        require(succeeded && output.length > 0, WrongSignature());
        return output;
    }
}
