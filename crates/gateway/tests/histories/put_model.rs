//! Seeded histories of puts, held against a plain model: none is lost, each is published once, in order
//! and for one charge, and no status is false.
//!
//! Two gateways share an archive. They die in any write, which may land much later. They stop for
//! hours, and come back on copies of their folders or on empty ones. Clients repeat their own and each
//! other's payloads, durably or not, and hang up.
//! `SEEDS=7..8 cargo test -p larkspur-gateway put_model` runs one history.

mod disk;
mod faults;
mod model;
mod world;

use std::panic::catch_unwind;
use std::sync::Arc;
use std::time::Duration;

use larkspur_http::Party;
use larkspur_objects::store::Store;
use larkspur_rollup::bundle::{ENTRY_BYTES, Payload};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use self::disk::{DataDir, FatalStore, LateWrites};
use self::faults::Backup;
use self::model::{GATEWAY_OF, Known, Model, PRICE, is_damaged};
use self::world::{SLOTS, World};
use super::disk::Disk;
use crate::notebook::Notebook;
use crate::{Client, Gateway, PutStatus, Quota};

const STEPS_PER_SLOT: u32 = 6;
const BUSY_SLOTS: u32 = 30;
/// A quota that covers all, and refills too slowly to matter.
const QUOTA: (u64, Duration) = (1000 * PRICE, Duration::from_hours(1_000_000));

/// The faults of a history. Each kind has those before it too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Faults {
    /// Gateways die at their writes to `data_dir`, which is restored now and then.
    OfDataDir,
    /// The chain has any notice, and gateways die at their writes to the archive too.
    OfWrites,
    /// `data_dir` is restored more often, and wiped too.
    Wipes,
    /// Slots of 2 to 60 s, full blobs, late writes, stops of hours, and every kind of restore of either folder.
    All,
}

/// A part of the design that is taken away, to show that the histories notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Weakness {
    LogIsNotInTheArchive,
    LogIsNotOnDisk,
    SpoolsAreNotInTheArchive,
    OffersNameNoPredecessor,
    OffersOutliveTheirWindow,
}

struct Life {
    gateway: Arc<Gateway>,
    tasks: JoinSet<()>,
}

struct Host {
    data_dir: Arc<DataDir>,
    backup: Backup<Vec<u8>>,
    /// The step at which `data_dir` last went back.
    went_back: Option<u32>,
    life: Option<Life>,
}

struct Run {
    rng: StdRng,
    faults: Faults,
    world: Arc<World>,
    store: Arc<Disk>,
    backup: Backup<bytes::Bytes>,
    /// The step at which the archive last went back.
    went_back: Option<u32>,
    late_writes: LateWrites,
    hosts: [Host; 2],
    model: Arc<Mutex<Model>>,
    step: u32,
    /// The first payload that may be put again. A repeat after a long stop would be a new put.
    first_repeated: usize,
}

fn client(key: usize) -> Client {
    let quota = Some(Arc::new(Quota::new(QUOTA.0, QUOTA.1)));
    Client { party: Party::Key([key as u8; 32]), name: String::new(), quota }
}

impl Run {
    async fn stop(&mut self, who: usize) {
        if let Some(mut life) = self.hosts[who].life.take() {
            life.tasks.abort_all();
            while let Some(ended) = life.tasks.join_next().await {
                assert!(!ended.is_err_and(|error| error.is_panic()), "a task has panicked");
            }
        }
    }

    async fn restart(&mut self, who: usize) {
        self.stop(who).await;
        println!("step {}: gateway {who} starts", self.step);
        let host = &mut self.hosts[who];
        host.data_dir.revive();
        let notebook = Notebook::new(host.data_dir.clone());
        let store: Arc<dyn Store> = match self.faults >= Faults::OfWrites {
            true => Arc::new(FatalStore(
                self.store.clone(),
                host.data_dir.clone(),
                self.late_writes.clone(),
            )),
            false => self.store.clone(),
        };
        let (gateway, tasks) = self.world.start(who as u8, store, notebook);
        host.life = Some(Life { gateway, tasks });
    }

    /// Has some client put a new payload, or one of the latest.
    fn put(&mut self) {
        let (rng, shared, known) =
            (&mut self.rng, self.model.clone(), &mut self.model.lock().known);
        let mut number =
            known.len().saturating_sub(rng.random_range(1..10)).max(self.first_repeated);
        if known.len() == self.first_repeated || rng.random_bool(0.65) {
            let longest =
                self.hosts[0].life.as_ref().unwrap().gateway.payload_bytes_max() - ENTRY_BYTES;
            let length = match self.faults == Faults::All && rng.random_bool(0.1) {
                true => rng.random_range(longest / 2..longest * 3 / 2).min(longest),
                false => rng.random_range(16..8000),
            };
            let bytes = (0..length).map(|_| rng.random::<u8>()).collect();
            let namespace =
                "rollup".parse().ok().filter(|_| self.faults < Faults::All || rng.random_bool(0.7));
            number = known.len();
            known.push(Known::new(Payload { namespace, ..Payload::new(bytes) }));
        }
        let (key, known) = (rng.random_range(0..GATEWAY_OF.len()), &mut known[number]);
        *known.tries.entry(key).or_default() += 1;
        let payload = known.payload.clone();
        let life = self.hosts[GATEWAY_OF[key]].life.as_mut().unwrap();
        let (gateway, world) = (life.gateway.clone(), self.world.clone());
        let client = Client { name: format!("as of step {}", self.step), ..client(key) };
        let patience = self.world.network.timing.slot().mul_f64(rng.random_range(0.0..3.0));
        let is_durable = rng.random_bool(0.75);
        println!("step {}: client {key} puts {number}, durably: {is_durable}", self.step);
        life.tasks.spawn(async move {
            if !is_durable {
                _ = timeout(patience, gateway.put(&client, &payload)).await;
            } else if let Ok(status) = gateway.put_durably(&client, payload).await {
                let mut model = shared.lock();
                model.known[number].acknowledged.insert(GATEWAY_OF[key]);
                model.hear(number, &status, &world);
                let is_first = model.known[number].tries[&key] == 1;
                let is_queued = matches!(status, PutStatus::Queued { .. });
                model.lines[key].extend((is_first && is_queued).then_some(number));
            }
        });
    }

    /// Asks each gateway that has had a payload for its status. An operator retries a put that is
    /// unknown, and abandons one whose bytes are lost.
    fn ask(&mut self, number: usize) {
        let known = &self.model.lock().known[number];
        for (who, host) in self.hosts.iter_mut().enumerate() {
            let keys =
                Vec::from_iter(known.tries.keys().copied().filter(|key| GATEWAY_OF[*key] == who));
            let Some(life) = host.life.as_mut().filter(|_| !keys.is_empty()) else { continue };
            let (model, world) = (self.model.clone(), self.world.clone());
            let (gateway, id) = (life.gateway.clone(), known.payload.id());
            let is_owed = known.acknowledged.contains(&who) && !known.is_lost;
            life.tasks.spawn(async move {
                match gateway.status(id).await {
                    Ok(None) => {
                        assert!(!is_owed, "put {number} was acknowledged, and has no status")
                    }
                    Ok(Some(status)) => {
                        model.lock().hear(number, &status, &world);
                        for client in keys.into_iter().map(client) {
                            match &status {
                                PutStatus::Unknown(_) => _ = gateway.retry(&client, id).await,
                                status if is_damaged(status) => {
                                    _ = gateway.abandon(&client, id).await
                                }
                                _ => {}
                            }
                        }
                    }
                    Err(_) => {}
                }
            });
        }
    }

    async fn take_step(&mut self) {
        let (who, slot) = (usize::from(self.rng.random_bool(0.2)), self.step / STEPS_PER_SLOT);
        if slot < BUSY_SLOTS && self.rng.random_bool(0.6) {
            self.put();
        }
        // The second time of faults comes when an outage ends.
        if slot < 12
            || (self.world.outage.is_empty() && slot < BUSY_SLOTS)
            || (58..62).contains(&slot)
        {
            self.draw_fault(who).await;
        }
        let count = self.model.lock().known.len();
        if count > 0 {
            let number = self.rng.random_range(0..count);
            self.ask(number);
        }
        if self.world.stop > 0 && slot > 62 && self.step.is_multiple_of(5 * STEPS_PER_SLOT) {
            (0..count).for_each(|number| self.ask(number));
        }
        let mut pause = std::pin::pin!(sleep(self.world.network.timing.slot() / STEPS_PER_SLOT));
        loop {
            let [first, second] = [0, 1].map(|who| self.hosts[who].data_dir.clone());
            tokio::select! {
                biased;
                () = first.has_crashed.notified() => self.restart(0).await,
                () = second.has_crashed.notified() => self.restart(1).await,
                () = &mut pause => break,
            }
        }
        self.step += 1;
    }
}

async fn run(seed: u64, faults: Faults, weakness: Option<Weakness>) -> Model {
    let mut rng = StdRng::seed_from_u64(seed);
    let (world, store) =
        (World::draw(&mut rng, faults, weakness), Disk::new(StdRng::from_rng(&mut rng), None));
    let _chain = JoinSet::from_iter([world.clone().run()]);
    let host = |_| Host {
        data_dir: DataDir::new(weakness).into(),
        backup: Backup::default(),
        went_back: None,
        life: None,
    };
    let (backup, went_back, late_writes, model) = Default::default();
    let (hosts, step, first_repeated) = ([0, 1].map(host), 0, 0);
    let mut run = Run {
        rng,
        faults,
        world,
        store,
        backup,
        went_back,
        late_writes,
        hosts,
        model,
        step,
        first_repeated,
    };
    run.restart(0).await;
    run.restart(1).await;
    while run.step < (SLOTS - 7) * STEPS_PER_SLOT {
        if run.world.stop > 0 && run.step == 20 * STEPS_PER_SLOT + seed as u32 % STEPS_PER_SLOT {
            run.stop_for_long().await;
        }
        run.take_step().await;
    }
    run.restart(0).await;
    run.restart(1).await;
    sleep(2 * run.world.network.timing.slot()).await;
    let count = run.model.lock().known.len();
    (0..count).for_each(|number| run.ask(number));
    sleep(4 * run.world.network.timing.slot()).await;
    let spent = std::array::from_fn(|key| {
        run.hosts[GATEWAY_OF[key]].life.as_ref().unwrap().gateway.spent_by(&client(key))
    });
    run.stop(0).await;
    run.stop(1).await;
    let mut model = std::mem::take(&mut *run.model.lock());
    model.judge(&run.world, spent);
    model
}

fn run_seed(seed: u64, faults: Faults, weakness: Option<Weakness>) -> Model {
    println!("seed {seed}");
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_time().start_paused(true).build().unwrap().block_on(run(seed, faults, weakness))
}

fn run_seeds(count: usize, faults: Faults) {
    let mut counts = std::collections::BTreeMap::<_, usize>::new();
    let count = if std::env::var("SEEDS").is_ok() { usize::MAX } else { count };
    for seed in super::seeds().take(count) {
        for (what, count) in run_seed(seed, faults, None).counts {
            *counts.entry(what).or_default() += count;
        }
    }
    println!("{counts:#?}");
    assert!(counts["puts whose order was checked"] > 0);
}

#[test]
fn puts_are_published_once_in_order_and_charged_once() {
    run_seeds(300, Faults::OfDataDir);
}

#[test]
fn puts_survive_any_notice_and_a_crash_at_any_archive_write() {
    run_seeds(150, Faults::OfWrites);
}

#[test]
fn puts_survive_wiped_folders() {
    run_seeds(60, Faults::Wipes);
}

#[test]
fn puts_survive_late_writes_long_stops_and_every_restore() {
    run_seeds(150, Faults::All);
}

#[test]
fn each_weakness_is_found() {
    use Weakness::*;
    for weakness in [
        LogIsNotInTheArchive,
        LogIsNotOnDisk,
        SpoolsAreNotInTheArchive,
        OffersNameNoPredecessor,
        OffersOutliveTheirWindow,
    ] {
        let fails =
            |seed: &u64| catch_unwind(|| run_seed(*seed, Faults::All, Some(weakness))).is_err();
        let seed = (0..150).find(fails).unwrap_or_else(|| panic!("{weakness:?} is missed"));
        println!("{weakness:?} is found by seed {seed}");
    }
}
