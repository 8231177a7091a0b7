//! The archive's side of its talk with the disk, which keeps the ledger and the shelf true.

use larkspur_grid::Axis;

use super::{Archive, use_disk};
use crate::{Custody, DiskRequest, Env, EventKind};

impl Archive {
    /// Starts to serve lines that are on their way to the disk.
    pub(super) fn keep(&mut self, env: &Env, axis: Axis, custody: Custody) {
        let Some(entry) = self.ledger.entries.get_mut(&custody.slot()) else { return };
        let header = custody.header.id(custody.manifest.context());
        let is_first = entry.header.replace(header).is_none();
        let holding = entry.holding_mut(axis);
        holding.add(&custody);
        holding.saves = holding.saves.saturating_add(holding.is_touched_by(&custody).into());
        if is_first {
            self.ledger.hasten_gap_before(env.now, custody.slot());
        }
        self.shelf.put(env.now, axis, custody);
    }

    pub(super) fn saved(&mut self, env: &mut Env, custody: &Custody, is_durable: bool) {
        let (Some(line), slot) = (custody.lines.first(), custody.slot()) else { return };
        if std::mem::replace(&mut self.is_disk_failing, !is_durable) && is_durable {
            self.ledger.entries.values_mut().for_each(|entry| entry.hasten(env.now));
            self.review_soon(env);
        }
        let Some(entry) = self.ledger.entries.get_mut(&slot) else { return };
        let axis = line.id().axis();
        let holding = entry.holding_mut(axis);
        holding.saves = holding.saves.saturating_sub(1);
        if !is_durable {
            holding.remove(custody);
            return self.review_soon(env);
        }
        if axis == Axis::Row && holding.is_whole() {
            env.note(slot, EventKind::RowsSynced(holding.band.index));
        }
        // The driver's copies may be shared with other nodes.
        self.shelf.put(env.now, axis, custody.clone());
    }

    pub(super) fn loaded(&mut self, env: &mut Env, slot: u64, axis: Axis, read: Option<&Custody>) {
        self.is_loading = false;
        if let Some(entry) = self.ledger.entries.get_mut(&slot) {
            let custody = read.filter(|custody| entry.accepts(env, &custody.header));
            entry.found_on_disk(env.now, axis, custody);
            if let Some(custody) = custody.filter(|_| self.desk.waits_for(slot, axis)) {
                self.shelf.put(env.now, axis, custody.clone());
            }
        }
        self.review_soon(env);
        self.desk.loaded(env, slot, axis);
        self.restock(env);
    }

    /// Loads the next band that somebody is waiting for.
    pub(super) fn restock(&mut self, env: &mut Env) {
        while let Some((slot, axis)) = self.desk.next_load().filter(|_| !self.is_loading) {
            match self.ledger.entries.get(&slot) {
                Some(entry) => {
                    self.is_loading = true;
                    use_disk(env, DiskRequest::LoadCustody(entry.context(env), axis));
                }
                None => self.desk.loaded(env, slot, axis),
            }
        }
    }
}
