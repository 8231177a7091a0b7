//! A gateway knows, with no put, whether it could confirm one.

mod probes;

use super::*;
use crate::Hindrance;

#[tokio::test(start_paused = true)]
async fn a_gateway_is_unready_while_it_cannot_read() {
    let world = World::new().await;
    let running = world.start(&Shelf::new(), USUAL);
    for (is_cut_off, expected) in
        [(false, None), (true, Some(Hindrance::LedgerBehind)), (false, None)]
    {
        world.chain.truth().are_custodians_down = is_cut_off;
        sleep(4 * SLOT).await;
        assert_eq!(running.gateway.hindrance(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_is_unready_while_it_gets_no_decisions() {
    let world = World::new().await;
    let running = world.start(&Shelf::new(), Setup { decisions_late: RETENTION, ..USUAL });
    for _ in 0..2 {
        sleep(USUAL.patience + SLOT).await;
        assert_eq!(running.gateway.hindrance(), Some(Hindrance::NoDecisions));
        tell_as_asked(&world.chain, &running.gateway, world.next_decision().await).await;
        sleep(SECOND).await;
        assert_eq!(running.gateway.hindrance(), None);
    }
}

#[tokio::test(start_paused = true)]
async fn a_chain_that_always_decides_late_leaves_a_gateway_ready() {
    for setup in [Setup { decisions_late: 20 * SLOT, ..USUAL }, Setup { epoch_slots: 16, ..USUAL }]
    {
        let world = World::new().await;
        let running = world.start(&Shelf::new(), setup);
        sleep(50 * SLOT).await;
        for _ in 0..5000 {
            assert_eq!(running.gateway.hindrance(), None);
            sleep(SECOND / 10).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn records_from_a_standby_do_not_hide_that_reads_fail() {
    let (world, shelf) = (World::new().await, Shelf::new());
    let running = world.start(&shelf, Setup { decisions_late: 4 * SECOND, ..USUAL });
    let _standby = world.start(&shelf, USUAL);
    let cut_off = async {
        loop {
            // The standby has each decision first, and only it gets to read.
            world.next_decision().await;
            world.chain.truth().are_custodians_down = false;
            sleep(2 * SECOND).await;
            let mut truth = world.chain.truth();
            truth.are_custodians_down = true;
            truth.custody.clear();
        }
    };
    let repeats = async {
        for _ in 0..4 {
            assert!(running.gateway.put(&client(0), &batch()).await.is_err());
        }
    };
    tokio::select! {
        () = repeats => {}
        () = cut_off => {}
    }
    assert_eq!(running.gateway.hindrance(), Some(Hindrance::NoReads));
    assert_eq!(world.chain.truth().published[&batch().digest], 1);
}

#[tokio::test(start_paused = true)]
async fn a_gateway_is_ready_only_once_puts_need_not_wait_for_its_ledger() {
    let world = World::new().await;
    sleep(100 * SLOT).await;
    let running = world.start(&Shelf::new(), USUAL);
    sleep(SECOND).await;
    assert_eq!(running.gateway.hindrance(), Some(Hindrance::CatchingUp));
    while running.gateway.hindrance().is_some() {
        sleep(SECOND).await;
    }
    timeout(SLOT + 4 * SECOND, running.put(&batch())).await.unwrap();
}
