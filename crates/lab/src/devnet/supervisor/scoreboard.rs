//! One slot's verdicts as they come in, for whoever is watching. The checks never look at it.

use std::collections::BTreeMap;
use std::time::Duration;

use larkspur_wire::Timing;

use crate::adversary;
use crate::devnet::Progress;
use crate::devnet::member::Decision;
use crate::participants::Participants;
use crate::population::LabTime;

pub(super) struct Scoreboard {
    slot: u64,
    timing: Timing,
    /// The steady honest nodes of this host, with when each said "available", if that was on time.
    times_ms: BTreeMap<u32, Option<i64>>,
    decided: usize,
    /// The longest that one of them kept a datagram waiting.
    pub(super) lag_max: Duration,
}

impl Scoreboard {
    pub(super) fn new(
        participants: &Participants,
        slot: u64,
        nodes: impl Iterator<Item = u32>,
    ) -> Self {
        let roster = adversary::roster(participants, slot)
            .statuses()
            .expect("a roster that was just made is sound");
        let steady =
            nodes.filter(|&node| roster[node as usize].honest && roster[node as usize].steady);
        let times_ms = steady.map(|node| (node, None)).collect();
        let timing = participants.population().timing();
        Self { slot, timing, times_ms, decided: 0, lag_max: Duration::ZERO }
    }

    /// Counts `decision` if it belongs here, and then says how far the slot has come.
    pub(super) fn add(&mut self, decision: &Decision) -> Option<Progress> {
        let time_ms =
            self.times_ms.get_mut(&decision.node).filter(|_| decision.slot == self.slot)?;
        let took = decision.at.saturating_sub(self.timing.slot_start(self.slot));
        let is_on_time = decision.available.is_some() && took <= self.timing.deadline();
        *time_ms = is_on_time.then_some(took.as_millis() as i64);
        self.decided += 1;
        self.lag_max = self.lag_max.max(decision.lag_max);
        Some(self.so_far())
    }

    pub(super) fn so_far(&self) -> Progress {
        Progress::Deciding { slot: self.slot, decided: self.decided, total: self.times_ms.len() }
    }

    pub(super) fn result(&self, committee: &[u32], votes: usize) -> Progress {
        let committee = committee.iter().filter_map(|node| self.times_ms.get(node));
        let (committee, honest) =
            (committee.copied().collect(), self.times_ms.values().copied().collect());
        Progress::Decided { slot: self.slot, committee, honest, votes }
    }
}
