//! Finding out whether a recent blob has a payload already, and reading it back from there.
//!
//! Invariant: a slot that the gateway cannot see or read is not taken to lack the payload. A put
//! waits for it, and passes it over only once the ledger has gone on growing without it. So an outage
//! never leads to a second copy, and one lost blob does not stop all puts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use larkspur_rollup::bundle::Payload;
use larkspur_rollup::commitment::Place;
use larkspur_rollup::namespace::PutId;
use larkspur_wire::{Time, Timing};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::refusal::PutRefusal;
use crate::retrieval::clock::Clock;
use crate::retrieval::keeper::Keeper;
use crate::retrieval::ledger::Ledger;

/// How old a blob may be, for a put of a payload that it holds to be confirmed from it. Gateways on
/// other archives then have the other half of its hour to get that payload.
pub(crate) const REPEATS_WITHIN: Duration = Duration::from_mins(30);
/// For how many slots after its first announcement a gateway waits for a first decision. On a chain
/// that decides seldom, it then goes by its archive alone.
const FIRST_DECISION_SLOTS: u32 = 2;
/// For how long the ledger must have grown around a gap before that is passed over. The ledger tries
/// each missing record again within this time.
const GAP_OUTGROWN_AFTER: Duration = Duration::from_secs(10);
/// How many records are read or made side by side, in about the time of one.
const FEW_RECORDS: u64 = 16;
/// How long a durable put waits for records from before the last half hour.
const OLD_RECORDS_WAIT: Duration = Duration::from_mins(5);
/// By how many slots the ledger may lag the decisions.
const LEDGER_LAG_SLOTS: u32 = 2;
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// The slots that hold puts up.
#[derive(Default)]
pub(crate) struct Obstacles {
    /// When an announcement was first seen.
    pub joined: Option<Instant>,
    /// Since when the ledger has lagged the decisions.
    pub behind_since: Option<Instant>,
    /// When the ledger last lacked few of the records that puts wait for.
    pub caught_up: Option<Instant>,
    /// For each run of slots with no record, when it was first seen, and when the ledger next grew.
    gaps: BTreeMap<(u64, u64), (Instant, Option<Instant>)>,
    /// Since when each slot has been unreadable, while later ones were not.
    unreadable: BTreeMap<u64, Instant>,
}

/// How much of the recent past a gateway's puts can see.
pub(crate) struct Sight {
    ledger: Arc<Ledger>,
    keeper: Arc<Keeper>,
    clock: Clock,
    timing: Timing,
    /// A put's timeout.
    patience: Duration,
    pub obstacles: Mutex<Obstacles>,
    /// Whether the last probe of `data_dir` has failed.
    pub are_notes_failing: AtomicBool,
    /// How many of the latest blobs in a row a probe could not read.
    pub unread_blobs: AtomicUsize,
}

impl Sight {
    pub fn new(ledger: Arc<Ledger>, keeper: Arc<Keeper>, clock: Clock, patience: Duration) -> Self {
        let (timing, (obstacles, are_notes_failing, unread_blobs)) =
            (ledger.timing(), Default::default());
        Self { ledger, keeper, clock, timing, patience, obstacles, are_notes_failing, unread_blobs }
    }

    /// Whether the ledger shows the last half hour up to the slot `last`, but for what is passed over.
    /// With no `last`, no decision has come.
    pub fn sees_up_to(&self, last: Option<u64>) -> bool {
        let announced =
            self.ledger.state.read(|snapshot| snapshot.schedule.slots.keys().next_back().copied());
        if announced.is_some() {
            self.obstacles.lock().joined.get_or_insert_with(Instant::now);
        }
        let Some(last) = last else {
            return announced
                .is_some_and(|slot| slot <= self.ledger.known_origin() || !self.has_just_joined());
        };
        if self.is_being_told_the_past() {
            return false;
        }
        let (runs, head) = (self.keeper.unseen_runs(last, REPEATS_WITHIN), self.keeper.head());
        let Some((_, _, grown)) = head else { return runs.is_empty() };
        let (gaps, mut is_seen) = (&mut self.obstacles.lock().gaps, true);
        for run in runs {
            let (seen, first_grown) = gaps.entry(run).or_insert((Instant::now(), None));
            is_seen &=
                grown > *seen && grown >= *first_grown.get_or_insert(grown) + GAP_OUTGROWN_AFTER;
        }
        is_seen
    }

    fn has_just_joined(&self) -> bool {
        let wait = FIRST_DECISION_SLOTS * self.timing.slot();
        self.obstacles.lock().joined.is_none_or(|joined| joined.elapsed() < wait)
    }

    /// Whether a client that gives a new gateway the old decisions, oldest first, seems to have more.
    fn is_being_told_the_past(&self) -> bool {
        let undecided = self.ledger.state.read(|snapshot| {
            let decided = snapshot.decisions.latest()?.info.slot;
            Some(snapshot.schedule.slots.range(decided.checked_add(1)?..).take(2).count())
        });
        undecided == Some(2)
            && self.has_just_joined()
            && self.keeper.head().is_none_or(|(_, _, grown)| grown.elapsed() < RETRY_AFTER)
    }

    /// Whether puts wait for more records than can be had in a moment.
    pub fn lacks_many_records(&self) -> bool {
        let decided = self.ledger.latest_decided();
        let unseen = match decided {
            Some(last) => {
                let runs = self.keeper.unseen_runs(last, REPEATS_WITHIN);
                runs.iter().map(|(first, last)| (last - first).saturating_add(1)).sum()
            }
            None => {
                let announced = self
                    .ledger
                    .state
                    .read(|snapshot| snapshot.schedule.slots.keys().next_back().copied());
                announced.unwrap_or(u64::MAX).saturating_sub(self.ledger.known_origin())
            }
        };
        !self.sees_up_to(decided) && (unseen > FEW_RECORDS || self.is_being_told_the_past())
    }

    /// Keeps track of the obstacles while no put does, so that a put need not wait for an old one.
    pub fn watch_obstacles(&self) {
        if !self.lacks_many_records() {
            self.obstacles.lock().caught_up = Some(Instant::now());
        }
        let is_sound = self.is_ledger_current();
        let is_behind = !is_sound && self.ledger.latest_decided().is_some();
        let Obstacles { gaps, unreadable, behind_since, .. } = &mut *self.obstacles.lock();
        *behind_since = is_behind.then(|| behind_since.unwrap_or_else(Instant::now));
        gaps.retain(|_, (seen, _)| seen.elapsed() < 2 * REPEATS_WITHIN);
        unreadable.retain(|_, since| is_sound && since.elapsed() < 2 * REPEATS_WITHIN);
    }

    /// Reads a little of each new blob, until it is dropped. That the ledger grows does not show that
    /// reads work, since another gateway on the archive may write the records.
    pub async fn probe_reads(&self) {
        let mut last = None;
        loop {
            let changes = self.keeper.ledger_changes();
            if let Some((slot, is_read)) = self.keeper.probe_read(last).await {
                let unread =
                    if is_read { 0 } else { self.unread_blobs.load(Ordering::Relaxed) + 1 };
                self.unread_blobs.store(unread, Ordering::Relaxed);
                last = Some(slot);
            }
            changes.await;
        }
    }

    /// Whether the ledger keeps up with the decisions.
    pub fn is_ledger_current(&self) -> bool {
        let decided =
            self.ledger.state.read(|snapshot| Some(snapshot.decisions.latest()?.info.start));
        decided.zip(self.keeper.head()).is_some_and(|(decided, (_, start, _))| {
            decided.since(start) < LEDGER_LAG_SLOTS * self.timing.slot()
        })
    }

    /// Waits for the ledger to show every slot since a durable put `came`, if that is longer ago than
    /// [`Self::find_copy`] waits for. A restore may have lost the window in which it was published.
    pub async fn see_back_to(&self, came: Time) {
        let age = || (self.clock)().since(came);
        if age() < REPEATS_WITHIN {
            return;
        }
        self.ledger.state.wait_for(|snapshot| snapshot.decisions.latest().map(drop)).await;
        let give_up = Instant::now() + OLD_RECORDS_WAIT;
        let is_seen =
            |last| self.sees_up_to(Some(last)) && self.keeper.unseen_runs(last, age()).is_empty();
        while Instant::now() < give_up && !self.ledger.latest_decided().is_some_and(is_seen) {
            sleep(RETRY_AFTER).await;
        }
    }

    /// Waits until the ledger shows all that has been decided so far. Gives the recent slot that
    /// lists `id`, from `first_slot` on, with its start.
    pub async fn find_copy(&self, id: PutId, first_slot: u64) -> Option<(u64, Time)> {
        let mut last = None;
        loop {
            let changes = self.keeper.ledger_changes();
            // Later on it stays put, or a slow archive would never catch up with it.
            if last.is_none() || self.has_just_joined() {
                last = self.ledger.latest_decided();
            }
            if self.sees_up_to(last)
                && let Ok(copy) = self.known_copy(id, first_slot, last).await
            {
                return copy;
            }
            _ = timeout(RETRY_AFTER, changes).await;
        }
    }

    /// The same by the ledger as it is known now. If that does not reach the slot `last` whole, the
    /// archive says whether a gateway on it has confirmed the put.
    pub async fn known_copy(
        &self,
        id: PutId,
        first_slot: u64,
        last: Option<u64>,
    ) -> Result<Option<(u64, Time)>, PutRefusal> {
        let is_whole =
            last.is_some_and(|last| self.keeper.unseen_runs(last, REPEATS_WITHIN).is_empty());
        let listed = self.listed_copy(id, first_slot);
        if is_whole || listed.is_some() {
            return Ok(listed);
        }
        let (archived, now) = (self.keeper.archived_listing(id).await?, (self.clock)());
        let age = REPEATS_WITHIN.min(self.timing.custody());
        Ok(archived.filter(|(slot, start)| *slot >= first_slot && now.since(*start) < age))
    }

    /// The same by the records that are in memory.
    pub fn listed_copy(&self, id: PutId, first_slot: u64) -> Option<(u64, Time)> {
        self.keeper.recent_listing(id, REPEATS_WITHIN, first_slot)
    }

    /// Waits for the ledger to settle `slot`, and confirms the `payload` of an ordinary put from it.
    pub async fn read_back(&self, slot: u64, payload: &Payload) -> Option<Place> {
        tokio::select! {
            biased;
            place = self.keeper.confirm(slot, payload) => place.ok(),
            () = self.is_given_up(slot, payload.id()) => None,
        }
    }

    /// Returns when the custody of `slot` has ended.
    pub async fn outlast_custody(&self, slot: u64) {
        while !self.keeper.is_past_confirming(slot) {
            sleep(self.timing.slot()).await;
        }
    }

    /// The same, but it also returns once that slot alone has been unreadable for a whole timeout.
    /// For a put whose client waits, a second copy is then better than none.
    async fn is_given_up(&self, slot: u64, id: PutId) {
        while !self.keeper.is_past_confirming(slot) {
            sleep(self.timing.slot()).await;
            let is_passed = self.keeper.head().is_some_and(|(head, ..)| head > slot);
            let is_own_fault = self.ledger.archive.has_failed_lately()
                || self.keeper.has_read(slot, id)
                || self.are_notes_failing.load(Ordering::Relaxed)
                || self.unread_blobs.load(Ordering::Relaxed) > 0;
            if !is_passed || is_own_fault || !self.is_ledger_current() {
                self.obstacles.lock().unreadable.remove(&slot);
                continue;
            }
            let since = *self.obstacles.lock().unreadable.entry(slot).or_insert_with(Instant::now);
            let archived = || self.keeper.confirmed_slot(id.digest);
            if since.elapsed() >= self.patience
                && archived().await.is_ok_and(|own| own != Some(slot))
            {
                return;
            }
        }
    }
}
