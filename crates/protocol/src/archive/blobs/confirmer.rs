//! The slots whose blobs a node has set out to fetch, and the one download that is running.
//!
//! A download fills the downlink. So there is one at a time, for the newest slot, and during a live
//! slot it runs only once the roll call has no more need of a quiet link.
//!
//! Invariant: every `Confirming` event is followed by one `Confirmed` or one `Unconfirmed`.

use std::collections::btree_map::{BTreeMap, Entry};

use larkspur_wire::{Message, SLOT, SlotInfo, Time, Validator};

use super::download::Download;
use crate::archive::inventory::Inventory;
use crate::archive::serve::BandCache;
use crate::endpoint::Env;
use crate::machine::EventKind;
use crate::tuning::blobs::LATE_PATIENCE;

/// Runs downloads, and reports how each has ended.
#[derive(Debug, Default)]
pub(super) struct Confirmer {
    /// The slots to confirm, each with when to give up. That is the slot's end, unless it was asked
    /// for after its live slot. Then its time runs from when its download begins.
    pending: BTreeMap<u64, Option<Time>>,
    download: Option<Download>,
    /// The slot whose columns the disk is writing, and whether they are its last.
    writing: Option<(u64, bool)>,
    /// The latest live slot that has no more need of a quiet downlink.
    released: Option<u64>,
    wake_at: Option<Time>,
}

impl Confirmer {
    /// Adds a slot, unless it is pending.
    pub fn add(&mut self, env: &mut Env, info: &SlotInfo) {
        if let Entry::Vacant(place) = self.pending.entry(info.slot) {
            let is_in_time = env.now() < info.live_until();
            place.insert(is_in_time.then_some(info.start + SLOT));
            env.note(info.slot, EventKind::Confirming);
        }
    }

    /// Notes that the live slot `slot` can spare the downlink.
    pub fn release_downlink(&mut self, slot: u64) {
        self.released = self.released.max(Some(slot));
    }

    /// Reports the `outcome` of `slot`, if it is pending.
    pub fn end(&mut self, env: &mut Env, slot: u64, outcome: EventKind) {
        self.download.take_if(|download| download.fetcher.slot() == slot);
        if self.pending.remove(&slot).is_some() {
            env.note(slot, outcome);
        }
    }

    /// Gives up on the slots whose time is over, and runs the download of the newest other one.
    pub fn tick(&mut self, env: &mut Env, inventory: &Inventory, cache: &BandCache) {
        let now = env.now();
        // A download whose last columns are being synced is left to the disk's answer.
        let is_over = |&(&slot, until): &(&u64, &Option<Time>)| {
            (until.is_some_and(|it| it <= now) || !inventory.entries.contains_key(&slot))
                && self.writing != Some((slot, true))
        };
        for slot in self.pending.iter().filter(is_over).map(|it| *it.0).collect::<Vec<_>>() {
            self.end(env, slot, EventKind::Unconfirmed);
        }
        let current = inventory.current(now).map(|entry| entry.info.slot);
        let paused_until = inventory.quiet_until(now).filter(|_| self.released < current);
        let mut plan_at = paused_until;
        if let (Some(current), None) = (current, paused_until)
            && let Some((slot, until)) = self.pending.range_mut(..=current).next_back()
            && let Some(entry) = inventory.entries.get(slot)
        {
            until.get_or_insert(now + LATE_PATIENCE);
            self.download.take_if(|download| download.fetcher.slot() != *slot);
            let new = || Download::new(env, entry, cache.any(*slot));
            let download = self.download.get_or_insert_with(new);
            download.fetcher.tick(env);
            plan_at = download.fetcher.wake_at();
            self.write(env);
        }
        let ends = self.pending.values().flatten().copied().filter(|&at| at > now).min();
        self.wake_at = Time::earliest([ends, plan_at]).filter(|_| !self.pending.is_empty());
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.wake_at
    }

    /// Takes in a page or a pair of cells, if it is for the download.
    pub fn receive(&mut self, env: &mut Env, from: Validator, message: &Message) {
        if let Some(Download { fetcher, .. }) = &mut self.download {
            fetcher.receive(env, from, message);
            self.wake_at = Time::earliest([self.wake_at, fetcher.wake_at()]);
            self.write(env);
        }
    }

    pub fn next_request(&mut self) -> Option<(Validator, Message)> {
        self.download.as_mut()?.fetcher.next_request()
    }

    /// Takes the disk's answer to some columns of `slot`. A failed write ends the attempt.
    pub fn columns_written(&mut self, env: &mut Env, slot: u64, is_written: bool) {
        self.writing = None;
        if !is_written {
            self.end(env, slot, EventKind::Unconfirmed);
        }
    }

    /// Hands the disk the columns that have passed. There is one write at a time, so a slow disk
    /// gets larger ones, and its queue stays short.
    fn write(&mut self, env: &mut Env) {
        if let (None, Some(download)) = (self.writing, &mut self.download) {
            self.writing = download.write(env).map(|is_last| (download.fetcher.slot(), is_last));
        }
    }
}
