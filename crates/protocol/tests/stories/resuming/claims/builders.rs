//! Several runs of one builder, which signs as soon as it may.

use std::sync::Arc;

use larkspur_protocol::{Builder, Right};
use larkspur_wire::ValidatorSet;

use super::*;

#[test]
fn a_builder_that_has_lost_its_folder_has_no_right_to_a_slot_that_it_had_claimed() {
    let mut net = TestNet::running_in(Population::new(NODES));
    let who = net.population.builder;
    let rights = [(1, 0), (2, 0), (3, 1)].map(|(run, slot)| {
        net.announce(slot);
        let mut setup = net.population.setup(who, |_| true);
        setup.secret = [run; 32];
        let builder = Shared::new(Endpoint::new(setup, Builder::new()));
        net.start(who, builder.clone());
        net.give(who, Input::Claim(net.population.chain.slot(slot)));
        net.run_for(ms(200));
        builder.lock().role().right_to(slot)
    });
    assert_eq!(rights, [Right::Granted, Right::Refused, Right::Granted]);
}

#[test]
fn a_new_builder_waits_until_it_has_found_one_of_its_registrars() {
    let mut net = TestNet::running_in(Population::new(NODES));
    let (who, mut registrars) = (net.population.builder, Vec::new());
    net.announce(0);
    let builders = [1, 2].map(|run| {
        let mut setup = net.population.setup(who, |peer| !registrars.contains(&peer));
        setup.secret = [run; 32];
        let builder = Shared::new(Endpoint::new(setup, Builder::new()));
        net.start(who, builder.clone());
        net.give(who, Input::Claim(net.population.chain.slot(0)));
        net.run_for(ms(200));
        let claims = net.sent.iter().filter(|sent| claim_in(sent).is_some());
        registrars = Vec::from_iter(claims.filter_map(|sent| net.population.at(sent.to)));
        builder
    });
    let rights = || builders.each_ref().map(|it| it.lock().role().right_to(0));
    assert_eq!(rights(), [Right::Granted, Right::Pending]);
    (0..NODES).for_each(|peer| net.give(who, Input::Peer(net.population.contacts[peer])));
    for _ in 0..2000 {
        net.run_for(ms(1));
        assert_ne!(rights()[1], Right::Granted, "it would sign at once");
    }
    assert_eq!(rights(), [Right::Granted, Right::Refused]);
}

#[test]
fn a_new_builder_does_not_go_by_one_registrar_that_has_forgotten_its_claim() {
    let mut net = TestNet::running_in(Population::new(NODES));
    let who = net.population.builder;
    net.announce(0);
    let start = |net: &mut TestNet, run, unknown: &[Who]| {
        let mut setup = net.population.setup(who, |peer| !unknown.contains(&peer));
        setup.secret = [run; 32];
        let builder = Shared::new(Endpoint::new(setup, Builder::new()));
        net.start(who, builder.clone());
        net.give(who, Input::Claim(net.population.chain.slot(0)));
        net.run_for(ms(200));
        builder
    };
    start(&mut net, 1, &[]);
    let claims = net.sent.iter().filter(|sent| sent.from == who && claim_in(sent).is_some());
    let mut registrars = Vec::from_iter(claims.filter_map(|sent| net.population.at(sent.to)));
    let restarted = registrars[0];
    registrars.retain(|&it| it != restarted);
    net.start_node(restarted, |_| true);
    let second = start(&mut net, 2, &registrars);
    assert_eq!(second.lock().role().right_to(0), Right::Pending);
    (0..NODES).for_each(|peer| net.give(who, Input::Peer(net.population.contacts[peer])));
    net.run_for(ms(1000));
    assert_eq!(second.lock().role().right_to(0), Right::Refused);
}

#[test]
fn a_standby_builder_outwaits_registrars_that_stall_although_others_answer() {
    let mut net = TestNet::running_in(Population::new(NODES));
    let (who, info) = (net.population.builder, net.population.chain.slot(3));
    let [standby, first] = [1, 2].map(|run| {
        let mut setup = net.population.setup(who, |_| true);
        setup.secret = [run; 32];
        Shared::new(Endpoint::new(setup, Builder::new()))
    });
    net.start(who, standby.clone());
    net.announce(3);
    net.run_for(ms(1));
    net.start(who, first.clone());
    net.give(who, Input::Claim(info.clone()));
    net.run_for(ms(200));
    assert_eq!(first.lock().role().right_to(3), Right::Granted);
    let claims = net.sent.iter().filter(|sent| sent.from == who && claim_in(sent).is_some());
    let (stalled, until) = (Vec::from_iter(claims.map(|sent| sent.to)), net.now + ms(1200));
    net.loses = Box::new(move |sent| sent.at < until && stalled.contains(&sent.to));
    net.hosts[who].machine = Some(Box::new(standby.clone()));
    net.give(who, Input::Claim(info));
    let right = || standby.lock().role().right_to(3);
    for _ in 0..4000 {
        assert_ne!(right(), Right::Granted, "it would sign at once");
        net.run_for(ms(1));
    }
    assert_eq!(right(), Right::Refused);
}

/// The right of a builder that joined so many slots before its first turn, and whose first candidates
/// have next to no stake and have never been up.
fn right_beside_absent_dust(slots_before: u32) -> Right {
    let mut population = Population::new(NODES);
    let who = population.builder;
    let dust = Vec::from_iter((0..16).map(|step| (who + step * 2_654_435_761) % NODES));
    let stake = |peer| if dust.contains(&peer) { 1 } else { 1_000_000 };
    let members = (0..NODES).map(|peer| (population.identity(peer), stake(peer)));
    population.chain.sets = vec![Arc::new(ValidatorSet::staked(0, members).unwrap())];
    let mut net = TestNet::running_in(population);
    dust.iter().for_each(|&peer| net.stop(peer));
    let setup = net.population.setup(who, |peer| !dust.contains(&peer));
    let builder = Shared::new(Endpoint::new(setup, Builder::new()));
    net.start(who, builder.clone());
    net.run_for(SLOT * slots_before);
    let slot = u64::from(slots_before) + 1;
    net.announce(slot);
    net.give(who, Input::Claim(net.population.chain.slot(slot)));
    net.run_for(NOTICE / 2);
    builder.lock().role().right_to(slot)
}

#[test]
fn absent_dust_costs_a_builder_that_has_long_been_joined_no_turn() {
    assert_eq!(right_beside_absent_dust(2), Right::Granted);
}

#[test]
#[ignore = "known bug runtime-67: it loses its turn"]
fn absent_dust_costs_a_builder_no_turn_just_after_its_start() {
    assert!(right_beside_absent_dust(0) == Right::Granted, "it loses its turn");
}

/// Starts a builder that holds slot 0. Its standby claims slot 1, and it is then about to do so itself.
fn start_and_lose_slot_1(net: &mut TestNet) -> Shared<Endpoint<Builder>> {
    let who = net.population.builder;
    let [first, standby] = [1, 2].map(|run| {
        let mut setup = net.population.setup(who, |_| true);
        setup.secret = [run; 32];
        Shared::new(Endpoint::new(setup, Builder::new()))
    });
    net.start(who, first.clone());
    net.announce(0);
    net.give(who, Input::Claim(net.population.chain.slot(0)));
    net.announce(1);
    net.run_for(ms(1));
    net.start(who, standby.clone());
    net.give(who, Input::Claim(net.population.chain.slot(1)));
    net.run_for(ms(200));
    assert_eq!(standby.lock().role().right_to(1), Right::Granted);
    net.hosts[who].machine = Some(Box::new(first.clone()));
    net.give(who, Input::Claim(net.population.chain.slot(1)));
    first
}

#[test]
fn a_builder_that_is_back_from_a_cut_hears_its_registrars_although_others_are_nearer() {
    let mut net = TestNet::running_in(Population::new(NODES));
    let who = net.population.builder;
    let first = start_and_lose_slot_1(&mut net);
    let claims = net.sent.iter().filter(|sent| sent.from == who && claim_in(sent).is_some());
    let registrars = Vec::from_iter(claims.filter_map(|sent| net.population.at(sent.to)));
    let healed = net.now + ms(3000);
    net.loses = Box::new(move |sent| sent.from == who && sent.at < healed);
    for _ in 0..5000 {
        // The registrars take 100 ms longer over the first try that gets out.
        if !net
            .sent
            .iter()
            .any(|sent| sent.at >= healed && sent.from == who && claim_in(sent).is_some())
        {
            registrars.iter().for_each(|&it| net.hosts[it].paused_until = net.now + ms(100));
        }
        net.run_for(ms(1));
        assert_ne!(first.lock().role().right_to(1), Right::Granted, "it would sign at once");
    }
    assert_eq!(first.lock().role().right_to(1), Right::Refused);
}

/// Hellos get through a try earlier than claims do.
#[test]
fn a_hello_after_a_cut_gives_no_right_before_the_registrars_have_been_asked_again() {
    let mut net = TestNet::running_in(Population::new(NODES));
    let who = net.population.builder;
    let first = start_and_lose_slot_1(&mut net);
    let (healed, mut claims_from) = (net.now + ms(3000), None);
    net.loses = Box::new(move |sent| {
        let is_claim = claim_in(sent).is_some();
        if sent.from == who && sent.at >= healed && sent.hello().is_some() {
            claims_from.get_or_insert(sent.at + ms(100));
        }
        let is_cut = sent.at < healed || (is_claim && claims_from.is_none_or(|at| sent.at < at));
        sent.from == who && is_cut
    });
    for _ in 0..6000 {
        net.run_for(ms(1));
        assert_ne!(first.lock().role().right_to(1), Right::Granted, "it would sign at once");
    }
    assert_eq!(first.lock().role().right_to(1), Right::Refused);
}
