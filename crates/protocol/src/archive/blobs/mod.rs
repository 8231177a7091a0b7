//! Whole blobs: fetching one, keeping it, and getting it to others.
//!
//! A node *holds* a blob once any half of its columns have passed their checks and are on its disk,
//! since those rebuild all the rest. That takes nobody's word and no assumption about time. Before
//! the deadline it is a ground for "available". After the verdict it is a *confirmation*, which
//! tells the node's consensus client whether the roll call was right.
//!
//! A builder can give its blob to one node and to nobody else. So a holder serves all of it to
//! anybody who asks, and hands it on to custodians that lack their columns.
//!
//! | Module | What it does |
//! |---|---|
//! | `confirmer` | keeps the slots that are to be confirmed, and reports each outcome |
//! | `download` | fetches half of one slot's columns, and writes them to disk as they pass |
//! | `handover` | offers a held blob to custodians, and sends their columns to those that accept |
//! | `intake` | the custodian's side of a handover |
//!
//! Invariants:
//! - A blob counts as held only once the disk has said that it is synced.
//! - Two blobs at most are in memory: one for those who ask, and one that is being handed on. So
//!   neither can keep the other on the disk.
//! - None is loaded during a live slot. A load takes the disk's thread for a quarter of a second,
//!   and the live slot's columns must not wait for it.

mod confirmer;
mod download;
mod handover;
mod intake;

use std::collections::{BTreeMap, VecDeque};

use larkspur_grid::Axis;
use larkspur_wire::{HeaderId, Message, Time, Validator};

use self::confirmer::Confirmer;
use self::handover::Handover;
use self::intake::Intake;
use super::Archive;
use super::inventory::Entry;
use super::serve::Cached;
use crate::endpoint::{Env, Party};
use crate::machine::{Custody, DiskError, DiskRequest, Dropped, EventKind};
use crate::tuning::blobs::{HANDOVER_SPAN, LOAD_GAP};

/// The archive's state for whole blobs.
#[derive(Debug, Default)]
pub(super) struct Blobs {
    /// The header of each blob that is on disk, by its slot.
    held: BTreeMap<u64, HeaderId>,
    confirmer: Confirmer,
    handovers: Vec<Handover>,
    /// The blob whose takers are being served.
    outgoing: Option<Cached>,
    intakes: BTreeMap<u64, Intake>,
    /// The held blobs that have been asked for while they were not in memory. They take turns, so
    /// that asking for one cannot keep another on the disk.
    asked_for: VecDeque<u64>,
    /// When a blob may next be loaded, unless one may be now.
    load_at: Option<Time>,
}

impl Blobs {
    pub fn wake_at(&self) -> Option<Time> {
        let handovers = self.handovers.iter().map(Handover::wake_at);
        Time::earliest(handovers.chain([self.confirmer.wake_at(), self.load_at]))
    }

    /// The download's next request.
    pub fn next_request(&mut self) -> Option<(Validator, Message)> {
        self.confirmer.next_request()
    }

    /// Whether the disk has the blob of the header that `entry` keeps its lines under.
    fn holds(&self, entry: &Entry) -> bool {
        entry.header.is_some() && self.held.get(&entry.info.slot) == entry.header.as_ref()
    }
}

impl Archive {
    /// The header of the blob that the node holds for `slot`, if it holds one.
    pub fn held(&self, slot: u64) -> Option<HeaderId> {
        self.blobs.held.get(&slot).copied()
    }

    /// Sets out to fetch the whole blob of `slot`, unless it is held or on its way already.
    ///
    /// During a live slot the download waits for [`Archive::release_downlink`].
    pub fn confirm(&mut self, env: &mut Env, slot: u64) {
        match self.inventory.entries.get(&slot) {
            None => env.note(slot, EventKind::Unconfirmed),
            Some(entry) if self.blobs.holds(entry) => {
                env.note(slot, EventKind::Confirmed(self.blobs.held[&slot]));
            }
            Some(entry) => self.blobs.confirmer.add(env, &entry.info),
        }
        self.tick_blobs(env);
    }

    /// Lets downloads fill the downlink, although `slot` is live. Its roll call cannot pass by
    /// silence from then on.
    pub fn release_downlink(&mut self, env: &mut Env, slot: u64) {
        self.blobs.confirmer.release_downlink(slot);
        self.tick_blobs(env);
    }

    /// Notes that the roll call of `slot` has passed, so that its blob is most likely with its
    /// custodians.
    pub fn roll_call_passed(&mut self, slot: u64) {
        self.inventory.entries.entry(slot).and_modify(|entry| entry.is_out = true);
    }

    /// Takes the disk's answer to a download's columns.
    pub(super) fn columns_held(
        &mut self,
        env: &mut Env,
        slot: u64,
        result: &Result<Option<HeaderId>, DiskError>,
    ) {
        self.blobs.confirmer.columns_written(env, slot, result.is_ok());
        if let &Ok(Some(header)) = result {
            self.blob_on_disk(env, slot, header);
        }
        self.tick_blobs(env);
    }

    /// Notes a blob that is durably on disk, from this run or an earlier one, and hands it on.
    pub(super) fn blob_on_disk(&mut self, env: &mut Env, slot: u64, header: HeaderId) {
        self.blobs.held.insert(slot, header);
        self.blobs.confirmer.end(env, slot, EventKind::Confirmed(header));
        self.blobs.handovers.retain(|handover| handover.slot != slot);
        self.blobs.outgoing.take_if(|blob| blob.custody.slot() == slot);
        if let Some(entry) = self.inventory.entries.get_mut(&slot)
            && *entry.header.get_or_insert(header) == header
            && env.now() < entry.info.start + HANDOVER_SPAN
        {
            self.blobs.handovers.push(Handover::new(env, &entry.info, header));
        }
    }

    /// Takes the disk's answer to the load of a blob.
    pub(super) fn blob_loaded(
        &mut self,
        env: &mut Env,
        slot: u64,
        read: &Result<Custody, DiskError>,
    ) {
        (self.is_loading, self.blobs.load_at) = (false, Some(env.now() + LOAD_GAP));
        let is_outgoing = self.blob_to_hand_on() == Some(slot);
        match (read, self.inventory.entries.get_mut(&slot)) {
            // Such a failure says nothing about the file, which may be the blob's only copy.
            (Err(DiskError::Hung | DiskError::Failed(_)), _) | (_, None) => {}
            (read, Some(entry)) => {
                match read.as_ref().ok().filter(|blob| entry.accepts(env, &blob.header)) {
                    Some(blob) if is_outgoing => {
                        self.blobs.outgoing = Some(Cached::new(blob.clone()))
                    }
                    Some(blob) => self.cache.put_blob(env.now(), blob.clone()),
                    None => {
                        self.blobs.held.remove(&slot);
                        env.note(slot, EventKind::CustodyDamaged);
                    }
                }
            }
        }
        self.review_soon(env);
    }

    /// Whether the blob of `slot`, which has been asked for, is held but not in memory. If so, it
    /// is loaded as soon as may be.
    pub(super) fn needs_blob(&mut self, env: &mut Env, slot: u64) -> bool {
        let is_needed = self.inventory.entries.get(&slot).is_some_and(|it| self.blobs.holds(it))
            && self.cache.blob(slot).is_none();
        if is_needed {
            if !self.blobs.asked_for.contains(&slot) {
                self.blobs.asked_for.push_back(slot);
            }
            self.load_blob(env);
        }
        is_needed
    }

    /// Takes in an offer, or the acceptance of one.
    pub(super) fn receive_handover(
        &mut self,
        env: &mut Env,
        from: Validator,
        message: &Message,
    ) -> Result<(), Dropped> {
        let entry = message.slot().and_then(|slot| self.inventory.entries.get(&slot));
        let entry = entry.ok_or(Dropped::Misdirected)?;
        match *message {
            Message::Offer { slot, header } if Intake::is_wanted(env, entry, header) => {
                let new = || Intake::new(env, entry, self.cache.any(slot));
                self.blobs.intakes.entry(slot).or_insert_with(new).offers.insert(from);
            }
            Message::Accept { slot, lacks_manifest } => {
                let handover = self.blobs.handovers.iter_mut().find(|it| it.slot == slot);
                handover.ok_or(Dropped::Misdirected)?.accepted(env.now(), from, lacks_manifest)?;
                self.load_blob(env);
            }
            _ => {}
        }
        Ok(())
    }

    /// Gives a page or a pair of cells to the download and the intake of its slot.
    pub(super) fn receive_for_blobs(&mut self, env: &mut Env, from: Validator, message: &Message) {
        self.blobs.confirmer.receive(env, from, message);
        if let Some(slot) = message.slot()
            && let Some(intake) = self.blobs.intakes.get_mut(&slot)
        {
            intake.fetcher.receive(env, from, message);
            self.save_intake(env, slot);
        }
    }

    /// Saves the columns that a handover has brought. There is one save at a time, so that a wide
    /// band is not written anew for each column.
    pub(super) fn save_intake(&mut self, env: &mut Env, slot: u64) {
        if let Some(entry) = self.inventory.entries.get(&slot)
            && entry.holding(Axis::Column).saves == 0
            && let Some(intake) = self.blobs.intakes.get_mut(&slot)
            && intake.is_current(env.now(), entry)
            && let Some(columns) = intake.fetcher.take_custody(Axis::Column)
        {
            self.save(env, columns);
        }
    }

    /// Runs the timers of downloads, handovers and intakes.
    pub(super) fn tick_blobs(&mut self, env: &mut Env) {
        let (now, oldest) = (env.now(), self.inventory.oldest());
        self.blobs.held.retain(|&slot, _| slot >= oldest);
        self.blobs.confirmer.tick(env, &self.inventory, &self.cache);

        let mut handovers = std::mem::take(&mut self.blobs.handovers);
        handovers.retain_mut(|handover| {
            let entry = self.inventory.entries.get(&handover.slot);
            entry.is_some_and(|it| self.blobs.holds(it)) && handover.tick(env)
        });
        self.blobs
            .outgoing
            .take_if(|blob| handovers.iter().all(|it| it.slot != blob.custody.slot()));
        self.blobs.handovers = handovers;
        self.blobs.load_at.take_if(|at| *at <= now || *at > now + LOAD_GAP);
        self.load_blob(env);

        self.blobs.intakes.retain(|slot, intake| {
            self.inventory.entries.get(slot).is_some_and(|entry| intake.is_current(now, entry))
        });
    }

    /// The next acceptance, or else the next offer.
    pub(super) fn next_for_handover(&mut self, env: &Env) -> Option<(Party, Message)> {
        let Blobs { handovers, intakes, .. } = &mut self.blobs;
        let (peer, message) = (intakes.values_mut().find_map(Intake::next_acceptance))
            .or_else(|| handovers.iter_mut().find_map(|it| it.next_offer(env.now())))?;
        Some((Party::Peer(peer), message))
    }

    /// The next page or pair for a custodian that has accepted an offer.
    pub fn next_for_taker(&mut self, env: &mut Env) -> Option<(Validator, Message)> {
        let blob = self.blobs.outgoing.as_mut()?;
        let handover = self.blobs.handovers.iter_mut().find(|it| it.slot == blob.custody.slot())?;
        handover.next_datagram(env, blob)
    }

    /// The slot whose takers are to be served next, unless its blob is in memory for them already.
    ///
    /// Colluders accept every offer. So a blob that the roll call has found to be out comes last,
    /// and of the others, the one that has had the fewest rounds comes first.
    fn blob_to_hand_on(&self) -> Option<u64> {
        let is_out = |slot| self.inventory.entries.get(&slot).is_some_and(|entry| entry.is_out);
        let waiting = self.blobs.handovers.iter().filter(|handover| handover.has_takers());
        let neediest = waiting.min_by_key(|it| (is_out(it.slot), it.rounds_begun))?.slot;
        self.blobs
            .outgoing
            .as_ref()
            .is_none_or(|it| it.custody.slot() != neediest)
            .then_some(neediest)
    }

    /// Loads the blob that is needed most, if it is time. A handover goes before requests, which
    /// anybody can make.
    fn load_blob(&mut self, env: &mut Env) {
        if self.is_loading
            || self.blobs.load_at.is_some()
            || self.inventory.quiet_until(env.now()).is_some()
        {
            return;
        }
        let Blobs { held, asked_for, .. } = &mut self.blobs;
        asked_for.retain(|&it| held.contains_key(&it) && self.cache.blob(it).is_none());
        let slot = self.blob_to_hand_on().or_else(|| self.blobs.asked_for.pop_front());
        if let Some(entry) = slot.and_then(|slot| self.inventory.entries.get(&slot)) {
            self.is_loading = true;
            env.use_disk(DiskRequest::LoadBlob(entry.context(env)));
        }
    }
}
