//! Seeded histories of puts, held against a plain model: once, in order, charged once, and no outcome changes.
//!
//! Two gateways share an archive. They die in any write, lose power, and come back on copies of their
//! folders or on empty ones. Clients repeat their own and each other's payloads, durably or not, and hang up.
//! `SEEDS=7..8 cargo test -p larkspur-gateway put_model` runs one history.

mod disk;
mod world;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use larkspur_http::Party;
use larkspur_objects::store::Store;
use larkspur_rollup::bundle::Payload;
use larkspur_rollup::commitment::Place;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use self::disk::{DataDir, FatalStore};
use self::world::{SLOTS, World};
use super::disk::Disk;
use crate::notebook::Notebook;
use crate::{Client, Gateway, PutStatus, Quota};

/// The gateway of each client.
const GATEWAY_OF: [usize; 4] = [0, 0, 0, 1];
const STEPS_PER_SLOT: u32 = 6;
const BUSY_SLOTS: u32 = 30;
/// What each of these short payloads is charged as.
const PRICE: u64 = 8 << 10;
/// A quota that covers all, and refills too slowly to matter.
const QUOTA: (u64, Duration) = (1000 * PRICE, Duration::from_hours(1_000_000));

/// What clients have sent and been told of one payload.
struct Known {
    payload: Payload,
    /// How often each client has put it.
    tries: BTreeMap<usize, usize>,
    last_step: u32,
    is_acknowledged: bool,
    /// Whether a put of it came after the copy from which a folder was restored. Its charge may be lost.
    is_forgotten: bool,
    has_ordinary_put: bool,
    /// Whether such a put was an ordinary one, and the copy may be from amid its slot's offers (puts-22).
    has_hidden_offer: bool,
    place: Option<Place>,
    has_failed: bool,
}

impl Known {
    /// Two gateways cannot agree on who publishes it, or when.
    fn is_at_two_gateways(&self) -> bool {
        BTreeSet::from_iter(self.tries.keys().map(|client| GATEWAY_OF[*client])).len() > 1
    }

    fn hear(&mut self, status: Option<&PutStatus>) {
        match status {
            Some(PutStatus::Published(place)) => {
                assert!(!self.has_failed || self.is_at_two_gateways(), "a failed put is published");
                assert_eq!(self.place.get_or_insert(place.clone()), place, "a commitment changed");
            }
            Some(PutStatus::Queued { .. }) if self.is_at_two_gateways() => {}
            other => {
                assert!(self.place.is_none(), "a published put is now {other:?}");
                let has_failed = matches!(other, Some(PutStatus::Failed(_)));
                assert!(has_failed || !self.has_failed, "a failed put is now {other:?}");
                self.has_failed = has_failed;
            }
        }
    }
}

#[derive(Default)]
struct Model {
    known: Vec<Known>,
    /// The payloads whose first put by each client got 202, in the order of those answers.
    lines: [Vec<usize>; GATEWAY_OF.len()],
}

struct Life {
    gateway: Arc<Gateway>,
    tasks: JoinSet<()>,
    clients: [Client; GATEWAY_OF.len()],
}

#[derive(Default)]
struct Host {
    data_dir: Arc<DataDir>,
    /// A copy of that, and the step at which it was made.
    copy: (BTreeMap<String, Vec<u8>>, u32),
    life: Option<Life>,
}

struct Run {
    rng: StdRng,
    world: Arc<World>,
    store: Arc<Disk>,
    hosts: [Host; 2],
    model: Arc<Mutex<Model>>,
    step: u32,
    /// Whether the chain has any notice, and gateways die at their writes to the archive too.
    is_wide: bool,
    /// Whether folders are restored more often, and wiped too.
    has_wipes: bool,
}

impl Run {
    async fn restart(&mut self, who: usize) {
        let host = &mut self.hosts[who];
        if let Some(mut life) = host.life.take() {
            life.tasks.abort_all();
            while let Some(ended) = life.tasks.join_next().await {
                assert!(!ended.is_err_and(|error| error.is_panic()), "a task has panicked");
            }
        }
        println!("step {}: gateway {who} starts", self.step);
        host.data_dir.revive(self.rng.random());
        let notebook = Notebook::new(host.data_dir.clone());
        let store: Arc<dyn Store> = match self.is_wide {
            true => Arc::new(FatalStore(self.store.clone(), host.data_dir.clone())),
            false => self.store.clone(),
        };
        let (gateway, tasks) = self.world.start(who as u8, store, notebook);
        let clients: [Client; _] = std::array::from_fn(|key| Client {
            party: Party::Key([key as u8; 32]),
            name: format!("as of step {}", self.step),
            quota: Some(Arc::new(Quota::new(QUOTA.0, QUOTA.1))),
        });
        for client in &clients {
            gateway.bill(client, &Payload::new("has the quota read".into())).await.unwrap();
        }
        host.life = Some(Life { gateway, tasks, clients });
    }

    async fn restore(&mut self, who: usize) {
        let host = &mut self.hosts[who];
        host.life.as_mut().unwrap().tasks.abort_all();
        println!("step {}: gateway {who} goes back to step {}", self.step, host.copy.1);
        host.data_dir.revive(true);
        host.data_dir.files.restore(host.copy.0.clone());
        let has_offers = host.copy.0.keys().any(|name| name.starts_with("offers/"));
        for known in &mut self.model.lock().known {
            let is_forgotten = known.last_step + STEPS_PER_SLOT >= host.copy.1;
            known.is_forgotten |= is_forgotten;
            known.has_hidden_offer |= is_forgotten && known.has_ordinary_put && has_offers;
        }
        self.restart(who).await;
    }

    /// Has some client put a new payload, or one of the latest.
    fn put(&mut self) {
        let (rng, shared, known) =
            (&mut self.rng, self.model.clone(), &mut self.model.lock().known);
        let mut number = known.len().saturating_sub(rng.random_range(1..10));
        if known.is_empty() || rng.random_bool(0.65) {
            let bytes = (0..rng.random_range(16..8000)).map(|_| rng.random::<u8>()).collect();
            number = known.len();
            known.push(Known {
                payload: Payload { namespace: "rollup".parse().ok(), ..Payload::new(bytes) },
                tries: BTreeMap::new(),
                last_step: 0,
                is_acknowledged: false,
                is_forgotten: false,
                has_ordinary_put: false,
                has_hidden_offer: false,
                place: None,
                has_failed: false,
            });
        }
        let (key, known) = (rng.random_range(0..GATEWAY_OF.len()), &mut known[number]);
        *known.tries.entry(key).or_default() += 1;
        known.last_step = self.step;
        let payload = known.payload.clone();
        let life = self.hosts[GATEWAY_OF[key]].life.as_mut().unwrap();
        let (gateway, client) = (life.gateway.clone(), life.clients[key].clone());
        let patience = self.world.network.timing.slot().mul_f64(rng.random_range(0.0..3.0));
        let is_durable = rng.random_bool(0.75);
        known.has_ordinary_put |= !is_durable;
        println!("step {}: client {key} puts {number}, durably: {is_durable}", self.step);
        life.tasks.spawn(async move {
            if !is_durable {
                _ = timeout(patience, gateway.put(&client, &payload)).await;
            } else if let Ok(status) = gateway.put_durably(&client, payload).await {
                let mut model = shared.lock();
                model.known[number].is_acknowledged = true;
                model.known[number].hear(Some(&status));
                let is_first = model.known[number].tries[&key] == 1;
                let is_queued = matches!(status, PutStatus::Queued { .. });
                model.lines[key].extend((is_first && is_queued).then_some(number));
            }
        });
    }

    /// Asks the gateway of the first client of a payload for its status.
    fn ask(&mut self, number: usize) {
        let (model, known) = (self.model.clone(), &self.model.lock().known[number]);
        let who = GATEWAY_OF[*known.tries.keys().next().unwrap()];
        let life = self.hosts[who].life.as_mut().unwrap();
        let (gateway, id) = (life.gateway.clone(), known.payload.id());
        let had_ended = known.place.is_some() || known.has_failed;
        let is_owed = known.is_acknowledged && !known.is_at_two_gateways();
        life.tasks.spawn(async move {
            match gateway.status(id).await {
                Ok(None) => assert!(!is_owed && !had_ended, "an acknowledged put is unknown"),
                Ok(status) => model.lock().known[number].hear(status.as_ref()),
                Err(_) => {}
            }
        });
    }

    async fn take_step(&mut self) {
        let (who, slot) = (usize::from(self.rng.random_bool(0.2)), self.step / STEPS_PER_SLOT);
        if slot < BUSY_SLOTS && self.rng.random_bool(0.6) {
            self.put();
        }
        // The second time of faults comes when the puts of an outage have failed.
        if slot < 12
            || (self.world.outage.is_empty() && slot < BUSY_SLOTS)
            || (58..62).contains(&slot)
        {
            let steps = if self.is_wide { 80 } else { 12 };
            match self.rng.random_range(0..100) {
                0..2 => self.restart(who).await,
                2..6 => self.hosts[who]
                    .data_dir
                    .crash_after(self.rng.random_range(0..steps), self.rng.random()),
                6..16 => self.hosts[who].copy = (self.hosts[who].data_dir.files.copy(), self.step),
                16 => self.restore(who).await,
                17..20 if self.has_wipes => self.restore(who).await,
                20..23 if self.has_wipes => {
                    self.hosts[who].copy = Default::default();
                    self.restore(who).await;
                }
                _ => {}
            }
        }
        let count = self.model.lock().known.len();
        if count > 0 {
            let number = self.rng.random_range(0..count);
            self.ask(number);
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

    /// Holds the end against the model, and gives the number of puts whose order it has checked.
    fn judge(&self) -> usize {
        let (model, truth) = (self.model.lock(), self.world.chain.truth());
        let copies = |known: &Known| truth.published.get(&known.payload.digest).map_or(0, |n| *n);
        for (number, known) in model.known.iter().enumerate() {
            let allowed = 1 + usize::from(known.is_at_two_gateways());
            assert!(copies(known) <= allowed, "put {number} is published twice");
            assert!(!known.has_failed || copies(known) < allowed, "put {number} has not failed");
            assert!(!known.has_failed || !self.world.outage.is_empty(), "put {number} has failed");
            let has_ended = known.place.is_some() || known.has_failed;
            assert!(has_ended || !known.is_acknowledged, "put {number} is lost");
        }
        let mut ordered = 0;
        for (key, line) in model.lines.iter().enumerate() {
            let places = Vec::from_iter(line.iter().filter_map(|number| {
                let known = &model.known[*number];
                let place = known
                    .place
                    .as_ref()
                    .filter(|_| !known.has_hidden_offer && !known.is_at_two_gateways())?;
                Some((place.slot, place.range.start, number))
            }));
            assert!(places.is_sorted(), "the puts of client {key} are out of order: {places:?}");
            ordered += places.len();

            let own =
                Vec::from_iter(model.known.iter().filter(|known| known.tries.contains_key(&key)));
            let most = own
                .iter()
                .filter(|known| copies(known) > 0 || known.has_failed || known.is_forgotten);
            let least = own
                .iter()
                .filter(|known| copies(known) > 0 && known.tries.len() == 1 && !known.is_forgotten);
            let client = &self.hosts[GATEWAY_OF[key]].life.as_ref().unwrap().clients[key];
            let debt =
                client.quota.as_ref().unwrap().check(QUOTA.0 as usize).err().unwrap_or_default();
            let charges =
                (debt.div_duration_f64(QUOTA.1) * (QUOTA.0 / PRICE) as f64).round() as usize;
            let due = least.count()..=most.count();
            assert!(due.contains(&charges), "client {key} has {charges} charges, and not {due:?}");
        }
        ordered
    }
}

async fn run(seed: u64, is_wide: bool, has_wipes: bool) -> usize {
    let mut rng = StdRng::seed_from_u64(seed);
    let (world, store) =
        (World::draw(&mut rng, is_wide), Disk::new(StdRng::from_rng(&mut rng), None));
    let _chain = JoinSet::from_iter([world.clone().run()]);
    let (hosts, model) = Default::default();
    let mut run = Run { rng, world, store, hosts, model, step: 0, is_wide, has_wipes };
    run.restart(0).await;
    run.restart(1).await;
    while run.step < (SLOTS - 5) * STEPS_PER_SLOT {
        run.take_step().await;
    }
    run.restart(0).await;
    run.restart(1).await;
    let count = run.model.lock().known.len();
    (0..count).for_each(|number| run.ask(number));
    sleep(4 * run.world.network.timing.slot()).await;
    let ordered = run.judge();
    run.restart(0).await;
    run.restart(1).await;
    ordered
}

#[test]
fn puts_are_published_once_in_order_and_charged_once() {
    run_seeds(300, false, false);
}

#[test]
fn puts_survive_any_notice_and_a_crash_at_any_archive_write() {
    run_seeds(150, true, false);
}

#[test]
fn puts_survive_wiped_folders() {
    run_seeds(60, true, true);
}

fn run_seeds(count: usize, is_wide: bool, has_wipes: bool) {
    let ordered = super::seeds().take(count).map(|seed| {
        println!("seed {seed}");
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder
            .enable_time()
            .start_paused(true)
            .build()
            .unwrap()
            .block_on(run(seed, is_wide, has_wipes))
    });
    let ordered: usize = ordered.sum();
    println!("the order of {ordered} puts was checked");
    assert!(ordered > 0);
}

#[tokio::test(start_paused = true)]
async fn a_repeat_is_acknowledged_only_for_a_synced_file() {
    let mut rng = StdRng::seed_from_u64(0);
    let (world, store) = (World::draw(&mut rng, false), Disk::new(rng, None));
    let (data_dir, payload) = (Arc::new(DataDir::default()), Payload::new("a batch".into()));
    let client = Client { party: Party::Key([0; 32]), name: String::new(), quota: None };
    let start = || world.start(0, store.clone(), Notebook::new(data_dir.clone()));
    data_dir.crash_after(0, 0.5);
    assert!(start().0.put_durably(&client, payload.clone()).await.is_err());
    data_dir.revive(false);
    start().0.put_durably(&client, payload.clone()).await.unwrap();
    data_dir.revive(true);
    assert!(start().0.status(payload.id()).await.unwrap().is_some());
}
