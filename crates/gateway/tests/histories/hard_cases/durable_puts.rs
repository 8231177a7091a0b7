//! Puts that outlive their gateway's process, and the offers that other puts leave behind.

use std::collections::BTreeMap;

use larkspur_rollup::namespace::Namespace;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::PutStatus;

const ROLLUPS: u8 = 3;

fn namespace_of(rollup: u8) -> Namespace {
    format!("rollup-{rollup}").parse().unwrap()
}

impl Running {
    pub(super) async fn queue(&self, payload: &Payload) {
        let status = self.gateway.put_durably(&client(0), payload.clone()).await;
        assert!(matches!(status, Ok(PutStatus::Queued { .. })), "{status:?}");
    }

    pub(super) async fn status(&self, payload: &Payload) -> Option<PutStatus> {
        self.gateway.status(payload.id()).await.unwrap()
    }
}

impl Shelf {
    pub(super) async fn files_in(&self, folder: &'static str) -> Vec<String> {
        self.notebook.work(|files| files.list(folder)).await.unwrap()
    }
}

/// A chain that accepts so large a `share` of its blobs, and hands every other slot or so to a new builder.
pub(super) async fn unsteady_world(seed: u64, share: f64) -> World {
    let (chain, mut rng, mut _task) =
        (Chain::new(None), StdRng::seed_from_u64(seed), JoinSet::new());
    let world = chain.clone();
    _task.spawn(async move {
        loop {
            world.announce(0);
            sleep(NOTICE).await;
            let payloads = world.take_offers();
            sleep(3 * SECOND).await;
            world.decide(rng.random_bool(share).then_some(payloads));
            if rng.random() {
                world.change_builder(None);
            }
            sleep(SLOT - NOTICE - 3 * SECOND).await;
        }
    });
    sleep(SECOND).await;
    World { chain, extras: Arc::default(), _task }
}

/// Offers 90% of each blob for 20 slots, while the gateway and the builders are killed. Gives the number of 202s.
async fn storm(seed: u64) -> usize {
    let (world, shelf) = (unsteady_world(seed, 0.95).await, Shelf::with_data_dir());
    let (mut running, mut rng) = (world.start(&shelf, USUAL), StdRng::seed_from_u64(!seed));
    let mut acknowledged = BTreeMap::<u8, Vec<Payload>>::new();
    let (mean_bytes, mut ticks) =
        (NETWORK.side.capacity_bytes() * 9 / 10 / 24, tokio::time::interval(SLOT / 24));
    for _ in 0..20 * 24 {
        ticks.tick().await;
        let (rollup, length) =
            (rng.random_range(0..ROLLUPS), rng.random_range(32..2 * mean_bytes - 32));
        let bytes = (0..length).map(|_| rng.random::<u8>()).collect();
        let payload = Payload { namespace: Some(namespace_of(rollup)), ..Payload::new(bytes) };
        if running.gateway.put_durably(&client(rollup), payload.clone()).await.is_ok() {
            acknowledged.entry(rollup).or_default().push(payload);
        }
        sleep(Duration::from_millis(rng.random_range(0..300))).await;
        match rng.random_range(0..100) {
            0..2 => running = (drop(running), world.start(&shelf, USUAL)).1,
            2 => world.chain.restart_builder(),
            _ => {}
        }
    }
    sleep(20 * SLOT).await;
    for (rollup, payloads) in &acknowledged {
        let mut stream = Vec::new();
        for slot in 0..40 {
            stream.extend(
                running
                    .gateway
                    .finder
                    .list_when_settled(namespace_of(*rollup), slot)
                    .await
                    .unwrap()
                    .commitments,
            );
        }
        let mut reported = Vec::new();
        for payload in payloads {
            match running.status(payload).await {
                Some(PutStatus::Published(place)) => {
                    reported.push(Commitment::Generic(place, payload.digest))
                }
                other => panic!("seed {seed}: a put is {other:?}"),
            }
        }
        assert_eq!(stream.len(), reported.len(), "seed {seed}: a payload is there twice");
        assert!(stream == reported, "seed {seed}: the stream is out of order");
    }
    assert_eq!(shelf.files_in("spool").await, [""; 0]);
    acknowledged.values().map(Vec::len).sum()
}

#[tokio::test(start_paused = true)]
async fn durable_puts_are_published_once_and_in_order_under_kills_of_gateways_and_builders() {
    let mut acknowledged = 0;
    for seed in 0..40 {
        acknowledged += storm(seed).await;
    }
    println!("{acknowledged} of {} puts were acknowledged", 40 * 20 * 24);
    assert!(acknowledged > 40 * 20 * 24 / 2);
}

#[tokio::test(start_paused = true)]
async fn a_durable_put_behind_one_that_is_being_decided_loses_no_slot() {
    let (world, second) = (World::new().await, Payload::new("second".into()));
    let running =
        world.start(&Shelf::with_data_dir(), Setup { decisions_late: 5 * SECOND, ..USUAL });
    running.queue(&batch()).await;
    world.next_decision().await;
    let answer = running.gateway.put_durably(&client(0), second.clone()).await;
    assert!(matches!(answer, Ok(PutStatus::Queued { expected_slot: Some(1), .. })), "{answer:?}");
    sleep(2 * SLOT).await;
    assert!(
        matches!(running.status(&second).await, Some(PutStatus::Published(place)) if place.slot == 1)
    );
}

#[tokio::test(start_paused = true)]
async fn a_repeat_of_either_kind_of_put_gives_the_same_place_at_once_even_after_a_restart() {
    let (world, shelf) = (World::new().await, Shelf::with_data_dir());
    let running = world.start(&shelf, USUAL);
    assert_eq!(running.status(&batch()).await, None);
    let published = Ok(Ok(PutStatus::Published(running.put(&batch()).await)));
    assert_eq!(timeout(SECOND, running.gateway.put_durably(&client(0), batch())).await, published);
    drop(running);
    let running = world.start_untold(&shelf, USUAL);
    assert_eq!(timeout(SECOND, running.gateway.put_durably(&client(0), batch())).await, published);
}

#[tokio::test(start_paused = true)]
async fn a_durable_put_waits_for_a_very_late_decision() {
    let world = World::new().await;
    let running =
        world.start(&Shelf::with_data_dir(), Setup { decisions_late: 75 * SLOT, ..USUAL });
    running.queue(&batch()).await;
    sleep(77 * SLOT).await;
    assert!(matches!(running.status(&batch()).await, Some(PutStatus::Published(_))));
    assert_eq!(world.chain.truth().published[&batch().digest], 1);
}

#[tokio::test(start_paused = true)]
async fn a_gateway_with_no_disk_acknowledges_no_durable_put() {
    let running = World::new().await.start(&Shelf::new(), USUAL);
    assert_eq!(running.gateway.put_durably(&client(0), batch()).await, Err(PutRefusal::NoDisk));
}

#[tokio::test(start_paused = true)]
async fn a_restarted_gateway_neither_denies_nor_publishes_twice_what_it_had_offered() {
    for seed in 0..8 {
        let (world, shelf) = (unsteady_world(seed, 1.0).await, Shelf::with_data_dir());
        assert!(timeout(SECOND, world.start(&shelf, USUAL).put(&batch())).await.is_err());
        sleep(NOTICE - SECOND).await;
        let running = world.start(&shelf, USUAL);
        assert!(running.gateway.may_yet_publish(batch().digest));
        sleep(SECOND).await;
        assert!(running.gateway.may_yet_publish(batch().digest));
        assert_eq!(running.put(&batch()).await.slot, 0);
        assert!(!running.gateway.may_yet_publish(NEVER_PUT));
        // With no offer standing, a restart leaves no doubt for longer than it takes to hear the chain.
        drop(running);
        let running = world.start(&shelf, USUAL);
        sleep(SECOND).await;
        assert!(!running.gateway.may_yet_publish(NEVER_PUT));
        assert_eq!(world.chain.truth().published[&batch().digest], 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_put_is_never_expected_after_the_slot_that_has_it() {
    let world = World::new().await;
    let running = world.start(&Shelf::with_data_dir(), Setup { decisions_late: SLOT, ..USUAL });
    running.queue(&batch()).await;
    let mut latest = None;
    loop {
        match running.status(&batch()).await {
            Some(PutStatus::Queued { expected_slot, .. }) => latest = latest.max(expected_slot),
            Some(PutStatus::Published(place)) => break assert_eq!(latest, Some(place.slot)),
            status => panic!("{status:?}"),
        }
        sleep(SECOND / 200).await;
    }
}
