//! Answering gets and making proofs: find the slots that list the payload, read it from the archive
//! or from the custodians, and check it against its digest.
//!
//! [`GetRefusal::Unknown`] halts a rollup. Invariant: it is said only if the ledger has the record
//! of every slot that the commitment could name, and each of them either does not list it or has been
//! seen to have other bytes in its place, and if the consensus client contradicts no record.
//! Every doubt, and every listing that cannot be read, is a
//! "not now".
//!
//! A generic commitment names its slot, so it is denied as soon as that is settled. For all else the
//! ledger has to reach the get's `Horizon`.

mod candidates;
mod denial;
mod history;
mod listings;
mod reads;
mod refusal;

use std::collections::{BTreeSet, HashMap};
use std::future::ready;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use larkspur_builder::hash_payload;
use larkspur_grid::Inclusion;
use larkspur_http::Party;
use larkspur_http::ration::{Claim, Ration};
use larkspur_rollup::bundle::{Digest, Payload};
use larkspur_rollup::commitment::{Commitment, Place};
use larkspur_rollup::proof::{Proof, TableColumns};
use larkspur_runtime::compute::compute;
use larkspur_wire::HeaderId;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::OnceCell;
use tokio::time::{Instant, timeout, timeout_at};

pub use self::listings::SlotListing;
pub use self::refusal::GetRefusal;
use self::refusal::completeness;
use super::archive::{ArchiveError, Receipt};
use super::clock::Clock;
use super::custodians::READS_MAX;
use super::horizon::Horizon;
use super::index::Volume;
use super::keeper::Keeper;
use super::ledger::Ledger;
use super::record::{Evidence, Listing, Record};
use super::shared_work::SharedWork;
use crate::memory::Memory;

/// The longest that a get waits for the chain to decide a slot.
const FINALITY_MAX: Duration = Duration::from_mins(30);
/// How many times its payload's bytes a proof takes, at most, since it has them in Base64 too.
const PROOF_WEIGHT: usize = 3;
/// How long a get waits for that memory. It then has the other half of its time to be read.
const MEMORY_PATIENCE: Duration = Duration::from_secs(30);
/// What a small read counts as, since whole segments are read.
const READ_BYTES_MIN: usize = 1 << 20;
/// Volumes of the index that all gets together search at once. Anybody can ask for a digest that
/// takes a read for each, and those must not crowd out the archive's other reads.
const VOLUMES_AT_ONCE: u32 = 16;
/// How long a get may search, however many places it has to try. Long slots add to it.
const PATIENCE: Duration = Duration::from_secs(60);
/// For how many slots a get waits for the ledger to grow: for the next slot to start, and to be decided.
const LEDGER_WAIT_SLOTS: u32 = 2;
/// How many false listings are remembered, at 72 bytes each. One more has them all forgotten.
const FALSE_LISTINGS_MAX: usize = 200_000;

/// On whose account the gateway reads for itself.
pub(crate) const OWN_READS: Party = Party::Client(0);

type Result<T, E = GetRefusal> = std::result::Result<T, E>;

/// A payload that has been checked against its digest, with its proof if that was asked for, and
/// the share of memory that they take.
type Found = (Bytes, Option<Proof>, Claim);

/// Some bytes of a blob, with its evidence if that was asked for. `None` is an audit's word that they are others.
type Read = Option<(Bytes, Option<Evidence>)>;

/// What a client asks for, and when it asked.
struct Query<'a> {
    party: Party,
    digest: Digest,
    /// Where the payload is, if the commitment says.
    place: Option<&'a Place>,
    needs_proof: bool,
    asked: Instant,
}

/// The part of a gateway that answers gets.
pub struct Finder {
    ledger: Arc<Ledger>,
    keeper: Arc<Keeper>,
    clock: Clock,
    memory: Ration,
    readers: Ration,
    volumes: Ration,
    /// The reads in progress, by slot, digest and bytes, and by whether they bring the evidence. The digest
    /// counts because an audit may refute one of two payloads that lie in the same columns.
    reads: SharedWork<(u64, Digest, Range<usize>, bool), Result<Read>>,
    /// The slots that the index gives for a digest, and that do not have it. Finding that out can
    /// take the read of a whole blob, so a get that runs out of time leaves less to do for the next.
    /// Each has the header of the blob that was looked at, since a false record can be replaced.
    false_listings: Mutex<HashMap<(u64, Digest), HeaderId>>,
}

impl Finder {
    /// A finder that searches `ledger`, and has `keeper` fetch what the archive lacks.
    pub fn new(ledger: Arc<Ledger>, keeper: Arc<Keeper>, clock: Clock, memory: &Memory) -> Self {
        let memory = Ration::new("bytes of unread answers", memory.gets_bytes_max, 2.0)
            .within(Some(memory.gets.clone()));
        let [readers, volumes] =
            [READS_MAX, VOLUMES_AT_ONCE as usize].map(|count| Ration::new("reads", count, 1.0));
        Self {
            ledger,
            keeper,
            clock,
            memory,
            reads: SharedWork::default(),
            readers,
            volumes,
            false_listings: Mutex::default(),
        }
    }

    /// The payload that `commitment` names. It is on the account of `party` until the share is dropped.
    pub async fn get_for(&self, party: Party, commitment: &Commitment) -> Result<(Bytes, Claim)> {
        let (payload, _, room) = self.find(party, commitment, false).await?;
        Ok((payload, room))
    }

    /// A proof that the payload which `commitment` names was published.
    pub async fn prove_for(&self, party: Party, commitment: &Commitment) -> Result<(Proof, Claim)> {
        let (_, proof, room) = self.find(party, commitment, true).await?;
        Ok((proof.expect("it was asked for"), room))
    }

    /// Whether the gets of `party` have been waiting for so long that more should be refused.
    pub fn is_backlogged(&self, party: Party) -> bool {
        self.memory.is_backlogged(party)
    }

    /// Whether the archive says that it has the payload with this `digest`.
    pub async fn is_archived(&self, digest: Digest) -> bool {
        self.ledger.archive.slot_of(digest).await.is_ok()
    }

    /// The length of the blob that the chain accepted in a recent `slot`, once it is in the ledger.
    pub fn blob_length(&self, slot: u64) -> Option<usize> {
        Some(self.ledger.catalogue.borrow().recent.get(&slot)?.blob.as_ref()?.layout.length())
    }

    async fn find(
        &self,
        party: Party,
        commitment: &Commitment,
        needs_proof: bool,
    ) -> Result<Found> {
        let place = if let Commitment::Generic(place, _) = commitment { Some(place) } else { None };
        let query =
            Query { party, digest: commitment.digest(), place, needs_proof, asked: Instant::now() };
        let is_recalled = || self.ledger.catalogue.borrow().has_earlier_disputes;
        let begin = || (is_recalled(), Horizon::new(&self.ledger, &self.clock));
        let (mut is_paced, mut horizon) = begin();
        // The search's own wait for the ledger must end first, or finality is never waited for.
        let patience = PATIENCE.max((LEDGER_WAIT_SLOTS + 1) * self.slot_gap());
        let outcome = loop {
            let outcome = timeout(patience, self.look(&query, &mut horizon)).await;
            match outcome.unwrap_or(Err(GetRefusal::Unread)) {
                Err(GetRefusal::Behind) if self.waits_for_finality(&query, &mut horizon).await => {}
                // The last run's pace is read just before its disputes, and may put the horizon off.
                Err(GetRefusal::Unknown) if !is_recalled() => break Err(GetRefusal::Unrecalled),
                Err(GetRefusal::Unknown) if !is_paced => (is_paced, horizon) = begin(),
                outcome => break outcome,
            }
        };
        match outcome {
            Err(GetRefusal::Unknown) => Err(Box::pin(self.deny(&query)).await),
            Err(GetRefusal::Archive(ArchiveError::Missing)) if !self.ledger.sources.is_empty() => {
                Err(GetRefusal::Sources)
            }
            Err(GetRefusal::Gap(slot)) if !self.ledger.sources.is_empty() => {
                Err(GetRefusal::Unfilled(slot))
            }
            Err(GetRefusal::Behind) if horizon.is_unreported() => Err(GetRefusal::Unreported),
            outcome => outcome,
        }
    }

    /// Asks the archive first, since another gateway may have written to it a moment ago, and then
    /// searches the ledger.
    async fn look(&self, query: &Query<'_>, horizon: &mut Horizon<'_>) -> Result<Found> {
        let first = match query.place {
            Some(place) => match self.try_slot(place.slot, query).await {
                Err(GetRefusal::Gap(_)) => Err(GetRefusal::Unknown),
                // Another gateway may have written a record that this one's client will dispute.
                Err(GetRefusal::Unknown) if !self.is_old(place.slot) => Err(GetRefusal::Unknown),
                outcome => return outcome,
            },
            None => match self.ledger.archive.slot_of(query.digest).await {
                Ok(slot) => match self.try_slot(slot, query).await {
                    Err(GetRefusal::Unknown) => {
                        return self.search_past_pointer(query, horizon).await;
                    }
                    outcome => outcome,
                },
                Err(ArchiveError::Missing) => Err(GetRefusal::Unknown),
                Err(error) => Err(error.into()),
            },
        };
        match first {
            Ok(found) => Ok(found),
            Err(refusal) => self.search(query, horizon, refusal).await,
        }
    }

    /// Searches the whole ledger for a payload whose pointer has led nowhere, and still rules out a 404.
    async fn search_past_pointer(
        &self,
        query: &Query<'_>,
        horizon: &mut Horizon<'_>,
    ) -> Result<Found> {
        match Box::pin(self.search(query, horizon, GetRefusal::Unknown)).await {
            Err(GetRefusal::Unknown) => Err(ArchiveError::Damaged.into()),
            outcome => outcome,
        }
    }

    /// Waits for the ledger to reach `horizon`, and tells whether it has. It waits only while that is
    /// in sight, and for as long as the ledger grows at its usual pace.
    ///
    /// No timeout may cut this short. A repeat begins anew, so a late chain would then have no 404s.
    async fn waits_for_finality(&self, query: &Query<'_>, horizon: &mut Horizon<'_>) -> bool {
        let mut catalogue = self.ledger.catalogue.subscribe();
        if horizon.reached(&catalogue.borrow()).is_some() {
            return false;
        }
        while horizon.reached(&catalogue.borrow_and_update()).is_none() {
            let grown = catalogue.borrow().grown;
            let delay = self.ledger.state.read(|snapshot| snapshot.finality.delay());
            let give_up = (grown + LEDGER_WAIT_SLOTS * self.slot_gap() + delay)
                .min(query.asked + FINALITY_MAX);
            if !horizon.is_in_sight()
                || timeout_at(give_up, horizon.news(&mut catalogue)).await.is_err()
            {
                return false;
            }
        }
        true
    }

    /// The time between the chain's slots, which may be more than a slot's length. It says only how
    /// long a get waits, and never how far the ledger must reach.
    fn slot_gap(&self) -> Duration {
        self.ledger.state.read(|snapshot| snapshot.schedule.pace())
    }

    /// Whether `slot` is before all the recent records that this gateway has taken in, and its client
    /// has sent no decision on it that may yet contradict the archive's record.
    fn is_old(&self, slot: u64) -> bool {
        self.ledger.state.read(|snapshot| snapshot.decisions.settling(slot).is_none())
            && self
                .ledger
                .catalogue
                .borrow()
                .recent
                .keys()
                .next()
                .is_some_and(|first| slot < *first)
    }

    /// Tries every slot that lists the payload, until the ledger rules out any more. `refusal` is
    /// the answer so far, and any doubt that is met on the way takes the place of an "unknown".
    ///
    /// The last hour's slots come first, from the earliest. Any builder can list a digest falsely,
    /// but only once it has learnt it, which is seldom long before the payload is published.
    async fn search(
        &self,
        query: &Query<'_>,
        horizon: &mut Horizon<'_>,
        mut refusal: GetRefusal,
    ) -> Result<Found> {
        let mut catalogue = self.ledger.catalogue.subscribe();
        let give_up = Instant::now() + LEDGER_WAIT_SLOTS * self.slot_gap();
        let (mut tried, mut searched) = (BTreeSet::new(), BTreeSet::new());
        let revision = OnceCell::new();
        let may_hold = |slot: &u64| query.place.is_none_or(|place| place.slot == *slot);
        loop {
            let first_served = self.ledger.first_served();
            // All three are of one moment, so that no record can slip between them.
            let (slots, volumes, completeness) = {
                let catalogue = catalogue.borrow_and_update();
                let lists = |record: &&Arc<Record>| {
                    let place = record.place_of(query.digest);
                    place.is_some_and(|place| query.place.is_none_or(|wanted| *wanted == place))
                };
                let [recent, pending] = [&catalogue.recent, &catalogue.pending]
                    .map(|records| records.values().filter(lists).map(|it| it.slot()));
                let slots = recent.chain(pending).chain(catalogue.index.search(query.digest));
                let is_wanted = |volume: &&Arc<Volume>| {
                    query.place.is_none_or(|place| volume.settles.contains(&place.slot))
                        && searched.insert(volume.number)
                };
                let volumes = Vec::from_iter(
                    catalogue.index.sealed.values().rev().filter(is_wanted).cloned(),
                );
                let slots_asked = (first_served, horizon.reached(&catalogue));
                let completeness = match completeness(&catalogue, query.place, slots_asked) {
                    Ok(()) if self.ledger.has_unvetted(&catalogue) => Err(GetRefusal::Behind),
                    completeness => completeness,
                };
                (Vec::from_iter(slots), volumes, completeness)
            };
            let sealed =
                stream::iter(volumes).map(|volume| self.search_volume(volume, &revision, query));
            let batches =
                stream::iter([Ok(slots)]).chain(sealed.buffered(VOLUMES_AT_ONCE as usize));
            let slots = batches
                .map_ok(|slots| stream::iter(slots).map(Ok))
                .try_flatten()
                .try_filter(|slot| ready(may_hold(slot) && tried.insert(*slot)));
            if let Some(found) = self.try_slots(slots.boxed(), query, &mut refusal).await {
                return Ok(found);
            }
            let (Err(incomplete), GetRefusal::Unknown) = (completeness, refusal) else {
                return Err(refusal);
            };
            timeout_at(give_up, horizon.news(&mut catalogue)).await.map_err(|_| incomplete)?;
        }
    }

    /// Reads the payload from the blob of `slot`. "Unknown" means that the ledger's record of that
    /// slot does not list it or lists it falsely, and a gap that there is no record.
    async fn try_slot(&self, slot: u64, query: &Query<'_>) -> Result<Found> {
        let refuted = self.false_listings().get(&(slot, query.digest)).copied();
        let place_in = |record: &Record| {
            let place = record.place_of(query.digest).filter(|place| !place.range.is_empty());
            place.filter(|place| query.place.is_none_or(|wanted| wanted == place))
        };
        let (known, is_pending) = {
            let catalogue = self.ledger.catalogue.borrow();
            let pending = catalogue.pending.get(&slot).filter(|it| place_in(it).is_some());
            let recent = catalogue.recent.get(&slot);
            (recent.or(pending).cloned(), recent.is_none() && pending.is_some())
        };
        let record = match known {
            Some(record) => record,
            // If another record has taken this one's place, the digest's pointer rules out a 404.
            None if refuted.is_some() && query.place.is_none() => return Err(GetRefusal::Unknown),
            None => Arc::new(self.archived_record(slot).await?),
        };
        let listing = record.blob.as_ref().filter(|blob| Some(blob.header) != refuted);
        let listing = listing.ok_or(GetRefusal::Unknown)?;
        let Some(place) = place_in(&record) else {
            // Thousands of records may list a digest that only starts alike.
            if query.place.is_none() {
                self.false_listings().insert((slot, query.digest), listing.header);
            }
            return Err(GetRefusal::Unknown);
        };
        let (bytes, whole) = (place.bytes(), listing.layout.whole_columns(&place.bytes()));
        let weight =
            (whole.len() * if query.needs_proof { PROOF_WEIGHT } else { 1 }).max(READ_BYTES_MIN);
        let room = self.room(query.party, weight).await?;
        if !query.needs_proof
            && let Some(payload) = self.ledger.read_foreseen(&record, &bytes).await
            && payload.digest == query.digest
        {
            return Ok((payload.bytes, None, room));
        }
        let refute = || {
            // The ledger may yet refuse a pending record, for one that has the payload.
            if is_pending {
                return GetRefusal::Behind;
            }
            self.false_listings().insert((slot, query.digest), listing.header);
            GetRefusal::Unknown
        };
        let (around, evidence) =
            self.read(&record, listing, &whole, query).await?.ok_or_else(refute)?;
        let payload = around.slice(bytes.start - whole.start..bytes.end - whole.start);
        let Payload { digest, bytes: payload, .. } = hash_payload(payload).await;
        if digest != query.digest {
            return Err(refute());
        }
        let Some(Evidence { accepted, manifest }) = evidence else {
            return Ok((payload, None, room));
        };
        let (front, page) = listing.columns_for(digest);
        let is_apart = listing.table_columns(&bytes).is_some();
        let (front, page) = tokio::try_join!(
            self.read_table(&record, listing, is_apart.then_some(front), query),
            self.read_table(&record, listing, page.filter(|_| is_apart), query)
        )?;
        let offset = bytes.start;
        let parts = compute(around.len() + listing.layout.column_bytes(), move || {
            let prove = |columns: Option<(usize, Bytes)>| {
                columns
                    .map(|(offset, bytes)| TableColumns::prove(&manifest, offset, bytes))
                    .transpose()
                    .ok()
            };
            Some((prove(front)?, prove(page)?, Inclusion::prove(&manifest, bytes, &around).ok()?))
        });
        let (table, page, inclusion) = parts.await.ok_or(GetRefusal::Unprovable)?;
        let proof = Proof { accepted, offset, payload: payload.clone(), inclusion, table, page };
        Ok((payload, Some(proof), room))
    }

    /// Any `columns` of the table that a proof needs, after their offset.
    ///
    /// The archive owes them only under a receipt. If a put has none for them and no decision on it
    /// can come, it gets a proof that shows where its bytes are and no more.
    async fn read_table(
        &self,
        record: &Record,
        listing: &Listing,
        columns: Option<Range<usize>>,
        query: &Query<'_>,
    ) -> Result<Option<(usize, Bytes)>> {
        let Some(columns) = columns else { return Ok(None) };
        match Box::pin(self.read(record, listing, &columns, query)).await {
            Err(missing @ GetRefusal::Archive(ArchiveError::Missing)) => {
                let kept = self.ledger.archive.receipts(record.slot()).await?;
                let was_never_kept = self.is_old(record.slot())
                    && self.ledger.state.read(|it| it.missing_decisions().next().is_none())
                    && kept.contains(&Receipt::Payload(query.digest))
                    && !kept.contains(&Receipt::Table)
                    && !kept.contains(&Receipt::All);
                was_never_kept.then_some(None).ok_or(missing)
            }
            read => Ok(Some((columns.start, read?.ok_or(ArchiveError::Damaged)?.0))),
        }
    }

    async fn archived_record(&self, slot: u64) -> Result<Record> {
        let archive = &self.ledger.archive;
        archive.insist(|| archive.record(slot)).await.map_err(|error| match error {
            ArchiveError::Missing => GetRefusal::Gap(slot),
            ArchiveError::Unreachable => error.into(),
            ArchiveError::Damaged | ArchiveError::Unreadable => {
                self.keeper.suspect(slot);
                error.into()
            }
        })
    }

    fn false_listings(&self) -> MutexGuard<'_, HashMap<(u64, Digest), HeaderId>> {
        let mut listings = self.false_listings.lock();
        if listings.len() > FALSE_LISTINGS_MAX {
            listings.clear();
        }
        listings
    }

    /// Waits for so many `bytes` of memory, on the account of `party`.
    async fn room(&self, party: Party, bytes: usize) -> Result<Claim> {
        let room = timeout(MEMORY_PATIENCE, self.memory.claim(party, bytes)).await;
        room.map_err(|_| GetRefusal::Busy)
    }
}

/// The calls of a gateway's only client.
#[cfg(test)]
impl Finder {
    pub(crate) async fn get(&self, commitment: &Commitment) -> Result<Bytes> {
        Ok(self.get_for(Party::Key([0; 32]), commitment).await?.0)
    }

    pub(crate) async fn prove(&self, commitment: &Commitment) -> Result<Proof> {
        Ok(self.prove_for(Party::Key([0; 32]), commitment).await?.0)
    }
}
