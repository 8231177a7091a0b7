//! A [`Gateway`], and the parts that it is made of.

use std::collections::HashMap;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};
use std::time::Duration;

use larkspur_chain_view::state::NodeState;
use larkspur_rollup::bundle::Digest;
use larkspur_runtime::watch;
use larkspur_wire::{Network, Time};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::JoinSet;

use super::Clock;
use super::admission::Admission;
use super::arrears::Arrears;
use super::offer::Builders;
use super::order::Lines;
use super::outbox::Arrival;
use super::outbox::Outbox;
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
    pub(crate) admission: Admission,
    pub(crate) lines: Lines,
    /// The digests of the puts in progress. Each of those keeps its entry alive.
    pub(crate) in_progress: Mutex<HashMap<Digest, Weak<()>>>,
    pub(crate) trails: Trails,
    /// The start of the last slot in which each client had a payload of over half a blob.
    pub(crate) last_large: Mutex<HashMap<u64, Time>>,
    /// Saves the quotas of puts whose clients have hung up. A stop ends it, so the puts that it cuts short are free.
    pub(crate) late_saves: Mutex<JoinSet<()>>,
    pub(crate) arrears: Arrears,
    pub(crate) builders: Arc<dyn Builders>,
    pub(crate) are_notes_failing: AtomicBool,
    pub(crate) outbox: Outbox,
    /// The durable puts that [`Gateway::run_puts`] has yet to take over.
    pub(crate) arrivals: Mutex<Vec<Arrival>>,
    pub(crate) has_arrivals: Notify,
    /// Whether the trails and the outbox have what earlier runs left.
    pub(crate) is_recalled: watch::Sender<bool>,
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
        let (state, ledger) = (ledger.state.clone(), Arc::new(ledger));
        let keeper = Arc::new(Keeper::new(ledger.clone(), wanted.into()));
        let finder = Finder::new(ledger.clone(), keeper.clone(), clock.clone());
        let admission = Admission::new(network.side, network.timing.slot(), patience);
        Self {
            network,
            state,
            clock,
            trails: Trails::new(ledger.notebook.clone()),
            is_recalled: watch::Sender::new(!ledger.notebook.has_files()),
            ledger,
            keeper,
            finder,
            admission,
            lines: Lines::default(),
            in_progress: Mutex::default(),
            outbox: Outbox::default(),
            arrivals: Mutex::default(),
            has_arrivals: Notify::new(),
            last_large: Mutex::default(),
            late_saves: Mutex::default(),
            arrears: Arrears::default(),
            builders,
            are_notes_failing: false.into(),
        }
    }
}
