//! The order and the pace of a client's durable puts.

use larkspur_builder::{Offer, Sender, Standing};

use super::notes::world_and_files;
use super::*;
use crate::PutStatus;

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
async fn a_second_client_of_a_queued_payload_gets_its_commitment() {
    let (world, shelf, _) = world_and_files().await;
    let (running, line) = (world.start(&shelf, USUAL), batches(6));
    queue_all(&running, &client(0), &line).await;
    let answer = running.gateway.put_durably(&client(1), line[5].clone()).await;
    assert!(matches!(answer, Ok(PutStatus::Published(_))), "{answer:?}");
    assert_in_order(&running, &line).await;
    assert!(world.chain.truth().published.values().all(|copies| *copies == 1));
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
async fn a_put_that_never_fits_says_so_until_it_is_abandoned() {
    let site = super::put_backups::Site::new();
    let running = site.world.start(&site.shelf, USUAL);
    let longest = |byte| Payload::new(vec![byte; running.gateway.payload_bytes_max()].into());
    queue_all(&running, &client(0), &[longest(1), batch()]).await;
    site.pass(20, true, true).await;
    let status = running.status(&longest(1)).await;
    let is_told = |cause: &str| cause == PutRefusal::NeverFits.to_string();
    assert!(
        matches!(&status, Some(PutStatus::Queued { cause, .. }) if is_told(cause)),
        "{status:?}"
    );
    assert_eq!(
        running.gateway.put_durably(&client(1), longest(2)).await,
        Err(PutRefusal::NeverFits)
    );
    assert!(running.gateway.queue_status().longest_wait >= 20 * SLOT);
    assert_eq!(running.gateway.abandon(&client(1), longest(1).id()).await, Err(PutRefusal::NotOwn));
    let answer = running.gateway.abandon(&client(0), longest(1).id()).await;
    assert_eq!(answer, Ok(Some(PutStatus::Abandoned)));
    site.pass(4, true, true).await;
    assert_in_order(&running, &[batch()]).await;
    site.pass(4, true, false).await;
    assert_eq!(running.status(&longest(1)).await, Some(PutStatus::Abandoned));
    assert_eq!(running.gateway.queue_status(), Default::default());
}

#[tokio::test(start_paused = true)]
async fn a_payload_that_fills_a_blob_keeps_its_place() {
    let (world, shelf, _) = world_and_files().await;
    let running = world.start(&shelf, USUAL);
    let longest = Payload::new(vec![1; running.gateway.payload_bytes_max()].into());
    let line = [batches(5), vec![longest, batch()]].concat();
    queue_all(&running, &client(0), &line[3..]).await;
    sleep(6 * SLOT).await;
    assert_in_order(&running, &line[3..]).await;
}

#[tokio::test(start_paused = true)]
async fn puts_that_come_together_are_published_in_the_order_of_their_answers() {
    let (world, shelf, _) = world_and_files().await;
    let (running, answers) = (world.start(&shelf, USUAL), Mutex::new(Vec::new()));
    let put = async |number: u8| {
        let payload = Payload::new(vec![number; 100].into());
        sleep(SECOND / 100 * number.into()).await;
        running.queue(&payload).await;
        answers.lock().unwrap().push(payload);
    };
    futures_util::future::join_all((0..100).map(put)).await;
    sleep(3 * SLOT).await;
    let answers = answers.lock().unwrap().clone();
    assert_in_order(&running, &answers).await;
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_a_restart_hides_passes_no_published_put() {
    let (world, shelf, _) = world_and_files().await;
    let running = world.start(&shelf, USUAL);
    assert!(timeout(SECOND, running.put(&batch())).await.is_err(), "set-up");
    sleep(SLOT).await;
    running.queue(&batches(1)[0]).await;
    sleep(2 * SLOT).await;
    // That has the next batch be a checkpoint.
    shelf.remove_all("log/");
    sleep(2 * SLOT).await;
    drop(running);
    let answer = world.start(&shelf, USUAL).gateway.put_durably(&client(0), batch()).await;
    assert!(matches!(answer, Ok(PutStatus::Published(Place { slot: 0, .. }))), "{answer:?}");
}

/// Whether the last put of a line keeps its place, though its bytes are put at another gateway.
/// The line's own gateway may be `cut_off` from the builder until that put is confirmed.
async fn keeps_its_place(cut_off: bool, other: Setup) -> bool {
    let (world, shelf, _) = world_and_files().await;
    let running = world.start(&shelf, USUAL);
    let other = world.start(&Shelf::new(), Setup { key: 1, ..other });
    world.chain.truth().cut_off = cut_off.then_some(0);
    let line = [batches(5), vec![batch()]].concat();
    queue_all(&running, &client(0), &line).await;
    let slot = other.put(&batch()).await.slot;
    world.chain.truth().cut_off = None;
    sleep(3 * SLOT).await;
    let Some(PutStatus::Published(earlier)) = running.status(&line[4]).await else {
        panic!("set-up: the line is published");
    };
    assert_in_order(&running, &line[..if earlier.slot <= slot { 6 } else { 5 }]).await;
    earlier.slot <= slot
}

#[tokio::test(start_paused = true)]
async fn a_put_of_the_same_bytes_at_another_gateway_passes_nothing() {
    assert!(keeps_its_place(false, USUAL).await);
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug puts-4: BROKEN: it has passed"]
async fn a_line_that_reaches_no_builder_is_not_passed() {
    demand(false, keeps_its_place(true, USUAL).await, "it has passed an earlier put of its line");
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug puts-4: BROKEN: it has passed"]
async fn a_line_that_outlasts_anothers_timeout_is_not_passed() {
    // The second blob is decided after this timeout.
    let other = Setup { patience: 2 * SLOT, decisions_late: SLOT / 2, ..USUAL };
    demand(false, keeps_its_place(false, other).await, "it has passed an earlier put of its line");
}

#[tokio::test(start_paused = true)]
async fn no_gateway_holds_back_anothers_put_past_its_timeout() {
    for is_durable in [false, true] {
        let (world, shelf, _) = world_and_files().await;
        let running = world.start(&shelf, USUAL);
        let hold = async {
            let sender = Sender { gateway: Party::Key([1; 32]), client: 0 };
            let standing = Standing { after: Some(NEVER_PUT), ..Standing::default() };
            loop {
                let offer = Offer { sender, start: None, standing };
                world.chain.queue(&batch(), offer, tokio::time::Instant::now());
                world.next_decision().await;
                // A builder that is new in each slot cannot know how long the hold has lasted.
                world.chain.restart_builder();
            }
        };
        let put = async {
            if is_durable {
                running.queue(&batch()).await;
                sleep(USUAL.patience).await;
                assert_in_order(&running, &[batch()]).await;
            }
            running.put(&batch()).await.slot
        };
        let slot = tokio::select! { biased; never = hold => never, slot = put => slot };
        assert_eq!(slot, 3);
    }
}
