//! The task that sees one durable put to its end.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use larkspur_builder::hash_payload;
use larkspur_http::Party;
use larkspur_http::ration::Claim;
use larkspur_rollup::bundle::{ENTRY_BYTES, Payload};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::gateway::Gateway;
use crate::notebook::DRAFT;
use crate::outbox::Stage;
use crate::publish::{MISFITS_MAX, Terms};
use crate::quota::Bill;
use crate::refusal::PutRefusal;
use crate::repeats::REPEATS_WITHIN;
use crate::retrieval::archive::outcomes::Outcome;
use crate::ticket::{PAYLOADS, SHARES, Ticket};
use crate::trails::Trail;
use crate::{DEFAULT_PATIENCE, FINALITY_MAX};

/// How many times a gateway's patience a durable put is offered for.
const PATIENCES: u32 = 10;
/// How many times the chain's delay in deciding is added to that. Each try takes one.
const FINALITIES: u32 = 4;
/// The pause before anything that has failed is tried again.
const RETRY_AFTER: Duration = Duration::from_secs(2);
/// How often a file that cannot be read is tried, before its put fails.
const READS_MAX: usize = 30;
/// The cause for a put that is no longer offered, since a client may have been told that it had failed.
const DOUBTED: &str = "the gateway's `data_dir` was lost or restored, and the put is too old to offer \
                       again; it may have been published";

/// A durable put that has just come.
pub(crate) struct Arrival {
    pub ticket: Ticket,
    pub payload: Payload,
    pub bill: Bill,
    /// Its share of the bytes that may wait.
    pub room: Claim,
}

impl Gateway {
    /// Takes up what earlier runs left unfinished, and sees each durable put to its end, until it is dropped.
    pub async fn run_puts(self: Arc<Self>) {
        let tend = async {
            loop {
                self.watch_obstacles();
                self.settle_accounts();
                sleep(self.network.timing.slot() / 4).await;
            }
        };
        tokio::join!(
            biased;
            self.run_tasks(),
            self.last_offer_of_earlier_runs(),
            self.look_for_lost_notes(),
            self.ledger.notebook.clone().keep_saving(),
            self.outcomes.keep_checking(),
            self.mirror.keep_checking(),
            self.probe_reads(),
            tend,
        );
    }

    async fn run_tasks(self: &Arc<Self>) {
        let mut tasks = JoinSet::new();
        self.trails.recall((self.clock)()).await;
        // Every line is whole before any offer is made, or a put could pass an earlier one.
        let (now, least_life) = (|| (self.clock)(), |length| self.least_life(length));
        let doubtful = Box::pin(self.mirror.restore(&self.outcomes, &now, &least_life)).await;
        let (tickets, shares) = self.recall_tickets(&doubtful).await;
        let last = tickets.last().map_or(0, |ticket| ticket.serial);
        self.recalled_serial.send_modify(|serial| *serial = Some(last));
        let mut spent = self.mirror.files();
        for share in shares {
            spent.remove(&share.file(SHARES));
            let (gateway, cell) = (self.clone(), self.mirror.cell(share.file(SHARES)));
            tasks.spawn(async move { insist(|| gateway.mirror.fill(&cell, &[])).await });
        }
        for ticket in tickets {
            spent.remove(&ticket.file(PAYLOADS));
            tasks.spawn(self.clone().take_up(ticket, doubtful.contains(&ticket)));
        }
        let gateway = self.clone();
        tasks.spawn(async move { gateway.mirror.release(Vec::from_iter(spent)).await });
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

    /// How soon after it came a put of so many bytes can fail, unless its file is damaged.
    fn least_life(&self, length: usize) -> Duration {
        // The run that had the put may not have had a patience that was raised. The default is about five slots.
        let usual = DEFAULT_PATIENCE.max(self.network.timing.slot() * 5);
        let lifetime = self.admission.patience.min(usual) * PATIENCES;
        match length + 2 * ENTRY_BYTES > self.payload_bytes_max() / 2 {
            // The first refusal can come just before its slot, and the last just after the one before.
            true => lifetime.min(self.network.timing.slot() * (MISFITS_MAX - 2)),
            false => lifetime,
        }
    }

    /// Returns once the puts of earlier runs are known.
    pub(crate) async fn recalled(&self) {
        let mut serial = self.recalled_serial.subscribe();
        while serial.borrow_and_update().is_none() {
            serial.changed().await.expect("the gateway is a sender");
        }
    }

    pub(crate) fn is_of_an_earlier_run(&self, ticket: &Ticket) -> bool {
        Some(ticket.serial) <= *self.recalled_serial.borrow()
    }

    /// Puts the tickets of earlier runs back in their lines, and gives the owners' in order, and the others.
    /// Those that are `doubtful` need have no file.
    async fn recall_tickets(&self, doubtful: &BTreeSet<Ticket>) -> (Vec<Ticket>, Vec<Ticket>) {
        let notebook = &self.ledger.notebook;
        let list = notebook.insist(|files| {
            let payloads = files.list(PAYLOADS)?;
            // A repeat is acknowledged on the strength of a name, which the last run may not have synced.
            if !payloads.is_empty() {
                files.sync(PAYLOADS)?;
            }
            Ok([payloads, files.list(SHARES)?])
        });
        let names = list.await;
        for draft in names[0].iter().filter(|name| name.ends_with(DRAFT)) {
            notebook.remove(format!("{PAYLOADS}/{draft}")).in_background();
        }
        let [mut owners, mut shares] =
            names.map(|names| Vec::from_iter(names.iter().filter_map(|name| Ticket::parse(name))));
        owners.retain(|ticket| !doubtful.contains(ticket));
        owners.extend(doubtful);
        let mut outbox = self.outbox.lock();
        outbox.number_after(self.mirror.last_ended());
        // A put has two files if the first could not be removed when it ended. The later one counts.
        owners.sort_by(|one, other| other.cmp(one));
        for ended in owners.extract_if(.., |ticket| !outbox.restore(*ticket)) {
            notebook.remove(ended.file(PAYLOADS)).in_background();
        }
        for ended in shares.extract_if(.., |ticket| !outbox.restore_share(*ticket)) {
            notebook.remove(ended.file(SHARES)).in_background();
        }
        owners.reverse();
        (owners, shares)
    }

    /// The charge is made here, since the put goes on even if its client has stopped waiting.
    async fn take_on(self: Arc<Self>, Arrival { ticket, payload, bill, room }: Arrival) {
        let write = async {
            bill.open().await?;
            let (file, bytes) = (ticket.file(PAYLOADS), payload.bytes.clone());
            let stored = self.ledger.notebook.work_aside(move |files| files.store(&file, &bytes));
            stored.await.map_err(PutRefusal::from)
        };
        if write.await.is_err() {
            self.end(ticket).await;
            return;
        }
        self.copy_to_archive(&ticket, &payload).await;
        bill.charge().await;
        self.outbox.lock().advance(ticket.id, Stage::Queued);
        let files = self.conclude(ticket, &self.pursue(&ticket, &payload).await).await;
        drop((payload, room));
        self.mirror.release(files).await;
    }

    /// Makes sure that the mirror has a put. A write that fails may take effect, so there is no way back.
    async fn copy_to_archive(&self, ticket: &Ticket, payload: &Payload) {
        let cell = self.mirror.cell(ticket.file(PAYLOADS));
        // Without that note, a start after a wipe would take an earlier put's failure for this one's.
        let note = insist(|| self.ledger.archive.note_retry(ticket.id, ticket.serial));
        tokio::join!(biased; insist(|| self.mirror.fill(&cell, &payload.bytes)), note);
    }

    async fn take_up(self: Arc<Self>, ticket: Ticket, is_doubtful: bool) {
        if let Some(outcome) = insist(|| self.earlier_end(&ticket)).await {
            cov_mark::hit!(recalled_put_has_ended);
            return self.mirror.release(self.conclude(ticket, &outcome).await).await;
        }
        let payload = match self.load(ticket).await {
            Some(payload) => Some(payload),
            None => self.load_from_mirror(ticket).await,
        };
        let outcome = match payload {
            Some(payload) if is_doubtful => Box::pin(self.look_for(&ticket, &payload)).await,
            Some(payload) => {
                // It has been taken on, so it goes ahead even if it gets no room. The last run's limit bounds these.
                let _room = self.admission.admit_as(ticket.client, payload.bytes.len());
                self.copy_to_archive(&ticket, &payload).await;
                self.outbox.lock().advance(ticket.id, Stage::Queued);
                if self.recent_trail(&ticket).is_none() {
                    self.see_back_to(&ticket).await;
                }
                self.pursue(&ticket, &payload).await
            }
            None => Outcome::Failed(
                "its file in the gateway's `data_dir` is damaged; an earlier offer may have published it".into(),
            ),
        };
        self.mirror.release(self.conclude(ticket, &outcome).await).await;
    }

    /// How the put of `ticket` has ended, if it has. Its file proves nothing: the removal may have
    /// failed, or the folder may be a copy.
    async fn earlier_end(&self, ticket: &Ticket) -> Result<Option<Outcome>, PutRefusal> {
        let outcome = self.outcome(ticket.id).await;
        if let Ok(Some(Outcome::Published(place, start))) = &outcome
            && self
                .first_slot(ticket)
                .map_or((self.clock)().since(*start) < REPEATS_WITHIN, |first| place.slot >= first)
        {
            return Ok(Some(Outcome::Published(place.clone(), *start)));
        }
        match self.ledger.archive.dropped(ticket.id, ticket.serial).await? {
            Some(cause) => Ok(Some(Outcome::Failed(cause))),
            None => outcome.map(|_| None),
        }
    }

    /// The first slot in which an outcome is that of `ticket`. For an older version's, its trail tells.
    /// With no trail that one was never offered, so only a recent outcome counts, as for any repeat.
    fn first_slot(&self, ticket: &Ticket) -> Option<u64> {
        ticket.first_slot.or_else(|| Some(self.trails.get(ticket.id)?.unseen))
    }

    /// The trail of the payload of `ticket`, unless that is of offers from long before its put.
    fn recent_trail(&self, ticket: &Ticket) -> Option<Trail> {
        let is_recent = |trail: &Trail| {
            ticket.time().is_none_or(|came| came.since(trail.lapses) < REPEATS_WITHIN)
        };
        self.trails.get(ticket.id).filter(is_recent)
    }

    async fn load(&self, ticket: Ticket) -> Option<Payload> {
        for _ in 0..READS_MAX {
            let file = ticket.file(PAYLOADS);
            if let Ok(bytes) = self.ledger.notebook.work_aside(move |files| files.load(&file)).await
            {
                return payload_of(ticket, bytes).await;
            }
            sleep(RETRY_AFTER).await;
        }
        None
    }

    async fn load_from_mirror(&self, ticket: Ticket) -> Option<Payload> {
        payload_of(ticket, self.mirror.copy_of(&ticket.file(PAYLOADS)).await?).await
    }

    /// Ends a put that may have failed, by what the ledger shows. Until then it has no status.
    async fn look_for(&self, ticket: &Ticket, payload: &Payload) -> Outcome {
        let publisher = self.outbox.lock().begin(ticket.id);
        let _turn = publisher.lock().await;
        self.see_back_to(ticket).await;
        let terms = self.terms_of(ticket, Instant::now());
        match timeout(FINALITY_MAX, self.outlast_offers(terms, payload)).await {
            Ok(Some(place)) => self.published(place),
            Ok(None) | Err(_) => Outcome::Failed(DOUBTED.into()),
        }
    }

    fn terms_of<'a>(&self, ticket: &'a Ticket, give_up: Instant) -> Terms<'a> {
        let client = self.admission.pseudonym_of(ticket.client);
        let party = Party::Client(client);
        Terms { party, client, give_up, ticket: Some(ticket), bill: const { &Bill::Free } }
    }

    /// Offers `payload` until a blob has it or its time is up. Only a payload that never fits ends before that.
    async fn pursue(&self, ticket: &Ticket, payload: &Payload) -> Outcome {
        let publisher = self.outbox.lock().begin(ticket.id);
        let _turn = publisher.lock().await;
        let lifetime = self.admission.patience * PATIENCES;
        let terms = self.terms_of(ticket, Instant::now() + lifetime + FINALITY_MAX * FINALITIES);
        // A put that came back from the archive has no trail, though it may have been offered.
        let untraced = match self.is_of_an_earlier_run(ticket) {
            true => self.last_offer_of_earlier_runs().await,
            false => None,
        };
        let untraced = untraced.filter(|last| !self.trails.has_recalled(last.lapses));
        let (mut cause, earlier) = (PutRefusal::Late, self.recent_trail(ticket).or(untraced));
        let publish = Box::pin(async {
            loop {
                match self.publish(terms, payload).await {
                    Ok(place) => return Ok(place),
                    Err(refusal) => cause = refusal,
                }
                if cause == PutRefusal::NeverFits {
                    return Err(cause);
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
            published = self.admission.watch(publish, || self.stuck_after()) => published.ok(),
            () = time_is_up => None,
        };
        let published = match published {
            Some(place) => Ok(Some(place)),
            None => timeout(FINALITY_MAX, Box::pin(self.outlast_offers(terms, payload))).await,
        };
        match published {
            Ok(Some(place)) => {
                self.note_if_large(terms.client, &place);
                tracing::info!(
                    slot = place.slot,
                    bytes = payload.bytes.len(),
                    "published a durable put"
                );
                self.published(place)
            }
            Ok(None) if earlier.is_none_or(|trail| !self.keeper.has_expired(trail.unseen)) => {
                Outcome::Failed(cause.to_string())
            }
            Ok(None) | Err(_) => Outcome::Failed(
                "a slot that may have published it has not been decided, or cannot be read".into(),
            ),
        }
    }

    /// Records the `outcome` of a put, however long that takes, and ends the put. Gives the files that it had.
    async fn conclude(&self, ticket: Ticket, outcome: &Outcome) -> Vec<String> {
        self.mirror.note_end(&ticket).await;
        let slot = if let Outcome::Published(place, _) = outcome { place.slot } else { 0 };
        let (id, first_slot) = (ticket.id, self.first_slot(&ticket).unwrap_or(slot));
        let record = || async {
            // This comes first, so that no run offers a put whose failure anybody has been told.
            if let Outcome::Failed(cause) = outcome {
                self.ledger.archive.put_dropped(id, ticket.serial, cause).await?;
            }
            let outcome = self.outcomes.record(id, first_slot, outcome).await?;
            self.ledger.check_identity().await?;
            Ok::<_, PutRefusal>(outcome)
        };
        if let Outcome::Failed(cause) = insist(record).await {
            tracing::warn!(put = %id, cause, "a durable put has failed");
            // No copy that has this put as queued may pass for the original, once its client is told.
            Box::pin(self.renew_stamp()).await;
        }
        // The trail goes last, since it gives the expected slot for as long as the put is queued.
        let files = self.end(ticket).await;
        if matches!(outcome, Outcome::Published(..)) {
            self.trails.forget(id);
        }
        files
    }

    /// Lets a put go, and gives its files. If they stay behind, the next run finds that it has ended.
    async fn end(&self, ticket: Ticket) -> Vec<String> {
        let notebook = &self.ledger.notebook;
        // A blob's worth of removals must not hold up the notes of the next offers.
        if notebook.work_aside(move |files| files.remove(&ticket.file(PAYLOADS))).await.is_err() {
            notebook.remove(ticket.file(PAYLOADS)).in_background();
        }
        let shares = self.outbox.lock().end(ticket.id);
        shares.iter().for_each(|share| notebook.remove(share.file(SHARES)).in_background());
        shares.iter().map(|share| share.file(SHARES)).chain([ticket.file(PAYLOADS)]).collect()
    }
}

/// The payload of `ticket`, if these are its `bytes`.
async fn payload_of(ticket: Ticket, bytes: Vec<u8>) -> Option<Payload> {
    let payload = Payload { namespace: ticket.id.namespace, ..hash_payload(bytes.into()).await };
    (payload.id() == ticket.id).then_some(payload)
}

pub(super) async fn insist<T, E, F: Future<Output = Result<T, E>>>(attempt: impl Fn() -> F) -> T {
    loop {
        if let Ok(done) = Box::pin(attempt()).await {
            return done;
        }
        sleep(RETRY_AFTER).await;
    }
}
