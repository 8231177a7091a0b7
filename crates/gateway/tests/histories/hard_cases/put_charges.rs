//! A published put is charged once, however its tries end.

use super::notes::world_and_files;
use super::*;

/// The client of a new run, with a quota of 1,000 bytes that hardly refills.
fn payer() -> Client {
    Client { quota: Some(Arc::new(Quota::new(1000, 1000 * RETENTION))), ..client(0) }
}

fn payload(byte: u8) -> Payload {
    Payload::new(vec![byte; 300].into())
}

#[track_caller]
fn assert_one_charge(running: &Running, payer: &Client) {
    assert_eq!(running.gateway.spent_by(payer), 300);
}

#[tokio::test(start_paused = true)]
async fn tries_that_hang_up_share_one_charge() {
    let (world, payer) = (World::new().await, payer());
    let running = world.start(&Shelf::with_data_dir(), USUAL);
    let answer = loop {
        if let Ok(answer) = timeout(SECOND, running.gateway.put(&payer, &payload(0))).await {
            break answer;
        }
    };
    answer.unwrap();
    assert_one_charge(&running, &payer);
}

#[tokio::test(start_paused = true)]
async fn a_put_that_a_restart_cut_short_is_charged_if_it_is_published() {
    let (world, shelf, _) = world_and_files().await;
    let running = world.start(&shelf, USUAL);
    assert!(timeout(SECOND, running.gateway.put(&payer(), &payload(0))).await.is_err());
    drop(running);
    let (running, payer) = (world.start(&shelf, USUAL), payer());
    sleep(3 * SLOT).await;
    let put = running.gateway.put(&payer, &Payload::new(vec![1; 800].into())).await;
    assert!(matches!(put, Err(PutRefusal::QuotaSpent(_))), "{put:?}");
    running.gateway.put(&payer, &payload(0)).await.unwrap();
    assert_one_charge(&running, &payer);
}

#[tokio::test(start_paused = true)]
async fn late_decisions_do_not_overdraw_a_quota() {
    let (world, payer, decisions_late) = (World::new().await, payer(), 50 * SLOT);
    sleep(decisions_late + SLOT).await;
    let running = world.start(&Shelf::new(), Setup { decisions_late, ..USUAL });
    for byte in 0..6 {
        assert!(running.gateway.put(&payer, &payload(byte)).await.is_err());
    }
    assert_eq!(world.chain.truth().published.len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_durable_put_that_outlasts_its_503_is_charged() {
    let ((world, shelf, files), payer) = (world_and_files().await, payer());
    let running = world.start(&shelf, USUAL);
    files.set_unwritable(Some("log"));
    assert_eq!(running.gateway.put_durably(&payer, payload(0)).await, Err(PutRefusal::NoDisk));
    files.set_unwritable(None);
    sleep(2 * SLOT).await;
    assert_eq!(world.chain.truth().published[&payload(0).digest], 1, "set-up");
    assert_one_charge(&running, &payer);
}

#[tokio::test(start_paused = true)]
async fn a_wipe_refills_no_quota() {
    let ((world, shelf, files), payer) = (world_and_files().await, payer());
    world.start(&shelf, USUAL).gateway.put_durably(&payer, payload(0)).await.unwrap();
    files.roll_back(Default::default());
    let running = world.start(&shelf, USUAL);
    running.gateway.put(&payer, &payload(0)).await.unwrap();
    assert_one_charge(&running, &payer);
}

#[tokio::test(start_paused = true)]
async fn each_fresh_copy_is_charged_once() {
    let (world, payer) = (World::new().await, payer());
    let running = world.start(&Shelf::with_data_dir(), USUAL);
    let (gateway, payload) = (&running.gateway, payload(0));
    let first = gateway.put(&payer, &payload).await.unwrap();
    let second = gateway.put_after(&payer, &payload, Some(first.slot)).await.unwrap();
    assert!(second.slot > first.slot);
    assert_eq!(gateway.put_after(&payer, &payload, Some(first.slot)).await, Ok(second.clone()));
    for _ in 0..2 {
        gateway.put_durably_after(&payer, payload.clone(), Some(second.slot)).await.unwrap();
    }
    sleep(2 * SLOT).await;
    let status = running.status(&payload).await;
    assert!(matches!(status, Some(crate::PutStatus::Published(third)) if third.slot > second.slot));
    assert_eq!(
        (world.chain.truth().published[&payload.digest], gateway.spent_by(&payer)),
        (3, 900)
    );
    let far = gateway.put_after(&payer, &payload, Some(u64::MAX)).await;
    assert!(matches!(far, Err(PutRefusal::AfterUnannounced(_))), "{far:?}");
}

#[tokio::test(start_paused = true)]
async fn puts_that_reach_no_builder_hold_no_quota() {
    let (world, payer) = (World::new().await, payer());
    let running = world.start(&Shelf::with_data_dir(), USUAL);
    world.chain.truth().builder_down_since = Some(tokio::time::Instant::now());
    for byte in 0..8 {
        assert_eq!(running.gateway.put(&payer, &payload(byte)).await, Err(PutRefusal::NoBuilder));
    }
    world.chain.truth().builder_down_since = None;
    running.gateway.put(&payer, &payload(8)).await.unwrap();
    assert_one_charge(&running, &payer);
}

#[tokio::test(start_paused = true)]
async fn a_quota_that_is_only_held_names_no_long_wait() {
    let (world, payer, decisions_late) = (World::new().await, payer(), 50 * SLOT);
    sleep(decisions_late + SLOT).await;
    let running = world.start(&Shelf::new(), Setup { decisions_late, ..USUAL });
    let (gateway, long, next) = (&running.gateway, Payload::new(vec![0; 900].into()), payload(1));
    let beside = async {
        sleep(SLOT).await;
        gateway.put(&payer, &next).await
    };
    let answers = tokio::join!(gateway.put(&payer, &long), beside);
    assert_eq!(answers, (Err(PutRefusal::Late), Err(PutRefusal::QuotaSpent(12 * SECOND))));
    assert_eq!(gateway.put(&payer, &next).await, Err(PutRefusal::QuotaHeld));
}

#[tokio::test(start_paused = true)]
async fn a_payload_longer_than_its_quota_is_refused() {
    let (world, payer) = (World::new().await, payer());
    let running = world.start(&Shelf::with_data_dir(), USUAL);
    let [longest, over] = [1000, 1001].map(|length| Payload::new(vec![0; length].into()));
    let refusal = Some(PutRefusal::OverQuota(1000));
    assert_eq!(running.gateway.put(&payer, &over).await.err(), refusal);
    assert_eq!(running.gateway.put_durably(&payer, over.clone()).await.err(), refusal);
    running.gateway.put(&payer, &longest).await.unwrap();
    let place = running.put(&over).await;
    assert_eq!(running.gateway.put(&payer, &over).await, Ok(place), "a repeat is free");
}
