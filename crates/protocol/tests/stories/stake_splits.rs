//! Whole slots in which one key has much of the stake, and 60% of the stake colludes.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use larkspur_grid::Side;
use larkspur_protocol::tuning::spread::{BACKLOG_PAUSE, SOCKET_BACKLOG};
use larkspur_protocol::{Builder, Dropped, Endpoint, Input, LinkRates, Node, NodeSettings, Setup};
use larkspur_wire::{Ground, Hop, Message, Network, Reason, ValidatorSet};

use crate::support::{Fixtures, Population, TestNet, Who, ms};

const WIDE: LinkRates = LinkRates::new(200_000_000, 200_000_000);

fn population(side: usize, stakes: &[u64]) -> Population {
    let mut population = Population::new(stakes.len());
    let members = population.nodes().map(|who| (population.identity(who), stakes[who]));
    population.chain.sets = vec![Arc::new(ValidatorSet::staked(0, members).unwrap())];
    population.network = Network {
        side: Side::new(side).unwrap(),
        committee: 100,
        colluders_max: Network::COLLUDERS_MAX,
        band_custodians: 64,
        ..population.network
    };
    population.chain.network = population.network;
    population
}

/// Starts a node for which a full blob is too long to download.
fn start(net: &mut TestNet, who: Who) {
    let setup = Setup { link: WIDE, ..net.population.setup(who, |_| true) };
    let settings = NodeSettings { holdable_bytes: Some(1), ..NodeSettings::default() };
    net.start(who, Endpoint::new(setup, Node::new(settings)));
}

fn publish_full_blob(net: &mut TestNet) {
    let mut bytes = vec![0; net.population.network.side.capacity_bytes()];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    net.publish(0, Bytes::from(bytes));
    net.finish();
}

fn assert_holds(net: &TestNet, who: Who) {
    assert_eq!(net.verdict(who, 0).unwrap().reason, Reason::Available(Ground::Held), "{who}");
}

#[test]
fn a_passed_over_member_repairs_from_one_mate() {
    for stakes in [[50, 45, 5], [60, 5, 35]] {
        let mut net = TestNet::new(population(128, &stakes));
        (0..3).for_each(|who| start(&mut net, who));
        net.start_builder();
        let victim = net.population.address(2);
        net.loses = Box::new(move |sent| sent.from == 0 && sent.to == victim);
        publish_full_blob(&mut net);
        assert_holds(&net, 2);
    }
}

#[test]
fn a_relay_with_a_backlog_reads_before_it_relays() {
    for waited in [ms(0), SOCKET_BACKLOG] {
        let mut net = TestNet::new(population(32, &[[100].as_slice(), &[1; 159]].concat()));
        let fixtures = Fixtures::new(&net.population, 0, &crate::support::blob(0));
        start(&mut net, 0);
        net.begin(0);
        net.run_for(ms(100));
        let (population, builder) = (net.population.clone(), net.population.builder);
        let piece = fixtures.piece(population.column_band(0, 0), 0, Hop::ToRelay);
        let bytes = population.datagram(builder, 0, 0, &piece);
        net.give(0, Input::Datagram { from: population.address(builder), bytes, waited });
        let has_relayed = |net: &TestNet| {
            net.sent.iter().any(|sent| matches!(sent.message(), Some(Message::Piece(_))))
        };
        net.run_for(BACKLOG_PAUSE / 2);
        assert_eq!(has_relayed(&net), waited.is_zero());
        net.run_for(BACKLOG_PAUSE);
        assert!(has_relayed(&net));
    }
}

/// A finished slot whose builder has the number and the key of node 0. Nodes 3 and 4 are silent.
fn built_by_a_rich_validator() -> TestNet {
    let mut population = population(32, &[38, 1, 1, 30, 30]);
    let (me, keys, builder) =
        (population.identity(0), population.keys[0].clone(), population.builder);
    (population.chain.builders[0].validator, population.chain.builders[0].key) =
        (me.validator, me.key);
    let setup = Setup { me, keys, ..population.setup(builder, |_| true) };
    let mut net = TestNet::new(population);
    (0..3).for_each(|who| start(&mut net, who));
    net.start(builder, Endpoint::new(setup, Builder::new()));
    publish_full_blob(&mut net);
    net
}

#[test]
fn a_builder_seeds_its_own_node() {
    let mut net = built_by_a_rich_validator();
    (0..3).for_each(|who| assert_holds(&net, who));
    assert!(net.mail(0).iter().any(|message| matches!(message, Message::Seed(_))));
}

#[test]
fn datagrams_between_a_node_and_its_builder_cannot_be_reflected() {
    let mut net = built_by_a_rich_validator();
    let builder = net.population.builder;
    for (sender, recipient) in [(0, builder), (builder, 0)] {
        let address = net.population.address(recipient);
        let own = net.take_sent(address).into_iter().filter(|sent| sent.from == sender);
        let datagrams: BTreeSet<_> = own.map(|sent| sent.bytes).collect();
        assert!(!datagrams.is_empty());
        let before = net.dropped(sender, Dropped::Unauthenticated);
        datagrams.iter().for_each(|bytes| net.deliver(address, sender, bytes.clone()));
        net.run_for(ms(1));
        assert_eq!(net.dropped(sender, Dropped::Unauthenticated) - before, datagrams.len() as u64);
    }
}
