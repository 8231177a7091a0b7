//! The part of `squat` that uses the node's own key: a liar that also holds the places which
//! honest nodes keep for validators that repair their lines.

use larkspur_protocol::Party;
use larkspur_wire::{Message, REQUEST_DATAGRAMS_MAX, Time, Validator};

use super::attacker::Attacker;
use super::flood::fetch;
use super::free_riders::Liar;
use super::strategy::Strategy;
use crate::adversary::squat::{SQUAT_FROM, SQUAT_GAP};

#[derive(Default)]
pub(super) struct Squat {
    /// The honest nodes at which it holds a place.
    hosts: Vec<Validator>,
    claims: usize,
    next_at: Option<Time>,
}

impl Strategy for Squat {
    fn begin(&mut self, attacker: &mut Attacker) {
        if self.hosts.is_empty() {
            let (population, group) = (&attacker.memory.population, &attacker.memory.group);
            let chance = group.squat_places as f64 / (group.share * f64::from(population.nodes()));
            let hosts = population.honest_nodes().filter(|_| attacker.memory.rng.chance(chance));
            self.hosts = hosts.map(Validator).collect();
            let first = attacker.current.info.start + SQUAT_FROM;
            self.next_at = (!self.hosts.is_empty() && group.flood_mbit > 0.0).then_some(first);
        }
        Liar.begin(attacker);
    }

    fn hear(&mut self, attacker: &mut Attacker, from: Party, message: Message) -> Option<Message> {
        Liar.hear(attacker, from, message)
    }

    fn say(&mut self, attacker: &mut Attacker, to: Party, message: Message) -> Option<Message> {
        Liar.say(attacker, to, message)
    }

    fn volunteer(&mut self, attacker: &mut Attacker) -> Option<(Party, Message)> {
        let now = attacker.env.now();
        self.next_at.filter(|&at| at <= now)?;
        self.next_at = Some(now + SQUAT_GAP / self.hosts.len() as u32);
        self.claims += 1;
        let host = self.hosts[self.claims % self.hosts.len()];
        let to = Some(Party::Peer(host)).filter(|&to| attacker.mistreats(to))?;
        Some((to, fetch(attacker, host, REQUEST_DATAGRAMS_MAX)?))
    }

    fn wake_at(&self) -> Option<Time> {
        self.next_at
    }
}
