//! The node, its disk, its clock and its chain, and the faults that strike them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use larkspur_grid::Axis;
use larkspur_protocol::{
    Confirm, DiskError, DiskReply, DiskRequest, Endpoint, Input, Machine, Node, NodeSettings,
    Output,
};
use larkspur_store::{FakeFolder, Fault, Folder, Store};
use larkspur_wire::{
    Band, Channel, Cookie, Datagram, Declined, Fetch, Message, NOTICE, SLOT, Time, Validator,
};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::judge::{Judge, KINDS, Kind};
use crate::peers::{Conduct, Peers};
use crate::support::{Fixtures, Population, Who, blob};

pub const NODE: Who = 0;
/// The first so many slots have blobs. The chain rejects all later ones.
pub const BLOBS: u64 = 2;
const READER: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);
/// How long the node has once the faults have ended: a pass of its scrubber, and a repair.
const GRACE: Duration = Duration::from_secs(600);

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// What all histories share.
pub struct Cast {
    pub population: Population,
    /// For each slot, the blob that the chain accepts, and a rival that the builder signed too.
    pub blobs: Vec<[Fixtures; 2]>,
    channels: Vec<Channel>,
}

impl Cast {
    pub fn new() -> Self {
        let population = Population::new(64);
        let pair = |slot| [0, 1].map(|flavour| Fixtures::new(&population, slot, &blob(flavour)));
        let channel = |who: Who| Channel {
            secret: population.keys[who].shared(&population.keys[NODE].public()).unwrap(),
            chain: population.network.chain,
            sender: Validator(who as u32),
            recipient: Validator(NODE as u32),
        };
        let channels = (0..=population.builder).map(channel).collect();
        Self { blobs: (0..BLOBS).map(pair).collect(), channels, population }
    }

    pub fn band(&self, slot: u64, axis: Axis) -> Band {
        Band::assigned(&self.population.context(slot), &self.population.keys[NODE].public(), axis)
    }
}

/// A bug between the node and its disk, its chain or its peers, which some history must catch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Plant {
    FailedSavesCount,
    DamageIsIgnored,
    BlobsAreListedOnce,
    FailedReadsAreMissingFiles,
    DecisionsAreIgnored,
    DenialsAreIgnored,
}

/// Something that is due to happen.
enum Step {
    Give(Input),
    /// The disk carries out a request.
    Disk(DiskRequest),
    Announce(u64),
    /// The builder gives the node its columns of one of two blobs, or nothing.
    Seed(u64),
    /// The client tells the node of a slot that it left out of the join.
    CatchUp(u64),
    Tell(u64),
    Fault,
    FailRead,
    MendDisk,
    SetClock(i64),
    Read,
}

pub struct World<'a> {
    pub cast: &'a Cast,
    pub rng: ChaCha8Rng,
    pub folder: FakeFolder,
    pub peers: Peers,
    pub judge: Judge,
    /// The slots of which the reader has got a column that only a holder has.
    pub read: BTreeSet<u64>,
    plant: Option<Plant>,
    now: Time,
    lead_ms: i64,
    node: Option<Endpoint<Node>>,
    store: Store,
    disk_free_at: Time,
    listings: usize,
    steps: BTreeMap<(Time, u64), Step>,
    steps_made: u64,
    epoch: u64,
    decided_at: Vec<Time>,
    /// When the node has had the time to report what its latest news means.
    settled_at: Time,
    cookie: Cookie,
    is_traced: bool,
}

impl<'a> World<'a> {
    pub fn new(cast: &'a Cast, seed: u64, plant: Option<Plant>) -> Self {
        let (folder, now) = (FakeFolder::default(), cast.population.chain.start_of(0) - SLOT);
        Self {
            cast,
            rng: ChaCha8Rng::seed_from_u64(seed),
            store: Store::open(Arc::new(folder.clone())).unwrap(),
            folder,
            peers: Peers::new(),
            judge: Judge::default(),
            read: BTreeSet::new(),
            plant,
            now,
            lead_ms: 0,
            node: None,
            disk_free_at: now,
            listings: 0,
            steps: BTreeMap::new(),
            steps_made: 0,
            epoch: 0,
            decided_at: Vec::new(),
            settled_at: now,
            cookie: Cookie::default(),
            is_traced: std::env::var("TRACE").is_ok(),
        }
    }

    /// Plays the history, and says what went wrong first.
    pub fn run(mut self) -> Result<(), String> {
        let (chain, start) = (&self.cast.population.chain, self.now + SLOT);
        let span = *[30_000, 60_000, 120_000, 400_000].choose(&mut self.rng).unwrap();
        for slot in 0..BLOBS {
            let after = ms(self.rng.random_range(4300..span - 12_000));
            self.decided_at.push(chain.start_of(slot) + after);
        }
        for _ in 0..self.rng.random_range(5..40) {
            let at = start + ms(self.rng.random_range(0..span));
            self.at(at, Step::Fault);
        }
        self.change_peers();
        self.start();
        self.at(start - NOTICE, Step::Announce(0));
        self.at(start, Step::Read);
        self.run_until(start + ms(span + 20_000));

        if let Some(complaint) = self.judge.complaint {
            return Err(complaint);
        }
        self.peers.honest = *[Conduct::Serving, Conduct::Lacking].choose(&mut self.rng).unwrap();
        self.trace(format_args!("the faults end, and honest peers are {:?}", self.peers.honest));
        self.read.clear();
        self.recover()?;

        self.trace(format_args!("honest peers deny the rejected slots"));
        self.peers.deny_rejected = true;
        self.recover()
    }

    /// Runs until the node has no shortfall, which may take it [`GRACE`].
    fn recover(&mut self) -> Result<(), String> {
        let end = self.now + GRACE;
        loop {
            self.run_until(self.now + SLOT);
            match self.judge.complaint.take().map_or_else(|| Ok(self.shortfall()), Err)? {
                None => return Ok(()),
                Some(shortfall) if self.now >= end => return Err(shortfall),
                Some(_) => {}
            }
        }
    }

    fn run_until(&mut self, end: Time) {
        while self.judge.complaint.is_none() {
            let lead = self.clock().0 as i64 - self.now.0 as i64;
            let timer = self.node.as_ref().and_then(Machine::wake_at);
            let timer = timer.map_or(end, |at| Time(at.0.saturating_add_signed(-lead)).min(end));
            match self.steps.first_entry().filter(|it| it.key().0 <= timer.max(self.now)) {
                Some(first) => {
                    let ((at, _), step) = first.remove_entry();
                    self.now = self.now.max(at);
                    self.take(step);
                }
                None if timer >= end => return self.now = end,
                None => self.now = self.now.max(timer),
            }
            self.drain();
        }
    }

    pub fn age(&self) -> String {
        format!("{:.3?}", self.now.since(self.cast.population.chain.start_of(0)))
    }

    pub fn clock(&self) -> Time {
        Time(self.now.0.saturating_add_signed(1000 * self.lead_ms))
    }

    fn trace(&self, what: std::fmt::Arguments) {
        if self.is_traced {
            println!("{} {:.200}", self.age(), what.to_string());
        }
    }

    fn at(&mut self, at: Time, step: Step) {
        self.steps_made += 1;
        self.steps.insert((at, self.steps_made), step);
    }

    fn within(&mut self, ms_max: u64, step: Step) {
        let at = self.now + ms(self.rng.random_range(0..=ms_max));
        self.at(at, step);
    }

    /// Has `who` say something to the node.
    pub fn say(&mut self, who: Who, message: &Message) {
        let is_denial = matches!(message, Message::Decline { slot: BLOBS.., .. });
        if is_denial && self.plant == Some(Plant::DenialsAreIgnored) {
            return;
        }
        let bytes = self.cast.channels[who].encode(self.epoch, self.steps_made as u16, message);
        let datagram = Input::datagram(self.cast.population.address(who), bytes);
        self.at(self.now + ms(40), Step::Give(datagram));
    }

    fn give(&mut self, input: Input) {
        let clock = self.clock();
        self.node.as_mut().unwrap().handle(clock, input);
    }

    /// Starts the node. Its client may leave the first slots out of the join, and tells it of the
    /// decisions in its own time.
    fn start(&mut self) {
        let population = &self.cast.population;
        let mut setup = population.setup(NODE, |_| true);
        setup.secret = self.rng.random();
        let settings =
            NodeSettings { skip_roll_call: true, confirm: Confirm::Never, ..Default::default() };
        self.node = Some(Endpoint::new(setup, Node::new(settings)));
        let announced = population.chain.announced_by(self.now).map_or(0, |_| self.epoch + 1);
        let first = if announced > BLOBS && self.rng.random_bool(0.2) { BLOBS } else { 0 };
        self.give(Input::Validators(population.chain.sets[0].clone()));
        self.give(Input::Joined((first..announced).map(|it| population.chain.slot(it)).collect()));
        (0..first).for_each(|slot| self.within(5000, Step::CatchUp(slot)));
        (BLOBS..announced).for_each(|slot| self.give(Input::Decided { slot, accepted: None }));
        for slot in 0..BLOBS {
            let lag = *[0, 1000, 15_000].choose(&mut self.rng).unwrap();
            self.at(self.decided_at[slot as usize].max(self.now + ms(lag)), Step::Tell(slot));
        }
    }

    fn take(&mut self, step: Step) {
        let (cast, chain) = (self.cast, &self.cast.population.chain);
        match step {
            Step::Give(input) => self.give(input),
            Step::Disk(request) => self.use_disk(request),
            Step::Announce(slot) => {
                self.epoch = slot;
                self.give(Input::Slot(chain.slot(slot)));
                self.at(self.now + SLOT, Step::Announce(slot + 1));
                match slot < BLOBS {
                    true => self.at(chain.start_of(slot) + ms(300), Step::Seed(slot)),
                    false => self.at(chain.start_of(slot) + ms(4300), Step::Tell(slot)),
                }
            }
            Step::Seed(slot) => {
                if let Some(blob) = cast.blobs[slot as usize].get(self.rng.random_range(0..3)) {
                    let all = blob.manifest().chain(blob.columns(cast.band(slot, Axis::Column)));
                    all.for_each(|message| self.say(cast.population.builder, &message));
                }
            }
            Step::CatchUp(slot) => self.give(Input::Slot(chain.slot(slot))),
            Step::Tell(slot) if slot >= BLOBS => self.give(Input::Decided { slot, accepted: None }),
            Step::Tell(slot) => {
                self.trace(format_args!("the decision on slot {slot}"));
                // A decision repeats its slot's announcement.
                self.take(Step::CatchUp(slot));
                self.judge.told.insert(slot);
                if self.plant != Some(Plant::DecisionsAreIgnored) {
                    let accepted = Some(cast.blobs[slot as usize][0].id);
                    self.give(Input::Decided { slot, accepted });
                }
                self.settled_at = self.settled_at.max(self.now + ms(100));
            }
            Step::Fault => self.strike(),
            Step::FailRead => self.folder.fail_next_read(),
            Step::MendDisk => self.folder.set_fault(None),
            Step::SetClock(lead_ms) => {
                self.trace(format_args!("the clock leads by {lead_ms} ms"));
                self.lead_ms = lead_ms;
                self.give(Input::ClockStepped);
                self.settled_at = self.now + SLOT + ms(100);
            }
            Step::Read => {
                if self.now >= self.settled_at {
                    self.judge_readiness();
                }
                let slot = self.rng.random_range(0..BLOBS);
                let own = cast.band(slot, Axis::Column);
                let line = Band { index: own.index ^ 1, ..own }.lines().next().unwrap();
                let pair = Fetch { slot, line, lines: 1, first: 0, count: 2, bare: false };
                for request in
                    [Message::FetchPages { slot, first: 0, count: 1 }, Message::Fetch(pair)]
                {
                    let bytes = Datagram::Request(self.cookie, request).encode();
                    self.give(Input::datagram(READER, bytes));
                }
                self.within(4000, Step::Read);
            }
        }
    }

    fn change_peers(&mut self) {
        use Conduct::*;
        self.peers.honest = *[Silent, Lacking, Serving].choose(&mut self.rng).unwrap();
        let conducts = [Silent, Lacking, ServingTheRival, ServingTheRival, Dripping];
        self.peers.colluders = *conducts.choose(&mut self.rng).unwrap();
        self.trace(format_args!("peers: {:?}, {:?}", self.peers.honest, self.peers.colluders));
    }

    fn strike(&mut self) {
        let slot = self.rng.random_range(0..BLOBS);
        match self.rng.random_range(0..16) {
            0..3 => self.change_peers(),
            3..6 => {
                self.trace(format_args!("it is asked to confirm slot {slot}"));
                self.give(Input::Confirm { slot });
            }
            6 => self.offer(slot),
            7..9 => self.break_disk(),
            9 => self.folder.fail_next_read(),
            10..12 => self.damage(slot),
            12 => {
                let leads = [-3_600_000, -20_000, -5000, 5000, 400_000, 3_600_000];
                let lead_ms = *leads.choose(&mut self.rng).unwrap();
                self.take(Step::SetClock(lead_ms));
                self.within(15_000, Step::SetClock(0));
            }
            _ => self.cut_power(),
        }
    }

    fn break_disk(&mut self) {
        self.trace(format_args!("the disk breaks"));
        match self.rng.random_range(0..8) {
            0 => self.folder.set_fault(Some(Fault::Full)),
            steps => self.folder.fail_after(steps - 1),
        }
        self.within(15_000, Step::MendDisk);
    }

    fn damage(&mut self, slot: u64) {
        let (kind, how) = (*KINDS.choose(&mut self.rng).unwrap(), self.rng.random_range(0..4));
        let name = format!("{slot:010}.{}", format!("{kind:?}").to_lowercase());
        self.trace(format_args!("{name} is damaged in way {how}"));
        if !self.folder.list().unwrap().contains(&name) {
            return;
        }
        self.judge.excuse(slot, kind);
        let place = self.rng.random::<u32>() as usize;
        self.folder.damage(&name, |bytes| match (how, place.checked_rem(bytes.len())) {
            (0 | 1, Some(place)) => bytes[place] ^= 1,
            (2, Some(place)) => bytes.truncate(place),
            _ => bytes.fill(0),
        });
    }

    fn cut_power(&mut self) {
        self.trace(format_args!("the power is cut"));
        let is_lost = |step: &Step| {
            matches!(step, Step::Give(_) | Step::Disk(_) | Step::CatchUp(_) | Step::Tell(..BLOBS))
        };
        let lost: Vec<_> = self.steps.extract_if(.., |_, step| is_lost(step)).collect();
        if let Some((_, Step::Disk(begun))) =
            lost.into_iter().find(|it| matches!(it.1, Step::Disk(_)))
        {
            self.folder.fail_after(self.rng.random_range(0..6));
            self.store.execute(begun);
        }
        self.folder.lose_power(self.rng.random());
        self.folder.set_fault(None);
        self.store = loop {
            // The first read may fail.
            if let Ok(store) = Store::open(Arc::new(self.folder.clone())) {
                break store;
            }
        };
        for (slot, kind) in (0..BLOBS).flat_map(|slot| KINDS.map(|kind| (slot, kind))) {
            self.judge_file(slot, kind);
        }
        let judge = &mut self.judge;
        (judge.told, judge.backlog, judge.confirmed, judge.pending) = Default::default();
        (self.listings, self.disk_free_at) = (0, self.now);
        match self.rng.random_range(0..4) {
            0 => self.break_disk(),
            1 => (0..3).for_each(|_| self.within(40, Step::FailRead)),
            _ => {}
        }
        self.start();
    }

    fn use_disk(&mut self, request: DiskRequest) {
        let Some(mut reply) = self.store.execute(request) else { return };
        let changed = match &reply {
            DiskReply::CustodySaved { custody, .. } => match custody.lines[0].id().axis() {
                Axis::Row => Some((custody.slot(), Kind::Rows)),
                Axis::Column => Some((custody.slot(), Kind::Columns)),
            },
            DiskReply::ColumnsHeld { slot, result: Ok(Some(_)) | Err(_) } => {
                Some((*slot, Kind::Blob))
            }
            _ => None,
        };
        changed.into_iter().for_each(|(slot, kind)| self.judge_file(slot, kind));
        self.trace(format_args!("{reply:?}"));
        match (self.plant, &mut reply) {
            (Some(Plant::FailedSavesCount), DiskReply::CustodySaved { result, .. }) => {
                *result = Ok(())
            }
            (
                Some(Plant::DamageIsIgnored),
                DiskReply::BlobLoaded { result: Err(error), .. }
                | DiskReply::HeldBandLoaded { result: Err(error), .. },
            ) => *error = DiskError::Hung,
            (Some(Plant::BlobsAreListedOnce), DiskReply::BlobsListed(listed)) => {
                self.listings += 1;
                if self.listings > 1 {
                    *listed = Err(DiskError::Hung);
                }
            }
            (
                Some(Plant::FailedReadsAreMissingFiles),
                DiskReply::CustodyLoaded { result: Err(error), .. },
            ) => *error = DiskError::Missing,
            _ => {}
        }
        // The node reports a change to its backlog a moment later.
        self.settled_at = self.settled_at.max(self.now + ms(20));
        self.give(Input::Disk(reply));
    }

    fn drain(&mut self) {
        let clock = self.clock();
        while let Some(output) = self.node.as_mut().and_then(|node| node.poll(clock)) {
            match output {
                Output::Send { to, bytes, .. } => self.send(to, Datagram::decode(bytes).unwrap()),
                Output::Disk(request) => {
                    let took = ms(*[1, 1, 5, 200].choose(&mut self.rng).unwrap());
                    self.disk_free_at = self.disk_free_at.max(self.now) + took;
                    self.at(self.disk_free_at, Step::Disk(request));
                }
                Output::Compute(job) => self.give(Input::Computed(job.run())),
                Output::Event(event) => {
                    self.trace(format_args!("{event:?}"));
                    self.judge_event(event);
                }
                _ => {}
            }
        }
        let timer = self.node.as_ref().and_then(Machine::wake_at);
        assert!(timer.is_none_or(|at| at > clock), "a timer would spin at {}", self.age());
    }

    fn send(&mut self, to: SocketAddr, datagram: Datagram) {
        match datagram {
            Datagram::Cookie(cookie) => self.cookie = cookie,
            Datagram::Open(message) => {
                self.judge_message(&message);
                match message {
                    Message::Cells(cells) => _ = self.read.insert(cells.slot),
                    Message::Decline { slot, reason: Declined::Absent } => self.judge_absent(slot),
                    _ => {}
                }
            }
            Datagram::FromPeer(authentic) => {
                self.judge_message(&authentic.message);
                self.hear(usize::from(to.port() - 1000), &authentic.message);
            }
            Datagram::Request(..) => {}
        }
    }
}
