//! One listener and the *starved*, who are the honest custodians of the withheld bands. Those are all real
//! nodes, among scripted colluders and scripted honest holders.
//!
//! Three in five collude and say "yes" to every poll, and one in twenty is down. The builder withholds half of the bands and one
//! more. Times are true ones, in milliseconds from the start of the slot under test.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use larkspur_grid::LineId;
use larkspur_protocol::{AddressBook, Endpoint, Input, Machine, Node, NodeSettings, Output, View};
use larkspur_verdict::{Class, Question};
use larkspur_wire::{Datagram, HEADERS_BYTES, Message, SlotInfo, Time, Verdict};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use super::setting::Setting;
use super::setting::{colludes, is_up};
use crate::support::{Disk, Fixtures, LINK, Who, answer_to, ms};

/// How many listeners play each story.
pub const SEEDS: usize = 3;

struct Host {
    node: Endpoint<Node>,
    disk: Disk,
    /// How far its clock is ahead.
    clock_ms: i64,
    /// Until then it does nothing, and its inputs wait.
    frozen_until: Time,
    wake_at: Option<Time>,
}

enum Event {
    /// A datagram, or junk that the process never sees, reaches the listener's downlink.
    Arrive(Option<(SocketAddr, Bytes)>),
    Give(Who, Input),
    Wake(Who),
}

/// The listener's link.
#[derive(Clone, Debug)]
pub struct Link {
    /// The true rate of its downlink. The node is told [`LINK`].
    pub down_bits_per_s: u64,
    /// The downlink drops what would wait for longer than this.
    pub queue: Duration,
    /// The share of all datagrams that is lost, each way.
    pub loss: f64,
    /// The least and the most milliseconds to an honest peer. Colluders are 5 ms away.
    pub one_way_ms: (u64, u64),
    /// Whether the node sends from another port than the one that is forwarded to it.
    pub has_other_source_port: bool,
    /// When it gets another IP address, of which it is not told. Its port is still forwarded to it.
    pub moves_at: Option<i64>,
    /// When nothing gets through to it: from colluders, and from honest peers.
    pub cut: (Range<i64>, Range<i64>),
    /// From when the datagrams of honest peers alone take longer to reach it, and by how much.
    pub detour: (i64, Duration),
}

pub const SOUND: Link = Link {
    down_bits_per_s: LINK.down_bits_per_s,
    queue: ms(100),
    loss: 0.0,
    one_way_ms: (20, 150),
    has_other_source_port: false,
    moves_at: None,
    cut: (0..0, 0..0),
    detour: (0, Duration::ZERO),
};

pub struct World {
    pub setting: &'static Setting,
    pub listener: Who,
    pub link: Link,
    /// Whether the builder is honest. Every honest peer then holds its columns.
    pub is_honest: bool,
    /// Whether colluders serve the listener its samples of the withheld blob.
    pub serves_samples: bool,
    /// Whether the starved have the listener's address from their operators, and not from its hellos.
    pub have_peers_files: bool,
    /// How many copies of each "yes" colluders send, if it is due at that time.
    pub copies: fn(i64) -> usize,
    /// The honest custodians of withheld bands whom the builder serves all the same.
    pub served: BTreeSet<Who>,
    hosts: BTreeMap<Who, Host>,
    events: BTreeMap<(Time, u64), Event>,
    events_made: u64,
    now: Time,
    /// The latest slot that the listener has been told of, by which the scripted peers go.
    epoch: u64,
    busy_until: Time,
    one_way: Vec<Duration>,
    rng: ChaCha8Rng,
}

fn shift(time: Time, by_ms: i64) -> Time {
    Time(time.0.strict_add_signed(by_ms * 1000))
}

impl World {
    /// A world at the time `from_ms`, in which no node runs yet.
    pub fn new(
        setting: &'static Setting,
        class: Class,
        link: Link,
        seed: usize,
        from_ms: i64,
    ) -> Self {
        let Setting { population, info, .. } = setting;
        let is_member = |who: Who| info.in_committee(population.contacts[who].validator);
        let is_fit = |&who: &Who| is_up(who) && is_member(who) == (class == Class::Member);
        let (mut rng, (near, far)) = (ChaCha8Rng::seed_from_u64(seed as u64), link.one_way_ms);
        let one_way = |who| if colludes(who) { ms(5) } else { ms(rng.random_range(near..=far)) };
        Self {
            setting,
            listener: population.nodes().filter(is_fit).nth(seed).unwrap(),
            is_honest: false,
            serves_samples: true,
            have_peers_files: true,
            copies: |_| 1,
            served: BTreeSet::new(),
            hosts: BTreeMap::new(),
            events: BTreeMap::new(),
            events_made: 0,
            now: shift(info.start, from_ms),
            epoch: 0,
            busy_until: Time::ZERO,
            one_way: population.nodes().map(one_way).collect(),
            rng,
            link,
        }
    }

    /// A world at -8 s, in which everybody knows everybody, and the starved have been told of the slot.
    pub fn usual(setting: &'static Setting, class: Class, link: Link, seed: usize) -> Self {
        let mut world = Self::new(setting, class, link, seed, -40_000);
        world.start(world.listener, 0, |_| true);
        world.start_starved();
        world.run_until(-8000);
        world.tell_starved(&setting.info);
        world
    }

    pub fn at(&self, time_ms: i64) -> Time {
        shift(self.setting.info.start, time_ms)
    }

    fn ms_of(&self, time: Time) -> i64 {
        (time.0 as i64 - self.setting.info.start.0 as i64).div_euclid(1000)
    }

    fn lacks(&self, who: Who) -> bool {
        !self.is_honest && self.setting.is_starved[who] && !self.served.contains(&who)
    }

    fn honest(&self, lacks: bool) -> Vec<Who> {
        let is_one = |&who: &Who| who != self.listener && is_up(who) && self.lacks(who) == lacks;
        self.setting.population.nodes().filter(is_one).collect()
    }

    /// The honest custodians of the withheld bands.
    pub fn starved(&self) -> Vec<Who> {
        self.honest(true)
    }

    /// The honest custodians of the other bands.
    pub fn holders(&self) -> Vec<Who> {
        self.honest(false)
    }

    /// Starts a node in place of any that `who` had, and joins it to the chain with no slots.
    pub fn start(&mut self, who: Who, clock_ms: i64, knows: impl FnMut(Who) -> bool) {
        let population = &self.setting.population;
        // As with a full blob, nobody can hold it before the deadline.
        let settings = NodeSettings { holdable_bytes: Some(0), ..<_>::default() };
        let mut setup = population.setup(who, knows);
        setup.secret = self.rng.random();
        if who != self.listener && !self.have_peers_files {
            static EMPTY: OnceLock<Arc<AddressBook>> = OnceLock::new();
            setup.view = View::new(EMPTY.get_or_init(Arc::default).clone(), |_| false);
        }
        let node = Endpoint::new(setup, Node::new(settings));
        let disk = self.hosts.remove(&who).map(|host| host.disk).unwrap_or_default();
        let host = Host { node, disk, clock_ms, frozen_until: Time::ZERO, wake_at: None };
        self.hosts.insert(who, host);
        self.give(who, Input::Validators(population.chain.sets[0].clone()));
        self.give(who, Input::Joined(Vec::new()));
    }

    pub fn start_starved(&mut self) {
        let listener = self.listener;
        for who in self.starved() {
            self.start(who, 0, |it| it == listener);
        }
    }

    pub fn tell_starved(&mut self, info: &Arc<SlotInfo>) {
        self.starved().into_iter().for_each(|who| self.give(who, Input::Slot(info.clone())));
    }

    pub fn tell_listener(&mut self, info: &Arc<SlotInfo>) {
        self.epoch = info.slot;
        self.give(self.listener, Input::Slot(info.clone()));
    }

    /// Has the builder give `who` the manifest and its columns of `blob`.
    pub fn seed(&mut self, who: Who, blob: &Fixtures) {
        let population = &self.setting.population;
        let (builder, band) = (population.builder, population.column_band(who, blob.slot));
        for (message, turn) in blob.manifest().chain(blob.columns(band)).zip(0..) {
            let bytes = population.datagram(builder, who, blob.slot, &message);
            let input = Input::datagram(population.address(builder), bytes);
            self.schedule(self.now + ms(1) * turn, Event::Give(who, input));
        }
    }

    /// Has the builder give all the starved the columns of its second header.
    pub fn seed_rival(&mut self) {
        self.starved().into_iter().for_each(|who| self.seed(who, &self.setting.rival));
    }

    /// Has discovery name `peers` to the listener, four in a millisecond.
    pub fn introduce(&mut self, peers: Vec<Who>) {
        for (who, turn) in peers.into_iter().zip(0..) {
            let input = Input::Peer(self.setting.population.contacts[who]);
            self.schedule(self.now + ms(1) * turn / 4, Event::Give(self.listener, input));
        }
    }

    /// Steps the clock of `who`, and tells it so.
    pub fn step(&mut self, who: Who, by_ms: i64) {
        self.hosts.get_mut(&who).unwrap().clock_ms += by_ms;
        self.give(who, Input::ClockStepped);
    }

    /// Stops the listener and all its clocks for a while. What is sent to it meanwhile waits.
    pub fn freeze(&mut self, for_ms: i64) {
        let host = self.hosts.get_mut(&self.listener).unwrap();
        (host.frozen_until, host.clock_ms) = (shift(self.now, for_ms), host.clock_ms - for_ms);
        self.schedule(shift(self.now, for_ms), Event::Wake(self.listener));
    }

    /// Sends a datagram of junk to the listener `at` this time: of `Some` bytes to the port that it
    /// reads, or else a full one to a port that it does not.
    pub fn junk(&mut self, at: Time, bytes: Option<usize>) {
        static JUNK: [u8; 1472] = [0; 1472];
        let from = self.setting.population.address(0);
        self.schedule(at, Event::Arrive(bytes.map(|it| (from, Bytes::from_static(&JUNK[..it])))));
    }

    /// A random time up to `most`.
    pub fn draw(&mut self, most: Duration) -> Duration {
        self.rng.random_range(Duration::ZERO..most)
    }

    pub fn give(&mut self, who: Who, input: Input) {
        let host = self.hosts.get_mut(&who).unwrap();
        if host.frozen_until > self.now {
            let at = host.frozen_until;
            return self.schedule(at, Event::Give(who, input));
        }
        host.node.handle(shift(self.now, host.clock_ms), input);
        self.drain(who);
    }

    pub fn run_until(&mut self, time_ms: i64) {
        let end = self.at(time_ms);
        assert!(end >= self.now);
        while let Some(first) = self.events.first_entry().filter(|it| it.key().0 <= end) {
            let ((at, _), event) = first.remove_entry();
            self.now = at;
            match event {
                Event::Arrive(datagram) => self.arrive(datagram),
                Event::Give(who, input) => self.give(who, input),
                Event::Wake(who) => {
                    let host = &self.hosts[&who];
                    if host.frozen_until == at || host.wake_at == Some(at) {
                        self.drain(who);
                    }
                }
            }
        }
        self.now = end;
    }

    /// Moves on to a later time. Timers that are due before then run late, and what is on its way is lost.
    pub fn skip_to(&mut self, time_ms: i64) {
        self.events.clear();
        self.hosts.values_mut().for_each(|host| host.wake_at = None);
        self.now = self.at(time_ms);
    }

    pub fn verdict(&self) -> Option<Verdict> {
        self.hosts[&self.listener].disk.verdicts.get(&self.setting.info.slot).cloned()
    }

    pub fn play_out(&mut self) -> Verdict {
        loop {
            if let Some(verdict) = self.verdict() {
                return verdict;
            }
            assert!(self.now < self.at(30_000), "there is no verdict");
            self.run_until(self.ms_of(self.now) + 10);
        }
    }

    fn schedule(&mut self, at: Time, event: Event) {
        self.events_made += 1;
        self.events.insert((at, self.events_made), event);
    }

    fn drain(&mut self, who: Who) {
        let (now, mut sent) = (self.now, Vec::new());
        let host = self.hosts.get_mut(&who).unwrap();
        if host.frozen_until > now {
            return;
        }
        let clock = shift(now, host.clock_ms);
        while let Some(output) = host.node.poll(clock) {
            match output {
                Output::Send { to, bytes, .. } => sent.push((to, bytes)),
                Output::Disk(request) => {
                    let reply = host.disk.execute(request);
                    reply.into_iter().for_each(|it| host.node.handle(clock, Input::Disk(it)));
                }
                Output::Compute(job) => host.node.handle(clock, Input::Computed(job.run())),
                _ => {}
            }
        }
        let wake_at = host.node.wake_at().map(|at| shift(at.max(clock), -host.clock_ms));
        if std::mem::replace(&mut host.wake_at, wake_at) != wake_at || wake_at == Some(now) {
            wake_at.into_iter().for_each(|at| self.schedule(at, Event::Wake(who)));
        }
        for (to, bytes) in sent {
            if who == self.listener {
                self.send_from_listener(usize::from(to.port() - 1000), bytes);
            } else if [self.home(), self.source()].contains(&to) {
                self.send_to_listener(now + self.one_way[who], who, bytes);
            }
        }
    }

    fn has_moved(&self) -> bool {
        self.link.moves_at.is_some_and(|at| self.now >= self.at(at))
    }

    /// Where the listener can be reached.
    fn home(&self) -> SocketAddr {
        let given = self.setting.population.address(self.listener);
        if self.has_moved() { ([10, 0, 9, 9], given.port()).into() } else { given }
    }

    /// Where the listener's datagrams seem to come from. Whatever is sent there reaches it.
    fn source(&self) -> SocketAddr {
        let home = self.home();
        if self.link.has_other_source_port { SocketAddr::new(home.ip(), 50_000) } else { home }
    }

    fn send_to_listener(&mut self, at: Time, from: Who, bytes: Bytes) {
        let (begins_at, delay) = self.link.detour;
        let at = if colludes(from) || self.ms_of(at) < begins_at { at } else { at + delay };
        let cut = if colludes(from) { &self.link.cut.0 } else { &self.link.cut.1 };
        if !cut.contains(&self.ms_of(at)) && !self.rng.random_bool(self.link.loss) {
            self.schedule(at, Event::Arrive(Some((self.setting.population.address(from), bytes))));
        }
    }

    fn arrive(&mut self, datagram: Option<(SocketAddr, Bytes)>) {
        if self.busy_until.since(self.now) > self.link.queue {
            return;
        }
        let bytes = datagram.as_ref().map_or(1472, |it| it.1.len()) + HEADERS_BYTES;
        let takes_us = (bytes as u64 * 8_000_000).div_ceil(self.link.down_bits_per_s);
        self.busy_until = self.busy_until.max(self.now) + Duration::from_micros(takes_us);
        if let Some((from, bytes)) = datagram {
            self.schedule(
                self.busy_until,
                Event::Give(self.listener, Input::datagram(from, bytes)),
            );
        }
    }

    fn send_from_listener(&mut self, to: Who, bytes: Bytes) {
        let Setting { population, withheld, .. } = self.setting;
        if to == population.builder || self.rng.random_bool(self.link.loss) {
            return;
        }
        if self.hosts.contains_key(&to) {
            let input = Input::datagram(self.source(), bytes);
            return self.schedule(self.now + self.one_way[to], Event::Give(to, input));
        }
        let is_holder = is_up(to) && !self.lacks(to) && !self.has_moved();
        let is_colluder = colludes(to);
        let Ok(Datagram::FromPeer(datagram)) = Datagram::decode(bytes) else { return };
        let at = self.now + 2 * self.one_way[to];
        let answers = match datagram.message {
            _ if !is_holder && !is_colluder => Vec::new(),
            Message::Hello(hello) if !hello.is_settled => vec![answer_to(&hello).into()],
            Message::Ask { position, count, .. } if self.serves_samples => {
                let columns = (position.column.0..).take(count.into());
                columns.map(|it| withheld.sample(LineId::Row(position.row).position(it))).collect()
            }
            // An honest member has not counted a withheld blob, as the stories of members show.
            Message::Poll(poll)
                if is_colluder || self.is_honest || poll.question == Question::Custodian =>
            {
                let copies = if is_colluder { (self.copies)(self.ms_of(at)) } else { 1 };
                vec![Message::Yes { slot: poll.slot, nonce: poll.nonce }; copies]
            }
            _ => Vec::new(),
        };
        for message in answers {
            let bytes = population.datagram(to, self.listener, self.epoch, &message);
            let at = at + self.draw(ms(1));
            self.send_to_listener(at, to, bytes);
        }
    }
}

/// How many of the listeners that play `story` say "available".
pub fn available(name: &str, story: impl Fn(usize) -> Verdict) -> usize {
    let verdicts: Vec<_> = (0..SEEDS).map(story).collect();
    verdicts.iter().for_each(|verdict| println!("{name}: {verdict}"));
    verdicts.iter().filter(|it| it.is_available()).count()
}
