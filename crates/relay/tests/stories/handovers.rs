//! A handover waits for no root, and shuts none out.

use larkspur_relay::{Event, Item};

use crate::world::{BLOCK_S, DAY_S, World, pass, play};

fn lost(world: &World) -> Vec<Event> {
    world.state().events.iter().filter(|event| matches!(event, Event::Lost(_))).cloned().collect()
}

#[test]
fn a_damaged_root_holds_up_no_other_root_nor_its_terms_handover() {
    play(DAY_S, async |world| {
        let damaged = world.put_many(20)[10];
        world.state().gateway.damaged.insert(format!("slots/{damaged}"));
        world.begin_term(1, DAY_S);
        world.put();
        world.start_relay(0);
        world.expect_within(3 * BLOCK_S, "all else is in", || world.unsettled() == [damaged]).await;
        world.state().gateway.damaged.clear();
        world.expect_settled_within(3 * BLOCK_S).await;
    });
}

#[test]
fn a_handover_goes_at_once_whatever_fails() {
    for path in ["terms/0", "slots/1"] {
        play(DAY_S, async |world| {
            world.put();
            world.state().gateway.damaged.insert("slots/1".into());
            world.begin_term(1, 1000);
            world.start_relay(0);
            pass(200).await;
            world.state().gateway.damaged.insert(path.into());
            world.put();
            world.begin_term(2, DAY_S);
            world.expect_within(2 * BLOCK_S, "the handover is in", || world.term() == 2).await;
            assert_eq!(world.unsettled(), [1]);
        });
    }
}

#[test]
fn a_root_that_leaves_custody_uncertified_is_reported_lost_once_that_is_final() {
    play(4000, async |world| {
        let slot = world.put_many(3)[1];
        world.state().gateway.uncertified.insert(slot);
        world.begin_term(1, DAY_S);
        world.begin_term(2, DAY_S);
        world.start_relay(0);
        pass(3600).await;
        world.state().gateway.missed.insert(slot);
        pass(400 + 60 * BLOCK_S).await;
        assert_eq!(lost(&world), []);
        pass(10 * BLOCK_S).await;
        assert_eq!(lost(&world), [Event::Lost(Item::Root(slot))]);
    });
}

#[test]
fn the_roots_of_signers_who_return_follow_the_handovers() {
    play(3600, async |world| {
        let mut slots = world.put_many(7);
        for term in 1..4 {
            world.begin_term(term, 3600);
            slots.extend(world.put_many(7));
        }
        world.state().gateway.uncertified.extend(slots);
        world.start_relay(0);
        while world.state().gateway.uncertified.pop_last().is_some() {
            pass(10).await;
        }
        world.expect_settled_within(120).await;
    });
}

#[test]
fn a_late_root_of_the_term_before_a_void_one_is_sent() {
    play(DAY_S, async |world| {
        world.begin_term(3, DAY_S);
        let relay = world.start_relay(0);
        world.expect_settled_within(2 * BLOCK_S).await;
        relay.abort();
        world.start_relay(0);
        world.state().gateway.puts.insert(1);
        world.expect_settled_within(3 * BLOCK_S).await;
    });
}

#[test]
fn a_new_relay_finds_the_puts_of_every_unexpired_term() {
    play(DAY_S, async |world| {
        let relay = world.start_relay(0);
        // The odd terms expire long before the even ones that precede them.
        for term in 1..=60 {
            world.begin_term(term, if term % 2 == 0 { DAY_S } else { 1000 });
        }
        world.expect_settled_within(61 * BLOCK_S).await;
        relay.abort();
        pass(1000).await;
        let terms = world.state().gateway.terms.clone();
        world.state().gateway.puts.extend(terms[2..].iter().step_by(2).map(|term| term.first_slot));
        world.start_relay(1);
        world.expect_settled_within(3 * BLOCK_S).await;
        world.state().gateway.puts.insert(terms[0].first_slot);
        world.expect_settled_within(8 * BLOCK_S).await;
    });
}

#[test]
fn roots_are_sent_though_a_later_term_has_expired() {
    play(DAY_S, async |world| {
        let slot = world.put();
        world.state().gateway.uncertified.insert(slot);
        world.begin_term(1, 100);
        world.start_relay(0);
        pass(200).await;
        world.state().gateway.uncertified.clear();
        world.expect_settled_within(4 * BLOCK_S).await;
    });
}

#[test]
fn the_roots_that_expire_first_go_first() {
    play(200, async |world| {
        let urgent = world.put_many(200);
        world.begin_term(1, DAY_S);
        world.put_many(2000);
        world.start_relay(0);
        pass(200).await;
        assert!(world.unsettled().first() > urgent.last());
    });
}

#[test]
fn a_root_that_is_listed_under_the_term_before_waits_for_its_own() {
    play(DAY_S, async |world| {
        world.begin_term(1, DAY_S);
        let slot = world.put();
        world.state().gateway.misfiled.insert(slot);
        world.start_relay(0);
        world.expect_settled_within(3 * BLOCK_S).await;
    });
}

#[test]
fn roots_from_before_the_contracts_first_term_hold_nothing_up() {
    play(DAY_S, async |world| {
        world.state().habits.omits_revert_data = true;
        world.put();
        world.begin_term(1, DAY_S);
        let first = world.state().gateway.terms[1];
        world.state().chain.blocks[1].deploy(first);
        world.begin_term(2, DAY_S);
        world.start_relay(0);
        world.expect_within(2 * BLOCK_S, "the handover is in", || world.term() == 2).await;
        assert!(world.state().events.iter().all(|event| matches!(event, Event::Relayed(..))));
    });
}

#[test]
fn an_undone_handover_shuts_out_no_undone_root_of_another_account() {
    play(DAY_S, async |world| {
        world.put();
        world.begin_term(1, DAY_S);
        world.state().gateway.uncertified.insert(1);
        let first = world.start_relay(0);
        pass(2 * BLOCK_S).await;
        let kept = world.state().chain.blocks.len();
        world.state().gateway.uncertified.clear();
        world.expect_settled_within(3 * BLOCK_S).await;
        first.abort();
        world.begin_term(2, DAY_S);
        world.start_relay(1);
        world.expect_settled_within(5 * BLOCK_S).await;
        let undone = world.state().chain.blocks.len() - kept;
        world.state().chain.undo(undone, true);
        world.expect_settled_within(6 * BLOCK_S).await;
    });
}

#[test]
fn a_handover_does_not_wait_for_a_root_until_the_gateway_has_died() {
    play(DAY_S, async |world| {
        let slot = world.put();
        world.state().gateway.uncertified.insert(slot);
        world.begin_term(1, 1000);
        world.begin_term(2, DAY_S);
        world.start_relay(0);
        pass(100).await;
        world.state().gateway.is_down = true;
        world.expect_within(500, "the handover is in", || world.term() == 2).await;
    });
}

#[test]
fn older_roots_fill_the_gap_before_a_handover_that_an_earlier_run_left_waiting() {
    play(DAY_S, async |world| {
        let late = world.put_many(3);
        world.state().gateway.uncertified.extend(late);
        world.begin_term(1, DAY_S);
        let relay = world.start_relay(0);
        pass(2 * BLOCK_S).await;
        world.state().gateway.uncertified.clear();
        world.expect_settled_within(2 * BLOCK_S).await;
        world.begin_term(2, DAY_S);
        let is_waiting = || world.unsettled().is_empty() && !world.state().chain.pool.is_empty();
        world.expect_within(BLOCK_S / 2, "the second handover is sent", is_waiting).await;
        relay.abort();
        world.state().chain.undo(1, true);
        let newer = world.state().gateway.terms[1].first_slot;
        world.state().gateway.puts.insert(newer);
        world.start_relay(0);
        world.expect_settled_within(5 * BLOCK_S).await;
    });
}

#[test]
fn no_outage_that_ends_well_before_the_expiry_loses_a_root() {
    for failing in [Some("slots/1"), Some("terms/0"), None] {
        play(DAY_S, async |world| {
            world.begin_term(1, DAY_S);
            let relay = world.start_relay(0);
            world.expect_settled_within(2 * BLOCK_S).await;
            relay.abort();
            world.state().gateway.puts.insert(1);
            match failing {
                Some(path) => world.state().gateway.damaged.insert(path.into()),
                None => world.state().gateway.uncertified.insert(1),
            };
            world.begin_term(2, DAY_S);
            world.put();
            world.start_relay(0);
            pass(2 * 3600).await;
            world.state().gateway.uncertified.clear();
            world.state().gateway.damaged.clear();
            world.expect_settled_within(8 * BLOCK_S).await;
        });
    }
}

/// A gateway says "not yet" of a certificate that it lacks for as long as one of its sources is down.
#[test]
fn a_certificate_that_only_a_dead_source_may_have_delays_no_later_term() {
    play(DAY_S, async |world| {
        let slot = world.put();
        world.state().gateway.uncertified.insert(slot);
        world.begin_term(1, DAY_S);
        world.begin_term(2, DAY_S);
        world.start_relay(0);
        pass(2 * 3600).await;
        assert!(world.term() == 2, "the handover is held");
    });
}

/// One account sends a root a whole term of so many `slots` late, and another is to send the handover.
/// Five minutes later a reorganisation undoes both, and loses the root's transaction. Unless the put
/// `is_shared`, the second relay's gateway does not have it until then.
fn undo_a_late_root(slots: u64, is_shared: bool) {
    play(DAY_S, async |world| {
        let slot = world.put();
        world.begin_term(1, DAY_S);
        world.state().gateway.uncertified.insert(slot);
        let first = world.start_relay(0);
        pass(2 * BLOCK_S).await;
        let kept = world.state().chain.blocks.len();
        world.state().gateway.uncertified.clear();
        world.expect_settled_within(3 * BLOCK_S).await;
        first.abort();
        if !is_shared {
            world.state().gateway.puts.remove(&slot);
        }
        world.state().gateway.next_slot += slots;
        world.begin_term(2, DAY_S);
        world.start_relay(1);
        pass(300).await;
        {
            let state = &mut *world.state();
            state.chain.undo(state.chain.blocks.len() - kept, false);
            state.chain.pool.retain(|(account, _), _| *account != 0);
            state.chain.mine(state.now());
            state.gateway.puts.insert(slot);
        }
        pass(10 * BLOCK_S).await;
        assert!(world.unsettled().is_empty(), "BROKEN: the handover has shut out the undone root");
        assert_eq!(world.term(), 2);
    });
}

#[test]
fn a_deep_reorganisation_shuts_out_no_root_of_a_long_term() {
    undo_a_late_root(7200, true);
}

#[test]
fn a_deep_reorganisation_shuts_out_no_root_of_a_short_term() {
    undo_a_late_root(15, true);
}

#[test]
fn a_deep_reorganisation_shuts_out_no_root_of_another_gateway() {
    undo_a_late_root(15, false);
}

#[test]
fn a_restarted_relay_does_not_wait_for_roots_that_are_final() {
    play(DAY_S, async |world| {
        world.put_many(20);
        world.begin_term(1, DAY_S);
        let first = world.start_relay(0);
        pass(100 * BLOCK_S).await;
        first.abort();
        world.state().gateway.next_slot += 7200;
        world.begin_term(2, DAY_S);
        world.start_relay(1);
        world.expect_settled_within(3 * BLOCK_S).await;
    });
}

#[test]
fn a_root_that_has_long_been_refused_is_sent_once_it_is_repaired() {
    play(DAY_S, async |world| {
        let slot = world.put();
        world.state().gateway.damaged.insert(format!("slots/{slot}"));
        world.state().gateway.missigned.insert(slot);
        world.begin_term(1, DAY_S);
        world.begin_term(2, DAY_S);
        world.start_relay(0);
        pass(3700).await;
        world.state().gateway.damaged.clear();
        pass(3500).await;
        assert_eq!((world.term(), world.unsettled()), (2, vec![slot]));
        world.state().gateway.missigned.clear();
        world.expect_settled_within(200).await;
    });
}

#[test]
fn a_root_that_was_gone_is_asked_for_until_its_term_expires() {
    for left_s in [60, 300, 3600] {
        play(3 * 3600, async |world| {
            let slots = world.put_many(3);
            world.state().gateway.missed.extend([slots[0], slots[1]]);
            world.begin_term(1, DAY_S);
            world.begin_term(2, DAY_S);
            world.start_relay(0);
            pass(3 * 3600 - left_s).await;
            world.state().gateway.missed.remove(&slots[0]);
            pass(left_s).await;
            assert_eq!(world.unsettled(), [slots[1]]);
        });
    }
}

#[test]
fn skipped_slot_numbers_hold_no_handover_beyond_a_short_term() {
    play(DAY_S, async |world| {
        let mut relay = world.start_relay(0);
        for term in 1..6 {
            world.put();
            pass(60).await;
            world.state().gateway.next_slot += 3000;
            world.begin_term(term, DAY_S);
            relay.abort();
            relay = world.start_relay(0);
            world.expect_settled_within(4 * BLOCK_S).await;
        }
    });
}
