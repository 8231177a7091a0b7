//! What honest nodes decided and what they sent, in the committee and outside it, and who sent what to whom.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use super::slot::{Node, Slot};
use crate::records::{Fact, Ground, Sent};

/// One figure for the committee's honest members, and one for the other honest nodes.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ByGroup<T> {
    /// The members' figure.
    pub committee: T,
    /// The other nodes' figure.
    pub others: T,
}

impl<T> ByGroup<T> {
    fn of(&mut self, node: &Node) -> &mut T {
        if node.standing.committee { &mut self.committee } else { &mut self.others }
    }
}

/// How many honest nodes, steady or not, ended a slot in each way.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Outcomes {
    /// Those with a durable "available" on the ground of `held`.
    pub held: u64,
    /// Those with one on the ground of `counted`.
    pub counted: u64,
    /// Those with a durable "unavailable".
    pub unavailable: u64,
    /// Those with no durable verdict.
    pub none: u64,
    /// Those among all of these that came to have the whole blob on disk.
    pub confirmed: u64,
}

impl Outcomes {
    /// The names of the ways in which a slot can end for a node.
    pub const NAMES: [&str; 4] = ["held", "counted", "unavailable", "no verdict"];

    /// How many nodes it ended for in each of those.
    pub fn counts(&self) -> [u64; 4] {
        [self.held, self.counted, self.unavailable, self.none]
    }

    /// Counts one node.
    pub fn add(&mut self, node: &Node) {
        self.confirmed += u64::from(node.confirmed_ms().is_some());
        *match node.durable().map(|_| node.ground()) {
            Some(Some(Ground::Held)) => &mut self.held,
            Some(Some(Ground::Counted)) => &mut self.counted,
            Some(None) => &mut self.unavailable,
            None => &mut self.none,
        } += 1;
    }
}

impl ByGroup<Outcomes> {
    /// Counts the honest nodes of `slot`.
    pub fn add(&mut self, slot: &Slot) {
        slot.honest().for_each(|node| self.of(node).add(node));
    }
}

/// What steady honest nodes sent, by kind of message.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Census {
    /// How many nodes were counted, each once for each slot.
    pub nodes: u64,
    /// What they sent from a slot's start to its deadline.
    pub before_deadline: BTreeMap<String, Sent<f64>>,
    /// What they sent in the rest of the slot.
    pub after_deadline: BTreeMap<String, Sent<f64>>,
}

impl ByGroup<Census> {
    /// Adds what the steady honest nodes of `slot` sent.
    pub fn add(&mut self, slot: &Slot) {
        for node in slot.steady() {
            let census = self.of(node);
            census.nodes += 1;
            for traffic in node.facts().filter_map(Fact::traffic) {
                add_kinds(&mut census.before_deadline, &traffic.before_deadline);
                add_kinds(&mut census.after_deadline, &traffic.after_deadline);
            }
        }
    }

    /// The totals as means for one node in one slot, to two decimals.
    pub fn per_node(mut self) -> Self {
        for census in [&mut self.committee, &mut self.others] {
            let mean = |total: f64| (100.0 * total / census.nodes as f64).round() / 100.0;
            for sent in
                census.before_deadline.values_mut().chain(census.after_deadline.values_mut())
            {
                *sent = Sent { datagrams: mean(sent.datagrams), bytes: mean(sent.bytes) };
            }
        }
        self
    }
}

fn add_kinds(totals: &mut BTreeMap<String, Sent<f64>>, more: &BTreeMap<String, Sent>) {
    for (kind, sent) in more {
        let total = totals.entry(kind.clone()).or_default();
        total.datagrams += sent.datagrams as f64;
        total.bytes += sent.bytes as f64;
    }
}

/// How many datagrams a steady honest node of `slot` sent before the deadline, on average.
pub(super) fn datagrams_before_deadline(slot: &Slot) -> u64 {
    let traffic = slot.steady().flat_map(Node::facts).filter_map(Fact::traffic);
    let total: u64 =
        traffic.flat_map(|it| it.before_deadline.values()).map(|it| it.datagrams).sum();
    total / slot.steady().count().max(1) as u64
}

/// The datagrams of one kind that all nodes sent in a slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Flows {
    /// From honest nodes to anybody but a colluder.
    pub among_honest: Counted,
    /// From honest nodes to colluders' listed addresses.
    pub to_colluders: Counted,
    /// From colluders to anybody. Floods of junk are not counted.
    pub from_colluders: Counted,
}

/// A number of datagrams by a slot's deadline, and in all of the slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Counted {
    /// Those up to the deadline. Slot 0 also has what came before it.
    pub by_deadline: u64,
    /// Those and the rest.
    pub whole_slot: u64,
}

impl Counted {
    fn add(&mut self, [before, after]: [u64; 2]) {
        self.by_deadline += before;
        self.whole_slot += before + after;
    }
}

/// The datagrams that the nodes of `slot` sent, by kind.
pub(super) fn flows(slot: &Slot) -> BTreeMap<String, Flows> {
    let mut all = BTreeMap::<String, Flows>::new();
    for node in &slot.nodes {
        for traffic in node.facts().filter_map(Fact::traffic) {
            let parts = [&traffic.before_deadline, &traffic.after_deadline];
            for kind in BTreeSet::from_iter(parts.into_iter().flat_map(BTreeMap::keys)) {
                let sent = parts.map(|part| part.get(kind).map_or(0, |sent| sent.datagrams));
                let flows = all.entry(kind.clone()).or_default();
                if node.standing.honest {
                    let to_colluders = traffic.to_colluders.get(kind).copied().unwrap_or_default();
                    flows.to_colluders.add(to_colluders);
                    flows
                        .among_honest
                        .add([0, 1].map(|it| sent[it].saturating_sub(to_colluders[it])));
                } else {
                    flows.from_colluders.add(sent);
                }
            }
        }
    }
    all
}
