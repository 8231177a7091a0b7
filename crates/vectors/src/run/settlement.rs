//! The outcomes for the files in `spec/vectors/settlement`.

use larkspur_rollup::bundle::Digest;
use larkspur_settlement::{
    Certificate, Checker, Listings, Refusal, Registration, Signature, Signers, Subject, Term,
};
use larkspur_wire::{HeaderId, Identity, PublicKey, Validator, ValidatorSet};
use serde_json::{Value, json};

use crate::file::Outcome;
use crate::input::{array, bytes, hex, list, optional, plain};

/// What a vector calls the answer "false", so that a sweep can tell it from "true".
const FALSE: &str = "false";

/// The Ed25519 key that a validator has in `signers.json`. Nothing is signed with it.
pub fn owner(number: u32) -> PublicKey {
    PublicKey(Digest::of(&number.to_be_bytes()).0)
}

pub fn signers(input: &Value) -> Outcome {
    let runs: Vec<(usize, u64)> = plain(&input["stakes"]);
    let stakes = runs.into_iter().flat_map(|(count, stake)| std::iter::repeat_n(stake, count));
    let members = (0..).map(|number| Identity { validator: Validator(number), key: owner(number) });
    let set = ValidatorSet::staked(0, members.zip(stakes)).expect("the set is valid");
    let (chain, randomness) = (array(&input["chain"]), array(&input["randomness"]));
    let number = plain(&input["number"]);
    let Some(registrations) = optional(&input["registrations"]) else {
        let weights = Signers::weights(&set, &randomness, number);
        return Ok(weights
            .iter()
            .map(|(validator, weight)| json!([validator.0, weight]))
            .collect());
    };
    let registration = |validator: Validator| {
        let fields = optional(&registrations[validator.0 as usize])?;
        let possession = Signature(array(&fields["possession"]));
        Some(Registration { key: array(&fields["key"]), possession })
    };
    let signers = Signers::draw(&chain, &set, &randomness, number, registration);
    let signers = signers.map_err(Refusal::reason)?;
    let term = signers.term(chain, number, plain(&input["first_slot"]), plain(&input["expiry"]));
    let keyed = Vec::from_iter(signers.members().iter().map(|signer| signer.validator.0));
    Ok(json!({"signers": keyed, "term": hex(term.to_bytes()), "id": hex(term.id().0)}))
}

pub fn listings(input: &Value) -> Outcome {
    let (blob, header) = (bytes(&input["blob"]), HeaderId(array(&input["header_id"])));
    let listings =
        Listings::of_blob(plain(&input["slot"]), plain(&input["version"]), header, &blob);
    let proof = match optional(&input["digest"]) {
        Some(digest) => hex(listings.prove(Digest(array(digest))).ok_or("not_listed")?.to_bytes()),
        None => Value::Null,
    };
    Ok(json!({"root": hex(listings.root()), "proof": proof}))
}

/// A checker that has taken the `earlier` certificates.
fn checker(input: &Value) -> Checker {
    let mut checker = Checker::new(Term::from_bytes(&bytes(&input["first_term"])).expect("a term"));
    for certificate in list(&input["earlier"]) {
        checker.submit(&bytes(certificate), 0, array(&input["anchor"])).expect("it is valid");
    }
    checker
}

pub fn submit(input: &Value) -> Outcome {
    let (mut checker, certificate) = (checker(input), bytes(&input["certificate"]));
    let taken = checker.submit(&certificate, plain(&input["now"]), array(&input["anchor"]));
    taken.map_err(Refusal::reason)?;
    Ok(match Certificate::from_bytes(&certificate).expect("it was taken").subject {
        Subject::Root { slot, .. } => {
            json!({"slot": slot, "root": checker.receipt(slot).map(|receipt| hex(receipt.root))})
        }
        Subject::Handover(_) => json!({"newest_term": hex(checker.newest_term().id().0)}),
    })
}

pub fn verify_payload(input: &Value) -> Outcome {
    let (digest, proof) = (Digest(array(&input["digest"])), bytes(&input["proof"]));
    checker(input).verify_payload(digest, &proof).then_some(json!(true)).ok_or(FALSE)
}

pub fn read_payload(input: &Value) -> Outcome {
    let (digest, offset) = (Digest(array(&input["digest"])), plain(&input["offset"]));
    let (proof, opening) = (bytes(&input["proof"]), bytes(&input["opening"]));
    checker(input).read_payload(digest, offset, &proof, &opening).map(hex).map_err(Refusal::reason)
}

pub fn validate_certificate(input: &Value) -> Outcome {
    checker(input).validate_certificate(&bytes(&input["proof"])).then_some(json!(true)).ok_or(FALSE)
}

pub fn validate_read_preimage(input: &Value) -> Outcome {
    let (hash, proof) = (array(&input["hash"]), bytes(&input["proof"]));
    let read = checker(input).validate_read_preimage(hash, plain(&input["offset"]), &proof);
    read.map(hex).map_err(Refusal::reason)
}
