//! A real socket behind a modelled [`Link`], which needs neither root nor a relay process.
//!
//! The sender holds a datagram until it has crossed the uplink, or loses it. The receiver holds it
//! for the path and the downlink, counting from the kernel's timestamp. So a datagram carries
//! nothing extra and still fits a real 1,500 B packet, hosts need not agree on the time, and a
//! receiver may read its socket late without adding to the delay.
//!
//! A process sleeps by the runtime's own [`Batching`], as it does in the simulator, and wakes besides
//! to let datagrams out of its uplink. A datagram is never handed over early.
//!
//! Only a sender that is in a partition says so, in a trailer. To anybody outside the lab, its
//! datagrams are then malformed, which cuts it off from them as well.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4};
use std::os::fd::AsFd;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use larkspur_protocol::{Input, Screen};
use larkspur_runtime::{Batching, InputSender, Received, Socket, Transport, Waker, system_time};
use larkspur_wire::Time;
use rustc_hash::FxHashMap;
use rustix::net::sockopt::set_socket_recv_buffer_size;

use super::clock::Clock;
use super::screening::Screening;
use crate::adversary::ports;
use crate::link::{Dropped, Flight, Link};
use crate::participants::Participants;
use crate::population::{Population, Who};

/// How much earlier or later than it is through a node's uplink a datagram may leave. While that is
/// full, the node then wakes no more often than its pacer has it wake anyway.
const LEEWAY: Duration = Duration::from_millis(2);
/// The same for a builder, since there is only one and every slot waits for it.
const BUILDER_LEEWAY: Duration = Duration::from_micros(500);
/// Datagrams that may be on the path to one receiver: more than 300 ms of a builder's link.
const FLYING_MAX: usize = 1 << 14;
/// The most datagrams taken from a socket in one round. A flood can refill it as fast as it is read,
/// and the machine cannot send meanwhile.
const ROUND_MAX: usize = 256;
/// The mark that ends a partition's trailer, after the sender's side.
const PARTITIONED: [u8; 8] = *b"\xffcut off";

/// The city at each address of the run, and whether an eclipsed node hears what comes from there.
#[derive(Debug)]
pub(super) struct Cities(FxHashMap<SocketAddrV4, (u16, bool)>);

impl Cities {
    pub(super) fn new(participants: &Participants) -> Self {
        let population = participants.population();
        let place = |who| match participants.contact(who)?.address {
            SocketAddr::V4(address) => {
                Some((address, (population.city(who) as u16, population.passes_eclipse(who))))
            }
            SocketAddr::V6(_) => None,
        };
        Self(population.validators().filter_map(place).collect())
    }

    fn of(&self, address: SocketAddr) -> Option<usize> {
        self.find(address).map(|(city, _)| city.into())
    }

    fn passes_eclipse(&self, address: SocketAddr) -> bool {
        self.find(address).is_some_and(|(_, passes)| passes)
    }

    fn find(&self, address: SocketAddr) -> Option<(u16, bool)> {
        let SocketAddr::V4(address) = ports::split(address).1 else { return None };
        self.0.get(&address).copied()
    }
}

/// What a [`Shaper`] shares with the observer of the same machine.
#[derive(Debug)]
pub(super) struct Tap {
    pub(super) link: Link,
    /// Datagrams dropped since this was last emptied, by where.
    pub(super) drops: BTreeMap<&'static str, u64>,
    /// The longest that a datagram has waited for the process, since this was last reset.
    pub(super) lag_max: Duration,
}

impl Tap {
    fn dropped(&mut self, place: &'static str, count: u32) {
        *self.drops.entry(place).or_default() += u64::from(count);
    }
}

/// A [`Transport`] over a shaped link, with a skewed clock.
pub(super) struct Shaper<'a> {
    population: Arc<Population>,
    who: Who,
    shaping: bool,
    socket: Socket,
    /// What reads the socket in this thread's place, while a builder seeds.
    screening: Option<Screening>,
    /// An adversary's [side ports](ports), each opened when it is first used.
    side_ports: BTreeMap<u16, Socket>,
    clock: Clock,
    skew_us: i64,
    cities: &'a Cities,
    /// Nodes know no reader's city, so a reader takes the path in both directions upon itself.
    paths: u32,
    tap: Rc<RefCell<Tap>>,
    /// The datagrams in the uplink, with when each is through.
    leaving: VecDeque<(Duration, SocketAddr, Bytes)>,
    /// The datagrams on the path, by time of arrival and then of reading, with the sender's side.
    flying: BTreeMap<(Duration, u64), (u64, Received)>,
    read_count: u64,
    /// The datagrams in the downlink, with when each is through.
    landing: VecDeque<(Duration, Received)>,
    /// When the socket was read, for as long as what was due by then is being handed over.
    round: Option<Duration>,
    /// Whether that round left datagrams in a socket.
    is_behind: bool,
    /// When the last round that handed something over began.
    handed_at: Duration,
    batching: Batching,
    leeway: Duration,
}

impl<'a> Shaper<'a> {
    /// Puts `who` on the network. If `shaping` is off, only faults impair its link.
    pub(super) fn new(
        participants: &Participants,
        who: Who,
        shaping: bool,
        cities: &'a Cities,
        clock: Clock,
    ) -> io::Result<Self> {
        let link = idle_link(participants.population(), who, shaping);
        let any = SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0));
        let mut address = participants.contact(who).map_or(any, |contact| contact.address);
        let own = address;
        let has_both = participants.addresses(who, address).iter().any(|it| it.is_ipv6());
        if has_both {
            address.set_ip(Ipv6Addr::UNSPECIFIED.into());
        } else if !address.ip().is_loopback() {
            address.set_ip(any.ip());
        }
        let socket = Socket::bind(address)?;
        if has_both && larkspur_runtime::is_local(own.ip()) {
            socket.local_addresses().set(own.into());
        }
        let batching = if let Who::Node(node) = who {
            set_socket_recv_buffer_size(&socket, participants.population().rmem_max(node))?;
            Batching::frugal(socket.buffer_bytes()?)
        } else {
            Batching::EAGER
        };
        let tap = Tap { link, drops: BTreeMap::new(), lag_max: Duration::ZERO };
        Ok(Self {
            population: participants.population().clone(),
            who,
            shaping,
            socket,
            screening: None,
            side_ports: BTreeMap::new(),
            clock,
            skew_us: participants.population().clock_offset_us(who),
            cities,
            paths: if matches!(who, Who::Reader(_)) { 2 } else { 1 },
            tap: Rc::new(tap.into()),
            leaving: VecDeque::new(),
            flying: BTreeMap::new(),
            read_count: 0,
            landing: VecDeque::new(),
            round: None,
            is_behind: false,
            handed_at: Duration::ZERO,
            batching,
            leeway: if matches!(who, Who::Builder(_)) { BUILDER_LEEWAY } else { LEEWAY },
        })
    }

    pub(super) fn tap(&self) -> Rc<RefCell<Tap>> {
        self.tap.clone()
    }

    /// Puts what the kernel has on the path, and what has come to its end into the downlink.
    fn advance(&mut self, now: Duration) -> io::Result<()> {
        let (system_now, tap) = (system_time(), &mut *self.tap.borrow_mut());
        let side_ports = self.side_ports.iter_mut().map(|(&port, socket)| (port, socket));
        // The downlink takes datagrams in order of arrival, so it must not get ahead of the unread.
        let mut read_until = now;
        self.is_behind = false;
        for (port, socket) in std::iter::once((0, &mut self.socket)).chain(side_ports) {
            for count in 1..=ROUND_MAX {
                let datagram = match &self.screening {
                    Some(screening) if !socket.has_unread() => screening.receive(),
                    _ => socket.receive()?,
                };
                let Some(mut datagram) = datagram else { break };
                let left = now.saturating_sub(system_now.since(datagram.at));
                if count == ROUND_MAX {
                    (self.is_behind, read_until) = (true, read_until.min(left));
                }
                if self.flying.len() == FLYING_MAX {
                    tap.dropped("path", 1);
                    continue;
                }
                datagram.from = ports::through(port, datagram.from);
                let path = self.cities.of(datagram.from).map(|city| tap.link.travel(city));
                let side = take_side(&mut datagram.bytes);
                self.read_count += 1;
                let arrives = left + path.unwrap_or_default() * self.paths;
                self.flying.insert((arrives, self.read_count), (side, datagram));
            }
        }
        while let Some(first) = self.flying.first_entry().filter(|it| it.key().0 <= read_until) {
            let ((arrives, _), (side, datagram)) = first.remove_entry();
            if tap.link.is_eclipsed(arrives) && !self.cities.passes_eclipse(datagram.from) {
                tap.dropped(Dropped::Eclipse.into(), 1);
                continue;
            }
            match tap.link.receive(Flight { arrives, side }, datagram.bytes.len()) {
                Ok(through) => self.landing.push_back((through, datagram)),
                Err(dropped) => tap.dropped(dropped.into(), 1),
            }
        }
        Ok(())
    }

    /// The time of the round under way. Another begins if there is none, or if it has nothing left
    /// to hand over and the sockets do.
    fn current_round(&mut self) -> io::Result<Duration> {
        loop {
            let has_due = |now| self.landing.front().is_some_and(|it| it.0 <= now);
            if let Some(now) = self.round.filter(|&now| !self.is_behind || has_due(now)) {
                return Ok(now);
            }
            let now = self.clock.now();
            self.round = Some(now);
            self.advance(now)?;
        }
    }

    /// Sends what is through the uplink by the middle of the coming tick.
    fn release(&mut self, now: Duration) {
        while let Some((_, to, bytes)) = self.leaving.pop_front_if(|it| it.0 <= now + self.leeway) {
            let (port, to) = ports::split(to);
            match self.port(port) {
                Ok(socket) => socket.send(to, bytes),
                Err(_) => self.tap.borrow_mut().dropped("socket", 1),
            }
        }
        self.socket.flush();
        self.side_ports.values_mut().for_each(Socket::flush);
    }

    /// The socket of a side port, or the listed one for 0.
    fn port(&mut self, port: u16) -> io::Result<&mut Socket> {
        if port > 0 && !self.side_ports.contains_key(&port) {
            let any_port = SocketAddr::new(self.socket.address()?.ip(), 0);
            self.side_ports.insert(port, Socket::bind(any_port)?);
        }
        Ok(self.side_ports.get_mut(&port).unwrap_or(&mut self.socket))
    }

    /// When to wake for the next datagram that has been read. It is a little late, so that one wake-up
    /// sees it off the path and through the downlink.
    fn next_arrival(&self) -> Option<Duration> {
        let flying = self.flying.first_key_value().map(|(key, _)| key.0);
        let due = self.landing.front().map(|(through, _)| *through).or(flying)?;
        Some((due + self.leeway / 4).max(self.handed_at + self.batching.gathering()))
    }
}

impl Transport for Shaper<'_> {
    fn now(&self) -> Time {
        Time(system_time().0.saturating_add_signed(self.skew_us))
    }

    fn keeps_real_time(&self) -> bool {
        true
    }

    fn receive(&mut self) -> io::Result<Option<Input>> {
        let now = self.current_round()?;
        let tap = &mut *self.tap.borrow_mut();
        if let count @ 1.. = self.socket.take_drops() {
            tap.dropped("socket", count);
            return Ok(Some(Input::Overrun));
        }
        let Some((through, datagram)) = self.landing.pop_front_if(|it| it.0 <= now) else {
            self.round = None;
            return Ok(None);
        };
        let waited = self.clock.now().saturating_sub(through);
        (tap.lag_max, self.handed_at) = (tap.lag_max.max(waited), now);
        Ok(Some(Input::Datagram { from: datagram.from, bytes: datagram.bytes, waited }))
    }

    fn upcoming(&self) -> impl Iterator<Item = &Bytes> {
        self.landing.iter().map(|(_, datagram)| &datagram.bytes)
    }

    fn send(&mut self, to: SocketAddr, bytes: Bytes) {
        let tap = &mut *self.tap.borrow_mut();
        match tap.link.depart(self.clock.now(), bytes.len()) {
            Ok(Flight { arrives, side }) => {
                self.leaving.push_back((arrives, to, with_side(bytes, side)));
            }
            Err(dropped) => tap.dropped(dropped.into(), 1),
        }
    }

    fn screen(&mut self, screen: Option<Box<Screen>>, _: InputSender) {
        self.screening = screen.map(|screen| {
            let link = idle_link(&self.population, self.who, self.shaping);
            Screening::start(&self.socket, link, *screen).expect("a thread can be started")
        });
    }

    fn flush(&mut self) {
        self.release(self.clock.now());
    }

    fn wait(&mut self, waker: &Waker, until: Option<Time>) -> io::Result<()> {
        let now = self.clock.now();
        let timer = until.map(|until| until.since(self.now()));
        let departure = self.leaving.front().map(|(through, ..)| *through + self.leeway);
        let link =
            self.next_arrival().into_iter().chain(departure).map(|due| due.saturating_sub(now));
        let look = self.screening.is_some().then_some(Screening::LOOK_EVERY);
        let wait = link.chain(self.batching.sleep(false, timer).timeout).chain(look).min();
        // What reaches the socket now has yet to cross its path, so it can gather there till then.
        let watches = look.is_none()
            && wait.is_none_or(|wait| wait > self.batching.gathering().max(self.leeway));
        if !self.socket.has_unread() {
            waker.wait(watches.then(|| self.socket.as_fd()), wait)?;
        }
        Ok(())
    }
}

fn idle_link(population: &Population, who: Who, shaping: bool) -> Link {
    let link = Link::new(population, who);
    if shaping { link } else { link.unshaped() }
}

fn with_side(bytes: Bytes, side: u64) -> Bytes {
    if side == 0 { bytes } else { [&bytes[..], &side.to_le_bytes(), &PARTITIONED].concat().into() }
}

fn take_side(bytes: &mut Bytes) -> u64 {
    let trailer = bytes.strip_suffix(&PARTITIONED).and_then(<[u8]>::split_last_chunk);
    let Some((payload, &side)) = trailer else { return 0 };
    bytes.truncate(payload.len());
    u64::from_le_bytes(side)
}
