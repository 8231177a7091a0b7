//! Puts that are repeated, hung up on or decided late, and their quotas.

use super::*;

#[tokio::test(start_paused = true)]
async fn a_client_that_keeps_hanging_up_does_not_lock_out_the_others() {
    for is_control in [true, false] {
        let world = World::new().await;
        let mut running = world.start(&Shelf::new(), USUAL);
        // Two connections put a few bytes each. They hang up after a second or less, and put others.
        for millis in [700, 1000].into_iter().filter(|_| !is_control) {
            let gateway = running.gateway.clone();
            running.tasks.spawn(async move {
                for turn in 0_u64.. {
                    let patience = Duration::from_millis(millis);
                    let payload = Payload::new(format!("{millis} {turn}").into());
                    if timeout(patience, gateway.put(&client(1), &payload)).await.is_ok() {
                        sleep(SECOND / 100).await;
                    }
                }
            });
        }
        sleep(4 * SLOT).await;
        let mut answers = Vec::new();
        while answers.len() < 300 && !answers.last().is_some_and(Result::is_ok) {
            answers.push(running.gateway.put(&client(2), &batch()).await);
            sleep(SLOT).await;
        }
        let figure = format!("{} puts, the last of which got {:?}", answers.len(), answers.last());
        demand(is_control, answers.len() <= 2, figure);
    }
}

#[tokio::test(start_paused = true)]
async fn a_put_is_confirmed_in_the_end_where_finality_takes_three_minutes() {
    for (is_control, decisions_late) in [(true, 120 * SECOND), (false, 180 * SECOND)] {
        // No configuration allows more patience than this.
        let (world, setup) = (World::new().await, Setup { patience: 160 * SECOND, ..USUAL });
        sleep(decisions_late).await;
        let (running, payload) =
            (world.start(&Shelf::new(), Setup { decisions_late, ..setup }), batch());
        let mut answers = Vec::new();
        while answers.len() < 20 && !answers.last().is_some_and(Result::is_ok) {
            answers.push(running.gateway.put(&client(0), &payload).await);
            sleep(SLOT).await;
        }
        let copies = world.chain.truth().published[&payload.digest];
        let figure = format!("published {copies} times, and the last put got {:?}", answers.last());
        demand(is_control, answers.last().is_some_and(Result::is_ok) && copies == 1, figure);
    }
}

#[tokio::test(start_paused = true)]
async fn a_builder_cannot_call_a_modest_payload_too_large() {
    let (world, key, modest) = (World::new().await, client(0), batch());
    let running = world.start(&Shelf::new(), USUAL);
    world.next_decision().await;
    world.chain.truth().refuses_all = true;
    let long = Payload::new(vec![1; running.gateway.payload_bytes_max() / 4].into());
    assert_eq!(running.gateway.put(&key, &long).await, Err(PutRefusal::TooLargeForNow));
    let turn_honest = async {
        world.next_decision().await;
        world.chain.truth().refuses_all = false;
    };
    tokio::join!(running.gateway.put(&key, &modest), turn_honest).0.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_put_whose_blob_cannot_be_read_is_not_held_to_that_slot_for_good() {
    let (world, payload) = (World::new().await, batch());
    let running = world.start(&Shelf::new(), USUAL);
    world.next_decision().await;
    let lose_blob = async {
        let slot = world.next_decision().await.info.slot;
        world.chain.truth().custody.remove(&slot);
    };
    let key = client(0);
    assert!(tokio::join!(running.gateway.put(&key, &payload), lose_blob).0.is_err());
    if running.gateway.put(&key, &payload).await.is_err() {
        running.put(&payload).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_restart_does_not_fill_a_quota_that_was_spent_by_a_client_who_hung_up() {
    for (is_control, patience) in [(true, RETENTION), (false, 6 * SECOND)] {
        let (world, shelf) = (World::new().await, Shelf::with_data_dir());
        let key = || Client { quota: Some(Arc::new(Quota::new(1000, RETENTION))), ..client(0) };
        let [first, second] = [0, 1].map(|byte| Payload::new(vec![byte; 900].into()));
        let running = world.start(&shelf, USUAL);
        world.next_decision().await;
        let has_waited = timeout(patience, running.gateway.put(&key(), &first)).await.is_ok();
        sleep(SLOT).await;
        let copies = world.chain.truth().published[&first.digest];
        assert_eq!((has_waited, copies), (is_control, 1), "set-up");
        drop(running);
        let put = world.start(&shelf, USUAL).gateway.put(&key(), &second).await;
        let figure = format!("a put beyond the quota got {put:?}");
        demand(is_control, matches!(put, Err(PutRefusal::QuotaSpent(_))), figure);
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_put_is_free_and_is_not_published_again_even_after_a_restart() {
    let (world, shelf, payload) = (World::new().await, Shelf::with_data_dir(), batch());
    let quota = Quota::new(5 * payload.bytes.len() as u64 / 2, 100 * RETENTION);
    let key = Client { quota: Some(Arc::new(quota)), ..client(0) };
    let first = world.start(&shelf, USUAL).gateway.put(&key, &payload).await.unwrap();
    let running = world.start(&shelf, USUAL);
    sleep(2 * SLOT).await;
    for _ in 0..3 {
        assert_eq!(
            timeout(2 * SECOND, running.gateway.put(&key, &payload)).await,
            Ok(Ok(first.clone()))
        );
    }
    assert_eq!(world.chain.truth().published[&payload.digest], 1);
}

#[tokio::test(start_paused = true)]
async fn a_spent_quota_refuses_a_new_payload_but_not_a_repeat() {
    let world = World::new().await;
    let key = Client { quota: Some(Arc::new(Quota::new(1000, RETENTION))), ..client(0) };
    let [first, second] = [0, 1].map(|byte| Payload::new(vec![byte; 900].into()));
    let running = world.start(&Shelf::new(), USUAL);
    let place = running.gateway.put(&key, &first).await.unwrap();
    assert_eq!(running.gateway.would_take(&key, 900), Ok(()));
    assert_eq!(running.gateway.put(&key, &first).await, Ok(place));
    assert!(matches!(running.gateway.would_take(&key, 901), Err(PutRefusal::QuotaSpent(_))));
    assert!(matches!(running.gateway.put(&key, &second).await, Err(PutRefusal::QuotaSpent(_))));
}

#[tokio::test(start_paused = true)]
async fn a_quota_counts_what_small_puts_cost_the_archive() {
    let world = World::new().await;
    let running = world.start(&Shelf::new(), USUAL);
    for (quota_bytes, covered) in [(20 * 8192 + 100, 20), (4100, 16)] {
        let quota = Quota::new(quota_bytes, 1000 * RETENTION);
        let key = Client { quota: Some(Arc::new(quota)), ..client(covered) };
        let payload = |number: u8| Payload::new([covered, number].repeat(100).into());
        for number in 0..covered {
            running.gateway.put(&key, &payload(number)).await.unwrap();
        }
        let put = running.gateway.put(&key, &payload(covered)).await;
        assert!(matches!(put, Err(PutRefusal::QuotaSpent(_))), "{put:?}");
        assert!(matches!(running.gateway.would_take(&key, 1), Err(PutRefusal::QuotaSpent(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_restart_fills_no_quota_and_frees_an_unpublished_put() {
    let (world, shelf) = (World::new().await, Shelf::with_data_dir());
    let put = async |bytes, patience| {
        let key = Client { quota: Some(Arc::new(Quota::new(1000, RETENTION))), ..client(0) };
        let (running, payload) = (world.start(&shelf, USUAL), Payload::new(vec![0; bytes].into()));
        timeout(patience, running.gateway.put(&key, &payload)).await.ok().map(|it| it.map(drop))
    };
    assert_eq!(put(900, SECOND).await, None);
    world.chain.restart_builder();
    sleep(3 * SLOT).await;
    assert_eq!(put(800, RETENTION).await, Some(Ok(())));
    assert!(matches!(put(700, RETENTION).await, Some(Err(PutRefusal::QuotaSpent(_)))));
    sleep(RETENTION / 2).await;
    assert_eq!(put(700, RETENTION).await, Some(Ok(())));
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug admitted-15: BROKEN: the put took"]
async fn a_put_of_a_whole_blob_takes_at_most_a_slot_and_four_seconds() {
    for is_control in [true, false] {
        let world = World::new().await;
        // 32 MiB at the default `read_mbit` of 100, on a chain that decides three seconds into a slot.
        world.chain.truth().full_read = Duration::from_millis(2684);
        let running = world.start(&Shelf::new(), Setup { decisions_late: 2 * SECOND, ..USUAL });
        let start = world.next_decision().await.info.start + SLOT + SECOND / 10;
        sleep(start.since(world.chain.now())).await;
        let length = if is_control { 100 } else { running.gateway.payload_bytes_max() };
        running.put(&Payload::new(vec![1; length].into())).await;
        let took = world.chain.now().since(start);
        demand(is_control, took <= 16 * SECOND, format!("the put took {took:?}"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_put_whose_client_keeps_hanging_up_and_repeating_it_is_published_once() {
    let (world, payload) = (World::new().await, batch());
    let running = world.start(&Shelf::new(), USUAL);
    let end = world.chain.now() + 3 * SLOT;
    while world.chain.now() < end && timeout(SECOND / 20, running.put(&payload)).await.is_err() {}
    running.put(&payload).await;
    assert_eq!(world.chain.truth().published[&payload.digest], 1);
}

#[tokio::test(start_paused = true)]
async fn a_gateway_is_not_stuck_just_because_finality_takes_a_minute() {
    let (world, mut puts) = (World::new().await, JoinSet::new());
    let setup = Setup { patience: 160 * SECOND, decisions_late: 60 * SECOND, ..USUAL };
    let running = world.start(&Shelf::new(), setup);
    sleep(10 * SLOT).await;
    for turn in 0..50 {
        let (gateway, payload) = (running.gateway.clone(), Payload::new(format!("{turn}").into()));
        puts.spawn(async move { gateway.put(&client(0), &payload).await.err() });
        sleep(SLOT / 3).await;
    }
    assert_eq!(puts.join_all().await, [None; 50]);
}

#[tokio::test(start_paused = true)]
async fn a_put_is_published_once_though_its_gateway_misses_an_announcement() {
    for is_control in [true, false] {
        let world =
            World { chain: Chain::new(None), extras: Arc::default(), _task: JoinSet::new() };
        let (running, chain, payload) =
            (world.start_untold(&Shelf::new(), USUAL), &world.chain, batch());
        let mut state = running.gateway.ledger.state.clone();
        state.input(chain.now(), &Input::Joined(Vec::new()));
        // The builder misses slot 0, so the offer stands. The gateway is not told that slot 1 comes.
        let run_chain = async {
            for slot in 0..4 {
                chain.announce(0);
                let info = chain.truth().slots[slot].clone();
                if is_control || slot != 1 {
                    state.input(chain.now(), &Input::Slot(info));
                }
                sleep(NOTICE).await;
                let blob = (slot > 0).then(|| chain.take_offers());
                sleep(SECOND).await;
                chain.decide(blob);
                let decision = chain.truth().decisions[slot].0.clone();
                assert!(tell(&running.gateway, &decision).await);
                sleep(SLOT - NOTICE - SECOND).await;
            }
        };
        let (place, ()) = tokio::join!(running.put(&payload), run_chain);
        let copies = chain.truth().published[&payload.digest];
        demand(
            is_control,
            copies == 1,
            format!("published {copies} times, first in slot {}", place.slot),
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_put_that_fails_and_is_published_is_charged_once() {
    let (world, decisions_late) = (World::new().await, 100 * SECOND);
    sleep(decisions_late).await;
    let running = world.start(&Shelf::new(), Setup { decisions_late, ..USUAL });
    let key = Client { quota: Some(Arc::new(Quota::new(2000, 100 * RETENTION))), ..client(0) };
    let put = async |byte| running.gateway.put(&key, &Payload::new(vec![byte; 900].into())).await;
    // The first is repeated before its slot is decided, and the second after.
    assert_eq!(put(0).await, Err(PutRefusal::Late));
    put(0).await.unwrap();
    assert_eq!(put(1).await, Err(PutRefusal::Late));
    sleep(decisions_late).await;
    assert!(matches!(put(2).await, Err(PutRefusal::QuotaSpent(_))));
    put(1).await.unwrap();
    assert!(running.gateway.spent_by(&key) <= 1800);
}

#[tokio::test(start_paused = true)]
async fn a_put_that_fails_and_is_not_published_is_free() {
    let (world, decisions_late) = (World::new().await, 100 * SECOND);
    sleep(decisions_late).await;
    let running = world.start(&Shelf::new(), Setup { decisions_late, ..USUAL });
    let key = Client { quota: Some(Arc::new(Quota::new(1000, 100 * RETENTION))), ..client(0) };
    let payload = Payload::new(vec![0; 900].into());
    let lose_offers = async {
        loop {
            world.chain.take_offers();
            sleep(SECOND / 100).await;
        }
    };
    tokio::select! {
        put = running.gateway.put(&key, &payload) => assert_eq!(put, Err(PutRefusal::Late)),
        () = lose_offers => {}
    }
    sleep(2 * decisions_late).await;
    assert!(!world.chain.truth().published.contains_key(&payload.digest), "set-up");
    assert_eq!(running.gateway.spent_by(&key), 0);
}

/// A chain whose slots start a little over a slot apart, as on a real clock.
fn drifting_world() -> World {
    let (chain, mut _task) = (Chain::new(None), JoinSet::new());
    let world = chain.clone();
    _task.spawn(async move {
        loop {
            world.announce(0);
            sleep(NOTICE).await;
            world.decide(Some(world.take_offers()));
            sleep(SLOT - NOTICE + SECOND / 1000).await;
        }
    });
    World { chain, extras: Arc::default(), _task }
}

#[tokio::test(start_paused = true)]
async fn an_offer_from_before_an_hours_outage_holds_its_line_until_it_is_retried() {
    for (is_control, outage) in [(true, RETENTION / 2), (false, OVER_AN_HOUR + SLOT / 2)] {
        let (world, shelf) = (drifting_world(), Shelf::with_data_dir());
        let (running, later) = (world.start(&shelf, USUAL), Payload::new("later".into()));
        running.queue(&batch()).await;
        sleep(SECOND).await;
        assert!(running.gateway.log.entry(batch().id()).window.is_some(), "set-up: it was offered");
        drop(running);
        world.chain.restart_builder();
        sleep(outage).await;
        let running = world.start(&shelf, USUAL);
        running.queue(&later).await;
        sleep(40 * SLOT).await;
        if !is_control {
            assert!(matches!(running.status(&batch()).await, Some(crate::PutStatus::Unknown(_))));
            let queue = running.gateway.queue_status();
            assert!((queue.queued, queue.unknown) == (1, 1) && queue.longest_wait > outage);
            running.gateway.retry(&client(0), batch().id()).await.unwrap();
            sleep(3 * SLOT).await;
        }
        for payload in [batch(), later] {
            let status = running.status(&payload).await;
            let is_published = matches!(status, Some(crate::PutStatus::Published(_)));
            demand(is_control, is_published, format!("{status:?}"));
            assert_eq!(world.chain.truth().published[&payload.digest], 1);
        }
    }
}
