//! Disputes, skipped slots, and where a ledger begins.

use super::*;

#[tokio::test(start_paused = true)]
async fn a_gateway_whose_client_has_disputed_a_record_denies_nothing_on_it() {
    for is_control in [true, false] {
        let (world, shared, payload) = (World::new().await, Shelf::new(), batch());
        let elsewhere = world.start(&Shelf::new(), USUAL);
        let sound = world.start(&shared, Setup { decisions_late: SECOND, ..USUAL });
        let misled = world.start_untold(&shared, USUAL);
        world.next_decision().await;
        let mislead = async {
            let truth = world.next_decision().await;
            let lie = Arc::new(Decision { accepted: None, ..Decision::clone(&truth) });
            assert!(tell(&misled.gateway, if is_control { &truth } else { &lie }).await);
            truth.info.slot
        };
        let (place, slot) = tokio::join!(elsewhere.put(&payload), mislead);
        assert_eq!(place.slot, slot, "set-up: the put is in that slot");
        sleep(2 * SLOT).await;
        let generic = sound.gateway.finder.get(&Commitment::Generic(place, payload.digest)).await;
        let answers = [generic, sound.get(payload.digest).await];
        let figure = format!("{answers:?}, with {:?}", sound.gateway.keeper.status());
        demand(is_control, !answers.contains(&Err(GetRefusal::Unknown)), figure);
    }
}

#[tokio::test(start_paused = true)]
async fn a_dispute_outlasts_the_hour_and_a_restart_and_ends_when_the_client_bears_the_record_out() {
    let (world, shelf) = (World::new().await, Shelf::with_data_dir());
    let running = world.start(&shelf, USUAL);
    let truth = world.next_decision().await;
    let lie = Arc::new(Decision { accepted: None, ..Decision::clone(&truth) });
    let never_put = Commitment::Keccak(NEVER_PUT);
    sleep(SLOT).await;
    // A client that has already agreed with the record disputes nothing.
    assert!(!tell(&running.gateway, &lie).await);
    assert_eq!(running.insist(&never_put).await, Err(GetRefusal::Unknown));
    sleep(OVER_AN_HOUR).await;
    assert!(!tell(&running.gateway, &lie).await);
    drop(running);
    let running = world.start(&shelf, USUAL);
    assert_eq!(running.insist(&never_put).await, Err(GetRefusal::Disputed(truth.info.slot)));
    assert_eq!(running.gateway.keeper.status().unsure_slots, 1);
    assert!(tell(&running.gateway, &truth).await);
    drop(running);
    assert_eq!(world.start(&shelf, USUAL).insist(&never_put).await, Err(GetRefusal::Unknown));
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_cannot_read_its_disputes_serves_puts_and_denies_nothing_until_it_can() {
    let files = Arc::new(Memory::default());
    let (world, shelf) = (World::new().await, Shelf::beside(Notebook::new(files.clone())));
    files.set_unlistable(true);
    let running = world.start(&shelf, USUAL);
    running.put(&batch()).await;
    assert_eq!(running.get(NEVER_PUT).await, Err(GetRefusal::Unrecalled));
    files.set_unlistable(false);
    assert_eq!(running.insist(&Commitment::Keccak(NEVER_PUT)).await, Err(GetRefusal::Unknown));
}

#[tokio::test(start_paused = true)]
async fn a_false_record_does_not_keep_earlier_decisions_from_a_gateway_that_restarts() {
    for is_control in [true, false] {
        let (world, shelf) = (World::new().await, Shelf::new());
        let slot = world.start(&shelf, USUAL).put(&batch()).await.slot;
        let (truth, misled) = (world.next_decision().await, world.start_untold(&shelf, USUAL));
        let lie = Arc::new(Decision { accepted: None, ..Decision::clone(&truth) });
        assert!(tell(&misled.gateway, if is_control { &truth } else { &lie }).await);
        let first = world.next_decision().await;
        drop(misled);
        shelf.remove(&format!("blobs/{slot}/0"));
        // After each new decision its client sends what it asks for, until one is refused.
        let running = world.start_untold(&shelf, USUAL);
        tell_as_asked(&world.chain, &running.gateway, first).await;
        let second = world.next_decision().await;
        tell_as_asked(&world.chain, &running.gateway, second).await;
        let told = running.gateway.ledger.decision(slot);
        demand(
            is_control,
            told.is_some(),
            "the put's decision was not asked for after one refusal",
        );
        sleep(4 * SLOT).await;
        demand(is_control, shelf.has(&format!("blobs/{slot}/0")), "the put was not mended");
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_cannot_read_its_notes_shows_it_until_it_can() {
    let files = Arc::new(Memory::default());
    let (world, shelf) = (World::new().await, Shelf::beside(Notebook::new(files.clone())));
    files.set_unlistable(true);
    let running = world.start(&shelf, USUAL);
    running.put(&batch()).await;
    assert!(running.gateway.keeper.status().has_unread_notes);
    files.set_unlistable(false);
    assert_eq!(running.insist(&Commitment::Keccak(NEVER_PUT)).await, Err(GetRefusal::Unknown));
    assert!(!running.gateway.keeper.status().has_unread_notes);
}

/// It removes what docs/troubleshooting.md names after "If a false decision got in".
#[tokio::test(start_paused = true)]
async fn a_false_decision_can_be_undone_as_the_guide_says() {
    for is_control in [true, false] {
        let (world, shelf) = (World::new().await, Shelf::new());
        let running = world.start(&shelf, USUAL);
        let slot = running.put(&batch()).await.slot + u64::from(is_control);
        sleep(2 * SLOT).await;
        // The client was wrong, and the chain accepted no blob in that slot.
        let lie = world.chain.truth().decisions[slot as usize].0.clone();
        let truth = Arc::new(Decision { accepted: None, ..Decision::clone(&lie) });
        drop(running);
        let guide = include_str!("../../../../../docs/troubleshooting.md");
        let (_, steps) = guide.split_once("If a false decision got in").expect("set-up");
        let (steps, _) = steps.split_once("start them again").expect("set-up");
        for name in steps.split('`').skip(1).step_by(2) {
            let name = path(&name.replace("SLOT", &slot.to_string()));
            let is_meant = |it: &str| it == name || name.ends_with('/') && it.starts_with(&name);
            shelf.disk.lock().objects.retain(|it, _| !is_meant(it));
        }
        assert!(!shelf.has(&format!("slots/{slot}")), "set-up: the false record is gone");
        let running = world.start_untold(&shelf, USUAL);
        let vetted = running.gateway.ledger.vet(&truth).await;
        demand(is_control, vetted.is_ok(), format!("{vetted:?}"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_decision_on_a_slot_that_the_ledger_shows_skipped_is_refused_after_a_restart_too() {
    for is_control in [true, false] {
        let (world, shelf) = (World::new().await, Shelf::new());
        let decision =
            |slot, previous| larkspur_chain_view::testing::decision(slot, previous, None);
        let mut running = world.start_untold(&shelf, USUAL);
        assert!(tell(&running.gateway, &decision(5, None)).await);
        assert!(tell(&running.gateway, &decision(9, Some(5))).await);
        sleep(SECOND).await;
        if !is_control {
            running = world.start_untold(&shelf, USUAL);
        }
        let is_taken = tell(&running.gateway, &decision(7, Some(5))).await;
        sleep(SECOND).await;
        let is_truth_taken = tell(&running.gateway, &decision(9, Some(5))).await;
        let figure = format!("the lie is taken: {is_taken}; the truth is: {is_truth_taken}");
        demand(is_control, !shelf.has("slots/7") && is_truth_taken, figure);
    }
}

#[tokio::test(start_paused = true)]
async fn a_put_that_was_confirmed_before_the_ledger_began_is_never_denied() {
    for (is_control, first_slot) in [(true, 0), (false, 5)] {
        let (world, shelf, payload) = (World::new().await, Shelf::new(), batch());
        let running = world.start(&shelf, USUAL);
        running.gateway.ledger.archive.begin(first_slot).await.unwrap();
        sleep(SLOT).await;
        // To refuse the put would do as well.
        let Ok(_) = running.gateway.put(&client(0), &payload).await else { continue };
        sleep(2 * OVER_AN_HOUR).await;
        drop(running);
        let digest = hex::encode(payload.digest.0);
        shelf.remove(&format!("payloads/{}/{digest}", &digest[..2]));
        let running = world.start(&shelf, USUAL);
        let answer = running.insist(&Commitment::Keccak(payload.digest)).await;
        demand(is_control, answer != Err(GetRefusal::Unknown), format!("{answer:?}"));
    }
}

#[tokio::test(start_paused = true)]
async fn an_origin_that_is_lost_under_a_running_gateway_is_mended_or_reported() {
    for is_control in [true, false] {
        let (world, shelf) = (World::new().await, Shelf::new());
        sleep(OVER_AN_HOUR).await;
        let first_slot = world.next_decision().await.info.slot;
        let running = world.start(&shelf, USUAL);
        running.gateway.ledger.archive.begin(first_slot).await.unwrap();
        assert_eq!(running.insist(&Commitment::Keccak(NEVER_PUT)).await, Err(GetRefusal::Unknown));
        if !is_control {
            shelf.remove("origin");
        }
        sleep(OVER_AN_HOUR).await;
        let status = running.gateway.keeper.status();
        drop(running);
        let answer = world.start(&shelf, USUAL).insist(&Commitment::Keccak(NEVER_PUT)).await;
        let holds = answer == Err(GetRefusal::Unknown) || status.damaged_slots > 0;
        demand(is_control, holds, format!("{status:?}, and after a restart {answer:?}"));
    }
}

/// The gateway is away for four slots before the halt, and is back in the first slot after it.
#[tokio::test(start_paused = true)]
async fn a_chain_that_halts_for_hours_leaves_no_gap_while_the_custodians_have_the_blobs() {
    for (is_control, halt) in [(true, RETENTION / 2), (false, 2 * OVER_AN_HOUR)] {
        let (world, shelf, payload) = (World::new().await, Shelf::new(), batch());
        let mut running = world.start(&shelf, USUAL);
        let put = running.put(&Payload::new("before the halt".into())).await;
        running.tasks.abort_all();
        world.list(&payload, 1).await;
        world.list(&Payload { digest: NEVER_PUT, ..batch() }, 2).await;
        world.next_decision().await;
        let World { chain, extras, _task } = world;
        drop(_task);
        shelf.remove(&format!("blobs/{}/0", put.slot));
        sleep(halt).await;
        let world = World::resume(chain, extras);
        let mut running = world.start_untold(&shelf, USUAL);
        let mut state = running.gateway.ledger.state.clone();
        state.input(world.chain.now(), &Input::Joined(Vec::new()));
        let (chain, gateway) = (world.chain.clone(), running.gateway.clone());
        running.tasks.spawn(async move {
            loop {
                let info = chain.truth().slots.last().unwrap().clone();
                state.input(chain.now(), &Input::Slot(info.clone()));
                if chain.truth().decisions.len() as u64 > info.slot {
                    let latest = chain.truth().decisions.last().unwrap().0.clone();
                    tell_as_asked(&chain, &gateway, latest).await;
                }
                sleep(SECOND).await;
            }
        });
        sleep(5 * SLOT).await;
        let got = running.get(payload.digest).await;
        sleep(OVER_AN_HOUR).await;
        let (denied, status) = (running.get(NEVER_PUT).await, running.gateway.keeper.status());
        let holds = got.is_ok() && denied == Err(GetRefusal::Unknown);
        let is_mended = shelf.has(&format!("blobs/{}/0", put.slot));
        demand(is_control, holds && is_mended, format!("{got:?}, {denied:?}, with {status:?}"));
    }
}

/// Whether a restarted gateway, whose store lists slowly, records a decision on slot 7. Its client
/// has announced that slot, and the ledger has slot `next` after slot 5.
async fn records_a_skipped_slot(next: u64) -> bool {
    let (world, shelf) = (World::new().await, Shelf::new());
    let decision = |slot, previous| larkspur_chain_view::testing::decision(slot, previous, None);
    let running = world.start_untold(&shelf, USUAL);
    assert!(tell(&running.gateway, &decision(5, None)).await);
    assert!(tell(&running.gateway, &decision(next, Some(5))).await);
    sleep(SECOND).await;
    drop(running);
    *shelf.listing_time.lock().unwrap() = SECOND * 2 / 5;
    let (running, lie) = (world.start_untold(&shelf, USUAL), decision(7, Some(5)));
    running.gateway.ledger.state.clone().input(world.chain.now(), &Input::Slot(lie.info.clone()));
    tell(&running.gateway, &lie).await;
    sleep(SLOT).await;
    shelf.has("slots/7")
}

#[tokio::test(start_paused = true)]
async fn a_skipped_slot_that_the_client_announces_gets_no_record_though_the_store_lists_slowly() {
    assert!(!records_a_skipped_slot(9).await);
}

#[tokio::test(start_paused = true)]
async fn a_slot_in_a_long_run_of_skipped_numbers_gets_no_record() {
    for next in [100, 5000, u32::MAX.into()] {
        assert!(!records_a_skipped_slot(next).await, "a skipped slot has a record");
    }
}

#[tokio::test(start_paused = true)]
async fn a_slot_that_another_gateway_has_just_recorded_as_skipped_gets_no_record() {
    for (lie, previous) in [(7, 5), (7, 6), (40, 5), (300, 299), (999, 5)] {
        let (world, shelf) = (World::new().await, Shelf::new());
        let decision =
            |slot, previous| larkspur_chain_view::testing::decision(slot, previous, None);
        let [misled, other] = [(); 2].map(|()| world.start_untold(&shelf, USUAL));
        assert!(tell(&misled.gateway, &decision(5, None)).await);
        sleep(SECOND).await;
        assert!(tell(&other.gateway, &decision(1000, Some(5))).await);
        sleep(SECOND).await;
        *shelf.listing_time.lock().unwrap() = SECOND * 2 / 5;
        let lie = decision(lie, Some(previous));
        misled
            .gateway
            .ledger
            .state
            .clone()
            .input(world.chain.now(), &Input::Slot(lie.info.clone()));
        assert!(!tell(&misled.gateway, &lie).await, "slot {} is taken", lie.info.slot);
        sleep(SLOT).await;
        assert!(!shelf.has(&format!("slots/{}", lie.info.slot)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_read_of_a_number_that_was_skipped_leaves_no_slot_damaged() {
    let (world, shelf) = (World::new().await, Shelf::new());
    let decision = |slot, previous| larkspur_chain_view::testing::decision(slot, previous, None);
    let running = world.start_untold(&shelf, USUAL);
    assert!(tell(&running.gateway, &decision(5, None)).await);
    assert!(tell(&running.gateway, &decision(9, Some(5))).await);
    sleep(SECOND).await;
    shelf.unreadable.lock().unwrap().insert(path("slots/7"));
    let place = Place { slot: 7, header: larkspur_wire::HeaderId([1; 32]), range: 48..49 };
    let answer = running.ask(&Commitment::Generic(place, NEVER_PUT)).await;
    assert!(matches!(answer, Err(GetRefusal::Archive(_))), "set-up: {answer:?}");
    shelf.unreadable.lock().unwrap().clear();
    sleep(SLOT).await;
    assert_eq!(running.gateway.keeper.status().damaged_slots, 0);
}

#[tokio::test(start_paused = true)]
async fn after_a_halt_the_index_of_a_lost_false_record_denies_nothing() {
    let (world, shelf) = (World::new().await, Shelf::new());
    let (slot, setup) = (world.list(&batch(), 1).await, Setup { volume_slots: 4, ..USUAL });
    sleep(4 * SLOT).await;
    let (misled, decisions) =
        (world.start_untold(&shelf, setup), world.chain.truth().decisions.clone());
    for (truth, _) in decisions {
        let accepted = truth.accepted.clone().filter(|_| truth.info.slot != slot);
        assert!(
            tell(&misled.gateway, &Arc::new(Decision { accepted, ..Decision::clone(&truth) }))
                .await
        );
    }
    sleep(SLOT).await;
    assert!(shelf.has("index/0/head"));
    let chain = world.chain.clone();
    drop((misled, world));
    shelf.remove(&format!("slots/{slot}"));
    chain.truth().custody.remove(&slot);
    sleep(OVER_AN_HOUR).await;
    let world = World::resume(chain, Arc::default());
    let running = world.start_untold(&shelf, setup);
    let mut state = running.gateway.ledger.state.clone();
    let latest = world.next_decision().await;
    state.input(world.chain.now(), &Input::Joined(vec![latest.info.clone()]));
    tell_as_asked(&world.chain, &running.gateway, latest).await;
    assert_ne!(running.get(batch().digest).await, Err(GetRefusal::Unknown));
}

#[tokio::test(start_paused = true)]
async fn a_true_record_in_place_of_a_lost_false_one_stays_in_the_index() {
    let (world, shelf) = (World::new().await, Shelf::new());
    let (slot, setup) = (world.list(&batch(), 1).await, Setup { volume_slots: 4, ..USUAL });
    sleep(4 * SLOT).await;
    let (misled, decisions) =
        (world.start_untold(&shelf, setup), world.chain.truth().decisions.clone());
    for (truth, _) in decisions {
        let accepted = truth.accepted.clone().filter(|_| truth.info.slot != slot);
        let told = Arc::new(Decision { accepted, ..Decision::clone(&truth) });
        assert!(tell(&misled.gateway, &told).await);
    }
    sleep(SLOT).await;
    assert!(shelf.has("index/0/head"), "set-up");
    drop(misled);
    shelf.remove(&format!("slots/{slot}"));
    // It loads the sealed volume before it is told the truth, or it would seal that volume itself.
    let sound = world.start_untold(&shelf, setup);
    assert!(tell(&sound.gateway, &world.next_decision().await).await);
    sleep(SLOT / 2).await;
    let decisions = world.chain.truth().decisions.clone();
    for (truth, _) in decisions {
        assert!(tell(&sound.gateway, &truth).await);
    }
    for _ in 0..OVER_AN_HOUR.as_secs() / SLOT.as_secs() + 10 {
        assert!(tell(&sound.gateway, &world.next_decision().await).await);
    }
    assert!(shelf.has(&format!("slots/{slot}")), "set-up");
    let (restarted, name) = (world.start(&shelf, setup), Commitment::Keccak(batch().digest));
    assert_ne!(restarted.insist(&name).await, Err(GetRefusal::Unknown));
    assert_eq!(restarted.insist(&Commitment::Keccak(NEVER_PUT)).await, Err(GetRefusal::Unknown));
}

#[tokio::test(start_paused = true)]
#[ignore = "limit gateway-34: BROKEN: the true decision is refused"]
async fn a_true_decision_is_taken_after_a_false_one() {
    for is_control in [true, false] {
        let (world, shelf) = (World::new().await, Shelf::with_data_dir());
        let (truth, misled) = (world.next_decision().await, world.start_untold(&shelf, USUAL));
        let lie = Arc::new(Decision { accepted: None, ..Decision::clone(&truth) });
        assert!(tell(&misled.gateway, if is_control { &truth } else { &lie }).await);
        sleep(SLOT).await;
        drop(misled);
        let is_taken = tell(&world.start_untold(&shelf, USUAL).gateway, &truth).await;
        demand(is_control, is_taken, "the true decision is refused");
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_dispute_on_a_skipped_number_asks_for_a_real_slot() {
    let (chain, shelf) = (Chain::new(None), Shelf::new());
    for skipped in [0, 2] {
        chain.announce(skipped);
        sleep(NOTICE).await;
        chain.decide(None);
        sleep(SLOT - NOTICE).await;
    }
    let truth = Decision::clone(&chain.truth().decisions[1].0);
    let info = Arc::new(larkspur_wire::SlotInfo { slot: 2, ..(*truth.info).clone() });
    let world = World::resume(chain, Arc::default());
    let (running, unknown) = (world.start(&shelf, USUAL), Commitment::Keccak(NEVER_PUT));
    sleep(OVER_AN_HOUR).await;
    assert!(!tell(&running.gateway, &Arc::new(Decision { info, ..truth.clone() })).await);
    drop(running);
    let running = world.start(&shelf, USUAL);
    assert_eq!(running.insist(&unknown).await, Err(GetRefusal::Disputed(3)));
    assert_eq!(running.gateway.ledger.wanted_history(), Some(3));
    running.gateway.ledger.take_history(vec![truth]).await;
    assert_eq!(running.insist(&unknown).await, Err(GetRefusal::Unknown));
    assert_eq!(running.gateway.ledger.wanted_history(), None);
}

/// The chain has the slots 0, 1 and 4. A false record says that it skipped from 0 to `false_slot`.
#[tokio::test(start_paused = true)]
#[ignore = "known bug gateway-91: BROKEN: the client is asked for Some(3)"]
async fn an_old_dispute_with_a_false_record_asks_for_a_real_slot() {
    for (is_control, false_slot) in [(true, 4), (false, 3)] {
        let (chain, shelf) = (Chain::new(None), Shelf::new());
        for skipped in [0, 0, 2] {
            chain.announce(skipped);
            sleep(NOTICE).await;
            chain.decide(None);
            sleep(SLOT - NOTICE).await;
        }
        let [first, truth, last] = [0, 1, 2].map(|at| chain.truth().decisions[at].0.clone());
        let info = Arc::new(larkspur_wire::SlotInfo { slot: false_slot, ..(*last.info).clone() });
        let lie = Arc::new(Decision { info, previous: Some(0), accepted: None });
        let world = World::resume(chain, Arc::default());
        let misled = world.start_untold(&shelf, USUAL);
        assert!(tell(&misled.gateway, &first).await && tell(&misled.gateway, &lie).await, "set-up");
        sleep(SLOT).await;
        drop(misled);
        assert!(!tell(&world.start_untold(&shelf, USUAL).gateway, &truth).await, "set-up");
        sleep(OVER_AN_HOUR).await;
        let running = world.start(&shelf, USUAL);
        sleep(10 * SLOT).await;
        let asked = running.gateway.ledger.wanted_history();
        let figure = format!("the client is asked for {asked:?}");
        demand(is_control, matches!(asked, Some(1 | 4)), figure);
    }
}
