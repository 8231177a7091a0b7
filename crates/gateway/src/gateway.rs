//! A [`Gateway`], and the parts that it is made of.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use larkspur_chain_view::state::NodeState;
use larkspur_runtime::watch;
use larkspur_wire::{Network, Time};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Clock;
use super::admission::Admission;
use super::durable::{Arrival, Mirror, Outcomes};
use super::last_offer::LastOffer;
use super::memory::Memory;
use super::offer::Builders;
use super::order::Lines;
use super::outbox::Outbox;
use super::quota::Account;
use super::repeats::Obstacles;
use super::retrieval::finder::Finder;
use super::retrieval::keeper::Keeper;
use super::retrieval::ledger::Ledger;
use super::retrieval::wanted::Wanted;
use super::trails::Trails;

/// A gateway. It works only while its keeper [runs](Keeper::run), and [`Gateway::run_puts`] does.
pub struct Gateway {
    pub(crate) network: Network,
    pub(crate) state: NodeState,
    pub(crate) clock: Clock,
    /// The record of the chain's decisions.
    pub ledger: Arc<Ledger>,
    /// What confirms puts, and keeps the archive.
    pub keeper: Arc<Keeper>,
    /// What answers gets, and makes proofs.
    pub finder: Finder,
    /// What each ration of memory may take.
    pub memory: Memory,
    pub(crate) admission: Admission,
    pub(crate) lines: Lines,
    /// The durable puts that wait for their 202, which they get in the order of their tickets.
    pub(crate) acknowledgements: Lines,
    pub(crate) last_offer: LastOffer,
    pub(crate) obstacles: Mutex<Obstacles>,
    pub(crate) trails: Trails,
    /// The start of the last slot in which each client had a payload of over half a blob.
    pub(crate) last_large: Mutex<HashMap<u64, Time>>,
    /// The quotas of the keys that have made a put in this run.
    pub(crate) accounts: Mutex<BTreeMap<[u8; 32], Account>>,
    pub(crate) builders: Arc<dyn Builders>,
    pub(crate) are_notes_failing: AtomicBool,
    /// How many of the latest blobs in a row a probe could not read.
    pub(crate) unread_blobs: AtomicUsize,
    pub(crate) outbox: Mutex<Outbox>,
    pub(crate) outcomes: Outcomes,
    pub(crate) mirror: Mirror,
    /// The durable puts that [`Gateway::run_puts`] has yet to take over.
    pub(crate) arrivals: Mutex<Vec<Arrival>>,
    pub(crate) has_arrivals: Notify,
    /// The number of the last ticket of earlier runs, once the trails and the outbox have what those left.
    pub(crate) recalled_serial: watch::Sender<Option<u64>>,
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
        let (state, ledger) = (ledger.state.clone(), Arc::new(ledger.with_key(builders.key())));
        let keeper = Arc::new(Keeper::new(ledger.clone(), wanted.into(), clock.clone()));
        let (side, slot) = (network.side, network.timing.slot());
        let memory = Memory::new(side, slot, patience);
        let finder = Finder::new(ledger.clone(), keeper.clone(), clock.clone(), &memory);
        let admission = Admission::new(side, slot, patience, &memory);
        Self {
            network,
            state,
            clock,
            trails: Trails::new(ledger.notebook.clone()),
            recalled_serial: watch::Sender::new((!ledger.notebook.has_files()).then_some(0)),
            outcomes: Outcomes::new(ledger.clone(), keeper.clone()),
            mirror: Mirror::new(ledger.clone(), builders.key()),
            ledger,
            keeper,
            finder,
            memory,
            admission,
            lines: Lines::default(),
            acknowledgements: Lines::default(),
            last_offer: LastOffer::default(),
            obstacles: Mutex::default(),
            outbox: Mutex::default(),
            arrivals: Mutex::default(),
            has_arrivals: Notify::new(),
            last_large: Mutex::default(),
            accounts: Mutex::default(),
            builders,
            are_notes_failing: false.into(),
            unread_blobs: 0.into(),
        }
    }
}
