//! A builder and a few dozen whole nodes on fake disks, in virtual time, on links that only delay
//! and lose. A story can reach into any disk, and have any node's datagrams changed or dropped.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use larkspur_grid::{Axis, Context, LineId, Side};
use larkspur_protocol::EventKind::{Confirmed, Confirming, Unconfirmed};
use larkspur_protocol::*;
use larkspur_store::{CustodyStore, FakeFolder, Store};
use larkspur_wire::Timing;
use larkspur_wire::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const NODES: usize = 64;
const BUILDER: usize = NODES;
const READER: usize = NODES + 1;
const STEP: Duration = Duration::from_millis(10);
const DELAY: Duration = Duration::from_millis(30);
const LOSS: f64 = 0.02;
const LINK: LinkRates = LinkRates::new(25_000_000, 50_000_000);

static KEYS: LazyLock<Vec<Arc<SecretKey>>> = LazyLock::new(|| {
    (0..=READER).map(|who| Arc::new(SecretKey::from_seed(&[who as u8; 32]))).collect()
});

/// What becomes of a datagram, given who sends it and who it is for.
pub type Tamper = Box<dyn Fn(usize, usize, Bytes) -> Option<Bytes>>;

pub struct Host {
    machine: Endpoint<Node>,
    pub folder: FakeFolder,
    pub store: Store,
    pub votes: Vec<Vote>,
    /// Its events of confirmation.
    pub events: Vec<Event>,
    /// The last that the node has reported.
    pub backlog: Backlog,
    /// How far its clock is ahead.
    pub clock_lead: Duration,
    /// Loses power, with this seed, at the disk's first failure, and starts again at once.
    pub crashes: Option<u64>,
    /// Whether it is switched off, until its next restart.
    pub is_down: bool,
    /// How long its disk takes to read a band or a blob. Other custody waits behind that.
    pub read_time: Duration,
    disk_queue: VecDeque<(Time, DiskRequest)>,
}

pub struct TestNet {
    pub hosts: Vec<Host>,
    pub tamper: Tamper,
    /// The length of each slot's blob. Later slots have none.
    pub lengths: Vec<usize>,
    /// Whether the chain decides each slot soon after its deadline. It accepts a blob that has any vote.
    pub decides: bool,
    /// The nodes to which no slot is announced, as if their consensus clients had stopped.
    pub without_client: Range<usize>,
    /// Its decisions so far, which a node is told again when it restarts.
    pub decisions: Vec<(u64, Option<HeaderId>)>,
    pub chain: DevChain,
    book: Arc<AddressBook>,
    builder: Endpoint<Builder>,
    reader: Option<Reader>,
    now: Time,
    in_flight: VecDeque<(Time, usize, usize, Bytes)>,
    rng: ChaCha8Rng,
}

pub fn open(folder: &FakeFolder) -> Store {
    Store::open(Arc::new(folder.clone())).unwrap()
}

/// Bytes that differ from slot to slot, and that do not repeat.
pub fn blob(slot: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(&slot.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

fn address(who: usize) -> SocketAddr {
    ([127, 0, 0, 1], who as u16).into()
}

pub fn identity(who: usize) -> Identity {
    Identity { validator: Validator(who as u32), key: KEYS[who].public() }
}

pub fn contact(who: usize) -> Contact {
    Contact { validator: Validator(who as u32), address: address(who) }
}

fn endpoint<R: Role>(
    chain: &DevChain,
    book: &Arc<AddressBook>,
    (now, clock_lead): (Time, Duration),
    who: usize,
    role: R,
) -> Endpoint<R> {
    let secret = *blake3::hash(format!("{who} {now:?}").as_bytes()).as_bytes();
    let (keys, me) = (KEYS[who].clone(), identity(who));
    let view = View::new(book.clone(), |_| true);
    let setup = Setup {
        network: chain.network,
        keys,
        me,
        addresses: address(who).into(),
        view,
        link: LINK,
        secret,
    };
    let mut endpoint = Endpoint::new(setup, role);
    let announced = 0..chain.announced_by(now).map_or(0, |newest| newest + 1);
    endpoint
        .handle(now + clock_lead, Input::Joined(announced.map(|slot| chain.slot(slot)).collect()));
    endpoint
}

/// The network is too small for a roll call to prove anything. A node fetches a whole blob only if
/// a story asks it to.
fn node() -> Node {
    Node::new(NodeSettings {
        skip_roll_call: true,
        confirm: Confirm::Never,
        ..NodeSettings::default()
    })
}

impl TestNet {
    /// A network in which everybody votes, just before the first of `slots` full blobs is announced.
    pub fn new(slots: usize) -> Self {
        Self::on_chain(slots, |_| {})
    }

    /// The same, after a `change` to its chain.
    pub fn on_chain(slots: usize, change: impl FnOnce(&mut DevChain)) -> Self {
        let Identity { validator, key } = identity(BUILDER);
        let sets = vec![Arc::new(ValidatorSet::new(0, (0..NODES).map(identity)).unwrap())];
        let (nodes, side) = (NODES as u32, Side::MIN);
        let network = Network {
            blob_bytes: None,
            timing: Timing::DEFAULT,
            chain: [0; 32],
            side,
            committee: nodes,
            samples: 8,
            colluders_max: Network::COLLUDERS_MAX,
            band_custodians: NODES as u32 / 4,
            member_down_mbit: Network::MEMBER_DOWN_MBIT,
        };
        let (genesis, builders) =
            (Time(0) + 10 * SLOT, vec![SlotBuilder { validator, key, address: address(BUILDER) }]);
        let mut chain = DevChain { seed: [9; 32], network, genesis, builders, sets };
        change(&mut chain);
        let book = Arc::new(AddressBook::new((0..NODES).map(contact).collect()));
        let now = chain.genesis - chain.network.timing.notice() - STEP;
        let host = |who| {
            let (machine, folder) = (
                endpoint(&chain, &book, (now, Duration::ZERO), who, node()),
                FakeFolder::default(),
            );
            let (store, (votes, events, backlog, clock_lead, crashes)) =
                (open(&folder), <_>::default());
            let (is_down, read_time, disk_queue) = Default::default();
            Host {
                machine,
                store,
                folder,
                votes,
                events,
                backlog,
                clock_lead,
                crashes,
                is_down,
                read_time,
                disk_queue,
            }
        };
        Self {
            hosts: (0..NODES).map(host).collect(),
            tamper: Box::new(|_, _, bytes| Some(bytes)),
            lengths: vec![chain.network.side.capacity_bytes(); slots],
            decides: false,
            without_client: 0..0,
            decisions: Vec::new(),
            builder: endpoint(&chain, &book, (now, Duration::ZERO), BUILDER, Builder::new()),
            reader: None,
            in_flight: VecDeque::new(),
            rng: ChaCha8Rng::seed_from_u64(0),
            chain,
            book,
            now,
        }
    }

    /// Makes the first `count` nodes the validators from `first_slot` on.
    pub fn change_validators(&mut self, first_slot: u64, count: usize) {
        let set = ValidatorSet::new(first_slot, (0..count).map(identity));
        self.chain.sets.push(Arc::new(set.unwrap()));
    }

    /// Leaves only `nodes` in the view of each node that starts from now on.
    #[allow(dead_code, reason = "only some suites use it")]
    pub fn list_only(&mut self, nodes: Range<usize>) {
        self.book = Arc::new(AddressBook::new(nodes.map(contact).collect()));
    }

    /// Runs until so long after the start of slot 0.
    pub fn run_until(&mut self, seconds: u64) {
        while self.now < self.chain.genesis + Duration::from_secs(seconds) {
            self.step();
        }
    }

    /// Runs until a read has ended.
    pub fn read(
        &mut self,
        slot: u64,
        header: Option<HeaderId>,
        bytes: Range<usize>,
    ) -> Result<Retrieved, ReadError> {
        let (network, keys) = (self.chain.network, KEYS[READER].clone());
        let view = View::new(self.book.clone(), |_| true);
        let setup = ReaderSetup { network, keys, view, link: LINK, secret: self.rng.random() };
        let read = Read { slot: self.chain.slot(slot), header, bytes, patience: 2 * SLOT };
        self.reader = Some(Reader::new(setup, read));
        loop {
            self.step();
            if let Some(outcome) = self.reader.as_mut().and_then(Reader::take_outcome) {
                return outcome;
            }
        }
    }

    /// Cuts a node's power, and starts it again on whatever its folder now is.
    pub fn restart(&mut self, who: usize, seed: u64) {
        let host = &mut self.hosts[who];
        host.folder.lose_power(seed);
        host.store = open(&host.folder);
        host.machine = endpoint(&self.chain, &self.book, (self.now, host.clock_lead), who, node());
        (host.is_down, host.disk_queue) = Default::default();
        for (slot, accepted) in self.decisions.clone() {
            self.give(who, Input::Decided { slot, accepted });
        }
    }

    /// Restarts a node on an empty disk.
    pub fn wipe(&mut self, who: usize) {
        self.hosts[who].folder = FakeFolder::default();
        self.restart(who, 0);
    }

    /// The lines that a node keeps of `slot` along `axis`.
    pub fn duty(&self, who: usize, slot: u64, axis: Axis) -> Vec<LineId> {
        let validators = self.chain.validators(slot);
        let bands = validators.bands_of(&self.chain.network, &self.context(slot), identity(who));
        bands[axis as usize].lines().collect()
    }

    pub fn band(&self, who: usize, slot: u64, axis: Axis) -> Band {
        Band::assigned(&self.context(slot), &KEYS[who].public(), axis)
    }

    /// Whether a power cut now would leave a node all its lines of `slot`, under a true signature.
    pub fn holds(&self, who: usize, slot: u64) -> bool {
        let (folder, context) = (self.hosts[who].folder.snapshot(0), self.context(slot));
        [Axis::Row, Axis::Column].into_iter().all(|axis| {
            CustodyStore::load(&folder, context, axis).is_ok_and(|custody| {
                custody.header.is_valid(&*KEYS[who], &context, &KEYS[BUILDER].public())
                    && custody.lines.iter().map(|it| it.id()).eq(self.duty(who, slot, axis))
            })
        })
    }

    pub fn context(&self, slot: u64) -> Context {
        self.chain.slot(slot).context(&self.chain.network)
    }

    fn step(&mut self) {
        self.now = self.now + STEP;
        if let Some(slot) = self.chain.announced_by(self.now) {
            self.follow_chain(slot);
        }
        while let Some((_, from, to, bytes)) = self.in_flight.pop_front_if(|it| it.0 <= self.now) {
            self.give(to, Input::datagram(address(from), bytes));
        }
        for who in 0..NODES {
            while let Some((_, request)) =
                self.hosts[who].disk_queue.pop_front_if(|it| it.0 <= self.now)
            {
                self.use_disk(who, request);
            }
        }
        (0..=READER).for_each(|who| self.drain(who));
    }

    fn follow_chain(&mut self, slot: u64) {
        let start = self.chain.start_of(slot);
        let timing = self.chain.network.timing;
        for slot in slot.saturating_sub(1)..=slot {
            if self.decides && self.now == self.chain.start_of(slot) + timing.deadline() + 50 * STEP
            {
                let votes = self.hosts.iter().filter_map(|host| host.votes.last());
                let accepted =
                    votes.filter(|vote| vote.slot == slot).find_map(|vote| vote.available);
                self.decisions.push((slot, accepted));
                (0..NODES).for_each(|who| self.give(who, Input::Decided { slot, accepted }));
            }
        }
        if self.now + timing.notice() == start {
            let info = self.chain.slot(slot);
            let told = (0..self.without_client.start).chain(self.without_client.end..=BUILDER);
            told.for_each(|who| self.give(who, Input::Slot(info.clone())));
        }
        if let Some(&length) = self.lengths.get(slot as usize).filter(|_| self.now == start) {
            self.give(BUILDER, Input::Blob { slot, bytes: blob(slot, length).into() });
        }
    }

    fn machine(&mut self, who: usize) -> Option<&mut dyn Machine> {
        match who {
            BUILDER => Some(&mut self.builder),
            READER => self.reader.as_mut().map(|reader| reader as _),
            _ if self.hosts[who].is_down => None,
            _ => Some(&mut self.hosts[who].machine),
        }
    }

    pub fn clock(&self, who: usize) -> Time {
        self.now + self.hosts.get(who).map_or(Duration::ZERO, |host| host.clock_lead)
    }

    pub fn give(&mut self, who: usize, input: Input) {
        let now = self.clock(who);
        self.machine(who).into_iter().zip([input]).for_each(|(it, input)| it.handle(now, input));
    }

    fn drain(&mut self, who: usize) {
        let now = self.clock(who);
        while let Some(output) = self.machine(who).and_then(|machine| machine.poll(now)) {
            match output {
                Output::Send { to, bytes, .. } => self.send(who, to.port().into(), bytes),
                Output::Disk(request) => self.ask_disk(who, request),
                Output::Compute(job) => self.give(who, Input::Computed(job.run())),
                Output::Vote(vote) => self.hosts[who].votes.push(*vote),
                Output::Event(Event { kind: EventKind::Backlog(backlog), .. }) => {
                    self.hosts[who].backlog = backlog;
                }
                Output::Event(
                    event @ Event { kind: Confirming | Confirmed(_) | Unconfirmed, .. },
                ) => {
                    self.hosts[who].events.push(event);
                }
                Output::Event(_) => {}
                Output::SealAndSend { .. } | Output::Screen(_) => unreachable!("it has no threads"),
            }
        }
    }

    fn send(&mut self, from: usize, to: usize, bytes: Bytes) {
        let bytes = (self.tamper)(from, to, bytes).filter(|_| !self.rng.random_bool(LOSS));
        self.in_flight.extend(bytes.map(|bytes| (self.now + DELAY, from, to, bytes)));
    }

    fn ask_disk(&mut self, who: usize, request: DiskRequest) {
        use DiskRequest::{CompareFile, LoadBlob, LoadCustody, LoadHeldBand, ScrubCustody};
        let Host { read_time, disk_queue, .. } = &mut self.hosts[who];
        let is_read = matches!(
            request,
            CompareFile { .. }
                | LoadCustody(..)
                | ScrubCustody(..)
                | LoadBlob(_)
                | LoadHeldBand(..)
        );
        let done_at =
            disk_queue.back().map_or(self.now, |last| last.0) + *read_time * is_read.into();
        match request.is_for_verdicts() || done_at == self.now {
            true => self.use_disk(who, request),
            false => disk_queue.push_back((done_at, request)),
        }
    }

    fn use_disk(&mut self, who: usize, request: DiskRequest) {
        let host = &mut self.hosts[who];
        let reply = host.store.execute(request);
        match host.crashes.take_if(|_| host.store.health.trouble().is_some()) {
            Some(seed) => self.restart(who, seed),
            None => reply.into_iter().for_each(|reply| self.give(who, Input::Disk(reply))),
        }
    }
}
