//! A node's wall clock is set while it confirms a blob.

use std::time::Duration;

use larkspur_protocol::{EventKind, Input};

use crate::net::TestNet;

const NODE: usize = 0;

/// Sets the node's clock so that it is so many `seconds` ahead, and tells it as a runtime does.
fn set_clock(net: &mut TestNet, seconds: u64) {
    let from = net.clock(NODE);
    net.hosts[NODE].clock_lead = Duration::from_secs(seconds);
    net.give(NODE, Input::ClockSet { from });
    net.give(NODE, Input::ClockStepped);
}

/// What a node says that is asked to confirm slot 0, and is cut off for two seconds. Between those,
/// its clock steps forward by so many `seconds`.
fn said_after_a_step_of(seconds: u64) -> Vec<EventKind> {
    let mut net = TestNet::new(1);
    net.run_until(17);
    net.tamper = Box::new(|from, to, bytes| (from != NODE && to != NODE).then_some(bytes));
    net.hosts[NODE].events.clear();
    net.give(NODE, Input::Confirm { slot: 0 });
    net.run_until(18);
    set_clock(&mut net, seconds);
    net.run_until(19);
    net.tamper = Box::new(|_, _, bytes| Some(bytes));
    net.run_until(60);
    let events = net.hosts[NODE].events.drain(..);
    events.filter(|it| it.slot == 0).map(|it| it.kind).collect()
}

#[test]
fn a_step_forward_does_not_use_up_the_time_of_a_confirmation() {
    for seconds in [0, 30, 86_400] {
        let said = said_after_a_step_of(seconds);
        let is_confirmed = matches!(said[..], [EventKind::Confirming, EventKind::Confirmed(_)]);
        assert!(is_confirmed, "after {seconds} s: {said:?}");
    }
}

#[test]
fn a_step_forward_does_not_use_up_the_time_of_a_confirmation_asked_for_in_its_slot() {
    let mut net = TestNet::new(1);
    net.run_until(3);
    net.hosts[NODE].events.clear();
    net.give(NODE, Input::Confirm { slot: 0 });
    set_clock(&mut net, 30);
    net.run_until(60);
    let said: Vec<_> = net.hosts[NODE].events.drain(..).filter(|it| it.slot == 0).collect();
    let said: Vec<_> = said.into_iter().map(|it| it.kind).collect();
    assert!(matches!(said[..], [EventKind::Confirming, EventKind::Confirmed(_)]), "{said:?}");
}
