// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

// The reasons for a refusal. spec/settlement.md says which is given when.

/// The bytes are not a valid encoding.
error Malformed();
/// The term that signed is neither the first nor one that has been handed over to.
error UnknownTerm();
/// The term that signed has expired.
error Expired();
/// The slot is not one of the term that signed.
error OutOfTerm();
/// The new term does not follow the one that signed.
error NotSuccessor();
/// The slot already has a root, or the term a successor.
error Taken();
/// A Merkle path does not lead to its root.
error WrongRoot();
/// The signers have no more than five sixths of the weight.
error NoQuorum();
/// The signature is not that of the signers.
error WrongSignature();
