//! One run: a network of a random shape, in virtual time, with the checks that hold in all of them.

mod script;

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use larkspur_grid::{Axis, Context, Side};
use larkspur_protocol::*;
use larkspur_store::{FakeFolder, Store};
use larkspur_wire::Timing;
use larkspur_wire::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::blobs::{Blob, QuickKeys};

/// The validators below this number run real nodes. The next machine is a builder, and then a reader.
const NODES: usize = 2;
const BUILDER: usize = NODES;
const READER: usize = NODES + 1;
/// An address whose mail nobody reads.
pub const UNPROVEN: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), 53);
const STRANGER: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 2)), 53);

pub fn address(who: usize) -> SocketAddr {
    ([10, 0, 0, 1], 1000 + who as u16).into()
}

fn keys(who: usize) -> QuickKeys {
    QuickKeys(*blake3::hash(&who.to_le_bytes()).as_bytes())
}

fn identity(who: usize) -> Identity {
    Identity { validator: Validator(who as u32), key: keys(who).public() }
}

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// How the scripted validators behave in one slot. The numbers are shares.
#[derive(Clone, Copy)]
pub struct Mood {
    pub not_vouching: f64,
    pub not_serving: f64,
    pub has_dead_band: bool,
    pub repairs: bool,
    /// How often a rival blob takes the place of the first.
    confusion: f64,
}

#[allow(clippy::large_enum_variant, reason = "nearly every step is of the large kind")]
enum Step {
    Give(usize, Input),
    Announce(u64),
    Publish(u64),
    Noise,
    Mishap,
}

#[derive(Default)]
struct Host {
    machine: Option<Box<dyn Machine>>,
    folder: FakeFolder,
    store: Option<Store>,
    disk_delay: Duration,
    disk_free_at: Time,
    lag: Duration,
    /// Tells a restarted machine's inputs from the last one's.
    life: u64,
    decided: BTreeSet<u64>,
    latest: u64,
    reader_cookie: Cookie,
}

pub struct World {
    pub rng: ChaCha8Rng,
    pub network: Network,
    pub latest: u64,
    pub moods: BTreeMap<u64, Mood>,
    /// The latest cookie that a machine has sent to a scripted validator.
    pub cookies: BTreeMap<(usize, usize), Cookie>,
    /// Everybody who has a key is below this number.
    size: usize,
    pub slots: BTreeMap<u64, Arc<SlotInfo>>,
    blobs: BTreeMap<u64, Vec<Rc<Blob>>>,
    book: Arc<AddressBook>,
    hosts: Vec<Host>,
    reader: Option<(Reader, u64)>,
    now: Time,
    steps: BTreeMap<(Time, u64), (Option<u64>, Step)>,
    serial: u64,
    /// The share of the scripted validators' messages that are bent.
    bending: f64,
    unproven_credit: usize,
    seen: BTreeMap<String, u64>,
}

/// From this seed on, the chain has the latest version and tall grids.
pub const TALL_SEEDS: u64 = 1 << 32;

impl World {
    pub fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let size = [5, 8, 24, 64, 150, 150, 400, 400][rng.random_range(0..8)];
        let network = Network {
            blob_bytes: (seed >= TALL_SEEDS).then_some(600_000),
            timing: Timing::DEFAULT,
            chain: [1; 32],
            side: Side::new([16, 16, 16, 32, 32, 64][rng.random_range(0..6)]).unwrap(),
            band_custodians: (size as u32 / [1, 2, 5, 5, 9, 17][rng.random_range(0..6)]).max(1),
            committee: [1, size / 2, size * 3 / 4, size, size][rng.random_range(0..5)] as u32,
            samples: [1, 12, 75][rng.random_range(0..3)],
            colluders_max: Share::from_thousandths([0, 0, 340, 600][rng.random_range(0..4)])
                .unwrap(),
            member_down_mbit: Network::MEMBER_DOWN_MBIT,
        };
        let contact = |who| Contact { validator: Validator(who as u32), address: address(who) };
        let mut world = Self {
            bending: [0.0, 0.01, 0.2][rng.random_range(0..3)],
            rng,
            network,
            latest: 0,
            moods: BTreeMap::new(),
            cookies: BTreeMap::new(),
            size,
            slots: BTreeMap::new(),
            blobs: BTreeMap::new(),
            book: Arc::new(AddressBook::new((0..size).map(contact).collect())),
            hosts: (0..READER).map(|_| Host::default()).collect(),
            reader: None,
            now: Time(1_800_000_000_000_000),
            steps: BTreeMap::new(),
            serial: 0,
            unproven_credit: 0,
            seen: BTreeMap::new(),
        };
        world.plan_chain();
        (0..READER).for_each(|who| world.start(who));
        world
    }

    fn start(&mut self, who: usize) {
        let (known, secret) = (self.pick(&[1.0, 1.0, 1.0, 1.0, 0.8, 0.0]), self.rng.random());
        let link = self.pick(&[(25, 50), (25, 50), (25, 50), (1, 2), (500, 1000)]);
        let setup = Setup {
            network: self.network,
            keys: Arc::new(keys(who)),
            me: identity(who),
            addresses: address(who).into(),
            view: View::new(self.book.clone(), |_| self.rng.random_bool(known)),
            link: LinkRates::new(link.0 * 1_000_000, link.1 * 1_000_000),
            secret,
        };
        let settings = NodeSettings {
            retention: Some(self.pick(&[RETENTION, RETENTION, SLOT])),
            confirm: self.pick(&[Confirm::AsNeeded, Confirm::AsNeeded, Confirm::Always]),
            holdable_bytes: self.pick(&[Some(0), Some(0), None]),
            ..NodeSettings::default()
        };
        let host = &mut self.hosts[who];
        (host.store, host.life) = (None, host.life + 1);
        host.folder.set_fault(None);
        host.folder.lose_power(host.life);
        host.store = Some(Store::open(Arc::new(host.folder.clone())).unwrap());
        host.decided.clear();
        host.machine = Some(match who {
            BUILDER => Box::new(Endpoint::new(setup, Builder::new())),
            _ => Box::new(Endpoint::new(setup, Node::new(settings))),
        });
        let first = self.slots.values().next().unwrap().validators.clone();
        self.feed(who, Input::Validators(first));
        let out = self.moods.keys().map(|slot| self.slots[slot].clone()).collect();
        self.feed(who, Input::Joined(out));
    }

    pub fn run(mut self) -> BTreeMap<String, u64> {
        let end = self.slots.values().next_back().unwrap().start + 3 * SLOT;
        while self.now < end {
            let timers = (0..=READER).filter_map(|who| Some((self.wake_at(who)?, who)));
            let timer = timers.min().unwrap_or((end, READER));
            match self.steps.first_entry().filter(|it| it.key().0 <= timer.0) {
                Some(first) => {
                    let ((at, _), (life, step)) = first.remove_entry();
                    self.now = self.now.max(at);
                    self.take(life, step);
                }
                None => {
                    self.now = self.now.max(timer.0);
                    self.drain(timer.1);
                }
            }
        }
        self.seen
    }

    fn at(&mut self, time: Time, step: Step) {
        self.serial += 1;
        self.steps.insert((time, self.serial), (None, step));
    }

    /// Gives `who` an input later, unless it has restarted by then.
    fn reply_at(&mut self, time: Time, who: usize, input: Input) {
        self.serial += 1;
        self.steps
            .insert((time, self.serial), (Some(self.hosts[who].life), Step::Give(who, input)));
    }

    fn note(&mut self, what: &str) {
        match self.seen.get_mut(what) {
            Some(count) => *count += 1,
            None => _ = self.seen.insert(what.into(), 1),
        }
    }

    fn context(&self, slot: u64) -> Context {
        let known = self.slots.range(..=slot).next_back().or(self.slots.first_key_value());
        known.unwrap().1.context(&self.network)
    }

    pub fn band(&self, who: usize, slot: u64, axis: Axis) -> Band {
        Band::assigned(&self.context(slot), &keys(who).public(), axis)
    }

    /// One of the blobs that the builder of `slot` has signed, and mostly its first.
    pub fn blob(&mut self, slot: u64) -> Option<Rc<Blob>> {
        let (blobs, mood) = (self.blobs.get(&slot)?, self.moods.get(&slot)?);
        Some(blobs[usize::from(self.rng.random_bool(mood.confusion))].clone())
    }

    /// Has a scripted validator say `message`, under a true MAC, and perhaps a bent copy too.
    fn say(&mut self, (from, to): (usize, usize), after: Duration, message: Message) {
        let bent = self.rng.random_bool(self.bending).then(|| self.bend(&message)).flatten();
        for message in bent.into_iter().chain([message]) {
            let bytes = match (to, &message) {
                (READER, Message::Cells(_) | Message::Page(_) | Message::Decline { .. }) => {
                    Datagram::Open(message.clone()).encode()
                }
                (READER, _) => Datagram::Cookie(Cookie([7; 8])).encode(),
                _ => {
                    let secret = keys(from).shared(&keys(to).public()).unwrap();
                    let [sender, recipient] = [from, to].map(|it| Validator(it as u32));
                    let channel = Channel { secret, chain: self.network.chain, sender, recipient };
                    channel.encode(self.hosts[to].latest, self.rng.random(), &message)
                }
            };
            let source =
                if self.rng.random_bool(self.bending / 10.0) { UNPROVEN } else { address(from) };
            let is_named = matches!(&message, Message::Hello(it) if it.from.contains(UNPROVEN));
            if source == UNPROVEN || is_named {
                self.unproven_credit += 3 * (bytes.len() + HEADERS_BYTES);
            }
            let waited = ms(self.pick(&[0, 0, 0, 0, 0, 0, 1, 8]));
            self.at(
                self.now + after,
                Step::Give(to, Input::Datagram { from: source, bytes, waited }),
            );
        }
    }

    fn machine(&mut self, who: usize) -> Option<&mut (dyn Machine + 'static)> {
        match who {
            READER => self.reader.as_mut().map(|it| &mut it.0 as _),
            _ => self.hosts[who].machine.as_deref_mut(),
        }
    }

    fn lag(&self, who: usize) -> Duration {
        self.hosts.get(who).map_or(Duration::ZERO, |host| host.lag)
    }

    fn wake_at(&self, who: usize) -> Option<Time> {
        match who {
            READER => self.reader.as_ref()?.0.wake_at(),
            _ => Some(self.hosts[who].machine.as_ref()?.wake_at()? + self.lag(who)),
        }
    }

    fn feed(&mut self, who: usize, input: Input) {
        if let Input::Slot(info) = &input {
            self.hosts[who].latest = self.hosts[who].latest.max(info.slot);
        }
        self.note("inputs");
        let clock = self.now - self.lag(who);
        self.machine(who).into_iter().zip([input]).for_each(|(it, input)| it.handle(clock, input));
        self.drain(who);
    }

    fn drain(&mut self, who: usize) {
        let (clock, mut outputs) = (self.now - self.lag(who), 0);
        while let Some(output) = self.machine(who).and_then(|machine| machine.poll(clock)) {
            outputs += 1;
            assert!(outputs < 100_000, "{who} never stops");
            self.act(who, output);
        }
        assert!(self.wake_at(who).is_none_or(|at| at > self.now), "{who}'s timer would spin");
        if who == READER
            && let Some((mut reader, slot)) = self.reader.take_if(|it| it.0.is_finished())
        {
            let outcome = reader.take_outcome().unwrap();
            self.note(if outcome.is_ok() { "read Ok" } else { "read Err" });
            if let Ok(read) = outcome {
                let blob = self.blobs[&slot].iter().find(|it| it.id == read.header).unwrap();
                let mut windows = blob.bytes.windows(read.bytes.len().max(1));
                assert!(
                    !blob.is_codeword
                        || read.bytes.is_empty()
                        || windows.any(|it| it == read.bytes)
                );
            }
        }
    }

    fn act(&mut self, who: usize, output: Output) {
        match output {
            Output::Send { to, bytes, .. } => self.send(who, to, bytes),
            Output::Disk(request) => {
                if let DiskRequest::RecordVerdict(verdict) = &request {
                    assert!(
                        self.hosts[who].decided.insert(verdict.slot),
                        "a slot was decided twice"
                    );
                    self.note(&format!("verdict {:?}", verdict.reason));
                }
                let host = &mut self.hosts[who];
                if let Some(reply) = host.store.as_mut().unwrap().execute(request) {
                    host.disk_free_at = host.disk_free_at.max(self.now + host.disk_delay);
                    let at = host.disk_free_at;
                    self.reply_at(at, who, Input::Disk(reply));
                }
            }
            Output::Compute(job) => {
                let after = self.pick(&[0, 5, 50, 50, 2000]);
                self.reply_at(self.now + ms(after), who, Input::Computed(job.run()));
            }
            Output::Event(Event { kind: EventKind::SampleVerified(..), .. }) => {}
            Output::Event(event) => {
                let name = format!("event {:?}", event.kind);
                self.note(name.split(['(', '{']).next().unwrap().trim());
            }
            Output::Vote(_) => self.note("vote"),
            Output::SealAndSend { .. } | Output::Screen(_) => unreachable!("it has no threads"),
        }
    }

    fn send(&mut self, from: usize, to: SocketAddr, bytes: bytes::Bytes) {
        let message = match Datagram::decode(bytes.clone()).expect("it fits, and parses") {
            Datagram::FromPeer(datagram) => Some(datagram.message),
            Datagram::Open(message) | Datagram::Request(_, message) => Some(message),
            Datagram::Cookie(cookie) => {
                self.hosts[from].reader_cookie =
                    if to == STRANGER { cookie } else { self.hosts[from].reader_cookie };
                None
            }
        };
        if to == UNPROVEN {
            let left = self.unproven_credit.checked_sub(bytes.len() + HEADERS_BYTES);
            self.unproven_credit = left.expect("three times at most");
        }
        if let Some(message) = &message {
            self.note(&format!("sent {}", <&str>::from(message)));
        }
        if let Some(Message::Cells(cells)) = &message {
            let true_ones =
                |it: &Rc<Blob>| it.cells(cells.line, cells.first, cells.count, cells.is_bare());
            assert!(self.blobs[&cells.slot].iter().any(|it| true_ones(it) == message), "{cells:?}");
        }
        let who = usize::from(to.port()).wrapping_sub(1000);
        let trip = ms(self.pick(&[2, 20, 20, 20, 60, 60, 150, 150, 150, 500]));
        let is_for_reader =
            matches!(Datagram::decode(bytes.clone()), Ok(Datagram::Open(_) | Datagram::Cookie(_)));
        if who < READER || (who == READER && is_for_reader) {
            return self
                .at(self.now + trip / 2, Step::Give(who, Input::datagram(address(from), bytes)));
        }
        let Some(message) = message.filter(|_| who < self.size) else { return };
        if let Message::Hello(hello) = &message {
            self.cookies.insert((from, who), hello.cookie);
        }
        let answers = match Datagram::decode(bytes) {
            Ok(Datagram::Request(cookie, _)) if cookie != Cookie([7; 8]) => {
                vec![Message::Greet { slot: 0 }]
            }
            _ => self.answers((from, who), &message),
        };
        for (answer, place) in answers.into_iter().zip(0..) {
            if self.rng.random_bool(0.98) {
                self.say((who, from), trip + ms(1) / 4 * place, answer);
            }
        }
    }
}
