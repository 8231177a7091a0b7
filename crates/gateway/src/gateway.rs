//! A [`Gateway`], and the parts that it is made of.

use std::sync::Arc;
use std::time::Duration;

use larkspur_chain_view::state::NodeState;
use larkspur_http::ration::Ration;
use larkspur_rollup::bundle::{PAYLOADS_MAX, payload_bytes_max};
use larkspur_runtime::watch;
use larkspur_wire::{Network, SlotInfo, Time};
use parking_lot::Mutex;
use tokio::sync::{Notify, RwLock};
use tokio::time::Instant;

use crate::admission::Admission;
use crate::memory::Memory;
use crate::offer::Builders;
use crate::order::Lines;
use crate::puts::jobs::{Arrivals, Jobs};
use crate::puts::log::Log;
use crate::puts::spool::Spools;
use crate::retrieval::clock::Clock;
use crate::retrieval::finder::Finder;
use crate::retrieval::keeper::Keeper;
use crate::retrieval::ledger::Ledger;
use crate::retrieval::wanted::Wanted;
use crate::sight::Sight;

/// How many ordinary puts may be unsettled. One whose client has hung up counts until its window is decided.
const UNSETTLED_MAX: usize = 2 * PAYLOADS_MAX;

/// How far a gateway has got with what earlier runs have left.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    Started,
    /// It has read the log, and cannot yet look for the queue of an earlier version. Ordinary puts go ahead.
    Read,
    /// It has read the log, and every open put has its job.
    Recalled,
    /// Both `data_dir` and the archive have the spools of those puts.
    Copied,
}

/// A gateway. It works only while its keeper [runs](Keeper::run), and [`Gateway::run_puts`] does.
pub struct Gateway {
    pub(crate) network: Network,
    pub(crate) state: NodeState,
    pub(crate) clock: Clock,
    /// When this run began, by the wall clock and by the steady one.
    pub(crate) started: (Time, Instant),
    /// The record of the chain's decisions.
    pub ledger: Arc<Ledger>,
    /// What confirms puts, and keeps the archive.
    pub keeper: Arc<Keeper>,
    /// What answers gets, and makes proofs.
    pub finder: Finder,
    /// What each ration of memory may take.
    pub memory: Memory,
    pub(crate) admission: Admission,
    pub(crate) builders: Arc<dyn Builders>,
    pub(crate) sight: Sight,
    /// The ordinary puts, which are confirmed in the order in which they came.
    pub(crate) lines: Lines,
    /// The durable puts that wait for their 202, which they get in the order of their turns.
    pub(crate) acknowledgements: Lines,
    pub(crate) log: Log,
    pub(crate) spools: Spools,
    /// Read while a spool is repaired. To write it is to wait for the repairs that have begun.
    pub(crate) spool_upkeep: RwLock<()>,
    /// Whoever appends to the log holds this lock, and takes it before the log's.
    pub(crate) jobs: Mutex<Jobs>,
    pub(crate) places: Ration,
    pub(crate) arriving: Arrivals,
    /// Wakes the planner.
    pub(crate) has_news: Notify,
    pub(crate) wants_records: Notify,
    pub(crate) stage: watch::Sender<Stage>,
    /// Whether the outcomes of earlier versions have been taken in.
    pub(crate) has_migrated: watch::Sender<bool>,
}

impl Gateway {
    /// A gateway on `ledger`, which archives the payloads of others that are `wanted` too. A
    /// put waits for `patience` at most.
    pub fn new(
        network: Network,
        ledger: Ledger,
        builders: Arc<dyn Builders>,
        clock: Clock,
        wanted: impl Into<Wanted>,
        patience: Duration,
    ) -> Self {
        let memory = Memory::new(&network, patience, None);
        Self::within(memory, ledger, builders, clock, wanted, patience)
    }

    /// The same in so much `memory`.
    pub fn within(
        memory: Memory,
        ledger: Ledger,
        builders: Arc<dyn Builders>,
        clock: Clock,
        wanted: impl Into<Wanted>,
        patience: Duration,
    ) -> Self {
        let network = ledger.archive.network;
        let (state, ledger) = (ledger.state.clone(), Arc::new(ledger.with_key(builders.key())));
        let keeper = Arc::new(Keeper::new(ledger.clone(), wanted.into(), clock.clone()));
        Self {
            network,
            state,
            started: (clock(), Instant::now()),
            finder: Finder::new(ledger.clone(), keeper.clone(), clock.clone(), &memory),
            admission: Admission::new(network.timing.slot(), patience, &memory),
            sight: Sight::new(ledger.clone(), keeper.clone(), clock.clone(), patience),
            log: Log::new(ledger.clone(), builders.key()),
            spools: Spools::new(ledger.clone()),
            clock,
            ledger,
            keeper,
            memory,
            builders,
            lines: Lines::default(),
            acknowledgements: Lines::default(),
            spool_upkeep: RwLock::default(),
            jobs: Mutex::default(),
            places: Ration::new("puts whose outcome is not known", UNSETTLED_MAX, 1.0),
            arriving: Arrivals::default(),
            has_news: Notify::new(),
            wants_records: Notify::new(),
            stage: watch::Sender::new(Stage::Started),
            has_migrated: watch::Sender::new(false),
        }
    }

    /// The length of the longest payload that this gateway takes.
    pub fn payload_bytes_max(&self) -> usize {
        payload_bytes_max(self.memory.blob_bytes)
    }

    /// The length of the payload that fills a blob.
    pub(crate) fn filling_bytes(&self) -> usize {
        payload_bytes_max(self.network.capacity())
    }

    /// Waits until the start has reached `stage`.
    pub(crate) async fn reach(&self, stage: Stage) {
        let mut reached = self.stage.subscribe();
        while *reached.borrow_and_update() < stage {
            reached.changed().await.expect("the gateway is a sender");
        }
    }

    /// A stamp for a new record.
    pub(crate) fn stamp(&self) -> u64 {
        self.log.book().stamp((self.clock)())
    }

    pub(crate) fn latest_announced(&self) -> Option<Arc<SlotInfo>> {
        self.state.read(|snapshot| snapshot.schedule.slots.values().next_back().cloned())
    }

    /// The time between the chain's slots.
    pub(crate) fn pace(&self) -> Duration {
        self.state.read(|snapshot| snapshot.schedule.pace())
    }

    /// How long the chain has lately taken to decide a slot.
    pub(crate) fn finality(&self) -> Duration {
        self.state.read(|snapshot| snapshot.finality.delay())
    }
}
