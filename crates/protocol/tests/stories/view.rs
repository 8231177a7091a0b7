//! Views: who is known, where, and which band each of them keeps.

use std::sync::Arc;

use larkspur_grid::Axis;
use larkspur_protocol::{Endpoint, Input, Node, NodeSettings, Setup, View};
use larkspur_wire::{Band, Contact, Identity, SecretKey, Validator};

use crate::support::{Population, TestNet, ms};

fn custodians(population: &Population, view: &View, axis: Axis) -> Vec<(Band, Validator)> {
    let custodians = view.custodians(
        &population.chain.network,
        &population.context(0),
        population.chain.validators(0),
    );
    let of = |band| custodians.of(view, band).into_iter().map(move |peer| (band, peer));
    let mut all: Vec<_> = Band::all(&population.context(0), axis).flat_map(of).collect();
    all.sort_by_key(|&(_, peer)| peer);
    all
}

#[test]
fn every_known_validator_keeps_the_one_band_of_each_axis_that_its_key_gives_it() {
    let population = Population::new(20);
    let mut view = View::new(population.book.clone(), |place| place < 10);
    view.add_validated(population.contacts[15]);
    view.add_validated(population.contacts[population.builder]);
    for axis in [Axis::Row, Axis::Column] {
        let expected = (0..10).chain([15]).map(|who| {
            let Identity { validator, key } = population.identity(who);
            (Band::assigned(&population.context(0), &key, axis), validator)
        });
        assert_eq!(custodians(&population, &view, axis), expected.collect::<Vec<_>>());
    }
}

#[test]
fn a_peer_that_moves_away_and_back_is_listed_once_and_other_views_are_unmoved() {
    let population = Population::new(4);
    let mut view = View::new(population.book.clone(), |_| true);
    let other = view.clone();
    let moved = Contact { address: ([192, 0, 2, 1], 53).into(), ..population.contacts[1] };
    for contact in [moved, moved, population.contacts[1], moved] {
        view.add_validated(contact);
        assert_eq!(view.address(Validator(1)), Some(contact.address));
        assert_eq!(view.contacts().count(), 4);
        assert_eq!(custodians(&population, &view, Axis::Column).len(), 4);
    }
    assert_eq!(other.address(Validator(1)), Some(population.address(1)));
}

#[test]
fn a_node_that_lacks_some_mates_meets_those_that_have_never_heard_of_it_before_the_slot() {
    let mut net = TestNet::new(Population::new(40));
    let (one, mates) = (0, net.population.mates(0, 0));
    let (other, unknown) = (mates[0], mates[1]);
    for who in net.population.nodes() {
        net.start_node(who, |peer| ![(one, unknown), (other, one)].contains(&(who, peer)));
    }
    net.begin(0);
    for (from, to) in [(one, other), (other, one)] {
        let mut sent = net.take_sent(net.population.address(to)).into_iter();
        assert!(sent.any(|it| it.from == from && it.hello().is_some_and(|it| it.is_settled)));
    }
}

#[test]
fn a_third_party_that_passes_on_hellos_does_not_come_between_two_validators() {
    let mut net = TestNet::new(Population::new(4));
    let (newcomer, peer, middle) = (0, 1, ([192, 0, 2, 1], 53).into());
    net.start_node(newcomer, |_| false);
    net.start_node(peer, |_| true);
    net.give(newcomer, Input::Peer(Contact { address: middle, ..net.population.contacts[peer] }));
    for _ in 0..10 {
        net.run_for(ms(50));
        for sent in net.take_sent(middle) {
            net.deliver(middle, if sent.from == peer { newcomer } else { peer }, sent.bytes);
        }
    }
    net.begin(0);
    net.finish();
    let diverted = net.take_sent(middle).into_iter().filter_map(|sent| sent.message()?.slot());
    assert_eq!(diverted.count(), 0);
}

#[test]
fn a_third_party_that_has_searched_for_two_own_addresses_does_not_come_between_two_validators() {
    let address = |host: &str| format!("[2001:db8:{host}]:1000").parse().unwrap();
    let homes = [":1", ":2", ":3"].map(address).to_vec();
    let mut net =
        TestNet::new(Population::with(homes, |seed| Arc::new(SecretKey::from_seed(&seed))));
    // A hash of `near` and the newcomer's address starts with the same 64 bits as one of the peer's
    // and `far`. Finding such a pair takes two minutes on one core.
    let [near, far] = ["bad:0:02c8:d5fc:9258:6760", "bad:0:0323:1d07:13f4:b849"].map(address);
    let (newcomer, peer) = (0, 1);
    [newcomer, peer].into_iter().for_each(|who| net.start_node(who, |_| false));
    net.give(newcomer, Input::Peer(Contact { address: near, ..net.population.contacts[peer] }));
    for _ in 0..10 {
        net.run_for(ms(50));
        for (taken_at, sent_from, to) in [(near, far, peer), (far, near, newcomer)] {
            net.take_sent(taken_at).into_iter().for_each(|it| net.deliver(sent_from, to, it.bytes));
        }
    }
    net.begin(0);
    net.finish();
    let diverted = net.take_sent(near).into_iter().filter_map(|sent| sent.message()?.slot());
    assert_eq!(diverted.count(), 0);
}

#[test]
fn a_node_that_is_wrong_about_its_own_address_counts_on_nobody() {
    let mut net = TestNet::new(Population::new(4));
    let (node, peer) = (0, 1);
    let addresses = std::net::SocketAddr::from(([192, 0, 2, 1], 53)).into();
    let setup = Setup { addresses, ..net.population.setup(node, |_| false) };
    net.start(node, Endpoint::new(setup, Node::new(NodeSettings::default())));
    net.start_node(peer, |_| false);
    net.give(node, Input::Peer(net.population.contacts[peer]));
    net.begin(0);
    net.finish();
    assert!(net.mail(peer).iter().all(|message| message.slot().is_none()));
}
