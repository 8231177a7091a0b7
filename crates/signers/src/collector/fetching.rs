//! Fetches from the gateway's sources the certificates and listings that it lacks, and archives them.
//!
//! No source is trusted. Invariant: a certificate counts only if a term that this gateway's own chain
//! has named signed it, and listings only if they have the root that such a certificate names.
//!
//! A term that expired before the gateway ran may never be named to it. A payload of such a term is proven
//! by listings that come from the blob itself, or that have the root which the asking client names.

use std::time::Duration;

use larkspur_gateway::retrieval::archive::Annex;
use larkspur_settlement::{Certificate, Hash, Listings, Subject, Term};
use tokio::time::timeout;

use super::{Collector, Lacking, Object};

/// How many fetches may run at once. A source can make each take 1 MiB.
pub(super) const FETCHES_MAX: usize = 8;
/// How long a client waits for the sources. That is less than a relay waits for the gateway.
const FETCHED_WITHIN: Duration = Duration::from_secs(10);
/// The same for what the gateway may yet make itself, so that a silent source holds up no relay for long.
const RECENT_FETCHED_WITHIN: Duration = Duration::from_millis(2500);

impl Collector {
    /// The certificate of the root of `slot`, which is `lacking` here.
    pub(super) async fn fetch_root(
        &self,
        slot: u64,
        lacking: Lacking,
    ) -> Result<Certificate, Lacking> {
        self.may_fetch(lacking)?;
        let term = self.term_of(slot).await?.ok_or(lacking)?;
        let check = move |bytes: &[u8]| signed_by(term, |subject| is_root_of(slot, subject), bytes);
        let certificate = self.fetch(Annex::Root, slot, lacking, check).await?;
        self.checks.lock().remove(&Object::Root(slot));
        Ok(certificate)
    }

    /// The handover of the term with this `number`, which is `lacking` here, if that is due.
    pub(super) async fn fetch_handover(
        &self,
        number: u64,
        lacking: Lacking,
    ) -> Result<Certificate, Lacking> {
        self.may_fetch(lacking)?;
        let due =
            self.desk.handovers().into_iter().find(|[roster, _]| roster.term.number == number);
        let [term, next] = due.ok_or(lacking)?.map(|roster| roster.term);
        let check = move |bytes: &[u8]| {
            signed_by(term, |subject| subject == Subject::Handover(next), bytes)
        };
        let certificate = self.fetch(Annex::Handover, number, lacking, check).await?;
        self.checks.lock().remove(&Object::Handover(number));
        Ok(certificate)
    }

    /// The listings of `slot`, which are `lacking` here, and whose root is `certified`.
    pub(super) async fn fetch_listings(
        &self,
        slot: u64,
        certified: Subject,
        lacking: Lacking,
    ) -> Result<Listings, Lacking> {
        self.may_fetch(lacking)?;
        let check = move |bytes: &[u8]| {
            Listings::from_bytes(bytes).ok().filter(|listings| listings.subject() == certified)
        };
        self.fetch(Annex::Listings, slot, lacking, check).await
    }

    /// The listings of `slot` that have this `root`. Only a client vouches for that, so they are not archived.
    pub(super) async fn borrow_listings(
        &self,
        slot: u64,
        root: Hash,
        lacking: Lacking,
    ) -> Result<Listings, Lacking> {
        self.may_fetch(lacking)?;
        let check = move |bytes: &[u8]| {
            let listings = Listings::from_bytes(bytes).ok()?;
            (is_root_of(slot, listings.subject()) && listings.root() == root).then_some(listings)
        };
        Ok(self.ask(Annex::Listings, slot, lacking, check).await?.0)
    }

    /// The listings that this gateway finds in the blob of `slot`, whose certificate is `lacking` here and
    /// whose term may be unknown. A source must show that their root has been signed. Its word cannot be
    /// checked, but decides only whether a true proof is given.
    pub(super) async fn listings_in_unknown_term(
        &self,
        slot: u64,
        lacking: Lacking,
    ) -> Result<Listings, Lacking> {
        self.may_fetch(lacking)?;
        if self.desk.roster_of(slot).is_some() {
            return Err(lacking);
        }
        let listings = match self.listings(slot).await {
            Ok(listings) => listings,
            Err(_) => timeout(FETCHED_WITHIN, Box::pin(self.find_listings(slot)))
                .await
                .ok()
                .flatten()
                .ok_or(lacking)?,
        };
        let subject = listings.subject();
        let check = move |bytes: &[u8]| {
            Certificate::from_bytes(bytes).ok().filter(|certificate| certificate.subject == subject)
        };
        self.ask(Annex::Root, slot, lacking, check).await.map(|_| listings)
    }

    /// Fails with `lacking` unless a source could help.
    fn may_fetch(&self, lacking: Lacking) -> Result<(), Lacking> {
        let is_useless = lacking == Lacking::NoBlob || self.gateway.ledger.sources.is_empty();
        if is_useless { Err(lacking) } else { Ok(()) }
    }

    async fn fetch<T: Send + 'static>(
        &self,
        annex: Annex,
        number: u64,
        lacking: Lacking,
        check: impl Fn(&[u8]) -> Option<T> + Clone + Send + Sync + 'static,
    ) -> Result<T, Lacking> {
        let (found, bytes) = self.ask(annex, number, lacking, check).await?;
        // If this fails, the archive reports it, and the next request fetches the object again.
        _ = self.archive().annex(&annex.name(number), &bytes).await;
        Ok(found)
    }

    /// The first answer of a source that passes `check`, with its bytes.
    async fn ask<T: Send + 'static>(
        &self,
        annex: Annex,
        number: u64,
        lacking: Lacking,
        check: impl Fn(&[u8]) -> Option<T> + Clone + Send + Sync + 'static,
    ) -> Result<(T, Vec<u8>), Lacking> {
        // A client gives up on what has been missed, so that is never said while a source may have it.
        let unanswered = if lacking == Lacking::Missed { Lacking::Sources } else { lacking };
        let ask = async {
            let (sources, _turn) = (&self.gateway.ledger.sources, self.fetches.acquire().await);
            match sources
                .annex(annex, number, move |bytes| Some((check(&bytes)?, bytes.into())))
                .await
            {
                Some(found) => Ok(found),
                None if unanswered != lacking && sources.all_lack(annex, number).await => {
                    Err(lacking)
                }
                None => Err(unanswered),
            }
        };
        let limit = if lacking == Lacking::NotYet { RECENT_FETCHED_WITHIN } else { FETCHED_WITHIN };
        timeout(limit, Box::pin(ask)).await.unwrap_or(Err(unanswered))
    }

    /// The last term that this gateway knows to begin at or before `slot`.
    pub(super) async fn term_of(&self, slot: u64) -> Result<Option<Term>, Lacking> {
        if let Some(roster) = self.desk.roster_of(slot) {
            return Ok(Some(roster.term));
        }
        let numbers = Vec::from_iter(self.gateway.ledger.annexed_in("terms").await?);
        let (mut rest, mut found) = (&numbers[..], None);
        while let (before, [middle, after @ ..]) = rest.split_at(rest.len() / 2) {
            let term = self.term(Some(*middle)).await?;
            (rest, found) =
                if term.first_slot <= slot { (after, Some(term)) } else { (before, found) };
        }
        Ok(found)
    }
}

fn is_root_of(slot: u64, subject: Subject) -> bool {
    matches!(subject, Subject::Root { slot: named, .. } if named == slot)
}

/// The certificate in `bytes`, if its subject is `wanted` and a quorum of `term` has signed it.
fn signed_by(term: Term, wanted: impl Fn(Subject) -> bool, bytes: &[u8]) -> Option<Certificate> {
    Certificate::from_bytes(bytes).ok().filter(|certificate| {
        certificate.term == term && wanted(certificate.subject) && certificate.check().is_ok()
    })
}
