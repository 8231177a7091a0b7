//! A member whose clock, address, chain or link is upset still streams the blob in time, while 60% keep silent.
//!
//! The honest validators run. The colluders send nothing, but for answers to the member's hellos before its upset.

use std::cell::Cell;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use larkspur_protocol::{Endpoint, Input, Node, NodeSettings};
use larkspur_wire::{Addresses, Ground, Message, NOTICE, Reason};

use super::{NODES, colludes, count_sent, full_blob, honest_members, hostile, population, start};
use crate::support::{LINK, TestNet, Who, answer_to, ms};

const A_MINUTE: Duration = Duration::from_secs(60);
const A_DAY: Duration = Duration::from_secs(86_400);

/// Runs until the deadline, by which `member` must have voted for a blob that it has streamed.
fn assert_streams_in_time(mut net: TestNet, member: Who) {
    net.finish();
    assert_eq!(net.verdict(member, 0).unwrap().reason, Reason::Available(Ground::Held));
    assert!(net.hosts[member].votes.iter().any(|vote| vote.available.is_some()), "it has no vote");
    let is_download = |from, said: &Message| from == member && matches!(said, Message::Fetch(_));
    assert_eq!(count_sent(&net, is_download), 0);
}

/// The builder and the honest validators, so long `before` they would otherwise start, and a member among them.
fn started(before: Duration) -> (TestNet, Who) {
    let mut net = TestNet::new(population(16));
    net.now = net.now - before;
    (0..NODES).filter(|&who| !colludes(who)).for_each(|who| start(&mut net, who, LINK));
    net.start_builder();
    let member = honest_members(&net)[0];
    (net, member)
}

/// Starts a member anew, ten minutes before the slot and with its clock so far `ahead`. It finds every peer, and
/// every peer answers it.
fn met_with_clock(ahead: Duration) -> (TestNet, Who) {
    let (mut net, member) = started(10 * A_MINUTE);
    let setup = net.population.setup(member, |_| false);
    let settings = NodeSettings { holdable_bytes: Some(1), ..NodeSettings::default() };
    net.hosts[member].clock_lead = ahead;
    net.start(member, Endpoint::new(setup, Node::new(settings)));
    for peer in net.population.nodes() {
        net.give(member, Input::Peer(net.population.contacts[peer]));
    }
    net.run_for(ms(200));
    for sent in std::mem::take(&mut net.sent).into_iter().filter(|sent| sent.from == member) {
        let colluder = net.population.at(sent.to).filter(|&peer| colludes(peer));
        if let Some((colluder, hello)) = colluder.zip(sent.hello()) {
            net.say(colluder, member, answer_to(&hello).into());
        }
    }
    net.run_for(ms(800));
    (net, member)
}

#[test]
fn a_member_streams_after_its_clock_was_ahead() {
    for ahead in [Duration::ZERO, A_DAY] {
        let (mut net, member) = met_with_clock(ahead);
        net.set_clock(member, 0);
        net.publish(0, full_blob(0));
        assert_streams_in_time(net, member);
    }
}

/// Tells a member of the `moves` from its home in turn. No colluder answers its hellos after that.
fn assert_streams_after(moves: fn(SocketAddr) -> Vec<Addresses>) {
    let (mut net, member) = met_with_clock(Duration::ZERO);
    for addresses in moves(net.population.address(member)) {
        net.hosts[member].moved_to = addresses.iter().next();
        net.give(member, Input::Addresses(addresses));
        net.run_for(ms(200));
    }
    net.publish(0, full_blob(0));
    assert_streams_in_time(net, member);
}

#[test]
fn a_member_streams_after_a_move_that_colluders_ignore() {
    assert_streams_after(|_| vec![SocketAddr::from(([10, 9, 9, 9], 9)).into()]);
}

#[test]
fn a_member_streams_after_a_moment_without_an_address() {
    assert_streams_after(|home| vec![Addresses::default(), home.into()]);
}

#[test]
fn a_member_streams_after_it_gains_an_ipv6_address() {
    assert_streams_after(|home| {
        vec![Addresses::from_iter([home, "[2001:db8::7]:9300".parse().unwrap()])]
    });
}

#[test]
fn a_member_streams_though_the_slot_is_announced_three_seconds_late() {
    for are_peers_late in [false, true] {
        let (mut net, member) = started(Duration::ZERO);
        let slot = net.population.chain.slot(0);
        let is_late = |who| who == member || are_peers_late && who < NODES;
        for (lag, are_late) in [(ms(0), false), (ms(3000), true)] {
            net.run_until(slot.start - NOTICE + lag);
            for who in (0..=NODES).filter(|&who| is_late(who) == are_late) {
                net.give(who, Input::Slot(slot.clone()));
            }
        }
        net.run_until(slot.start);
        net.give(net.population.builder, Input::Blob { slot: 0, bytes: full_blob(0) });
        assert_streams_in_time(net, member);
    }
}

/// A member's uplink loses all that it sends for 200 ms, from the first message that `begins_outage`.
fn assert_streams_despite_outage(begins_outage: fn(&Message) -> bool) {
    let (mut net, member) = started(Duration::ZERO);
    let began = Rc::new(Cell::new(None));
    let since = began.clone();
    net.loses = Box::new(move |sent| {
        if sent.from != member {
            return false;
        }
        if since.get().is_none() && sent.message().as_ref().is_some_and(begins_outage) {
            since.set(Some(sent.at));
        }
        since.get().is_some_and(|since| sent.at < since + ms(200))
    });
    net.publish(0, full_blob(0));
    assert_streams_in_time(net, member);
    assert!(began.get().is_some(), "nothing was lost");
}

#[test]
fn a_member_streams_though_its_first_polls_are_lost() {
    assert_streams_despite_outage(|said| matches!(said, Message::Poll(_)));
}

#[test]
fn a_member_streams_though_its_first_requests_for_pieces_are_lost() {
    assert_streams_despite_outage(|said| matches!(said, Message::Want(want) if want.count > 0));
}

/// Until the deadline a stranger sends a member a datagram of `bytes` after each of the `gaps`, which repeat. The
/// member sees that load, but this network has no queues in which it would delay other datagrams.
fn assert_streams_despite_junk(bytes: &'static [u8], gaps: &[Duration]) {
    let mut net = hostile();
    let (member, deadline) = (honest_members(&net)[0], net.population.chain.slot(0).deadline());
    for &gap in gaps.iter().cycle() {
        if net.now + gap >= deadline {
            break;
        }
        net.run_for(gap);
        net.deliver(([192, 0, 2, 1], 9).into(), member, Bytes::from_static(bytes));
    }
    assert_streams_in_time(net, member);
}

#[test]
fn a_member_streams_while_small_junk_takes_half_of_its_link() {
    // A packet has 28 bytes of IP and UDP, and 18 of Ethernet.
    let takes = Duration::from_nanos((64 + 28 + 18) * 8_000_000_000 / LINK.down_bits_per_s);
    assert_streams_despite_junk(&[0; 64], &[takes, 3 * takes]);
}

#[test]
fn a_member_streams_despite_bursts_of_400_empty_datagrams() {
    let mut gaps = [Duration::ZERO; 400];
    gaps[399] = ms(120);
    assert_streams_despite_junk(&[], &gaps);
}
