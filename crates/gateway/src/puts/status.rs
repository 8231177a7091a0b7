//! Where a durable put stands. That follows from the log and the ledger, and is never stored.

use std::time::Duration;

use larkspur_rollup::commitment::Place;
use larkspur_rollup::namespace::PutId;
use larkspur_wire::Time;
use tokio::time::{sleep, timeout};

use super::book::Entry;
use super::jobs::Job;
use super::log::RETRY_AFTER;
use super::planner::Step;
use super::record::{Intent, Put, Record};
use crate::gateway::{Gateway, Stage};
use crate::refusal::PutRefusal;
use crate::retrieval::archive::ArchiveError;
use crate::sight::REPEATS_WITHIN;

/// How long a client waits for the log and the archive.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(30);

/// The cause for a put that a false decision had confirmed.
const REFUTED: &str = "the ledger has been corrected, and no longer has the blob that confirmed it; \
                       it may not have been published";
const HELD: &str =
    "an earlier version queued it, and may have reported it as failed or published it";

/// Where a durable put stands. Only `Published` is final.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PutStatus {
    /// It is on disk and in the archive, and is offered until a blob has it.
    Queued {
        /// The first slot that may have it, if the chain has announced any.
        expected_slot: Option<u64>,
        /// When it came.
        since: Time,
        /// What it is waiting for.
        cause: String,
    },
    /// It is in a blob that the chain accepted, and in the archive.
    Published(Place),
    /// It may have been published, and the ledger cannot tell, for this cause. It is not offered meanwhile.
    Unknown(String),
    /// This gateway has been told to stop offering it.
    Abandoned,
    /// An earlier version has given it up, or a correction of the ledger has undone it, for this cause.
    Failed(String),
}

/// How a gateway's durable puts are doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct QueueStatus {
    /// How many are queued.
    pub queued: usize,
    /// How many are unknown.
    pub unknown: usize,
    /// How long the oldest has waited that is still in a line.
    pub longest_wait: Duration,
}

impl Put {
    fn is_ended_by(&self, copy: &Place, start: Time) -> bool {
        copy.slot >= self.first_slot && start >= self.first_start
    }
}

impl Job {
    /// Whether its put may be open only because an old copy of the log has come back.
    fn may_have_ended(&self) -> bool {
        self.is_recalled && matches!(self.step, Step::Search | Step::Confirm(_))
    }

    /// Whether only sources or an operator can move its durable put on.
    pub(crate) fn is_unknown(&self) -> bool {
        match self.step {
            Step::Unknown(_) | Step::Hold => true,
            Step::Confirm(_) => self.findings.is_out_of_reach,
            _ => false,
        }
    }
}

/// The status of an open `put`, which has this `job` if it is still in the log. `next_slot` is the first that takes offers.
fn status_of(put: &Put, job: Option<&Job>, next_slot: Option<u64>) -> PutStatus {
    let (step, trouble) =
        job.map_or((&Step::Search, None), |job| (&job.step, job.findings.trouble));
    let (slot, cause) = match (&put.intent, step) {
        (Intent::Abandon, _) => return PutStatus::Abandoned,
        (Intent::Failed(cause), _) => return PutStatus::Failed(cause.clone()),
        (Intent::Hold, _) => return PutStatus::Unknown(HELD.into()),
        (_, Step::Unknown(slot)) => {
            return PutStatus::Unknown(format!(
                "slot {slot} may have it, and is missing from the ledger"
            ));
        }
        (_, Step::Confirm(slot)) if job.is_some_and(Job::is_unknown) => {
            return PutStatus::Unknown(format!(
                "slot {slot} lists it, and its blob cannot be read"
            ));
        }
        (_, Step::Confirm(slot)) => (Some(*slot), "it is being read back".into()),
        (_, Step::Await(slot)) => {
            (Some(*slot), format!("slot {slot} may have it, and has no record yet"))
        }
        (_, Step::Offer { slot, .. }) => (Some(slot.slot), "it is being offered".into()),
        (_, Step::Follow) => (next_slot, "an earlier put of its line is not published".into()),
        (_, Step::Search) => (next_slot, "the ledger is being searched for an earlier copy".into()),
        _ => (next_slot, "it waits for the next slot to be announced".into()),
    };
    let trouble = trouble.filter(|_| !matches!(step, Step::Confirm(_)));
    let cause = trouble.map_or(cause, |trouble| trouble.to_string());
    PutStatus::Queued { expected_slot: slot, since: put.since, cause }
}

impl Gateway {
    /// Where the latest put of `id` stands, or `None` if neither this gateway nor its archive knows of one.
    pub async fn status(&self, id: PutId) -> Result<Option<PutStatus>, PutRefusal> {
        timeout(TIMEOUT, self.reach(Stage::Recalled)).await.map_err(|_| self.why_unlogged())?;
        let next_slot = self.state.read(|snapshot| {
            let (slots, now) = (&snapshot.schedule.slots, (self.clock)());
            let open = slots.values().rev().take_while(|info| now < info.start).last();
            open.map(|info| info.slot).or_else(|| slots.keys().next_back()?.checked_add(1))
        });
        let (entry, open, may_have_ended) = {
            let (jobs, entry) = (self.jobs.lock(), self.log.entry(id));
            let job = jobs.by_id.get(&id);
            let open = entry.open_put().map(|put| status_of(put, job, next_slot));
            (entry, open, job.is_some_and(Job::may_have_ended))
        };
        // What a kill would take back is not told.
        if self.log.is_pending(id) {
            self.commit().await?;
        }
        let place = match (open, entry.confirmed) {
            (Some(status), _) => {
                let Some(put) = entry.put.filter(|_| may_have_ended) else {
                    return Ok(Some(status));
                };
                match timeout(self.network.timing.slot(), self.keeper.confirmed_copy(id)).await {
                    Ok(Ok(Some((place, start)))) if put.is_ended_by(&place, start) => place,
                    _ => return Ok(Some(status)),
                }
            }
            (None, confirmed) => {
                let ended = timeout(
                    TIMEOUT,
                    self.ended(id, confirmed.map(|copy| (copy.place, copy.start))),
                )
                .await;
                match ended.map_err(|_| PutRefusal::Unsure)?? {
                    Some(PutStatus::Published(place)) => place,
                    status => return Ok(status),
                }
            }
        };
        if self.keeper.refutes(&place).await? {
            self.ledger.check_identity().await?;
            return Ok(Some(PutStatus::Failed(REFUTED.into())));
        }
        Ok(Some(PutStatus::Published(place)))
    }

    /// The status of a put that is not open in the log, which may still have a `logged` copy of it.
    async fn ended(
        &self,
        id: PutId,
        logged: Option<(Place, Time)>,
    ) -> Result<Option<PutStatus>, PutRefusal> {
        let mut has_migrated = self.has_migrated.subscribe();
        if logged.is_none() && !*has_migrated.borrow_and_update() {
            has_migrated.changed().await.expect("the gateway is a sender");
        }
        // A later put of the same bytes may have been filed.
        let filed = self.log.filed(id).await;
        let decided = || self.ledger.latest_decided();
        let copy = match logged {
            Some(copy) => Some(copy),
            None => loop {
                // A restore may have taken the pointer away, and the ledger then shows a listing or a gap.
                let is_seen = self.sight.sees_up_to(decided()) && !self.keeper.is_recovering(id);
                match self.keeper.confirmed_copy(id).await {
                    Ok(None) if !is_seen && filed == Ok(Entry::default()) => {
                        sleep(RETRY_AFTER).await
                    }
                    Err(ArchiveError::Unreachable) => return Err(PutRefusal::NoArchive),
                    Err(_) if !filed.as_ref().is_ok_and(|filed| filed.confirmed.is_some()) => {
                        return Err(PutRefusal::Unsure);
                    }
                    copy => break copy.ok().flatten(),
                }
            },
        };
        let filed = match filed {
            Err(ArchiveError::Damaged | ArchiveError::Unreadable) if copy.is_some() => {
                Entry::default()
            }
            filed => filed?,
        };
        let copies =
            copy.into_iter().chain(filed.confirmed.clone().map(|copy| (copy.place, copy.start)));
        let copy = copies.max_by_key(|(place, _)| place.slot);
        let status = match (filed.open_put(), copy) {
            (put, Some((place, start))) if put.is_none_or(|put| put.is_ended_by(&place, start)) => {
                return Ok(Some(PutStatus::Published(place)));
            }
            (Some(put), _) => Some(status_of(put, None, None)),
            (None, _) if let Some(place) = self.recovered_copy(id).await? => {
                return Ok(Some(PutStatus::Published(place)));
            }
            (None, _) if self.keeper.status().unsure_slots > 0 => return Err(PutRefusal::Unsure),
            (None, _) => None,
        };
        // Only the gateway's own archive can show that it is not published.
        self.ledger.check_identity().await?;
        Ok(status)
    }

    /// How the durable puts are doing.
    pub fn queue_status(&self) -> QueueStatus {
        let (jobs, book, mut queue) = (self.jobs.lock(), self.log.book(), QueueStatus::default());
        for (id, job) in &jobs.by_id {
            let Some(put) = book.entries.get(id).and_then(Entry::open_put) else { continue };
            let is_unknown =
                put.intent == Intent::Hold || (put.intent == Intent::Offer && job.is_unknown());
            queue.unknown += usize::from(is_unknown);
            if put.intent == Intent::Offer {
                queue.queued += usize::from(!is_unknown);
                queue.longest_wait = queue.longest_wait.max((self.clock)().since(put.since));
            }
        }
        queue
    }

    /// Logs that the open `put` of `id` is to be offered, whatever became of its earlier offers.
    pub(crate) fn offer_anew(&self, id: PutId, job: &mut Job, put: Put) {
        let (stamp, first_start) = (self.stamp(), self.oldest_repeat());
        // One that was held has stood in no line.
        let turn = if put.intent == Intent::Offer { put.turn } else { stamp };
        self.log.append(Record::Put(
            id,
            Put { stamp, intent: Intent::Offer, turn, first_start, ..put },
        ));
        (job.step, job.task) = Default::default();
        let findings = &mut job.findings;
        findings.gap = None;
        (findings.is_out_of_reach, findings.trouble, findings.uploads_to, findings.offered) =
            Default::default();
        self.has_news.notify_one();
    }

    /// The earliest start of a slot whose copy counts for a put that comes now. This machine's clock may be behind.
    pub(crate) fn oldest_repeat(&self) -> Time {
        let announced = self.latest_announced().map(|info| info.start - info.timing.notice());
        (self.clock)().max(announced.unwrap_or_default()) - REPEATS_WITHIN
    }

    /// Waits for the commit of all that has been logged, for as long as a client does.
    pub(crate) async fn commit(&self) -> Result<(), PutRefusal> {
        timeout(TIMEOUT, self.log.committed()).await.map_err(|_| self.why_unlogged())?
    }

    /// Whom to blame if the log or a spool is not read or written in time.
    pub(crate) fn why_unlogged(&self) -> PutRefusal {
        let archive = &self.ledger.archive;
        let is_archive =
            archive.is_failing() || archive.has_failed_lately() || self.spools.is_uploading();
        if is_archive || !self.cannot_take_notes() {
            PutRefusal::NoArchive
        } else {
            PutRefusal::NoDisk
        }
    }
}
