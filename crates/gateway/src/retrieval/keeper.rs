//! Keeping what has been promised: payloads go into the archive, and are checked there for good.
//!
//! A `Receipt` says what the archive owes for a slot. To *check* a slot is to read all of that
//! back, and to mend from the custodians whatever is missing or damaged. No mark says that a slot is
//! done. Those of the last hour are checked in one round, because they can still be mended, and all
//! older ones in another.

mod backlog;
mod checks;
mod custody;
mod facts;
mod puts;
mod recovery;
mod rounds;
mod watches;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Weak};
use std::time::Duration;

use larkspur_rollup::bundle::Payload;
use larkspur_rollup::commitment::Place;
use parking_lot::{Mutex, MutexGuard};
use tokio::task::JoinSet;
use tokio::time::sleep;

use self::backlog::Backlog;
pub(crate) use self::puts::SlotRecord;
use self::recovery::Recovery;
use super::archive::Receipt;
use super::blob::Blob;
use super::clock::Clock;
use super::custodians::ReadClass;
use super::ledger::{IdentityError, Ledger};
use super::migration;
use super::receipts::Receipts;
use super::record::Record;
use super::wanted::Wanted;

/// The pause after each slot of a round, and before anything that has failed is tried again.
const PAUSE: Duration = Duration::from_secs(1);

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
    /// Whether it is another archive than the one that `data_dir` knows. It then counts as failing too.
    pub is_foreign: bool,
    /// Whether the slots that are still to be copied are getting more.
    pub is_falling_behind: bool,
    /// Objects of no slot that are lost or damaged.
    pub damaged_objects: usize,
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
    clock: Clock,
    pub(super) receipts: Receipts,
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
    backlog: Backlog,
    /// The damaged slots that have been logged as past mending.
    lost: BTreeSet<u64>,
    recovery: Recovery,
    /// Whether listings fail, and a probe has shown whether all else does too.
    is_unlistable: bool,
}

impl Keeper {
    /// A keeper of `ledger`'s archive. It keeps the payloads of others that are `wanted` too.
    pub fn new(ledger: Arc<Ledger>, wanted: Wanted, clock: Clock) -> Self {
        let receipts = Receipts::new(ledger.notebook.clone());
        Self { ledger, wanted, clock, receipts, notes: Mutex::default() }
    }

    /// Waits for the ledger to settle `slot`, and archives `payload` from its blob. If the payload
    /// was left out, the error is the last slot number that the same record settles.
    ///
    /// Nothing that a builder says counts, and no failure to read or write ends the wait.
    pub async fn confirm(&self, slot: u64, payload: &Payload) -> Result<Place, u64> {
        let record = self.settled(slot).await;
        let place = record.place_of_put(payload.id()).ok_or(record.slot())?;
        let mut blob = self.open(&record, ReadClass::Put);
        loop {
            match blob.confirm(payload, place.bytes()).await {
                Ok(true) if self.was_own_archive().await => break,
                Ok(true) => {
                    // What that blob has written may lie in another archive.
                    self.notes().open.retain(|_, open| open.as_ptr() != Arc::as_ptr(&blob));
                    blob = self.open(&record, ReadClass::Put);
                }
                Ok(false) => return Err(record.slot()),
                Err(_) => sleep(PAUSE).await,
            }
        }
        self.receipts.add(place.slot, [Receipt::Payload(payload.digest)]).insist().await;
        Ok(place)
    }

    /// Waits until the archive is seen to be this gateway's own, and tells whether it was so at first sight.
    async fn was_own_archive(&self) -> bool {
        let mut was_own = true;
        while let Err(error) = self.ledger.check_identity().await {
            was_own &= error != IdentityError::Foreign;
            sleep(PAUSE).await;
        }
        was_own
    }

    /// Whether it is too late to wait for [`Self::confirm`] on `slot`: its hour is over, by the client's
    /// decisions or by the ledger's records. The records get there first, by a slot or by as much as the client lags.
    pub(crate) fn is_past_confirming(&self, slot: u64) -> bool {
        self.has_expired(slot) || self.ledger.catalogue.borrow().is_crowded_out(slot)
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
            is_foreign: self.ledger.archive.is_foreign(),
            is_falling_behind: notes.backlog.is_growing(),
            damaged_objects: self.ledger.archive.damaged_objects().len(),
            has_unread_notes,
            unsure_slots,
            unarchived_slots: pending + count(Trouble::Uncopied) + notes.recovery.lacking.len(),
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
            async {
                self.ledger.recall_pace(&self.clock).await;
                self.ledger.recall_disputes().await;
                self.ledger.note_pace(&self.clock).await;
            },
            self.follow(),
            self.ledger.watch_disputes(),
            self.ledger.load(),
            self.ledger.backfill(),
            self.watch_store(),
            self.ledger.archive.watch_room(),
            self.ledger.archive.watch_conditions(),
            self.ledger.archive.sweep(),
            self.watch_identity(),
            self.watch_origin(),
            self.watch_reach(),
            self.check_index(),
            self.review_receipts(),
            self.recall_damage(),
            self.check_recent_troubles(),
            self.check_old_troubles(),
            self.check_last_hour(),
            self.check_history(skipped_share),
            self.audit_last_hour(),
            self.recover(),
            migration::run(&self.ledger),
            self.count_missed(),
            self.watch_backlog(),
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
        let wanted = &self.wanted;
        let is_owed = |receipts| wanted.is_covered_by(&receipts);
        !wanted.receipts.is_empty() && !self.ledger.archive.receipts(slot).await.is_ok_and(is_owed)
    }

    fn note_mended(&self, slot: u64) {
        tracing::warn!(slot, "the archive had lost or damaged something, and has been mended");
        self.notes().mended += 1;
    }

    fn notes(&self) -> MutexGuard<'_, Notes> {
        self.notes.lock()
    }
}
