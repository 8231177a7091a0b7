//! A node that cannot know abstains, and says so beforehand.

use std::sync::Arc;

use larkspur_grid::Side;
use larkspur_protocol::readiness::Abstention;
use larkspur_protocol::{Endpoint, Input, Machine, Node, NodeSettings};
use larkspur_wire::{
    BAND_CUSTODIANS, LATEST_VERSION, NOTICE, Network, Reason, SLOT, Time, ValidatorSet,
};

use crate::support::{Population, TestNet, blob, ms};

/// Enough validators for a roll call against the default share of colluders.
const NODES: usize = 300;

fn abstention(node: &Endpoint<Node>, now: Time) -> (u64, Option<Abstention>) {
    let readiness = node.role().readiness(node.env(), now).expect("it has joined");
    (readiness.slot, readiness.abstention())
}

#[test]
fn a_member_whose_view_is_too_thin_records_why_in_time_and_casts_no_vote() {
    let outcome = |known: usize| {
        let mut net = TestNet::new(Population::new(NODES));
        let voter = net.population.committee(0)[0];
        net.start_node(voter, |peer| peer < known);
        net.begin(0);
        net.finish();
        (net.verdict(voter, 0).expect("it has a verdict").reason, net.hosts[voter].votes.len())
    };
    assert_eq!(outcome(NODES / 10), (Reason::ThinView, 0));
    assert_eq!(outcome(NODES), (Reason::NoHeader, 0));
}

#[test]
fn a_member_that_finds_its_peers_only_after_the_announcement_does_not_vote_against_the_blob() {
    let mut net = TestNet::running(40);
    let voter = net.population.committee(0)[0];
    net.start_node(voter, |_| false);
    net.announce(0);
    for peer in net.population.nodes() {
        net.give(voter, Input::Peer(net.population.contacts[peer]));
    }
    net.run_until(net.population.chain.start_of(0));
    net.give(net.population.builder, Input::Blob { slot: 0, bytes: blob(0) });
    net.finish();
    let verdict = net.verdict(voter, 0).expect("it has a verdict");
    assert!(verdict.is_available() || verdict.reason == Reason::ThinView);
    assert!(net.hosts[voter].votes.iter().all(|vote| vote.available.is_some()));

    net.publish(1, blob(1));
    net.finish();
    assert!(net.hosts[voter].votes.last().is_some_and(|it| it.slot == 1 && it.available.is_some()));
}

#[test]
fn a_restarted_node_is_not_ready_until_the_slot_that_it_may_not_decide_is_over() {
    let population = Population::new(NODES);
    let mut node = Endpoint::new(population.setup(0, |_| true), Node::new(<_>::default()));
    let [first, second] = [0, 1].map(|slot| population.chain.slot(slot));
    let joined_at = first.start - ms(5000);
    assert_eq!(node.role().readiness(node.env(), joined_at), None);

    node.handle(joined_at, Input::Joined(vec![first.clone()]));
    for now in [joined_at, first.start, first.deadline() - ms(1)] {
        assert_eq!(abstention(&node, now), (0, Some(Abstention::NotGiven)));
    }
    assert_eq!(abstention(&node, first.deadline()), (1, None));
    // A slot that is announced twice is still decided.
    for _ in 0..2 {
        node.handle(second.start - NOTICE, Input::Slot(second.clone()));
        assert_eq!(abstention(&node, second.start), (1, None));
    }
}

#[test]
fn nobody_takes_part_in_a_slot_of_an_unknown_version_and_all_do_in_the_next() {
    let mut population = Population::new(40).with_set(1, 0..40);
    let first = &mut population.chain.sets[0];
    *first = Arc::new(ValidatorSet::clone(first).with_version(LATEST_VERSION + 1));
    let mut net = TestNet::new(population);
    net.population.nodes().for_each(|who| net.start_node(who, |_| true));
    net.start_builder();

    net.publish(0, blob(0));
    net.finish();
    assert!(net.sent.is_empty());
    net.publish(1, blob(1));
    net.finish();
    assert!(net.sent.iter().all(|it| it.message().and_then(|it| it.slot()) != Some(0)));
    for who in net.population.nodes() {
        assert!(net.verdict(who, 0).is_none() && net.verdict(who, 1).unwrap().is_available());
    }
}

/// The grounds of a node that knows `known` of so many `validators`, on the full grid.
fn grounds(validators: usize, known: usize, settings: NodeSettings) -> String {
    let mut population = Population::new(validators);
    let (side, band_custodians) = (Side::FULL, BAND_CUSTODIANS);
    population.network = Network { side, band_custodians, committee: 400, ..population.network };
    population.network.colluders_max = Network::COLLUDERS_MAX;
    let mut node = Endpoint::new(population.setup(0, |peer| peer < known), Node::new(settings));
    let now = population.chain.start_of(0) - SLOT;
    node.handle(now, Input::Validators(population.chain.sets[0].clone()));
    node.handle(now, Input::Joined(Vec::new()));
    let readiness = node.role().readiness(node.env(), now).expect("it has joined");
    assert_eq!(readiness.abstention().is_some(), readiness.grounds().iter().next().is_none());
    readiness.grounds().to_string()
}

#[test]
fn a_node_knows_which_grounds_its_view_and_its_settings_reach() {
    let usual = |validators, known| grounds(validators, known, NodeSettings::default());
    let holds_none = NodeSettings { holdable_bytes: Some(0), ..<_>::default() };
    assert_eq!(grounds(2000, 2000, holds_none), "counted");
    // With one band, a node's own columns are the blob, if it has anybody to get them from.
    assert_eq!(usual(100, 50), "held");
    assert_eq!(usual(100, 5), "none");
}

#[test]
fn a_member_that_can_stream_is_ready_in_a_partial_view() {
    let usual = |known| grounds(2000, known, NodeSettings::default());
    assert_eq!([2000, 1200, 100].map(usual), ["held, counted", "held", "none"]);
    let holds_none = NodeSettings { holdable_bytes: Some(0), ..<_>::default() };
    assert_eq!(grounds(2000, 1200, holds_none), "none");
}
