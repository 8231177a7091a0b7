//! The only holder of a blob, among strangers who ask it for other things.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use larkspur_grid::{Axis, LineId, Side};
use larkspur_protocol::{Custody, Input};
use larkspur_wire::{Band, Cookie, Datagram, Fetch, Message};

use crate::support::{Fixtures, Population, TestNet, Who, answer_to, blob, ms};

const NODES: usize = 320;
const NODE: Who = 0;
/// The slot whose blob nobody else has. The node has confirmed the honest slots before it too.
const SOLE: u64 = 30;

fn custody(fixtures: &Fixtures, lines: impl Iterator<Item = LineId>) -> Custody {
    let lines = lines.map(|id| fixtures.grid.line(id).clone().into()).collect();
    Custody { header: fixtures.header, manifest: fixtures.grid.manifest().clone(), lines }
}

/// The node, once the slot after `SOLE` has begun.
fn holder() -> TestNet {
    let mut net = TestNet::new(Population::new(NODES));
    for slot in (0..6).chain([SOLE]) {
        let fixtures = Fixtures::new(&net.population, slot, &blob(slot as u8));
        let half =
            (0..net.population.network.side.half() as u16).map(|it| LineId::new(Axis::Column, it));
        let (band, disk) = (net.population.column_band(NODE, slot), &mut net.hosts[NODE].disk);
        disk.blobs.insert(slot, custody(&fixtures, half));
        disk.bands.extend(
            (slot != SOLE).then(|| ((slot, Axis::Column), custody(&fixtures, band.lines()))),
        );
    }
    net.run_until(net.population.chain.start_of(SOLE) + ms(3000));
    net.epoch = SOLE;
    net.hosts[NODE].disk.delay = ms(5);
    net.start_node(NODE, |_| true);
    net.run_for(ms(1));
    net
}

fn fetch(slot: u64, band: Band) -> Message {
    let line = band.lines().next().unwrap();
    Message::Fetch(Fetch { slot, line, lines: 1, first: 0, count: 2, bare: false })
}

fn foreign(net: &TestNet, slot: u64) -> Band {
    let own = net.population.column_band(NODE, slot);
    Band { index: own.index ^ 1, ..own }
}

fn cookie(net: &mut TestNet, from: SocketAddr) -> Cookie {
    let request = Message::FetchPages { slot: 0, first: 0, count: 1 };
    net.deliver(from, NODE, Datagram::Request(Cookie::default(), request).encode());
    net.run_for(ms(5));
    let found = net.take_sent(from).into_iter().find_map(|it| match it.datagram() {
        Datagram::Cookie(cookie) => Some(cookie),
        _ => None,
    });
    found.unwrap()
}

/// Of a reader's requests for the sole blob, one in every 1.2 s for ten minutes, how many are answered
/// while a stranger sends `junk` every `gap_ms`.
fn answered(gap_ms: u64, junk: impl Fn(&TestNet, u64) -> Option<Message>) -> (usize, usize) {
    let mut net = holder();
    let [reader, stranger] = [1, 2].map(|port| SocketAddr::from(([192, 0, 2, 1], port)));
    let (mut asked, mut answered, mut turn) = (0, 0, 0);
    for slot in SOLE + 1..SOLE + 51 {
        net.announce(slot);
        let cookies = [reader, stranger].map(|it| cookie(&mut net, it));
        let (end, mut ask_at) =
            (net.population.chain.start_of(slot) + ms(3900), net.now + ms(slot * 137 % 1200));
        while net.now < end {
            if net.now >= ask_at {
                (asked, ask_at) = (asked + 1, ask_at + ms(1200));
                let request = fetch(SOLE, foreign(&net, SOLE));
                net.deliver(reader, NODE, Datagram::Request(cookies[0], request).encode());
            }
            net.run_for(ms(gap_ms) / 2);
            turn += 1;
            if let Some(junk) = junk(&net, turn) {
                net.deliver(stranger, NODE, Datagram::Request(cookies[1], junk).encode());
            }
            net.run_for(ms(gap_ms) / 2);
            answered += net
                .take_sent(reader)
                .iter()
                .filter(|it| matches!(it.message(), Some(Message::Cells(_))))
                .count();
            net.sent.clear();
        }
    }
    (answered, asked)
}

#[test]
fn strangers_cannot_shut_a_reader_out_of_a_held_blob() {
    let alone = answered(40, |_, _| None);
    let blobs = answered(40, |net, turn| Some(fetch(turn % 2, foreign(net, turn % 2))));
    let bands =
        answered(40, |net, turn| Some(fetch(turn % 6, net.population.column_band(NODE, turn % 6))));
    println!("answered: alone {alone:?}, other blobs {blobs:?}, other bands {bands:?}");
    assert!(blobs.0 > blobs.1 / 10 && bands.0 > bands.1 / 10);
}

#[test]
fn a_holder_goes_on_serving_after_a_read_that_failed() {
    let (mut net, reader) = (holder(), SocketAddr::from(([192, 0, 2, 1], 1)));
    net.hosts[NODE].disk.failing_blob_loads = 1;
    let cookie = cookie(&mut net, reader);
    for _ in 0..8 {
        let request = fetch(SOLE, foreign(&net, SOLE));
        net.deliver(reader, NODE, Datagram::Request(cookie, request).encode());
        net.run_for(ms(1000));
    }
    assert_eq!(net.hosts[NODE].disk.failing_blob_loads, 0);
    assert!(net.take_sent(reader).iter().any(|it| matches!(it.message(), Some(Message::Cells(_)))));
}

/// Of the 128 bands of a full-size slot, how many the only holder offers to an honest custodian
/// before its first pause. It knows every colluder, and so many in twenty of the other validators.
fn bands_offered_to_the_honest(known_in_twenty: usize) -> usize {
    let mut population = Population::new(4000);
    population.network.side = Side::new(512).unwrap();
    population.chain.network = population.network;
    let mut net = TestNet::new(population);
    let fixtures = Fixtures::new(&net.population, 0, &blob(0));
    let half = (0..256).map(|it| LineId::new(Axis::Column, it));
    let (colludes, is_down) = (|who| who % 5 >= 2, |who| who / 100 % 8 == 0);
    net.hosts[NODE].disk.blobs.insert(0, custody(&fixtures, half));
    net.run_until(net.population.chain.start_of(0) + ms(3000));
    net.start_node(NODE, |who| colludes(who) || who / 5 % 20 < known_in_twenty);
    net.run_for(ms(25_000));
    let offers = net.sent.iter().filter(|it| matches!(it.message(), Some(Message::Offer { .. })));
    let takers = offers.filter_map(|it| net.population.at(it.to));
    let honest = takers.filter(|&who| !colludes(who) && !is_down(who));
    honest.map(|who| net.population.column_band(who, 0)).collect::<BTreeSet<_>>().len()
}

#[test]
fn a_holder_that_knows_few_of_the_honest_offers_them_half_of_the_bands_all_the_same() {
    let bands = [20, 15, 7, 5, 2].map(bands_offered_to_the_honest);
    println!("bands offered to an honest custodian: {bands:?}");
    assert!(bands.iter().all(|&it| it >= 64));
}

#[test]
fn a_holder_that_restarts_hands_its_blob_on_to_peers_that_it_finds_afterwards() {
    let mut net = TestNet::new(Population::new(NODES));
    let fixtures = Fixtures::new(&net.population, 0, &blob(0));
    let half =
        (0..net.population.network.side.half() as u16).map(|it| LineId::new(Axis::Column, it));
    net.hosts[NODE].disk.blobs.insert(0, custody(&fixtures, half));
    net.run_until(net.population.chain.start_of(0) + ms(4500));
    net.start_node(NODE, |_| false);
    net.run_for(ms(100));
    for who in 1..NODES {
        net.give(NODE, Input::Peer(net.population.contacts[who]));
        net.run_for(ms(1));
        for message in net.mail(who) {
            let Message::Hello(hello) = message else { continue };
            net.say(who, NODE, answer_to(&hello).into());
        }
    }
    net.run_for(ms(300_000));
    assert!(net.sent.iter().any(|it| matches!(it.message(), Some(Message::Offer { .. }))));
}
