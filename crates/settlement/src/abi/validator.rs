//! The calldata of the contract in `contracts/src/NitroValidator.sol`, and the reading of its answers.
//!
//! Each function that makes calldata is named after the contract's.

use larkspur_wire::Malformed;

use super::Argument::{Bytes, Word};
use super::{call, creation, word, words};
use crate::term::Term;
use crate::tree::Hash;

/// The compiled contract. `contracts/build` writes it, and a test fails if it is stale.
const CODE: &str = include_str!("../NitroValidator.hex");

/// Each error of the contract's, and what it means to an operator.
const REFUSALS: [(&str, &str); 7] = [
    (
        "WrongEarlier()",
        "an earlier contract is no settlement contract, is still the prover's, ends after the bridge's last batch, \
        or has the count of another; of those with one count, give only the first that the chain used",
    ),
    (
        "NotAdoptable()",
        "the prover's contract is from bb811bb2, or gives no verdicts; replace it first, since it would be kept for good",
    ),
    ("NotOwner()", "only the rollup's owner can add a settlement contract"),
    ("OtherBridge()", "the prover names the validator contract of another bridge"),
    ("NotInUse()", "the prover does not name the validator contract"),
    ("NotPosted()", "the Ethereum node shows no such batch in the bridge"),
    ("OtherChain()", "the Ethereum node's chain does not have the batch's block"),
];

type Address = [u8; 20];

/// The calls that lead from a Nitro chain's bridge to the contract that its prover asks. Each goes to the
/// address that the one before has given.
pub fn path_from_bridge() -> [Vec<u8>; 5] {
    [
        "rollup()",
        "challengeManager()",
        "oneStepProofEntry()",
        "proverHostIo()",
        "customDAValidator()",
    ]
    .map(|getter| call(getter, &[]))
}

/// The data of the transaction that creates the validator of `bridge`. Each of `earlier` is a replaced
/// settlement contract, and the number of the first batch that it did not judge, in order of those.
pub fn create(bridge: Address, earlier: &[(Address, u64)]) -> Vec<u8> {
    let head = [padded(bridge), word(64), word(earlier.len() as u64)];
    let items = earlier.iter().flat_map(|&(contract, end)| [padded(contract), word(end)]);
    creation(CODE, &Vec::from_iter(head.into_iter().chain(items).map(Word)))
}

/// Adds a settlement contract that trusts the term `first`. [`parse_address`] reads the answer.
pub fn add(first: &Term) -> Vec<u8> {
    call("add(bytes)", &[Bytes(&first.to_bytes())])
}

/// Asks for its bridge. [`parse_address`] reads the answer.
pub fn bridge() -> Vec<u8> {
    call("bridge()", &[])
}

/// Asks who may [`add`]. [`parse_address`] reads the answer.
pub fn owner() -> Vec<u8> {
    call("owner()", &[])
}

/// Asks for the contract in which batches are stored now. [`parse_address`] reads the answer.
pub fn newest_settlement(bridge: Address) -> Vec<u8> {
    call("newestSettlement(address)", &[Word(padded(bridge))])
}

/// Asks whether the sequencer `message` of a posted `batch` is valid, in a state that descends from
/// the block with this number and hash. [`parse_verdict`] reads the answer.
pub fn judge_batch(bridge: Address, batch: u64, message: &[u8], ancestor: (u64, Hash)) -> Vec<u8> {
    let (number, hash) = ancestor;
    call(
        "judgeBatch(address,uint256,bytes,uint256,bytes32)",
        &[Word(padded(bridge)), Word(word(batch)), Bytes(message), Word(word(number)), Word(hash)],
    )
}

/// Asks whether a dispute would find `certificate` valid. [`parse_verdict`] reads the answer.
pub fn judge_certificate(bridge: Address, certificate: &[u8]) -> Vec<u8> {
    call("judgeCertificate(address,bytes)", &[Word(padded(bridge)), Bytes(certificate)])
}

/// Reads whether a verdict is "valid". Neither an empty answer nor one of zeros is a verdict.
pub fn parse_verdict(answer: &[u8]) -> Result<bool, Malformed> {
    match words(answer)? {
        [verdict] if verdict == word(1) => Ok(true),
        [verdict] if verdict == word(2) => Ok(false),
        _ => Err(Malformed),
    }
}

/// Reads an answer of the type `address`.
pub fn parse_address(answer: &[u8]) -> Result<Address, Malformed> {
    answer.strip_prefix(&[0; 12]).and_then(|address| address.try_into().ok()).ok_or(Malformed)
}

/// What the `data` of a revert means, if it is one of the contract's errors.
pub fn parse_refusal(data: &[u8]) -> Option<&'static str> {
    REFUSALS.into_iter().find(|(error, _)| call(error, &[]) == data).map(|(_, meaning)| meaning)
}

fn padded(address: Address) -> Hash {
    let mut word = Hash::default();
    word[12..].copy_from_slice(&address);
    word
}
