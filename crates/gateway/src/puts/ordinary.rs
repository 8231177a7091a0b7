//! How a gateway takes on a put whose client waits for the confirmation.

use std::sync::Arc;

use larkspur_http::Party;
use larkspur_rollup::bundle::{Digest, Payload};
use larkspur_rollup::commitment::Place;
use larkspur_rollup::namespace::PutId;
use larkspur_runtime::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::driver::PLAN_EVERY;
use super::jobs::Request;
use super::record::{Charge, Record};
use crate::admission::{Client, STUCK_SLOTS};
use crate::gateway::{Gateway, Stage};
use crate::order::InLine;
use crate::refusal::PutRefusal;
use crate::retrieval::archive::ArchiveError;
use crate::sight::REPEATS_WITHIN;

/// One client's share in a request. The planner is told when that client goes.
struct Waiter<'a>(&'a Gateway, Arc<Request>);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.has_news.notify_one();
    }
}

impl Gateway {
    /// Tells whether a put of `bytes` would be taken on now, so that a refusal need not wait for
    /// the upload. It reserves nothing.
    pub fn would_take(&self, client: &Client, bytes: usize) -> Result<(), PutRefusal> {
        let price = self.price(&self.jobs.lock(), client, bytes);
        // A repeat is free, and before the upload only its length can tell that it may be one.
        if let Err(refusal) = price
            && *self.stage.borrow() >= Stage::Recalled
            && !self.has_open_put_of_length(bytes)
            && self.sight.sees_up_to(self.ledger.latest_decided())
            && !self.keeper.has_recent_listing_of_length(bytes, REPEATS_WITHIN)
        {
            return Err(refusal);
        }
        if self.ledger.archive.is_down() {
            return Err(PutRefusal::NoArchive);
        }
        self.admission.find_room(client.id(), bytes).map(drop)
    }

    fn has_open_put_of_length(&self, length: usize) -> bool {
        self.log.book().entries.values().any(|entry| {
            let spot = entry.open_put().and_then(|put| put.spot.as_ref());
            spot.is_some_and(|spot| spot.length == length)
                || entry.held_charge().is_some_and(|charge| charge.length == length)
        })
    }

    /// Gives a put that has just come its place among those of `client`.
    pub fn join_line(&self, client: &Client) -> InLine<'_> {
        self.lines.join(self.admission.pseudonym(client))
    }

    /// Whether a put of `digest` is in progress here, or may have left an offer that may yet be taken.
    pub fn may_yet_publish(&self, digest: Digest) -> bool {
        let (is_recalled, jobs) = (*self.stage.borrow() >= Stage::Recalled, self.jobs.lock());
        let next = jobs.by_id.range(PutId::from(digest)..).next();
        !is_recalled || next.is_some_and(|(id, _)| id.digest == digest) || self.arriving.has(digest)
    }

    /// Returns once `payload` is in an accepted blob, and in the archive.
    pub async fn put(&self, client: &Client, payload: &Payload) -> Result<Place, PutRefusal> {
        self.put_after(client, payload, None).await
    }

    /// The same, where only a copy in a slot `after` that one counts.
    pub async fn put_after(
        &self,
        client: &Client,
        payload: &Payload,
        after: Option<u64>,
    ) -> Result<Place, PutRefusal> {
        let (first_slot, give_up) =
            (self.slot_after(after)?, Instant::now() + self.admission.patience);
        let _room = self.admission.admit(client, payload.bytes.len())?;
        // A future that is passed on by value is stored again at each level, in each of thousands of puts.
        let put = Box::pin(self.request(client, payload, first_slot, give_up));
        let in_time = async { timeout_at(give_up, put).await.unwrap_or(Err(PutRefusal::Late)) };
        self.admission.watch(in_time, || STUCK_SLOTS * self.pace() + self.finality()).await
    }

    /// The first slot that counts for a put that must come `after` one. A line must not wait for a far one.
    pub(crate) fn slot_after(&self, after: Option<u64>) -> Result<u64, PutRefusal> {
        let Some(after) = after else { return Ok(0) };
        let latest =
            self.latest_announced().map(|info| info.slot).max(self.ledger.latest_decided());
        match latest.ok_or(PutRefusal::NoSlot)? {
            latest if after <= latest => Ok(after.saturating_add(1)),
            latest => Err(PutRefusal::AfterUnannounced(latest)),
        }
    }

    /// Has the planner see to `payload`, until it is confirmed from `first_slot` or a later one.
    pub(crate) async fn request(
        &self,
        client: &Client,
        payload: &Payload,
        first_slot: u64,
        give_up: Instant,
    ) -> Result<Place, PutRefusal> {
        let _arriving = self.arriving.note(payload.digest);
        let is_told = self.state.wait_for(|snapshot| {
            (!snapshot.schedule.slots.is_empty() || snapshot.decisions.latest().is_some())
                .then_some(())
        });
        timeout(2 * self.pace(), is_told).await.map_err(|_| PutRefusal::NoSlot)?;
        self.reach(Stage::Read).await;
        loop {
            let waiter = self.join(client, payload, first_slot, give_up).await?;
            let mut answers = waiter.1.answer.subscribe();
            let answer = loop {
                if let Some(answer) = answers.borrow_and_update().clone() {
                    break answer;
                }
                answers.changed().await.expect("the request is a sender");
            };
            // The put that it has joined may have been content with an earlier copy.
            if !answer.as_ref().is_ok_and(|place| place.slot < first_slot) {
                return answer;
            }
        }
    }

    /// Joins the request of `payload`, or charges for one and makes it.
    async fn join(
        &self,
        client: &Client,
        payload: &Payload,
        first_slot: u64,
        give_up: Instant,
    ) -> Result<Waiter<'_>, PutRefusal> {
        let (id, length) = (payload.id(), payload.bytes.len());
        let mut copy = self.sight.find_copy(id, first_slot).await;
        // A repeat of what the archive has costs it nothing.
        let is_archived = client.quota.is_some()
            && copy.is_some()
            && match self.keeper.confirmed_slot(id.digest).await {
                Err(error @ ArchiveError::Unreachable) => return Err(error.into()),
                slot => slot != Ok(None),
            };
        // The planner may have yet to see the records that give a hold back, as it does just after a start.
        if self.price(&self.jobs.lock(), client, length) == Err(PutRefusal::QuotaHeld) {
            sleep(2 * PLAN_EVERY).await;
        }
        let (jobs, pseudonym) = (&mut *self.jobs.lock(), self.admission.pseudonym(client));
        let request = match jobs.request(id) {
            Some(request) => request,
            None => {
                let place = self.places.try_claim(Party::Client(pseudonym), 1);
                let place = place.ok_or(PutRefusal::Overloaded)?;
                copy = copy.or(self.sight.listed_copy(id, first_slot));
                let entry = self.log.entry(id);
                let was_spent = entry.open_charge().is_some_and(|charge| charge.is_spent);
                let is_free =
                    self.is_paid(id, first_slot) || (copy.is_some() && (is_archived || was_spent));
                let held = if is_free { 0 } else { self.charge(jobs, client, length)? };
                if held > 0 {
                    let (stamp, client) = (self.stamp(), client.id());
                    let charge =
                        Charge { stamp, client, first_slot, length, held, is_spent: false };
                    self.log.append(Record::Charge(id, charge));
                }
                let (payload, turn, answer) =
                    (payload.clone(), self.stamp(), watch::Sender::new(None));
                let request =
                    Arc::new(Request { payload, client: pseudonym, turn, first_slot, answer });
                let job = jobs.open(id);
                (job.request, job.is_newcomer, job.place) =
                    (Arc::downgrade(&request), true, Some(place));
                request
            }
        };
        let job = jobs.open(id);
        job.give_up = job.give_up.max(Some(give_up));
        job.findings.listed.extend(copy);
        if let Some(put) = self.log.entry(id).queued_put().filter(|_| job.is_unknown()) {
            self.offer_anew(id, job, put.clone());
        }
        self.has_news.notify_one();
        Ok(Waiter(self, request))
    }
}
