//! What a set of records comes to. It does no I/O.
//!
//! Invariant: the result depends neither on the order of the records nor on repeats among them. So
//! any union of copies of the log is a valid log, and no restore has to be noticed.

use std::collections::BTreeMap;

use larkspur_rollup::namespace::PutId;
use larkspur_wire::Time;

use super::record::{Charge, Confirmed, Debt, Intent, Put, Record, Window};
use crate::admission::ClientId;
use crate::sight::REPEATS_WITHIN;

/// How many ended puts a checkpoint keeps. Older ones are found in the ledger.
const ENDED_KEPT: usize = 1024;

/// The latest record of each kind for each payload, and for each quota.
#[derive(Default)]
pub(crate) struct Book {
    pub entries: BTreeMap<PutId, Entry>,
    pub debts: BTreeMap<ClientId, Debt>,
    /// The stamp of the latest [`Record::Setback`].
    setback: Option<u64>,
    last_stamp: u64,
}

/// The latest records of one payload in one namespace.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Entry {
    pub put: Option<Put>,
    pub window: Option<Window>,
    pub confirmed: Option<Confirmed>,
    pub charge: Option<Charge>,
    /// Whether this run has seen the window list the payload, with no put there to confirm it. The
    /// window then stays for half an hour, so that the next run expects a repeat before it has the ledger.
    pub is_listed: bool,
}

impl Entry {
    fn ended_at(&self) -> u64 {
        self.confirmed.as_ref().map_or(0, |confirmed| confirmed.stamp)
    }

    /// The durable put, unless a copy has ended it.
    pub fn open_put(&self) -> Option<&Put> {
        self.put.as_ref().filter(|put| put.stamp > self.ended_at())
    }

    /// The same, if it is to be offered, and so stands in its line.
    pub fn queued_put(&self) -> Option<&Put> {
        self.open_put().filter(|put| put.intent == Intent::Offer)
    }

    /// The window, unless its offer was never sent or has been taken.
    pub fn open_window(&self) -> Option<&Window> {
        let taken_in = self.confirmed.as_ref().map(|confirmed| confirmed.place.slot);
        self.window.as_ref().filter(|open| open.lapses > Time(0) && Some(open.slot) > taken_in)
    }

    /// The charge, unless a copy has ended its put.
    pub fn open_charge(&self) -> Option<&Charge> {
        self.charge.as_ref().filter(|charge| charge.stamp > self.ended_at())
    }

    /// The same, if it may yet be given back.
    pub fn held_charge(&self) -> Option<&Charge> {
        self.open_charge().filter(|charge| charge.held > 0)
    }

    /// Whether the ledger has yet to settle anything of it.
    pub fn is_open(&self) -> bool {
        self.open_put().is_some() || self.open_window().is_some() || self.held_charge().is_some()
    }

    /// Its records.
    pub fn records(&self, id: PutId) -> impl Iterator<Item = Record> + use<> {
        let put = self.put.clone().map(|put| Record::Put(id, put));
        let window = self.window.map(|window| Record::Window(id, window));
        let confirmed = self.confirmed.clone().map(|confirmed| Record::Confirmed(id, confirmed));
        let charge = self.charge.map(|charge| Record::Charge(id, charge));
        [put, window, confirmed, charge].into_iter().flatten()
    }
}

/// Keeps `new` if its `stamp` is the greater, and gives that stamp if so.
fn keep_later<T>(kept: &mut Option<T>, new: T, stamp: fn(&T) -> u64) -> Option<u64> {
    (kept.as_ref().map(stamp) < Some(stamp(&new))).then(|| stamp(kept.insert(new)))
}

impl Book {
    /// Takes in `record`, and tells whether it is news.
    pub fn apply(&mut self, record: Record) -> bool {
        let stamp = match record {
            Record::Put(id, put) => keep_later(&mut self.entry(id).put, put, |put| put.stamp),
            Record::Window(id, window) => {
                self.entry(id).is_listed = false;
                keep_later(&mut self.entry(id).window, window, |window| window.stamp)
            }
            Record::Confirmed(id, copy) => {
                keep_later(&mut self.entry(id).confirmed, copy, |copy| copy.stamp)
            }
            Record::Charge(id, charge) => {
                keep_later(&mut self.entry(id).charge, charge, |charge| charge.stamp)
            }
            Record::Debt(client, debt) => {
                let kept = self.debts.entry(client).or_default();
                (kept.stamp < debt.stamp).then(|| (*kept = debt, debt.stamp).1)
            }
            Record::Setback(stamp) => keep_later(&mut self.setback, stamp, |stamp| *stamp),
        };
        self.last_stamp = self.last_stamp.max(stamp.unwrap_or(0));
        stamp.is_some()
    }

    /// Whether the log has been set back since the put of `id` came or was last offered.
    pub fn may_lack_window(&self, id: PutId) -> bool {
        let Some(Entry { put, window, .. }) = self.entries.get(&id) else { return false };
        self.setback > put.as_ref().map(|put| put.stamp).max(window.map(|window| window.stamp))
    }

    fn entry(&mut self, id: PutId) -> &mut Entry {
        self.entries.entry(id).or_default()
    }

    /// A stamp above all that are known, and not below the time `now`.
    pub fn stamp(&mut self, now: Time) -> u64 {
        self.last_stamp = now.0.max(self.last_stamp + 1);
        self.last_stamp
    }

    /// Drops what has ended, but for the latest copies, and gives the records of all that is left.
    pub fn checkpoint(&mut self) -> Vec<Record> {
        let mut ends = Vec::from_iter(self.entries.values().map(Entry::ended_at));
        ends.sort_unstable();
        let oldest = ends[ends.len().saturating_sub(ENDED_KEPT)..].first().map_or(0, |end| *end);
        let now = Time(self.last_stamp);
        self.entries.retain(|_, entry| {
            let is_recent = |charge: &&Charge| now.since(Time(charge.stamp)) < REPEATS_WITHIN;
            let spent = entry.open_charge().filter(|charge| charge.is_spent).filter(is_recent);
            entry.charge = entry.held_charge().or(spent).copied();
            let is_spent =
                |window: &&Window| entry.is_listed && now.since(window.lapses) > REPEATS_WITHIN;
            entry.window = entry.open_window().filter(|window| !is_spent(window)).copied();
            entry.put = entry.open_put().cloned();
            entry.is_open() || entry.charge.is_some() || entry.ended_at() >= oldest.max(1)
        });
        let debts = self.debts.iter().map(|(client, debt)| Record::Debt(*client, *debt));
        let entries = self.entries.iter().flat_map(|(id, entry)| entry.records(*id));
        entries.chain(debts).chain(self.setback.map(Record::Setback)).collect()
    }
}
