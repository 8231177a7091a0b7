//! Peers that name another header than the node's, truly or not.

use std::collections::BTreeSet;

use larkspur_protocol::Input;
use larkspur_wire::{BAND_CUSTODIANS, HeaderId, Hop, Message, Offence, Page, Poll, Question};

use crate::stage::{NODE, colludes, full_blob, play, population, secs, start_of};
use crate::support::{Fixtures, TestNet, Who};

/// The node has the manifest of one blob in slot 0, and this gives that and another.
fn with_a_header(validators: usize) -> (TestNet, [Fixtures; 2]) {
    let mut population = population(validators, 16);
    if validators < 256 {
        population.network.band_custodians = BAND_CUSTODIANS;
        population.chain.network = population.network;
    }
    let mut net = TestNet::new(population);
    net.hosts.truncate(1);
    net.loses = Box::new(|_| true);
    let blobs = [0, 1].map(|flavour| full_blob(&net, 0, flavour));
    net.start_node(NODE, |_| true);
    net.begin(0);
    blobs[0].manifest().for_each(|page| net.say(net.population.builder, NODE, page));
    (net, blobs)
}

fn name(net: &mut TestNet, who: Who, header: HeaderId) {
    let poll = Poll { slot: 0, question: Question::Custodian, header: header.tag(), nonce: 1 };
    net.say(who, NODE, Message::Poll(poll));
}

/// Plays the slot, and gives those who were asked for their header. Each sends the page that `answer` gives.
fn asked(net: &mut TestNet, answer: impl Fn(Who) -> Message) -> Vec<Who> {
    let (mut asked, deadline) = (Vec::new(), start_of(net, 0) + secs(4));
    play(net, secs(11), |net, who, request| {
        if matches!(request, Message::FetchPages { slot: 0, first: 0, count: 1 }) {
            assert!(net.now > deadline, "it asks in the live slot");
            asked.push(who);
            net.say(who, NODE, answer(who));
        }
    });
    asked
}

#[test]
fn peers_with_the_same_header_are_not_asked() {
    let (mut net, [own, _]) = with_a_header(320);
    (1..320).for_each(|who| name(&mut net, who, own.id));
    assert_eq!(asked(&mut net, |_| own.page(0, Hop::ToAsker)), [0; 0]);
}

/// They then send a header that the builder has signed, but for another slot.
#[test]
fn colluders_that_name_false_headers_cost_little_and_frame_nobody() {
    let (mut net, _) = with_a_header(320);
    let Message::Page(foreign) = full_blob(&net, 1, 1).page(0, Hop::ToAsker) else { panic!() };
    let forged = Page::new(
        Hop::ToAsker,
        0,
        0,
        &foreign.header(&net.population.context(0)),
        foreign.proven(),
    );
    for (who, byte) in (1..320).filter(|&who| colludes(who)).flat_map(|who| [(who, 1), (who, 2)]) {
        name(&mut net, who, HeaderId([byte; 32]));
    }
    let asked = asked(&mut net, |_| Message::Page(forged.clone()));
    assert_eq!((asked.len(), BTreeSet::from_iter(&asked).len()), (64, 64));
    assert_eq!(net.proven_offence(NODE), None);
}

#[test]
fn false_headers_do_not_hide_a_second_one() {
    let (mut net, [own, rival]) = with_a_header(320);
    let has_rival = |who: Who| who % 5 == 1;
    for who in (1..320).filter(|&who| colludes(who) || has_rival(who)) {
        name(&mut net, who, rival.id);
    }
    let page = |who| if has_rival(who) { &rival } else { &own }.page(0, Hop::ToAsker);
    assert!(asked(&mut net, page).len() < 64, "it stops once it has evidence");
    assert_eq!(net.proven_offence(NODE), Some(Offence::Equivocation));
}

#[test]
fn a_small_network_compares_headers_unless_the_chain_accepts_the_nodes() {
    for (accepted, is_proven) in [(None, true), (Some(1), true), (Some(0), false)] {
        let (mut net, blobs) = with_a_header(4);
        play(&mut net, secs(5), |_, _, _| {});
        net.give(NODE, Input::Decided { slot: 0, accepted: accepted.map(|which| blobs[which].id) });
        asked(&mut net, |_| blobs[1].page(0, Hop::ToAsker));
        assert_eq!(net.proven_offence(NODE).is_some(), is_proven, "{accepted:?}");
    }
}
