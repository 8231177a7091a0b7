//! A gateway's part: it keeps certificates in its archive, and proves payloads against them.
//!
//! | Object, under `settlement/` | Content |
//! |---|---|
//! | `terms/TERM` | the term |
//! | `handovers/TERM` | the certificate by which it names its successor |
//! | `roots/SLOT` | the certificate of the slot's root |
//! | `listings/SLOT` | the blob's true listings, from which any payload's path follows |
//! | `puts/TERM/SLOT` | nothing; a put was confirmed in that slot, so its root is worth relaying |
//! | `copies/KECCAK/SLOT` | nothing; that payload was confirmed in that slot, and later in another |
//!
//! Each follows from the chain alone, but for who is absent from a certificate. So any two writes of
//! an object are both good, and gateways can share an archive.
//!
//! Terms that have not expired, and their certificates of the last hour, are in memory too. They are
//! served from there, so a failing archive stops no handover, and `repair` writes them again.
//! What is in neither place is asked of the gateway's sources, by `fetching`.

mod fetching;
mod gathering;
mod puts;
mod repair;
mod status;

use std::collections::BTreeMap;
use std::sync::Arc;

use larkspur_gateway::Gateway;
use larkspur_gateway::retrieval::archive::{Annex, Archive, ArchiveError};
use larkspur_rollup::commitment::Commitment;
use larkspur_settlement::{Certificate, Hash, Listings, PayloadProof, Term};
use larkspur_wire::Malformed;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use self::fetching::FETCHES_MAX;
use self::puts::Puts;
use self::repair::Check;
pub use self::status::Status;
use crate::desk::Desk;
use crate::share::Topic;

/// How many of the oldest earlier slots of a payload are named, and how many of the latest.
const COPIES_MAX: usize = 4;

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
    #[error("this gateway lacks that, and one of its `archive.sources` fails")]
    Sources,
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
    puts: Mutex<Puts>,
    /// The best certificate that is known on each handover that is due, and on each slot in custody.
    certificates: Mutex<BTreeMap<Object, Certificate>>,
    checks: Mutex<BTreeMap<Object, Check>>,
    status: Mutex<Status>,
    fetches: Semaphore,
}

/// An object under `settlement/`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Object {
    Term(u64),
    Handover(u64),
    Root(u64),
    Listings(u64),
    Put { term: u64, slot: u64 },
}

impl Object {
    /// The object that has the certificate on `topic`.
    fn of(topic: Topic) -> Self {
        topic.slot.map_or(Self::Handover(topic.term), Self::Root)
    }

    fn name(self) -> String {
        match self {
            Self::Term(term) => format!("terms/{term}"),
            Self::Handover(term) => Annex::Handover.name(term),
            Self::Root(slot) => Annex::Root.name(slot),
            Self::Listings(slot) => Annex::Listings.name(slot),
            Self::Put { term, slot } => format!("puts/{term}/{slot}"),
        }
    }
}

impl Collector {
    /// The collector that keeps the shares of `desk` in the archive of `gateway`.
    pub fn new(desk: Arc<Desk>, gateway: Arc<Gateway>) -> Arc<Self> {
        let (puts, certificates, checks, status) = Default::default();
        let fetches = Semaphore::new(FETCHES_MAX);
        Arc::new(Self { desk, gateway, puts, certificates, checks, status, fetches })
    }

    /// The term with this `number`, or else that of the latest decision.
    pub async fn term(&self, number: Option<u64>) -> Result<Term, Lacking> {
        let Some(number) = number else { return self.current_term().ok_or(Lacking::Term) };
        match self.desk.named_terms().into_iter().find(|term| term.number == number) {
            Some(term) => Ok(term),
            None => match self.read(Object::Term(number), Term::from_bytes).await {
                Ok(Some(term)) => Ok(term),
                // Its handover begins with it.
                lacking => match self.certificate_in(Object::Handover(number)).await {
                    Ok(Some(handover)) => Ok(handover.term),
                    _ => lacking?.ok_or(Lacking::Term),
                },
            },
        }
    }

    /// The number of the last term before `number` that this gateway knows, and that is not void.
    pub async fn term_before(&self, number: u64) -> Result<Option<u64>, ArchiveError> {
        let Some(before) = self.desk.last_not_void_before(number) else { return Ok(None) };
        if self.term(Some(before)).await.is_ok() {
            return Ok(Some(before));
        }
        let mut known = self.gateway.ledger.annexed_in("terms").await?;
        known.extend(self.desk.rosters().iter().map(|roster| roster.term.number));
        Ok(known.range(..number).next_back().copied())
    }

    /// The numbers of the terms before `term` that may not have expired, in order.
    pub fn unexpired_before(&self, term: &Term) -> impl Iterator<Item = u64> {
        let numbers = self.desk.rosters().into_iter().map(|roster| roster.term.number);
        numbers.filter(|number| *number < term.number)
    }

    /// Whether a repeated put can still be confirmed in a slot before `term`, as it can for half of a slot's custody.
    ///
    /// After a start the earlier decisions may yet be missing. The oldest that is known then stands in for them.
    pub fn is_young(&self, term: &Term) -> bool {
        let repeats_within = self.desk.network.timing.custody() / 2;
        self.desk.state.read(|snapshot| {
            let Some(latest) = snapshot.decisions.latest() else { return true };
            let before =
                snapshot.decisions.iter().filter(|decision| decision.info.slot < term.first_slot);
            before
                .last()
                .or(snapshot.decisions.iter().next())
                .is_some_and(|last| latest.info.start.since(last.info.start) <= repeats_within)
        })
    }

    /// The certificate by which `term` names its successor, if there is one yet.
    pub async fn handover(&self, term: u64) -> Result<Option<Certificate>, ArchiveError> {
        let own = self.certificate_in(Object::Handover(term)).await;
        let lacking = match own {
            Ok(Some(_)) => return own,
            Ok(None) => Lacking::NotYet,
            Err(error) => error.into(),
        };
        self.fetch_handover(term, lacking).await.map(Some).or(own)
    }

    /// The certificate of the root of `slot`.
    pub async fn certificate(&self, slot: u64) -> Result<Certificate, Lacking> {
        let lacking = match self.certificate_in(Object::Root(slot)).await {
            Ok(Some(certificate)) => return Ok(certificate),
            Ok(None) => self.why_lacking(slot),
            Err(error) => error.into(),
        };
        self.fetch_root(slot, lacking).await
    }

    /// The slots that may have a payload. The oldest with a put comes first, since a relay has sent its
    /// root, and publishing the same bytes again must not change their proof.
    pub async fn slots_of(&self, commitment: &Commitment) -> Result<Vec<u64>, ArchiveError> {
        if let Commitment::Generic(place, _) = commitment {
            return Ok(vec![place.slot]);
        }
        let (mut slots, digest) = (Vec::new(), commitment.digest());
        let earlier = Vec::from_iter(self.archive().earlier_slots_of(digest).await?);
        // Only the first can be a slot that was archived with no put, as every blob of a full archive is.
        let (others, own) = match earlier.first() {
            Some(&first) => earlier.split_at((!self.archive().has_put_in(first).await?).into()),
            None => Default::default(),
        };
        let ends = own.iter().take(COPIES_MAX).chain(&own[own.len().saturating_sub(COPIES_MAX)..]);
        for slot in ends.chain(&self.gateway.keeper.slots_listing(digest).await?).chain(others) {
            if !slots.contains(slot) {
                slots.push(*slot);
            }
        }
        Ok(slots)
    }

    /// The path from a payload to the root of the first of `slots` that has it, and has a certificate.
    pub async fn prove(
        &self,
        commitment: &Commitment,
        slots: &[u64],
    ) -> Result<PayloadProof, Lacking> {
        let mut lacking = Lacking::NotYet;
        for &slot in slots {
            match self.prove_in(slot, commitment).await {
                Ok(proof) => return Ok(proof),
                // A false listing says nothing of other slots.
                Err(Lacking::Unlisted) if matches!(commitment, Commitment::Keccak(_)) => {}
                // The contract may have this slot's root, and not that of the next.
                Err(failure @ Lacking::Archive(ArchiveError::Unreachable)) => return Err(failure),
                Err(other) => lacking = other,
            }
        }
        Err(lacking)
    }

    /// The true listings of the blob of `slot`, as this gateway has found them.
    async fn listings(&self, slot: u64) -> Result<Listings, Lacking> {
        let listings = self.read(Object::Listings(slot), Listings::from_bytes).await?;
        listings.ok_or_else(|| self.why_lacking(slot))
    }

    /// The path from a payload to the root of `slot`, once that has a certificate.
    pub async fn prove_in(
        &self,
        slot: u64,
        commitment: &Commitment,
    ) -> Result<PayloadProof, Lacking> {
        let (certificate, listings) = tokio::join!(self.certificate(slot), self.listings(slot));
        let certified = match certificate {
            // The slot had a certificate, and a contract that has taken it needs it no more.
            Err(_) if self.archive().damaged_annexes().contains(&Object::Root(slot).name()) => None,
            Err(lacking) => {
                let listings = self.listings_in_unknown_term(slot, lacking).await?;
                return self.path(slot, &listings, commitment);
            }
            Ok(certificate) => Some(certificate.subject),
        };
        let listings = match (listings, certified) {
            (Err(lacking), Some(subject)) => self.fetch_listings(slot, subject, lacking).await?,
            (listings, _) => listings?,
        };
        if certified.is_some_and(|subject| subject != listings.subject()) {
            return Err(Lacking::Disputed);
        }
        self.path(slot, &listings, commitment)
    }

    /// The path from a payload to the `root` that a client's contract has for `slot`. It needs no certificate.
    pub async fn prove_against(
        &self,
        slot: u64,
        root: Hash,
        commitment: &Commitment,
    ) -> Result<PayloadProof, Lacking> {
        let listings = match self.listings(slot).await {
            Ok(listings) if listings.root() != root => return Err(Lacking::Disputed),
            Ok(listings) => listings,
            Err(lacking) => self.borrow_listings(slot, root, lacking).await?,
        };
        self.path(slot, &listings, commitment)
    }

    fn path(
        &self,
        slot: u64,
        listings: &Listings,
        commitment: &Commitment,
    ) -> Result<PayloadProof, Lacking> {
        self.look_for_puts(|other| other == slot);
        let is_named = |proof: &PayloadProof| {
            matches!(commitment, Commitment::Keccak(_)) || proof.commitment() == *commitment
        };
        listings.prove(commitment.digest()).filter(is_named).ok_or(Lacking::Unlisted)
    }

    async fn certificate_in(&self, object: Object) -> Result<Option<Certificate>, ArchiveError> {
        let known = self.certificates.lock().get(&object).cloned();
        match known {
            Some(certificate) => {
                self.suspect(object);
                Ok(Some(certificate))
            }
            None => self.read(object, Certificate::from_bytes).await,
        }
    }

    fn current_term(&self) -> Option<Term> {
        Some(self.desk.roster_of(self.desk.latest_decision()?.info.slot)?.term)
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
        object: Object,
        decode: fn(&[u8]) -> Result<T, Malformed>,
    ) -> Result<Option<T>, ArchiveError> {
        let found = match self.gateway.ledger.annexed(&object.name()).await {
            Ok(bytes) => decode(&bytes).map(Some).map_err(|Malformed| ArchiveError::Damaged),
            Err(ArchiveError::Missing) => Ok(None),
            Err(error) => Err(error),
        };
        if !matches!(found, Ok(Some(_))) {
            self.suspect(object);
        }
        found
    }

    fn archive(&self) -> &Archive {
        &self.gateway.ledger.archive
    }
}
