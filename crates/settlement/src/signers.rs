//! The signers of one term: their draw by stake, and the gathering of their signatures.
//!
//! Invariant: a validator is a signer once, however many seats it has drawn. Seats without a valid
//! key stay in the total weight, so colluders gain nothing if honest validators do not register.

use std::collections::BTreeMap;

use larkspur_wire::{Cursor, Validator, ValidatorSet, draw_seats};

use crate::bls::{self, PublicKey, Registration, Signature};
use crate::certificate::{Certificate, SignerLeaf, Subject};
use crate::refusal::Refusal;
use crate::term::{Term, is_quorum};
use crate::tree::{self, Hash, keccak};

/// How many seats are drawn. With fewer, colluders with 60% of the stake could draw a quorum.
pub const SEATS: u32 = 400;

/// A validator that signs in a term.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Signer {
    /// Its number.
    pub validator: Validator,
    /// The key of which it has proven possession.
    pub key: PublicKey,
    /// Its seats, or its stake if nothing was drawn.
    pub weight: u64,
}

/// The signers of a term, who together have a quorum.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signers {
    members: Vec<Signer>,
    total_weight: u64,
}

impl Signers {
    /// The validators that `randomness` draws from `set` for the term `number`, in ascending order
    /// and with their weights. A set of at most [`SEATS`] is taken whole, and weighted by stake.
    pub fn weights(set: &ValidatorSet, randomness: &Hash, number: u64) -> Vec<(Validator, u64)> {
        if set.len() <= SEATS as usize {
            return set.numbers().iter().copied().zip(set.stakes()).collect();
        }
        let seed = keccak(&[b"larkspur signers v1", randomness, &number.to_be_bytes()]);
        let running_stakes = Vec::from_iter(set.stakes().scan(0, |sum, stake| {
            *sum += stake;
            Some(*sum)
        }));
        let seats = draw_seats(seed, set.numbers(), &running_stakes, SEATS);
        seats.chunk_by(PartialEq::eq).map(|seats| (seats[0], seats.len() as u64)).collect()
    }

    /// Draws the signers of the term `number`, and checks what each has registered on `chain`, which
    /// takes about a millisecond a signer. It fails if those with valid keys have no quorum.
    pub fn draw(
        chain: &Hash,
        set: &ValidatorSet,
        randomness: &Hash,
        number: u64,
        registration: impl Fn(Validator) -> Option<Registration>,
    ) -> Result<Self, Refusal> {
        let weights = Self::weights(set, randomness, number);
        let signer = |&(validator, weight): &(Validator, u64)| {
            let key = registration(validator)?.check(chain, set.key(validator)?)?;
            Some(Signer { validator, key, weight })
        };
        let total_weight = weights.iter().map(|(_, weight)| weight).sum();
        Self::new(weights.iter().filter_map(signer).collect(), total_weight)
    }

    /// The set of these `members`, in strictly ascending order, whose keys are taken on trust. A list
    /// from a stranger is good only if it [matches](Self::are_of) a term that is trusted.
    pub fn new(members: Vec<Signer>, total_weight: u64) -> Result<Self, Refusal> {
        let keyed = members.iter().try_fold(0u64, |sum, signer| sum.checked_add(signer.weight));
        let keyed = keyed.filter(|&keyed| keyed <= total_weight).ok_or(Refusal::Malformed)?;
        let is_ascending = members.is_sorted_by(|one, next| one.validator < next.validator);
        Refusal::Malformed.unless(is_ascending && members.len() <= SEATS as usize)?;
        Refusal::NoQuorum.unless(is_quorum(keyed, total_weight))?;
        Ok(Self { members, total_weight })
    }

    /// Those who have a key, in ascending order.
    pub fn members(&self) -> &[Signer] {
        &self.members
    }

    /// The weight of all who were drawn, with a key or without.
    pub fn total_weight(&self) -> u64 {
        self.total_weight
    }

    /// The signer that `validator` is, if any.
    pub fn get(&self, validator: Validator) -> Option<&Signer> {
        let index = self.members.binary_search_by_key(&validator, |signer| signer.validator);
        index.ok().map(|index| &self.members[index])
    }

    /// Whether those for whom `has_signed` holds are enough for a certificate.
    pub fn have_quorum(&self, has_signed: impl Fn(Validator) -> bool) -> bool {
        let present = self.members.iter().filter(|signer| has_signed(signer.validator));
        is_quorum(present.map(|signer| signer.weight).sum(), self.total_weight)
    }

    /// Their term, with these fields of [`Term`].
    pub fn term(&self, chain: Hash, number: u64, first_slot: u64, expiry: u64) -> Term {
        Term {
            chain,
            number,
            first_slot,
            expiry,
            count: self.members.len() as u16,
            total_weight: self.total_weight,
            keyed_weight: self.members.iter().map(|signer| signer.weight).sum(),
            signers_root: tree::root(self.leaves().map(|leaf| leaf.hash()).collect()),
            key_sum: bls::sum_keys(self.members.iter().map(|signer| &signer.key)),
        }
    }

    /// Whether `term` has these keys and weights. It says nothing of the validators' numbers.
    pub fn are_of(&self, term: &Term) -> bool {
        *term == self.term(term.chain, term.number, term.first_slot, term.expiry)
    }

    /// Adds up `signatures` on `subject` in their `term`, whether or not they are a quorum. Those of
    /// other validators are ignored. One that is wrong spoils the certificate, so [check](Certificate::check)
    /// that, or [each of them](crate::Statement::is_signed_by).
    pub fn certify(
        &self,
        term: Term,
        subject: Subject,
        signatures: &BTreeMap<Validator, Signature>,
    ) -> Result<Certificate, Refusal> {
        let (mut present, mut absent) = (Vec::new(), Vec::new());
        for (signer, leaf) in self.members.iter().zip(self.leaves()) {
            match signatures.get(&signer.validator) {
                Some(signature) => present.push(*signature),
                None => absent.push(leaf),
            }
        }
        let signature = bls::sum_signatures(&present).ok_or(Refusal::WrongSignature)?;
        let indexes = absent.iter().map(|leaf| leaf.index.into()).collect();
        let siblings = tree::siblings(self.leaves().map(|leaf| leaf.hash()).collect(), indexes);
        Ok(Certificate { term, subject, signature, absent, siblings })
    }

    /// An encoding for storage: the total weight, and each member's number, weight and key.
    pub fn to_bytes(&self) -> Vec<u8> {
        let member = |Signer { validator, key, weight }: &Signer| {
            [&validator.0.to_be_bytes()[..], &weight.to_be_bytes(), &key.to_bytes()].concat()
        };
        let members = self.members.iter().flat_map(member);
        self.total_weight.to_be_bytes().into_iter().chain(members).collect()
    }

    /// Reads that encoding, and trusts it as [`Signers::new`] does.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Refusal> {
        // Each key costs a check of its subgroup, so a long input is refused first.
        Refusal::Malformed.unless(bytes.len() <= 8 + (4 + 8 + 48) * SEATS as usize)?;
        let mut input = Cursor::new(bytes);
        let total_weight = u64::from_be_bytes(input.array()?);
        let members = input.list(|input| {
            Ok(Signer {
                validator: Validator(u32::from_be_bytes(input.array()?)),
                weight: u64::from_be_bytes(input.array()?),
                key: PublicKey::from_bytes(&input.array()?)?,
            })
        })?;
        Self::new(members, total_weight)
    }

    fn leaves(&self) -> impl Iterator<Item = SignerLeaf> {
        let leaf = |(index, signer): (u16, &Signer)| SignerLeaf {
            index,
            weight: signer.weight,
            key: signer.key.point(),
        };
        (0..).zip(&self.members).map(leaf)
    }
}
