//! A custodian that is asked for more than it can send.

use std::net::SocketAddr;

use bytes::Bytes;
use larkspur_wire::{Cookie, Datagram, Declined, Message, REQUEST_DATAGRAMS_MAX};

use crate::support::{Fixtures, Population, TestNet, Who, blob, ms};

const NODES: usize = 40;
const NODE: Who = 0;
const FULL_REQUEST: Message =
    Message::FetchPages { slot: 0, first: 0, count: REQUEST_DATAGRAMS_MAX };

/// A node that holds its columns of slot 0, once that slot is over.
fn custodian() -> TestNet {
    let mut net = TestNet::new(Population::new(NODES));
    let (fixtures, band) =
        (Fixtures::new(&net.population, 0, &blob(0)), net.population.column_band(NODE, 0));
    net.start_node(NODE, |_| true);
    net.begin(0);
    fixtures.manifest().chain(fixtures.columns(band)).for_each(|it| net.say(NODES, NODE, it));
    net.run_for(ms(5000));
    net
}

/// A stranger at `port`, and its datagram for `request`, which carries the node's cookie.
fn stranger(net: &mut TestNet, port: u16, request: Message) -> (SocketAddr, Bytes) {
    let address = SocketAddr::from(([192, 0, 2, 1], port));
    net.deliver(address, NODE, Datagram::Request(Cookie::default(), request.clone()).encode());
    net.run_for(ms(1));
    let Datagram::Cookie(cookie) = net.take_sent(address)[0].datagram() else { panic!() };
    (address, Datagram::Request(cookie, request).encode())
}

fn answers(net: &mut TestNet, to: SocketAddr) -> Vec<Message> {
    net.take_sent(to).iter().filter_map(|sent| sent.message()).collect()
}

#[test]
fn a_readers_share_is_its_share_of_the_requests_however_many_ports_the_others_have() {
    for ports in [1, 70, 1000] {
        let mut net = custodian();
        let squatters: Vec<_> =
            (1..=ports).map(|it| stranger(&mut net, it, FULL_REQUEST)).collect();
        let (reader, request) = stranger(&mut net, 5000, FULL_REQUEST);
        net.sent.clear();
        // Fourteen times what the node can serve, of which the reader sends a tenth.
        for (tick, (squatter, claim)) in squatters.iter().cycle().take(8000).enumerate() {
            match tick % 10 {
                9 => net.deliver(reader, NODE, request.clone()),
                _ => net.deliver(*squatter, NODE, claim.clone()),
            }
            net.run_for(ms(1));
        }
        let is_page = |message: &Message| matches!(message, Message::Page(_));
        let all = net.sent.iter().filter_map(|sent| sent.message()).filter(is_page).count();
        let answers = answers(&mut net, reader);
        let share = answers.iter().filter(|it| is_page(it)).count() as f64 / all as f64;
        assert!((0.06..0.14).contains(&share), "{share} of {all} pages, beside {ports} ports");
        assert!(answers.contains(&Message::Decline { slot: 0, reason: Declined::Busy }));
        assert!(!answers.contains(&Message::Decline { slot: 0, reason: Declined::Absent }));
    }
}

#[test]
fn a_request_gets_no_more_than_it_has_paid_for() {
    let mut net = custodian();
    let greedy = Message::FetchPages { slot: 0, first: 0, count: u16::MAX };
    let (reader, request) = stranger(&mut net, 1, greedy);
    net.deliver(reader, NODE, request.slice(..request.len() - 1));
    net.run_for(ms(100));
    assert_eq!(answers(&mut net, reader), []);
    net.deliver(reader, NODE, request);
    net.run_for(ms(100));
    assert_eq!(answers(&mut net, reader).len(), usize::from(REQUEST_DATAGRAMS_MAX));
}

#[test]
fn a_node_says_when_it_holds_nothing_of_a_slot() {
    let mut net = custodian();
    let (reader, request) =
        stranger(&mut net, 1, Message::FetchPages { slot: 1, first: 0, count: 1 });
    net.deliver(reader, NODE, request.clone());
    net.run_for(ms(1));
    assert_eq!(answers(&mut net, reader), [], "it has not been told of that slot");
    net.announce(1);
    net.deliver(reader, NODE, request);
    net.run_for(ms(1));
    assert_eq!(answers(&mut net, reader), [Message::Decline { slot: 1, reason: Declined::Absent }]);
}
