//! One life of a gateway, with its clock and its consensus client.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use larkspur_chain_view::state::NodeState;
use larkspur_http::Party;
use larkspur_protocol::Input;
use larkspur_runtime::Observer;
use larkspur_wire::{Decision, Time};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::chain::Chain;
use super::disk::Disk;
use super::reporters::{self, Reporter};
use crate::Gateway;
use crate::notebook::Notebook;
use crate::retrieval::archive::Archive;
use crate::retrieval::ledger::Ledger;
use crate::retrieval::parts::Part;
use crate::retrieval::sources::{Source, Sources};

/// So few that most histories seal several volumes of the index.
const VOLUME_SLOTS: u64 = 4;

/// What is wrong with a gateway's clock and its consensus client.
#[derive(Clone, Copy, Debug, Default)]
pub struct Faults {
    pub clock_ahead_s: i64,
    /// How late the client passes on announcements, and decisions.
    pub lag_s: [u64; 2],
    /// It passes on nothing.
    pub is_silent: bool,
    /// It drops some of what it should say, and ignores what the gateway says it lacks.
    pub is_careless: bool,
}

/// A running gateway. To drop it is to kill it, with all the calls that it is serving.
pub struct Process {
    pub gateway: Arc<Gateway>,
    pub tasks: JoinSet<()>,
    /// The slots whose true decision its client has given it, whether or not it took them.
    pub told: Arc<Mutex<BTreeSet<u64>>>,
    faults: Arc<Mutex<Faults>>,
}

/// What a gateway has besides its archive.
#[derive(Default)]
pub struct Host {
    pub notebook: Notebook,
    pub source: Option<Weak<Gateway>>,
    /// Seeds the faults of the hosts that report on the chain. Without it there is one, which is right.
    pub reporters_seed: Option<u64>,
}

#[async_trait]
impl Source for Weak<Gateway> {
    async fn part(&self, slot: u64, part: Part) -> Result<Option<Bytes>, String> {
        let gateway = self.upgrade().ok_or("it is down")?;
        Ok(gateway.finder.part(Party::Key([9; 32]), slot, part).await.ok().map(|(bytes, _)| bytes))
    }

    fn name(&self) -> String {
        "a gateway".into()
    }
}

impl Process {
    pub fn start(chain: &Arc<Chain>, disk: Arc<Disk>, everything: bool, rng: StdRng) -> Self {
        Self::start_on(Host::default(), chain, disk, everything, rng)
    }

    pub fn start_on(
        host: Host,
        chain: &Arc<Chain>,
        disk: Arc<Disk>,
        everything: bool,
        mut rng: StdRng,
    ) -> Self {
        let (faults, has_bad_clock) = (Arc::new(Mutex::new(Faults::default())), rng.random());
        let (world, own) = (chain.clone(), faults.clone());
        let clock = Arc::new(move || {
            let ahead_s = if has_bad_clock { own.lock().unwrap().clock_ahead_s } else { 0 };
            Time(world.now().0.saturating_add_signed(ahead_s * 1_000_000))
        });
        let (network, timing) = (chain.network, chain.network.timing);
        let archive = Archive::new(disk, network).with_seed(chain.now().0 << 8);
        let archive = archive.with_nonce_key(chain.count_start());
        let ledger = Ledger::new(archive, NodeState::new(timing), chain.clone(), VOLUME_SLOTS);
        let ledger = ledger.with_notebook(host.notebook.reopened());
        let sources = host.source.into_iter().map(|source| Box::new(source) as _).collect();
        let ledger = ledger.with_sources(Sources::of(sources), 0);
        let patience = Duration::from_secs(64).max(3 * timing.slot());
        let gateway = Gateway::new(network, ledger, chain.clone(), clock, everything, patience);
        let (gateway, mut tasks) = (Arc::new(gateway), JoinSet::new());
        let skipped_share = StdRng::seed_from_u64(chain.now().0).random();
        tasks.spawn(gateway.keeper.clone().run_from(skipped_share));
        tasks.spawn(gateway.clone().run_puts());
        let mut draws = host.reporters_seed.map(|seed| StdRng::seed_from_u64(seed ^ chain.now().0));
        let world = chain.clone();
        tasks.spawn(gateway.ledger.state.survey.clone().serve(move || {
            let hosts = draws.as_mut().map(|rng| reporters::draw(rng, timing, !has_bad_clock));
            reporters::ask(world.clone(), hosts.unwrap_or(vec![Reporter::default()]))
        }));
        let told = Arc::<Mutex<_>>::default();
        tasks.spawn(client(chain.clone(), gateway.clone(), faults.clone(), told.clone(), rng));
        Self { gateway, tasks, told, faults }
    }

    pub fn faults(&self) -> MutexGuard<'_, Faults> {
        self.faults.lock().unwrap()
    }
}

/// Gives a gateway a decision as the chain interface does, and tells whether it was taken.
pub async fn tell(gateway: &Gateway, decision: &Arc<Decision>) -> bool {
    gateway.ledger.vet(decision).await.is_ok() && gateway.ledger.state.decide(decision).is_ok()
}

async fn client(
    chain: Arc<Chain>,
    gateway: Arc<Gateway>,
    faults: Arc<Mutex<Faults>>,
    told: Arc<Mutex<BTreeSet<u64>>>,
    mut rng: StdRng,
) {
    let mut state = gateway.ledger.state.clone();
    let tell = async |gateway: &Gateway, decision: &Arc<Decision>| {
        let is_taken = tell(gateway, decision).await;
        told.lock().unwrap().insert(decision.info.slot);
        is_taken
    };
    let is_recent = |start: Time| chain.now().since(start) < chain.network.timing.custody();
    sleep(Duration::from_millis(rng.random_range(1..3000))).await;
    let slots = chain.truth().slots.clone();
    let mut decided = chain.truth().decisions.len();
    let mut announced = slots.len();
    let slots = slots.into_iter().filter(|info| is_recent(info.start)).collect();
    state.input(chain.now(), &Input::Joined(slots));
    // Half of the clients go through the old decisions from the oldest on.
    if rng.random() {
        decided = chain.truth().decisions.iter().filter(|it| !is_recent(it.1)).count();
    }
    loop {
        sleep(Duration::from_millis(500)).await;
        let (faults, now) = (*faults.lock().unwrap(), chain.now());
        let [announced_by, decided_by] = faults.lag_s.map(|it| now - Duration::from_secs(it));
        let next = chain.truth().slots.get(announced).cloned();
        if let Some(info) = next
            .filter(|info| !faults.is_silent && info.start - info.timing.notice() <= announced_by)
        {
            state.input(now, &Input::Slot(info));
            announced += 1;
        }
        if faults.is_silent {
            continue;
        }
        // Its word may be as late as its announcements, and well ahead of its decisions.
        let last = chain.truth().decisions.iter().rfind(|it| it.1 <= announced_by).cloned();
        if let Some((last, _)) = last.filter(|_| chain.truth().tells_finality) {
            state.update(|snapshot| snapshot.finality.declare(last.info.slot, announced_by));
        }
        let next = chain.truth().decisions.get(decided).filter(|it| it.1 <= decided_by).cloned();
        decided += usize::from(next.is_some());
        let news = next.filter(|_| !faults.is_careless || rng.random()).map(|it| it.0);
        let mut decisions = Vec::from_iter(news);
        // Now and then it repeats itself.
        if rng.random_bool(0.2) {
            let told = &chain.truth().decisions[..decided];
            let repeats = told.choose(&mut rng).into_iter().chain(told.last());
            decisions.extend(repeats.filter(|it| is_recent(it.1)).map(|it| it.0.clone()));
        }
        for decision in decisions {
            tell(&gateway, &decision).await;
        }
        if let Some(slot) = gateway.ledger.wanted_history() {
            let old = chain.truth().decisions.iter().find(|it| it.0.info.slot >= slot).cloned();
            gateway.ledger.take_history(Vec::from_iter(old.map(|it| Decision::clone(&it.0)))).await;
        }
        while let Some(slot) = state.read(|it| it.decisions.missing().next())
            && !faults.is_careless
        {
            let owed = chain.truth().decisions.iter().find(|it| it.0.info.slot == slot).cloned();
            let Some((decision, _)) = owed.filter(|it| it.1 <= decided_by) else { break };
            if !tell(&gateway, &decision).await {
                break;
            }
        }
    }
}
