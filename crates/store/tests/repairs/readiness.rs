//! A node reports no backlog only once it has the lines that its peers can give it.

use std::ops::Range;

use larkspur_protocol::{Backlog, Input};
use larkspur_store::Folder;
use larkspur_wire::Timing;

use crate::net::{TestNet, contact};
use crate::{READY, is_done, message, network, set, timing};

/// Runs through `seconds` until node `who` is ready, and gives that second.
fn until_ready(net: &mut TestNet, who: usize, seconds: Range<u64>) -> u64 {
    until(net, who, seconds, |backlog| backlog == READY)
}

/// The same, until its backlog `is_met`.
fn until(
    net: &mut TestNet,
    who: usize,
    mut seconds: Range<u64>,
    is_met: fn(Backlog) -> bool,
) -> u64 {
    let is_ready = |&second: &u64| {
        net.run_until(second);
        is_met(net.hosts[who].backlog)
    };
    let second = seconds.find(is_ready);
    second.unwrap_or_else(|| panic!("it stays at {:?}", net.hosts[who].backlog))
}

fn lacking(net: &TestNet, who: usize, slots: Range<u64>) -> Vec<u64> {
    slots.filter(|&slot| !net.holds(who, slot)).collect()
}

#[test]
fn disks_that_are_replaced_in_turn_keep_rejected_blobs() {
    let mut net = network(200, Timing::DEFAULT, [set(0, 0..3)]);
    net.run_until(12 * 40 - 1);
    net.decisions[..30].iter_mut().for_each(|(_, accepted)| *accepted = None);
    let mut second = 12 * 40 - 1;
    for who in 0..3 {
        net.wipe(who);
        second = until_ready(&mut net, who, second + 1..second + 120);
        assert_eq!(lacking(&net, who, 0..40), [], "node {who}");
    }
}

/// Two of three validators get new disks while the third is cut off. It has 32 blobs, of which the chain has
/// `rejected` the first so many.
fn new_disks_wait_for_a_paused_keeper(rejected: usize) {
    let mut net = network(200, Timing::DEFAULT, [set(0, 0..3)]);
    net.run_until(12 * 32 - 1);
    net.decisions[..rejected].iter_mut().for_each(|(_, accepted)| *accepted = None);
    net.tamper = Box::new(|from, to, bytes| (from != 0 && to != 0).then_some(bytes));
    (1..3).for_each(|who| net.wipe(who));
    net.run_until(12 * 42 - 1);
    net.tamper = Box::new(|_, _, bytes| Some(bytes));
    assert_eq!(lacking(&net, 0, 0..30), []);
    until_ready(&mut net, 1, 504..700);
    assert_eq!(lacking(&net, 1, 0..30), [], "it is ready without rejected slots");
}

#[test]
fn two_new_disks_wait_for_the_rejected_blobs_of_a_paused_keeper() {
    new_disks_wait_for_a_paused_keeper(30);
    new_disks_wait_for_a_paused_keeper(32);
}

#[test]
fn two_new_disks_wait_for_a_stopped_keeper_of_only_rejected_blobs() {
    let mut net = network(60, Timing::DEFAULT, [set(0, 0..3)]);
    net.run_until(66);
    net.decisions.iter_mut().for_each(|(_, accepted)| *accepted = None);
    net.hosts[0].is_down = true;
    (1..3).for_each(|who| net.wipe(who));
    net.run_until(311);
    assert_eq!(lacking(&net, 0, 0..5), []);
    assert_ne!(net.hosts[1].backlog, READY, "it is ready without rejected slots");
}

#[test]
fn five_new_disks_wait_for_one_stopped_keeper_through_a_restart() {
    let mut net = network(60, Timing::DEFAULT, [set(0, 0..6)]);
    net.run_until(66);
    net.decisions.iter_mut().for_each(|(_, accepted)| *accepted = None);
    net.hosts[0].is_down = true;
    (1..6).for_each(|who| net.wipe(who));
    net.run_until(191);
    (1..6).for_each(|who| net.restart(who, 0));
    net.run_until(311);
    for host in &net.hosts[1..6] {
        assert!(host.backlog.unsure >= 5, "{:?}", host.backlog);
    }
    net.restart(0, 0);
    until_ready(&mut net, 1, 312..400);
    assert_eq!(lacking(&net, 1, 0..5), []);
}

#[test]
fn silence_ends_no_wait_for_a_rejected_blob() {
    for size in [3, 64] {
        let mut net = network(40, Timing::DEFAULT, [set(0, 0..size)]);
        net.run_until(23);
        net.decisions[0].1 = None;
        net.tamper = Box::new(|_, _, bytes| {
            (message(&bytes).and_then(|message| message.slot()) != Some(0)).then_some(bytes)
        });
        net.wipe(0);
        net.run_until(191);
        net.tamper = Box::new(|_, _, bytes| Some(bytes));
        until_ready(&mut net, 0, 191..250);
        assert!(net.holds(0, 0), "among {size}");
    }
}

#[test]
fn most_validators_get_ready_after_all_had_stopped() {
    for size in [3, 4, 40] {
        let mut net = network(2, Timing::DEFAULT, [set(0, 0..size)]);
        net.run_until(35);
        (0..size).for_each(|who| net.hosts[who].is_down = true);
        net.run_until(155);
        (size / 3..size).for_each(|who| net.restart(who, 0));
        until(&mut net, size - 1, 156..204, is_done);
    }
}

#[test]
fn decisions_on_slots_that_were_never_announced_change_no_file() {
    let mut net = network(6, Timing::DEFAULT, [set(0, 0..3)]);
    net.without_client = 0..1;
    net.run_until(0);
    let names = net.hosts[0].folder.list().unwrap();
    net.run_until(120);
    assert!(net.decisions[..6].iter().all(|(_, accepted)| accepted.is_some()));
    assert_eq!(net.hosts[0].folder.list().unwrap(), names);
}

#[test]
fn a_restart_does_not_wait_again_for_empty_slots_from_before_the_disk() {
    let mut net = network(0, Timing::DEFAULT, [set(0, 0..4)]);
    net.run_until(12 * 200 - 1);
    net.wipe(0);
    let restarted = until_ready(&mut net, 0, 2400..3000) + 24;
    net.run_until(restarted);
    net.restart(0, 0);
    let took = until_ready(&mut net, 0, restarted + 1..restarted + 600) - restarted;
    assert!(took <= 24, "the restart waits for empty slots, for {took} s");
}

#[test]
fn a_new_disk_on_an_idle_chain_gets_ready_whoever_is_there() {
    for (size, down) in [(1, 0), (4, 0), (4, 1)] {
        let mut net = network(0, Timing::DEFAULT, [set(0, 0..size)]);
        net.run_until(12 * 50 - 1);
        (1..=down).for_each(|who| net.hosts[who].is_down = true);
        net.wipe(0);
        let second = match down {
            0 => until_ready(&mut net, 0, 600..720),
            _ => until(&mut net, 0, 600..720, is_done),
        };
        println!("{size} validators, {down} down: ready after {} s", second - 599);
    }
}

#[test]
fn a_node_that_was_cut_off_waits_for_undecided_slots() {
    let mut net = network(60, Timing::DEFAULT, [set(0, 0..4)]);
    net.decides = false;
    net.run_until(23);
    net.tamper = Box::new(|from, to, bytes| (from != 0 && to != 0).then_some(bytes));
    net.run_until(12 * 12 - 1);
    net.tamper = Box::new(|_, _, bytes| Some(bytes));
    until_ready(&mut net, 0, 144..200);
    assert_eq!(lacking(&net, 0, 2..12), []);
}

#[test]
fn nodes_that_were_cut_off_together_wait_for_undecided_slots() {
    let mut net = network(60, Timing::DEFAULT, [set(0, 0..4)]);
    net.decides = false;
    net.run_until(23);
    net.tamper = Box::new(|from, to, bytes| ((from < 2) == (to < 2)).then_some(bytes));
    net.run_until(12 * 12 - 1);
    assert_eq!(lacking(&net, 2, 2..12), []);
    net.tamper = Box::new(|_, _, bytes| Some(bytes));
    until_ready(&mut net, 0, 144..200);
    assert_eq!(lacking(&net, 0, 2..12), [], "it is ready without undecided slots");
}

#[test]
fn nodes_that_were_cut_off_together_wait_for_rejected_slots_through_a_restart() {
    let mut net = network(60, Timing::DEFAULT, [set(0, 0..4)]);
    net.decides = false;
    net.run_until(23);
    net.tamper = Box::new(|from, to, bytes| ((from < 2) == (to < 2)).then_some(bytes));
    net.run_until(12 * 12 - 1);
    net.decisions = (0..12).map(|slot| (slot, None)).collect();
    net.restart(0, 0);
    net.run_until(12 * 14 - 1);
    net.tamper = Box::new(|_, _, bytes| Some(bytes));
    until_ready(&mut net, 0, 167..230);
    assert_eq!(lacking(&net, 0, 2..12), []);
}

#[test]
fn undecided_slots_without_a_blob_leave_a_running_node_ready() {
    for (slot_s, deadline_s) in crate::timings::TIMINGS {
        let mut net = network(2, timing(slot_s, deadline_s), [set(0, 0..4)]);
        net.decides = false;
        net.run_until(3 * slot_s);
        net.hosts[1].is_down = true;
        for second in 3 * slot_s..12 * slot_s {
            net.run_until(second);
            assert!(is_done(net.hosts[0].backlog), "at {second} s, with slots of {slot_s} s");
        }
    }
}

#[test]
fn one_damaged_file_has_all_others_read_back() {
    let mut net = network(120, Timing::DEFAULT, [set(0, 0..3)]);
    net.run_until(12 * 23);
    for slot in 0..20 {
        net.hosts[0].folder.damage(&format!("{slot:010}.columns"), |bytes| bytes.fill(0));
    }
    let has_repaired_one = |&second: &u64| {
        net.run_until(second);
        lacking(&net, 0, 0..20).len() < 20
    };
    let second = (12 * 23..12 * 60).find(has_repaired_one).unwrap();
    until_ready(&mut net, 0, second..second + 60);
    assert_eq!(lacking(&net, 0, 0..20), []);
}

/// Custody grows to three hours in slot 2. In slot 130 node 0 gets back its folder from before that, and runs
/// until it is ready. It is told that the chain has `rejected` these slots.
fn ready_on_an_old_folder(rejected: Range<usize>) -> TestNet {
    let mut net = network(140, timing(60, 4), [set(0, 0..3)]);
    net.run_until(130);
    let copy = net.hosts[0].folder.snapshot(0);
    net.chain.network.timing = Timing::new(60_000, 4000, None, 10_800).unwrap();
    (0..3).for_each(|who| net.restart(who, 0));
    net.run_until(60 * 130 + 10);
    copy.create("period-3660-0").unwrap();
    copy.sync().unwrap();
    net.hosts[0].folder = copy;
    net.decisions[rejected].iter_mut().for_each(|(_, accepted)| *accepted = None);
    net.restart(0, 0);
    until_ready(&mut net, 0, 7811..8000);
    net
}

#[test]
fn a_folder_from_before_the_period_grew_waits_for_rejected_slots() {
    let net = ready_on_an_old_folder(10..60);
    assert_eq!(lacking(&net, 1, 10..60), []);
    assert_eq!(lacking(&net, 0, 10..60), [], "it is ready without rejected slots");
}

#[test]
fn a_folder_from_before_the_period_grew_waits_for_what_its_peers_keep() {
    let net = ready_on_an_old_folder(0..0);
    let accepted = net.decisions[..130].iter().filter(|(_, header)| header.is_some());
    assert!(accepted.clone().count() > 120);
    for &(slot, _) in accepted {
        assert!(net.holds(0, slot), "it lacks slot {slot}");
    }
}

#[test]
fn old_folders_that_agree_on_an_expiry_ask_again_when_a_keeper_is_back() {
    let mut net = network(200, timing(60, 4), [set(0, 0..4)]);
    net.run_until(130);
    let copies = [1, 2].map(|who| (who, net.hosts[who].folder.snapshot(0)));
    net.chain.network.timing = Timing::new(60_000, 4000, None, 10_800).unwrap();
    (0..4).for_each(|who| net.restart(who, 0));
    net.run_until(60 * 165 + 10);
    net.tamper = Box::new(|from, to, bytes| (from != 0 && to != 0).then_some(bytes));
    for (who, copy) in copies {
        copy.create("period-3660-0").unwrap();
        copy.sync().unwrap();
        net.hosts[who].folder = copy;
        net.restart(who, 0);
    }
    net.wipe(3);
    net.run_until(60 * 175 - 1);
    net.tamper = Box::new(|_, _, bytes| Some(bytes));
    until_ready(&mut net, 3, 10_500..11_000);
    assert_eq!(lacking(&net, 3, 10..165), lacking(&net, 0, 10..165));
}

#[test]
fn validators_outside_the_view_count_as_silent() {
    let mut net = network(60, Timing::DEFAULT, [set(0, 0..6)]);
    net.run_until(59);
    net.list_only(4..6);
    (0..4).for_each(|who| net.hosts[who].is_down = true);
    // The builder's blobs then reach the two, so that they do not take themselves for cut off.
    net.chain.sets.push(set(7, 4..6).into());
    (4..6).for_each(|who| net.wipe(who));
    net.run_until(400);
    assert!(net.holds(4, 20));
    assert_eq!(net.hosts[4].backlog.lost, 0);
    assert!(net.hosts[4].backlog.pending >= 5);
}

#[test]
fn one_silent_keeper_of_a_small_network_keeps_a_slot_from_counting_as_lost() {
    let mut net = network(60, Timing::DEFAULT, [set(0, 0..6)]);
    net.run_until(59);
    net.hosts[0].is_down = true;
    (1..6).for_each(|who| net.wipe(who));
    net.run_until(400);
    assert!(net.hosts[1..6].iter().all(|host| host.backlog.lost == 0 && host.backlog.pending >= 5));
    net.wipe(0);
    net.run_until(707);
    assert!(net.hosts[..6].iter().all(|host| host.backlog.lost == 5), "a real loss is counted");
}

#[test]
fn a_restart_after_a_counted_loss_gets_ready_beside_a_stopped_peer() {
    let mut net = network(90, Timing::DEFAULT, [set(0, 0..8)]);
    net.run_until(59);
    (0..8).for_each(|who| net.wipe(who));
    net.run_until(407);
    assert_eq!((net.hosts[0].backlog.pending, net.hosts[0].backlog.lost), (0, 5));
    net.hosts[1].is_down = true;
    net.restart(0, 0);
    net.run_until(755);
    assert_eq!(net.hosts[0].backlog.pending, 0, "it waits for slots that it knew to be lost");
}

/// Two of three validators leave and keep running, and the third then gets a new disk.
fn fills_from_leavers(without_client: Range<usize>) {
    let mut net = network(60, Timing::DEFAULT, [set(0, 0..3), set(5, 2..5)]);
    net.run_until(71);
    net.without_client = without_client;
    net.run_until(131);
    net.wipe(2);
    net.run_until(400);
    assert_eq!(net.hosts[2].backlog.lost, 0);
    assert!(net.read(0, net.decisions[0].1, 0..usize::MAX).is_ok());
    assert!(net.holds(2, 0), "a readable slot is not repaired");
}

#[test]
fn a_new_disk_fills_from_leavers() {
    fills_from_leavers(0..0);
}

#[test]
fn a_new_disk_fills_from_leavers_whose_clients_have_stopped() {
    fills_from_leavers(0..2);
}

/// The new process has the leavers' addresses only from third parties, and they answer no hello.
#[test]
fn a_new_disk_fills_from_leavers_that_cannot_prove_their_addresses() {
    for size in [3, 62] {
        let (leavers, stayer) = (0..size - 1, size - 1);
        let mut net = network(60, Timing::DEFAULT, [set(0, 0..size), set(5, stayer..size + 2)]);
        net.run_until(71);
        net.without_client = leavers.clone();
        net.run_until(131);
        net.list_only(stayer..size + 2);
        net.wipe(stayer);
        leavers.for_each(|who| net.give(stayer, Input::Peer(contact(who))));
        until_ready(&mut net, stayer, 132..250);
        assert_eq!(lacking(&net, stayer, 0..5), [], "among {size}");
    }
}
