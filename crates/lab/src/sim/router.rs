//! How packets get from one host to another.
//!
//! Each thread puts the packets that it sends into a [`Calendar`] of its own. When their window
//! begins they are dealt out to their receivers, who sort them by arrival, sender and the sender's
//! own count, which no thread's timing can change.

use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::calendar::Calendar;
use super::lock;
use super::packet::{Packet, owner};
use super::rack::Rack;
use crate::devnet::Hosts;
use crate::population::{Population, Who};

/// With fewer packets than this to deal out, waking other threads costs more than it saves.
const PARALLEL_PACKETS_MIN: usize = 4000;

/// Where a host is: its place among the hosts, and its city.
#[derive(Clone, Copy, Debug)]
pub(super) struct Location {
    pub(super) place: usize,
    pub(super) city: usize,
}

/// Routes packets to places: the nodes', then the builders', then those that readers take turns
/// with.
#[derive(Debug)]
pub(super) struct Router {
    nodes: u32,
    builders: u32,
    cities: Vec<u16>,
    readers: FxHashMap<u32, Location>,
    /// The length of a window.
    window_ns: u64,
    /// One for each thread.
    calendars: Vec<Sent>,
    /// The shared network interfaces, if the scenario has any.
    racks: Vec<Mutex<Rack>>,
    /// The rack of each node. It is empty if there are no racks.
    rack_of: Vec<usize>,
}

/// The packets that one thread has sent. It fills its cache lines, so that threads do not hinder each other.
#[derive(Debug, Default)]
#[repr(align(128))]
struct Sent(Mutex<Calendar>);

impl Router {
    pub(super) fn new(population: &Population, window: Duration) -> Self {
        let cities: Vec<u16> =
            population.validators().map(|who| population.city(who) as u16).collect();
        let machines = &population.scenario().machines;
        let rack_of = match machines.racks {
            0 => Vec::new(),
            count if machines.even_racks => Hosts::of_nodes(population, count),
            count => (0..population.nodes() as usize).map(|node| node % count).collect(),
        };
        Self {
            rack_of,
            racks: (0..machines.racks).map(|rank| Mutex::new(Rack::new(machines, rank))).collect(),
            nodes: population.nodes(),
            builders: population.builders(),
            readers: FxHashMap::default(),
            window_ns: window.as_nanos() as u64,
            calendars: (0..rayon::current_num_threads()).map(|_| Sent::default()).collect(),
            cities,
        }
    }

    /// Gives `reader` a location, which is an unused one or else the next.
    pub(super) fn admit(&mut self, reader: u32, location: Location) {
        self.readers.insert(reader, location);
    }

    /// Frees the locations of `readers`, and drops whatever is still on its way there.
    pub(super) fn dismiss(&mut self, readers: &[u32]) {
        let locations = readers.iter().filter_map(|reader| self.readers.remove(reader));
        let mut places: Vec<u32> = locations.map(|location| location.place as u32).collect();
        places.sort_unstable();
        self.calendars.iter().for_each(|sent| lock(&sent.0).forget(&places));
    }

    /// The location at `address`, unless nobody is there.
    pub(super) fn find(&self, address: SocketAddr) -> Option<Location> {
        let place = match owner(address)? {
            Who::Node(node) if node < self.nodes => node,
            Who::Builder(builder) if builder < self.builders => self.nodes + builder,
            Who::Reader(reader) => return self.readers.get(&reader).copied(),
            _ => return None,
        } as usize;
        Some(Location { place, city: self.cities[place].into() })
    }

    /// The calling thread's way to send. While it is held, the thread must not wait for `rayon`.
    pub(super) fn outbox(&self) -> Outbox<'_> {
        let thread = rayon::current_thread_index().expect("the simulator has a pool of threads");
        Outbox { router: self, calendar: lock(&self.calendars[thread].0) }
    }

    /// A time in the first window in which a packet reaches a rack or a host, in nanoseconds.
    pub(super) fn next_ns(&self) -> Option<u64> {
        let windows = self.calendars.iter().filter_map(|sent| lock(&sent.0).first());
        let racks = self.racks.iter().map(|rack| lock(rack).next_ns());
        windows.map(|window| window * self.window_ns).chain(racks).min()
    }

    /// Has the racks hand on all that reaches them before `until`.
    pub(super) fn run_racks(&self, until: Duration) {
        self.racks.par_iter().with_min_len(8).for_each(|rack| {
            let mut outbox = self.outbox();
            lock(rack).run(until, |mut packet| {
                let payload = std::mem::take(&mut packet.bytes);
                outbox.put(packet, &payload);
            });
        });
    }

    /// Takes the packets that arrive in the window with this `number`. Each thread's are dealt out to so
    /// many `groups`, each of `group_size` neighbouring places.
    pub(super) fn take(
        &self,
        number: u64,
        groups: usize,
        group_size: usize,
    ) -> Vec<Vec<Vec<Packet>>> {
        let deal = |packets: Vec<Packet>| {
            let group = |packet: &Packet| (packet.place / group_size as u32) as usize;
            let mut counts = vec![0; groups];
            packets.iter().for_each(|packet| counts[group(packet)] += 1);
            let mut dealt: Vec<_> = counts.into_iter().map(Vec::with_capacity).collect();
            packets.into_iter().for_each(|packet| dealt[group(&packet)].push(packet));
            dealt
        };
        let sent: Vec<_> =
            self.calendars.iter().filter_map(|sent| lock(&sent.0).take(number)).collect();
        match sent.iter().map(Vec::len).sum() {
            ..PARALLEL_PACKETS_MIN => sent.into_iter().map(deal).collect(),
            _ => sent.into_par_iter().map(deal).collect(),
        }
    }
}

/// Takes the packets that one thread sends.
pub(super) struct Outbox<'a> {
    router: &'a Router,
    calendar: MutexGuard<'a, Calendar>,
}

impl Outbox<'_> {
    /// Sends a packet with this `payload` to its place, through its receiver's rack if there is one.
    pub(super) fn deliver(&mut self, mut packet: Packet, payload: &[u8]) {
        let Router { racks, rack_of, .. } = self.router;
        match rack_of.get(packet.place as usize).copied() {
            Some(rack) => {
                packet.bytes = Bytes::copy_from_slice(payload);
                lock(&racks[rack]).expect(packet);
            }
            None => self.put(packet, payload),
        }
    }

    fn put(&mut self, packet: Packet, payload: &[u8]) {
        self.calendar.add(packet.arrives_ns / self.router.window_ns, packet, payload);
    }
}
