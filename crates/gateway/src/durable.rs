//! Puts that outlive their connection and the gateway's process. `journal/durable-puts.md` has the design.
//!
//! Such a put is a file in the notebook, and in the archive's mirror of that, from before it is acknowledged
//! until its outcome is in the archive. In between it is published as any other put is, by a task that belongs to no caller.
//!
//! Invariants:
//! - An acknowledged put has its file, its outcome, or both. If it has both, the outcome counts.
//! - It fails only once the ledger has shown that no blob took it, unless its cause says otherwise.

mod mirror;
mod outcomes;
mod status;
mod task;

use std::time::Duration;

use larkspur_rollup::bundle::Payload;
use larkspur_rollup::commitment::Place;
use larkspur_rollup::namespace::PutId;
use larkspur_wire::Time;
use tokio::time::{Instant, sleep, timeout};

pub(crate) use self::mirror::Mirror;
pub(crate) use self::outcomes::Outcomes;
pub use self::status::PutStatus;
pub(crate) use self::task::Arrival;
use crate::admission::Client;
use crate::gateway::Gateway;
use crate::quota::Bill;
use crate::refusal::PutRefusal;
use crate::repeats::REPEATS_WITHIN;
use crate::retrieval::archive::ArchiveError;
use crate::retrieval::archive::outcomes::Outcome;
use crate::ticket::SHARES;

/// How long a client waits for the disk, and how long for the archive.
const TIMEOUT: Duration = Duration::from_secs(30);
/// The pause before a put that could have passed its client's earlier ones is tried again.
const TURN_RETRY_AFTER: Duration = Duration::from_secs(1);

/// What is known of earlier puts of a payload.
enum Past {
    /// A recent blob has it.
    Repeat(Outcome),
    /// Any outcome in this slot or a later one will be the new put's.
    Before(u64),
}

impl Gateway {
    /// Returns once `payload` is on this gateway's disk and in its archive, unless a recent blob has it already.
    pub async fn put_durably(
        &self,
        client: &Client,
        payload: Payload,
    ) -> Result<PutStatus, PutRefusal> {
        let give_up = Instant::now() + self.admission.patience;
        loop {
            match Box::pin(self.try_to_queue(client, payload.clone())).await {
                // That ends once the payload is published, or the client's line is.
                Err(PutRefusal::OutOfTurn) if Instant::now() + TURN_RETRY_AFTER < give_up => {
                    sleep(TURN_RETRY_AFTER).await
                }
                answer => return answer,
            }
        }
    }

    async fn try_to_queue(
        &self,
        client: &Client,
        payload: Payload,
    ) -> Result<PutStatus, PutRefusal> {
        let bill = async {
            self.recalled().await;
            self.last_offer_of_earlier_runs().await;
            self.bill(client, &payload).await
        };
        let (id, bill) =
            (payload.id(), timeout(TIMEOUT, bill).await.map_err(|_| self.why_unqueued())??);
        let (arrival, put, in_line) = loop {
            if self.is_queued(id).await? && self.share(client, id).await? {
                return self.acknowledge(id).await;
            }
            // In this order, no blob can show up between the two looks.
            let is_untraced = self.has_unseen_offers();
            let past = timeout(TIMEOUT, Box::pin(self.past_of(&payload, &bill))).await;
            let first_slot = match past.map_err(|_| PutRefusal::Unsure)?? {
                Past::Before(first_slot) => first_slot,
                Past::Repeat(outcome) => {
                    bill.charge().await;
                    return Ok(outcome.into());
                }
            };
            let stands = is_untraced
                || self.trails.get(id).is_some_and(|trail| {
                    self.is_undecided(trail.lapses)
                        || !self.sees_up_to(self.ledger.latest_decided())
                });
            let mut outbox = self.outbox.lock();
            if outbox.find(id).is_none() {
                let room = self.admission.admit(client, payload.bytes.len())?;
                bill.check()?;
                let ticket = outbox.join((client.id(), id), first_slot, stands, (self.clock)())?;
                let put = outbox.find(id).expect("it has just joined");
                let in_line = self.acknowledgements.join(self.admission.pseudonym(client));
                break (Arrival { ticket, payload, bill, room }, put, in_line);
            }
        };
        self.arrivals.lock().push(arrival);
        self.has_arrivals.notify_one();
        if !timeout(TIMEOUT, put.gets_queued()).await.map_err(|_| self.why_unqueued())? {
            return Err(PutRefusal::NoDisk);
        }
        in_line.turn().await;
        self.acknowledge(id).await
    }

    /// The answer to a put that has its place in line. It may have ended since.
    async fn acknowledge(&self, id: PutId) -> Result<PutStatus, PutRefusal> {
        self.status(id).await?.ok_or(PutRefusal::NoArchive)
    }

    /// Gives the queued put `id` a place in the line of `client`, on disk and in the archive too. False if it has ended.
    async fn share(&self, client: &Client, id: PutId) -> Result<bool, PutRefusal> {
        // Its place is fixed, and may be before this client's last put. So the answer must be 200, and not 202.
        if !self.outbox.lock().is_of(client.id(), id)
            && timeout(TIMEOUT, Box::pin(self.copy_of(id)))
                .await
                .map_err(|_| PutRefusal::Unsure)??
                .is_some()
        {
            timeout(TIMEOUT, self.durable_put_ended(id)).await.map_err(|_| PutRefusal::Unsure)?;
            return Ok(false);
        }
        let (records, in_line) = {
            let mut outbox = self.outbox.lock();
            if outbox.find(id).is_none() {
                return Ok(false);
            }
            let ticket = outbox.share((client.id(), id), (self.clock)())?;
            let records = ticket.map(|ticket| ticket.file(SHARES)).map(|file| {
                (self.ledger.notebook.append(file.clone(), String::new()), self.mirror.cell(file))
            });
            (records, self.acknowledgements.join(self.admission.pseudonym(client)))
        };
        if let Some((note, cell)) = records {
            timeout(TIMEOUT, note.saved()).await.map_err(|_| PutRefusal::NoDisk)??;
            let copied = timeout(TIMEOUT, Box::pin(self.mirror.fill(&cell, &[]))).await;
            copied.map_err(|_| PutRefusal::NoArchive)??;
        }
        in_line.turn().await;
        Ok(true)
    }

    /// Waits for the end of the durable put `id`, if there is one.
    pub(crate) async fn durable_put_ended(&self, id: PutId) {
        let Some(put) = self.outbox.lock().find(id) else { return };
        put.ended().await;
    }

    /// Looks for a recent put of `payload` of either kind, and confirms it from there.
    async fn past_of(&self, payload: &Payload, bill: &Bill) -> Result<Past, PutRefusal> {
        let id = payload.id();
        let was_whole = self.outcomes.is_whole();
        let first_slot = match self.ledger.archive.outcome(id).await {
            Ok(Outcome::Published(place, start))
                if (self.clock)().since(start) < REPEATS_WITHIN
                    // A copy of a live archive may have the outcome, and lack the payload.
                    && self.keeper.holds(&place, id.digest).await?
                    && !self.keeper.refutes(&place).await? =>
            {
                return Ok(Past::Repeat(Outcome::Published(place, start)));
            }
            Ok(Outcome::Published(place, _)) if was_whole => place.slot + 1,
            Ok(Outcome::Published(place, _)) => self.first_of_a_repeat().max(place.slot + 1),
            Err(error @ ArchiveError::Unreachable) => return Err(error.into()),
            Ok(Outcome::Failed(_)) | Err(ArchiveError::Missing) if was_whole => 0,
            // A repair may yet bring back the success of an old put.
            _ => self.first_of_a_repeat(),
        };
        self.ledger.check_identity().await?;
        let Some(slot) = self.copy_of(id).await? else {
            return Ok(Past::Before(first_slot.max(self.first_after_old_copies(id))));
        };
        self.open_unless_archived(bill, id.digest).await?;
        if let Ok(place) = self.read_back(slot, payload, false).await {
            let outcome = self.published(place);
            return Ok(Past::Repeat(self.outcomes.record(id, first_slot, &outcome).await?));
        }
        Ok(Past::Before(first_slot))
    }

    /// The slot after those that are too old for a repeat.
    fn first_of_a_repeat(&self) -> u64 {
        self.keeper.last_older_than(REPEATS_WITHIN).map_or(0, |old| old + 1)
    }

    /// The same, if a trail or a listing of `id` leads to older ones.
    fn first_after_old_copies(&self, id: PutId) -> u64 {
        let first = self.first_of_a_repeat();
        let may_have_one = self.trails.get(id).is_some_and(|trail| trail.unseen < first)
            || self.keeper.listing_among(id, Duration::MAX, |slot| slot < first).is_some();
        if may_have_one { first } else { 0 }
    }

    /// The recent slot that lists `id`. A payload that was never offered here need not wait for the
    /// ledger, since its task does that before any offer.
    async fn copy_of(&self, id: PutId) -> Result<Option<u64>, PutRefusal> {
        match self.trails.get(id) {
            Some(_) => Ok(self.find_copy(id).await),
            None => self.known_copy(id, self.ledger.latest_decided()).await,
        }
    }

    fn published(&self, place: Place) -> Outcome {
        let start: Option<Time> =
            self.state.read(|snapshot| Some(snapshot.decisions.get(place.slot)?.info.start));
        Outcome::Published(place, start.unwrap_or_else(|| (self.clock)()))
    }
}
