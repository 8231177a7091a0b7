//! What is owed and can be had goes first, and nothing hopeless crowds it out.

use larkspur_protocol::{Backlog, Input};
use larkspur_store::{FakeFolder, Folder};
use larkspur_wire::Timing;

use crate::net::TestNet;
use crate::{READY, message, network, set, timing};

#[test]
fn slots_without_a_blob_do_not_hold_up_accepted_ones() {
    let mut net = network(0, timing(6, 3), [set(0, 0..5)]);
    net.run_until(6 * 500 - 1);
    net.lengths = vec![1000; 510];
    net.hosts[0].is_down = true;
    net.run_until(6 * 502 - 1);
    net.restart(0, 0);
    net.run_until(6 * 504 - 1);
    assert!(net.holds(0, 500) && net.holds(0, 501));
    assert_eq!(net.hosts[0].backlog, READY);
}

/// A node with a new disk seeks a hundred accepted slots in vain, and must still get those among and after them.
fn gets_past_hopeless_slots(is_unanswered: bool) {
    let mut net = network(140, Timing::DEFAULT, [set(0, 0..5)]);
    net.run_until(12 * 104 - 1);
    let hopeless = [0..50, 52..102];
    for (who, slot) in
        (1..5).flat_map(|who| hopeless.clone().into_iter().flatten().map(move |slot| (who, slot)))
    {
        for kind in ["rows", "columns"].into_iter().filter(|_| !is_unanswered) {
            net.hosts[who].folder.damage(&format!("{slot:010}.{kind}"), Vec::clear);
        }
    }
    net.tamper = Box::new(move |_, _, bytes| {
        let slot = message(&bytes).and_then(|message| message.slot());
        let is_hopeless =
            slot.is_some_and(|slot| hopeless.iter().any(|range| range.contains(&slot)));
        (!is_unanswered || !is_hopeless).then_some(bytes)
    });
    net.wipe(0);
    net.run_until(12 * 105);
    assert!(net.holds(0, 102) && net.holds(0, 103), "the newest come first");
    net.run_until(12 * 130);
    assert!(net.holds(0, 50) && net.holds(0, 51), "one pass reaches all");
}

#[test]
fn slots_that_nobody_has_do_not_hold_up_the_others() {
    gets_past_hopeless_slots(false);
}

#[test]
fn slots_on_which_nobody_answers_do_not_hold_up_the_others() {
    gets_past_hopeless_slots(true);
}

/// A chain with slots of a minute has run for 100, and node 0 is restarted with two hours of custody.
fn lengthened() -> TestNet {
    lengthened_after(|_| {})
}

/// Like [`lengthened`], with a `change` to node 0's folder just before its restart.
fn lengthened_after(change: impl FnOnce(&FakeFolder)) -> TestNet {
    let mut net = network(140, timing(60, 4), [set(0, 0..5)]);
    net.run_until(6010);
    change(&net.hosts[0].folder);
    net.chain.network.timing = Timing::new(60_000, 4000, None, 7200).unwrap();
    net.restart(0, 0);
    net
}

#[test]
fn a_longer_period_owes_nothing_that_had_expired() {
    let mut net = lengthened();
    for second in (6020..7000).step_by(10) {
        net.run_until(second);
        assert_eq!(net.hosts[0].backlog, READY, "at {second} s");
        if second == 6500 {
            net.restart(0, 0);
        }
    }
}

#[test]
fn a_longer_period_does_not_wait_for_peers_that_never_heard_of_the_expired_slots() {
    let mut net = lengthened();
    net.tamper = Box::new(|_, _, bytes| {
        let slot = message(&bytes).and_then(|message| message.slot());
        slot.is_none_or(|slot| slot >= 40).then_some(bytes)
    });
    net.run_until(6130);
    assert_eq!(net.hosts[0].backlog, READY);
}

#[test]
fn a_longer_period_owes_what_had_not_expired_for_longer() {
    let mut net = lengthened();
    (1..5).for_each(|who| net.restart(who, 0));
    net.run_until(7500);
    for who in 0..5 {
        let folder = &net.hosts[who].folder;
        ["0000000060.rows", "0000000060.columns"]
            .into_iter()
            .for_each(|name| folder.remove(name).unwrap());
        folder.sync().unwrap();
        net.restart(who, 0);
    }
    net.run_until(8000);
    assert_eq!(net.hosts[0].backlog, Backlog { pending: 0, lost: 1, unsure: 0, searching: 0 });
}

#[test]
fn a_new_disk_owes_nothing_that_had_expired_before_the_period_grew() {
    let mut net = lengthened();
    (1..5).for_each(|who| net.restart(who, 0));
    net.wipe(0);
    net.run_until(6500);
    assert!((50..100).all(|slot| net.holds(0, slot)));
    assert_eq!(net.hosts[0].backlog.lost, 0, "expired slots count as lost");
}

#[test]
fn several_new_disks_owe_nothing_that_had_expired_before_the_period_grew() {
    let mut net = lengthened();
    (3..5).for_each(|who| net.restart(who, 0));
    (0..3).for_each(|who| net.wipe(who));
    net.run_until(6800);
    assert!((50..100).all(|slot| net.holds(0, slot)));
    assert_eq!(net.hosts[0].backlog.lost, 0, "expired slots count as lost");
}

/// Of four validators, so many are `staying`. Custody is later lengthened, and node 0 gets a new disk.
fn gets_ready_without_leavers(staying: usize) {
    let mut net = network(140, timing(60, 4), [set(0, 0..4), set(42, 0..staying)]);
    net.run_until(6010);
    (staying..4).for_each(|who| net.hosts[who].is_down = true);
    net.list_only(0..staying);
    net.chain.network.timing = Timing::new(60_000, 4000, None, 7200).unwrap();
    (1..staying).for_each(|who| net.restart(who, 0));
    net.wipe(0);
    net.run_until(6800);
    assert!((50..100).all(|slot| net.holds(0, slot)));
    assert_eq!(net.hosts[0].backlog, READY, "it waits for expired slots");
}

#[test]
fn a_new_disk_does_not_wait_for_the_expired_slots_of_a_leaver() {
    gets_ready_without_leavers(3);
}

#[test]
fn a_new_disk_does_not_wait_for_expired_slots_after_half_have_left() {
    gets_ready_without_leavers(2);
}

#[test]
fn a_node_that_was_long_down_owes_nothing_that_had_expired() {
    let mut net = network(140, timing(60, 4), [set(0, 0..5)]);
    net.run_until(1500);
    net.hosts[0].is_down = true;
    net.run_until(6010);
    net.chain.network.timing = Timing::new(60_000, 4000, None, 7200).unwrap();
    (0..5).for_each(|who| net.restart(who, 0));
    net.run_until(6800);
    assert!((50..100).all(|slot| net.holds(0, slot)));
    assert_eq!(net.hosts[0].backlog.lost, 0, "expired slots count as lost");
}

/// Deletes those of a node's files whose names begin with `prefix`, and restarts it.
fn restart_without(net: &mut TestNet, who: usize, prefix: &str) {
    let folder = &net.hosts[who].folder;
    let mut names = folder.list().unwrap();
    names.retain(|name| name.starts_with(prefix));
    assert!(!names.is_empty(), "node {who} has no {prefix}*");
    names.iter().for_each(|name| folder.remove(name).unwrap());
    folder.sync().unwrap();
    net.restart(who, 0);
}

#[test]
fn an_upgrade_owes_all_of_a_period_that_was_always_long() {
    let two_hours = Timing::new(60_000, 4000, None, 7200).unwrap();
    let mut net = network(140, two_hours, [set(0, 0..5)]);
    net.run_until(6010);
    // Earlier versions noted no period.
    (0..5).for_each(|who| restart_without(&mut net, who, "period-"));
    net.run_until(6100);
    assert_eq!(net.hosts[0].backlog, READY);
    (0..5).for_each(|who| restart_without(&mut net, who, "0000000000."));
    net.run_until(6600);
    assert_eq!(net.hosts[0].backlog, Backlog { pending: 0, lost: 1, unsure: 0, searching: 0 });
}

#[test]
fn old_evidence_is_no_sign_of_a_long_period() {
    let mut net = lengthened_after(|folder| {
        folder.create("0000000003.evidence").unwrap();
        folder.sync().unwrap();
    });
    net.run_until(6500);
    assert_eq!(net.hosts[0].backlog, READY);
}

/// Node 0 hears nothing of a rejected slot for a while, except perhaps for its manifest.
fn repairs_a_rejected_slot(has_manifest: bool) {
    let mut net = network(1, Timing::DEFAULT, [set(0, 0..64)]);
    net.decides = false;
    net.tamper = Box::new(move |_, to, bytes| {
        let is_page = matches!(message(&bytes), Some(larkspur_wire::Message::Page(_)));
        (to != 0 || has_manifest && is_page).then_some(bytes)
    });
    net.run_until(4);
    net.give(0, Input::Decided { slot: 0, accepted: None });
    net.run_until(40);
    net.tamper = Box::new(|_, _, bytes| Some(bytes));
    net.run_until(72);
    assert!(net.holds(0, 0));
}

#[test]
fn a_rejected_slot_is_repaired_soon_after_an_overload() {
    repairs_a_rejected_slot(true);
}

#[test]
fn a_rejected_slot_is_repaired_although_its_header_never_came() {
    repairs_a_rejected_slot(false);
}
