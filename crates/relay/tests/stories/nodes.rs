//! Ethereum nodes that lag, reorganise, fail, and raise their prices.

use larkspur_relay::RelayError;

use crate::chain::GWEI;
use crate::world::{BLOCK_S, DAY_S, pass, play};

#[test]
fn a_refusal_by_a_node_that_is_behind_loses_no_root() {
    play(DAY_S, async |world| {
        world.state().habits.lag = (0.0, 1);
        world.state().habits.lagging_method = "eth_estimateGas";
        world.start_relay(0);
        for term in 1..4 {
            world.begin_term(term, DAY_S);
            world.put();
            world.expect_settled_within(5 * BLOCK_S).await;
        }
    });
}

#[test]
fn a_syncing_node_does_not_end_the_relay() {
    for (method, share) in [("eth_call", 0.0), ("", 0.5), ("", 1.0)] {
        play(100, async |world| {
            world.begin_term(1, DAY_S);
            let relay = world.start_relay(0);
            pass(100 * BLOCK_S + 1).await;
            world.state().habits.lag = (share, 101);
            world.state().habits.lagging_method = method;
            world.put();
            pass(10 * BLOCK_S).await;
            world.state().habits.lag = (0.0, 0);
            world.expect_settled_within(4 * BLOCK_S).await;
            assert!(!relay.is_finished());
        });
    }
}

#[test]
fn only_a_final_block_shows_that_the_contract_is_dead() {
    play(100, async |world| {
        let relay = world.start_relay(0);
        pass(100 + 63 * BLOCK_S).await;
        assert!(!relay.is_finished());
        world.expect_within(3 * BLOCK_S, "the relay ends", || relay.is_finished()).await;
        assert!(matches!(relay.await, Ok(RelayError::Expired(0))));
    });
}

#[test]
fn a_new_relay_waits_for_a_syncing_node_but_not_for_a_wrong_address() {
    for is_syncing in [true, false] {
        play(DAY_S, async |world| {
            world.state().chain.blocks[0].time -= if is_syncing { DAY_S } else { 0 };
            world.state().habits.lag = (1.0, 1000);
            let relay = world.start_relay(0);
            pass(if is_syncing { 600 } else { 40 }).await;
            assert_eq!(relay.is_finished(), !is_syncing);
        });
    }
}

#[test]
fn the_tip_is_raised_under_a_rate_limit_and_near_the_limit_on_fees() {
    for (base_gwei, calls_per_second) in [(10, Some(2)), (50, None), (70, None)] {
        play(DAY_S, async |world| {
            world.state().chain.base_fee = base_gwei * GWEI;
            world.state().habits.calls_per_second = calls_per_second;
            world.put();
            world.start_relay(0);
            world
                .expect_within(30, "the root is sent", || !world.state().chain.pool.is_empty())
                .await;
            world.state().chain.tip_demanded = 3 * GWEI;
            world.expect_settled_within(90).await;
        });
    }
}

#[test]
fn a_restarted_relay_outbids_what_it_left_stuck() {
    play(DAY_S, async |world| {
        world.put_many(10);
        let relay = world.start_relay(0);
        pass(6).await;
        relay.abort();
        world.state().chain.tip_demanded = 21 * GWEI / 20;
        world.start_relay(0);
        world.expect_settled_within(4 * BLOCK_S).await;
    });
}

#[test]
fn fees_do_not_climb_while_no_block_comes() {
    play(DAY_S, async |world| {
        world.state().missed = 1.0;
        world.put();
        world.start_relay(0);
        pass(1800).await;
        assert_eq!(world.state().chain.pool[&(0, 0)].tip, GWEI);
    });
}

#[test]
fn a_transaction_that_is_lost_with_its_block_leaves_no_gap() {
    for restarts in [false, true] {
        play(DAY_S, async |world| {
            world.put();
            let relay = world.start_relay(0);
            world.expect_settled_within(2 * BLOCK_S).await;
            if restarts {
                relay.abort();
                world.start_relay(0);
            }
            world.put();
            world
                .expect_within(9, "the next is sent", || !world.state().chain.pool.is_empty())
                .await;
            world.state().chain.undo(1, true);
            world.expect_settled_within(4 * BLOCK_S).await;
        });
    }
}
