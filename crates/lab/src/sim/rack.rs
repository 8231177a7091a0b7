//! Nodes that share a network interface, as they do when many run on one real machine.
//!
//! What limits such an interface is packets, not bytes. It takes in those of all its nodes in order
//! of arrival, one at a time, before they reach the nodes' own downlinks. Nodes are not told of it.

use std::collections::BinaryHeap;
use std::time::Duration;

use super::packet::Packet;
use crate::scenario::Machines;

/// The longest that a packet may wait for the interface.
const WAIT_MAX: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct Rack {
    per_packet: Duration,
    free_at: Duration,
    /// Packets that have not arrived yet.
    coming: BinaryHeap<Packet>,
}

impl Rack {
    /// The rack that has `rank` slower ones before it. Most are near the fastest, and a few are far
    /// slower: the square root fits rented machines (`journal/streams-on-many-machines.md`).
    pub(super) fn new(machines: &Machines, rank: usize) -> Self {
        let below_fastest = 1.0 - (rank as f64 / machines.racks as f64).sqrt();
        let speed = 1.0 - (1.0 - machines.slowest_rack) * below_fastest;
        Self {
            per_packet: Duration::from_secs_f64(1.0 / (speed * machines.rack_packets_per_s)),
            free_at: Duration::ZERO,
            coming: BinaryHeap::new(),
        }
    }

    pub(super) fn expect(&mut self, packet: Packet) {
        self.coming.push(packet);
    }

    /// When the next packet arrives, in nanoseconds.
    pub(super) fn next_ns(&self) -> u64 {
        self.coming.peek().map_or(u64::MAX, |packet| packet.arrives_ns)
    }

    /// Delivers all that arrives before `until`. All of it must have been sent by now.
    pub(super) fn run(&mut self, until: Duration, mut deliver: impl FnMut(Packet)) {
        while self.next_ns() < until.as_nanos() as u64 {
            let mut packet = self.coming.pop().expect("a packet is due");
            let arrives = packet.flight().arrives;
            if self.free_at > arrives + WAIT_MAX {
                packet.is_refused = true;
            } else {
                self.free_at = self.free_at.max(arrives) + self.per_packet;
                packet.hold_until(self.free_at);
            }
            deliver(packet);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn racks_differ_only_if_the_scenario_names_a_slowest() {
        let rates = |slowest_rack| {
            let (racks, rack_packets_per_s) = (100, 1000.0);
            let machines =
                Machines { racks, rack_packets_per_s, slowest_rack, ..Machines::default() };
            [0, 25, 81]
                .map(|rank| Rack::new(&machines, rank).per_packet.as_secs_f64().recip().round())
        };
        assert_eq!(rates(1.0), [1000.0; 3]);
        assert_eq!(rates(0.4), [400.0, 700.0, 940.0]);
    }
}
