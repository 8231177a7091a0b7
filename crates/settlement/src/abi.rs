//! The calldata of the contract in `contracts/src/Settlement.sol`, and the reading of its answers.
//!
//! Each function that makes calldata is named after the contract's.

pub mod validator;

use larkspur_wire::{Cursor, Malformed};
use strum::IntoEnumIterator;

use self::Argument::{Bytes, Word};
use crate::certificate::Certificate;
use crate::listings::PayloadProof;
use crate::nitro::Receipt;
use crate::refusal::Refusal;
use crate::term::{Term, TermId};
use crate::tree::{Hash, keccak};

/// The compiled contract. `contracts/build` writes it, and a test fails if it is stale.
const CODE: &str = include_str!("Settlement.hex");
/// The length of a [`NewestTerm`] in an answer.
const NEWEST_TERM_BYTES: usize = 4 * 32;

/// What the contract keeps of its newest term.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the fields are those of `Term`")]
pub struct NewestTerm {
    pub id: TermId,
    pub number: u64,
    pub first_slot: u64,
    pub expiry: u64,
}

/// The data of the transaction that creates a contract which trusts the term `first`.
pub fn create(first: &Term) -> Vec<u8> {
    creation(CODE, &[Bytes(&first.to_bytes())])
}

/// Relays a root or a handover.
pub fn submit(certificate: &Certificate) -> Vec<u8> {
    call("submit(bytes)", &[Bytes(&certificate.to_bytes())])
}

/// Asks for the newest term. [`parse_newest_term`] and [`parse_first_number`] read the answer.
pub fn newest_term() -> Vec<u8> {
    call("newestTerm()", &[])
}

/// Asks for the receipt of `slot`. [`parse_receipt`] reads the answer.
pub fn receipt(slot: u64) -> Vec<u8> {
    call("receipt(uint64)", &[Word(word(slot))])
}

/// Asks whether `proof` holds. [`parse_bool`] reads the answer.
pub fn verify_payload(proof: &PayloadProof) -> Vec<u8> {
    call("verifyPayload(bytes32,bytes)", &[Word(proof.digest().0), Bytes(&proof.to_bytes())])
}

/// Asks for 32 bytes of a payload, given their [opening](crate::open_payload). [`parse_bytes`] reads the answer.
pub fn read_payload(proof: &PayloadProof, offset: u64, opening: &[u8]) -> Vec<u8> {
    call(
        "readPayload(bytes32,uint256,bytes,bytes)",
        &[Word(proof.digest().0), Word(word(offset)), Bytes(&proof.to_bytes()), Bytes(opening)],
    )
}

/// Reads the answer to [`newest_term`].
pub fn parse_newest_term(answer: &[u8]) -> Result<NewestTerm, Malformed> {
    let [id, number, first_slot, expiry] =
        words(answer.get(..NEWEST_TERM_BYTES).ok_or(Malformed)?)?;
    Ok(NewestTerm {
        id: TermId(id),
        number: integer(number)?,
        first_slot: integer(first_slot)?,
        expiry: integer(expiry)?,
    })
}

/// Reads the number of the contract's first term from the answer to [`newest_term`]. A contract that
/// keeps only its last two terms does not give one.
pub fn parse_first_number(answer: &[u8]) -> Result<Option<u64>, Malformed> {
    match answer.get(NEWEST_TERM_BYTES..).ok_or(Malformed)? {
        [] => Ok(None),
        rest => words(rest).and_then(|[number]| integer(number)).map(Some),
    }
}

/// Reads the answer to [`receipt`], which is `None` if the slot has no root. The empty answer of an
/// address without a contract is an error.
pub fn parse_receipt(answer: &[u8]) -> Result<Option<Receipt>, Malformed> {
    let [root, anchor] = words(answer)?;
    Ok((anchor != Hash::default()).then_some(Receipt { root, anchor }))
}

/// Reads an answer of the type `bool`.
pub fn parse_bool(answer: &[u8]) -> Result<bool, Malformed> {
    let [flag] = words(answer)?;
    [false, true].into_iter().find(|&value| flag == word(value.into())).ok_or(Malformed)
}

/// Reads an answer of the type `bytes`.
pub fn parse_bytes(answer: &[u8]) -> Result<&[u8], Malformed> {
    let mut input = Cursor::new(answer.strip_prefix(&word(32)).ok_or(Malformed)?);
    let length = integer(input.array()?)?;
    input.bytes(length.try_into().map_err(|_| Malformed)?)
}

/// The refusal that the `data` of a revert stands for, if it is one of the contract's.
pub fn parse_refusal(data: &[u8]) -> Option<Refusal> {
    Refusal::iter().find(|refusal| call(&format!("{refusal:?}()"), &[]) == data)
}

enum Argument<'a> {
    Word(Hash),
    Bytes(&'a [u8]),
}

fn call(signature: &str, arguments: &[Argument]) -> Vec<u8> {
    [&keccak(&[signature.as_bytes()])[..4], &encode(arguments)].concat()
}

fn creation(code: &str, arguments: &[Argument]) -> Vec<u8> {
    [hex::decode(code.trim_end()).expect("the compiler writes hex"), encode(arguments)].concat()
}

fn encode(arguments: &[Argument]) -> Vec<u8> {
    let (mut head, mut tail) = (Vec::new(), Vec::new());
    for argument in arguments {
        match *argument {
            Word(value) => head.extend(value),
            Bytes(bytes) => {
                head.extend(word((32 * arguments.len() + tail.len()) as u64));
                tail.extend(word(bytes.len() as u64));
                tail.extend(bytes);
                tail.resize(tail.len().next_multiple_of(32), 0);
            }
        }
    }
    [head, tail].concat()
}

fn word(number: u64) -> Hash {
    let mut word = Hash::default();
    word[24..].copy_from_slice(&number.to_be_bytes());
    word
}

fn integer(word: Hash) -> Result<u64, Malformed> {
    Cursor::new(word.strip_prefix(&[0; 24]).ok_or(Malformed)?).array().map(u64::from_be_bytes)
}

fn words<const N: usize>(answer: &[u8]) -> Result<[Hash; N], Malformed> {
    Cursor::new(answer).list(Cursor::array)?.try_into().map_err(|_| Malformed)
}
