//! Runs the hosts in parallel, in windows of virtual time.
//!
//! No packet crosses the network faster than the shortest path, so within a window of that length
//! no host can affect another, and all of them can run at once without ever rolling back. Windows
//! in which nobody has anything to do are skipped, so idle time costs nothing.

use std::time::Duration;

use rayon::prelude::*;

use super::Shared;
use super::calendar::prefetch_value;
use super::host::{Host, HostEvent};
use super::outgoing::Outgoing;
use super::packet::Packet;
use super::router::Location;
use crate::population::Who;

/// With fewer groups due than this, and fewer packets, waking other threads costs more than it saves.
const PARALLEL_GROUPS_MIN: usize = 16;
const PARALLEL_PACKETS_MIN: usize = 64;
/// Neighbouring hosts are run as a group. A host that decodes takes a thousand times longer than one
/// that relays, so groups must stay small and many enough to steal.
const GROUP_HOSTS_MAX: usize = 16;
const GROUPS_PER_THREAD_MIN: usize = 32;

/// With so many outputs, few batches of MACs are short, and the datagrams are still in the cache.
const OUTPUTS_PER_FLUSH: usize = 96;

/// The hosts, and the clock that they share.
pub(super) struct Engine {
    pub(super) shared: Shared,
    /// The hosts, in the order of their places. A reader that has left leaves a gap for the
    /// next.
    hosts: Vec<Option<Host>>,
    /// When each host next has something to do, apart from the packets that the router has for it.
    next_ns: Vec<u64>,
    gaps: Vec<usize>,
}

impl Engine {
    /// Every node and builder, about to boot.
    pub(super) fn new(shared: Shared) -> Self {
        let validators: Vec<Who> = shared.population().validators().collect();
        let host = |who| Some(Host::validator(&shared, who));
        let hosts: Vec<_> = validators.into_par_iter().map(host).collect();
        Self { next_ns: vec![0; hosts.len()], hosts, shared, gaps: Vec::new() }
    }

    /// Schedules an event for a node or a builder, at a time that has not passed.
    pub(super) fn schedule(&mut self, who: Who, at: Duration, event: HostEvent) {
        let place = match who {
            Who::Node(node) => node,
            Who::Builder(builder) => self.shared.population().nodes() + builder,
            Who::Reader(_) => unreachable!("a reader is admitted with its one task"),
        } as usize;
        self.hosts[place].as_mut().expect("validators never leave").schedule(at, event);
        self.next_ns[place] = self.next_ns[place].min(at.as_nanos() as u64);
    }

    /// Adds the host of the reader with this number.
    pub(super) fn admit(&mut self, reader: u32, host: Host) {
        let place = self.gaps.pop().unwrap_or_else(|| {
            self.hosts.push(None);
            self.next_ns.push(u64::MAX);
            self.hosts.len() - 1
        });
        let city = self.shared.population().city(Who::Reader(reader));
        self.shared.router.admit(reader, Location { place, city });
        self.next_ns[place] = host.next_at().as_nanos() as u64;
        self.hosts[place] = Some(host);
    }

    /// Takes away the readers that have finished.
    pub(super) fn dismiss_finished(&mut self) {
        let mut readers = Vec::new();
        for (place, host) in self.hosts.iter_mut().enumerate() {
            if let Some(Who::Reader(reader)) =
                host.take_if(|host| host.has_left()).map(|host| host.who)
            {
                readers.push(reader);
                self.next_ns[place] = u64::MAX;
                self.gaps.push(place);
            }
        }
        self.shared.router.dismiss(&readers);
    }

    /// Visits every host at once, and gives the results in order.
    pub(super) fn visit<T: Send>(&mut self, visit: impl Fn(&mut Host) -> T + Sync) -> Vec<T> {
        self.hosts.par_iter_mut().filter_map(|host| host.as_mut().map(&visit)).collect()
    }

    /// Runs everything that happens before `end`, and tells `reached` after each window.
    pub(super) fn run_until(&mut self, end: Duration, mut reached: impl FnMut(Duration)) {
        let window_ns = self.shared.lookahead.as_nanos() as u64;
        loop {
            let first_ns = self.next_ns.iter().copied().chain(self.shared.router.next_ns()).min();
            let Some(first_ns) = first_ns.filter(|&first_ns| Duration::from_nanos(first_ns) < end)
            else {
                return;
            };
            let window = first_ns / window_ns;
            let until = end.min(Duration::from_nanos((window + 1) * window_ns));
            self.shared.router.run_racks(until);
            self.run_window(window, until);
            reached(until);
        }
    }

    /// Runs the window with this `number`, or the part of it before `until`.
    fn run_window(&mut self, number: u64, until: Duration) {
        let Self { shared, hosts, next_ns, .. } = self;
        let groups_min = GROUPS_PER_THREAD_MIN * rayon::current_num_threads();
        let size = (hosts.len() / groups_min).clamp(1, GROUP_HOSTS_MAX);
        let mut dealt = shared.router.take(number, hosts.len().div_ceil(size), size);
        let packets: usize = dealt.iter().flatten().map(Vec::len).sum();
        let (mut due, until_ns) = (Vec::new(), until.as_nanos() as u64);
        for (index, (hosts, next_ns)) in
            hosts.chunks_mut(size).zip(next_ns.chunks_mut(size)).enumerate()
        {
            let mail = dealt.iter_mut().map(|by_group| std::mem::take(&mut by_group[index]));
            let mail: Vec<_> = mail.filter(|packets| !packets.is_empty()).collect();
            if !mail.is_empty() || next_ns.iter().any(|&next_ns| next_ns < until_ns) {
                due.push(Group { first_place: index * size, hosts, next_ns, mail });
            }
        }
        let run = |group: Group| group.run(shared, until);
        if due.len() < PARALLEL_GROUPS_MIN && packets < PARALLEL_PACKETS_MIN {
            due.into_iter().for_each(run);
        } else {
            due.into_par_iter().with_max_len(1).for_each(run);
        }
    }
}

/// Neighbouring hosts, with the packets that reach them in one window.
struct Group<'a> {
    first_place: usize,
    hosts: &'a mut [Option<Host>],
    next_ns: &'a mut [u64],
    /// The packets from each thread.
    mail: Vec<Vec<Packet>>,
}

impl Group<'_> {
    /// Runs each host that is due, and notes when it next has something to do.
    fn run(self, shared: &Shared, until: Duration) {
        let mut counts = [0; GROUP_HOSTS_MAX];
        let index = |packet: &Packet| packet.place as usize - self.first_place;
        self.mail.iter().flatten().for_each(|packet| counts[index(packet)] += 1);
        let mut dealt = counts.map(Vec::with_capacity);
        self.mail.into_iter().flatten().for_each(|packet| dealt[index(&packet)].push(packet));
        let Self { hosts, next_ns, .. } = self;
        let is_due =
            |&index: &usize| counts[index] > 0 || Duration::from_nanos(next_ns[index]) < until;
        let mut due = Vec::from_iter((0..hosts.len()).filter(is_due)).into_iter().peekable();
        let mut outgoing = Outgoing::with_capacity(2 * OUTPUTS_PER_FLUSH.min(counts.iter().sum()));
        while let Some(index) = due.next() {
            due.peek().inspect(|&&next| prefetch_value(&hosts[next]));
            outgoing.host = index;
            let packets = std::mem::take(&mut dealt[index]);
            next_ns[index] = present(&mut hosts[index])
                .run(shared, packets, until, &mut outgoing)
                .as_nanos() as u64;
            if outgoing.len() >= if due.peek().is_some() { OUTPUTS_PER_FLUSH } else { 1 } {
                outgoing.flush(&shared.router, |index, at, hash| {
                    present(&mut hosts[index]).trace(at, hash)
                });
            }
        }
    }
}

fn present(host: &mut Option<Host>) -> &mut Host {
    host.as_mut().expect("a gap is never due")
}
