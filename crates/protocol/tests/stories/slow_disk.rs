//! No blob comes, and the disk is slow. The verdict is durable by the deadline all the same.

use std::time::Duration;

use larkspur_protocol::Input;
use larkspur_protocol::tuning::sampling::VERDICT_MARGIN_MIN;
use larkspur_wire::{DEADLINE, SLOT};

use crate::support::{Population, TestNet, Who, ms};

/// One node, which is in slot 0's committee or not.
fn lone_node(is_member: bool) -> (TestNet, Who) {
    let mut net = TestNet::new(Population::new(40));
    let committee = net.population.committee(0);
    let who = net.population.nodes().find(|who| committee.contains(who) == is_member).unwrap();
    net.start_node(who, |_| true);
    (net, who)
}

/// Whether the disk has the verdict when this `room` is left before the deadline.
fn is_handed_in(net: &mut TestNet, who: Who, room: Duration) -> bool {
    net.run_until(net.population.chain.start_of(0) + (DEADLINE - room));
    net.verdict(who, 0).is_some()
}

#[test]
fn a_member_allows_for_a_disk_that_has_slowed_down_since_the_announcement() {
    for (before, sync) in
        [(0, 300), (0, 600), (0, 1900), (600, 1100)].map(|it| (ms(it.0), ms(it.1)))
    {
        let (mut net, who) = lone_node(true);
        net.hosts[who].disk.delay = before;
        net.announce(0);
        net.run_for(ms(5000));
        net.hosts[who].disk.delay = sync;
        assert!(is_handed_in(&mut net, who, sync), "{sync:?}");
    }
}

#[test]
fn a_member_allows_for_a_disk_that_was_very_slow_at_the_announcement() {
    let (mut net, who) = lone_node(true);
    net.hosts[who].disk.delay = ms(2900);
    net.announce(0);
    assert!(is_handed_in(&mut net, who, ms(2900)));
}

#[test]
fn a_disk_that_has_recovered_since_the_announcement_makes_nobody_give_up_early() {
    for is_member in [true, false] {
        let (mut net, who) = lone_node(is_member);
        net.hosts[who].disk.timed_syncs = vec![ms(3000); 2];
        net.announce(0);
        assert!(!is_handed_in(&mut net, who, VERDICT_MARGIN_MIN + ms(1)));
    }
}

#[test]
fn a_node_outside_the_committee_allows_for_a_disk_that_was_slow_at_the_announcement() {
    let (mut net, who) = lone_node(false);
    net.hosts[who].disk.delay = ms(300);
    net.announce(0);
    assert!(is_handed_in(&mut net, who, ms(300)));
}

#[test]
fn one_slow_sync_does_not_make_a_member_give_up_early() {
    for stall in [1500, 3500].map(ms) {
        let (mut net, who) = lone_node(true);
        net.announce(0);
        net.run_for(ms(5000));
        net.hosts[who].disk.timed_syncs.push(stall);
        assert!(!is_handed_in(&mut net, who, VERDICT_MARGIN_MIN + ms(1)));
        assert!(is_handed_in(&mut net, who, VERDICT_MARGIN_MIN));
    }
}

#[test]
fn slots_that_are_announced_after_their_deadline_do_not_queue_before_the_open_one() {
    let (mut net, who) = lone_node(true);
    net.run_until(net.population.chain.start_of(30) - ms(3000));
    (0..=30).for_each(|slot| net.give(who, Input::Slot(net.population.chain.slot(slot))));
    net.run_for(2 * SLOT);
    assert!(net.hosts[who].disk.decided.iter().eq([&30]));
}

#[test]
fn a_member_whose_disk_slows_down_as_the_slot_starts_is_on_time() {
    let (mut net, who) = lone_node(true);
    net.begin(0);
    net.hosts[who].disk.delay = ms(600);
    assert!(is_handed_in(&mut net, who, ms(600)), "its verdict is late");
}

#[test]
#[ignore = "known bug runtime-28: its verdict is late"]
fn a_member_whose_disk_slows_down_just_before_it_gives_up_is_on_time() {
    let (mut net, who) = lone_node(true);
    net.begin(0);
    net.run_for(ms(3000));
    net.hosts[who].disk.delay = ms(600);
    assert!(is_handed_in(&mut net, who, ms(600)), "its verdict is late");
}
