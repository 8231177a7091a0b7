//! Adds up one machine's bytes and drops between two entries.

use std::collections::BTreeMap;

use larkspur_protocol::{Counters, Dropped};
use larkspur_wire::Purpose;
use rustc_hash::FxHashMap;

use super::{Sent, Traffic};

#[derive(Debug, Default)]
pub(super) struct Meter {
    up: [u64; Purpose::ALL.len()],
    packets: u64,
    /// What was sent of each kind of message before the deadline and after it, and how many of those went to colluders.
    kinds: FxHashMap<&'static str, [(Sent, u64); 2]>,
    down: u64,
    drops: BTreeMap<&'static str, u64>,
    /// The machine's own running counts, as last read.
    counters: Counters,
}

impl Meter {
    pub(super) fn sent(&mut self, purpose: Purpose, bytes: usize) {
        self.up[purpose as usize] += bytes as u64;
        self.packets += 1;
    }

    pub(super) fn sent_kind(
        &mut self,
        (kind, bytes): (&'static str, usize),
        is_late: bool,
        is_for_colluder: bool,
    ) {
        let (sent, to_colluders) = &mut self.kinds.entry(kind).or_default()[usize::from(is_late)];
        *to_colluders += u64::from(is_for_colluder);
        sent.datagrams += 1;
        sent.bytes += bytes as u64;
    }

    pub(super) fn received(&mut self, bytes: usize) {
        self.down += bytes as u64;
    }

    pub(super) fn dropped(&mut self, queue: &'static str, packets: u64) {
        if packets > 0 {
            *self.drops.entry(queue).or_default() += packets;
        }
    }

    pub(super) fn read(&mut self, counters: &Counters) {
        if *counters != self.counters {
            for cause in Dropped::ALL {
                let count = counters.get(cause);
                // A count that has gone down belongs to a machine that was restarted.
                self.dropped(
                    cause.name(),
                    count.checked_sub(self.counters.get(cause)).unwrap_or(count),
                );
            }
            self.counters = *counters;
        }
    }

    /// What has been counted since the last call, if anything has.
    pub(super) fn take(&mut self) -> Option<Traffic> {
        let Self { up, packets, kinds, down, drops, .. } =
            std::mem::replace(self, Self { counters: self.counters, ..Self::default() });
        let up = Purpose::ALL.map(|purpose| (purpose.name(), up[purpose as usize]));
        let owned = |(name, amount): (&str, u64)| (amount > 0).then(|| (name.to_owned(), amount));
        let [before_deadline, after_deadline] = [0, 1].map(|part| {
            let sent = kinds.iter().map(|(&kind, parts)| (kind.to_owned(), parts[part].0));
            sent.filter(|(_, sent)| sent.datagrams > 0).collect()
        });
        let to_colluders = kinds.iter().map(|(&kind, parts)| (kind.into(), parts.map(|it| it.1)));
        let traffic = Traffic {
            up: up.into_iter().filter_map(owned).collect(),
            packets,
            before_deadline,
            after_deadline,
            to_colluders: to_colluders.filter(|(_, counts)| *counts != [0, 0]).collect(),
            down,
            drops: drops.into_iter().filter_map(owned).collect(),
        };
        (traffic != Traffic::default()).then_some(traffic)
    }
}
