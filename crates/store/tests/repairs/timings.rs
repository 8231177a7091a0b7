//! Custody under the extremes of the timing that a chain may choose.

use larkspur_protocol::{EventKind, Input};

use crate::net::TestNet;
use crate::{READY, message, network, set, timing};

/// Slots and deadlines, in seconds.
pub const TIMINGS: [(u64, u64); 10] =
    [(2, 1), (3, 2), (4, 2), (5, 4), (6, 4), (12, 1), (12, 4), (12, 11), (60, 4), (60, 59)];

pub fn has_confirmed(net: &TestNet, who: usize) -> bool {
    matches!(net.hosts[who].events.last().map(|event| &event.kind), Some(EventKind::Confirmed(_)))
}

#[test]
fn rows_are_on_disk_before_the_next_slot() {
    for ((slot_s, deadline_s), size) in
        TIMINGS.into_iter().flat_map(|timing| [(timing, 4), (timing, 64)])
    {
        let mut net = network(3, timing(slot_s, deadline_s), [set(0, 0..size)]);
        for slot in 0..3 {
            net.run_until(slot_s * (slot + 1));
            let case = format!("slot {slot} of {slot_s} s, deadline {deadline_s} s, {size} nodes");
            assert!((0..size).all(|who| net.holds(who, slot)), "{case}");
            net.run_until(slot_s * (slot + 1) + 1);
            assert!(net.hosts.iter().all(|host| host.backlog == READY), "{case}");
        }
    }
}

#[test]
fn a_leaver_confirms() {
    for (slot_s, deadline_s) in TIMINGS {
        let mut net = network(3, timing(slot_s, deadline_s), [set(0, 0..5), set(2, 1..5)]);
        net.run_until(3 * slot_s);
        net.give(0, Input::Confirm { slot: 1 });
        net.run_until(5 * slot_s);
        assert!(has_confirmed(&net, 0), "slots of {slot_s} s, deadline {deadline_s} s");
    }
}

#[test]
fn a_confirmation_outlasts_a_long_live_slot() {
    let mut net = network(1, timing(60, 50), [set(0, 0..64)]);
    net.run_until(119);
    net.tamper = Box::new(|_, to, bytes| {
        (to != 0 || message(&bytes).is_none_or(|message| !message.is_data())).then_some(bytes)
    });
    net.give(0, Input::Confirm { slot: 0 });
    net.run_until(121);
    net.tamper = Box::new(|_, _, bytes| Some(bytes));
    net.run_until(180);
    assert!(has_confirmed(&net, 0));
}
