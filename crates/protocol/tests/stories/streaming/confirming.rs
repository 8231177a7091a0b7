//! A stream and the confirmation of its slot are one: no column is fetched twice, and there is one outcome.

use std::collections::BTreeSet;

use larkspur_protocol::{Confirm, Endpoint, EventKind, Input, Node, NodeSettings};
use larkspur_wire::{Ground, Message, Reason, SLOT, lane_width};

use super::{
    NODES, assert_members_pass, colludes, count_sent, full_blob, honest_members, hostile,
    population,
};
use crate::support::{TestNet, Who, ms};

/// What `member` has said of its confirmation.
fn said(net: &TestNet, member: Who) -> Vec<&'static str> {
    let word = |kind: &EventKind| match kind {
        EventKind::Confirming => Some("confirming"),
        EventKind::Confirmed(_) => Some("confirmed"),
        EventKind::Unconfirmed => Some("unconfirmed"),
        _ => None,
    };
    net.hosts[member].events.iter().filter_map(|event| word(&event.kind)).collect()
}

/// The lanes in which `member` has asked for proven pairs, as a download does.
fn lanes_downloaded(net: &TestNet, member: Who) -> BTreeSet<u16> {
    let requests = net.sent.iter().filter(|sent| sent.from == member);
    let lane = |message| match message {
        Message::Fetch(fetch) if !fetch.bare => {
            Some(fetch.line.index() / lane_width(larkspur_grid::Side::FULL))
        }
        _ => None,
    };
    requests.filter_map(|sent| lane(sent.message()?)).collect()
}

/// Keeps from `member` each message that `is_lost`.
fn lose(net: &mut TestNet, member: Who, is_lost: impl Fn(Message) -> bool + 'static) {
    let address = net.population.address(member);
    net.loses = Box::new(move |sent| sent.to == address && sent.message().is_some_and(&is_lost));
}

#[test]
fn a_request_for_the_blob_joins_its_stream() {
    let mut net = hostile();
    let member = honest_members(&net)[0];
    net.give(member, Input::Confirm { slot: 0 });
    net.run_for(SLOT);
    assert_members_pass(&net, Ground::Held);
    assert_eq!(said(&net, member), ["confirming", "confirmed"]);
    assert!(lanes_downloaded(&net, member).is_empty());
}

#[test]
fn a_member_that_confirms_every_slot_does_not_download_what_it_streams() {
    let mut net = TestNet::new(population(16));
    let members = honest_members(&net);
    for who in (0..NODES).filter(|&who| !colludes(who)) {
        let confirm = if members.contains(&who) { Confirm::Always } else { Confirm::AsNeeded };
        let settings = NodeSettings { holdable_bytes: Some(1), confirm, ..NodeSettings::default() };
        net.start(who, Endpoint::new(net.population.setup(who, |_| true), Node::new(settings)));
    }
    net.start_builder();
    net.publish(0, full_blob(0));
    net.run_for(SLOT);
    assert_members_pass(&net, Ground::Held);
    for member in members {
        assert_eq!(said(&net, member), ["confirming", "confirmed"]);
        assert!(lanes_downloaded(&net, member).is_empty());
    }
}

#[test]
fn a_download_fetches_only_the_lanes_that_a_stalled_stream_has_left() {
    let mut net = hostile();
    let member = honest_members(&net)[0];
    lose(
        &mut net,
        member,
        |message| matches!(message, Message::Streamed(piece) if piece.lane % 4 > 0),
    );
    net.run_for(ms(4000));
    let gathered = net.hosts[member].disk.drafts[&0].lines.iter();
    let gathered: BTreeSet<_> =
        gathered.map(|line| line.id().index() / lane_width(larkspur_grid::Side::FULL)).collect();
    assert!((2..4).contains(&gathered.len()), "its own lane, and some that it has streamed");
    net.run_for(ms(8000));
    assert_eq!(said(&net, member), ["confirming", "confirmed"]);
    let downloaded = lanes_downloaded(&net, member);
    assert!(!downloaded.is_empty() && downloaded.is_disjoint(&gathered), "{downloaded:?}");
}

#[test]
fn a_stream_that_fails_is_reported_as_unconfirmed_and_leaves_no_draft() {
    let mut net = hostile();
    let member = honest_members(&net)[0];
    lose(&mut net, member, |message| matches!(message, Message::Streamed(_) | Message::Cells(_)));
    net.run_for(SLOT + ms(500));
    assert_eq!(net.verdict(member, 0).unwrap().reason, Reason::SamplesMissing);
    assert_eq!(said(&net, member), ["confirming", "unconfirmed"]);
    assert!(net.hosts[member].disk.drafts.is_empty());
}

#[test]
fn a_member_whose_disk_fails_a_write_does_not_hold_what_it_has_streamed() {
    let mut net = hostile();
    let member = honest_members(&net)[0];
    net.hosts[member].disk.is_full = true;
    net.run_for(ms(3400));
    net.hosts[member].disk.is_full = false;
    assert!(said(&net, member).is_empty());
    net.run_for(ms(600));
    assert_eq!(net.verdict(member, 0).unwrap().reason, Reason::Unproven);
    net.run_for(ms(8000));
    assert_eq!(said(&net, member), ["confirming", "confirmed"]);
    assert!(!lanes_downloaded(&net, member).is_empty());
}

#[test]
fn members_that_have_streamed_make_no_offers_until_the_live_slot_is_over() {
    let mut net = hostile();
    let offers =
        |net: &TestNet| count_sent(net, |_, message| matches!(message, Message::Offer { .. }));
    net.run_until(net.population.chain.slot(0).live_until());
    assert_members_pass(&net, Ground::Held);
    assert_eq!(offers(&net), 0);
    net.run_for(ms(1000));
    assert!(offers(&net) > 0);
}

#[test]
fn a_streamed_blob_is_tidied_once_and_only_after_the_deadline() {
    let mut net = hostile();
    let member = honest_members(&net)[0];
    net.run_until(net.population.chain.slot(0).deadline() - ms(1));
    assert_members_pass(&net, Ground::Held);
    assert!(net.hosts[member].disk.tidied.is_empty());
    net.run_for(ms(3000));
    assert_eq!(net.hosts[member].disk.tidied, [0]);
}
