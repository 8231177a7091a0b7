//! Several runs of one builder. Each signs at the slot's start, unless it has been shown a rival by then.

use std::sync::Arc;

use larkspur_protocol::{Builder, EventKind};
use larkspur_wire::ValidatorSet;

use super::*;

/// Starts a `run` of the builder that `knows` some peers, and has it claim `slot`, which has been announced.
fn claim(net: &mut TestNet, run: u8, knows: impl FnMut(Who) -> bool, slot: u64) {
    let who = net.population.builder;
    let mut setup = net.population.setup(who, knows);
    setup.secret = [run; 32];
    net.start(who, Endpoint::new(setup, Builder::new()));
    net.give(who, Input::Claim(net.population.chain.slot(slot)));
    net.run_for(ms(200));
}

/// Whether the running builder signs in `slot`.
fn signs(net: &mut TestNet, slot: u64) -> bool {
    let who = net.population.builder;
    net.run_until(net.population.chain.start_of(slot));
    net.give(who, Input::Blob { slot, bytes: blob(0) });
    net.run_for(ms(1000));
    let events = &net.hosts[who].events;
    events.iter().any(|event| event.slot == slot && matches!(event.kind, EventKind::Published(_)))
}

/// A network in which a first run has claimed slot 0, with the registrars of that.
fn claimed() -> (TestNet, Vec<Who>) {
    let mut net = TestNet::running(NODES);
    net.announce(0);
    claim(&mut net, 1, |_| true, 0);
    let claims = net.sent.iter().filter(|sent| claim_in(sent).is_some());
    let registrars = claims.filter_map(|sent| net.population.at(sent.to)).collect();
    (net, registrars)
}

#[test]
fn a_second_run_leaves_only_the_claimed_slot_alone() {
    let (mut net, _) = claimed();
    claim(&mut net, 2, |_| true, 0);
    assert!(!signs(&mut net, 0));
    net.announce(1);
    claim(&mut net, 3, |_| true, 1);
    assert!(signs(&mut net, 1));
}

#[test]
fn a_second_run_asks_the_registrars_that_it_finds_later() {
    for has_forgetful_one in [false, true] {
        let (mut net, mut unknown) = claimed();
        if has_forgetful_one {
            let restarted = unknown.remove(0);
            unknown.retain(|&who| who != restarted);
            net.start_node(restarted, |_| true);
        }
        claim(&mut net, 2, |peer| !unknown.contains(&peer), 0);
        let who = net.population.builder;
        (0..NODES).for_each(|peer| net.give(who, Input::Peer(net.population.contacts[peer])));
        assert!(!signs(&mut net, 0));
    }
}

#[test]
fn a_second_run_asks_again_after_a_stall_or_a_cut() {
    for (stall, is_cut) in [(ms(1200), false), (ms(3000), true)] {
        let (mut net, registrars) = claimed();
        let (until, population) = (net.now + stall, net.population.clone());
        net.loses = Box::new(move |sent| {
            let is_registrar = population.at(sent.to).is_some_and(|who| registrars.contains(&who));
            sent.at < until && (is_cut || is_registrar)
        });
        claim(&mut net, 2, |_| true, 0);
        assert!(!signs(&mut net, 0));
    }
}

/// Its first candidates have next to no stake, and have never been up.
#[test]
fn absent_dust_costs_a_new_builder_no_turn() {
    let mut population = Population::new(NODES);
    let who = population.builder;
    let dust = Vec::from_iter((0..16).map(|step| (who + step * 2_654_435_761) % NODES));
    let stake = |peer| if dust.contains(&peer) { 1 } else { 1_000_000 };
    let members = (0..NODES).map(|peer| (population.identity(peer), stake(peer)));
    population.chain.sets = vec![Arc::new(ValidatorSet::staked(0, members).unwrap())];
    let mut net = TestNet::running_in(population);
    dust.iter().for_each(|&peer| net.stop(peer));
    net.announce(0);
    claim(&mut net, 1, |peer| !dust.contains(&peer), 0);
    assert!(signs(&mut net, 0));
}
