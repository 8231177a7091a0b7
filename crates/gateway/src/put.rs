//! How a [`Gateway`] takes on a put whose client waits for the confirmation.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use larkspur_http::Party;
use larkspur_rollup::bundle::{Digest, Payload, payload_bytes_max};
use larkspur_rollup::commitment::Place;
use tokio::time::{sleep, timeout};

use super::admission::Client;
use super::gateway::Gateway;
use super::order::InLine;
use super::publish::Terms;
use super::refusal::PutRefusal;

/// How old a blob may be, for a put of a payload that it holds to be confirmed from it. Gateways on
/// other archives then have the other half of its hour to get that payload.
pub(crate) const REPEATS_WITHIN: Duration = Duration::from_mins(30);
/// How long a put waits for the offers of earlier runs to be read, before it risks a second copy.
const RECALL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long after a hang-up its quota is saved. A process that was stopping has ended by then.
const SAVE_HANG_UP_AFTER: Duration = Duration::from_secs(2);

impl Gateway {
    /// The length of the longest payload.
    pub fn payload_bytes_max(&self) -> usize {
        payload_bytes_max(self.network.side)
    }

    /// Tells whether a put of `bytes` would be taken on now, so that a refusal need not wait for
    /// the upload. It reserves nothing.
    pub fn would_take(&self, client: &Client, bytes: usize) -> Result<(), PutRefusal> {
        // A repeat is free, and before the upload only its length can tell that it may be one.
        if let Some(Err(wait)) = client.quota.as_ref().map(|quota| quota.check(quota.charge(bytes)))
            && !self.keeper.has_recent_listing_of_length(bytes, REPEATS_WITHIN)
        {
            return Err(PutRefusal::QuotaSpent(wait));
        }
        if self.ledger.archive.is_down() {
            return Err(PutRefusal::NoArchive);
        }
        self.admission.admit(client, bytes).map(drop)
    }

    /// Gives a put that has just come its place among those of `client`.
    pub fn join_line(&self, client: &Client) -> InLine<'_> {
        self.lines.join(self.admission.pseudonym(client))
    }

    /// Whether a put of `digest` is in progress here, or has left an offer that may yet be taken.
    pub fn may_yet_publish(&self, digest: Digest) -> bool {
        let decided = self.state.read(|snapshot| Some(snapshot.decisions.latest()?.info.start));
        self.in_progress.lock().get(&digest).is_some_and(|puts| puts.strong_count() > 0)
            || !*self.is_recalled.borrow()
            || self.outbox.has(digest)
            || self.trails.lapses(digest).is_some_and(|lapses| decided < Some(lapses))
    }

    /// Returns once the puts of earlier runs are known.
    pub(crate) async fn recalled(&self) {
        let mut is_recalled = self.is_recalled.subscribe();
        while !*is_recalled.borrow_and_update() {
            is_recalled.changed().await.expect("the gateway is a sender");
        }
    }

    /// Returns once `payload` is in an accepted blob, and in the archive.
    pub async fn put(&self, client: &Client, payload: &Payload) -> Result<Place, PutRefusal> {
        let bytes = payload.bytes.len();
        self.recall_quota(client).await?;
        let (_room, pseudonym) =
            (self.admission.admit(client, bytes)?, self.admission.pseudonym(client));
        let spent = match client.pay_for(bytes) {
            Ok(spent) => spent,
            Err(_) if self.arrears.is_paid(client, payload.id()) => None,
            Err(wait) => {
                let repeat = Box::pin(self.confirm_free_repeat(payload));
                let place = timeout(self.admission.patience, repeat).await.ok().flatten();
                return place.ok_or(PutRefusal::QuotaSpent(wait));
            }
        };
        let (_in_progress, mut unsaved) =
            (self.note_in_progress(payload.digest), Unsaved(self, Some(client)));
        // A future that is passed on by value is stored again at each level, in each of thousands of puts.
        let publish = Box::pin(async {
            _ = timeout(RECALL_TIMEOUT, self.recalled()).await;
            let patience = self.admission.patience;
            let terms = Terms { party: client.party, client: pseudonym, patience, ticket: None };
            match self.confirm_earlier_copy(payload).await {
                Some(confirmed) => Ok(confirmed),
                None => Ok((self.publish(terms, payload).await?, false)),
            }
        });
        let in_time = async {
            timeout(self.admission.patience, publish).await.unwrap_or(Err(PutRefusal::Late))
        };
        let outcome = self.admission.watch(in_time, || self.finality()).await;
        if outcome.is_ok() && self.outbox.find(payload.id()).is_none() {
            self.trails.forget(payload.id());
        }
        if matches!(outcome, Err(PutRefusal::Late | PutRefusal::NoSlot | PutRefusal::NoDisk)) {
            self.charge_if_published(client, payload);
        }
        if let Ok((place, false)) = &outcome {
            self.note_if_large(pseudonym, place);
            match spent {
                Some(spent) if self.arrears.close(client, payload.id()) => spent.refund(),
                spent => drop(spent),
            }
            self.sync_quota(client).await;
        } else if let Some(spent) = spent {
            spent.refund();
        }
        unsaved.1 = None;
        outcome.map(|(place, _)| place)
    }

    /// Whether builders have been refusing this gateway's offers, or could not be reached with them.
    pub fn cannot_offer(&self) -> bool {
        self.builders.are_out_of_reach()
    }

    /// Whether the last probe of `data_dir` has failed.
    pub fn cannot_take_notes(&self) -> bool {
        self.are_notes_failing.load(Ordering::Relaxed)
    }

    /// Tries each slot's builder and `data_dir`, so that a gateway that gets no puts still knows its health.
    pub async fn probe(self: Arc<Self>) {
        let mut next = 0;
        loop {
            let latest = self.state.wait_for(|snapshot| {
                Some(snapshot.schedule.slots.range(next..).next_back()?.1.clone())
            });
            let info = latest.await;
            let notebook = &self.ledger.notebook;
            notebook.replace("probe".into(), "probe\n".into()).in_background();
            let (flushed, ()) = tokio::join!(notebook.flush(), self.builders.probe(&info));
            self.are_notes_failing.store(flushed.is_err(), Ordering::Relaxed);
            let Some(after) = info.slot.checked_add(1) else { return };
            next = after;
        }
    }

    pub(crate) fn note_if_large(&self, client: u64, place: &Place) {
        let start =
            self.state.read(|snapshot| Some(snapshot.schedule.slots.get(&place.slot)?.start));
        if let Some(start) = start.filter(|_| place.bytes().len() > self.payload_bytes_max() / 2) {
            let mut last_large = self.last_large.lock();
            last_large.retain(|_, last| start.since(*last) < self.network.timing.custody());
            last_large.entry(client).and_modify(|last| *last = start.max(*last)).or_insert(start);
        }
    }

    fn note_in_progress(&self, digest: Digest) -> Arc<()> {
        let mut puts = self.in_progress.lock();
        if puts.len() == puts.capacity() {
            puts.retain(|_, put| put.strong_count() > 0);
        }
        let put = puts.get(&digest).and_then(Weak::upgrade).unwrap_or_default();
        puts.insert(digest, Arc::downgrade(&put));
        put
    }

    /// Confirms `payload` from a recent blob that lists it, so that a repeated put is not published
    /// again. It goes by the ledger, and so works after a restart and at another gateway too.
    /// It also tells whether the archive had the payload already, in which case the put is free.
    pub(crate) async fn confirm_earlier_copy(&self, payload: &Payload) -> Option<(Place, bool)> {
        let slot = self.keeper.recent_listing(payload.id(), REPEATS_WITHIN)?;
        let was_archived = self.finder.is_archived(payload.digest).await;
        // If that blob cannot be read, a second copy is better than none.
        let place = timeout(self.network.timing.slot(), self.keeper.confirm(slot, payload))
            .await
            .ok()?
            .ok()?;
        Some((place, was_archived))
    }

    /// Confirms `payload` only if that costs no quota: a recent blob lists it, and the archive has it.
    pub(crate) async fn confirm_free_repeat(&self, payload: &Payload) -> Option<Place> {
        self.keeper.recent_listing(payload.id(), REPEATS_WITHIN)?;
        self.finder.is_archived(payload.digest).await.then_some(())?;
        Some(self.confirm_earlier_copy(payload).await?.0)
    }

    /// Reads the quota of `client` from `data_dir`, unless that has been done.
    pub(crate) async fn recall_quota(&self, client: &Client) -> Result<(), PutRefusal> {
        if let (Some(quota), Party::Key(key)) = (&client.quota, client.party) {
            quota.recall(&self.ledger.notebook, key, (self.clock)()).await?;
        }
        Ok(())
    }

    /// Saves the quota of `client` in `data_dir`.
    pub(crate) fn sync_quota(&self, client: &Client) -> impl Future<Output = ()> + use<> {
        let (client, notebook, clock) =
            (client.clone(), self.ledger.notebook.clone(), self.clock.clone());
        async move {
            if let (Some(quota), Party::Key(key)) = (&client.quota, client.party) {
                let saved = quota.note(&notebook, key, clock()).saved_soon().await;
                saved.unwrap_or_else(|_| tracing::warn!("a charge is not yet on disk"));
            }
        }
    }

    /// How long the chain has lately taken to decide a slot.
    pub(crate) fn finality(&self) -> Duration {
        self.state.read(|snapshot| snapshot.finality.delay())
    }
}

/// The client of a put in progress. If the put is dropped, its client has hung up, and may yet be published.
struct Unsaved<'a>(&'a Gateway, Option<&'a Client>);

impl Drop for Unsaved<'_> {
    fn drop(&mut self) {
        if let Some(client) = self.1.filter(|client| client.quota.is_some()) {
            let (mut saves, save) = (self.0.late_saves.lock(), self.0.sync_quota(client));
            while saves.try_join_next().is_some() {}
            saves.spawn(async { (sleep(SAVE_HANG_UP_AFTER).await, save.await).1 });
        }
    }
}
