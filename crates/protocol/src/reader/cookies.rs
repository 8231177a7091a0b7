//! How a reader proves its address. A node answers a stranger's first request with a cookie, and
//! only requests that carry it with data. That round trip also shows who is up, and who is near.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use larkspur_wire::{Cookie, Datagram, Message, SlotInfo, Time, Validator};
use rand::seq::SliceRandom;
use rand_chacha::ChaCha12Rng;
use rustc_hash::FxHashMap;

use crate::fetch::{Fetcher, Holders};
use crate::peers::{Custodians, View};
use crate::tuning::reader::{PROBE_AGAIN, PROBES};

/// What the reader knows of one node.
struct Server {
    peer: Validator,
    probed_at: Option<Time>,
    /// Its cookie, and how long the first one took to come.
    cookie: Option<(Cookie, Duration)>,
    /// The groups that it was chosen from.
    groups: Vec<Holders>,
}

/// The cookies that a reader has been given, and the probes with which it asks for more.
///
/// A *probe* is a request for the first page of the manifest. Without a cookie it earns one.
pub(super) struct CookieJar {
    slot: Arc<SlotInfo>,
    view: View,
    custodians: Custodians,
    rng: ChaCha12Rng,
    servers: FxHashMap<SocketAddr, Server>,
    probes: VecDeque<SocketAddr>,
}

impl CookieJar {
    pub fn new(slot: Arc<SlotInfo>, view: View, custodians: Custodians, rng: ChaCha12Rng) -> Self {
        Self { slot, view, custodians, rng, servers: FxHashMap::default(), probes: [].into() }
    }

    /// Looks for more sources among `holders`.
    pub fn seek(&mut self, now: Time, holders: Holders, fetcher: &mut Fetcher) {
        let mut peers = match holders {
            Holders::Anybody => (0..PROBES)
                .filter_map(|_| self.view.draw(&mut self.rng, &self.slot.validators))
                .collect(),
            Holders::Of(band) => self.custodians.of(&self.view, band),
        };
        peers.shuffle(&mut self.rng);
        let probes_max = self.probes.len() + PROBES;
        for peer in peers {
            let has_room = self.probes.len() < probes_max;
            let Some(server) = self.server(peer) else { continue };
            if !server.groups.contains(&holders) {
                server.groups.push(holders);
            }
            if let Some((_, round_trip)) = server.cookie {
                fetcher.add_source(holders, peer, Some(round_trip));
            } else if has_room && server.probed_at.is_none_or(|at| now.since(at) >= PROBE_AGAIN) {
                self.probe(now, peer);
            }
        }
    }

    /// Queues a probe for `peer`, if its address is known.
    pub fn probe(&mut self, now: Time, peer: Validator) {
        if let Some(server) = self.server(peer) {
            server.probed_at = Some(now);
            self.probes.extend(self.view.address(peer));
        }
    }

    /// Takes a cookie, and offers its sender as a source. False if nobody there was probed.
    pub fn add(&mut self, now: Time, from: SocketAddr, cookie: Cookie, to: &mut Fetcher) -> bool {
        let Some(server) = self.servers.get_mut(&from) else { return false };
        let Some(probed_at) = server.probed_at else { return false };
        let round_trip = server.cookie.map_or(now.since(probed_at), |(_, earlier)| earlier);
        server.cookie = Some((cookie, round_trip));
        let for_pages = to.manifest().is_none().then_some(Holders::Anybody);
        for holders in server.groups.iter().copied().chain(for_pages) {
            to.add_source(holders, server.peer, Some(round_trip));
        }
        true
    }

    pub fn next_probe(&mut self, now: Time) -> Option<(SocketAddr, Datagram)> {
        let address = self.probes.pop_front()?;
        let server = self.servers.get_mut(&address)?;
        server.probed_at = Some(now);
        let cookie = server.cookie.map(|(cookie, _)| cookie).unwrap_or_default();
        let request = Message::FetchPages { slot: self.slot.slot, first: 0, count: 1 };
        Some((address, Datagram::Request(cookie, request)))
    }

    /// The datagram that takes `request` to `peer`, if that has given a cookie.
    pub fn wrap(&self, peer: Validator, request: Message) -> Option<(SocketAddr, Datagram)> {
        let address = self.view.address(peer)?;
        let (cookie, _) = self.servers.get(&address)?.cookie?;
        Some((address, Datagram::Request(cookie, request)))
    }

    /// The validator that was sought at `address`.
    pub fn peer_at(&self, address: SocketAddr) -> Option<Validator> {
        self.servers.get(&address).map(|server| server.peer)
    }

    fn server(&mut self, peer: Validator) -> Option<&mut Server> {
        let new = Server { peer, probed_at: None, cookie: None, groups: Vec::new() };
        Some(self.servers.entry(self.view.address(peer)?).or_insert(new))
    }
}
