//! Keeping what has been promised: payloads go into the archive, and are checked there for good.
//!
//! A `Receipt` says what the archive owes for a slot. To *check* a slot is to read all of that
//! back, and to mend from the custodians whatever is missing or damaged. No mark says that a slot is
//! done. Those of the last hour are checked in one round, because they can still be mended, and all
//! older ones in another.

mod custody;
mod puts;
mod rounds;

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;

use larkspur_rollup::bundle::Payload;
use larkspur_rollup::commitment::Place;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::archive::{ArchiveError, Receipt};
use super::blob::{Blob, CopyError};
use super::custodians::ReadClass;
use super::ledger::Ledger;
use super::receipts::Receipts;
use super::record::Record;
use super::wanted::Wanted;

/// The pause after each slot of a round, and before anything that has failed is tried again.
const PAUSE: Duration = Duration::from_secs(1);
/// How fast a round reads. An hour of full blobs then takes about 15 minutes.
const CHECKED_BYTES_PER_S: f64 = (16 << 20) as f64;

/// Why a slot is waiting to be checked out of turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Trouble {
    /// A get did not find something of it in the archive, which may never have been owed.
    Suspect,
    /// It is to be copied whole, and has not been.
    Uncopied,
    /// Something that it owes is missing or damaged, and could not be mended.
    Damaged,
}

/// How an archive is doing.
#[derive(Clone, Copy, Debug, Default)]
pub struct ArchiveStatus {
    /// Whether the last read or listing failed, or a recent write, or the store has been refused.
    pub is_failing: bool,
    /// Whether the notes of earlier runs have yet to be read. Until then nothing gets a 404.
    pub has_unread_notes: bool,
    /// Slots that are not accounted for, or are disputed. While there is one, no Keccak commitment gets a 404.
    pub unsure_slots: u64,
    /// Slots of the last hour that are not yet in the archive as far as they should be.
    pub unarchived_slots: usize,
    /// Slots that have lost something which could not be mended.
    pub damaged_slots: usize,
    /// How often a slot has been mended.
    pub mended: u64,
    /// Slots that were to be copied whole, and whose hour ended first.
    pub missed: u64,
}

/// The part of a gateway that fills its archive and looks after it.
pub struct Keeper {
    ledger: Arc<Ledger>,
    wanted: Wanted,
    receipts: Receipts,
    notes: Mutex<Notes>,
}

#[derive(Default)]
struct Notes {
    /// The blobs that puts are being confirmed from.
    open: HashMap<u64, Weak<Blob>>,
    /// The blobs that are being read whole, in the background.
    audited: HashMap<u64, Weak<Blob>>,
    troubles: BTreeMap<u64, Trouble>,
    mended: u64,
    missed: u64,
    /// Whether listings fail, and a probe has shown whether all else does too.
    is_unlistable: bool,
}

impl Keeper {
    /// A keeper of `ledger`'s archive. With `everything` it keeps other gateways' payloads too.
    pub fn new(ledger: Arc<Ledger>, wanted: Wanted) -> Self {
        let receipts = Receipts::new(ledger.notebook.clone());
        Self { ledger, wanted, receipts, notes: Mutex::default() }
    }

    /// Waits for the ledger to settle `slot`, and archives `payload` from its blob. If the payload
    /// was left out, the error is the last slot number that the same record settles.
    ///
    /// Nothing that a builder says counts, and no failure to read or write ends the wait.
    pub async fn confirm(&self, slot: u64, payload: &Payload) -> Result<Place, u64> {
        let record = self.settled(slot).await;
        let place = record.place_of_put(payload.id()).ok_or(record.slot())?;
        let blob = self.open(&record, ReadClass::Put);
        loop {
            match blob.confirm(payload, place.bytes()).await {
                Ok(true) => break,
                Ok(false) => return Err(record.slot()),
                Err(_) => sleep(PAUSE).await,
            }
        }
        self.receipts.add(place.slot, [Receipt::Payload(payload.digest)]).insist().await;
        Ok(place)
    }

    /// Waits for the recent record that settles `slot`.
    async fn settled(&self, slot: u64) -> Arc<Record> {
        let mut catalogue = self.ledger.catalogue.subscribe();
        loop {
            if let Some(record) = catalogue.borrow().settling(slot..=slot) {
                return record.clone();
            }
            catalogue.changed().await.expect("the ledger is a sender");
        }
    }

    /// Whether a blob that is younger than `age` lists a payload of `length`.
    pub fn has_recent_listing_of_length(&self, length: usize, age: Duration) -> bool {
        let listing = |record: &Record| {
            record.blob.as_ref()?.table.entries().find(|(_, bytes)| bytes.len() == length)
        };
        self.find_recent(age, listing).is_some()
    }

    fn find_recent<T>(&self, age: Duration, find: impl Fn(&Record) -> Option<T>) -> Option<T> {
        let catalogue = self.ledger.catalogue.borrow();
        let latest = catalogue.recent.values().next_back()?.start;
        let mut young = catalogue.recent.values().filter(|record| latest.since(record.start) < age);
        young.find_map(|record| find(record))
    }

    fn open(&self, record: &Arc<Record>, class: ReadClass) -> Arc<Blob> {
        let notes = &mut *self.notes();
        let open =
            if matches!(class, ReadClass::Put) { &mut notes.open } else { &mut notes.audited };
        open.get(&record.slot()).and_then(Weak::upgrade).unwrap_or_else(|| {
            let blob = Arc::new(Blob::new(self.ledger.clone(), record.clone(), class));
            open.retain(|_, blob| blob.strong_count() > 0);
            open.insert(record.slot(), Arc::downgrade(&blob));
            blob
        })
    }

    /// Has `slot` checked soon.
    pub(super) fn suspect(&self, slot: u64) {
        self.notes().troubles.entry(slot).or_insert(Trouble::Suspect);
    }

    /// What remains to be done, and what has gone wrong.
    pub fn status(&self) -> ArchiveStatus {
        // The latest slot's record is still on its way for a moment in every slot.
        let latest = self.ledger.latest_decided().unwrap_or(0);
        let unsure = self.ledger.gaps().into_iter().map(|it| latest.min(it.end() + 1) - it.start());
        let catalogue = self.ledger.catalogue.borrow();
        let disputed =
            catalogue.disputed.keys().filter(|it| **it >= latest || catalogue.is_settled(**it));
        let (unsure_slots, pending) =
            (unsure.sum::<u64>() + disputed.count() as u64, catalogue.pending.len());
        let has_unread_notes =
            !catalogue.has_earlier_disputes || !self.receipts.unread().is_empty();
        drop(catalogue);
        let notes = self.notes();
        let count = |trouble| notes.troubles.values().filter(|it| **it == trouble).count();
        ArchiveStatus {
            is_failing: self.ledger.archive.has_failed_lately() || notes.is_unlistable,
            has_unread_notes,
            unsure_slots,
            unarchived_slots: pending + count(Trouble::Uncopied),
            damaged_slots: count(Trouble::Damaged),
            mended: notes.mended,
            missed: notes.missed,
        }
    }

    /// Does all of a gateway's background work, until it is dropped.
    pub async fn run(self: Arc<Self>) {
        self.run_from(rand::random()).await;
    }

    /// The same, where the first round of the older slots leaves out the newest `skipped_share`.
    pub(super) async fn run_from(self: Arc<Self>, skipped_share: f64) {
        tokio::join!(
            self.ledger.recall_disputes(),
            self.follow(),
            self.ledger.load(),
            self.ledger.backfill(),
            self.watch_store(),
            self.ledger.archive.watch_room(),
            self.watch_origin(),
            self.review_receipts(),
            self.recall_damage(),
            self.check_recent_troubles(),
            self.check_old_troubles(),
            self.check_last_hour(),
            self.check_history(skipped_share),
            self.audit_last_hour(),
            self.count_missed(),
        );
    }

    /// Enters each new decision in the ledger.
    async fn follow(self: &Arc<Self>) {
        let (mut changes, mut tasks) = (self.ledger.state.changes(), JoinSet::new());
        let mut started = BTreeMap::new();
        loop {
            let decisions: Vec<_> = changes.borrow().decisions.iter().cloned().collect();
            if let Some(latest) = changes.borrow().schedule.slots.values().next_back() {
                self.ledger.pace.lock().note(latest.start - latest.timing.notice());
            }
            for decision in decisions.iter().rev().cloned() {
                let (keeper, slot) = (self.clone(), decision.info.slot);
                // A decision that was taken back may have been given anew.
                if !started.get(&slot).is_some_and(|it| Arc::ptr_eq(it, &decision)) {
                    larkspur_runtime::tasks::spawn_in(&mut tasks, async move {
                        if keeper.ledger.enter(&decision).await && keeper.is_uncopied(slot).await {
                            keeper.notes().troubles.entry(slot).or_insert(Trouble::Uncopied);
                        }
                    });
                }
            }
            started = decisions.into_iter().map(|it| (it.info.slot, it)).collect();
            self.ledger.expired().into_iter().for_each(|last| self.receipts.expire(last));
            changes.changed().await.expect("the node state is a sender");
        }
    }

    /// Whether something of `slot` is wanted, and is not yet owed. If it is, the rounds look after it.
    async fn is_uncopied(&self, slot: u64) -> bool {
        let is_owed = |receipts| self.wanted.is_covered_by(&receipts);
        !self.wanted.receipts.is_empty()
            && !self.ledger.archive.receipts(slot).await.is_ok_and(is_owed)
    }

    /// Tests the store, and finds out when a failing one works again. No put is taken on until then.
    async fn watch_store(&self) {
        let archive = &self.ledger.archive;
        loop {
            let is_refused = archive.test_store().await.is_err() && archive.refusal().is_some();
            if archive.is_failing() || archive.is_unlistable() {
                _ = archive.probe().await;
            }
            if archive.is_unlistable() {
                _ = archive.receipts(0).await;
            }
            self.notes().is_unlistable = archive.is_unlistable();
            sleep(if is_refused { self.ledger.timing().slot() } else { PAUSE }).await;
        }
    }

    /// Learns where the ledger begins, and writes that again if the archive loses it.
    async fn watch_origin(&self) {
        let archive = &self.ledger.archive;
        loop {
            _ = self.ledger.origin().await;
            sleep(self.ledger.timing().slot()).await;
            let origin = self.ledger.catalogue.borrow().origin;
            if let Some(origin) = origin
                && archive
                    .insist(|| archive.origin())
                    .await
                    .is_err_and(|it| it != ArchiveError::Unreachable)
                && archive.keep_origin(origin).await.is_ok()
            {
                self.note_mended(origin);
            }
        }
    }

    /// Has each slot checked soon for which the archive lacks a receipt that it once had. That is
    /// done at the start, since an archive is restored while its gateways are down, and each day.
    async fn review_receipts(&self) {
        let mut next_round = Instant::now();
        loop {
            let mut slots = self.receipts.unread();
            if next_round <= Instant::now() {
                slots.extend(self.receipts.slots().await);
                next_round = Instant::now() + Duration::from_hours(24);
            }
            for slot in slots.into_iter().rev() {
                let Ok(own) = self.receipts.noted(slot).await else { continue };
                loop {
                    match self.ledger.archive.receipts(slot).await {
                        Ok(stored) if own.is_subset(&stored) => break,
                        Ok(_) => break self.suspect(slot),
                        Err(_) => sleep(self.ledger.timing().slot()).await,
                    }
                }
            }
            sleep(PAUSE).await;
        }
    }

    /// Takes in the damage that earlier runs have found. A round may take days to find it again.
    async fn recall_damage(&self) {
        let names = self.ledger.notebook.insist(|files| files.list("damaged")).await;
        let slots = names.iter().filter_map(|it| it.parse().ok());
        self.notes().troubles.extend(slots.map(|slot| (slot, Trouble::Damaged)));
    }

    /// Checks `slot`, notes what came of it, and gives its record if all is well.
    async fn check(&self, slot: u64) -> Option<Arc<Record>> {
        let is_mendable = self.ledger.decision(slot).is_some();
        let mut trouble = Trouble::Damaged;
        let outcome =
            self.restore(slot, !self.wanted.receipts.is_empty() && is_mendable, &mut trouble).await;
        let mark = format!("damaged/{slot}");
        match &outcome {
            Err(CopyError::Archive(ArchiveError::Unreachable)) if trouble != Trouble::Uncopied => {}
            Err(error) => {
                let before = self.notes().troubles.insert(slot, trouble);
                if before != Some(trouble) && trouble == Trouble::Damaged {
                    tracing::error!(slot, %error, "the archive is damaged, and cannot be mended");
                    self.ledger.notebook.append(mark, String::new()).in_background();
                }
                // The archive's receipts now show the loss, and an operator may give it up there.
                if Some(slot) <= self.ledger.expired() && !self.ledger.archive.is_unlistable() {
                    self.receipts.forget(slot);
                }
            }
            Ok(_) => {
                let before = self.notes().troubles.remove(&slot);
                if before.is_some_and(|it| it != Trouble::Suspect) {
                    self.ledger.notebook.remove(mark).in_background();
                }
            }
        }
        outcome.ok().flatten()
    }

    /// Makes the archive hold all that it owes for `slot`, and all that is wanted if it `wants_all`.
    /// It sets `trouble` to what a failure would mean.
    async fn restore(
        &self,
        slot: u64,
        wants_all: bool,
        trouble: &mut Trouble,
    ) -> Result<Option<Arc<Record>>, CopyError> {
        let archive = &self.ledger.archive;
        // Ours are copied first, so that a put which is confirmed meanwhile does not look lost.
        let mut owed = self.receipts.of(slot).await;
        let stored = match archive.receipts(slot).await {
            // What this gateway knows to be owed is mended even if the store lists nothing.
            Err(_) if !archive.is_failing() && (wants_all || !owed.is_empty()) => owed.clone(),
            stored => stored?,
        };
        // The archive gets these back even if their payloads are gone, so that all can see the loss.
        for receipt in owed.difference(&stored) {
            archive.put_receipt(slot, *receipt).await?;
        }
        let had_lost_receipts = !owed.is_subset(&stored);
        if self.ledger.decision(slot).is_some() {
            self.receipts.add(slot, &stored - &owed).in_background();
        }
        owed.extend(&stored);
        let Some(record) = self.restore_record(slot, !owed.is_empty()).await? else {
            return Ok(None);
        };
        // Earlier versions left that out. Nothing depends on it that a full store should hold up.
        _ = archive.note_skips(&record).await;
        if record.blob.is_none() {
            return Ok(Some(record));
        }
        let blob = Blob::new(self.ledger.clone(), record.clone(), ReadClass::Background);
        let bytes = blob.restore(&owed).await;
        if wants_all && !self.wanted.is_covered_by(&owed) {
            // A confirmed put that is lost is damage, even in a slot that has yet to be copied whole.
            if matches!(bytes, Ok(_) | Err(CopyError::Archive(ArchiveError::Unreachable))) {
                *trouble = Trouble::Uncopied;
            }
            // Reading a blob that cannot be written would only load the custodians.
            archive.probe().await?;
            blob.restore(&self.wanted.receipts).await?;
            for receipt in &self.wanted.receipts {
                archive.put_receipt(slot, *receipt).await?;
            }
            self.receipts.add(slot, self.wanted.receipts.clone()).in_background();
        } else {
            let bytes = bytes?;
            if blob.has_written() || had_lost_receipts {
                self.note_mended(slot);
            }
            drop(blob);
            sleep(Duration::from_secs_f64(bytes as f64 / CHECKED_BYTES_PER_S)).await;
        }
        Ok(Some(record))
    }

    /// The record of `slot`, which is written again if need be, or `None` if it never had one.
    async fn restore_record(
        &self,
        slot: u64,
        has_receipts: bool,
    ) -> Result<Option<Arc<Record>>, ArchiveError> {
        let archive = &self.ledger.archive;
        let (known, is_settled) = {
            let catalogue = self.ledger.catalogue.borrow();
            (catalogue.recent.get(&slot).cloned(), catalogue.is_settled(slot))
        };
        match (archive.insist(|| archive.record(slot)).await, known) {
            (Ok(record), Some(known)) if record != *known => Err(ArchiveError::Damaged),
            (Ok(record), _) => Ok(Some(Arc::new(record))),
            (Err(error), Some(known)) if error != ArchiveError::Unreachable => {
                archive.keep_record(&known).await?;
                self.note_mended(slot);
                Ok(Some(known))
            }
            (Err(ArchiveError::Missing), None) if !is_settled && !has_receipts => Ok(None),
            (Err(ArchiveError::Missing), None)
                if !has_receipts && self.ledger.is_skipped(slot).await? =>
            {
                Ok(None)
            }
            (Err(error), _) => Err(error),
        }
    }

    fn note_mended(&self, slot: u64) {
        tracing::warn!(slot, "the archive had lost or damaged something, and has been mended");
        self.notes().mended += 1;
    }

    fn notes(&self) -> MutexGuard<'_, Notes> {
        self.notes.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
