//! A node whose `colluders_max` is not its peers'. It takes their "yes" for more lanes than they keep.

use std::sync::Arc;

use larkspur_grid::Side;
use larkspur_protocol::{AddressBook, Endpoint, EventKind, Node, NodeSettings, View};
use larkspur_wire::{BAND_CUSTODIANS, LATEST_VERSION, Message, Poll, Question, SLOT, Share};

use crate::support::{Fixtures, Population, TestNet, Who, blob, ms};

const NODES: usize = 30;
const ODD: Who = 0;

/// An honest slot among equals who allow for a tenth, but for one node that allows for `colluding`.
fn slot_with(colluding: f64) -> TestNet {
    let mut population = Population::new(NODES);
    let set = (*population.chain.sets[0]).clone().with_version(LATEST_VERSION);
    population.chain.sets = vec![Arc::new(set)];
    population.network.side = Side::new(128).unwrap();
    population.network.colluders_max = Share::at_least(0.1).unwrap();
    population.network.band_custodians = BAND_CUSTODIANS;
    population.chain.network = population.network;
    let mut setup = population.setup(ODD, |_| true);
    setup.network.colluders_max = Share::at_least(colluding).unwrap();
    // A shared book would also share who keeps which lane.
    setup.view =
        View::new(Arc::new(AddressBook::new(population.book.contacts().to_vec())), |_| true);
    let mut net = TestNet::new(population);
    net.start(ODD, Endpoint::new(setup, Node::new(NodeSettings::default())));
    (1..NODES).for_each(|who| net.start_node(who, |_| true));
    net.start_builder();
    net.publish(0, blob(0));
    net.finish();
    net
}

fn has_counted(net: &TestNet, who: Who) -> bool {
    net.hosts[who].events.iter().any(|event| matches!(event.kind, EventKind::RollCallPassed(_)))
}

#[test]
fn a_yes_under_other_terms_is_not_counted() {
    assert!(has_counted(&slot_with(0.1), ODD), "the control");
    let net = slot_with(0.34);
    assert!(
        net.sent.iter().any(|it| it.from == ODD && matches!(it.message(), Some(Message::Poll(_))))
    );
    assert!(!has_counted(&net, ODD));
    assert!((1..NODES).all(|who| has_counted(&net, who)));
}

#[test]
fn after_the_slot_only_a_poll_on_the_same_terms_is_answered() {
    let (mut net, holder, custodian) = (slot_with(0.1), 1, 2);
    net.stop(holder);
    net.run_for(SLOT);
    let population = net.population.clone();
    let (set, id) = (&population.chain.sets[0], Fixtures::new(&population, 0, &blob(0)).id);
    let mut is_answered = |header| {
        net.sent.clear();
        let poll = Poll { slot: 0, question: Question::Custodian, header, nonce: 7 };
        net.say(holder, custodian, Message::Poll(poll));
        net.run_for(ms(100));
        net.mail(holder).contains(&Message::Yes { slot: 0, nonce: 7 })
    };
    let mut other = population.network;
    other.colluders_max = Share::at_least(0.34).unwrap();
    assert!(is_answered(set.poll_tag(&population.network, id)));
    assert!(!is_answered(set.poll_tag(&other, id)));
    assert!(!is_answered(id.tag()));
}
