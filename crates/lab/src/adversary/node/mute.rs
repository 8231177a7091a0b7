//! A node that never sends anything, and so need not listen either.

use larkspur_protocol::{Counters, Input, Machine, Output, Work};
use larkspur_wire::Time;

use crate::scenario::{AddressConduct, Behaviour, Group, SlotSet, Target};

#[derive(Default)]
pub(in crate::adversary) struct Mute(Counters);

impl Mute {
    /// Whether `group` is silent always, and to everybody.
    pub fn suits(group: &Group) -> bool {
        group.behaviour == Behaviour::Silent
            && (group.from_slot, group.from_ms, &group.slots) == (0, 0, &SlotSet::ALL)
            && (group.streams, group.spreads_until_ms, group.yes_share) == (None, 0, 0.0)
            && group.addresses == AddressConduct::True
            && (group.target, group.serve_share) == (Target::All, 0.0)
    }
}

impl Machine for Mute {
    fn handle(&mut self, _: Time, _: Input) {}

    fn poll(&mut self, _: Time) -> Option<Output> {
        None
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }

    fn take_work(&mut self) -> Work {
        Work::default()
    }

    fn counters(&self) -> &Counters {
        &self.0
    }
}
