//! When a 404 comes, and when it must not: late chains, late clients, and other hosts' reports.

use larkspur_wire::{Network, Timing};

use super::super::process::Process;
use super::*;

const NONE: Duration = Duration::ZERO;
/// A host that is right, and not quick.
const RIGHT: Reporter =
    Reporter { lag: NONE, decisions_lag: NONE, ahead: 0, delay: Duration::from_millis(100) };
/// A host that is two slots behind, and answers first.
const BEHIND: Reporter = Reporter { lag: SLOT.saturating_mul(2), delay: NONE, ..RIGHT };
const HUNG: Reporter = Reporter { delay: RETENTION, ..RIGHT };
/// A gateway whose clock and client are both two slots behind, as after a pause.
const PAUSED: Setup = Setup { behind: BEHIND.lag, decisions_late: BEHIND.lag, ..USUAL };

/// What a gateway says of a payload that one on another archive confirmed `after` ago.
async fn get_of_anothers_put(setup: Setup, after: Duration) -> Result<Bytes, GetRefusal> {
    let world = World::new().await;
    let (elsewhere, running) =
        (world.start(&Shelf::new(), USUAL), world.start(&Shelf::new(), setup));
    sleep(20 * SLOT).await;
    elsewhere.put(&batch()).await;
    sleep(after).await;
    running.get(batch().digest).await
}

#[tokio::test(start_paused = true)]
async fn a_404_comes_at_once_between_slots_and_else_with_the_next_decision() {
    let world = World::new().await;
    let running = world.start(&Shelf::new(), Setup { reporters: Some(&[RIGHT]), ..USUAL });
    sleep(2 * SLOT).await;
    for (after_decision_s, limit_s) in [(1, 1), (6, 1), (8, 5), (11, 2)] {
        world.next_decision().await;
        sleep(after_decision_s * SECOND).await;
        let answer = timeout(limit_s * SECOND, running.get(NEVER_PUT)).await;
        assert_eq!(answer, Ok(Err(GetRefusal::Unknown)), "{after_decision_s} s after a decision");
    }
}

#[tokio::test(start_paused = true)]
async fn a_generic_commitment_of_a_settled_slot_is_denied_at_once_with_nobody_to_ask() {
    let world = World::new().await;
    let running = world.start(&Shelf::new(), Setup { reporters: Some(&[]), ..USUAL });
    let place = running.put(&batch()).await;
    let name = Commitment::Generic(place, NEVER_PUT);
    assert_eq!(timeout(SECOND, running.ask(&name)).await, Ok(Err(GetRefusal::Unknown)));
    assert_eq!(running.get(NEVER_PUT).await, Err(GetRefusal::Unreported));
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug gateway-47: BROKEN: no 404 within two slots"]
async fn what_was_never_put_gets_its_404_soon_where_finality_takes_minutes() {
    for (is_control, decisions_late) in [(true, Duration::ZERO), (false, 10 * SLOT)] {
        let world = World::new().await;
        let running = world.start(&Shelf::new(), Setup { decisions_late, ..USUAL });
        sleep(20 * SLOT).await;
        let answer = timeout(2 * SLOT, running.get(NEVER_PUT)).await;
        demand(is_control, answer == Ok(Err(GetRefusal::Unknown)), "no 404 within two slots");
    }
}

#[tokio::test(start_paused = true)]
async fn a_404_takes_under_two_slots_on_a_late_chain_whose_client_says_how_far_it_has_got() {
    for (epoch_slots, late_slots) in [(1, 10), (1, 15), (3, 3), (32, 32), (32, 0)] {
        let (world, decisions_late) = (World::new().await, late_slots * SLOT);
        let setup = Setup { epoch_slots, decisions_late, tells_finality: true, ..USUAL };
        let running = world.start(&Shelf::new(), setup);
        sleep(SLOT * (4 * epoch_slots as u32).max(20)).await;
        for turn in 0..5 {
            let answer = timeout(2 * SLOT, running.get(NEVER_PUT)).await;
            assert_eq!(answer, Ok(Err(GetRefusal::Unknown)), "{epoch_slots}, {late_slots}");
            sleep(7 * turn * SECOND).await;
        }
    }
}

/// The client is catching up, and feeds the other hosts too. Its calls are true of an old block.
#[tokio::test(start_paused = true)]
async fn a_call_on_finality_that_speaks_of_the_past_denies_no_confirmed_put_and_costs_no_404() {
    let world = World::new().await;
    let late = world.start(&Shelf::new(), Setup { decisions_late: 10 * SLOT, ..USUAL });
    let elsewhere = world.start(&Shelf::new(), USUAL);
    sleep(20 * SLOT).await;
    let (ledger, now) = (&late.gateway.ledger, || world.chain.now());
    let say = |time| {
        let last_decided = ledger.latest_decided().unwrap();
        ledger.state.update(|snapshot| snapshot.finality.declare(last_decided, time));
    };
    say(now() + 5 * SLOT);
    elsewhere.put(&batch()).await;
    let speak = async {
        loop {
            sleep(2 * SLOT).await;
            say(now() - 10 * SLOT);
        }
    };
    let gets = async { tokio::join!(late.get(batch().digest), late.get(NEVER_PUT)) };
    let answers = tokio::select! { answers = gets => answers, never = speak => never };
    assert_eq!(answers, (Ok(batch().bytes), Err(GetRefusal::Unknown)));
}

/// It is the client that is late here, and another archive has confirmed a put meanwhile.
#[tokio::test(start_paused = true)]
async fn a_client_that_passes_for_a_late_chain_denies_no_confirmed_put() {
    const SLOW: Reporter = Reporter { decisions_lag: Duration::from_secs(11), ..RIGHT };
    for hosts in [&[RIGHT][..], &[BEHIND, RIGHT], &[SLOW]] {
        for tells_finality in [true, false] {
            let (decisions_late, reporters) = (10 * SLOT, Some(hosts));
            let setup = Setup { decisions_late, tells_finality, reporters, ..USUAL };
            let answer = get_of_anothers_put(setup, NONE).await;
            assert_eq!(answer, Ok(batch().bytes), "{hosts:?}, {tells_finality}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_true_call_on_finality_brings_a_404_though_no_other_host_is_told_of_decisions() {
    const UNTOLD: Reporter = Reporter { decisions_lag: RETENTION, ..RIGHT };
    let (world, reporters) = (World::new().await, Some(&[UNTOLD][..]));
    let setup = Setup { decisions_late: 15 * SLOT, tells_finality: true, reporters, ..USUAL };
    let running = world.start(&Shelf::new(), setup);
    sleep(20 * SLOT).await;
    assert_eq!(timeout(3 * SLOT, running.get(NEVER_PUT)).await, Ok(Err(GetRefusal::Unknown)));
    let untrusted = Setup { tells_finality: false, ..setup };
    assert_eq!(get_of_anothers_put(untrusted, NONE).await, Ok(batch().bytes));
}

/// One consensus client may serve both.
#[tokio::test(start_paused = true)]
async fn decisions_that_are_late_at_every_host_deny_no_confirmed_put() {
    for late_slots in [1, 3, 5, 15] {
        let setup = Setup { decisions_late: late_slots * SLOT, ..USUAL };
        assert_eq!(get_of_anothers_put(setup, NONE).await, Ok(batch().bytes), "{late_slots}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_named_host_that_is_behind_and_answers_first_hides_no_pause() {
    for hosts in [&[BEHIND, RIGHT, RIGHT][..], &[BEHIND, RIGHT], &[BEHIND, BEHIND, HUNG, RIGHT]] {
        for after in [NONE, 4 * SECOND] {
            let answer = get_of_anothers_put(Setup { reporters: Some(hosts), ..PAUSED }, after);
            assert_ne!(answer.await, Err(GetRefusal::Unknown), "{hosts:?}");
        }
    }
}

/// The inputs are those of a client that has announced two slots early, to a gateway whose clock is right.
#[tokio::test(start_paused = true)]
async fn a_client_that_was_punctual_for_a_moment_prevents_a_wrong_404_where_all_hosts_are_behind() {
    let world = World::new().await;
    let elsewhere = world.start(&Shelf::new(), USUAL);
    let running = world.start(&Shelf::new(), Setup { reporters: Some(&[BEHIND]), ..PAUSED });
    sleep(5 * SLOT - SECOND / 2).await;
    let (mut state, slots) =
        (running.gateway.ledger.state.clone(), world.chain.truth().slots.clone());
    for info in &slots[slots.len() - 2..] {
        state.input(world.chain.now() - PAUSED.behind, &Input::Slot(info.clone()));
    }
    sleep(55 * SLOT).await;
    elsewhere.put(&batch()).await;
    assert_eq!(running.get(batch().digest).await, Ok(batch().bytes));
}

/// This is the assumption that `docs/gateway.md` states, and shows that the other tests can fail.
#[tokio::test(start_paused = true)]
async fn only_a_gateway_that_is_behind_together_with_every_other_host_denies_a_confirmed_put() {
    let reporters = Some(&[BEHIND][..]);
    let answer = get_of_anothers_put(Setup { reporters, ..PAUSED }, NONE).await;
    assert_eq!(answer, Err(GetRefusal::Unknown));
    let right_clock = Setup { reporters, is_clock_right: true, ..PAUSED };
    assert_ne!(get_of_anothers_put(right_clock, NONE).await, Err(GetRefusal::Unknown));
}

#[tokio::test(start_paused = true)]
async fn a_host_that_hangs_costs_a_404_only_its_timeout() {
    let world = World::new().await;
    let running = world.start(&Shelf::new(), Setup { reporters: Some(&[HUNG, RIGHT]), ..USUAL });
    sleep(2 * SLOT).await;
    world.next_decision().await;
    sleep(SECOND).await;
    assert_eq!(timeout(4 * SECOND, running.get(NEVER_PUT)).await, Ok(Err(GetRefusal::Unknown)));
}

#[tokio::test(start_paused = true)]
async fn a_host_that_is_far_ahead_holds_no_get_for_long_where_no_builder_is_reached() {
    const AHEAD: Reporter = Reporter { ahead: 1000, ..RIGHT };
    let world = World::new().await;
    world.chain.truth().cut_off = Some(0);
    let running = world.start(&Shelf::new(), Setup { reporters: Some(&[AHEAD, RIGHT]), ..USUAL });
    sleep(2 * SLOT).await;
    assert_eq!(timeout(3 * SLOT, running.get(NEVER_PUT)).await, Ok(Err(GetRefusal::Behind)));
}

#[tokio::test(start_paused = true)]
async fn early_announcements_put_a_404_off_by_their_lead_at_most_and_not_for_good() {
    let world = World::new().await;
    let running = world.start(&Shelf::new(), USUAL);
    sleep(2 * SLOT).await;
    let (mut state, last) = (running.gateway.ledger.state.clone(), world.next_decision().await);
    sleep(SLOT - NOTICE - SECOND).await;
    for ahead in 1..=5 {
        let info = larkspur_chain_view::testing::slot(
            last.info.slot + ahead,
            last.info.start + SLOT * ahead as u32,
        );
        state.input(world.chain.now(), &Input::Slot(info.into()));
    }
    let (answer, ()) = tokio::join!(timeout(5 * SLOT, running.get(NEVER_PUT)), sleep(5 * SLOT));
    assert_eq!(answer, Ok(Err(GetRefusal::Unknown)));
    let since = tokio::time::Instant::now();
    while since.elapsed() < RETENTION {
        assert_eq!(timeout(5 * SLOT, running.get(NEVER_PUT)).await, Ok(Err(GetRefusal::Unknown)));
        sleep(5 * SECOND).await;
    }
    for _ in 0..12 {
        assert_eq!(timeout(SLOT, running.get(NEVER_PUT)).await, Ok(Err(GetRefusal::Unknown)));
        sleep(5 * SECOND).await;
    }
}

/// Its client sends the newest decision first, and the last hour's after that.
#[tokio::test(start_paused = true)]
async fn a_ledger_that_begins_now_denies_no_payload_of_the_last_hour() {
    let (world, shelf) = (World::new().await, Shelf::new());
    let slot = world.start(&Shelf::new(), USUAL).put(&batch()).await.slot;
    sleep(5 * SLOT).await;
    let latest = world.next_decision().await;
    Archive::new(shelf.clone(), NETWORK).begin(latest.info.slot).await.unwrap();
    let running = world.start_untold(&shelf, USUAL);
    let mut state = running.gateway.ledger.state.clone();
    state.input(world.chain.now(), &Input::Joined(world.chain.truth().slots.clone()));
    assert!(tell(&running.gateway, &latest).await);
    let backfill = async {
        let decisions = world.chain.truth().decisions.clone();
        for (decision, _) in decisions.iter().rev() {
            sleep(SECOND).await;
            assert!(decision.info.slot < slot || running.gateway.keeper.status().unsure_slots > 0);
            assert!(tell(&running.gateway, decision).await);
        }
    };
    let answers = tokio::join!(running.get(batch().digest), running.get(NEVER_PUT), backfill);
    assert_eq!((answers.0, answers.1), (Ok(batch().bytes), Err(GetRefusal::Unknown)));
}

#[tokio::test(start_paused = true)]
async fn a_withheld_batch_gets_its_404_on_a_chain_that_decides_whole_epochs() {
    for (epoch_slots, decisions_late) in [(3, 3 * SLOT), (32, 32 * SLOT), (32, Duration::ZERO)] {
        let world = World::new().await;
        let running = world.start(&Shelf::new(), Setup { epoch_slots, decisions_late, ..USUAL });
        sleep(4 * SLOT * epoch_slots as u32).await;
        for turn in 0..5 {
            assert_eq!(running.get(NEVER_PUT).await, Err(GetRefusal::Unknown));
            sleep(7 * turn * SECOND).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_withheld_batch_gets_its_404_where_finality_takes_three_slots_or_more() {
    for (is_control, decisions_late) in [(true, SLOT), (false, 3 * SLOT), (false, 15 * SLOT)] {
        let world = World::new().await;
        let running = world.start(&Shelf::new(), Setup { decisions_late, ..USUAL });
        sleep(20 * SLOT).await;
        let answer = running.insist(&Commitment::Keccak(NEVER_PUT)).await;
        demand(is_control, answer == Err(GetRefusal::Unknown), format!("{answer:?}"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_punctual_announcement_counts_after_a_restart() {
    let (world, shelf) = (World::new().await, Shelf::with_data_dir());
    let (elsewhere, setup) =
        (world.start(&Shelf::new(), USUAL), Setup { reporters: Some(&[BEHIND]), ..PAUSED });
    let punctual = world.start(&shelf, USUAL);
    sleep(5 * SLOT).await;
    drop(punctual);
    let running = world.start(&shelf, setup);
    sleep(20 * SLOT).await;
    elsewhere.put(&batch()).await;
    assert_eq!(running.get(batch().digest).await, Ok(batch().bytes));
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_has_lagged_with_all_hosts_for_an_hour_denies_no_put() {
    for (is_control, lagging_for) in [(true, 20 * SLOT), (false, OVER_AN_HOUR)] {
        let (world, shelf) = (World::new().await, Shelf::with_data_dir());
        let (elsewhere, punctual) = (world.start(&Shelf::new(), USUAL), world.start(&shelf, USUAL));
        sleep(5 * SLOT).await;
        drop(punctual);
        let running = world.start(&shelf, Setup { reporters: Some(&[BEHIND]), ..PAUSED });
        sleep(lagging_for).await;
        elsewhere.put(&batch()).await;
        let answer = running.get(batch().digest).await;
        demand(is_control, answer != Err(GetRefusal::Unknown), "a confirmed put is denied");
    }
}

#[tokio::test(start_paused = true)]
async fn one_host_that_is_far_ahead_stops_no_404() {
    const AHEAD: Reporter = Reporter { ahead: 1000, ..RIGHT };
    for (is_control, hosts) in [(true, &[RIGHT; 3]), (false, &[AHEAD, RIGHT, RIGHT])] {
        let world = World::new().await;
        let running = world.start(&Shelf::new(), Setup { reporters: Some(hosts), ..USUAL });
        let answer = running.insist(&Commitment::Keccak(NEVER_PUT)).await;
        demand(is_control, answer == Err(GetRefusal::Unknown), "one host stops every 404");
    }
}

#[tokio::test(start_paused = true)]
async fn a_challenge_denies_no_confirmed_put() {
    const AHEAD: Reporter = Reporter { ahead: 1000, ..RIGHT };
    for late_s in [0, 3, 9, 15, 24, 60] {
        let (late, reporters) = (late_s * SECOND, Some(&[AHEAD, BEHIND][..]));
        for behind in [NONE, late] {
            let setup = Setup { behind, decisions_late: late, reporters, ..USUAL };
            assert_ne!(get_of_anothers_put(setup, NONE).await, Err(GetRefusal::Unknown));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn one_host_that_is_far_ahead_stops_no_404_on_a_late_chain() {
    const AHEAD: Reporter = Reporter { ahead: 1000, ..RIGHT };
    let (world, reporters) = (World::new().await, Some(&[AHEAD][..]));
    let running =
        world.start(&Shelf::new(), Setup { decisions_late: 10 * SLOT, reporters, ..USUAL });
    sleep(20 * SLOT).await;
    assert_eq!(running.insist(&Commitment::Keccak(NEVER_PUT)).await, Err(GetRefusal::Unknown));
}

#[tokio::test(start_paused = true)]
async fn a_punctual_announcement_counts_after_a_reboot() {
    let (world, shelf) = (World::new().await, Shelf::with_data_dir());
    let (elsewhere, setup) =
        (world.start(&Shelf::new(), USUAL), Setup { reporters: Some(&[BEHIND]), ..PAUSED });
    for setup in [USUAL, setup] {
        let _earlier = world.start(&shelf, setup);
        sleep(5 * SLOT).await;
    }
    let running = world.start(&shelf, Setup { boot: "second", ..setup });
    sleep(20 * SLOT).await;
    elsewhere.put(&batch()).await;
    assert_eq!(running.get(batch().digest).await, Ok(batch().bytes));
    assert_eq!(running.insist(&Commitment::Keccak(NEVER_PUT)).await, Err(GetRefusal::Unknown));
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug open-5: BROKEN: a confirmed put is denied"]
async fn a_follower_that_has_always_lagged_with_all_hosts_denies_no_put() {
    let world = World::new().await;
    world.chain.truth().cut_off = Some(1);
    let elsewhere = world.start(&Shelf::new(), USUAL);
    let running =
        world.start(&Shelf::new(), Setup { key: 1, reporters: Some(&[BEHIND]), ..PAUSED });
    sleep(20 * SLOT).await;
    elsewhere.put(&batch()).await;
    let answer = running.get(batch().digest).await;
    demand(false, answer != Err(GetRefusal::Unknown), "a confirmed put is denied");
}

#[tokio::test(start_paused = true)]
async fn long_slots_that_are_decided_late_have_404s() {
    for (is_control, slot_ms) in [(true, 28_000), (false, 32_000), (false, 60_000)] {
        let timing = Timing::new(slot_ms, 4000, Some(8000), RETENTION.as_secs()).unwrap();
        let chain = Chain::of(Network { timing, ..NETWORK }, None);
        let rng = || StdRng::seed_from_u64(0);
        let mut process = Process::start(&chain, Disk::new(rng(), None), false, rng());
        process.faults().lag_s = [0, 100];
        process.tasks.spawn(async move {
            loop {
                chain.announce(0);
                sleep(timing.notice()).await;
                chain.decide(None);
                sleep(timing.slot() - timing.notice()).await;
            }
        });
        sleep(10 * timing.slot()).await;
        for _ in 0..6 {
            let answer = process.gateway.finder.get(&Commitment::Keccak(NEVER_PUT)).await;
            demand(is_control, answer == Err(GetRefusal::Unknown), format!("{answer:?}"));
            sleep(7 * SECOND).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_chain_that_is_slower_than_its_slots_has_404s() {
    for (is_control, gap) in [(true, SLOT), (false, 3 * SLOT), (false, 5 * SLOT)] {
        let (chain, rng) = (Chain::of(NETWORK, None), || StdRng::seed_from_u64(0));
        let mut process = Process::start(&chain, Disk::new(rng(), None), false, rng());
        process.tasks.spawn(async move {
            let notice = NETWORK.timing.notice();
            loop {
                chain.announce(0);
                sleep(notice).await;
                chain.decide(None);
                sleep(gap - notice).await;
            }
        });
        sleep(10 * gap).await;
        for _ in 0..10 {
            let answer = process.gateway.finder.get(&Commitment::Keccak(NEVER_PUT)).await;
            demand(is_control, answer == Err(GetRefusal::Unknown), "no 404 between two slots");
            sleep(7 * SECOND).await;
        }
    }
}
