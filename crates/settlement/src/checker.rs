//! The contract's state and rules, for whoever checks without an EVM.
//!
//! Invariant: each method answers as the contract's function of that name does, with the same
//! refusal. Both run the vectors in `spec/vectors/settlement`.

use std::collections::BTreeMap;

use larkspur_rollup::bundle::Digest;

use crate::certificate::{Certificate, Subject};
use crate::listings::PayloadProof;
use crate::nitro::{NitroCertificate, Receipt, unframe};
use crate::refusal::Refusal;
use crate::term::{Term, TermId};
use crate::tree::{Hash, keccak};

/// Follows the signers from term to term, and keeps the roots that they have signed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checker {
    newest: Term,
    /// Each term that has handed over, with the first slot of its successor.
    ends: BTreeMap<TermId, u64>,
    receipts: BTreeMap<u64, Receipt>,
}

impl Checker {
    /// A checker that trusts the term `first`, and takes no slot before it.
    pub fn new(first: Term) -> Self {
        Self { newest: first, ends: BTreeMap::new(), receipts: BTreeMap::new() }
    }

    /// The last term that it has been handed.
    pub fn newest_term(&self) -> &Term {
        &self.newest
    }

    /// What it keeps of `slot`, if it has taken its root.
    pub fn receipt(&self, slot: u64) -> Option<Receipt> {
        self.receipts.get(&slot).copied()
    }

    /// Takes a root or a handover at the Unix second `now`, in the block after the one with the hash
    /// `anchor`. A refusal changes nothing.
    pub fn submit(&mut self, certificate: &[u8], now: u64, anchor: Hash) -> Result<(), Refusal> {
        let certificate = Certificate::from_bytes(certificate)?;
        let term = &certificate.term;
        let (is_newest, end) = (*term == self.newest, self.ends.get(&term.id()).copied());
        Refusal::UnknownTerm.unless(is_newest || end.is_some())?;
        Refusal::Expired.unless(now < term.expiry)?;
        match certificate.subject {
            Subject::Root { slot, root, .. } => {
                let is_before_end = end.is_none_or(|end| slot < end);
                Refusal::OutOfTerm.unless(slot >= term.first_slot && is_before_end)?;
                Refusal::Taken.unless(self.receipt(slot).is_none())?;
                certificate.check()?;
                self.receipts.insert(slot, Receipt { root, anchor });
            }
            Subject::Handover(successor) => {
                Refusal::NotSuccessor.unless(successor.follows(term))?;
                Refusal::Taken.unless(is_newest)?;
                certificate.check()?;
                self.ends.insert(term.id(), successor.first_slot);
                self.newest = successor;
            }
        }
        Ok(())
    }

    /// Whether `proof` shows that the payload with this `digest` was published.
    pub fn verify_payload(&self, digest: Digest, proof: &[u8]) -> bool {
        self.proven(digest, proof).is_some()
    }

    /// Up to 32 bytes at `offset` of that payload, from their [opening](crate::open_payload).
    pub fn read_payload<'a>(
        &self,
        digest: Digest,
        offset: u64,
        proof: &[u8],
        opening: &'a [u8],
    ) -> Result<&'a [u8], Refusal> {
        self.proven(digest, proof).ok_or(Refusal::WrongRoot)?.read(offset, opening)
    }

    /// Whether the Nitro certificate in a prover's `proof` is valid. What follows it is ignored.
    pub fn validate_certificate(&self, proof: &[u8]) -> bool {
        unframe(proof).is_ok_and(|(certificate, _)| self.certified(certificate).is_some())
    }

    /// Up to 32 bytes at `offset` of the batch whose Nitro certificate has this `hash`.
    pub fn validate_read_preimage<'a>(
        &self,
        hash: Hash,
        offset: u64,
        proof: &'a [u8],
    ) -> Result<&'a [u8], Refusal> {
        let (certificate, opening) = unframe(proof)?;
        let proven = self.certified(certificate).filter(|_| keccak(&[certificate]) == hash);
        proven.ok_or(Refusal::WrongRoot)?.read(offset, opening)
    }

    fn proven(&self, digest: Digest, proof: &[u8]) -> Option<PayloadProof> {
        let proof = PayloadProof::from_bytes(proof).ok()?;
        let root = self.receipt(proof.slot())?.root;
        (proof.digest() == digest && proof.root() == root).then_some(proof)
    }

    fn certified(&self, certificate: &[u8]) -> Option<PayloadProof> {
        let certificate = NitroCertificate::from_bytes(certificate).ok()?;
        let receipt = self.receipt(certificate.proof.slot());
        (certificate.is_provable() && certificate.matches(receipt)).then_some(certificate.proof)
    }
}
