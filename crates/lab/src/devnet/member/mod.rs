//! One node's or builder's process: the ordinary runtime, with the lab around it.
//!
//! It starts by agreeing on its keys, and waits for its standard input to close, which tells it
//! that the clock is set. It reports to its supervisor in [`Notice`]s on standard output.

mod disk;
mod local_faults;
mod seat;
mod signing;
mod tracer;

use std::hint::black_box;
use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use larkspur_builder::{Gateways, OfferServer};
use larkspur_devchain::ChainClient;
use larkspur_protocol::{Input, Machine, NodeSettings};
use larkspur_runtime::{Disks, Handle, KeyAgreement, Runtime, Stopped, system_time};
use larkspur_store::{RealFolder, Store};
use larkspur_wire::{Time, Validator};
use rustix::process::{Pid, Signal, getppid, set_parent_process_death_signal};
use serde::{Deserialize, Serialize};

use self::disk::{FullSpans, VolatileFolder};
use self::local_faults::LocalFaults;
use self::seat::Seat;
use self::tracer::Tracer;
use super::clock::Clock;
use super::plan::Data;
use super::shaper::{Cities, Shaper};
use super::{DevnetError, Result, at, doing};
use crate::adversary::{self, Flooder};
use crate::participants::{Directory, Participants, key_seed, real_keys};
use crate::population::{Population, Who};
use crate::scenario::Drown;

/// The hidden subcommand under which a program that calls [`run`](super::run) must pass its one
/// argument to [`run_member`].
pub const SUBCOMMAND: &str = "devnet-member";

/// The memory that a builder's slot takes, in blobs: the blob, its grid, and the strands under way.
const BUILDER_BLOBS_OF_MEMORY: usize = 10;

/// What a member is told on its command line.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct MemberConfig {
    pub(super) who: Who,
    /// Differs each time that this member is started.
    pub(super) life: u32,
    /// The draws whose faults waited for its vote, and have struck.
    pub(super) spent: Vec<u64>,
    pub(super) supervisor: u32,
    pub(super) data: Data,
    /// Where the host's chain service listens.
    pub(super) chain: SocketAddr,
}

/// What a member tells its supervisor.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Notice {
    /// The member has agreed on a key with every peer.
    Ready(Who),
    /// An honest node's verdict is durable.
    Decided(Decision),
    /// An honest node has the whole blob of this header.
    Confirmed { slot: u64, header: [u8; 32] },
    /// A fault that waited for this node's vote has struck.
    Struck { node: u32, draw: u64, began: Duration },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Decision {
    pub(super) node: u32,
    pub(super) slot: u64,
    /// The header that it found available.
    pub(super) available: Option<[u8; 32]>,
    /// When the verdict became durable, in lab time.
    pub(super) at: Duration,
    /// The longest that a datagram waited for the process since the slot was announced.
    pub(super) lag_max: Duration,
}

impl Notice {
    /// Writes this notice to standard output. All members share one pipe, which never tears a write
    /// as short as this.
    fn send(&self) {
        let line = serde_json::to_string(self).expect("a notice has no maps") + "\n";
        _ = io::stdout().write_all(line.as_bytes());
    }
}

/// Runs one process of a devnet until its supervisor ends it.
pub fn run_member(config: &str) -> Result<()> {
    let config: MemberConfig = serde_json::from_str(config).map_err(doing("reading the config"))?;
    die_with(config.supervisor)?;
    let (who, data) = (config.who, &config.data);
    let plan = data.plan()?;
    let population = plan.population()?;
    let directory = data.directory()?;
    let seed = key_seed(&population, who, real_keys);
    let keys = real_keys(&seed);
    let agreement = KeyAgreement::start(keys.clone()).map_err(doing("starting a thread"))?;
    meet_everybody(&agreement, directory.clone(), who);
    io::stdin().read_to_end(&mut Vec::new()).map_err(doing("waiting for the start"))?;
    let clock = data.clock()?;
    let participants = Participants::new(
        population.clone(),
        directory,
        clock.genesis(population.timing()),
        real_keys,
    );
    let participants = Arc::new(participants.with_keys(who, keys));
    clock.sleep_until(Duration::ZERO);

    let cities = Cities::new(&participants);
    let mut shaper = Shaper::new(&participants, who, plan.shaping, &cities, clock)
        .map_err(doing(format_args!("opening the socket of {who}")))?;
    let full = FullSpans::new(clock);
    let (runtime, log_id) = runtime(&population, who, data, full.clone())?;
    let local_faults = LocalFaults::new(population.clone(), &config, clock, shaper.tap(), full);
    let tracer = Tracer::new(&config, plan.out, &participants, clock, shaper.tap(), local_faults)?;
    let settings = NodeSettings { confirm: plan.confirm, ..NodeSettings::default() };
    let mut machine = adversary::machine(&participants, who, config.life, &settings);
    let group = who.node().and_then(|node| population.group(node));
    if !(plan.local_flood && group.is_some_and(|it| it.drown == Drown::Builder)) {
        machine = Flooder::around(machine, &participants, who);
    }

    let handle = runtime.handle();
    if let Who::Builder(builder) = who {
        let (participants, handle) = (participants.clone(), handle.clone());
        let address = participants.contact(who).expect("a builder has a contact").address;
        let offers = OfferServer::start(
            address,
            (population.network(), None),
            &seed,
            Gateways::Any,
            small_blob_bytes(&population),
        )
        .map_err(doing(address))?;
        let heeding = offers.clone();
        let following = ChainClient(config.chain).follow_decisions(move |decision| {
            heeding.heed(&decision);
            Ok(())
        });
        following.map_err(doing("starting a thread"))?;
        thread::spawn(move || supply_blobs(&participants, builder, clock, &offers, &handle));
    }
    let sign = |node| signing::start(&config, &participants, (node, &seed), handle.clone());
    let signing = plan.term_slots.and(who.node()).map(sign).transpose()?;
    let node = who.node().map(Validator).zip(log_id);
    let following = ChainClient(config.chain)
        .follow(node, move |input| pass_on(input, &population, who, clock, &handle));
    following.map_err(doing("starting a thread"))?;
    // On one machine, its other work would pay for that share.
    let is_on_hosts = participants.contact(who).is_some_and(|me| !me.address.ip().is_loopback());
    let seat = who.node().filter(|_| is_on_hosts).map(|node| Seat::new(Validator(node)));
    runtime
        .run(&mut *machine, &mut shaper, &mut ((tracer, agreement), (signing, seat)))
        .map_err(doing("using the network"))
}

/// Passes on what the chain says, and an announcement only once the lagging client of `who` would.
fn pass_on(
    input: Input,
    population: &Population,
    who: Who,
    clock: Clock,
    handle: &Handle<dyn Machine>,
) -> Result<(), Stopped> {
    if let Input::Slot(info) = &input
        && who == Who::Builder(population.builder_of(info.slot))
    {
        handle.input(Input::Claim(info.clone()))?;
    }
    let announcement = match &input {
        Input::Slot(info) if population.scenario().chain.lag_ms > 0 => {
            population.announcement(who, info.slot)
        }
        _ => None,
    };
    let Some(announcement) = announcement else { return handle.input(input) };
    let handle = handle.clone();
    thread::spawn(move || {
        clock.sleep_until(announcement.at);
        handle.input(input)
    });
    Ok(())
}

/// Has the kernel kill this process when the supervisor dies, which may have happened already.
pub fn die_with(supervisor: u32) -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL)).map_err(doing("tying two processes"))?;
    let is_alive = getppid() == Pid::from_raw(supervisor as i32);
    if is_alive { Ok(()) } else { Err(DevnetError::Interrupted) }
}

/// Agrees on a secret with every peer, as a node that had been up for a while would have, and then
/// reports that `who` is ready.
fn meet_everybody(agreement: &KeyAgreement, directory: Directory, who: Who) {
    agreement.queue(move |keys| {
        directory.0.iter().rev().for_each(|(key, _)| _ = keys.shared(key));
        Notice::Ready(who).send();
    });
}

/// The runtime of `who`, with the ID of its verdict log if it is a node.
fn runtime(
    population: &Population,
    who: Who,
    data: &Data,
    full: FullSpans,
) -> Result<(Runtime<dyn Machine>, Option<u64>)> {
    let Who::Node(node) = who else {
        return Ok((Runtime::new().map_err(doing("starting a runtime"))?, None));
    };
    let path = data.disk(node);
    let real = RealFolder::open(&path).map_err(at(&path))?;
    let folder = VolatileFolder::new(real, full, population.is_honest(node));
    let store = Store::open(Arc::new(folder)).map_err(io::Error::other).map_err(at(&path))?;
    let skew_us = population.clock_offset_us(who);
    let skewed = move |now: Time| Time(now.0.saturating_add_signed(skew_us));
    let log = store.verdicts.end(system_time().0);
    let (log_id, sealer) = (log.id, store.verdicts.sealer());
    Runtime::with_log(Disks::new(store, move || skewed(system_time())), log)
        .map(|runtime| (runtime.with_sealer(sealer), Some(log_id)))
        .map_err(doing("starting a runtime"))
}

/// The size to which a builder keeps its blobs while they are denied. It limits only the payloads of
/// clients: a blob is never smaller than the scenario says.
fn small_blob_bytes(population: &Population) -> usize {
    let scenario = population.scenario();
    let filled = (0..scenario.blob.fill.len()).map(|slot| population.blob_len(slot as u64));
    filled.fold(scenario.holdable_bytes(), usize::max)
}

/// Gives a builder the blob of each of its slots, as that slot starts. It is the scenario's,
/// with any payloads that gateways have offered laid over its start.
fn supply_blobs(
    participants: &Participants,
    builder: u32,
    clock: Clock,
    offers: &OfferServer,
    handle: &Handle<dyn Machine>,
) {
    let population = participants.population();
    // A builder that has been up for a while has its memory. A virtual machine is slow to give it.
    black_box(vec![1_u8; BUILDER_BLOBS_OF_MEMORY * population.network().capacity()]);
    let now = clock.now();
    let slots =
        (population.slot_at(now)..).take_while(|&slot| population.scenario().has_slot(slot));
    for slot in slots
        .filter(|&slot| population.builder_of(slot) == builder && population.slot_start(slot) > now)
    {
        clock.sleep_until(population.slot_start(slot) - population.timing().notice() / 4);
        let filler = population.blob(slot);
        clock.sleep_until(population.slot_start(slot));
        let bytes = offers.next_blob(&participants.chain().slot(slot), filler).into();
        if handle.input(Input::Blob { slot, bytes }).is_err() {
            return;
        }
    }
}
