//! The order and the pace of a client's durable puts.

use super::notes::world_and_files;
use super::*;
use crate::PutStatus;
use crate::notebook::Files;

/// So many payloads, of which a blob holds four.
pub(super) fn batches(count: u8) -> Vec<Payload> {
    let length = NETWORK.side.capacity_bytes() / 4 - 200;
    (0..count).map(|number| Payload::new(vec![number; length].into())).collect()
}

pub(super) async fn queue_all(running: &Running, client: &Client, payloads: &[Payload]) {
    for payload in payloads {
        let status = running.gateway.put_durably(client, payload.clone()).await;
        assert!(matches!(status, Ok(PutStatus::Queued { .. })), "{status:?}");
    }
}

pub(super) async fn assert_in_order(running: &Running, payloads: &[Payload]) {
    let mut places = Vec::new();
    for payload in payloads {
        match running.status(payload).await {
            Some(PutStatus::Published(place)) => places.push((place.slot, place.range.start)),
            other => panic!("put {} is {other:?}", places.len()),
        }
    }
    assert!(places.is_sorted(), "{places:?}");
}

#[tokio::test(start_paused = true)]
async fn an_ordinary_put_of_the_same_bytes_cuts_no_line() {
    let (world, shelf, _) = world_and_files().await;
    let running = world.start(&shelf, USUAL);
    let line = [batches(5), vec![batch(), Payload::new("last".into())]].concat();
    queue_all(&running, &client(0), &line).await;
    running.gateway.put(&client(1), &batch()).await.unwrap();
    sleep(3 * SLOT).await;
    assert_in_order(&running, &line).await;
}

#[tokio::test(start_paused = true)]
async fn a_standby_keeps_its_order_across_a_restart() {
    let (world, shelf, _) = world_and_files().await;
    let (untold, line) = (world.start_untold(&shelf, USUAL), [batches(6), vec![batch()]].concat());
    queue_all(&untold, &client(0), &line[..6]).await;
    queue_all(&untold, &client(1), &line).await;
    drop(untold);
    let running = world.start(&shelf, USUAL);
    sleep(5 * SLOT).await;
    assert_in_order(&running, &line).await;
    assert_eq!(shelf.files_in("shares").await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_renamed_client_keeps_its_line() {
    let (world, shelf, _) = world_and_files().await;
    let (running, line) = (world.start(&shelf, USUAL), [batches(6), vec![batch()]].concat());
    queue_all(&running, &client(0), &line[..6]).await;
    queue_all(&running, &Client { name: "renamed".into(), ..client(0) }, &line[6..]).await;
    sleep(4 * SLOT).await;
    assert_in_order(&running, &line).await;
}

#[tokio::test(start_paused = true)]
async fn a_payload_that_could_pass_a_line_is_not_acknowledged() {
    let (world, shelf, _) = world_and_files().await;
    let running = world.start(&shelf, USUAL);
    running.queue(&batch()).await;
    queue_all(&running, &client(1), &batches(6)).await;
    let repeat = running.gateway.put_durably(&client(1), batch()).await;
    assert!(matches!(repeat, Ok(PutStatus::Published(_))), "{repeat:?}");
}

#[tokio::test(start_paused = true)]
async fn the_queue_of_the_last_release_goes_before_new_puts() {
    let (world, shelf, files) = world_and_files().await;
    let line = [batches(6), vec![batch()]].concat();
    for (serial, payload) in (1..).zip(&line[..6]) {
        let name = format!("puts/{}+{:032x}+{serial}", hex::encode(payload.digest.0), 77);
        files.store(&name, &payload.bytes).unwrap();
    }
    let running = world.start(&shelf, USUAL);
    running.queue(&batch()).await;
    sleep(5 * SLOT).await;
    assert_in_order(&running, &line).await;
}

#[tokio::test(start_paused = true)]
async fn a_line_keeps_up_where_decisions_come_late() {
    for quarters in [3, 5, 13] {
        let (world, shelf, _) = world_and_files().await;
        let decisions_late = SLOT * quarters / 4;
        let running = world.start(&shelf, Setup { decisions_late, ..USUAL });
        let line = Vec::from_iter((0..60).map(|number| Payload::new(vec![number; 100].into())));
        for payload in &line {
            running.queue(payload).await;
            sleep(SLOT).await;
        }
        sleep(2 * (decisions_late + SLOT)).await;
        assert_in_order(&running, &line).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_put_that_never_fits_does_not_hold_up_its_line() {
    // A busy spell fails nothing, and nor does a long one if no put is behind.
    for (busy_slots, has_follower, fails) in
        [(20, true, true), (8, true, false), (18, false, false)]
    {
        let world =
            World { chain: Chain::new(None), extras: Arc::default(), _task: JoinSet::new() };
        let (running, chain) = (world.start(&Shelf::with_data_dir(), USUAL), &world.chain);
        let longest = Payload::new(vec![1; running.gateway.payload_bytes_max()].into());
        running.queue(&longest).await;
        for slot in 0..20 {
            if has_follower && slot == 6 {
                running.queue(&batch()).await;
            }
            chain.announce(0);
            sleep(NOTICE).await;
            chain.decide(Some(match slot < busy_slots {
                true => chain.take_offers_behind(Payload::new(vec![slot; 500].into())),
                false => chain.take_offers(),
            }));
            sleep(SLOT - NOTICE).await;
        }
        if fails {
            let cause = PutRefusal::NeverFits.to_string();
            assert_eq!(running.status(&longest).await, Some(PutStatus::Failed(cause)));
        }
        let published = (!fails).then_some(longest).into_iter().chain(has_follower.then(batch));
        assert_in_order(&running, &Vec::from_iter(published)).await;
    }
}

/// It runs in real time, since the write blocks a thread. A slow machine cannot make it fail.
#[tokio::test]
async fn no_put_is_acknowledged_before_a_slower_one_ahead() {
    let (world, shelf, files) = world_and_files().await;
    let (running, client) = (world.start_untold(&shelf, USUAL), client(0));
    let (long, answers) = (batches(1).remove(0), Mutex::new(Vec::new()));
    let gate = files.hold_up_store_of(long.bytes.len());
    let put = async |payload: Payload| {
        running.gateway.put_durably(&client, payload.clone()).await.unwrap();
        answers.lock().unwrap().push(payload.digest);
    };
    let pass_gate = || {
        let gate = gate.clone();
        tokio::task::spawn_blocking(move || gate.wait())
    };
    let short = async {
        pass_gate().await.unwrap();
        tokio::join!(put(batch()), async { (sleep(SECOND).await, pass_gate().await.unwrap()) });
    };
    tokio::join!(put(long.clone()), short);
    assert!(*answers.lock().unwrap() == [long.digest, batch().digest]);
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug puts-4: BROKEN: it has passed"]
async fn a_put_of_the_same_bytes_at_another_gateway_passes_nothing() {
    let (world, shelf, _) = world_and_files().await;
    let (running, other) = (world.start(&shelf, USUAL), world.start(&Shelf::new(), USUAL));
    let line = [batches(5), vec![batch()]].concat();
    queue_all(&running, &client(0), &line).await;
    let slot = other.put(&batch()).await.slot;
    sleep(3 * SLOT).await;
    let Some(PutStatus::Published(earlier)) = running.status(&line[4]).await else {
        panic!("set-up: the line is published");
    };
    demand(false, earlier.slot <= slot, "it has passed an earlier put of its line");
}
