//! A gateway's part: it keeps certificates in its archive, and proves payloads against them.
//!
//! | Object, under `settlement/` | Content |
//! |---|---|
//! | `terms/TERM` | the term |
//! | `handovers/TERM` | the certificate by which it names its successor |
//! | `roots/SLOT` | the certificate of the slot's root |
//! | `listings/SLOT` | the blob's true listings, from which any payload's path follows |
//! | `puts/TERM/SLOT` | nothing; a put was confirmed in that slot, so its root is worth relaying |
//!
//! Each follows from the chain alone, but for who is absent from a certificate. So any two writes of
//! an object are both good, and gateways can share an archive.

mod gathering;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use larkspur_gateway::Gateway;
use larkspur_gateway::retrieval::archive::{Archive, ArchiveError};
use larkspur_rollup::commitment::Commitment;
use larkspur_settlement::{Certificate, Listings, PayloadProof, Term};
use larkspur_wire::Malformed;
use parking_lot::Mutex;

use crate::desk::Desk;
use crate::share::Topic;

/// Why a gateway gives no term, certificate or proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant has its message")]
pub enum Lacking {
    #[error("the chain has named no such term to this gateway")]
    Term,
    #[error("this gateway has no certificate for that yet")]
    NotYet,
    #[error("that slot has left custody, and this gateway has nothing to prove it with")]
    Missed,
    #[error("the chain accepted no blob in that slot")]
    NoBlob,
    #[error("the blob that was certified in that slot does not hold this payload")]
    Unlisted,
    #[error("the signers certified another root than this gateway finds in that slot")]
    Disputed,
    #[error(transparent)]
    Archive(#[from] ArchiveError),
}

/// The part of a gateway that serves settlement. It gathers only while it [runs](Self::run).
pub struct Collector {
    desk: Arc<Desk>,
    gateway: Arc<Gateway>,
    /// What `puts/TERM` has for terms that have not expired, as far as this run has listed or written it.
    puts: Mutex<BTreeMap<u64, Puts>>,
}

#[derive(Default)]
struct Puts {
    slots: BTreeSet<u64>,
    is_listed: bool,
}

impl Collector {
    /// The collector that keeps the shares of `desk` in the archive of `gateway`.
    pub fn new(desk: Arc<Desk>, gateway: Arc<Gateway>) -> Arc<Self> {
        Arc::new(Self { desk, gateway, puts: Mutex::default() })
    }

    /// The term with this `number`, or else that of the latest decision.
    pub async fn term(&self, number: Option<u64>) -> Result<Term, Lacking> {
        let Some(number) = number else {
            let latest = self.desk.latest_decision().ok_or(Lacking::Term)?;
            return Ok(self.desk.roster_of(latest.info.slot).ok_or(Lacking::Term)?.term);
        };
        match self.desk.rosters().iter().find(|roster| roster.term.number == number) {
            Some(roster) => Ok(roster.term),
            None => {
                self.read(&format!("terms/{number}"), Term::from_bytes).await?.ok_or(Lacking::Term)
            }
        }
    }

    /// The certificate by which `term` names its successor, if there is one yet.
    pub async fn handover(&self, term: u64) -> Result<Option<Certificate>, ArchiveError> {
        self.read(&name_of(Topic { term, slot: None }), Certificate::from_bytes).await
    }

    /// The slots of `term` in which a gateway on this archive has confirmed a put.
    pub async fn slots_with_puts(&self, term: u64) -> Result<BTreeSet<u64>, ArchiveError> {
        if let Some(known) = self.puts.lock().get(&term).filter(|known| known.is_listed) {
            return Ok(known.slots.clone());
        }
        let mut slots = self.archive().annexed_in(&format!("puts/{term}")).await?;
        let live = BTreeSet::from_iter(self.desk.rosters().iter().map(|roster| roster.term.number));
        let mut puts = self.puts.lock();
        slots.extend(puts.remove(&term).unwrap_or_default().slots);
        puts.insert(term, Puts { slots: slots.clone(), is_listed: true });
        puts.retain(|term, _| live.contains(term));
        Ok(slots)
    }

    /// The certificate of the root of `slot`.
    pub async fn certificate(&self, slot: u64) -> Result<Certificate, Lacking> {
        let certificate = self.read(&format!("roots/{slot}"), Certificate::from_bytes).await?;
        certificate.ok_or_else(|| self.why_lacking(slot))
    }

    /// The path from a payload to its slot's root, once that root has a certificate.
    pub async fn prove(&self, commitment: &Commitment) -> Result<PayloadProof, Lacking> {
        if let Commitment::Generic(place, _) = commitment {
            let proof = self.prove_in(place.slot, commitment).await?;
            return (proof.commitment() == *commitment).then_some(proof).ok_or(Lacking::Unlisted);
        }
        let mut lacking = Lacking::NotYet;
        for slot in self.gateway.keeper.slots_listing(commitment.digest()).await? {
            match self.prove_in(slot, commitment).await {
                Ok(proof) => return Ok(proof),
                // A false listing says nothing of other slots.
                Err(Lacking::Unlisted) => {}
                Err(other) => lacking = other,
            }
        }
        Err(lacking)
    }

    /// The true listings of the blob of `slot`, as this gateway has found them.
    pub async fn listings(&self, slot: u64) -> Result<Listings, Lacking> {
        let listings = self.read(&format!("listings/{slot}"), Listings::from_bytes).await?;
        listings.ok_or_else(|| self.why_lacking(slot))
    }

    async fn prove_in(&self, slot: u64, commitment: &Commitment) -> Result<PayloadProof, Lacking> {
        let (certificate, listings) =
            tokio::try_join!(self.certificate(slot), self.listings(slot))?;
        if certificate.subject != listings.subject() {
            return Err(Lacking::Disputed);
        }
        listings.prove(commitment.digest()).ok_or(Lacking::Unlisted)
    }

    fn why_lacking(&self, slot: u64) -> Lacking {
        self.desk.state.read(|snapshot| match snapshot.decisions.settling(slot) {
            Some(decision) if decision.info.slot != slot || decision.accepted.is_none() => {
                Lacking::NoBlob
            }
            None if snapshot.decisions.expired() >= Some(slot) => Lacking::Missed,
            _ => Lacking::NotYet,
        })
    }

    async fn read<T>(
        &self,
        name: &str,
        decode: fn(&[u8]) -> Result<T, Malformed>,
    ) -> Result<Option<T>, ArchiveError> {
        match self.archive().annexed(name).await {
            Err(ArchiveError::Missing) => Ok(None),
            bytes => decode(&bytes?).map(Some).map_err(|Malformed| ArchiveError::Damaged),
        }
    }

    fn archive(&self) -> &Archive {
        &self.gateway.ledger.archive
    }
}

/// The object that has the certificate on `topic`.
fn name_of(topic: Topic) -> String {
    topic.slot.map_or(format!("handovers/{}", topic.term), |slot| format!("roots/{slot}"))
}
