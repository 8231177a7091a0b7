//! How a reader proves its address. A node answers a stranger's first request with a cookie, and
//! only requests that carry it with data. That round trip also shows who is up, and who is near.
//!
//! Lists of peers may disagree on where a validator is. Each further address is then a source of its
//! own, under an *alias*: a number that no validator has. A false one is just another useless source.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use larkspur_wire::{Cookie, Datagram, Message, SlotInfo, Time, Validator};
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha12Rng;
use rustc_hash::FxHashMap;

use crate::fetch::{Fetcher, Holders};
use crate::peers::{AddressBook, Custodians, View};
use crate::tuning::reader::{PROBE_AGAIN, PROBES};

/// What the reader knows of one node.
struct Server {
    /// Its validator's number, or its alias.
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
    /// Further lists of peers, and which of their addresses can be used.
    others: Vec<Arc<AddressBook>>,
    can_reach: fn(&SocketAddr) -> bool,
    aliases: FxHashMap<Validator, SocketAddr>,
    next_alias: u32,
    custodians: Custodians,
    rng: ChaCha12Rng,
    servers: FxHashMap<SocketAddr, Server>,
    probes: VecDeque<SocketAddr>,
}

impl CookieJar {
    pub fn new(slot: Arc<SlotInfo>, view: View, custodians: Custodians, rng: ChaCha12Rng) -> Self {
        let (others, aliases, servers, probes) = Default::default();
        let (can_reach, next_alias) = (|_: &_| true, u32::MAX);
        Self {
            slot,
            view,
            others,
            can_reach,
            aliases,
            next_alias,
            custodians,
            rng,
            servers,
            probes,
        }
    }

    pub fn set_others(&mut self, books: Vec<Arc<AddressBook>>, can_reach: fn(&SocketAddr) -> bool) {
        (self.others, self.can_reach) = (books, can_reach);
    }

    /// Looks for more sources among `holders`.
    pub fn seek(&mut self, now: Time, holders: Holders, fetcher: &mut Fetcher) {
        let (peers, others) = match holders {
            Holders::Anybody => {
                let (set, rng) = (&self.slot.validators, &mut self.rng);
                let peers: Vec<_> = (0..PROBES).filter_map(|_| self.view.draw(rng, set)).collect();
                let draws = if self.others.is_empty() { 0 } else { PROBES };
                (peers, (0..draws).filter_map(|_| set.numbers().choose(rng)).copied().collect())
            }
            Holders::Of(band) => {
                (self.custodians.of(&self.view, band), self.custodians.all(band).to_vec())
            }
        };
        let own = peers.into_iter().filter_map(|peer| Some((peer, self.view.address(peer)?)));
        let others =
            others.into_iter().flat_map(|peer| self.others_of(peer).map(move |at| (peer, at)));
        let mut places: Vec<_> = own.chain(others).collect();
        self.custodians.shuffle(&mut self.rng, &mut places, |&(peer, _)| peer);
        let probes_max = self.probes.len() + PROBES;
        for (peer, address) in places {
            let has_room = self.probes.len() < probes_max;
            let server = self.server(peer, address);
            if !server.groups.contains(&holders) {
                server.groups.push(holders);
            }
            if let Some((_, round_trip)) = server.cookie {
                fetcher.add_source(holders, server.peer, Some(round_trip));
            } else if has_room && server.probed_at.is_none_or(|at| now.since(at) >= PROBE_AGAIN) {
                server.probed_at = Some(now);
                self.probes.push_back(address);
            }
        }
    }

    /// Every node in its view, whether or not it is in the slot's set.
    pub fn known_peers(&self) -> Vec<Validator> {
        self.view.contacts().map(|contact| contact.validator).collect()
    }

    /// Queues a probe for `peer`, if its address is known.
    pub fn probe(&mut self, now: Time, peer: Validator) {
        if let Some(address) = self.view.address(peer) {
            self.server(peer, address).probed_at = Some(now);
            self.probes.push_back(address);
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
        let address = self.aliases.get(&peer).copied().or_else(|| self.view.address(peer))?;
        let (cookie, _) = self.servers.get(&address)?.cookie?;
        Some((address, Datagram::Request(cookie, request)))
    }

    /// The validator that was sought at `address`.
    pub fn peer_at(&self, address: SocketAddr) -> Option<Validator> {
        self.servers.get(&address).map(|server| server.peer)
    }

    /// The addresses that only the further lists give for `peer`.
    fn others_of(&self, peer: Validator) -> impl Iterator<Item = SocketAddr> {
        let listed = self.others.iter().filter_map(move |book| Some(book.get(peer)?.address));
        listed.filter(move |at| (self.can_reach)(at) && self.view.address(peer) != Some(*at))
    }

    fn server(&mut self, mut peer: Validator, address: SocketAddr) -> &mut Server {
        self.servers.entry(address).or_insert_with(|| {
            if self.view.address(peer) != Some(address) {
                let mut numbers = (0..=self.next_alias).rev().map(Validator);
                let alias = numbers.find(|&number| {
                    !self.slot.validators.contains(number) && self.view.address(number).is_none()
                });
                peer = alias.expect("there are more numbers than validators and their addresses");
                self.next_alias = peer.0 - 1;
                self.aliases.insert(peer, address);
            }
            Server { peer, probed_at: None, cookie: None, groups: Vec::new() }
        })
    }
}
