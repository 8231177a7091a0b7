//! A builder among scripted peers: whom it seeds, and what it tells them.

use std::collections::{BTreeMap, BTreeSet};

use larkspur_protocol::{Builder, Endpoint, Input, Machine, Output, Setup};
use larkspur_wire::{Addresses, Hello, Message, SlotBuilder};

use crate::support::{Population, TestNet, Who, blob, ms};

const NODES: usize = 40;
const BUILDER: Who = NODES;

/// A builder at the start of slot 0.
fn builder() -> TestNet {
    let mut net = TestNet::new(Population::new(NODES));
    let setup = net.population.setup(BUILDER, |_| true);
    net.start(BUILDER, Endpoint::new(setup, Builder::new()));
    net.begin(0);
    net
}

/// Gives the builder its blob, and returns all that it sends in `span_ms`.
fn publish(net: &mut TestNet, span_ms: u64) -> Vec<(Who, Message)> {
    net.give(BUILDER, Input::Blob { slot: 0, bytes: blob(0) });
    sent_within(net, span_ms)
}

/// All that has been sent, once `span_ms` more have passed.
fn sent_within(net: &mut TestNet, span_ms: u64) -> Vec<(Who, Message)> {
    net.run_for(ms(span_ms));
    let sent = std::mem::take(&mut net.sent);
    sent.iter().filter_map(|it| Some((net.population.at(it.to)?, it.message()?))).collect()
}

#[test]
fn those_who_greet_the_builder_get_no_more_of_its_uplink_than_those_whom_it_never_hears() {
    let mut net = builder();
    for colluder in (0..NODES * 6 / 10).cycle().take(200) {
        net.say(colluder, BUILDER, Message::Greet { slot: 0 });
    }
    let mut turns = BTreeMap::<Who, usize>::new();
    for (to, message) in publish(&mut net, 3700) {
        let is_first_seed = matches!(&message, Message::Seed(seed) if seed.index == 0);
        *turns.entry(to).or_default() += usize::from(is_first_seed);
    }
    let (fewest, most) = (turns.values().min().unwrap(), turns.values().max().unwrap());
    assert_eq!(turns.len(), NODES);
    assert!(*fewest > 0 && most - fewest <= 3, "{turns:?}");
}

#[test]
fn a_builder_answers_hellos_only_once_its_seeding_is_over() {
    let mut net = builder();
    let hellos = |sent: &[(Who, Message)]| {
        sent.iter().filter(|(_, message)| matches!(message, Message::Hello(_))).count()
    };
    net.give(BUILDER, Input::Blob { slot: 0, bytes: blob(0) });
    for who in net.population.nodes() {
        let hello = Hello::new(net.population.address(who), net.population.address(BUILDER));
        net.say(who, BUILDER, hello.into());
    }
    assert_eq!(hellos(&sent_within(&mut net, 3000)), 0);
    assert_eq!(hellos(&sent_within(&mut net, 1100)), NODES);
}

#[test]
fn a_threaded_builder_is_screened_from_its_blob_until_its_seeding_is_over() {
    let population = Population::new(NODES);
    let mut builder = Endpoint::new(population.setup(BUILDER, |_| true), Builder::new()).threaded();
    let slot = population.chain.slot(0);
    builder.handle(slot.start, Input::Slot(slot.clone()));
    builder.handle(slot.start, Input::Blob { slot: 0, bytes: blob(0) });
    let mut screens_at = |now| {
        let screen = |output| if let Output::Screen(it) = output { Some(it) } else { None };
        std::iter::from_fn(|| builder.poll(now)).filter_map(screen).collect::<Vec<_>>()
    };
    let [Some(screen)] = &mut screens_at(slot.start)[..] else { panic!("it has no screen") };
    assert!(screen.admits(&population.datagram(3, BUILDER, 0, &Message::Done { slot: 0 })));
    assert!(screens_at(slot.start + ms(3000)).is_empty());
    assert!(matches!(screens_at(slot.deadline())[..], [None]));
}

#[test]
fn once_every_band_is_done_the_builder_tells_its_distributors_and_sends_nothing_else() {
    let mut net = builder();
    let distributors: BTreeSet<_> = publish(&mut net, 50).into_iter().map(|(to, _)| to).collect();
    net.population.nodes().for_each(|who| net.say(who, BUILDER, Message::Done { slot: 0 }));
    net.finish();
    for who in distributors {
        assert_eq!(net.mail(who), [Message::Done { slot: 0 }]);
    }
}

#[test]
fn a_validator_can_build_from_another_address_and_its_node_keeps_its_own() {
    const BOTH: Who = 7;
    let mut population = Population::new(NODES);
    let (me, address) = (population.identity(BOTH), population.address(BUILDER));
    population.chain.builders = vec![SlotBuilder { validator: me.validator, key: me.key, address }];
    let setup = Setup { addresses: Addresses::from(address), ..population.setup(BOTH, |_| false) };
    let mut net = TestNet::new(population);
    (0..NODES).for_each(|who| net.start_node(who, |_| true));
    net.start(BUILDER, Endpoint::new(setup, Builder::new()));
    // The builder looks for the validators before any slot has given them its address.
    (0..NODES).for_each(|who| net.give(BUILDER, Input::Peer(net.population.contacts[who])));

    for slot in 0..2 {
        net.publish(slot, blob(0));
        net.finish();
        assert!((0..NODES).all(|who| net.verdict(who, slot).is_some_and(|it| it.is_available())));
    }
    let to_builder = net.mail(BUILDER);
    assert!(to_builder.iter().any(|it| matches!(it, Message::Done { .. })));
    let is_for_a_builder = |it: &Message| {
        matches!(it, Message::Hello(_))
            || matches!(it, Message::Greet { .. } | Message::Done { .. })
    };
    assert_eq!(to_builder.into_iter().find(|it| !is_for_a_builder(it)), None);
}

/// Whether a node that is back at another port after slot 0 gets seeds in slots 1 and 2.
fn is_seeded_after_a_move(builder_number: Who, remembers: bool) -> [bool; 2] {
    const MOVER: Who = 1;
    let mut population = Population::new(NODES);
    let address = population.address(BUILDER);
    let SlotBuilder { validator, key, .. } = population.chain.builders[0];
    let (validator, key) = match builder_number {
        BUILDER => (validator, key),
        node => (population.contacts[node].validator, population.keys[node].public()),
    };
    population.chain.builders = vec![SlotBuilder { validator, key, address }];
    let mut net = TestNet::new(population);
    let setup = net.population.setup(builder_number, |_| true);
    net.start(BUILDER, Endpoint::new(Setup { addresses: address.into(), ..setup }, Builder::new()));
    net.begin(0);
    net.run_for(ms(3000));

    let moved_to = std::net::SocketAddr::new(net.population.address(MOVER).ip(), 7);
    let setup = Setup { addresses: moved_to.into(), ..net.population.setup(MOVER, |_| false) };
    let mut node = Endpoint::new(setup, larkspur_protocol::Node::new(<_>::default()));
    let peers = remembers.then_some(net.population.contacts[2]);
    node.handle(net.now, Input::Remembered(peers.into_iter().collect()));
    net.hosts[MOVER].moved_to = Some(moved_to);
    net.start(MOVER, node);
    [1, 2].map(|slot| {
        net.publish(slot, blob(0));
        net.finish();
        net.take_sent(moved_to).iter().any(|it| matches!(it.message(), Some(Message::Seed(_))))
    })
}

#[test]
fn a_builder_follows_a_validator_to_another_port_whichever_key_it_has() {
    for builder_number in [BUILDER, 0] {
        assert_eq!(is_seeded_after_a_move(builder_number, true), [true; 2], "{builder_number}");
        assert!(is_seeded_after_a_move(builder_number, false)[1], "{builder_number}");
    }
}
