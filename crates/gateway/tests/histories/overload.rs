//! Real gateways and a builder's real queue under loads that last, in virtual time, on a chain that
//! accepts every blob.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use larkspur_builder::{Offer, Sender, Standing};
use larkspur_chain_view::state::NodeState;
use larkspur_grid::Side;
use larkspur_http::Party;
use larkspur_protocol::Input;
use larkspur_rollup::bundle::Payload;
use larkspur_runtime::Observer;
use larkspur_wire::{DEADLINE, NOTICE, Network, SLOT, SlotInfo};
use object_store::memory::InMemory;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::chain::{Chain, NETWORK};
use super::process::tell;
use crate::offer::{Answer, Builders};
use crate::retrieval::archive::Archive;
use crate::retrieval::ledger::Ledger;
use crate::{Client, Gateway, PutRefusal};

const BLOB: usize = 128 << 10;
const SLOTS: u32 = 100;
const PATIENCE: Duration = Duration::from_secs(64);

/// Clients that together offer a steady `share` of the blobs, each put at a random gateway.
#[derive(Clone, Copy)]
struct Load {
    clients: u8,
    share: f64,
    lengths: (usize, usize),
}

const MODEST: Load = Load { clients: 3, share: 0.18, lengths: (1 << 10, 4 << 10) };
const HOG: Load = Load { clients: 1, share: 2.0, lengths: (1 << 10, BLOB / 4) };
const WHALE: Load = Load { clients: 1, share: 0.25, lengths: (BLOB, BLOB) };
const CROWD: Load = Load { clients: 64, share: 1.5, lengths: (1 << 10, 4 << 10) };

/// What became of the puts of one load.
#[derive(Clone, Debug, Default)]
struct Outcome {
    /// For each confirmed put, how long it was until the chain accepted its blob.
    waits: Vec<Duration>,
    refused_at_once: usize,
    lapsed: usize,
}

impl Outcome {
    fn p99(&self) -> Duration {
        let mut waits = self.waits.clone();
        waits.sort();
        waits[(waits.len() * 99).div_ceil(100) - 1]
    }
}

/// One gateway's connection to the builder, which knows it by this key.
struct OfferPort(Arc<Chain>, Party);

#[async_trait]
impl Builders for OfferPort {
    async fn offer(
        &self,
        _: &SlotInfo,
        client: u64,
        payload: &Payload,
        standing: Standing,
    ) -> Answer {
        let sender = Sender { gateway: self.1, client };
        self.0.queue(payload, Offer { sender, start: None, standing }, Instant::now())
    }

    fn are_out_of_reach(&self) -> bool {
        false
    }
}

async fn gateway(chain: &Arc<Chain>, network: Network, number: u8) -> Gateway {
    let archive = Archive::new(Arc::new(InMemory::new()), network);
    archive.name_if_new().await.unwrap();
    let ledger = Ledger::new(archive, NodeState::default(), chain.clone(), SLOTS.into());
    ledger.state.clone().input(chain.now(), &Input::Joined(Vec::new()));
    let (port, world) = (OfferPort(chain.clone(), Party::Key([number; 32])), chain.clone());
    let clock = Arc::new(move || world.now());
    Gateway::new(network, ledger, Arc::new(port), clock, false, PATIENCE)
}

struct Bench {
    chain: Arc<Chain>,
    gateways: Vec<Arc<Gateway>>,
    outcomes: Mutex<Vec<Outcome>>,
}

impl Bench {
    async fn put(self: Arc<Self>, load: usize, gateway: u8, client: Client, payload: Payload) {
        let began = self.chain.now();
        let ended = self.gateways[usize::from(gateway)].put(&client, &payload).await;
        let outcome = &mut self.outcomes.lock().unwrap()[load];
        match ended {
            Ok(place) => {
                let (_, decided_at) = self.chain.truth().decisions[place.slot as usize];
                outcome.waits.push(decided_at.since(began));
            }
            Err(PutRefusal::Overloaded) => outcome.refused_at_once += 1,
            Err(_) => outcome.lapsed += 1,
        }
    }

    async fn send(self: Arc<Self>, number: usize, load: Load) {
        let (mut rng, (least, most)) = (StdRng::seed_from_u64(number as u64), load.lengths);
        loop {
            let length = least as f64 * (most as f64 / least as f64).powf(rng.random());
            let mut bytes = vec![0; self.gateways[0].payload_bytes_max().min(length as usize)];
            rng.fill(&mut bytes[..32]);
            let name = rng.random_range(0..load.clients).to_string();
            let party = if load.clients == 1 {
                Party::Key([number as u8; 32])
            } else {
                Party::Address([number as u8; 4].into())
            };
            let client = Client { party, name, quota: None };
            let gateway = rng.random_range(0..self.gateways.len() as u8);
            larkspur_runtime::tasks::errand(self.clone().put(
                number,
                gateway,
                client,
                Payload::new(bytes.into()),
            ));
            sleep(SLOT.mul_f64(length / (load.share * BLOB as f64))).await;
        }
    }

    /// Announces a slot, accepts its blob at the deadline, and says how many bytes of payloads it has.
    async fn play_slot(&self, builders_change: bool, slots_late: usize) -> usize {
        self.chain.announce(0);
        let announcement = Input::Slot(self.chain.truth().slots.last().unwrap().clone());
        for gateway in &self.gateways {
            gateway.ledger.state.clone().input(self.chain.now(), &announcement);
        }
        sleep(NOTICE).await;
        let blob = self.chain.take_offers();
        let bytes = blob.iter().map(|it| it.bytes.len()).sum();
        if builders_change {
            self.chain.change_builder((slots_late == 0).then_some(&blob));
        }
        sleep(DEADLINE).await;
        self.chain.decide(Some(blob));
        let told = self.chain.truth().decisions.iter().rev().nth(slots_late).cloned();
        let Some((decision, _)) = told else { return bytes };
        for gateway in &self.gateways {
            assert!(tell(gateway, &decision).await);
        }
        bytes
    }
}

/// Returns the outcome of each load, and the median fill of a blob.
async fn run<const N: usize>(gateways: u8, loads: [Load; N]) -> ([Outcome; N], f64) {
    run_with(false, gateways, loads).await
}

async fn run_with<const N: usize>(
    builders_change: bool,
    gateways: u8,
    loads: [Load; N],
) -> ([Outcome; N], f64) {
    run_late(0, builders_change, gateways, loads).await
}

/// The same on a chain whose decisions come so many slots late.
async fn run_late<const N: usize>(
    slots_late: usize,
    builders_change: bool,
    gateways: u8,
    loads: [Load; N],
) -> ([Outcome; N], f64) {
    let network = Network { side: Side::new(2 * Side::MIN.get()).unwrap(), ..NETWORK };
    assert_eq!(network.side.capacity_bytes(), BLOB);
    let chain = Chain::of(network, None);
    let gateways = (0..gateways).map(|number| gateway(&chain, network, number));
    let gateways =
        futures_util::future::join_all(gateways).await.into_iter().map(Arc::new).collect();
    let bench = Arc::new(Bench { chain, gateways, outcomes: vec![Outcome::default(); N].into() });
    // Dropping the set ends these tasks.
    let mut tasks = JoinSet::new();
    for gateway in &bench.gateways {
        tasks.spawn(gateway.keeper.clone().run());
        tasks.spawn(gateway.clone().run_puts());
    }
    for (number, load) in loads.into_iter().enumerate() {
        tasks.spawn(bench.clone().send(number, load));
    }
    sleep(SLOT - NOTICE).await;
    let mut fills = Vec::new();
    for _ in 0..SLOTS {
        fills.push(bench.play_slot(builders_change, slots_late).await);
    }
    fills.sort();
    let outcomes = bench.outcomes.lock().unwrap().clone();
    (outcomes.try_into().unwrap(), fills[fills.len() / 2] as f64 / BLOB as f64)
}

#[tokio::test(start_paused = true)]
async fn busy_clients_do_not_crowd_out_the_modest_ones_of_their_gateways() {
    for (gateways, hogs, slots_max) in [(1, 1, 1), (1, 4, 1), (3, 1, 2)] {
        let ([modest, _], fill) = run(gateways, [MODEST, Load { clients: hogs, ..HOG }]).await;
        assert_eq!((modest.refused_at_once, modest.lapsed), (0, 0));
        assert!(modest.p99() <= slots_max * SLOT + DEADLINE, "{:?}", modest.p99());
        assert!(fill >= 0.95);
    }
}

#[tokio::test(start_paused = true)]
async fn whole_blobs_pass_a_hog_and_cost_modest_clients_one_slot() {
    let ([modest, _, whale], _) = run(1, [MODEST, HOG, WHALE]).await;
    for served in [modest, whale] {
        assert_eq!((served.refused_at_once, served.lapsed), (0, 0));
        assert!(served.p99() <= 2 * SLOT + DEADLINE, "{:?}", served.p99());
    }
}

/// The aim is none. The order of tasks is not fixed, so a few of each thousand are let pass.
#[tokio::test(start_paused = true)]
async fn a_hog_and_whole_blobs_cost_modest_clients_under_one_put_in_a_hundred() {
    let mut lost = Vec::new();
    for gateways in 1..=4 {
        for (clients, whole_blobs) in [(3, 0.25), (1, 0.25), (1, 0.5)] {
            let loads = [Load { clients, ..MODEST }, HOG, Load { share: whole_blobs, ..WHALE }];
            let ([Outcome { waits, refused_at_once, lapsed }, ..], _) = run(gateways, loads).await;
            lost.extend((100 * (refused_at_once + lapsed) >= waits.len()).then(|| {
                format!(
                    "{gateways} gateways, {clients} modest keys, {whole_blobs} in whole blobs: \
                     {refused_at_once} refused, {lapsed} lapsed, {} served",
                    waits.len()
                )
            }));
        }
    }
    assert!(lost.is_empty(), "BROKEN: {lost:#?}");
}

#[tokio::test(start_paused = true)]
async fn a_sender_of_whole_blobs_does_not_take_one_from_each_of_many_builders() {
    for gateways in [1, 3] {
        let ([modest, whale], _) =
            run_with(true, gateways, [MODEST, Load { share: 2.0, ..WHALE }]).await;
        assert_eq!((modest.refused_at_once, modest.lapsed), (0, 0));
        assert!(modest.p99() <= 2 * SLOT + DEADLINE, "{:?}", modest.p99());
        assert!((40..=51).contains(&whale.waits.len()), "{} of {SLOTS}", whale.waits.len());
    }
}

#[tokio::test(start_paused = true)]
async fn among_many_builders_a_sender_of_whole_blobs_gets_an_equal_share_beside_three_busy_ones() {
    let loads = [Load { clients: 3, share: 3.0, ..HOG }, Load { share: 2.0, ..WHALE }];
    let ([_, whale], _) = run_with(true, 1, loads).await;
    assert!((20..=28).contains(&whale.waits.len()), "{} of {SLOTS}", whale.waits.len());
}

#[tokio::test(start_paused = true)]
async fn among_many_builders_a_sender_of_whole_blobs_shuts_out_no_smaller_large_payload() {
    for (gateways, length) in [(1, BLOB * 6 / 10), (3, BLOB * 6 / 10), (1, BLOB * 9 / 10)] {
        let smaller = Load { share: 0.1, lengths: (length, length), ..WHALE };
        let ([modest, smaller, _], _) =
            run_with(true, gateways, [MODEST, smaller, Load { share: 1.0, ..WHALE }]).await;
        assert_eq!((modest.refused_at_once, modest.lapsed, smaller.refused_at_once), (0, 0, 0));
        // To a builder, one key at three gateways is three senders, and each has a turn.
        assert!(
            smaller.lapsed < gateways.into(),
            "{length} bytes, {gateways} gateways: {smaller:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn among_many_builders_whole_blobs_within_their_share_pass_a_hog() {
    let ([modest, _, whale], _) = run_with(true, 1, [MODEST, HOG, WHALE]).await;
    assert_eq!([modest, whale].map(|it| (it.refused_at_once, it.lapsed)), [(0, 0); 2]);
}

#[tokio::test(start_paused = true)]
async fn whole_blobs_get_a_third_at_most_among_many_builders_where_decisions_are_late() {
    let loads = [Load { clients: 3, share: 3.0, ..HOG }, Load { share: 2.0, ..WHALE }];
    let ([_, whale], _) = run_late(1, true, 1, loads).await;
    assert!((20..=34).contains(&whale.waits.len()), "{} of {SLOTS}", whale.waits.len());
}

#[tokio::test(start_paused = true)]
async fn whole_blobs_cost_modest_clients_no_put_among_many_builders_where_decisions_are_late() {
    let ([modest, _], _) = run_late(1, true, 1, [MODEST, Load { share: 2.0, ..WHALE }]).await;
    assert_eq!(modest.lapsed, 0, "modest puts have lapsed");
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug admitted-13: modest puts have lapsed"]
async fn whole_blobs_cost_modest_clients_no_put_where_decisions_are_two_slots_late() {
    let ([modest, _], _) = run_late(2, true, 1, [MODEST, Load { share: 2.0, ..WHALE }]).await;
    assert_eq!(modest.lapsed, 0, "modest puts have lapsed");
}

#[tokio::test(start_paused = true)]
async fn what_the_blobs_cannot_hold_is_refused_at_once() {
    cov_mark::check!(offer_is_hopeless);
    for gateways in [1, 3] {
        let ([crowd], fill) = run(gateways, [CROWD]).await;
        assert!(crowd.refused_at_once > 0 && fill >= 0.95);
        assert_eq!(crowd.lapsed, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn below_the_capacity_every_put_is_in_the_next_blob() {
    for gateways in [1, 3] {
        let ([crowd], _) = run(gateways, [Load { share: 0.9, ..CROWD }]).await;
        assert_eq!((crowd.refused_at_once, crowd.lapsed), (0, 0));
        assert!(crowd.p99() <= SLOT + DEADLINE);
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug open-26: modest puts were refused"]
async fn modest_clients_are_served_beside_a_crowd() {
    // Each wants under half of an equal share.
    let loads = [Load { share: 0.02, ..MODEST }, Load { share: 10.0, ..CROWD }];
    let ([modest, _], _) = run(1, loads).await;
    let (failed, served) = (modest.refused_at_once + modest.lapsed, modest.waits.len());
    assert!(
        failed == 0 && served > 0,
        "modest puts were refused: {failed}, beside {served} served"
    );
}
