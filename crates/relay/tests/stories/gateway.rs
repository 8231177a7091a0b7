//! A model of a gateway, on a chain that has one signer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::BoxFuture;
use larkspur_relay::{ServedProof, ServedRoot, ServedTerm, Source, Unserved};
use larkspur_rollup::bundle::{Payload, pack};
use larkspur_settlement::{Listings, SecretKey, Signer, Signers, Statement, Subject, Term};
use larkspur_text::json::{Data, Decimal, Hex};
use larkspur_wire::{HeaderId, Validator};
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::world::World;

#[derive(Default)]
pub struct Gateway {
    /// The terms that are not void. Each but the last has its handover.
    pub terms: Vec<Term>,
    pub puts: BTreeSet<u64>,
    pub next_slot: u64,
    /// The slots that have no certificate yet.
    pub uncertified: BTreeSet<u64>,
    /// The slots that have left custody without one.
    pub missed: BTreeSet<u64>,
    /// The slots whose certificate is of a term that the contract does not know.
    pub missigned: BTreeSet<u64>,
    /// The slots that it lists under every term.
    pub misfiled: BTreeSet<u64>,
    /// The paths at which it fails.
    pub damaged: BTreeSet<String>,
    /// The first slot in which it proves the payload, unless that is the first with a put.
    pub first_proven: Option<u64>,
    /// The first slot in which a repeated put can still be confirmed.
    pub first_repeated: u64,
    /// The terms whose signers have not handed over.
    pub halted: BTreeSet<u64>,
    /// Whether it has just started, so that it has the earlier terms only in its archive.
    pub has_restarted: bool,
    pub is_down: bool,
}

fn key() -> SecretKey {
    SecretKey::from_seed(&[1; 32])
}

fn signers() -> Signers {
    Signers::new(vec![Signer { validator: Validator(0), key: key().public(), weight: 1 }], 1)
        .unwrap()
}

fn certificate(term: Term, subject: Subject) -> Data {
    let signatures =
        BTreeMap::from([(Validator(0), Statement { term: term.id(), subject }.sign(&key()))]);
    Data(signers().certify(term, subject, &signatures).unwrap().to_bytes())
}

/// What every put is of.
pub fn payload() -> Payload {
    Payload::new(vec![7; 100].into())
}

fn listings(slot: u64) -> Listings {
    let mut blob = Vec::new();
    pack(&[payload()], &mut blob);
    Listings::of_blob(slot, 2, HeaderId([2; 32]), &blob)
}

impl Gateway {
    /// Begins the term with this `number`. Any between it and the last are void.
    pub fn begin_term(&mut self, number: u64, expiry: u64) {
        self.next_slot += 1;
        self.terms.push(signers().term([9; 32], number, self.next_slot, expiry));
    }

    /// Confirms a put in a slot of its own.
    pub fn put(&mut self) -> u64 {
        self.puts.insert(self.next_slot);
        self.next_slot += 1;
        self.next_slot - 1
    }

    fn term_of(&self, slot: u64) -> Term {
        *self.terms.iter().rfind(|term| term.first_slot <= slot).unwrap()
    }

    fn serve(&self, path: &str, now: u64) -> Result<Value, Unserved> {
        let (path, query) = path.split_once('?').unwrap_or((path, ""));
        if self.is_down || self.damaged.contains(path) {
            return Err(Unserved::Failed("not now".into()));
        }
        let not_yet = || Unserved::NotYet("no certificate yet".into());
        let certified =
            |slot| (!self.uncertified.contains(&slot)).then_some(slot).ok_or_else(not_yet);
        Ok(match path.split_once('/').unwrap() {
            ("terms", number) => {
                let at = self
                    .terms
                    .iter()
                    .rposition(|term| number == "current" || term.number.to_string() == number)
                    .ok_or_else(not_yet)?;
                let term = self.terms[at];
                let is_listed = |slot: &u64| {
                    self.term_of(*slot).number == term.number || self.misfiled.contains(slot)
                };
                json!(ServedTerm {
                    term: Decimal(term.number),
                    id: Hex(term.id().0),
                    previous: self.terms[..at].last().map(|previous| Decimal(previous.number)),
                    unexpired: self.terms[..at]
                        .iter()
                        .filter(|term| now < term.expiry && !self.has_restarted)
                        .map(|term| Decimal(term.number))
                        .collect(),
                    young: self.first_repeated < term.first_slot,
                    first_slot: Decimal(term.first_slot),
                    expiry_unix_s: Decimal(term.expiry),
                    encoding: Data(term.to_bytes()),
                    handover: self
                        .terms
                        .get(at + 1)
                        .filter(|_| !self.halted.contains(&term.number))
                        .map(|next| certificate(term, Subject::Handover(*next))),
                    slots_with_puts: self
                        .puts
                        .iter()
                        .copied()
                        .filter(is_listed)
                        .map(Decimal)
                        .collect(),
                    incomplete: false,
                })
            }
            ("slots", slot) if self.missed.contains(&slot.parse().unwrap()) => {
                return Err(Unserved::Never("it has left custody".into()));
            }
            ("slots", slot) => {
                let slot = certified(slot.parse().unwrap())?;
                let mut term = self.term_of(slot);
                term.expiry += u64::from(self.missigned.contains(&slot));
                let certificate = certificate(term, listings(slot).subject());
                json!(ServedRoot { term: Decimal(term.number), absent: Decimal(0), certificate })
            }
            _ => {
                let first = self.first_proven.unwrap_or(*self.puts.first().unwrap());
                let slot = certified(
                    query.strip_prefix("slot=").map_or(first, |slot| slot.parse().unwrap()),
                )?;
                json!(ServedProof {
                    slot: Decimal(slot),
                    other_slots: self
                        .puts
                        .range(first..)
                        .copied()
                        .filter(|other| *other != slot)
                        .map(Decimal)
                        .collect(),
                    digest: Hex(payload().digest.0),
                    proof: Data(listings(slot).prove(payload().digest).unwrap().to_bytes()),
                    opening: None,
                    calldata: Data(Vec::new()),
                })
            }
        })
    }
}

impl Source for World {
    fn get(&self, path: String) -> BoxFuture<'_, Result<Vec<u8>, Unserved>> {
        Box::pin(async move {
            sleep(Duration::from_millis(50)).await;
            let state = self.state();
            Ok(state.gateway.serve(&path, state.now())?.to_string().into_bytes())
        })
    }
}
