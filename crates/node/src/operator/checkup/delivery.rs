//! Noticing that a builder's blobs keep failing, and saying what it has measured of them.

use std::collections::BTreeMap;

use larkspur_chain_view::finding::{Check, Finding, Outcome};
use larkspur_chain_view::snapshot::Snapshot;
use larkspur_chain_view::state::NodeState;
use larkspur_protocol::{Counters, Event, EventKind, Output};
use larkspur_runtime::Observer;
use larkspur_wire::Time;

/// How many blobs in a row must fail. One or two can for reasons that are not the builder's.
const FAILURES_MIN: usize = 3;
/// The most blobs whose decisions are awaited.
const UNDECIDED_MAX: usize = 1024;

/// Judges [`Check::Delivery`] by the chain's decisions on the slots that this run has seeded.
pub(in crate::operator) struct Delivery {
    state: NodeState,
    undecided: BTreeMap<u64, Seeding>,
    /// The blobs that have failed since the last one that was accepted.
    failures: usize,
    /// How many datagrams the kernel had refused when the last seeding ended.
    refused: u64,
}

/// What the builder has seen of one blob.
struct Seeding {
    strands: u32,
    /// The validators that said that they had their columns.
    done: u32,
    /// The datagrams that the kernel has refused since the blob before.
    refused: u64,
}

impl Delivery {
    pub fn new(state: NodeState) -> Self {
        Self { state, undecided: BTreeMap::new(), failures: 0, refused: 0 }
    }

    /// Takes the decision on the blob of `slot`.
    fn judge(&mut self, slot: u64, seeding: &Seeding, is_accepted: bool) -> Option<Finding> {
        self.failures = if is_accepted { 0 } else { self.failures + 1 };
        match self.failures {
            0 => Some(Check::Delivery.passed(format!("the chain accepted the blob of slot {slot}"))),
            1..FAILURES_MIN => None,
            failures => Some(Check::Delivery.failed(format!(
                "the chain accepted none of this builder's last {failures} blobs. In slot {slot} {}",
                self.state.read(|snapshot| describe(seeding, snapshot))
            ))),
        }
    }
}

/// The figures of a blob that has failed, and what they point to.
fn describe(&Seeding { strands, done, refused }: &Seeding, snapshot: &Snapshot) -> String {
    let set = snapshot.schedule.latest_set();
    let (known, all) = set.map_or((0, 0), |set| (snapshot.peers.count_among(set), set.len()));
    let failing = [Check::Mtu, Check::Uplink, Check::Clock, Check::Reachable].into_iter();
    let failing = failing.filter_map(|check| snapshot.findings.get(&check));
    let cause = match failing.into_iter().find(|finding| finding.outcome == Outcome::Failed) {
        Some(Finding { check, message, .. }) => format!("The check `{}` fails: {message}", check.name()),
        None if refused > 0 => "The log says why the kernel refuses".into(),
        None if 2 * known < all => "Add boot nodes, or open the UDP ports".into(),
        None if 2 * done as usize >= all => "The blob gets through, so look at the validators and the chain".into(),
        None => "Look for loss on the uplink, and lower `link.up_mbit` if a policer or other traffic leaves less. \
                 Otherwise many validators are down or hostile".into(),
    };
    format!(
        "it sent {strands} strands and knew {known} of {all} validators, {done} said that they had their columns, \
         and the kernel refused {refused} datagrams. {cause}"
    )
}

impl Observer for Delivery {
    fn output(&mut self, _: Time, output: &Output) {
        if let Output::Event(Event { slot, kind: EventKind::SeedingEnded { strands, done } }) =
            *output
        {
            let total = self.state.read(|snapshot| snapshot.refusals.count());
            let refused = total - std::mem::replace(&mut self.refused, total);
            self.undecided.insert(slot, Seeding { strands, done, refused });
            if self.undecided.len() > UNDECIDED_MAX {
                self.undecided.pop_first();
            }
        }
    }

    fn rest(&mut self, _: Time, _: &Counters) {
        while let Some((&slot, _)) = self.undecided.first_key_value() {
            let outcome = self.state.read(|Snapshot { decisions, .. }| {
                decisions.latest().filter(|latest| latest.info.slot >= slot)?;
                Some(decisions.get(slot).map(|decision| decision.accepted.is_some()))
            });
            let Some(is_accepted) = outcome else { return };
            let seeding = self.undecided.remove(&slot).expect("it is the first");
            // A slot that the chain has passed over says nothing about its blob.
            if let Some(finding) = is_accepted.and_then(|it| self.judge(slot, &seeding, it)) {
                self.state
                    .update(|snapshot| _ = snapshot.findings.insert(Check::Delivery, finding));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_three_failures_in_a_row_fail_the_check() {
        let (mut delivery, seeding) =
            (Delivery::new(NodeState::default()), Seeding { strands: 9, done: 0, refused: 0 });
        let outcomes = [false, false, true, false, false, false, true]
            .map(|is_accepted| delivery.judge(0, &seeding, is_accepted).map(|it| it.outcome));
        let (passed, failed) = (Some(Outcome::Passed), Some(Outcome::Failed));
        assert_eq!(outcomes, [None, None, passed, None, None, failed, passed]);
    }
}
