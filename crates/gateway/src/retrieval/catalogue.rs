//! What a gateway has seen of its ledger: which slots have their record, and what those list.
//!
//! A slot is *settled* once its [`Record`] has been written to the archive or read from it. Nothing
//! else settles a slot. A decision that has only been heard, a peer's silence or denial, this node's
//! own verdict and a missing object all count for nothing.
//!
//! Invariant: every digest that a settled slot lists is in the index.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use larkspur_chain_view::decisions::decisions_kept;
use larkspur_wire::{Time, Timing};
use rangemap::RangeInclusiveSet;
use tokio::time::Instant;

use super::index::{Index, Keys, Volume};
use super::record::Record;

/// What is known of the ledger, as of one moment.
pub(super) struct Catalogue {
    timing: Timing,
    /// The slot at which the ledger says that it begins. Without one, that is the chain's first.
    pub origin: Option<u64>,
    /// The slot back to which the settings have the ledger answer.
    pub history_from: Option<u64>,
    /// The slot back to which the archive shows that the ledger has been filled.
    pub reach: Option<u64>,
    /// A slot just before which the archive has been seen to have no record.
    pub bottom: Option<u64>,
    settled: RangeInclusiveSet<u64>,
    pub index: Index,
    /// The first slot whose decision the gateway has. After a halt that can be of many hours ago.
    pub first_told: u64,
    /// The ledger's records of the hour before its latest one, and earlier ones from `first_told` on.
    pub recent: BTreeMap<u64, Arc<Record>>,
    /// When the latest record was taken in.
    pub grown: Instant,
    /// Records that the archive has yet to take. They help to find a payload, and never deny one.
    pub pending: BTreeMap<u64, Arc<Record>>,
    /// The slots on which this gateway's consensus client contradicts the ledger, each with the
    /// record that it contradicts. Either may be right, so nothing is denied while there is one.
    pub disputed: BTreeMap<u64, u64>,
    /// The slots whose record in the archive is at odds with a receipt, or with the one that was read before.
    pub doubted: BTreeSet<u64>,
    /// Whether `disputed` has those of earlier runs.
    pub has_earlier_disputes: bool,
}

impl Catalogue {
    pub fn new(volume_slots: u64, timing: Timing) -> Self {
        let (settled, recent, pending, disputed) = Default::default();
        Self {
            timing,
            origin: None,
            history_from: None,
            reach: None,
            bottom: None,
            doubted: BTreeSet::new(),
            first_told: u64::MAX,
            settled,
            index: Index::new(volume_slots),
            recent,
            grown: Instant::now(),
            pending,
            disputed,
            has_earlier_disputes: false,
        }
    }

    pub fn is_settled(&self, slot: u64) -> bool {
        self.settled.contains(&slot)
    }

    /// Those of `slots` that are settled.
    pub fn settled_among(&self, slots: &RangeInclusiveSet<u64>) -> RangeInclusiveSet<u64> {
        &self.settled & slots
    }

    /// The first slot that the ledger answers for.
    pub fn first_slot(&self) -> u64 {
        [self.origin, self.reach, self.history_from].into_iter().flatten().min().unwrap_or(0)
    }

    /// Whether the archive has been seen to go no further back than that.
    pub fn knows_first_slot(&self) -> bool {
        self.first_slot() == 0 || self.bottom == Some(self.first_slot())
    }

    /// The slot back to which the ledger has been filled, if the origin does not say as much.
    pub fn filled_from(&self) -> Option<u64> {
        let filled = self.history_from.and_then(|from| {
            let first = from.max(*self.settled.overlapping(from..=u64::MAX).next()?.start());
            // A ledger with no origin answers for all slots until it is whole.
            (self.origin.is_some() || first == from).then_some(first)
        });
        let first = filled.into_iter().chain(self.reach).min()?;
        self.origin.is_none_or(|origin| first < origin).then_some(first)
    }

    /// The runs of slots that are not settled, oldest first. They end at `last`, and begin at the first slot,
    /// or at `first_served` if that is earlier: what custodians still serve is never denied.
    pub fn gaps(&self, first_served: Option<u64>, last: u64) -> Vec<RangeInclusive<u64>> {
        let slots = self.first_slot().min(first_served.unwrap_or(u64::MAX))..=last;
        if slots.is_empty() { Vec::new() } else { self.settled.gaps(&slots).collect() }
    }

    /// The first recent slot that is settled, and after which no other can have started by `time`.
    pub fn current_at(&self, time: Time) -> Option<u64> {
        let current = self
            .recent
            .values()
            .rev()
            .take_while(|record| time < record.start + self.timing.slot());
        current.last().map(|record| record.slot())
    }

    /// The first recent record that settles any of `slots`.
    pub fn settling(&self, slots: RangeInclusive<u64>) -> Option<&Arc<Record>> {
        let (_, record) = self.recent.range(slots.start()..).next()?;
        (record.settles.start() <= slots.end()).then_some(record)
    }

    /// Whether later records leave that of `slot` no room among the recent ones.
    pub fn is_crowded_out(&self, slot: u64) -> bool {
        self.recent.len() + 1 >= decisions_kept(self.timing)
            && self.recent.keys().next().is_some_and(|first| slot < *first)
    }

    /// Takes in a record that is in the archive.
    pub fn add(&mut self, record: Arc<Record>) {
        self.index.add(&record);
        self.settled.insert(record.settles.clone());
        if self.recent.keys().next_back() < Some(&record.slot()) {
            self.grown = Instant::now();
        }
        self.recent.insert(record.slot(), record);
        let latest = self.recent.values().next_back().map_or(Time(0), |record| record.start);
        while let Some((&slot, oldest)) = self.recent.first_key_value()
            && oldest.start + self.timing.custody() + self.timing.slot() < latest
            && (slot < self.first_told || self.recent.len() >= decisions_kept(self.timing))
        {
            self.recent.pop_first();
        }
    }

    /// Takes in a sealed volume of the index, which stands for all its records.
    pub fn add_sealed(&mut self, volume: Volume) {
        self.settled.insert(volume.settles.clone());
        self.index.add_sealed(volume);
    }

    /// Takes in a later reading of a sealed volume, unless that has been found damaged meanwhile.
    pub fn renew(&mut self, volume: Volume) {
        if self.index.sealed.contains_key(&volume.number) {
            self.add_sealed(volume);
        }
    }

    /// Forgets a sealed volume that is damaged. Its slots are a gap until their records are read.
    pub fn unseal(&mut self, number: u64) {
        if let Some(volume) = self.index.sealed.remove(&number) {
            self.settled.remove(volume.settles.clone());
        }
    }

    /// A volume that can be sealed, because all its slots are settled.
    pub fn sealable(&self) -> Option<(u64, BTreeMap<u64, Keys>)> {
        let is_whole = |number| self.settled.gaps(&self.index.slots_of(number)).next().is_none();
        let (number, records) = self.index.unsealed().find(|(number, _)| is_whole(*number))?;
        Some((number, records.clone()))
    }
}

#[cfg(test)]
mod tests {
    use larkspur_wire::SLOT;

    use super::*;

    fn empty(settles: RangeInclusive<u64>) -> Arc<Record> {
        let start = Time(0) + SLOT * *settles.end() as u32;
        Arc::new(Record { settles, start, blob: None })
    }

    #[test]
    fn a_missed_slot_is_a_gap_until_its_record_comes_and_a_skipped_one_never_is() {
        let mut catalogue = Catalogue { origin: Some(2), ..Catalogue::new(100, Timing::DEFAULT) };
        [empty(7..=9), empty(3..=5)].into_iter().for_each(|record| catalogue.add(record));
        assert_eq!(catalogue.gaps(None, 9), [2..=2, 6..=6]);
        assert_eq!([6, 8].map(|slot| catalogue.settling(slot..=slot).is_some()), [false, true]);
        [empty(6..=6), empty(2..=2)].into_iter().for_each(|record| catalogue.add(record));
        assert!(catalogue.gaps(Some(4), 9).is_empty());
        assert_eq!(catalogue.gaps(Some(1), 9), [1..=1]);
    }

    #[test]
    fn the_latest_record_speaks_only_until_the_next_slot_can_start() {
        let (mut catalogue, record) = (Catalogue::new(100, Timing::DEFAULT), empty(0..=4));
        let next_start = record.start + SLOT;
        catalogue.add(record);
        assert_eq!(catalogue.current_at(Time(next_start.0 - 1)), Some(4));
        assert_eq!(catalogue.current_at(next_start), None);
    }
}
