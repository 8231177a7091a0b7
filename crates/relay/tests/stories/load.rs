//! Relays that have much to do, alone and in pairs.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::world::{BLOCK_S, DAY_S, pass, play};

#[test]
fn a_backlog_drains_four_times_as_fast_as_the_shortest_slots_come() {
    play(DAY_S, async |world| {
        world.state().missed = 1.0 / 6.0;
        world.put_many(1000);
        world.start_relay(0);
        world.expect_settled_within(1000 * 2 / 4).await;
    });
}

#[test]
fn a_new_root_does_not_wait_for_a_backlog() {
    play(DAY_S, async |world| {
        world.put_many(600);
        world.begin_term(1, DAY_S);
        world.put_many(600);
        world.start_relay(0);
        pass(40).await;
        let slot = world.put();
        world
            .expect_within(3 * BLOCK_S, "the new root is in", || !world.unsettled().contains(&slot))
            .await;
    });
}

#[test]
fn a_backlog_drains_under_a_rate_limit() {
    play(DAY_S, async |world| {
        world.state().habits.calls_per_second = Some(5);
        world.put_many(100);
        world.begin_term(1, DAY_S);
        world.start_relay(0);
        world.expect_settled_within(100 * 12 / 4).await;
    });
}

#[test]
fn a_second_relay_wastes_little_and_takes_over() {
    for (shows_pending, killed) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        play(DAY_S, async |world| {
            world.state().habits.shows_pending = shows_pending;
            let relays = [world.start_relay(0), world.start_relay(1)];
            for _ in 0..100 {
                world.put();
                pass(12).await;
            }
            relays[killed].abort();
            world.put();
            world.expect_settled_within(90).await;
            let (succeeded, reverted) = world.state().chain.outcomes();
            assert!(succeeded == 101 && reverted <= 5, "{reverted} were reverted");
        });
    }
}

#[test]
fn two_relays_share_a_backlog() {
    play(DAY_S, async |world| {
        world.state().habits.shows_pending = true;
        world.put_many(200);
        let _relays = [world.start_relay(0), world.start_relay(1)];
        world.expect_settled_within(120).await;
        let (_, reverted) = world.state().chain.outcomes();
        assert!(reverted <= 20, "{reverted} were reverted");
    });
}

/// Ten terms of three minutes, each of which expires a minute after the next one ends.
fn ten_terms_with_faults(seed: u64) {
    const TERM_S: u64 = 180;
    const VOID_TERM: u64 = 5;
    let (slot_s, mut random) = ([2, 4, 12, 60][seed as usize % 4], StdRng::seed_from_u64(seed));
    println!("seed {seed}");
    play(2 * TERM_S + 60, async |world| {
        world.state().random = StdRng::seed_from_u64(!seed);
        world.state().missed = 1.0 / 6.0;
        world.state().habits.lag = (0.3, 1);
        world.state().habits.calls_per_second = Some(25);
        world.state().habits.shows_pending = random.random();
        world.state().habits.omits_revert_data = random.random();
        let mut relays = [world.start_relay(0), world.start_relay(1)];
        for second in 1..10 * TERM_S {
            let term = second / TERM_S;
            if second % TERM_S == 0 && term != VOID_TERM {
                world.begin_term(term, (2 + u64::from(term + 1 == VOID_TERM)) * TERM_S + 60);
            }
            if second % slot_s == 0 {
                let slot = world.put();
                world.state().gateway.uncertified.insert(slot);
            }
            world.state().gateway.uncertified.retain(|_| random.random_bool(0.9));
            if second % 25 == 0 {
                let fault = random.random_range(0..8_u8);
                world.state().habits.is_down = fault == 2;
                world.state().gateway.is_down = fault == 3;
                match fault {
                    0 | 1 => {
                        std::mem::replace(&mut relays[usize::from(fault)], world.start_relay(fault))
                            .abort()
                    }
                    2 => world.state().chain.pool.clear(),
                    4 | 5 => world.state().chain.undo(random.random_range(1..=2), fault == 4),
                    _ => {}
                }
            }
            pass(1).await;
        }
        world.state().habits.is_down = false;
        world.state().gateway.is_down = false;
        world.state().gateway.uncertified.clear();
        world.expect_settled_within(TERM_S).await;
        assert!(relays.iter().all(|relay| !relay.is_finished()));
    });
}

#[test]
fn every_put_of_ten_terms_settles_through_faults() {
    let first = std::env::var("FIRST_SEED").map_or(0, |seed| seed.parse().unwrap());
    (first..first + 8).for_each(ten_terms_with_faults);
}
