//! How a [`Gateway`] takes on a put whose client waits for the confirmation.

use std::collections::BTreeSet;
use std::time::Duration;

use larkspur_http::Party;
use larkspur_rollup::bundle::{Digest, Payload, payload_bytes_max};
use larkspur_rollup::commitment::Place;
use larkspur_rollup::namespace::PutId;
use larkspur_wire::Time;
use tokio::time::{Instant, timeout, timeout_at};

use super::admission::{Client, STUCK_SLOTS};
use super::gateway::Gateway;
use super::order::InLine;
use super::publish::Terms;
use super::quota::{Account, Bill, Fate};
use super::refusal::PutRefusal;
use super::repeats::REPEATS_WITHIN;

/// How long a put waits for the notes of earlier runs. It then takes any payload to have been offered.
const RECALL_TIMEOUT: Duration = Duration::from_secs(1);

impl Gateway {
    /// The length of the longest payload.
    pub fn payload_bytes_max(&self) -> usize {
        payload_bytes_max(self.network.side)
    }

    /// Tells whether a put of `bytes` would be taken on now, so that a refusal need not wait for
    /// the upload. It reserves nothing.
    pub fn would_take(&self, client: &Client, bytes: usize) -> Result<(), PutRefusal> {
        // A repeat is free, and before the upload only its length can tell that it may be one.
        if let Some(quota) = &client.quota
            && let Err(refusal) = quota.would_cover(bytes)
            && !quota.has_hold_of_length(bytes)
            && self.sees_up_to(self.ledger.latest_decided())
            && !self.keeper.has_recent_listing_of_length(bytes, REPEATS_WITHIN)
        {
            return Err(refusal);
        }
        if self.ledger.archive.is_down() {
            return Err(PutRefusal::NoArchive);
        }
        self.admission.find_room(client.id(), bytes).map(drop)
    }

    /// Gives a put that has just come its place among those of `client`.
    pub fn join_line(&self, client: &Client) -> InLine<'_> {
        self.lines.join(self.admission.pseudonym(client))
    }

    /// Whether a put of `digest` is in progress here, or may have left an offer that may yet be taken.
    ///
    /// The last offers of an earlier run may be of any payload, since `data_dir` may be a copy from amid them.
    pub fn may_yet_publish(&self, digest: Digest) -> bool {
        self.recalled_serial.borrow().is_none()
            || self.outbox.lock().has(digest)
            || [self.earlier_offers_lapse(), self.trails.lapses(digest)]
                .into_iter()
                .flatten()
                .any(|lapses| self.is_undecided(lapses))
    }

    /// Whether a slot that starts before `time` may yet be decided.
    pub(crate) fn is_undecided(&self, time: Time) -> bool {
        self.state.read(|snapshot| Some(snapshot.decisions.latest()?.info.start)) < Some(time)
    }

    /// Returns once `payload` is in an accepted blob, and in the archive.
    pub async fn put(&self, client: &Client, payload: &Payload) -> Result<Place, PutRefusal> {
        let (id, give_up) = (payload.id(), Instant::now() + self.admission.patience);
        let _room = self.admission.admit(client, payload.bytes.len())?;
        let bill = timeout_at(give_up, Box::pin(self.bill(client, payload))).await;
        let (bill, pseudonym) =
            (bill.map_err(|_| PutRefusal::NoDisk)??, self.admission.pseudonym(client));
        let publisher = self.outbox.lock().begin(id);
        // A future that is passed on by value is stored again at each level, in each of thousands of puts.
        let publish = Box::pin(async {
            while timeout(RECALL_TIMEOUT, self.recalled()).await.is_err()
                && self.mirror.outwait_restore().await
            {}
            // An offer with no condition would take a durable put out of its line.
            self.durable_put_ended(id).await;
            let _turn = publisher.lock().await;
            let terms = Terms {
                party: client.party,
                client: pseudonym,
                give_up,
                ticket: None,
                bill: &bill,
            };
            let place = self.publish(terms, payload).await?;
            self.trails.forget(id);
            Ok(place)
        });
        let in_time = async { timeout_at(give_up, publish).await.unwrap_or(Err(PutRefusal::Late)) };
        let outcome = self.admission.watch(in_time, || self.stuck_after()).await;
        drop(publisher);
        if let Ok(place) = &outcome {
            self.note_if_large(pseudonym, place);
            bill.charge().await;
        } else if let Bill::Held(account, _) = &bill {
            let account = account.clone();
            drop(bill);
            account.settle(id, || self.fate(id));
        }
        outcome
    }

    /// Holds the price of `payload` in the quota of `client`.
    pub(crate) async fn bill(
        &self,
        client: &Client,
        payload: &Payload,
    ) -> Result<Bill, PutRefusal> {
        let (Some(quota), Party::Key(key)) = (client.quota.clone(), client.party) else {
            return Ok(Bill::Free);
        };
        let account = Account {
            quota,
            key,
            notebook: self.ledger.notebook.clone(),
            clock: self.clock.clone(),
        };
        account.recall().await?;
        let bill = || account.bill(payload.id(), payload.bytes.len());
        // An earlier run may have left holds of puts that have since turned out to be free.
        if !self.accounts.lock().contains_key(&key) && bill().check().is_err() {
            self.recalled().await;
            self.last_offer_of_earlier_runs().await;
            for id in account.holds() {
                self.find_copy(id).await;
                account.settle(id, || self.fate(id));
            }
        }
        self.accounts.lock().insert(key, account.clone());
        Ok(bill())
    }

    /// Charges for the puts that got no confirmation and are published, and frees those that cannot be.
    pub(crate) fn settle_accounts(&self) {
        let accounts = Vec::from_iter(self.accounts.lock().values().cloned());
        for account in accounts {
            account.holds().into_iter().for_each(|id| account.settle(id, || self.fate(id)));
        }
    }

    fn fate(&self, id: PutId) -> Fate {
        // In this order, no blob can take it between the two looks.
        let is_over =
            !self.may_yet_publish(id.digest) && self.sees_up_to(self.ledger.latest_decided());
        match self.keeper.recent_listing(id, REPEATS_WITHIN, &BTreeSet::new()) {
            Some(_) => Fate::Published,
            None if is_over => Fate::Unpublished,
            None => Fate::Unknown,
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

    /// The time between the chain's slots.
    pub(crate) fn pace(&self) -> Duration {
        self.state.read(|snapshot| snapshot.schedule.pace())
    }

    /// After how long without a confirmation the waiting puts count as stuck.
    pub(crate) fn stuck_after(&self) -> Duration {
        STUCK_SLOTS * self.pace() + self.finality()
    }

    /// How long the chain has lately taken to decide a slot.
    pub(crate) fn finality(&self) -> Duration {
        self.state.read(|snapshot| snapshot.finality.delay())
    }
}
