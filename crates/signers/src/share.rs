//! One signer's signature, and the pool in which those add up to certificates.
//!
//! Invariant: the pool has one verified share at most for each signer and topic, which bounds its size.

use std::collections::BTreeMap;

use larkspur_settlement::{Certificate, Signature, Statement, Subject};
use larkspur_wire::{Malformed, Validator};
use serde::Serialize;

use crate::roster::Roster;

/// A statement with one signer's signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    /// Who has signed.
    pub signer: Validator,
    /// Its signature.
    pub signature: Signature,
    /// What it has signed.
    pub statement: Statement,
}

impl Share {
    /// The encoding: the signer's number in 4 bytes, big-endian, the signature and the statement.
    pub fn to_bytes(&self) -> Vec<u8> {
        [&self.signer.0.to_be_bytes()[..], &self.signature.0, &self.statement.to_bytes()].concat()
    }

    /// Reads the encoding.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Malformed> {
        let (signer, rest) = bytes.split_first_chunk().ok_or(Malformed)?;
        let (signature, statement) = rest.split_first_chunk().ok_or(Malformed)?;
        Ok(Self {
            signer: Validator(u32::from_be_bytes(*signer)),
            signature: Signature(*signature),
            statement: Statement::from_bytes(statement)?,
        })
    }
}

/// What a process makes of a share. A consensus client gossips by it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Intake {
    /// It is valid, and its signer's first on its topic.
    New,
    /// Its signer has been heard on its topic, or its slot has left custody.
    Stale,
    /// The process does not know its term or its slot, so it cannot tell.
    Unknown,
    /// It is malformed, or no signer's.
    Invalid,
}

/// What a signer speaks on once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Topic {
    /// The number of the term that signs.
    pub term: u64,
    /// The slot whose root is signed, or `None` for the term's successor.
    pub slot: Option<u64>,
}

impl Topic {
    pub fn of(roster: &Roster, subject: &Subject) -> Self {
        let slot = if let Subject::Root { slot, .. } = subject { Some(*slot) } else { None };
        Self { term: roster.term.number, slot }
    }
}

/// The verified shares on one topic. Honest signers all have the same subject.
#[derive(Clone, Default)]
pub(crate) struct Tally(Vec<(Subject, Vec<(Validator, Signature)>)>);

impl Tally {
    pub fn has_heard(&self, signer: Validator) -> bool {
        self.0.iter().flat_map(|(_, signed)| signed).any(|(other, _)| *other == signer)
    }

    /// How many signers agree on the subject that most have signed.
    pub fn agreeing(&self) -> usize {
        self.0.iter().map(|(_, signed)| signed.len()).max().unwrap_or(0)
    }

    /// How many signers have been heard.
    pub fn heard(&self) -> usize {
        self.0.iter().map(|(_, signed)| signed.len()).sum()
    }

    /// Adds a share that has been verified.
    pub fn add(&mut self, Share { signer, signature, statement }: Share) -> Intake {
        if self.has_heard(signer) {
            return Intake::Stale;
        }
        match self.0.iter_mut().find(|(subject, _)| *subject == statement.subject) {
            Some((_, signed)) => signed.push((signer, signature)),
            None => self.0.push((statement.subject, vec![(signer, signature)])),
        }
        Intake::New
    }

    /// The certificate of the subject that has a quorum, if one has.
    pub fn certify(&self, Roster { term, signers, .. }: &Roster) -> Option<Certificate> {
        self.0.iter().find_map(|(subject, signed)| {
            let signed = BTreeMap::from_iter(signed.iter().copied());
            let has_quorum = signers.have_quorum(|signer| signed.contains_key(&signer));
            has_quorum.then(|| signers.certify(*term, *subject, &signed).ok())?
        })
    }
}
