//! Histories that the seeded ones can never generate: they last for hours, or have a fault that lasts.
//!
//! Each test runs its history twice. The first run lacks the fault, and is the control.

mod archive;
mod durable_puts;
mod false_listings;
mod hot_gets;
mod ledger;
mod long_blobs;
mod namespaces;
mod not_found;
mod notes;
mod put_backups;
mod put_charges;
mod put_lines;
mod put_log;
mod put_repeats;
mod put_restores;
mod put_upgrades;
mod puts;
mod readiness;
mod sources;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::stream::{self, BoxStream, StreamExt};
use larkspur_chain_view::progress::Progress;
use larkspur_chain_view::state::NodeState;
use larkspur_http::Party;
use larkspur_protocol::Input;
use larkspur_rollup::bundle::{Digest, Payload};
use larkspur_rollup::commitment::{Commitment, Place};
use larkspur_runtime::Observer;
use larkspur_wire::{Decision, NOTICE, RETENTION, SLOT, Time};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::chain::{Chain, NETWORK, Port};
use super::disk::{Condition, Disk, new_archive};
use super::process::tell;
use super::reporters::{self, Reporter};
use crate::notebook::{Memory, Notebook};
use crate::retrieval::archive::Archive;
use crate::retrieval::finder::GetRefusal;
use crate::retrieval::index::VOLUME_SLOTS;
use crate::retrieval::ledger::{Boot, Ledger};
use crate::retrieval::sources::{Source, Sources};
use crate::retrieval::wanted::Wanted;
use crate::{Client, Gateway, PutRefusal, Quota};
use larkspur_objects::store::{Failure, Store};

const SECOND: Duration = Duration::from_secs(1);
/// Long enough for a slot's custody to end, and for every gateway to forget its decision.
const OVER_AN_HOUR: Duration = RETENTION.saturating_add(SLOT.saturating_mul(5));
const NEVER_PUT: Digest = Digest([7; 32]);

/// A chain that accepts a blob one second into every slot, and custodians who keep it for an hour.
struct World {
    chain: Arc<Chain>,
    /// What the builder lists in every blob, besides what it is offered.
    extras: Arc<Mutex<Vec<Payload>>>,
    _task: JoinSet<()>,
}

impl World {
    async fn new() -> Self {
        let world = Self::resume(Chain::new(None), Arc::default());
        sleep(SECOND).await;
        world
    }

    /// Lets `chain` go on, with a slot that it announces now.
    fn resume(chain: Arc<Chain>, extras: Arc<Mutex<Vec<Payload>>>) -> Self {
        let (world, listed, mut _task) = (chain.clone(), extras.clone(), JoinSet::new());
        _task.spawn(async move {
            loop {
                world.announce(0);
                sleep(NOTICE).await;
                let payloads = [world.take_offers(), listed.lock().unwrap().clone()].concat();
                sleep(SECOND).await;
                world.decide(Some(payloads));
                while world.truth().custody.len() > 300 {
                    world.truth().custody.pop_first();
                }
                sleep(SLOT - NOTICE - SECOND).await;
            }
        });
        Self { chain, extras, _task }
    }

    /// Has the builder list `payload` in the next `blobs` blobs. Gives the first of their slots.
    async fn list(&self, payload: &Payload, blobs: u32) -> u64 {
        let last = self.next_decision().await.info.slot;
        self.extras.lock().unwrap().push(payload.clone());
        sleep(SLOT * blobs).await;
        self.extras.lock().unwrap().clear();
        last + 1
    }

    async fn next_decision(&self) -> Arc<Decision> {
        let next = self.chain.truth().decisions.len();
        while self.chain.truth().decisions.len() == next {
            sleep(SECOND / 100).await;
        }
        self.chain.truth().decisions[next].0.clone()
    }

    /// Starts a gateway, with a consensus client that tells it all of the last hour.
    fn start(&self, shelf: &Arc<Shelf>, setup: Setup) -> Running {
        let (chain, mut running) = (self.chain.clone(), self.start_untold(shelf, setup));
        let gateway = running.gateway.clone();
        running.tasks.spawn(async move {
            let mut state = gateway.ledger.state.clone();
            let is_out = |start: Time| start - NOTICE <= chain.now() - setup.behind;
            let slots = chain.truth().slots.clone();
            let mut announced = slots.iter().filter(|it| is_out(it.start)).count();
            let mut decided = announced.saturating_sub(300);
            state.input(chain.now(), &Input::Joined(slots[decided..announced].to_vec()));
            loop {
                let next = chain.truth().slots.get(announced).cloned();
                if let Some(info) = next.filter(|it| is_out(it.start)) {
                    state.input(chain.now(), &Input::Slot(info));
                    announced += 1;
                    if setup.tells_finality && decided > 0 {
                        let last_decided = chain.truth().decisions[decided - 1].0.info.slot;
                        state.update(|snapshot| {
                            snapshot.finality.declare(last_decided, chain.now())
                        });
                    }
                }
                let next = chain.truth().decisions.get(decided).cloned();
                let last_of_epoch = (decided + 1).next_multiple_of(setup.epoch_slots) - 1;
                let is_final = chain
                    .truth()
                    .decisions
                    .get(last_of_epoch)
                    .is_some_and(|it| it.1 <= chain.now() - setup.decisions_late);
                match next.filter(|_| is_final) {
                    Some((decision, _)) => decided += (tell(&gateway, &decision).await, 1).1,
                    None => sleep(SECOND / 4).await,
                }
            }
        });
        running
    }

    /// Starts a gateway that is told nothing.
    fn start_untold(&self, shelf: &Arc<Shelf>, setup: Setup) -> Running {
        let (chain, world) = (self.chain.clone(), self.chain.clone());
        let behind = if setup.is_clock_right { Duration::ZERO } else { setup.behind };
        let clock = Arc::new(move || world.now() - behind);
        let archive = Archive::new(shelf.clone(), chain.network);
        let ledger = Ledger::new(archive, NodeState::default(), chain.clone(), setup.volume_slots);
        let sources = std::mem::take(&mut *shelf.sources.lock().unwrap());
        let ledger = ledger
            .with_notebook(shelf.notebook.reopened())
            .with_sources(sources, setup.history_from);
        let uptime = Duration::from_micros(chain.now().0);
        let ledger = ledger.with_boot(Some(Boot::new(setup.boot, uptime)));
        let namespaces = Vec::from_iter(setup.namespaces.iter().map(|name| name.parse().unwrap()));
        let wanted = Wanted::new(setup.everything, &namespaces).auditing(setup.audits);
        let port = Arc::new(Port(chain, setup.key));
        let gateway = Gateway::new(self.chain.network, ledger, port, clock, wanted, setup.patience);
        let (gateway, mut tasks) = (Arc::new(gateway), JoinSet::new());
        tasks.spawn(gateway.keeper.clone().run());
        tasks.spawn(gateway.clone().run_puts());
        let (own, world) = (gateway.ledger.clone(), self.chain.clone());
        tasks.spawn(gateway.ledger.state.survey.clone().serve(move || {
            let (hosts, world, own) = (setup.reporters, world.clone(), own.latest_decided());
            async move {
                let Some(hosts) = hosts else {
                    let report = Reporter::default().report(&world).await?;
                    return Some(Progress { decided: own, ..report });
                };
                reporters::ask(world, hosts.into()).await
            }
        }));
        Running { gateway, tasks }
    }
}

#[derive(Clone, Copy)]
struct Setup {
    /// By what the builder tells it from other gateways.
    key: u8,
    /// The ID of its machine's boot.
    boot: &'static str,
    everything: bool,
    namespaces: &'static [&'static str],
    audits: bool,
    volume_slots: u64,
    history_from: u64,
    patience: Duration,
    decisions_late: Duration,
    /// How many slots are decided at once.
    epoch_slots: usize,
    /// Whether it is the chain that is late, and the client says so with each announcement.
    tells_finality: bool,
    /// How far the clock and the announcements are behind.
    behind: Duration,
    /// Whether it is only the announcements.
    is_clock_right: bool,
    /// The hosts that report on the chain. Without them one does that has the same decisions as this
    /// gateway, so it is then the chain that is late, if anything is.
    reporters: Option<&'static [Reporter]>,
}

const USUAL: Setup = Setup {
    key: 0,
    boot: "first",
    everything: false,
    namespaces: &[],
    audits: true,
    volume_slots: VOLUME_SLOTS,
    history_from: 0,
    patience: Duration::from_secs(64),
    decisions_late: Duration::ZERO,
    epoch_slots: 1,
    tells_finality: false,
    behind: Duration::ZERO,
    is_clock_right: false,
    reporters: None,
};

/// A gateway. To drop it is to kill it.
struct Running {
    gateway: Arc<Gateway>,
    tasks: JoinSet<()>,
}

impl Running {
    async fn put(&self, payload: &Payload) -> Place {
        self.gateway.put(&client(0), payload).await.expect("set-up: a put is confirmed")
    }

    async fn get(&self, digest: Digest) -> Result<Bytes, GetRefusal> {
        self.ask(&Commitment::Keccak(digest)).await
    }

    async fn ask(&self, name: &Commitment) -> Result<Bytes, GetRefusal> {
        self.gateway.finder.get(name).await
    }

    /// Asks twenty times, as a rollup does, and gives the first answer that is not a 503, or the last.
    async fn insist(&self, name: &Commitment) -> Result<Bytes, GetRefusal> {
        for _ in 1..20 {
            match self.ask(name).await {
                answer @ (Ok(_) | Err(GetRefusal::Unknown)) => return answer,
                Err(_) => sleep(5 * SECOND).await,
            }
        }
        self.ask(name).await
    }
}

/// A sound store whose requests take 1 to 60 ms, with some oddities.
struct Shelf {
    disk: Arc<Disk>,
    /// Objects on a bad sector. Each read of one fails, until it has been written anew.
    unreadable: Mutex<BTreeSet<String>>,
    /// Folders that have an empty object of their own name, with a slash after it. S3 lists that
    /// with the folder's objects, and `object_store` drops the slash.
    marked: Mutex<BTreeSet<String>>,
    /// How long each listing takes.
    listing_time: Mutex<Duration>,
    /// The length of the longest object that there is room for, if it is nearly full.
    room: Mutex<Option<usize>>,
    /// The `data_dir` of the gateways on this store. By default each starts with an empty one.
    notebook: Notebook,
    /// The sources of the next gateway that starts on this store.
    sources: Mutex<Sources>,
}

impl Shelf {
    fn new() -> Arc<Self> {
        Self::beside(Notebook::default())
    }

    /// A store for one gateway, whose `data_dir` outlasts its restarts.
    fn with_data_dir() -> Arc<Self> {
        Self::beside(Notebook::new(Arc::new(Memory::default())))
    }

    fn beside(notebook: Notebook) -> Arc<Self> {
        let (disk, (unreadable, marked, listing_time)) =
            (Disk::new(StdRng::seed_from_u64(0), None), Default::default());
        thread_local!(static SHELVES: Cell<u64> = const { Cell::new(0) });
        SHELVES.set(SHELVES.get() + 1);
        disk.lock().objects = new_archive(SHELVES.get());
        Arc::new(Self {
            disk,
            unreadable,
            marked,
            listing_time,
            room: Mutex::default(),
            notebook,
            sources: Mutex::default(),
        })
    }

    fn has(&self, name: &str) -> bool {
        self.disk.lock().objects.contains_key(&path(name))
    }

    fn remove(&self, name: &str) {
        self.disk.lock().objects.remove(&path(name)).expect("set-up: there is such an object");
    }

    fn remove_all(&self, folder: &str) {
        self.disk.lock().objects.retain(|name, _| !name.starts_with(&path(folder)));
    }

    fn spoil_sector(&self, name: &str) {
        assert!(self.has(name), "set-up: there is such an object");
        self.unreadable.lock().unwrap().insert(path(name));
    }
}

#[async_trait]
impl Store for Shelf {
    async fn get(&self, name: &str) -> Result<Option<Bytes>, Failure> {
        let object = self.disk.get(name).await?;
        let is_bad = self.unreadable.lock().unwrap().contains(name);
        if is_bad { Err("Input/output error".into()) } else { Ok(object) }
    }

    async fn put(&self, name: &str, content: Bytes, may_replace: bool) -> Result<bool, Failure> {
        if self.room.lock().unwrap().is_some_and(|room| content.len() > room) {
            return Err("No space left on device".into());
        }
        let is_written = self.disk.put(name, content, may_replace).await?;
        self.unreadable.lock().unwrap().retain(|it| !is_written || it != name);
        Ok(is_written)
    }

    fn list(&self, folder: &str) -> BoxStream<'static, Result<String, Failure>> {
        let marker = self.marked.lock().unwrap().get(folder).cloned();
        let names = stream::iter(marker.map(Ok)).chain(self.disk.list(folder));
        sleep(*self.listing_time.lock().unwrap()).map(|()| names).flatten_stream().boxed()
    }
}

/// Sends `first`, and then each decision that the gateway asks for, until one is refused.
async fn tell_as_asked(chain: &Chain, gateway: &Gateway, first: Arc<Decision>) {
    let mut next = Some(first);
    while let Some(decision) = next
        && tell(gateway, &decision).await
    {
        let missing = gateway.ledger.state.read(|it| it.decisions.missing().next());
        next = missing.map(|slot| chain.truth().decisions[slot as usize].0.clone());
    }
}

fn path(name: &str) -> String {
    format!("{}/{name}", hex::encode(NETWORK.chain))
}

fn client(key: u8) -> Client {
    Client { party: Party::Key([key; 32]), name: String::new(), quota: None }
}

fn batch() -> Payload {
    Payload::new("a batch".into())
}

/// Fails with "BROKEN" only if the control has passed.
#[track_caller]
fn demand(is_control: bool, holds: bool, figure: impl std::fmt::Display) {
    assert!(holds, "{}: {figure}", if is_control { "the control failed" } else { "BROKEN" });
}
