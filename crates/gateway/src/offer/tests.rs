use std::cell::{Cell, RefCell};
use std::net::TcpListener;

use larkspur_builder::{Gateways, OfferServer};
use larkspur_chain_view::testing;
use larkspur_grid::Side;
use larkspur_wire::{Keys, SLOT, SecretKey, SlotBuilder, Time};

use super::*;

const NETWORK: Network = Network { side: Side::MIN, ..Network::full_size([0; 32]) };

#[tokio::test]
async fn an_offer_needs_a_gateway_that_the_builder_lists_and_the_builder_that_the_chain_names() {
    let key = |seed| SecretKey::from_seed(&[seed; 32]).public();
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let listed = Gateways::Only([key(2)].into());
    let server = OfferServer::start(address, (NETWORK, None), &[1; 32], listed, 4096).unwrap();
    let offer = async |gateway, builder| {
        let builder = SlotBuilder { key: key(builder), address, ..testing::BUILDER };
        let info = SlotInfo { builder, ..testing::slot(0, Time(0)) };
        OfferPorts::new(&[gateway; 32])
            .offer(&info, 0, &Payload::new("batch".into()), Standing::default())
            .await
    };
    assert_eq!([offer(3, 1).await, offer(2, 3).await], [Answer::Unsent; 2]);
    assert_eq!(server.queued_bytes(), 0);
    assert_eq!((offer(2, 1).await, server.queued_bytes()), (Answer::Queued, 5));
}

#[tokio::test(flavor = "multi_thread")]
async fn short_offers_go_in_batches_and_keep_their_line() {
    let (address, network) = (
        TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap(),
        Network::full_size([0; 32]),
    );
    let key = |seed| SecretKey::from_seed(&[seed; 32]).public();
    let listed = Gateways::Only([key(2)].into());
    let server = OfferServer::start(address, (network, None), &[1; 32], listed, 4096).unwrap();
    let (builder, slot) =
        (SlotBuilder { key: key(1), address, ..testing::BUILDER }, testing::slot(0, Time(0)));
    let validators =
        larkspur_wire::ValidatorSet::new(0, slot.validators.iter()).unwrap().with_version(2);
    let info = SlotInfo { builder, validators: validators.into(), ..slot };
    let namespace = "line".parse().unwrap();
    let payload = |number: usize| Payload {
        namespace: Some(namespace),
        ..Payload::new(number.to_string().into())
    };
    let line = Vec::from_iter((0..5000).map(payload));
    let offer_all = async |gateway: u8| {
        let (ports, info, line) = (&OfferPorts::new(&[gateway; 32]), &info, &line);
        let offer = async |at: usize| {
            let after = line[..at].last().map(|earlier| earlier.digest);
            let standing = Standing { after, ticket: Some(at as u64), ..Standing::default() };
            ports.offer(info, 0, &line[at], standing).await
        };
        futures_util::future::join_all((0..line.len()).rev().map(offer)).await
    };
    for (gateway, expected) in [(3, Answer::Unsent), (2, Answer::Queued), (2, Answer::Queued)] {
        assert!(offer_all(gateway).await.iter().all(|answer| *answer == expected));
    }
    let blob = server.next_blob(&info, Vec::new());
    let listed = larkspur_rollup::bundle::Table::parse(&blob, blob.len(), 2).digests_in(namespace);
    assert!(listed.into_iter().eq(line.iter().map(|payload| payload.digest)));
}

#[tokio::test]
async fn a_late_offer_is_not_taken_twice_nor_after_the_slot_that_follows_its_own() {
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let server =
        OfferServer::start(address, (NETWORK, None), &[1; 32], Gateways::Any, 4096).unwrap();
    let (ports, key) = (OfferPorts::new(&[2; 32]), SecretKey::from_seed(&[1; 32]).public());
    let start = |slot: u32| Time(0) + SLOT * slot;
    let offer = async |slot: u32| {
        let builder = SlotBuilder { key, address, ..testing::BUILDER };
        let info = SlotInfo { builder, ..testing::slot(slot.into(), start(slot)) };
        let answer =
            ports.offer(&info, 0, &Payload::new("batch".into()), Standing::default()).await;
        assert_eq!(answer, Answer::Queued);
    };
    let takes =
        |slot| server.next_blob(&testing::slot(0, start(slot)), Vec::new()).ends_with(b"batch");
    offer(1).await;
    assert!(takes(1));
    offer(1).await;
    assert!(!takes(2), "the renewal came after its blob");
    offer(2).await;
    assert!(!takes(4), "another builder has had a turn");
    offer(5).await;
    assert!(takes(6));
}

#[tokio::test]
async fn a_builder_takes_the_large_payload_whose_sender_has_been_longest_without() {
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let server =
        OfferServer::start(address, (NETWORK, None), &[1; 32], Gateways::Any, 4096).unwrap();
    let (ports, key) = (OfferPorts::new(&[2; 32]), SecretKey::from_seed(&[1; 32]).public());
    let builder = SlotBuilder { key, address, ..testing::BUILDER };
    let info = SlotInfo { builder, ..testing::slot(9, Time(0) + 9 * SLOT) };
    for (client, last_large) in [(1, Time(1)), (2, Time(3)), (3, Time(2))] {
        let payload = Payload::new(vec![client; 20_000 + usize::from(client)].into());
        ports
            .offer(&info, client.into(), &payload, Standing { last_large, ..Standing::default() })
            .await;
    }
    assert!(server.next_blob(&info, Vec::new()).ends_with(&[1; 20_000]));
}

const BLOB: usize = 32 << 20;

/// How many of a client's `count` uploads of so many `bytes` end within the 8 s before a slot. They
/// share a link of `link_mbit` equally, and none gets more than `flow_mbit`.
async fn in_time(
    narrow_until: &NarrowUntil,
    (count, bytes): (usize, usize),
    link_mbit: f64,
    flow_mbit: f64,
) -> usize {
    bytes_in_time(narrow_until, vec![(0, bytes); count], link_mbit, flow_mbit).await.len()
}

/// The same for any clients' `uploads`, of which it gives the lengths.
async fn bytes_in_time(
    narrow_until: &NarrowUntil,
    uploads: Vec<(u64, usize)>,
    link_mbit: f64,
    flow_mbit: f64,
) -> Vec<usize> {
    let (uplink, began) =
        (Uplink::new(BLOB / 16, Timing::DEFAULT, narrow_until.clone()), Instant::now());
    let (running, ended) = (Cell::new(0.0), RefCell::new(Vec::new()));
    let upload = async |(client, bytes): (u64, usize)| {
        let (mut turn, mut mbit) = (uplink.turn(client, bytes).await, bytes as f64 * 8e-6);
        running.set(running.get() + 1.0);
        while mbit > 0.0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
            mbit -= flow_mbit.min(link_mbit / running.get()) / 100.0;
        }
        running.set(running.get() - 1.0);
        turn.is_answered = true;
        ended.borrow_mut().extend((began.elapsed().as_secs() < 8).then_some(bytes));
    };
    _ = timeout(SLOT, futures_util::future::join_all(uploads.into_iter().map(upload))).await;
    ended.into_inner()
}

#[tokio::test(start_paused = true)]
async fn a_quiet_clients_upload_is_in_time_beside_a_busy_ones() {
    let quiet = BLOB * 30 / 100;
    let uploads = [vec![(0, BLOB * 7 / 100); 14], vec![(1, quiet)]].concat();
    let ended = bytes_in_time(&NarrowUntil::default(), uploads, 25.0, 25.0).await;
    assert!(ended.contains(&quiet), "the quiet client misses the slot");
}

#[tokio::test(start_paused = true)]
async fn a_quiet_clients_upload_is_in_time_and_the_uplink_busy_whatever_the_sizes_and_order() {
    for (quiet, hogs, link_mbit) in [(10, 3, 25.0), (30, 1, 25.0), (40, 1, 25.0), (99, 1, 50.0)] {
        for (percent, place) in
            [1, 3, 5, 7, 12].into_iter().flat_map(|it| [(it, 0), (it, 3), (it, 999)])
        {
            let busy = (0..hogs).flat_map(|hog| vec![(hog, BLOB * percent / 100); 200 / percent]);
            let (mut uploads, bytes) = (busy.collect::<Vec<_>>(), BLOB * quiet / 100);
            uploads.insert(place.min(uploads.len()), (9, bytes));
            let ended = bytes_in_time(&<_>::default(), uploads, link_mbit, link_mbit).await;
            let case = format!("{quiet}% in place {place} among those of {percent}%");
            assert!(ended.contains(&bytes), "{case}");
            assert!(quiet + (ended.len() - 1) * percent >= 40, "{case}: {ended:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_stalls_holds_a_busy_client_back_for_one_notice_at_most() {
    let (uplink, began) = (Uplink::new(BLOB / 16, Timing::DEFAULT, <_>::default()), Instant::now());
    let _stalled = uplink.turn(1, BLOB / 4).await;
    let upload = async |_| {
        let _turn = uplink.turn(0, BLOB / 32).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
    };
    futures_util::future::join_all((0..32).map(upload)).await;
    assert_eq!(began.elapsed().as_secs(), 8);
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_comes_late_does_not_wait_for_a_busy_clients_whole_backlog() {
    let uplink = Uplink::new(BLOB / 16, Timing::DEFAULT, <_>::default());
    let second = Duration::from_secs(1);
    let busy = async |_| {
        let _turn = uplink.turn(0, BLOB / 4).await;
        tokio::time::sleep(2 * second).await;
    };
    let late = async {
        tokio::time::sleep(second).await;
        timeout(4 * second, uplink.turn(1, BLOB / 4)).await.is_ok()
    };
    assert!(tokio::join!(futures_util::future::join_all((0..16).map(busy)), late).1);
}

#[tokio::test(start_paused = true)]
async fn uploads_that_cannot_fill_the_link_go_side_by_side() {
    for (count, bytes, flow_mbit) in [(7, BLOB * 7 / 100, 4.0), (16, 1 << 20, 1.5)] {
        let narrow_until = NarrowUntil::default();
        for _ in 0..3 {
            assert_eq!(in_time(&narrow_until, (count, bytes), 1000.0, flow_mbit).await, count);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn uploads_that_fill_the_link_do_not_all_miss_slot_after_slot() {
    for percent in [3, 7, 15, 24, 30, 45] {
        let (narrow_until, puts) = (NarrowUntil::default(), (40, BLOB * percent / 100));
        assert!(in_time(&narrow_until, puts, 25.0, 25.0).await * percent >= 42, "{percent}%");
    }
    for percent in [3, 7, 12] {
        let (narrow_until, puts) = (NarrowUntil::default(), (40, BLOB * percent / 100));
        in_time(&narrow_until, puts, 5.0, 5.0).await;
        for _ in 0..4 {
            assert!(in_time(&narrow_until, puts, 5.0, 5.0).await * percent >= 12, "{percent}%");
        }
        tokio::time::sleep(NARROW_SLOTS * SLOT).await;
        assert_eq!(in_time(&narrow_until, (7, BLOB * 7 / 100), 1000.0, 4.0).await, 7);
    }
}

/// The long uploads here each take over half of the wide lane.
/// The builder answers no long upload until it has had a short one.
#[tokio::test]
async fn long_uploads_go_one_at_a_time_and_hold_up_no_short_one() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (key, address) = (SecretKey::from_seed(&[1; 32]).public(), listener.local_addr().unwrap());
    let (alone, had_short) = (Arc::new(Semaphore::new(1)), Arc::new(Semaphore::new(0)));
    let take = async move |body: Bytes| match body.len() {
        0 => StatusCode::NOT_FOUND,
        1..=WINDOW_BYTES_MIN => (had_short.close(), StatusCode::ACCEPTED).1,
        _ => {
            let Ok(_alone) = alone.try_acquire() else {
                return StatusCode::SERVICE_UNAVAILABLE;
            };
            _ = had_short.acquire().await;
            StatusCode::ACCEPTED
        }
    };
    let routes = axum::Router::new().route("/offers/{client}/{digest}", axum::routing::put(take));
    let tls = Some(SelfSigned::new(&[1; 32]).acceptor());
    larkspur_runtime::tasks::errand(larkspur_http::http::serve(
        listener,
        tls,
        routes,
        std::future::pending(),
    ));
    let builder = SlotBuilder { key, address, ..testing::BUILDER };
    let (ports, info) =
        (OfferPorts::new(&[2; 32]), SlotInfo { builder, ..testing::slot(0, Time(0)) });
    let offer = async |number: u8| {
        let is_last = number == 6;
        tokio::time::sleep(Duration::from_millis(if is_last { 500 } else { 0 })).await;
        let payload = Payload::new(vec![number; if is_last { 9 } else { 600_000 }].into());
        ports.offer(&info, (number % 3).into(), &payload, Standing::default()).await
    };
    assert_eq!(futures_util::future::join_all((0..7).map(offer)).await, [Answer::Queued; 7]);
}
