//! Who is a validator when, by the scenario's `[churn]` table.
//!
//! The set has `network.nodes` places. In each epoch after the first, some of them pass to
//! newcomers, who are numbered on from there. A newcomer has the group and the stake of the node
//! that it replaces, so every set has the scenario's share of each. All nodes run from boot to end.

use larkspur_wire::Validator;

use super::Population;
use crate::scenario::Leavers;

impl Population {
    /// Replaces validators epoch by epoch, once the first set's groups have been recruited.
    pub(super) fn churn(&mut self) {
        let (churn, size) = (self.scenario.churn, self.scenario.network.nodes);
        for first_slot in churn.changes(self.scenario.slots) {
            let mut members = self.validators_of(first_slot);
            members.retain(|it| churn.leavers == Leavers::Any || !self.is_honest(it.0));
            let count = (churn.share * size as f64).round() as usize;
            for Validator(leaver) in self.rng("leavers", first_slot).choose(members, count) {
                self.terms[leaver as usize].end = first_slot;
                self.terms.push(first_slot..u64::MAX);
                self.groups.push(self.groups[leaver as usize]);
                self.stakes.push(self.stake(leaver));
                if self.scenario.links.classes_by_stake {
                    self.places.pass_class_on(leaver);
                }
            }
        }
    }

    /// Whether `node` is one of the validators of `slot`.
    pub fn is_validator(&self, node: u32, slot: u64) -> bool {
        self.terms.get(node as usize).is_some_and(|term| term.contains(&slot))
    }

    /// The validators of `slot`, in order.
    pub fn validators_of(&self, slot: u64) -> Vec<Validator> {
        (0..self.nodes()).filter(|&node| self.is_validator(node, slot)).map(Validator).collect()
    }
}
