//! Histories that the seeded ones can never generate: they last for hours, or have a fault that lasts.
//!
//! Each test runs its history twice. The first run lacks the fault, and is the control.

mod durable_puts;
mod namespaces;
mod not_found;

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

use super::chain::{Chain, NETWORK};
use super::disk::{Condition, Disk};
use super::process::tell;
use super::reporters::{self, Reporter};
use crate::notebook::{Memory, Notebook};
use crate::retrieval::archive::Archive;
use crate::retrieval::finder::GetRefusal;
use crate::retrieval::index::VOLUME_SLOTS;
use crate::retrieval::ledger::Ledger;
use crate::retrieval::store::{Failure, Store};
use crate::retrieval::wanted::Wanted;
use crate::{Client, Gateway, PutRefusal, Quota};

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
        let archive = Archive::new(shelf.clone(), NETWORK);
        let ledger = Ledger::new(archive, NodeState::default(), chain.clone(), setup.volume_slots);
        let ledger = ledger.with_notebook(shelf.notebook.clone());
        let namespaces = Vec::from_iter(setup.namespaces.iter().map(|name| name.parse().unwrap()));
        let wanted = Wanted::new(setup.everything, &namespaces);
        let gateway = Gateway::new(NETWORK, ledger, chain, clock, wanted, setup.patience);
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
    everything: bool,
    namespaces: &'static [&'static str],
    volume_slots: u64,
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
    everything: false,
    namespaces: &[],
    volume_slots: VOLUME_SLOTS,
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
    /// The `data_dir` of the gateways on this store. By default each starts with an empty one.
    notebook: Notebook,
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
        Arc::new(Self { disk, unreadable, marked, listing_time, notebook })
    }

    fn has(&self, name: &str) -> bool {
        self.disk.lock().objects.contains_key(&path(name))
    }

    fn remove(&self, name: &str) {
        self.disk.lock().objects.remove(&path(name)).expect("set-up: there is such an object");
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

#[tokio::test(start_paused = true)]
async fn a_folder_marker_in_the_store_does_not_stop_the_gateway() {
    for is_control in [true, false] {
        let (world, shelf) = (World::new().await, Shelf::new());
        shelf.marked.lock().unwrap().extend((!is_control).then(|| path("slots")));
        let running = world.start(&shelf, USUAL);
        sleep(3 * SLOT).await;
        let put = running.gateway.put(&client(0), &batch()).await;
        demand(is_control, put.is_ok(), format!("{put:?}"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_keeps_hanging_up_does_not_lock_out_the_others() {
    for is_control in [true, false] {
        let world = World::new().await;
        let mut running = world.start(&Shelf::new(), USUAL);
        // Two connections put a few bytes each. They hang up after a second or less, and put others.
        for millis in [700, 1000].into_iter().filter(|_| !is_control) {
            let gateway = running.gateway.clone();
            running.tasks.spawn(async move {
                for turn in 0_u64.. {
                    let patience = Duration::from_millis(millis);
                    let payload = Payload::new(format!("{millis} {turn}").into());
                    if timeout(patience, gateway.put(&client(1), &payload)).await.is_ok() {
                        sleep(SECOND / 100).await;
                    }
                }
            });
        }
        sleep(4 * SLOT).await;
        let mut answers = Vec::new();
        while answers.len() < 300 && !answers.last().is_some_and(Result::is_ok) {
            answers.push(running.gateway.put(&client(2), &batch()).await);
            sleep(SLOT).await;
        }
        let figure = format!("{} puts, the last of which got {:?}", answers.len(), answers.last());
        demand(is_control, answers.len() <= 2, figure);
    }
}

#[tokio::test(start_paused = true)]
async fn a_put_is_confirmed_in_the_end_where_finality_takes_three_minutes() {
    for (is_control, decisions_late) in [(true, 120 * SECOND), (false, 180 * SECOND)] {
        // No configuration allows more patience than this.
        let (world, setup) = (World::new().await, Setup { patience: 160 * SECOND, ..USUAL });
        sleep(decisions_late).await;
        let (running, payload) =
            (world.start(&Shelf::new(), Setup { decisions_late, ..setup }), batch());
        let mut answers = Vec::new();
        while answers.len() < 20 && !answers.last().is_some_and(Result::is_ok) {
            answers.push(running.gateway.put(&client(0), &payload).await);
            sleep(SLOT).await;
        }
        let copies = world.chain.truth().published[&payload.digest];
        let figure = format!("published {copies} times, and the last put got {:?}", answers.last());
        demand(is_control, answers.last().is_some_and(Result::is_ok) && copies == 1, figure);
    }
}

#[tokio::test(start_paused = true)]
async fn a_put_whose_blob_cannot_be_read_is_not_held_to_that_slot_for_good() {
    let (world, payload) = (World::new().await, batch());
    let running = world.start(&Shelf::new(), USUAL);
    world.next_decision().await;
    let lose_blob = async {
        let slot = world.next_decision().await.info.slot;
        world.chain.truth().custody.remove(&slot);
    };
    let key = client(0);
    assert!(tokio::join!(running.gateway.put(&key, &payload), lose_blob).0.is_err());
    if running.gateway.put(&key, &payload).await.is_err() {
        running.put(&payload).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_restart_does_not_fill_a_quota_that_was_spent_by_a_client_who_hung_up() {
    for (is_control, patience) in [(true, RETENTION), (false, 6 * SECOND)] {
        let (world, shelf) = (World::new().await, Shelf::with_data_dir());
        let key = || Client { quota: Some(Arc::new(Quota::new(1000, RETENTION))), ..client(0) };
        let [first, second] = [0, 1].map(|byte| Payload::new(vec![byte; 900].into()));
        let running = world.start(&shelf, USUAL);
        world.next_decision().await;
        let has_waited = timeout(patience, running.gateway.put(&key(), &first)).await.is_ok();
        sleep(SLOT).await;
        let copies = world.chain.truth().published[&first.digest];
        assert_eq!((has_waited, copies), (is_control, 1), "set-up");
        drop(running);
        let put = world.start(&shelf, USUAL).gateway.put(&key(), &second).await;
        let figure = format!("a put beyond the quota got {put:?}");
        demand(is_control, matches!(put, Err(PutRefusal::QuotaSpent(_))), figure);
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_put_is_free_and_is_not_published_again_even_after_a_restart() {
    let (world, shelf, payload) = (World::new().await, Shelf::with_data_dir(), batch());
    let quota = Quota::new(5 * payload.bytes.len() as u64 / 2, 100 * RETENTION);
    let key = Client { quota: Some(Arc::new(quota)), ..client(0) };
    let first = world.start(&shelf, USUAL).gateway.put(&key, &payload).await.unwrap();
    let running = world.start(&shelf, USUAL);
    sleep(2 * SLOT).await;
    for _ in 0..3 {
        assert_eq!(
            timeout(2 * SECOND, running.gateway.put(&key, &payload)).await,
            Ok(Ok(first.clone()))
        );
    }
    assert_eq!(world.chain.truth().published[&payload.digest], 1);
}

#[tokio::test(start_paused = true)]
async fn a_spent_quota_refuses_a_new_payload_but_not_a_repeat() {
    let world = World::new().await;
    let key = Client { quota: Some(Arc::new(Quota::new(1000, RETENTION))), ..client(0) };
    let [first, second] = [0, 1].map(|byte| Payload::new(vec![byte; 900].into()));
    let running = world.start(&Shelf::new(), USUAL);
    let place = running.gateway.put(&key, &first).await.unwrap();
    assert_eq!(running.gateway.would_take(&key, 900), Ok(()));
    assert_eq!(running.gateway.put(&key, &first).await, Ok(place));
    assert!(matches!(running.gateway.would_take(&key, 901), Err(PutRefusal::QuotaSpent(_))));
    assert!(matches!(running.gateway.put(&key, &second).await, Err(PutRefusal::QuotaSpent(_))));
}

#[tokio::test(start_paused = true)]
async fn a_restart_fills_no_quota_and_charges_for_no_put_that_it_cut_short() {
    let (world, shelf) = (World::new().await, Shelf::with_data_dir());
    let put = async |bytes, patience| {
        let key = Client { quota: Some(Arc::new(Quota::new(1000, RETENTION))), ..client(0) };
        let (running, payload) = (world.start(&shelf, USUAL), Payload::new(vec![0; bytes].into()));
        timeout(patience, running.gateway.put(&key, &payload)).await.ok().map(|it| it.map(drop))
    };
    assert_eq!(put(900, SECOND).await, None);
    assert_eq!(put(800, RETENTION).await, Some(Ok(())));
    assert!(matches!(put(700, RETENTION).await, Some(Err(PutRefusal::QuotaSpent(_)))));
    sleep(RETENTION / 2).await;
    assert_eq!(put(700, RETENTION).await, Some(Ok(())));
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug admitted-15: BROKEN: the put took"]
async fn a_put_of_a_whole_blob_takes_at_most_a_slot_and_four_seconds() {
    for is_control in [true, false] {
        let world = World::new().await;
        // 32 MiB at the default `read_mbit` of 100, on a chain that decides three seconds into a slot.
        world.chain.truth().full_read = Duration::from_millis(2684);
        let running = world.start(&Shelf::new(), Setup { decisions_late: 2 * SECOND, ..USUAL });
        let start = world.next_decision().await.info.start + SLOT + SECOND / 10;
        sleep(start.since(world.chain.now())).await;
        let length = if is_control { 100 } else { running.gateway.payload_bytes_max() };
        running.put(&Payload::new(vec![1; length].into())).await;
        let took = world.chain.now().since(start);
        demand(is_control, took <= 16 * SECOND, format!("the put took {took:?}"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_keeps_everything_and_is_back_after_56_minutes_misses_no_slot() {
    let (world, shared) = (World::new().await, Shelf::new());
    let other = world.start(&shared, USUAL);
    let whole = Payload::new(vec![1; other.gateway.payload_bytes_max()].into());
    world.chain.truth().full_read = 4 * SECOND;
    let first = world.list(&whole, 280).await;
    let mirror = world.start_untold(&shared, Setup { everything: true, ..USUAL });
    let decisions = world.chain.truth().decisions.clone();
    // Newest first, as a gateway asks for them.
    let mut told = JoinSet::new();
    for (decision, _) in decisions.into_iter().rev() {
        let gateway = mirror.gateway.clone();
        told.spawn(async move { tell(&gateway, &decision).await });
        sleep(SECOND / 200).await;
    }
    sleep(RETENTION / 2).await;
    let missed = (first..first + 280).filter(|slot| !shared.has(&format!("kept/{slot}/all")));
    assert_eq!(Vec::from_iter(missed), [0; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_store_that_lists_slowly_holds_up_no_put() {
    for listing_time in [8 * SECOND, 11 * SECOND] {
        let (world, shelf) = (World::new().await, Shelf::new());
        *shelf.listing_time.lock().unwrap() = listing_time;
        let running = world.start(&shelf, USUAL);
        for turn in 0..10 {
            sleep(turn * SECOND).await;
            let payload = Payload::new(format!("{turn}").into());
            timeout(16 * SECOND, running.put(&payload)).await.expect("a put takes at most 16 s");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_withheld_batch_gets_its_404_on_a_chain_that_decides_whole_epochs() {
    for (epoch_slots, decisions_late) in [(3, 3 * SLOT), (32, 32 * SLOT), (32, Duration::ZERO)] {
        let world = World::new().await;
        let running = world.start(&Shelf::new(), Setup { epoch_slots, decisions_late, ..USUAL });
        sleep(4 * SLOT * epoch_slots as u32).await;
        for turn in 0..5 {
            assert_eq!(running.get(NEVER_PUT).await, Err(GetRefusal::Unknown));
            sleep(7 * turn * SECOND).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_put_whose_client_keeps_hanging_up_and_repeating_it_is_published_once() {
    let (world, payload) = (World::new().await, batch());
    let running = world.start(&Shelf::new(), USUAL);
    let end = world.chain.now() + 3 * SLOT;
    while world.chain.now() < end && timeout(SECOND / 20, running.put(&payload)).await.is_err() {}
    running.put(&payload).await;
    assert_eq!(world.chain.truth().published[&payload.digest], 1);
}

#[tokio::test(start_paused = true)]
async fn a_lost_put_is_damage_also_in_a_slot_that_has_yet_to_be_copied_whole() {
    let (world, shelf) = (World::new().await, Shelf::new());
    let slot = world.start(&shelf, USUAL).put(&batch()).await.slot;
    shelf.remove(&format!("blobs/{slot}/0"));
    world.chain.truth().custody.remove(&slot);
    let running = world.start(&shelf, Setup { everything: true, ..USUAL });
    sleep(2 * SLOT).await;
    assert_eq!(running.gateway.keeper.status().damaged_slots, 1);
}

#[tokio::test(start_paused = true)]
async fn a_gateway_is_not_stuck_just_because_finality_takes_a_minute() {
    let (world, mut puts) = (World::new().await, JoinSet::new());
    let setup = Setup { patience: 160 * SECOND, decisions_late: 60 * SECOND, ..USUAL };
    let running = world.start(&Shelf::new(), setup);
    sleep(10 * SLOT).await;
    for turn in 0..50 {
        let (gateway, payload) = (running.gateway.clone(), Payload::new(format!("{turn}").into()));
        puts.spawn(async move { gateway.put(&client(0), &payload).await.err() });
        sleep(SLOT / 3).await;
    }
    assert_eq!(puts.join_all().await, [None; 50]);
}

#[tokio::test(start_paused = true)]
async fn a_withheld_batch_gets_its_404_where_finality_takes_three_slots_or_more() {
    for (is_control, decisions_late) in [(true, SLOT), (false, 3 * SLOT), (false, 15 * SLOT)] {
        let world = World::new().await;
        let running = world.start(&Shelf::new(), Setup { decisions_late, ..USUAL });
        sleep(20 * SLOT).await;
        let answer = running.insist(&Commitment::Keccak(NEVER_PUT)).await;
        demand(is_control, answer == Err(GetRefusal::Unknown), format!("{answer:?}"));
    }
}

/// The backup was copied in the order of names, so its `slots/` is newer than its `blobs/` and `kept/`.
#[tokio::test(start_paused = true)]
async fn a_backup_that_lacks_a_put_is_mended_within_the_hour_and_reported_after_it() {
    for (age, is_mendable) in [(RETENTION / 2, true), (OVER_AN_HOUR, false)] {
        let (world, shelf, payload) = (World::new().await, Shelf::with_data_dir(), batch());
        let running = world.start(&shelf, USUAL);
        let slot = running.put(&payload).await.slot;
        sleep(age).await;
        drop(running);
        shelf.disk.lock().objects.retain(|name, _| name.contains("/slots/"));
        let running = world.start(&shelf, USUAL);
        sleep(2 * OVER_AN_HOUR).await;
        let (answer, status) = (running.get(payload.digest).await, running.gateway.keeper.status());
        assert_eq!((answer.is_ok(), status.damaged_slots == 0), (is_mendable, is_mendable));
        // The operator gives the payload up, as the guide says.
        if !is_mendable {
            shelf.remove(&format!("kept/{slot}/{}", hex::encode(payload.digest.0)));
            sleep(SLOT).await;
            assert_eq!(running.gateway.keeper.status().damaged_slots, 0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_record_on_a_bad_sector_is_mended_as_a_segment_is() {
    for is_control in [true, false] {
        let (world, shelf, payload) = (World::new().await, Shelf::new(), batch());
        let running = world.start(&shelf, USUAL);
        let place = running.put(&payload).await;
        let slot = place.slot;
        shelf.spoil_sector(&if is_control {
            format!("blobs/{slot}/0")
        } else {
            format!("slots/{slot}")
        });
        sleep(2 * OVER_AN_HOUR).await;
        let answer = running.insist(&Commitment::Generic(place, payload.digest)).await;
        let figure = format!("{answer:?}, with {:?}", running.gateway.keeper.status());
        demand(is_control, answer == Ok(payload.bytes), figure);
    }
}

#[tokio::test(start_paused = true)]
async fn a_record_that_went_bad_while_its_gateway_was_down_is_mended_but_not_with_a_lie() {
    let (world, shelf, payload) = (World::new().await, Shelf::new(), batch());
    let place = world.start(&shelf, USUAL).put(&payload).await;
    shelf.spoil_sector(&format!("slots/{}", place.slot));
    let truth = world.chain.truth().decisions[place.slot as usize].0.clone();
    let misled = world.start_untold(&shelf, USUAL);
    tell(&misled.gateway, &Arc::new(Decision { accepted: None, ..Decision::clone(&truth) })).await;
    sleep(10 * SLOT).await;
    drop(misled);
    let running = world.start(&shelf, USUAL);
    sleep(2 * OVER_AN_HOUR).await;
    let answer = running.insist(&Commitment::Generic(place, payload.digest)).await;
    assert_eq!(answer, Ok(payload.bytes));
}

#[tokio::test(start_paused = true)]
async fn a_page_of_the_index_on_a_bad_sector_is_rebuilt_as_a_missing_one_is() {
    for is_control in [true, false] {
        let (world, shelf) = (World::new().await, Shelf::new());
        let running = world.start(&shelf, Setup { volume_slots: 4, ..USUAL });
        let digest = batch().digest;
        running.put(&batch()).await;
        sleep(5 * SLOT).await;
        if is_control {
            shelf.remove("index/0/0")
        } else {
            shelf.spoil_sector("index/0/0")
        }
        // This one would be on that page.
        let unknown = Digest([0xff; 32]);
        assert!(digest < unknown);
        let answer = running.insist(&Commitment::Keccak(unknown)).await;
        demand(is_control, answer == Err(GetRefusal::Unknown), format!("{answer:?}"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_whose_client_has_disputed_a_record_denies_nothing_on_it() {
    for is_control in [true, false] {
        let (world, shared, payload) = (World::new().await, Shelf::new(), batch());
        let elsewhere = world.start(&Shelf::new(), USUAL);
        let sound = world.start(&shared, Setup { decisions_late: SECOND, ..USUAL });
        let misled = world.start_untold(&shared, USUAL);
        world.next_decision().await;
        let mislead = async {
            let truth = world.next_decision().await;
            let lie = Arc::new(Decision { accepted: None, ..Decision::clone(&truth) });
            assert!(tell(&misled.gateway, if is_control { &truth } else { &lie }).await);
            truth.info.slot
        };
        let (place, slot) = tokio::join!(elsewhere.put(&payload), mislead);
        assert_eq!(place.slot, slot, "set-up: the put is in that slot");
        sleep(2 * SLOT).await;
        let generic = sound.gateway.finder.get(&Commitment::Generic(place, payload.digest)).await;
        let answers = [generic, sound.get(payload.digest).await];
        let figure = format!("{answers:?}, with {:?}", sound.gateway.keeper.status());
        demand(is_control, !answers.contains(&Err(GetRefusal::Unknown)), figure);
    }
}

#[tokio::test(start_paused = true)]
async fn a_dispute_outlasts_the_hour_and_a_restart_and_ends_when_the_client_bears_the_record_out() {
    let (world, shelf) = (World::new().await, Shelf::with_data_dir());
    let running = world.start(&shelf, USUAL);
    let truth = world.next_decision().await;
    let lie = Arc::new(Decision { accepted: None, ..Decision::clone(&truth) });
    let never_put = Commitment::Keccak(NEVER_PUT);
    sleep(SLOT).await;
    // A client that has already agreed with the record disputes nothing.
    assert!(!tell(&running.gateway, &lie).await);
    assert_eq!(running.insist(&never_put).await, Err(GetRefusal::Unknown));
    sleep(OVER_AN_HOUR).await;
    assert!(!tell(&running.gateway, &lie).await);
    drop(running);
    let running = world.start(&shelf, USUAL);
    assert_eq!(running.insist(&never_put).await, Err(GetRefusal::Disputed(truth.info.slot)));
    assert_eq!(running.gateway.keeper.status().unsure_slots, 1);
    assert!(tell(&running.gateway, &truth).await);
    drop(running);
    assert_eq!(world.start(&shelf, USUAL).insist(&never_put).await, Err(GetRefusal::Unknown));
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_cannot_read_its_disputes_serves_puts_and_denies_nothing_until_it_can() {
    let files = Arc::new(Memory::default());
    let (world, shelf) = (World::new().await, Shelf::beside(Notebook::new(files.clone())));
    files.set_unlistable(true);
    let running = world.start(&shelf, USUAL);
    running.put(&batch()).await;
    assert_eq!(running.get(NEVER_PUT).await, Err(GetRefusal::Unrecalled));
    files.set_unlistable(false);
    assert_eq!(running.insist(&Commitment::Keccak(NEVER_PUT)).await, Err(GetRefusal::Unknown));
}

#[tokio::test(start_paused = true)]
async fn a_false_record_does_not_keep_earlier_decisions_from_a_gateway_that_restarts() {
    for is_control in [true, false] {
        let (world, shelf) = (World::new().await, Shelf::new());
        let slot = world.start(&shelf, USUAL).put(&batch()).await.slot;
        let (truth, misled) = (world.next_decision().await, world.start_untold(&shelf, USUAL));
        let lie = Arc::new(Decision { accepted: None, ..Decision::clone(&truth) });
        assert!(tell(&misled.gateway, if is_control { &truth } else { &lie }).await);
        let first = world.next_decision().await;
        drop(misled);
        shelf.remove(&format!("blobs/{slot}/0"));
        // After each new decision its client sends what it asks for, until one is refused.
        let running = world.start_untold(&shelf, USUAL);
        tell_as_asked(&world.chain, &running.gateway, first).await;
        let second = world.next_decision().await;
        tell_as_asked(&world.chain, &running.gateway, second).await;
        let told = running.gateway.ledger.decision(slot);
        demand(
            is_control,
            told.is_some(),
            "the put's decision was not asked for after one refusal",
        );
        sleep(4 * SLOT).await;
        demand(is_control, shelf.has(&format!("blobs/{slot}/0")), "the put was not mended");
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_cannot_read_its_notes_shows_it_until_it_can() {
    let files = Arc::new(Memory::default());
    let (world, shelf) = (World::new().await, Shelf::beside(Notebook::new(files.clone())));
    files.set_unlistable(true);
    let running = world.start(&shelf, USUAL);
    running.put(&batch()).await;
    assert!(running.gateway.keeper.status().has_unread_notes);
    files.set_unlistable(false);
    assert_eq!(running.insist(&Commitment::Keccak(NEVER_PUT)).await, Err(GetRefusal::Unknown));
    assert!(!running.gateway.keeper.status().has_unread_notes);
}

/// It removes what docs/rollups.md names after "If a false decision did get in".
#[tokio::test(start_paused = true)]
async fn a_false_decision_can_be_undone_as_the_guide_says() {
    for is_control in [true, false] {
        let (world, shelf) = (World::new().await, Shelf::new());
        let running = world.start(&shelf, USUAL);
        let slot = running.put(&batch()).await.slot + u64::from(is_control);
        sleep(2 * SLOT).await;
        // The client was wrong, and the chain accepted no blob in that slot.
        let lie = world.chain.truth().decisions[slot as usize].0.clone();
        let truth = Arc::new(Decision { accepted: None, ..Decision::clone(&lie) });
        drop(running);
        let guide = include_str!("../../../../docs/rollups.md");
        let (_, steps) = guide.split_once("If a false decision did get in").expect("set-up");
        let (steps, _) = steps.split_once("start them again").expect("set-up");
        for name in steps.split('`').skip(1).step_by(2) {
            let name = path(&name.replace("SLOT", &slot.to_string()));
            let is_meant = |it: &str| it == name || name.ends_with('/') && it.starts_with(&name);
            shelf.disk.lock().objects.retain(|it, _| !is_meant(it));
        }
        assert!(!shelf.has(&format!("slots/{slot}")), "set-up: the false record is gone");
        let running = world.start_untold(&shelf, USUAL);
        let vetted = running.gateway.ledger.vet(&truth).await;
        demand(is_control, vetted.is_ok(), format!("{vetted:?}"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_decision_on_a_slot_that_the_ledger_shows_skipped_is_refused_after_a_restart_too() {
    for is_control in [true, false] {
        let (world, shelf) = (World::new().await, Shelf::new());
        let decision =
            |slot, previous| larkspur_chain_view::testing::decision(slot, previous, None);
        let mut running = world.start_untold(&shelf, USUAL);
        assert!(tell(&running.gateway, &decision(5, None)).await);
        assert!(tell(&running.gateway, &decision(9, Some(5))).await);
        sleep(SECOND).await;
        if !is_control {
            running = world.start_untold(&shelf, USUAL);
        }
        let is_taken = tell(&running.gateway, &decision(7, Some(5))).await;
        sleep(SECOND).await;
        let is_truth_taken = tell(&running.gateway, &decision(9, Some(5))).await;
        let figure = format!("the lie is taken: {is_taken}; the truth is: {is_truth_taken}");
        demand(is_control, !shelf.has("slots/7") && is_truth_taken, figure);
    }
}

#[tokio::test(start_paused = true)]
async fn a_put_is_published_once_though_its_gateway_misses_an_announcement() {
    for is_control in [true, false] {
        let world =
            World { chain: Chain::new(None), extras: Arc::default(), _task: JoinSet::new() };
        let (running, chain, payload) =
            (world.start_untold(&Shelf::new(), USUAL), &world.chain, batch());
        let mut state = running.gateway.ledger.state.clone();
        state.input(chain.now(), &Input::Joined(Vec::new()));
        // The builder misses slot 0, so the offer stands. The gateway is not told that slot 1 comes.
        let run_chain = async {
            for slot in 0..4 {
                chain.announce(0);
                let info = chain.truth().slots[slot].clone();
                if is_control || slot != 1 {
                    state.input(chain.now(), &Input::Slot(info));
                }
                sleep(NOTICE).await;
                let blob = (slot > 0).then(|| chain.take_offers());
                sleep(SECOND).await;
                chain.decide(blob);
                let decision = chain.truth().decisions[slot].0.clone();
                assert!(tell(&running.gateway, &decision).await);
                sleep(SLOT - NOTICE - SECOND).await;
            }
        };
        let (place, ()) = tokio::join!(running.put(&payload), run_chain);
        let copies = chain.truth().published[&payload.digest];
        demand(
            is_control,
            copies == 1,
            format!("published {copies} times, first in slot {}", place.slot),
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_false_listing_does_not_keep_a_withheld_batch_from_its_404_after_the_hour() {
    for (is_control, age) in [(true, SLOT), (false, OVER_AN_HOUR)] {
        let (world, shelf) = (World::new().await, Shelf::new());
        let running = world.start(&shelf, USUAL);
        let slot = world.list(&Payload { digest: NEVER_PUT, ..batch() }, 1).await;
        sleep(age).await;
        let record = running.gateway.ledger.archive.record(slot).await.unwrap();
        let generic = Commitment::Generic(record.place_of(NEVER_PUT).unwrap(), NEVER_PUT);
        let answers =
            [running.insist(&Commitment::Keccak(NEVER_PUT)).await, running.insist(&generic).await];
        let holds = answers.iter().all(|it| *it == Err(GetRefusal::Unknown));
        demand(is_control, holds, format!("{answers:?}"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_false_listing_that_has_been_refuted_stays_so_after_a_restart() {
    for is_control in [true, false] {
        let (world, shelf) = (World::new().await, Shelf::new());
        let mut running = world.start(&shelf, USUAL);
        world.list(&Payload { digest: NEVER_PUT, ..batch() }, 1).await;
        assert_eq!(running.insist(&Commitment::Keccak(NEVER_PUT)).await, Err(GetRefusal::Unknown));
        sleep(OVER_AN_HOUR).await;
        if !is_control {
            running = world.start(&shelf, USUAL);
        }
        let answer = running.insist(&Commitment::Keccak(NEVER_PUT)).await;
        demand(is_control, answer == Err(GetRefusal::Unknown), format!("{answer:?}"));
    }
}

#[tokio::test(start_paused = true)]
async fn digests_that_start_alike_do_not_keep_a_withheld_batch_from_its_404() {
    let world = World::new().await;
    let running = world.start(&Shelf::new(), Setup { everything: true, ..USUAL });
    let mut near_miss = NEVER_PUT;
    near_miss.0[31] ^= 1;
    world.list(&Payload { digest: near_miss, ..batch() }, 2500).await;
    // The control is listed falsely in all those blobs. The other is listed in none.
    for (is_control, digest) in [(true, near_miss), (false, NEVER_PUT)] {
        let answer = running.insist(&Commitment::Keccak(digest)).await;
        demand(is_control, answer == Err(GetRefusal::Unknown), format!("{answer:?}"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_put_that_was_confirmed_before_the_ledger_began_is_never_denied() {
    for (is_control, first_slot) in [(true, 0), (false, 5)] {
        let (world, shelf, payload) = (World::new().await, Shelf::new(), batch());
        let running = world.start(&shelf, USUAL);
        running.gateway.ledger.archive.begin(first_slot).await.unwrap();
        sleep(SLOT).await;
        // To refuse the put would do as well.
        let Ok(_) = running.gateway.put(&client(0), &payload).await else { continue };
        sleep(2 * OVER_AN_HOUR).await;
        drop(running);
        let digest = hex::encode(payload.digest.0);
        shelf.remove(&format!("payloads/{}/{digest}", &digest[..2]));
        let running = world.start(&shelf, USUAL);
        let answer = running.insist(&Commitment::Keccak(payload.digest)).await;
        demand(is_control, answer != Err(GetRefusal::Unknown), format!("{answer:?}"));
    }
}

#[tokio::test(start_paused = true)]
async fn an_origin_that_is_lost_under_a_running_gateway_is_mended_or_reported() {
    for is_control in [true, false] {
        let (world, shelf) = (World::new().await, Shelf::new());
        sleep(OVER_AN_HOUR).await;
        let first_slot = world.next_decision().await.info.slot;
        let running = world.start(&shelf, USUAL);
        running.gateway.ledger.archive.begin(first_slot).await.unwrap();
        assert_eq!(running.insist(&Commitment::Keccak(NEVER_PUT)).await, Err(GetRefusal::Unknown));
        if !is_control {
            shelf.remove("origin");
        }
        sleep(OVER_AN_HOUR).await;
        let status = running.gateway.keeper.status();
        drop(running);
        let answer = world.start(&shelf, USUAL).insist(&Commitment::Keccak(NEVER_PUT)).await;
        let holds = answer == Err(GetRefusal::Unknown) || status.damaged_slots > 0;
        demand(is_control, holds, format!("{status:?}, and after a restart {answer:?}"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_keeps_everything_reports_the_slots_that_it_missed_while_it_was_away() {
    for (is_control, away) in [(true, RETENTION / 2), (false, OVER_AN_HOUR)] {
        let (world, shared, payload) = (World::new().await, Shelf::new(), batch());
        let mirror = Setup { everything: true, ..USUAL };
        let (_other, running) = (world.start(&shared, USUAL), world.start(&shared, mirror));
        sleep(3 * SLOT).await;
        drop(running);
        world.list(&payload, 1).await;
        sleep(away).await;
        let running = world.start(&shared, mirror);
        sleep(2 * OVER_AN_HOUR).await;
        let (answer, status) = (running.get(payload.digest).await, running.gateway.keeper.status());
        let alarms = status.missed + status.unsure_slots + status.damaged_slots as u64;
        demand(is_control, answer.is_ok() || alarms > 0, format!("{answer:?}, with {status:?}"));
    }
}

/// The gateway is away for four slots before the halt, and is back in the first slot after it.
#[tokio::test(start_paused = true)]
async fn a_chain_that_halts_for_hours_leaves_no_gap_while_the_custodians_have_the_blobs() {
    for (is_control, halt) in [(true, RETENTION / 2), (false, 2 * OVER_AN_HOUR)] {
        let (world, shelf, payload) = (World::new().await, Shelf::new(), batch());
        let mut running = world.start(&shelf, USUAL);
        let put = running.put(&Payload::new("before the halt".into())).await;
        running.tasks.abort_all();
        world.list(&payload, 1).await;
        world.list(&Payload { digest: NEVER_PUT, ..batch() }, 2).await;
        world.next_decision().await;
        let World { chain, extras, _task } = world;
        drop(_task);
        shelf.remove(&format!("blobs/{}/0", put.slot));
        sleep(halt).await;
        let world = World::resume(chain, extras);
        let mut running = world.start_untold(&shelf, USUAL);
        let mut state = running.gateway.ledger.state.clone();
        state.input(world.chain.now(), &Input::Joined(Vec::new()));
        let (chain, gateway) = (world.chain.clone(), running.gateway.clone());
        running.tasks.spawn(async move {
            loop {
                let info = chain.truth().slots.last().unwrap().clone();
                state.input(chain.now(), &Input::Slot(info.clone()));
                if chain.truth().decisions.len() as u64 > info.slot {
                    let latest = chain.truth().decisions.last().unwrap().0.clone();
                    tell_as_asked(&chain, &gateway, latest).await;
                }
                sleep(SECOND).await;
            }
        });
        sleep(5 * SLOT).await;
        let got = running.get(payload.digest).await;
        sleep(OVER_AN_HOUR).await;
        let (denied, status) = (running.get(NEVER_PUT).await, running.gateway.keeper.status());
        let holds = got.is_ok() && denied == Err(GetRefusal::Unknown);
        let is_mended = shelf.has(&format!("blobs/{}/0", put.slot));
        demand(is_control, holds && is_mended, format!("{got:?}, {denied:?}, with {status:?}"));
    }
}

/// The listing's bytes are gone, and an archive that 2bef8d9 wrote has no audits. It is the same
/// archive, but for the header's ID, whether the listing was true or false.
#[tokio::test(start_paused = true)]
#[ignore = "known bug gateway-19: BROKEN: Err(Archive(Missing))"]
async fn a_false_listing_from_before_the_upgrade_does_not_keep_a_withheld_batch_from_its_404() {
    for is_control in [true, false] {
        let (world, shelf) = (World::new().await, Shelf::new());
        let running = world.start(&shelf, USUAL);
        world.list(&Payload { digest: NEVER_PUT, ..batch() }, 1).await;
        sleep(OVER_AN_HOUR).await;
        drop(running);
        shelf.disk.lock().objects.retain(|name, _| is_control || !name.contains("/audits/"));
        let answer = world.start(&shelf, USUAL).insist(&Commitment::Keccak(NEVER_PUT)).await;
        demand(is_control, answer == Err(GetRefusal::Unknown), format!("{answer:?}"));
    }
}

/// An audit has no proof, so one that was fetched from another gateway would be that gateway's word.
#[tokio::test(start_paused = true)]
async fn a_true_listing_with_no_audit_is_not_denied_and_would_be_on_an_audit_from_a_liar() {
    let (world, shelf, payload) = (World::new().await, Shelf::new(), batch());
    let running = world.start(&shelf, USUAL);
    let slot = world.list(&payload, 1).await;
    sleep(OVER_AN_HOUR).await;
    drop(running);
    shelf.remove(&format!("audits/{slot}"));
    let (running, name) = (world.start(&shelf, USUAL), Commitment::Keccak(payload.digest));
    assert!(matches!(running.insist(&name).await, Err(GetRefusal::Archive(_))));
    let archive = &running.gateway.ledger.archive;
    let listing = archive.record(slot).await.unwrap().blob.unwrap();
    archive.put_audit(slot, &listing, &[payload.digest]).await.unwrap();
    assert_eq!(running.insist(&name).await, Err(GetRefusal::Unknown));
}

#[tokio::test(start_paused = true)]
async fn a_wrong_place_in_a_slot_whose_record_is_being_written_waits_for_its_404() {
    let (world, shelf, payload) = (World::new().await, Shelf::new(), batch());
    let (elsewhere, running) = (world.start(&Shelf::new(), USUAL), world.start(&shelf, USUAL));
    sleep(2 * SLOT).await;
    world.next_decision().await;
    sleep(SECOND).await;
    shelf.disk.lock().condition = Condition::Full;
    let mut place = elsewhere.put(&payload).await;
    sleep(SECOND).await;
    let is_pending = running.gateway.ledger.catalogue.borrow().pending.contains_key(&place.slot);
    assert!(is_pending, "set-up: the record has been made, and not written");
    place.range.start += 1;
    let mend = async {
        sleep(SECOND).await;
        shelf.disk.lock().condition = Condition::Sound;
    };
    let name = Commitment::Generic(place, payload.digest);
    assert_eq!(tokio::join!(running.gateway.finder.get(&name), mend).0, Err(GetRefusal::Unknown));
}

#[tokio::test(start_paused = true)]
async fn a_put_that_a_backup_lacks_is_reported_after_a_restart_and_at_other_gateways() {
    for keeps_records in [false, true] {
        let (world, shelf) = (World::new().await, Shelf::with_data_dir());
        let running = world.start(&shelf, USUAL);
        sleep(2 * SLOT).await;
        let backup = shelf.disk.lock().objects.clone();
        let slot = running.put(&batch()).await.slot;
        sleep(2 * OVER_AN_HOUR).await;
        drop(running);
        let is_kept =
            |name: &String| backup.contains_key(name) || keeps_records && name.contains("/slots/");
        shelf.disk.lock().objects.retain(|name, _| is_kept(name));
        let damage = async |shelf: &Arc<Shelf>, wait| {
            let running = world.start(shelf, USUAL);
            sleep(wait).await;
            running.gateway.keeper.status().damaged_slots
        };
        assert_eq!(damage(&shelf, 50 * SLOT).await, 1, "the control failed");
        assert_eq!(damage(&shelf, SECOND).await, 1, "after a restart");
        let copy = Shelf::new();
        copy.disk.lock().objects = shelf.disk.lock().objects.clone();
        assert_eq!(damage(&copy, 2 * RETENTION).await, 1, "at a gateway with no notes");
        shelf.remove(&format!("kept/{slot}/{}", hex::encode(batch().digest.0)));
        assert_eq!([damage(&shelf, SLOT).await, damage(&shelf, SECOND).await], [0; 2]);
    }
}

/// Whether a restarted gateway, whose store lists slowly, records a decision on slot 7. Its client
/// has announced that slot, and the ledger has slot `next` after slot 5.
async fn records_a_skipped_slot(next: u64) -> bool {
    let (world, shelf) = (World::new().await, Shelf::new());
    let decision = |slot, previous| larkspur_chain_view::testing::decision(slot, previous, None);
    let running = world.start_untold(&shelf, USUAL);
    assert!(tell(&running.gateway, &decision(5, None)).await);
    assert!(tell(&running.gateway, &decision(next, Some(5))).await);
    sleep(SECOND).await;
    drop(running);
    *shelf.listing_time.lock().unwrap() = SECOND * 2 / 5;
    let (running, lie) = (world.start_untold(&shelf, USUAL), decision(7, Some(5)));
    running.gateway.ledger.state.clone().input(world.chain.now(), &Input::Slot(lie.info.clone()));
    tell(&running.gateway, &lie).await;
    sleep(SLOT).await;
    shelf.has("slots/7")
}

#[tokio::test(start_paused = true)]
async fn a_skipped_slot_that_the_client_announces_gets_no_record_though_the_store_lists_slowly() {
    assert!(!records_a_skipped_slot(9).await);
}

#[tokio::test(start_paused = true)]
async fn nor_does_a_slot_in_a_long_run_of_skipped_numbers() {
    for next in [100, 5000, u32::MAX.into()] {
        assert!(!records_a_skipped_slot(next).await, "a skipped slot has a record");
    }
}

#[tokio::test(start_paused = true)]
async fn nor_does_one_that_another_gateway_has_just_recorded_as_skipped() {
    for (lie, previous) in [(7, 5), (7, 6), (40, 5), (300, 299), (999, 5)] {
        let (world, shelf) = (World::new().await, Shelf::new());
        let decision =
            |slot, previous| larkspur_chain_view::testing::decision(slot, previous, None);
        let [misled, other] = [(); 2].map(|()| world.start_untold(&shelf, USUAL));
        assert!(tell(&misled.gateway, &decision(5, None)).await);
        sleep(SECOND).await;
        assert!(tell(&other.gateway, &decision(1000, Some(5))).await);
        sleep(SECOND).await;
        *shelf.listing_time.lock().unwrap() = SECOND * 2 / 5;
        let lie = decision(lie, Some(previous));
        misled
            .gateway
            .ledger
            .state
            .clone()
            .input(world.chain.now(), &Input::Slot(lie.info.clone()));
        assert!(!tell(&misled.gateway, &lie).await, "slot {} is taken", lie.info.slot);
        sleep(SLOT).await;
        assert!(!shelf.has(&format!("slots/{}", lie.info.slot)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_read_of_a_number_that_was_skipped_leaves_no_slot_damaged() {
    let (world, shelf) = (World::new().await, Shelf::new());
    let decision = |slot, previous| larkspur_chain_view::testing::decision(slot, previous, None);
    let running = world.start_untold(&shelf, USUAL);
    assert!(tell(&running.gateway, &decision(5, None)).await);
    assert!(tell(&running.gateway, &decision(9, Some(5))).await);
    sleep(SECOND).await;
    shelf.unreadable.lock().unwrap().insert(path("slots/7"));
    let place = Place { slot: 7, header: larkspur_wire::HeaderId([1; 32]), range: 48..49 };
    let answer = running.ask(&Commitment::Generic(place, NEVER_PUT)).await;
    assert!(matches!(answer, Err(GetRefusal::Archive(_))), "set-up: {answer:?}");
    shelf.unreadable.lock().unwrap().clear();
    sleep(SLOT).await;
    assert_eq!(running.gateway.keeper.status().damaged_slots, 0);
}
