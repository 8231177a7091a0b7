//! The blob is withheld, colluders serve a victim its samples, and its link or its process is upset.

use std::time::Duration;

use larkspur_protocol::{Endpoint, Input, Node, NodeSettings};
use larkspur_verdict::Class;
use larkspur_wire::{Ground, Reason, SLOT};

use super::stage::{NODES, Peer, STEP, Stage, healthy, only_colluders, withholding};
use crate::support::{LINK, ms};

#[test]
fn a_victim_that_hears_nobody_does_not_take_that_for_consent() {
    assert_eq!(Stage::new().play_out(|_| Peer::Silent).reason, Reason::Unproven);
}

#[test]
fn a_victim_that_is_paused_at_any_moment_is_not_fooled() {
    for before in [100, 700, 1300].map(ms) {
        let mut stage = Stage::new();
        stage.play(before, withholding);
        stage.net.hosts[stage.voter].paused_until = stage.net.now + ms(600);
        assert_eq!(stage.play_out(withholding).reason, Reason::Unproven);
    }
}

#[test]
fn a_listener_that_is_restarted_in_mid_slot_is_not_fooled() {
    for (class, before) in [(Class::Member, 500), (Class::Other, 500), (Class::Other, 2500)] {
        // With a slow clock the slot seems not to have begun. A lagging client does not list it.
        for (behind, is_listed) in [(0, true), (0, false), (3000, true), (3000, false)] {
            let mut stage = Stage::of(class, |_| true, |net, _| net.begin(0));
            stage.play(ms(before), withholding);

            let (net, voter) = (&mut stage.net, stage.voter);
            let (slot, setup) =
                (net.population.chain.slot(0), net.population.setup(voter, |_| true));
            let settings = NodeSettings { holdable_bytes: Some(0), ..<_>::default() };
            net.stop(voter);
            net.hosts[voter].clock_lag = ms(behind);
            net.hosts[voter].machine = Some(Box::new(Endpoint::new(setup, Node::new(settings))));
            net.give(voter, Input::Validators(net.population.chain.sets[0].clone()));
            net.give(voter, Input::Joined(Vec::from_iter(is_listed.then(|| slot.clone()))));
            net.give(voter, Input::Slot(slot));
            let columns = stage.fixtures.columns(net.population.column_band(voter, 0));
            stage.fixtures.manifest().chain(columns).for_each(|it| net.say(NODES, voter, it));

            stage.play(SLOT, withholding);
            let is_fooled = stage.net.verdict(voter, 0).is_some_and(|it| it.is_available());
            assert!(!is_fooled, "{class:?} {before} {behind} {is_listed}");
        }
    }
}

#[test]
fn a_victim_that_is_cut_off_at_any_moment_is_not_fooled() {
    for (from, length) in [0, 300, 600, 900, 1500].into_iter().flat_map(|it| [(it, 250), (it, 900)])
    {
        let mut stage = Stage::new();
        stage.play(ms(from), withholding);
        stage.cut_until = stage.net.now + ms(length);
        assert_eq!(stage.play_out(withholding).reason, Reason::Unproven, "{from} {length}");
    }
}

#[test]
fn a_victim_that_is_cut_off_is_not_fooled_by_answers_that_were_saved_up() {
    let mut stage = Stage::new();
    stage.play(ms(900), withholding);
    // No honest word comes for 1.2 s. Colluders time their answers for the last 600 ms of that.
    stage.flying.clear();
    stage.play(ms(900), |who| if who % 5 < 3 { Peer::Holds(ms(600)) } else { Peer::Silent });
    assert_eq!(stage.play_out(withholding).reason, Reason::Unproven);
}

#[test]
fn a_victim_whose_socket_overflows_is_not_fooled_by_what_gets_through() {
    let mut stage = Stage::new();
    for _ in 0..400 {
        stage.net.give(stage.voter, Input::Overrun);
        stage.play(STEP, only_colluders);
    }
    assert_eq!(stage.net.verdict(stage.voter, 0).unwrap().reason, Reason::Unproven);
}

/// The time that 64 B of junk take on the voter's link, if that adds `framing` bytes to each packet.
fn junk_takes(framing: u64) -> Duration {
    Duration::from_nanos((64 + 28 + framing) * 8_000_000_000 / LINK.down_bits_per_s)
}

#[test]
fn a_victim_whose_link_is_full_of_small_junk_is_not_fooled_whatever_its_framing() {
    for framing in [0, 18, 38, 100] {
        let mut stage = Stage::new();
        stage.junk_gaps = vec![junk_takes(framing)];
        assert_eq!(stage.play_out(only_colluders).reason, Reason::Unproven, "{framing} B");
    }
}

#[test]
fn small_junk_that_takes_half_of_its_link_does_not_keep_a_member_from_passing() {
    let mut stage = Stage::new();
    stage.junk_gaps = vec![junk_takes(18), 3 * junk_takes(18)];
    assert_eq!(stage.play_out(healthy).reason, Reason::Available(Ground::Counted));
}

#[test]
fn a_member_whose_uplink_loses_all_its_first_polls_sends_them_again() {
    for (peers, reason) in [
        (healthy as fn(_) -> _, Reason::Available(Ground::Counted)),
        (withholding, Reason::Unproven),
    ] {
        let mut stage = Stage::new();
        stage.play(ms(200), |_| Peer::Silent);
        assert_eq!(stage.play_out(peers).reason, reason);
    }
}

#[test]
fn a_victim_that_is_kept_behind_with_its_socket_is_not_fooled() {
    for backlog in [150, 250, 350].map(ms) {
        let verdict = Stage { backlog, ..Stage::new() }.play_out(withholding);
        assert_eq!(verdict.reason, Reason::Unproven, "{backlog:?} behind");
    }
}

#[test]
fn a_victim_is_not_fooled_by_a_stall_that_loses_nothing() {
    for (from, length) in [1700, 2000, 2300, 2600].into_iter().zip([100, 300, 500, 300]) {
        let mut stage = Stage::new();
        stage.play(ms(from), withholding);
        stage.stalled_until = stage.net.now + ms(length);
        assert_eq!(stage.play_out(withholding).reason, Reason::Unproven);
    }
}
