//! Puts that outlive their connection and the gateway's process. `journal/durable-puts.md` has the design.
//!
//! Such a put is a file in the notebook from before it is acknowledged until its outcome is in the
//! archive. In between it is published as any other put is, by a task that belongs to no caller.
//!
//! Invariants:
//! - An acknowledged put has its file, its outcome, or both.
//! - It fails only once the ledger has shown that no blob took it, unless its cause says otherwise.

use std::sync::Arc;
use std::time::Duration;

use larkspur_builder::hash_payload;
use larkspur_http::Party;
use larkspur_rollup::bundle::Payload;
use larkspur_rollup::commitment::Place;
use larkspur_rollup::namespace::PutId;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::FINALITY_MAX;
use crate::admission::Client;
use crate::gateway::Gateway;
use crate::notebook::DRAFT;
use crate::outbox::{Arrival, FOLDER, Ticket, Unended};
use crate::publish::Terms;
use crate::put::REPEATS_WITHIN;
use crate::refusal::PutRefusal;
use crate::retrieval::archive::ArchiveError;
use crate::retrieval::archive::outcomes::Outcome;

/// How many times a gateway's patience a durable put is offered for.
const PATIENCES: u32 = 10;
/// How many times the chain's delay in deciding is added to that. Each try takes one.
const FINALITIES: u32 = 4;
/// How long a client waits for its payload to be on disk.
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
/// The pause before anything that has failed is tried again.
const RETRY_AFTER: Duration = Duration::from_secs(2);
/// How often a file that cannot be read is tried, before its put fails.
const READS_MAX: usize = 30;

/// Where a durable put stands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PutStatus {
    /// It is on disk, and is being offered.
    Queued {
        /// The first slot that may have it, if the chain has announced any.
        expected_slot: Option<u64>,
    },
    /// It is in a blob that the chain accepted, and in the archive.
    Published(Place),
    /// The gateway has given it up, for this cause.
    Failed(String),
}

impl Gateway {
    /// Returns once `payload` is on this gateway's disk, unless a recent blob has it already.
    pub async fn put_durably(
        &self,
        client: &Client,
        payload: Payload,
    ) -> Result<PutStatus, PutRefusal> {
        timeout(WRITE_TIMEOUT, self.recalled()).await.map_err(|_| PutRefusal::NoDisk)?;
        let (id, bytes) = (payload.id(), payload.bytes.len());
        if let Some(put) = self.outbox.find(id) {
            return self.acknowledge(id, put).await;
        }
        self.sync_quota(client).await;
        if let Some(place) = self.confirm_durable_repeat(&payload).await? {
            return Ok(PutStatus::Published(place));
        }
        let room = self.admission.admit(client, bytes)?;
        let spent = client.pay_for(bytes).map_err(PutRefusal::QuotaSpent)?;
        let (put, ticket) = self.outbox.join(client.id(), id);
        if let Some(ticket) = ticket {
            self.arrivals.lock().push((ticket, payload, room));
            self.has_arrivals.notify_one();
        }
        let answer = self.acknowledge(id, put).await;
        match spent {
            Some(spent) if answer.is_err() || ticket.is_none() => spent.refund(),
            spent => drop(spent),
        }
        self.sync_quota(client).await;
        answer
    }

    /// Where the durable put `id` stands, or `None` if neither this gateway nor its archive knows of it.
    pub async fn status(&self, id: PutId) -> Result<Option<PutStatus>, PutRefusal> {
        timeout(WRITE_TIMEOUT, self.recalled()).await.map_err(|_| PutRefusal::NoDisk)?;
        // A put leaves the outbox only after its outcome is written, so this order misses none.
        if let Some(put) = self.outbox.find(id) {
            return self.acknowledge(id, put).await.map(Some);
        }
        self.recorded_status(id).await
    }

    async fn recorded_status(&self, id: PutId) -> Result<Option<PutStatus>, PutRefusal> {
        match self.ledger.archive.outcome(id).await {
            Ok(Outcome::Published(place, _)) => Ok(Some(PutStatus::Published(place))),
            Ok(Outcome::Failed(cause)) => Ok(Some(PutStatus::Failed(cause))),
            Err(ArchiveError::Missing) => Ok(None),
            Err(_) => Err(PutRefusal::NoArchive),
        }
    }

    async fn acknowledge(&self, id: PutId, put: Unended) -> Result<PutStatus, PutRefusal> {
        if timeout(WRITE_TIMEOUT, put.written()).await != Ok(true) {
            return Err(PutRefusal::NoDisk);
        }
        let next_slot = self.ledger.state.read(|snapshot| {
            let open = snapshot.schedule.slots.values().find(|info| (self.clock)() < info.start);
            open.map(|info| info.slot)
                .or_else(|| snapshot.schedule.slots.keys().next_back()?.checked_add(1))
        });
        let trail =
            self.trails.get(id).filter(|trail| (self.clock)().since(trail.lapses) < FINALITY_MAX);
        // It may have ended since it was found, and its trail has then gone too.
        if self.outbox.find(id).is_none()
            && let Some(status) = self.recorded_status(id).await?
        {
            return Ok(status);
        }
        let expected_slot = trail.map(|trail| trail.unseen).or(next_slot);
        Ok(PutStatus::Queued { expected_slot })
    }

    /// The place of `payload`, if a put of either kind has lately been confirmed on this archive.
    async fn confirm_durable_repeat(&self, payload: &Payload) -> Result<Option<Place>, PutRefusal> {
        let (archive, now) = (&self.ledger.archive, (self.clock)());
        if let Some(place) = Box::pin(self.confirm_free_repeat(payload)).await {
            let outcome = Outcome::Published(place.clone(), self.start_of(&place));
            let written = archive.put_outcome(payload.id(), &outcome).await;
            return written.map(|()| Some(place)).map_err(|_| PutRefusal::NoArchive);
        }
        // Just after a start, the ledger's recent records have yet to be read.
        match archive.outcome(payload.id()).await {
            Ok(Outcome::Published(place, start)) if now.since(start) < REPEATS_WITHIN => {
                Ok(Some(place))
            }
            Err(ArchiveError::Unreachable) => Err(PutRefusal::NoArchive),
            _ => Ok(None),
        }
    }

    fn start_of(&self, place: &Place) -> larkspur_wire::Time {
        let start = self
            .ledger
            .state
            .read(|snapshot| Some(snapshot.schedule.slots.get(&place.slot)?.start));
        start.unwrap_or_else(|| (self.clock)())
    }

    /// Takes up what earlier runs left unfinished, and sees each durable put to its end, until it is dropped.
    pub async fn run_puts(self: Arc<Self>) {
        let mut tasks = JoinSet::new();
        tasks.spawn(self.ledger.notebook.clone().keep_saving());
        self.trails.recall((self.clock)()).await;
        // Every line is whole before any offer is made, or a put could pass an earlier one.
        for ticket in self.recall_tickets().await {
            tasks.spawn(self.clone().take_up(ticket));
        }
        self.is_recalled.send_modify(|is_recalled| *is_recalled = true);
        loop {
            tokio::select! {
                biased;
                Some(ended) = tasks.join_next() => ended.expect("a put does not panic"),
                () = self.has_arrivals.notified() => {}
            }
            for arrival in std::mem::take(&mut *self.arrivals.lock()) {
                tasks.spawn(self.clone().take_on(arrival));
            }
        }
    }

    async fn recall_tickets(&self) -> Vec<Ticket> {
        let notebook = &self.ledger.notebook;
        let names = notebook.insist(|files| files.list(FOLDER)).await;
        // A repeat is acknowledged on the strength of a name, which the last run may not have synced.
        if !names.is_empty() {
            notebook.insist(|files| files.sync(FOLDER)).await;
        }
        let mut tickets = Vec::from_iter(names.iter().filter_map(|name| Ticket::parse(name)));
        // A put has two files if the first could not be removed when it ended. The later one counts.
        tickets.sort();
        let (mut tickets, outdated): (Vec<_>, Vec<_>) =
            tickets.into_iter().rev().partition(|ticket| self.outbox.restore(*ticket));
        let drafts = names.iter().filter(|name| name.ends_with(DRAFT));
        let mut litter = Vec::from_iter(drafts.map(|name| format!("{FOLDER}/{name}")));
        litter.extend(outdated.iter().map(Ticket::file));
        // A new put may get the same name, so this cannot be left for later.
        notebook.insist(move |files| litter.iter().try_for_each(|name| files.remove(name))).await;
        tickets.reverse();
        tickets
    }

    async fn take_on(self: Arc<Self>, (ticket, payload, _room): Arrival) {
        let bytes = payload.bytes.clone();
        let write =
            self.ledger.notebook.work_aside(move |files| files.store(&ticket.file(), &bytes));
        if write.await.is_err() {
            return self.end(ticket).await;
        }
        self.outbox.note_written(&ticket);
        self.conclude(ticket, &self.pursue(&ticket, &payload).await).await;
    }

    async fn take_up(self: Arc<Self>, ticket: Ticket) {
        // The last run may have ended between writing the outcome and removing the file. An outcome
        // from before its last offer is that of an earlier put of the same bytes.
        if let Some(trail) = self.trails.get(ticket.id)
            && let Ok(Outcome::Published(place, _)) = self.ledger.archive.outcome(ticket.id).await
            && place.slot >= trail.unseen
        {
            return self.end(ticket).await;
        }
        let outcome = match self.read_back(ticket).await {
            Some(payload) => {
                // It has been taken on, so it goes ahead even if it gets no room. The last run's limit bounds these.
                let _room = self.admission.admit_as(ticket.client, payload.bytes.len());
                self.pursue(&ticket, &payload).await
            }
            None => Outcome::Failed(
                "its file in the gateway's `data_dir` is damaged; an earlier offer may have published it".into(),
            ),
        };
        self.conclude(ticket, &outcome).await;
    }

    async fn read_back(&self, ticket: Ticket) -> Option<Payload> {
        for _ in 0..READS_MAX {
            if let Ok(bytes) =
                self.ledger.notebook.work_aside(move |files| files.load(&ticket.file())).await
            {
                let payload =
                    Payload { namespace: ticket.id.namespace, ..hash_payload(bytes.into()).await };
                return (payload.id() == ticket.id).then_some(payload);
            }
            sleep(RETRY_AFTER).await;
        }
        None
    }

    /// Offers `payload` until a blob has it or its time is up. No refusal ends it before that.
    async fn pursue(&self, ticket: &Ticket, payload: &Payload) -> Outcome {
        let (client, lifetime) =
            (self.admission.pseudonym_of(ticket.client), self.admission.patience * PATIENCES);
        let patience = lifetime + FINALITY_MAX * FINALITIES;
        let terms = Terms { party: Party::Client(client), client, patience, ticket: Some(ticket) };
        let mut cause = PutRefusal::Late;
        let publish = Box::pin(async {
            if let Some((place, _)) = self.confirm_earlier_copy(payload).await {
                return Ok(place);
            }
            loop {
                match self.publish(terms, payload).await {
                    Ok(place) => return Ok(place),
                    Err(refusal) => cause = refusal,
                }
                sleep(RETRY_AFTER).await;
            }
        });
        let time_is_up = async {
            sleep(lifetime).await;
            sleep(self.finality() * FINALITIES).await;
        };
        let published = tokio::select! {
            biased;
            published = self.admission.watch(publish, || self.finality()) => published.ok(),
            () = time_is_up => None,
        };
        let published = match published {
            Some(place) => Ok(Some(place)),
            None => timeout(FINALITY_MAX, Box::pin(self.outlast_offers(payload))).await,
        };
        match published {
            Ok(Some(place)) => {
                self.note_if_large(client, &place);
                tracing::info!(
                    slot = place.slot,
                    bytes = payload.bytes.len(),
                    "published a durable put"
                );
                Outcome::Published(place.clone(), self.start_of(&place))
            }
            Ok(None) => Outcome::Failed(cause.to_string()),
            Err(_) => Outcome::Failed(
                "a slot that may have published it has not been decided, or cannot be read".into(),
            ),
        }
    }

    /// Writes the `outcome` of a put to the archive, however long that takes, and ends the put.
    async fn conclude(&self, ticket: Ticket, outcome: &Outcome) {
        let id = ticket.id;
        while self.ledger.archive.put_outcome(id, outcome).await.is_err() {
            sleep(RETRY_AFTER).await;
        }
        // The trail goes last, since it gives the expected slot for as long as the put is queued.
        self.end(ticket).await;
        match outcome {
            Outcome::Published(..) => self.trails.forget(id),
            Outcome::Failed(cause) => tracing::warn!(put = %id, cause, "a durable put has failed"),
        }
    }

    /// Lets a put go. If its file stays behind, the next run takes it up again.
    async fn end(&self, ticket: Ticket) {
        let notebook = &self.ledger.notebook;
        if notebook.work_aside(move |files| files.remove(&ticket.file())).await.is_err() {
            notebook.remove(ticket.file()).in_background();
        }
        self.outbox.end(&ticket);
    }
}
