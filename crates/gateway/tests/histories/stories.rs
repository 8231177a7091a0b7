//! Short histories that are written by hand, for what chance would not bring about.

use std::sync::Arc;
use std::time::Duration;

use bytes::BufMut;
use futures_util::future::join_all;
use larkspur_grid::{Layout, Side};
use larkspur_http::Party;
use larkspur_rollup::bundle::{Digest, Payload};
use larkspur_rollup::commitment::Commitment;
use larkspur_wire::{HeaderId, NOTICE, Network, SLOT, Time, Timing};
use object_store::memory::InMemory;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::{sleep, timeout};

use super::chain::{Chain, NETWORK};
use super::disk::{Condition, Disk};
use super::process::Process;
use crate::retrieval::archive::Archive;
use crate::retrieval::catalogue::Catalogue;
use crate::retrieval::finder::GetRefusal;
use crate::retrieval::index::{VOLUME_SLOTS, Volume};
use crate::retrieval::record::{Listing, Record};
use crate::{Client, PutRefusal};

fn rng() -> StdRng {
    StdRng::seed_from_u64(0)
}

fn start(everything: bool) -> (Arc<Chain>, Process) {
    let chain = Chain::new(None);
    let process = Process::start(&chain, Disk::new(rng(), None), everything, rng());
    (chain, process)
}

async fn publish(chain: &Chain, skipped: u64, payload: &Payload) {
    chain.announce(skipped);
    sleep(NOTICE).await;
    chain.decide(Some(vec![payload.clone()]));
    sleep(SLOT - NOTICE).await;
}

#[tokio::test(start_paused = true)]
async fn a_put_that_was_offered_for_a_skipped_slot_is_indexed_under_the_slot_that_has_it() {
    let ((chain, process), payload) = (start(false), Payload::new("a batch".into()));
    publish(&chain, 7, &payload).await;
    assert_eq!(process.gateway.keeper.confirm(5, &payload).await.map(|it| it.slot), Ok(7));
    assert_eq!(process.gateway.ledger.archive.slot_of(payload.digest).await, Ok(7));
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_a_payload_that_has_no_proof_is_kept_but_displaces_none_that_has() {
    let ((chain, process), payload) = (start(true), Payload::new("a batch".into()));
    let (gateway, name) = (&process.gateway, Commitment::Keccak(payload.digest));
    for (is_spoilt, proven_in) in
        [(true, Err(GetRefusal::Unprovable)), (false, Ok(1)), (true, Ok(1))]
    {
        chain.truth().spoils_blobs = is_spoilt;
        publish(&chain, 0, &payload).await;
        let slot = chain.truth().slots.len() as u64 - 1;
        assert_eq!(gateway.keeper.confirm(slot, &payload).await.is_err(), is_spoilt);
        chain.truth().custody.clear();
        assert_eq!(gateway.finder.get(&name).await, Ok(payload.bytes.clone()));
        assert_eq!(gateway.finder.prove(&name).await.map(|it| it.accepted.context.slot), proven_in);
    }
}

#[tokio::test(start_paused = true)]
async fn a_ledger_that_is_to_begin_in_the_future_denies_nothing_until_then() {
    let (chain, payload) = (Chain::new(None), Payload::new("a batch".into()));
    publish(&chain, 0, &payload).await;
    sleep(larkspur_wire::RETENTION).await;
    chain.truth().custody.clear();
    let process = Process::start(&chain, Disk::new(rng(), None), false, rng());
    process.gateway.ledger.archive.begin(10).await.unwrap();
    for (skipped, refusal) in [(0, GetRefusal::Behind), (10, GetRefusal::Unknown)] {
        publish(&chain, skipped, &payload).await;
        let run_chain = async {
            publish(&chain, 0, &payload).await;
            publish(&chain, 0, &payload).await;
        };
        let ask = process.gateway.finder.get(&Commitment::Keccak(Digest([7; 32])));
        assert_eq!(tokio::join!(ask, run_chain).0, Err(refusal));
    }
}

#[tokio::test(start_paused = true)]
async fn a_decision_that_comes_just_before_the_next_slot_does_not_publish_a_payload_twice() {
    for early_ms in (0..1000).step_by(10) {
        let (chain, payload) = (Chain::new(None), Payload::new("a batch".into()));
        let process = Process::start(&chain, Disk::new(rng(), None), false, rng());
        let client = Client { party: Party::Key([0; 32]), name: String::new(), quota: None };
        let run_chain = async {
            // The first blob leaves the offer waiting, and the gateway hears of that very late.
            chain.announce(0);
            sleep(NOTICE).await;
            process.faults().lag_s = [0, 60];
            chain.decide(Some(Vec::new()));
            sleep(SLOT - NOTICE).await;
            chain.announce(0);
            sleep(NOTICE - Duration::from_millis(early_ms)).await;
            let (decision, _) = chain.truth().decisions[0].clone();
            process.gateway.ledger.state.decide(&decision).unwrap();
            sleep(Duration::from_millis(early_ms)).await;
            process.faults().lag_s = [0, 0];
            chain.decide(Some(chain.take_offers()));
            sleep(SLOT - NOTICE).await;
        };
        let (place, ()) = tokio::join!(process.gateway.put(&client, &payload), run_chain);
        assert_eq!((place.map(|it| it.slot), chain.take_offers()), (Ok(1), Vec::new()));
    }
}

#[tokio::test(start_paused = true)]
async fn puts_go_on_while_the_chain_has_yet_to_shorten_its_slots() {
    let timing = Timing::new(3000, 1000, None, 3600).unwrap();
    let chain = Chain::of(Network { timing, ..NETWORK }, None);
    let process = Process::start(&chain, Disk::new(rng(), None), false, rng());
    let client = Client { party: Party::Key([0; 32]), name: String::new(), quota: None };
    let run_chain = async {
        loop {
            chain.announce(0);
            sleep(timing.notice()).await;
            let payloads = chain.take_offers();
            sleep(timing.deadline()).await;
            chain.decide(Some(payloads));
            sleep(SLOT - timing.notice() - timing.deadline()).await;
        }
    };
    let put = async |second: u32| {
        sleep(4 * SLOT + Duration::from_secs(second.into())).await;
        let payload = Payload::new(format!("batch {second}").into());
        process.gateway.put(&client, &payload).await?;
        Ok((chain.truth().published[&payload.digest], process.gateway.hindrance()))
    };
    tokio::select! {
        () = run_chain => {}
        puts = join_all((0..60).map(put)) => assert_eq!(puts, [Ok::<_, PutRefusal>((1, None)); 60]),
    }
}

/// `DAYS=7` makes it a week, which takes 2 GB.
#[tokio::test]
async fn after_days_of_full_tables_the_index_has_every_digest_and_no_other() {
    let days: u64 = std::env::var("DAYS").map_or(1, |days| days.parse().unwrap());
    let archive = Archive::new(Arc::new(InMemory::new()), NETWORK);
    let (mut catalogue, mut rng) = (Catalogue::new(VOLUME_SLOTS, <_>::default()), rng());
    // One digest is in every table, so that its entries fill several pages.
    let (common, mut samples) = (Digest(rng.random()), Vec::new());
    for slot in 0..days * 7200 {
        let digests = Vec::from_iter((1..2048).map(|_| Digest(rng.random())).chain([common]));
        let mut table = b"LARKSPR\x01".to_vec();
        table.put_u32_le(digests.len() as u32);
        digests.iter().for_each(|digest| table.extend(digest.0.iter().chain(&1_u32.to_le_bytes())));
        let blob =
            Some(Listing::new(HeaderId([0; 32]), Layout::new(Side::FULL, 1 << 20), &table, 1));
        let start = Time(0) + SLOT * slot as u32;
        catalogue.add(Arc::new(Record { settles: slot..=slot, start, blob }));
        samples.extend((slot % (10 * days) == 0).then_some((digests[0], slot)));
        if let Some((number, records)) = catalogue.sealable() {
            Volume::seal(&archive, number, records, false).await.unwrap();
            catalogue.add_sealed(Volume::load(&archive, number, 0).await.unwrap());
        }
    }
    assert_eq!(catalogue.index.unsealed().count(), 1, "only the latest volume is in memory");
    let search = async |digest| {
        let mut slots = Vec::new();
        for volume in catalogue.index.sealed.values() {
            slots.extend(volume.search(&archive, digest).await.unwrap());
        }
        slots.into_iter().chain(catalogue.index.search(digest)).collect::<Vec<_>>()
    };
    assert_eq!(search(common).await, Vec::from_iter(0..days * 7200));
    for (digest, slot) in samples {
        assert_eq!(
            (search(digest).await, search(Digest(rng.random())).await),
            (vec![slot], vec![])
        );
    }
}

/// A builder's table entry that gives `digest` to a whole blob of other bytes.
fn false_listing(digest: Digest) -> Payload {
    Payload {
        namespace: None,
        digest,
        bytes: vec![0; larkspur_rollup::bundle::payload_bytes_max(NETWORK.capacity())].into(),
    }
}

#[tokio::test(start_paused = true)]
async fn false_listings_do_not_keep_a_payload_from_a_gateway_on_another_archive() {
    let ((chain, process), payload) = (start(false), Payload::new("a batch".into()));
    // 32 MiB at the default `read_mbit` of 100.
    chain.truth().full_read = Duration::from_millis(2684);
    let name = Commitment::Keccak(payload.digest);
    publish(&chain, 0, &payload).await;
    for listings in 0..=30 {
        let run_chain = async {
            publish(&chain, 0, &false_listing(payload.digest)).await;
        };
        let got = tokio::join!(process.gateway.finder.get(&name), run_chain).0;
        assert_eq!(got, Ok(payload.bytes.clone()), "after {listings} false listings");
    }
}

#[tokio::test(start_paused = true)]
async fn one_false_listing_does_not_keep_a_withheld_batch_from_its_404() {
    let ((chain, process), digest) = (start(true), Digest([7; 32]));
    publish(&chain, 0, &false_listing(digest)).await;
    let run_chain = async {
        for _ in 0..3 {
            publish(&chain, 0, &Payload::new("a batch".into())).await;
        }
    };
    let name = Commitment::Keccak(digest);
    let got = tokio::join!(process.gateway.finder.get(&name), run_chain).0;
    assert_eq!(got, Err(GetRefusal::Unknown));
}

/// Publishes `blobs` blobs that list `digest` falsely, each of which takes long to read.
async fn list_falsely(chain: &Chain, digest: Digest, blobs: usize) {
    chain.truth().full_read = Duration::from_millis(2684);
    for _ in 0..blobs {
        publish(chain, 0, &false_listing(digest)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn false_listings_after_a_payload_do_not_delay_even_the_first_get() {
    let ((chain, process), payload) = (start(false), Payload::new("a batch".into()));
    publish(&chain, 0, &payload).await;
    list_falsely(&chain, payload.digest, 50).await;
    let name = Commitment::Keccak(payload.digest);
    let got = timeout(Duration::from_secs(1), process.gateway.finder.get(&name)).await;
    assert_eq!(got, Ok(Ok(payload.bytes)));
}

#[tokio::test(start_paused = true)]
async fn false_listings_before_a_payload_do_not_delay_a_get_once_they_have_been_audited() {
    let ((chain, process), payload) = (start(false), Payload::new("a batch".into()));
    list_falsely(&chain, payload.digest, 50).await;
    publish(&chain, 0, &payload).await;
    let name = Commitment::Keccak(payload.digest);
    assert_eq!(timeout(SLOT, process.gateway.finder.get(&name)).await, Ok(Ok(payload.bytes)));
}

#[tokio::test(start_paused = true)]
async fn false_listings_before_a_payload_are_each_read_once_so_a_repeated_get_finds_it() {
    let (chain, disk, payload) =
        (Chain::new(None), Disk::new(rng(), None), Payload::new("a batch".into()));
    let process = Process::start(&chain, disk.clone(), false, rng());
    list_falsely(&chain, payload.digest, 50).await;
    publish(&chain, 0, &payload).await;
    // The audits are lost, and cannot be made again.
    disk.lock().objects.retain(|name, _| !name.contains("/audits/"));
    disk.lock().condition = Condition::Full;
    let name = Commitment::Keccak(payload.digest);
    for outcome in [Err(GetRefusal::Unread), Err(GetRefusal::Unread), Ok(payload.bytes)] {
        assert_eq!(process.gateway.finder.get(&name).await, outcome);
    }
}

#[tokio::test(start_paused = true)]
async fn a_false_listing_that_can_no_longer_be_read_is_refuted_by_any_archive() {
    for everything in [false, true] {
        let ((chain, process), digest) = (start(everything), Digest([7; 32]));
        publish(&chain, 0, &false_listing(digest)).await;
        chain.truth().custody.clear();
        let run_chain = async {
            for _ in 0..3 {
                publish(&chain, 0, &Payload::new("a batch".into())).await;
            }
        };
        let name = Commitment::Keccak(digest);
        let got = tokio::join!(process.gateway.finder.get(&name), run_chain).0;
        assert_eq!(got, Err(GetRefusal::Unknown));
    }
}
