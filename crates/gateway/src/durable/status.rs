//! Where a durable put stands.

use larkspur_rollup::commitment::Place;
use larkspur_rollup::namespace::PutId;
use tokio::time::timeout;

use super::TIMEOUT;
use crate::gateway::Gateway;
use crate::refusal::PutRefusal;
use crate::retrieval::archive::outcomes::Outcome;

/// The cause for a put that a false decision had confirmed.
const REFUTED: &str = "the ledger has been corrected, and no longer has the blob that confirmed it; \
                       it may not have been published";

/// Where a durable put stands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PutStatus {
    /// It is on disk and in the archive, and is being offered.
    Queued {
        /// The first slot that may have it, if the chain has announced any.
        expected_slot: Option<u64>,
    },
    /// It is in a blob that the chain accepted, and in the archive.
    Published(Place),
    /// The gateway has given it up, for this cause.
    Failed(String),
}

impl From<Outcome> for PutStatus {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Published(place, _) => Self::Published(place),
            Outcome::Failed(cause) => Self::Failed(cause),
        }
    }
}

impl Gateway {
    /// Where the durable put `id` stands, or `None` if neither this gateway nor its archive knows of it.
    pub async fn status(&self, id: PutId) -> Result<Option<PutStatus>, PutRefusal> {
        timeout(TIMEOUT, self.recalled()).await.map_err(|_| self.why_unqueued())?;
        // A put leaves the outbox after its outcome is written and before its trail goes, so this order misses neither.
        if self.is_queued(id).await? {
            let queued = self.queued(id);
            if self.outbox.lock().find(id).is_some() {
                return Ok(Some(queued));
            }
        }
        let (was_whole, mut outcome) = (self.outcomes.is_whole(), self.outcome(id).await?);
        if outcome.is_none() && !was_whole {
            self.outcomes.gets_whole().await?;
            outcome = self.outcome(id).await?;
        }
        if let Some(Outcome::Published(place, _)) = &outcome
            && let Some(cause) = self.ledger.archive.failure_after(id, place.slot).await?
        {
            return Ok(Some(PutStatus::Failed(cause)));
        }
        if let Some(Outcome::Published(place, _)) = &outcome
            && self.keeper.refutes(place).await?
        {
            self.ledger.check_identity().await?;
            return Ok(Some(PutStatus::Failed(REFUTED.into())));
        }
        Ok(outcome.map(PutStatus::from))
    }

    /// The outcome of `id`. Only the gateway's own archive can show that it is not published.
    pub(super) async fn outcome(&self, id: PutId) -> Result<Option<Outcome>, PutRefusal> {
        let outcome = self.outcomes.find(id).await?;
        if !matches!(outcome, Some(Outcome::Published(..))) {
            self.ledger.check_identity().await?;
        }
        Ok(outcome)
    }

    /// Whether `id` is queued. It waits for a put that is being written, or that may have ended.
    pub(super) async fn is_queued(&self, id: PutId) -> Result<bool, PutRefusal> {
        let Some(put) = self.outbox.lock().find(id) else { return Ok(false) };
        timeout(TIMEOUT, put.gets_queued()).await.map_err(|_| self.why_unqueued())
    }

    /// Whom to blame if the queue is not read or written in time.
    pub(super) fn why_unqueued(&self) -> PutRefusal {
        let archive = &self.ledger.archive;
        match archive.is_failing() || archive.has_failed_lately() || self.mirror.is_busy() {
            true => PutRefusal::NoArchive,
            false => PutRefusal::NoDisk,
        }
    }

    pub(super) fn queued(&self, id: PutId) -> PutStatus {
        let next_slot = self.state.read(|snapshot| {
            let open = snapshot.schedule.slots.values().find(|info| (self.clock)() < info.start);
            open.map(|info| info.slot)
                .or_else(|| snapshot.schedule.slots.keys().next_back()?.checked_add(1))
        });
        PutStatus::Queued {
            expected_slot: self.trails.resume(id).map(|trail| trail.unseen).or(next_slot),
        }
    }
}
