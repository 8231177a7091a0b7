//! A chain of any timing, with the real queue of its builders, and gateways on it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use larkspur_builder::{Offer, Queue, Sender, Standing};
use larkspur_chain_view::state::NodeState;
use larkspur_chain_view::testing;
use larkspur_http::Party;
use larkspur_objects::store::Store;
use larkspur_protocol::Input;
use larkspur_rollup::bundle::{Digest, Payload};
use larkspur_runtime::Observer;
use larkspur_wire::{Keys, Network, PublicKey, SlotBuilder, SlotInfo, Time, Timing};
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::super::chain::{Chain, NETWORK, builder_key};
use super::super::process::tell;
use super::{Faults, Weakness};
use crate::Gateway;
use crate::notebook::Notebook;
use crate::offer::{Answer, Builders};
use crate::retrieval::archive::Archive;
use crate::retrieval::index::VOLUME_SLOTS;
use crate::retrieval::ledger::Ledger;

/// How many slots a history has, besides those of a long stop.
pub const SLOTS: u32 = 120;
/// How far the builders' clocks are behind.
const SKEW: Duration = Duration::from_millis(300);

pub struct World {
    pub chain: Arc<Chain>,
    pub network: Network,
    slots: Vec<Slot>,
    queues: Vec<Mutex<Queue>>,
    /// How long after its start a slot's decision is told.
    decided_after: Duration,
    /// The slots in which no blob is accepted.
    pub outage: Range<u32>,
    /// For how many slots the gateways stop once.
    pub stop: u32,
    /// What each accepted blob holds.
    pub blobs: Mutex<BTreeMap<u64, Vec<Digest>>>,
    weakness: Option<Weakness>,
}

struct Slot {
    info: Arc<SlotInfo>,
    builder: u8,
    is_accepted: bool,
}

impl World {
    /// Draws a chain for a history with these `faults`.
    pub fn draw(rng: &mut StdRng, faults: Faults, weakness: Option<Weakness>) -> Arc<Self> {
        let lengths = match faults {
            Faults::All => [2000, 12_000, 30_000, 60_000],
            _ => [4000, 12_000, 12_000, 30_000],
        };
        let slot_ms = *lengths.choose(rng).unwrap();
        let stop = match faults == Faults::All && slot_ms > 2000 && rng.random() {
            true => (rng.random_range(20 * 60_000..150 * 60_000) / slot_ms) as u32,
            false => 0,
        };
        let notice_ms = match faults > Faults::OfDataDir {
            true => rng.random_range(1500..=slot_ms),
            false => *[1500, slot_ms * 2 / 3, slot_ms].choose(rng).unwrap(),
        };
        let timing = Timing::new(slot_ms, (slot_ms / 3).max(1000), Some(notice_ms), 3600).unwrap();
        let network = Network { timing, ..NETWORK };
        let (chain, mut builder) = (Chain::of(network, None), 0);
        let outage = if rng.random_bool(0.2) { 10..60 } else { 0..0 };
        let slots = Vec::from_iter((0..SLOTS + stop).map(|slot| {
            builder += u8::from(slot > 0 && rng.random_bool(0.3) && builder < u8::MAX);
            let start = chain.now() + timing.slot() * (slot + 1);
            let own = SlotBuilder { key: builder_key(builder).public(), ..testing::BUILDER };
            let info = SlotInfo { builder: own, timing, ..testing::slot(slot.into(), start) };
            let is_accepted = rng.random_bool(0.95) && !outage.contains(&slot);
            Slot { info: Arc::new(info), builder, is_accepted }
        }));
        let queues = (0..=builder).map(|_| Queue::new(network.capacity(), timing).into()).collect();
        let decided_after =
            timing.slot().mul_f64(*[0.3, 0.3, 0.9, 1.25, 3.25].choose(rng).unwrap());
        let blobs = Mutex::default();
        Arc::new(Self {
            chain,
            network,
            slots,
            queues,
            decided_after,
            outage,
            stop,
            blobs,
            weakness,
        })
    }

    async fn until(&self, time: Time) {
        sleep(time.since(self.chain.now())).await;
    }

    /// Builds and decides each slot in its time.
    pub async fn run(self: Arc<Self>) {
        let mut builder = 0;
        for slot in &self.slots {
            self.until(slot.info.start + SKEW).await;
            let queue = &self.queues[usize::from(slot.builder)];
            let blob = queue.lock().take(slot.info.start, Instant::now().into_std());
            if std::mem::replace(&mut builder, slot.builder) != slot.builder {
                self.chain.change_builder(None);
            }
            self.chain.announce(0);
            *self.chain.truth().slots.last_mut().unwrap() = slot.info.clone();
            let digests =
                slot.is_accepted.then(|| blob.iter().map(|payload| payload.digest).collect());
            self.blobs.lock().extend(digests.map(|digests| (slot.info.slot, digests)));
            self.chain.decide(slot.is_accepted.then_some(blob));
            let kept = self.network.timing.slots_in(self.network.timing.custody()) as u64;
            self.chain.truth().custody.retain(|held, _| held + kept >= slot.info.slot);
        }
    }

    /// Starts the gateway with this `number`, and its consensus client.
    pub fn start(
        self: &Arc<Self>,
        number: u8,
        store: Arc<dyn Store>,
        notebook: Notebook,
    ) -> (Arc<Gateway>, JoinSet<()>) {
        let (timing, chain) = (self.network.timing, self.chain.clone());
        let archive = Archive::new(store, self.network).with_seed(self.chain.now().0 << 8);
        let archive = archive.with_nonce_key(chain.count_start());
        let ledger = Ledger::new(archive, NodeState::new(timing), chain.clone(), VOLUME_SLOTS);
        let (port, clock) =
            (Arc::new(OfferPort(self.clone(), number)), Arc::new(move || chain.now()));
        let (ledger, patience) = (ledger.with_notebook(notebook), 4 * timing.slot());
        let gateway = Arc::new(Gateway::new(self.network, ledger, port, clock, false, patience));
        let mut tasks = JoinSet::new();
        tasks.spawn(gateway.keeper.clone().run_from(0.0));
        tasks.spawn(gateway.clone().run_puts());
        tasks.spawn(self.clone().announce_to(gateway.ledger.state.clone()));
        tasks.spawn(self.clone().decide_for(gateway.clone()));
        (gateway, tasks)
    }

    async fn announce_to(self: Arc<Self>, mut state: NodeState) {
        let announced = |slot: &Slot| slot.info.start - self.network.timing.notice();
        let (past, coming) = self
            .slots
            .split_at(self.slots.partition_point(|slot| announced(slot) < self.chain.now()));
        let joined = Input::Joined(past.iter().map(|slot| slot.info.clone()).collect());
        state.input(self.chain.now(), &joined);
        for slot in coming {
            self.until(announced(slot)).await;
            state.input(self.chain.now(), &Input::Slot(slot.info.clone()));
        }
    }

    /// Tells each new decision, and only then those that are missing, as the example client does.
    async fn decide_for(self: Arc<Self>, gateway: Arc<Gateway>) {
        let joined = self.chain.now();
        for Slot { info, .. } in
            self.slots.iter().filter(|slot| joined < slot.info.start + self.decided_after)
        {
            self.until(info.start + self.decided_after).await;
            let mut next = Some(info.slot);
            while let Some(slot) = next {
                let decision = self.chain.truth().decisions[slot as usize].0.clone();
                assert!(tell(&gateway, &decision).await);
                next = gateway.ledger.state.read(|snapshot| snapshot.decisions.missing().next());
            }
        }
    }
}

struct OfferPort(Arc<World>, u8);

#[async_trait]
impl Builders for OfferPort {
    async fn offer(
        &self,
        info: &SlotInfo,
        client: u64,
        payload: &Payload,
        standing: Standing,
    ) -> Answer {
        sleep(Duration::from_millis(payload.digest.0[0].into())).await;
        let sender = Sender { gateway: Party::Key(self.key().0), client };
        let mut offer = Offer { sender, start: Some(info.start), standing };
        match self.0.weakness {
            Some(Weakness::OffersNameNoPredecessor) => offer.standing.after = None,
            Some(Weakness::OffersOutliveTheirWindow) => {
                offer.start = Some(info.start + 3 * info.timing.slot())
            }
            _ => {}
        }
        let mut queue = self.0.queues[usize::from(self.0.slots[info.slot as usize].builder)].lock();
        let queued =
            queue.offer(payload.id(), Some(payload.clone()), offer, Instant::now().into_std());
        queued.map_or(Answer::Full, |()| Answer::Queued)
    }

    fn key(&self) -> PublicKey {
        PublicKey([self.1; 32])
    }

    fn are_out_of_reach(&self) -> bool {
        false
    }
}
