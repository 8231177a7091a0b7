//! The blob is withheld, colluders serve a victim its samples, and it is misled about its peers, its
//! header or the time.

use larkspur_protocol::Input;
use larkspur_wire::{Message, NOTICE, Reason, SlotInfo};

use super::stage::{
    NODES, Peer, Stage, announce_late, healthy, only_colluders, with_rival, withholding,
};
use crate::support::{TestNet, answer_to, ms};

#[test]
fn a_victim_whose_samples_are_all_served_is_not_fooled() {
    let verdict = Stage::new().play_out(withholding);
    assert_eq!((verdict.reason, verdict.missing.len()), (Reason::Unproven, 0));
}

#[test]
fn a_victim_is_not_fooled_whenever_starved_custodians_get_another_blob() {
    for before in [0, 500, 800, 1100, 2000].map(ms) {
        let mut stage = Stage::new();
        stage.play(before, withholding);
        assert_eq!(stage.play_out(with_rival).reason, Reason::Unproven, "after {before:?}");
    }
}

#[test]
fn a_victim_that_knows_only_colluders_does_not_take_their_word() {
    let mut stage = Stage::with(|who| who % 5 < 3, |net, _| net.begin(0));
    assert!(!stage.play_out(only_colluders).is_available());
}

#[test]
fn a_victim_whose_clock_is_behind_is_not_fooled() {
    let mut stage = Stage::with(
        |_| true,
        |net, voter| {
            net.hosts[voter].clock_lag = ms(3000);
            net.begin(0);
        },
    );
    assert_eq!(stage.play_out(withholding).reason, Reason::Unproven);
}

/// A voter that knows only the colluders, until it meets the others at the time `met_at` gives.
fn meeting_the_honest(
    met_at: impl FnOnce(&mut TestNet),
    announced: impl FnOnce(&mut TestNet),
) -> Stage {
    let introduce = |net: &mut TestNet, voter| {
        met_at(net);
        for who in (0..NODES).filter(|&who| who % 5 >= 3 && who != voter) {
            net.give(voter, Input::Peer(net.population.contacts[who]));
            net.run_for(ms(1));
            for message in net.mail(who) {
                let Message::Hello(hello) = message else { continue };
                net.say(who, voter, answer_to(&hello).into());
            }
        }
        announced(net);
    };
    Stage::with(|who| who % 5 < 3, introduce)
}

#[test]
fn a_victim_is_not_fooled_whenever_it_meets_the_honest() {
    let late = |net: &mut TestNet| announce_late(net, ms(3000));
    let named = |net: &mut TestNet| {
        net.now = net.now - ms(3000);
        let set = net.population.chain.sets[0].clone();
        net.population
            .clone()
            .nodes()
            .for_each(|who| net.give(who, Input::Validators(set.clone())));
    };
    let known = |net: &mut TestNet| {
        named(net);
        net.run_until(net.population.chain.start_of(0) - NOTICE + ms(100));
    };
    assert!(meeting_the_honest(known, late).play_out(healthy).is_available(), "the control");
    assert!(!meeting_the_honest(named, late).play_out(only_colluders).is_available());
    assert!(!meeting_the_honest(known, late).play_out(only_colluders).is_available());
    assert!(
        !meeting_the_honest(|net| net.begin(0), |_| {}).play_out(only_colluders).is_available()
    );
}

#[test]
fn a_count_does_not_pass_on_the_word_of_honest_nodes_that_colluders_have_picked() {
    let mut stage = meeting_the_honest(|net| net.begin(0), |_| {});
    let population = stage.net.population.clone();
    let held = population.column_band(stage.voter, 0);
    let picked = |who| match population.column_band(who, 0) == held {
        true => Peer::Holds(ms(0)),
        false => only_colluders(who),
    };
    assert!(!stage.play_out(picked).is_available());
}

#[test]
fn a_victim_whose_clock_has_stepped_is_not_fooled() {
    let mut stage = Stage::new();
    stage.net.give(stage.voter, Input::ClockStepped);
    assert_eq!(stage.play_out(only_colluders).reason, Reason::Unproven);
}

#[test]
fn a_victim_whose_clock_is_ahead_is_not_fooled() {
    // To the voter this is a late announcement. The slot starts three seconds later than it thinks.
    let mut stage = Stage::with(|_| true, |net, _| announce_late(net, ms(3000)));
    stage.start = stage.start + ms(3000);
    assert_eq!(stage.play_out(withholding).reason, Reason::Unproven);
}

#[test]
fn a_victim_that_has_moved_is_not_fooled() {
    let mut stage = Stage::new();
    let moved: std::net::SocketAddr = ([10, 0, 9, 9], 9).into();
    stage.net.give(stage.voter, Input::Addresses(moved.into()));
    assert_eq!(stage.play_out(only_colluders).reason, Reason::Unproven);
}

#[test]
fn a_victim_that_is_told_of_a_later_slot_too_soon_is_not_fooled() {
    // Slot numbers may skip, and only colluders have been told of the next.
    let mut stage = Stage::new();
    stage.play(ms(1000), withholding);
    let (chain, voter) = (&stage.net.population.chain, stage.voter);
    let next = SlotInfo { start: chain.start_of(1), ..(*chain.slot(2)).clone() };
    stage.net.give(voter, Input::Slot(next.into()));
    stage.epoch = |who| if who % 5 < 3 { 2 } else { 0 };
    let verdict = stage.play_out(withholding);
    assert_eq!(verdict.reason, Reason::Unproven);
}
