//! A member takes back some of its room for a stall, if its disk has a long record without one.

use std::time::Duration;

use larkspur_protocol::Input;
use larkspur_wire::{Hop, Message, Reason};

use crate::support::{Fixtures, Population, Sent, TestNet, Who, blob, ms};

const NODES: usize = 40;

/// How long after the start of `slot` the member `who` hands its verdict to the disk, to 10 ms, and why.
fn verdict_of(net: &mut TestNet, who: Who, slot: u64) -> (Duration, Reason) {
    while net.verdict(who, slot).is_none() {
        net.run_for(ms(10));
    }
    (net.now.since(net.population.chain.start_of(slot)), net.verdict(who, slot).unwrap().reason)
}

/// A member whose count passes, and whose samples are held up for so long. Its first timed syncs take `syncs`.
fn with_late_samples(syncs: &[Duration], held_for: Duration) -> (Duration, Reason) {
    let mut net = TestNet::running(NODES);
    let member = net.population.committee(0)[0];
    let address = net.population.address(member);
    let is_held =
        move |sent: &Sent| sent.to == address && matches!(sent.message(), Some(Message::Cells(_)));
    net.hosts[member].disk.timed_syncs = syncs.to_vec();
    net.loses = Box::new(is_held);
    net.publish(0, blob(0));
    let due = net.now + held_for;
    while net.now < due && net.verdict(member, 0).is_none() {
        net.run_for(ms(10));
    }
    for sent in std::mem::take(&mut net.sent).into_iter().filter(is_held) {
        net.deliver(net.population.address(sent.from), member, sent.bytes);
    }
    verdict_of(&mut net, member, 0)
}

#[test]
fn a_member_that_is_about_to_finish_goes_on() {
    cov_mark::check!(member_is_about_to_finish);
    let verdict = with_late_samples(&[], ms(3800));
    assert!(matches!(verdict, (at, Reason::Available(_)) if at == ms(3810)), "{verdict:?}");
    assert_eq!(with_late_samples(&[], ms(3900)), (ms(3850), Reason::SamplesMissing));
}

#[test]
fn one_stall_in_the_record_keeps_the_room() {
    for before in [0, 30, 63] {
        let syncs = [vec![ms(51)], vec![ms(1); before]].concat();
        assert_eq!(with_late_samples(&syncs, ms(3800)), (ms(3550), Reason::SamplesMissing));
    }
}

#[test]
fn a_short_record_keeps_the_room() {
    let mut net = TestNet::running(NODES);
    let member = net.population.committee(0)[0];
    let address = net.population.address(member);
    net.loses = Box::new(move |sent| {
        sent.to == address && matches!(sent.message(), Some(Message::Cells(_)))
    });
    let info = net.population.chain.slot(0);
    net.run_until(info.start - ms(500));
    (0..=NODES).for_each(|who| net.give(who, Input::Slot(info.clone())));
    net.run_until(info.start);
    net.give(NODES, Input::Blob { slot: 0, bytes: blob(0) });
    assert_eq!(verdict_of(&mut net, member, 0), (ms(3550), Reason::SamplesMissing));
}

/// When a member that has only a header gives up, on a disk whose every sync takes so long.
fn gives_up_at(deadline_ms: u64, sync: Duration) -> Duration {
    let mut net = TestNet::new(Population::new(NODES).with_timing([2000, deadline_ms, 2000]));
    let member = net.population.committee(0)[0];
    net.hosts[member].disk.delay = sync;
    net.start_node(member, |_| true);
    net.begin(0);
    let fixtures = Fixtures::new(&net.population, 0, &blob(0));
    net.say(NODES, member, fixtures.page(0, Hop::ToRelay));
    verdict_of(&mut net, member, 0).0
}

#[test]
fn the_margin_follows_the_deadline_and_the_disk() {
    let deadlines = [1000, 1500, 2400, 2700, 4000];
    let on_disk = |sync| deadlines.map(|deadline| gives_up_at(deadline, ms(sync)));
    assert_eq!(on_disk(5), [840, 1250, 2000, 2250, 3550].map(ms));
    assert_eq!(on_disk(60), [550, 1050, 1950, 2250, 3550].map(ms));
}
