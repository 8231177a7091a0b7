//! How a gateway takes on a put that outlives its connection and the process, and how it lets one go.
//!
//! Invariant: a put joins a line only if no other put of its bytes could publish it before those that
//! are in that line. Otherwise it waits as an ordinary put does, and gets its commitment.

use larkspur_http::Party;
use larkspur_rollup::bundle::Payload;
use larkspur_rollup::commitment::Place;
use larkspur_rollup::namespace::PutId;
use larkspur_wire::Time;
use tokio::time::{Instant, timeout, timeout_at};

use super::jobs::Jobs;
use super::planner::EVERYBODY;
use super::record::{Intent, Put, Record, Window};
use super::status::{PutStatus, TIMEOUT};
use crate::admission::{Client, ClientId};
use crate::gateway::{Gateway, Stage};
use crate::refusal::PutRefusal;
use crate::sight::REPEATS_WITHIN;

/// For how many slots a builder's word counts that a payload does not fit beside the chain's own.
const MISFIT_SLOTS: u32 = 3;

/// How a durable put that has just come relates to what is known of its payload.
enum Kind {
    New,
    /// Its client has it queued.
    Queued,
    /// The same, but that put cannot go on by itself. It gets these bytes, and keeps its turn.
    Stuck(Put),
    /// A blob has it, or another put of it is under way.
    Repeat,
}

impl Gateway {
    /// Returns once `payload` is on this gateway's disk and in its archive, unless a recent blob has it already.
    pub async fn put_durably(
        &self,
        client: &Client,
        payload: Payload,
    ) -> Result<PutStatus, PutRefusal> {
        self.put_durably_after(client, payload, None).await
    }

    /// The same, where only a copy in a slot `after` that one counts.
    pub async fn put_durably_after(
        &self,
        client: &Client,
        payload: Payload,
        after: Option<u64>,
    ) -> Result<PutStatus, PutRefusal> {
        let (id, first_slot) = (payload.id(), self.slot_after(after)?);
        let give_up = Instant::now() + self.admission.patience;
        let _arriving = self.arriving.note(id.digest);
        let enqueue = Box::pin(self.enqueue(client, &payload, first_slot));
        let place = match timeout(TIMEOUT, enqueue).await.map_err(|_| self.why_unlogged())?? {
            Some(status) => return Ok(status),
            None => {
                timeout_at(give_up, Box::pin(self.request(client, &payload, first_slot, give_up)))
                    .await
            }
        };
        let place = place.map_err(|_| PutRefusal::OutOfTurn)??;
        self.commit().await.map(|()| PutStatus::Published(place))
    }

    /// Logs the put, and gives its status. `None` is for one that has to wait for another's copy.
    async fn enqueue(
        &self,
        client: &Client,
        payload: &Payload,
        first_slot: u64,
    ) -> Result<Option<PutStatus>, PutRefusal> {
        let (id, length, owner) = (payload.id(), payload.bytes.len(), client.id());
        self.reach(Stage::Recalled).await;
        let kind = self.kind_of(&self.jobs.lock(), owner, id, first_slot);
        let room = match kind {
            Kind::Queued => {
                self.reach(Stage::Copied).await;
                self.log.committed().await?;
                return self.status(id).await;
            }
            Kind::Stuck(_) => None,
            Kind::New | Kind::Repeat => {
                if let Some(place) = self.recent_copy(id, first_slot).await? {
                    let is_sound = self.keeper.holds(&place, id.digest).await?;
                    self.commit().await?;
                    return Ok(is_sound.then_some(PutStatus::Published(place)));
                }
                let decided = self.ledger.latest_decided();
                if matches!(kind, Kind::Repeat)
                    || self.is_young(self.sight.known_copy(id, first_slot, decided).await?)
                {
                    return Ok(None);
                }
                self.check_prospect(client, payload, first_slot)?;
                Some(self.admission.admit_durable(owner, length)?)
            }
        };
        if self.ledger.archive.is_foreign() {
            self.ledger.check_identity().await?;
        }
        let (spot, _lease) = self.spools.write(payload.bytes.clone()).await?;
        let in_line = {
            let jobs = &mut *self.jobs.lock();
            match self.kind_of(jobs, owner, id, first_slot) {
                Kind::Repeat => return Ok(None),
                Kind::Queued => {}
                Kind::Stuck(put) => {
                    self.offer_anew(id, jobs.open(id), Put { spot: Some(spot), ..put })
                }
                Kind::New => {
                    if !self.is_paid(id, first_slot) {
                        self.charge(jobs, client, length)?;
                    }
                    let (stamp, since, first_start) =
                        (self.stamp(), (self.clock)(), self.oldest_repeat());
                    let (intent, client, spot) = (Intent::Offer, owner, Some(spot));
                    let put = Put {
                        stamp,
                        intent,
                        client,
                        turn: stamp,
                        since,
                        first_slot,
                        first_start,
                        spot,
                    };
                    self.log.append(Record::Put(id, put));
                    let job = jobs.open(id);
                    (job.room, job.task, job.findings.uploads_to) = (room, None, None);
                    job.findings.offered = None;
                    self.has_news.notify_one();
                }
            }
            self.acknowledgements.join(self.admission.pseudonym(client))
        };
        self.log.committed().await?;
        in_line.turn().await;
        self.status(id).await
    }

    fn kind_of(&self, jobs: &Jobs, client: ClientId, id: PutId, first_slot: u64) -> Kind {
        let (job, book) = (jobs.by_id.get(&id), self.log.book());
        let is_own = |put: &Put| [client, EVERYBODY].contains(&put.client);
        let entry = book.entries.get(&id);
        if let Some(put) = entry.and_then(|entry| entry.queued_put()) {
            let is_stuck = job.is_some_and(|job| {
                job.is_unknown() || job.findings.trouble == Some(PutRefusal::Damaged)
            });
            return match is_own(put) && put.first_slot >= first_slot {
                true if is_stuck => Kind::Stuck(put.clone()),
                true => Kind::Queued,
                false => Kind::Repeat,
            };
        }
        // An offer of another put names no predecessor, and may have been taken already.
        let window = entry
            .and_then(|entry| entry.open_window())
            .filter(|_| job.is_some_and(|job| !job.is_unknown()));
        let is_offered = window.is_some() || job.is_some_and(|job| job.request.strong_count() > 0);
        let may_pass = || {
            let mut others =
                book.entries.iter().filter(|(other, _)| other.namespace == id.namespace);
            others.any(|(_, other)| {
                let copy = other.confirmed.as_ref().zip(window);
                other.queued_put().is_some_and(is_own)
                    || copy.is_some_and(|(copy, window)| copy.place.slot >= window.slot)
            })
        };
        // An earlier run has seen that offer published, and has charged for it.
        let is_spent =
            entry.and_then(|entry| entry.open_charge()).is_some_and(|charge| charge.is_spent);
        let is_listed =
            (is_spent && window.is_some()) || self.is_young(self.sight.listed_copy(id, first_slot));
        match is_listed || (is_offered && may_pass()) {
            true => Kind::Repeat,
            false => Kind::New,
        }
    }

    /// Whether there is a `copy` of the last half hour. A ledger that is catching up takes older ones for that.
    fn is_young(&self, copy: Option<(u64, Time)>) -> bool {
        let now = self.latest_announced().map(|info| info.start - info.timing.notice());
        copy.is_some_and(|(_, start)| now.is_none_or(|now| now.since(start) <= REPEATS_WITHIN))
    }

    /// Where the log says that `id` was confirmed within the last half hour, unless the ledger has been corrected since.
    async fn recent_copy(&self, id: PutId, first_slot: u64) -> Result<Option<Place>, PutRefusal> {
        let entry = self.log.entry(id);
        let copy = entry.confirmed.clone().filter(|copy| {
            entry.open_put().is_none()
                && copy.place.slot >= first_slot
                && (self.clock)().since(copy.start) < REPEATS_WITHIN
        });
        match copy {
            Some(copy) if !self.keeper.refutes(&copy.place).await? => Ok(Some(copy.place)),
            _ => Ok(None),
        }
    }

    /// Refuses a payload that its quota does not cover, or that would only block its line.
    fn check_prospect(
        &self,
        client: &Client,
        payload: &Payload,
        first_slot: u64,
    ) -> Result<(), PutRefusal> {
        let (jobs, length) = (self.jobs.lock(), payload.bytes.len());
        let lately = MISFIT_SLOTS * self.pace() + self.finality();
        if jobs.misfit.is_some_and(|(misfit, said)| length >= misfit && said.elapsed() < lately) {
            return Err(PutRefusal::NeverFits);
        }
        if self.is_paid(payload.id(), first_slot) {
            Ok(())
        } else {
            self.price(&jobs, client, length).map(drop)
        }
    }

    /// Stops offering the durable put `id` of `client`, and gives its status. An offer that stands may still publish it.
    pub async fn abandon(
        &self,
        client: &Client,
        id: PutId,
    ) -> Result<Option<PutStatus>, PutRefusal> {
        self.amend(client, id, |jobs, put| {
            let (stamp, window) = (self.stamp(), self.log.entry(id).window);
            // Its window stays its own, so that a copy there is still found.
            if let Some(window) = window.filter(|window| window.put == put.stamp) {
                let window = Window { stamp: self.stamp(), put: stamp, ..window };
                self.log.append(Record::Window(id, window));
            }
            self.log.append(Record::Put(id, Put { stamp, intent: Intent::Abandon, ..put }));
            jobs.open(id).room = None;
        })
        .await
    }

    /// Has the durable put `id` of `client` offered again if its status is unknown, and gives its
    /// status. It may then be published twice.
    pub async fn retry(&self, client: &Client, id: PutId) -> Result<Option<PutStatus>, PutRefusal> {
        self.amend(client, id, |jobs, put| {
            if put.intent == Intent::Hold || jobs.open(id).is_unknown() {
                self.offer_anew(id, jobs.open(id), put);
            }
        })
        .await
    }

    /// Makes a `change` to the durable put `id`, if it is open and `client` may, and gives its status.
    async fn amend(
        &self,
        client: &Client,
        id: PutId,
        change: impl FnOnce(&mut Jobs, Put),
    ) -> Result<Option<PutStatus>, PutRefusal> {
        timeout(TIMEOUT, self.reach(Stage::Recalled)).await.map_err(|_| self.why_unlogged())?;
        {
            let (jobs, entry) = (&mut *self.jobs.lock(), self.log.entry(id));
            let is_open = |put: &&Put| matches!(put.intent, Intent::Offer | Intent::Hold);
            if let Some(put) = entry.open_put().filter(is_open) {
                // A gateway without API keys cannot tell whose a put is.
                let has_key = matches!(client.party, Party::Key(_));
                if has_key && ![client.id(), EVERYBODY].contains(&put.client) {
                    return Err(PutRefusal::NotOwn);
                }
                let is_unowned = put.intent == Intent::Hold && put.client == EVERYBODY;
                change(
                    jobs,
                    Put {
                        client: if is_unowned { client.id() } else { put.client },
                        ..put.clone()
                    },
                );
                self.has_news.notify_one();
            }
        }
        self.status(id).await
    }
}
