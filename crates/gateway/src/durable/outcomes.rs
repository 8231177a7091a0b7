//! The outcomes of durable puts: in the archive for good, and the last week's in the notebook too.
//!
//! An outcome that the archive has lost or damaged is written again from the notebook.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use larkspur_rollup::namespace::PutId;
use larkspur_runtime::watch;
use tokio::time::{sleep, timeout};

use super::TIMEOUT;
use crate::refusal::PutRefusal;
use crate::retrieval::archive::ArchiveError;
use crate::retrieval::archive::outcomes::{Outcome, repeated_slot};
use crate::retrieval::keeper::Keeper;
use crate::retrieval::ledger::Ledger;
use crate::ticket::Ticket;

/// The notebook's folder. Each file is named for the slot that has its puts, or in which they failed.
const FOLDER: &str = "outcomes";
/// The note which says that the archive's outcomes have been copied to that folder.
const COPIED: &str = "outcomes-copied";
/// How long the notes stay, if each slot has some.
const KEPT_FOR: Duration = Duration::from_hours(7 * 24);
/// How many outcomes are checked at once.
const AT_ONCE: usize = 8;
/// The pause after each slot of a round, and before a check that has failed is tried again.
const PAUSE: Duration = Duration::from_secs(1);

/// One gateway's access to the outcomes.
pub(crate) struct Outcomes {
    ledger: Arc<Ledger>,
    keeper: Arc<Keeper>,
    /// Whether the archive has back the latest outcomes, which it may have lost while this gateway was down.
    is_restored: watch::Sender<bool>,
    is_whole: watch::Sender<bool>,
}

impl Outcomes {
    pub fn new(ledger: Arc<Ledger>, keeper: Arc<Keeper>) -> Self {
        let [is_restored, is_whole] = [false; 2].map(watch::Sender::new);
        Self { ledger, keeper, is_restored, is_whole }
    }

    /// Records `outcome`, unless `id` is published in `first_slot` or later. Gives the one that stands.
    pub async fn record(
        &self,
        id: PutId,
        first_slot: u64,
        outcome: &Outcome,
    ) -> Result<Outcome, PutRefusal> {
        self.ledger.check_identity().await.map_err(|_| PutRefusal::NoArchive)?;
        let outcome = self.ledger.archive.put_outcome(id, first_slot, outcome).await?;
        self.note(id, &outcome).await.map(|()| outcome)
    }

    async fn note(&self, id: PutId, outcome: &Outcome) -> Result<(), PutRefusal> {
        let slot = match outcome {
            Outcome::Published(place, _) => place.slot,
            Outcome::Failed(_) => self.ledger.latest_decided().unwrap_or(0),
        };
        let (kind, content) = outcome.encode(id);
        let line = format!("\n{id} {} {kind}", hex::encode(content));
        Ok(self.ledger.notebook.append(file(slot), line).saved().await?)
    }

    /// Notes the last week's published puts that only the archive has, unless that has been done. They
    /// are of a version that made no notes, or of a `data_dir` that was lost.
    async fn copy_from_archive(&self) -> Result<(), PutRefusal> {
        let Ledger { notebook, archive, state, .. } = &*self.ledger;
        let now = state.wait_for(|snapshot| Some(snapshot.decisions.latest()?.info.start)).await;
        if !notebook.has_files() || !notebook.read(COPIED.into()).await?.is_empty() {
            return Ok(());
        }
        self.ledger.check_identity().await?;
        let mut ids = pin!(archive.published_puts());
        while let Some(id) = ids.try_next().await? {
            if let Some(ref outcome @ Outcome::Published(ref place, start)) =
                self.stored(id).await?
                && now.since(start) < KEPT_FOR
                && !self.noted(place.slot).await?.contains_key(&id)
            {
                self.note(id, outcome).await?;
            }
        }
        Ok(notebook.replace(COPIED.into(), "yes".into()).saved().await?)
    }

    /// The outcome of `id`, if the archive has it whole.
    pub async fn stored(&self, id: PutId) -> Result<Option<Outcome>, PutRefusal> {
        match self.ledger.archive.outcome(id).await {
            Err(error @ ArchiveError::Unreachable) => Err(error.into()),
            outcome => Ok(outcome.ok()),
        }
    }

    /// The outcome of `id`, which is repaired if need be, or `None` if nothing shows that it has one.
    pub async fn find(&self, id: PutId) -> Result<Option<Outcome>, PutRefusal> {
        let mut is_restored = self.is_restored.subscribe();
        let stored = loop {
            let was_restored = *is_restored.borrow_and_update();
            match self.ledger.archive.outcome(id).await {
                // Even a success may be followed by an outcome that the archive has yet to get back.
                Ok(outcome @ Outcome::Published(..)) if was_restored => return Ok(Some(outcome)),
                Err(error @ ArchiveError::Unreachable) => return Err(error.into()),
                stored if was_restored => break stored,
                _ => {
                    _ = timeout(TIMEOUT, is_restored.changed())
                        .await
                        .map_err(|_| PutRefusal::Unsure)?
                }
            }
        };
        let listed = self.keeper.recent_listing(id, Duration::MAX, &BTreeSet::new());
        for slot in self.keeper.archived_slot(id.digest).await?.into_iter().chain(listed) {
            if let Some(noted) = self.noted(slot).await?.remove(&id) {
                self.repair(id, &noted).await?;
                return Ok(Some(noted));
            }
        }
        match stored {
            Err(ArchiveError::Missing) => {
                self.ledger.check_identity().await.map(|()| None).map_err(|_| PutRefusal::NoArchive)
            }
            Err(error) => {
                tracing::error!(put = %id, %error, "the outcome of a durable put cannot be repaired");
                Err(error.into())
            }
            Ok(failed) => Ok(Some(failed)),
        }
    }

    /// Whether `id` has an outcome, or damage hides whether it has.
    pub async fn may_have(&self, id: PutId) -> Result<bool, PutRefusal> {
        let (was_whole, mut found) = (self.is_whole(), self.find(id).await);
        if matches!(found, Ok(None)) && !was_whole {
            self.gets_whole().await?;
            found = self.find(id).await;
        }
        match found {
            Ok(outcome) => Ok(outcome.is_some()),
            Err(PutRefusal::Unsure) => Err(PutRefusal::Unsure),
            Err(error) => match self.ledger.archive.outcome(id).await {
                Err(ArchiveError::Missing | ArchiveError::Unreachable) => Err(error),
                _ => Ok(true),
            },
        }
    }

    /// The same for the put of `ticket`, of which the outcome of an earlier put of its bytes says nothing.
    pub async fn may_have_ended(&self, ticket: &Ticket) -> Result<bool, PutRefusal> {
        if !self.may_have(ticket.id).await? {
            return Ok(false);
        }
        Ok(match self.stored(ticket.id).await? {
            Some(Outcome::Published(place, _)) => Some(place.slot) >= ticket.first_slot,
            Some(Outcome::Failed(_)) => {
                match self.ledger.archive.is_retry(ticket.id, ticket.serial).await {
                    Err(error @ ArchiveError::Unreachable) => return Err(error.into()),
                    is_retry => is_retry == Ok(false),
                }
            }
            None => true,
        })
    }

    /// Holds the archive against the notes, until it is dropped.
    pub async fn keep_checking(&self) {
        let mut unchecked = VecDeque::from_iter(self.slots().await.into_iter().rev());
        // A restore takes away the latest outcomes, so as a rule the first slot that is whole ends the loss.
        for _ in 0..unchecked.len() {
            if self.check_next(&mut unchecked).await == Some(0) {
                break;
            }
        }
        self.is_restored.send_modify(|is_restored| *is_restored = true);
        // But a backup may be from amid those slots, and an earlier repair may have been cut short.
        let rest = async {
            while !unchecked.is_empty() {
                if self.check_next(&mut unchecked).await.is_none() {
                    sleep(PAUSE).await;
                }
            }
            self.is_whole.send_modify(|is_whole| *is_whole = true);
        };
        let timing = self.ledger.timing();
        let copy = async {
            while self.copy_from_archive().await.is_err() {
                sleep(timing.slot()).await;
            }
        };
        let last_hour = self.go_round(timing.slots_in(timing.custody()));
        tokio::join!(biased; rest, copy, last_hour, self.go_round(usize::MAX));
    }

    /// Checks the first of the `unchecked` slots, and tells how many repairs it needed. One whose
    /// note cannot be read goes last.
    async fn check_next(&self, unchecked: &mut VecDeque<u64>) -> Option<usize> {
        let slot = unchecked.pop_front()?;
        loop {
            match self.check(slot).await {
                Err(PutRefusal::NoArchive) => sleep(PAUSE).await,
                repairs => return repairs.inspect_err(|_| unchecked.push_back(slot)).ok(),
            }
        }
    }

    /// Whether all the notes of earlier runs have been checked. Until then a missing outcome proves nothing.
    pub fn is_whole(&self) -> bool {
        *self.is_whole.borrow()
    }

    /// Waits for that.
    pub async fn gets_whole(&self) -> Result<(), PutRefusal> {
        let mut is_whole = self.is_whole.subscribe();
        while !*is_whole.borrow_and_update() {
            _ = timeout(TIMEOUT, is_whole.changed()).await.map_err(|_| PutRefusal::Unsure)?;
        }
        Ok(())
    }

    /// Checks the outcomes of the latest so many `slots` again and again.
    async fn go_round(&self, slots: usize) {
        loop {
            sleep(self.ledger.timing().slot()).await;
            for slot in self.slots().await.into_iter().rev().take(slots) {
                if let Err(error) = self.check(slot).await {
                    tracing::debug!(slot, %error, "outcomes are left for the next round");
                }
                sleep(PAUSE).await;
            }
        }
    }

    /// The slots that have notes. It drops those that are too old.
    async fn slots(&self) -> BTreeSet<u64> {
        let names = self.ledger.notebook.insist(|files| files.list(FOLDER)).await;
        let mut slots = BTreeSet::from_iter(names.iter().filter_map(|name| name.parse().ok()));
        while slots.len() > self.ledger.timing().slots_in(KEPT_FOR) {
            let oldest = slots.pop_first().expect("there are many");
            self.ledger.notebook.remove(file(oldest)).in_background();
        }
        slots
    }

    /// Repairs the outcomes of `slot`, and tells how many needed it.
    async fn check(&self, slot: u64) -> Result<usize, PutRefusal> {
        let noted = stream::iter(self.noted(slot).await?);
        let repairs = noted.map(async |(id, outcome)| self.repair(id, &outcome).await);
        let repairs: Vec<_> = repairs.buffered(AT_ONCE).try_collect().await?;
        Ok(repairs.into_iter().filter(|was_lost| *was_lost).count())
    }

    /// Writes the `noted` outcome unless the archive has it or a later one, and tells whether it did.
    async fn repair(&self, id: PutId, noted: &Outcome) -> Result<bool, PutRefusal> {
        let first_slot = match noted {
            Outcome::Published(place, _) => place.slot,
            Outcome::Failed(cause) => repeated_slot(cause).map_or(0, |slot| slot + 1),
        };
        let has_failure = async || {
            self.ledger
                .archive
                .failure_after(id, first_slot - 1)
                .await
                .is_ok_and(|cause| cause.is_some())
        };
        match (self.stored(id).await?, noted) {
            (Some(Outcome::Published(place, _)), Outcome::Failed(_))
                if place.slot >= first_slot =>
            {
                Box::pin(self.repair_outdated_failure(id)).await
            }
            (Some(Outcome::Published(place, _)), _) if place.slot >= first_slot => Ok(false),
            (Some(Outcome::Published(..)), Outcome::Failed(_)) if has_failure().await => Ok(false),
            (Some(Outcome::Failed(_)), Outcome::Failed(_)) => Ok(false),
            _ => {
                self.ledger.archive.put_outcome(id, first_slot, noted).await?;
                tracing::warn!(put = %id, "the archive had lost or damaged an outcome, which is repaired");
                Ok(true)
            }
        }
    }

    /// Does the same for a failure of `id` that a success has followed, since a status reads it too.
    /// The damaged one may be of a still later put, so the latest in the notes takes its place.
    async fn repair_outdated_failure(&self, id: PutId) -> Result<bool, PutRefusal> {
        match self.ledger.archive.failure_after(id, 0).await {
            Ok(_) => return Ok(false),
            Err(error @ ArchiveError::Unreachable) => return Err(error.into()),
            Err(_) => {}
        }
        for slot in self.slots().await.into_iter().rev() {
            if let Some(Outcome::Failed(cause)) = self.noted(slot).await?.remove(&id) {
                self.ledger.archive.put_failure(id, &cause).await?;
                tracing::warn!(put = %id, "the archive had damaged a failure, which is repaired");
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn noted(&self, slot: u64) -> Result<BTreeMap<PutId, Outcome>, PutRefusal> {
        Ok(self.ledger.notebook.read(file(slot)).await?.lines().filter_map(parse).collect())
    }
}

fn file(slot: u64) -> String {
    format!("{FOLDER}/{slot}")
}

/// The kind comes last, so a line that a crash has cut short has none.
fn parse(line: &str) -> Option<(PutId, Outcome)> {
    let mut words = line.split(' ');
    let (id, content) = (PutId::parse(words.next()?)?, hex::decode(words.next()?).ok()?);
    let kind = words.next().filter(|kind| ["published", "failed"].contains(kind))?;
    Some((id, Outcome::decode(kind, &content)?))
}
