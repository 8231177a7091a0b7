//! A term as the chain names it, and the signers that are drawn for it.
//!
//! The chain gives the whole validator set, and never the signers. Each process draws them and checks
//! their proofs of possession itself, because the contract sees only the sum of their keys.

use std::collections::HashMap;

use larkspur_settlement::{Hash, Registration, Signature, Signers, Term, TermId};
use larkspur_text::json::{Decimal, Hex};
use larkspur_wire::{Contradiction, Identity, PublicKey, Validator, ValidatorSet};
use serde::{Deserialize, Serialize};

/// What the chain says of a term.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TermJson {
    /// Its number, which is one above that of the term before.
    pub term: Decimal<u64>,
    /// The first slot that it signs.
    pub first_slot: Decimal<u64>,
    /// When its signatures cease to count.
    pub expiry_unix_s: Decimal<u64>,
    /// What its signers are drawn by.
    pub randomness: Hex<32>,
    /// Every validator, with a signer's key or without.
    pub validators: Vec<CandidateJson>,
}

/// A validator that may be drawn.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CandidateJson {
    /// Its number.
    pub validator: Decimal<u32>,
    /// The key that signs its votes.
    pub key: Hex<32>,
    /// Its stake. It cannot be left out, since a forgotten one would give keys the weight of stake.
    pub stake: Decimal<u64>,
    /// What it has registered, if anything.
    #[serde(default)]
    pub signer: Option<RegistrationJson>,
}

/// A [`Registration`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RegistrationJson {
    /// The BLS key.
    pub key: Hex<48>,
    /// The proof of its possession.
    pub possession: Hex<96>,
}

impl From<Registration> for RegistrationJson {
    fn from(Registration { key, possession }: Registration) -> Self {
        Self { key: Hex(key), possession: Hex(possession.0) }
    }
}

/// A term with its signers.
#[derive(Debug, PartialEq, Eq)]
pub struct Roster {
    /// What the contract knows of it.
    pub term: Term,
    /// The hash of that.
    pub id: TermId,
    /// Who signs.
    pub signers: Signers,
}

impl TermJson {
    /// Draws the term's signers on `chain`, which takes up to a second. There are none if those with valid keys have no quorum.
    pub fn draw(&self, chain: Hash) -> Result<Option<Roster>, Contradiction> {
        let (mut members, mut registered) = (Vec::new(), HashMap::new());
        for candidate in &self.validators {
            let validator = Validator(candidate.validator.0);
            members
                .push((Identity { validator, key: PublicKey(candidate.key.0) }, candidate.stake.0));
            if let Some(RegistrationJson { key: Hex(key), possession }) = candidate.signer {
                registered
                    .insert(validator, Registration { key, possession: Signature(possession.0) });
            }
        }
        let (number, first_slot) = (self.term.0, self.first_slot.0);
        let set = ValidatorSet::staked(first_slot, members)?;
        let registration = |validator| registered.get(&validator).copied();
        let drawn = Signers::draw(&chain, &set, &self.randomness.0, number, registration);
        Ok(drawn.ok().map(|signers| {
            let term = signers.term(chain, number, first_slot, self.expiry_unix_s.0);
            Roster { term, id: term.id(), signers }
        }))
    }
}
