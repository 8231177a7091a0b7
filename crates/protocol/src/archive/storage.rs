//! Saves and loads: how the disk's answers keep the inventory and the cache true to what it holds.
//!
//! Invariant: a line whose save has failed does not count as held.

use larkspur_grid::Axis;

use super::Archive;
use crate::endpoint::Env;
use crate::machine::{Custody, DiskError, DiskRequest, EventKind};

impl Archive {
    /// Starts to serve lines that are on their way to the disk.
    pub(super) fn keep(&mut self, env: &Env, axis: Axis, custody: Custody) {
        let Some(entry) = self.inventory.entries.get_mut(&custody.slot()) else { return };
        let header = custody.header_id();
        let is_wanted = *entry.header.get_or_insert(header) == header;
        let holding = entry.holding_mut(axis);
        let is_saving = holding.overlaps(&custody);
        holding.saves = holding.saves.saturating_add(is_saving.into());
        if !is_wanted {
            return;
        }
        holding.add(&custody);
        debug_assert!(custody.lines.iter().all(|line| line.id().axis() == axis));
        self.inventory.deliveries += u64::from(is_saving);
        if is_saving {
            self.inventory.retry_gap_before(env.now(), custody.slot(), axis);
        }
        self.cache.put(env.now(), axis, custody);
    }

    /// Saves lines of one band that have been fetched, and starts to serve them.
    pub(super) fn save(&mut self, env: &mut Env, custody: Custody) {
        let Some(line) = custody.lines.first() else { return };
        self.keep(env, line.id().axis(), custody.clone());
        env.use_disk(DiskRequest::SaveCustody(custody));
    }

    /// Takes the disk's answer to a save.
    pub(super) fn saved(&mut self, env: &mut Env, custody: &Custody, is_durable: bool) {
        let (Some(line), slot) = (custody.lines.first(), custody.slot()) else { return };
        if std::mem::replace(&mut self.is_disk_failing, !is_durable) && is_durable {
            self.inventory.retry_all(env.now());
        }
        self.review_soon(env);
        let Some(entry) = self.inventory.entries.get_mut(&slot) else { return };
        let is_wanted = entry.header == Some(custody.header_id());
        let axis = line.id().axis();
        let holding = entry.holding_mut(axis);
        holding.saves = holding.saves.saturating_sub(1);
        if !is_durable || !is_wanted {
            return holding.remove(custody);
        }
        if axis == Axis::Row && holding.is_whole() {
            env.note(slot, EventKind::RowsSynced(holding.band.index));
        }
        // The driver may have swapped in copies that it shares with other nodes, which saves
        // memory.
        self.cache.put(env.now(), axis, custody.clone());
    }

    /// Takes the disk's answer to a load.
    pub(super) fn loaded(
        &mut self,
        env: &mut Env,
        (slot, axis): (u64, Axis),
        read: &Result<Custody, DiskError>,
    ) {
        self.is_loading = false;
        let is_awaited = self.scheduler.loaded(env.now(), slot, axis);
        // A load that was never tried says nothing about the file.
        let was_tried = !matches!(read, Err(DiskError::Hung));
        if let Some(entry) = self.inventory.entries.get_mut(&slot).filter(|_| was_tried) {
            let custody = read.as_ref().ok().filter(|custody| entry.accepts(env, &custody.header));
            if entry.found_on_disk(env.now(), axis, custody) {
                env.note(slot, EventKind::CustodyDamaged);
            }
            if let Some(custody) = custody.filter(|_| is_awaited) {
                self.cache.put(env.now(), axis, custody.clone());
            }
        }
        self.review_soon(env);
    }

    /// Loads the next band that somebody is waiting for.
    pub(super) fn load_for_requests(&mut self, env: &mut Env) {
        while !self.is_loading
            && let Some((slot, axis)) = self.scheduler.next_load(env)
        {
            match self.inventory.entries.get(&slot) {
                Some(entry) => {
                    self.is_loading = true;
                    env.use_disk(DiskRequest::LoadCustody(entry.context(env), axis));
                }
                None => _ = self.scheduler.loaded(env.now(), slot, axis),
            }
        }
    }
}
