//! Slots that never had a blob keep no node unready for long, although some peers are silent. A rejected one
//! counts as unsure, until every validator has denied it or its custody has ended.

use std::ops::{Range, RangeInclusive};

use larkspur_protocol::{Backlog, Input};
use larkspur_store::Folder;
use larkspur_wire::{Cells, Message, SLOT, SlotInfo, Time, Timing, ValidatorSet};

use crate::net::{TestNet, identity};
use crate::{READY, is_done, message, network, set, timing};

/// Asserts that the `nodes` are ready in each of those `seconds`, and unsure of no slot.
fn assert_stay_ready(net: &mut TestNet, nodes: Range<usize>, seconds: Range<u64>) {
    assert_stay_ready_but_unsure(net, nodes, seconds, 0..=0);
}

/// The same for nodes that are unsure of so many `slots`.
fn assert_stay_ready_but_unsure(
    net: &mut TestNet,
    nodes: Range<usize>,
    seconds: Range<u64>,
    slots: RangeInclusive<usize>,
) {
    for second in seconds {
        net.run_until(second);
        for who in nodes.clone() {
            let Backlog { pending, lost, unsure, .. } = net.hosts[who].backlog;
            assert_eq!((pending, lost), (0, 0), "node {who} is unready at {second} s");
            assert!(slots.contains(&unsure), "node {who} is unsure of {unsure} at {second} s");
        }
    }
}

/// Asserts that the `nodes` are ready in each of those `seconds`, and search for no slot.
fn assert_stay_done(net: &mut TestNet, nodes: Range<usize>, seconds: Range<u64>) {
    for second in seconds {
        net.run_until(second);
        for who in nodes.clone() {
            let backlog = net.hosts[who].backlog;
            assert!(is_done(backlog), "node {who} has {backlog:?} at {second} s");
        }
    }
}

/// All but one of `size` validators first start after the chain's second slot. Only the missing one could deny those
/// two.
fn launch_with_one_down(size: usize) -> TestNet {
    let mut net = network(0, Timing::DEFAULT, [set(0, 0..size)]);
    (0..size).for_each(|who| net.hosts[who].is_down = true);
    net.run_until(22);
    net.lengths = vec![1000; 20];
    (1..size).for_each(|who| net.wipe(who));
    assert_stay_ready_but_unsure(&mut net, 1..size, 72..96, 2..=2);
    net
}

#[test]
fn a_new_network_gets_ready_with_a_twentieth_down() {
    launch_with_one_down(20);
    launch_with_one_down(64);
}

#[test]
fn a_new_network_of_four_gets_ready_with_one_down() {
    let mut net = launch_with_one_down(4);
    // The custody of the two slots has ended by then.
    assert_stay_done(&mut net, 1..4, 3636..3660);
}

#[test]
fn new_disks_wait_for_an_accepted_blob_and_are_unsure_of_rejected_ones() {
    let mut net = network(60, Timing::DEFAULT, [set(0, 0..20)]);
    net.run_until(35);
    net.decisions[..2].iter_mut().for_each(|(_, accepted)| *accepted = None);
    net.hosts[0].is_down = true;
    (1..20).for_each(|who| net.wipe(who));
    net.run_until(155);
    assert!(
        net.hosts[1..20].iter().all(|host| host.backlog.pending >= 1 && host.backlog.unsure >= 2)
    );
}

/// The chain has rejected three blobs, and no slot since has had one. Node 0 stops, and the other `validators` get
/// new disks. This runs until 200 s.
fn new_disks_without_the_keeper(validators: ValidatorSet) -> TestNet {
    let size = validators.len();
    let mut net = network(3, Timing::DEFAULT, [validators]);
    net.run_until(35);
    net.decisions.iter_mut().for_each(|(_, accepted)| *accepted = None);
    net.hosts[0].is_down = true;
    (1..size).for_each(|who| net.wipe(who));
    net.run_until(200);
    assert!((0..3).all(|slot| net.holds(0, slot)));
    net
}

fn assert_hold(net: &TestNet, nodes: Range<usize>, slots: Range<u64>) {
    for who in nodes.filter(|&who| net.hosts[who].backlog == READY) {
        for slot in slots.clone() {
            assert!(net.holds(who, slot), "node {who} is ready without slot {slot}");
        }
    }
}

#[test]
fn new_disks_are_unsure_while_one_keeper_in_twenty_is_away() {
    let net = new_disks_without_the_keeper(set(0, 0..20));
    assert_hold(&net, 1..20, 0..3);
    // Every slot that is over is unsure, also those that the nodes have seen pass without a blob.
    let expected = Backlog { unsure: 16, searching: 3, ..READY };
    net.hosts[1..20].iter().for_each(|host| assert_eq!(host.backlog, expected));
}

/// Drops what node 0 is sent of slot 0, but for pages and the cells that are `let_through`.
fn starve(net: &mut TestNet, let_through: fn(&Cells) -> bool) {
    net.tamper = Box::new(move |_, to, bytes| match message(&bytes) {
        Some(Message::Cells(cells)) if to == 0 && cells.slot == 0 && !let_through(&cells) => None,
        _ => Some(bytes),
    });
}

#[test]
fn a_rejected_slot_counts_while_a_peer_offers_its_lines() {
    let mut net = network(1, Timing::DEFAULT, [set(0, 0..4)]);
    net.run_until(17);
    net.decisions[0].1 = None;
    starve(&mut net, |cells| cells.first == 0);
    net.wipe(0);
    net.run_until(20);
    assert_eq!(net.hosts[0].backlog, Backlog { pending: 1, ..READY });
    net.run_until(400);
    assert_eq!(
        net.hosts[0].backlog,
        Backlog { unsure: 1, searching: 1, ..READY },
        "a vain offer lapses"
    );
    starve(&mut net, |_| true);
    net.run_until(460);
    assert!(net.holds(0, 0) && net.hosts[0].backlog == READY);
}

#[test]
fn a_rejected_slot_counts_at_a_node_that_called_it_available() {
    let mut net = network(1, Timing::DEFAULT, [set(0, 0..64)]);
    net.decides = false;
    net.run_until(3);
    assert!(net.hosts[0].votes[0].available.is_some());
    starve(&mut net, |_| false);
    net.give(0, Input::Decided { slot: 0, accepted: None });
    net.run_until(20);
    assert_eq!(net.hosts[0].backlog, Backlog { pending: 1, ..READY });
    starve(&mut net, |_| true);
    net.run_until(60);
    assert!(net.holds(0, 0) && net.hosts[0].backlog == READY);
}

/// Three of four validators go back to folders from before a rejected blob, while the fourth is down.
#[test]
fn restored_folders_are_unsure_while_the_last_keeper_is_away() {
    let mut net = network(1, Timing::DEFAULT, [set(0, 0..4)]);
    let copies: Vec<_> = net.hosts[..3].iter().map(|host| host.folder.snapshot(0)).collect();
    net.run_until(11);
    (net.decisions[0].1, net.hosts[3].is_down) = (None, true);
    for (who, copy) in copies.into_iter().enumerate() {
        copy.create("since-0").unwrap();
        copy.sync().unwrap();
        net.hosts[who].folder = copy;
        net.restart(who, 0);
    }
    net.run_until(120);
    assert_hold(&net, 0..3, 0..1);
}

/// The last validator stops before an empty slot. The others stay up, and node 0 then restarts.
#[test]
fn only_the_last_answer_settles_an_empty_slot() {
    for size in [4, 20, 64] {
        let mut net = network(1, Timing::DEFAULT, [set(0, 0..size)]);
        net.run_until(11);
        net.hosts[size - 1].is_down = true;
        net.run_until(23);
        net.lengths = vec![1000; 20];
        assert_stay_ready_but_unsure(&mut net, 0..size - 1, 48..60, 1..=1);
        net.restart(0, 0);
        assert_stay_ready_but_unsure(&mut net, 0..size - 1, 96..108, 1..=1);
        assert!(net.hosts[..size - 1].iter().all(|host| host.backlog.searching == 0));
        net.restart(size - 1, 0);
        assert_stay_ready(&mut net, 0..size, 168..180);
    }
}

#[test]
fn new_disks_fetch_rejected_blobs_once_their_keeper_is_back() {
    let mut net = new_disks_without_the_keeper(set(0, 0..20));
    net.restart(0, 0);
    net.run_until(224);
    assert_hold(&net, 1..20, 0..3);
    assert_stay_ready(&mut net, 1..20, 260..262);
    assert_hold(&net, 1..20, 0..3);
}

/// The chain has rejected three blobs. At 35 s four validators with nearly all the stake go back to folders from
/// before those, so that they seem never to have got them. Eight poor ones have them, and are cut off.
#[test]
fn rich_validators_fetch_what_only_poor_ones_have_once_those_are_back() {
    let stakes = (0..12).map(|who| (identity(who), if who < 4 { 4000 } else { 4 }));
    let mut net = network(3, Timing::DEFAULT, [ValidatorSet::staked(0, stakes).unwrap()]);
    let copies: Vec<_> = net.hosts[..4].iter().map(|host| host.folder.snapshot(0)).collect();
    net.run_until(35);
    net.decisions.iter_mut().for_each(|(_, accepted)| *accepted = None);
    for (who, copy) in copies.into_iter().enumerate() {
        copy.create("since-0").unwrap();
        copy.sync().unwrap();
        net.hosts[who].folder = copy;
        net.restart(who, 0);
    }
    assert!((0..3).all(|slot| !net.holds(0, slot) && net.holds(4, slot)));
    net.tamper = Box::new(|from, to, bytes| ((from < 4) == (to < 4)).then_some(bytes));
    net.run_until(600);
    net.tamper = Box::new(|_, _, bytes| Some(bytes));
    assert_stay_done(&mut net, 0..4, 636..637);
    assert!((0..4).all(|who| (0..3).all(|slot| net.holds(who, slot))));
    // The poor ones have also been asked about each of the 47 empty slots by then.
    assert_stay_ready(&mut net, 0..4, 672..673);
}

#[test]
fn a_validator_that_starts_late_makes_nobody_unready() {
    let mut net = launch_with_one_down(20);
    net.wipe(0);
    assert_stay_ready_but_unsure(&mut net, 1..20, 96..120, 0..=2);
    assert_stay_ready(&mut net, 1..20, 120..132);
    assert_stay_ready(&mut net, 0..20, 144..156);
}

#[test]
fn stopped_validators_with_little_stake_keep_nobody_unready() {
    let stakes = (0..12).map(|who| (identity(who), if who < 4 { 4000 } else { 4 }));
    let mut net = network(2, timing(4, 2), [ValidatorSet::staked(0, stakes).unwrap()]);
    net.run_until(11);
    (4..12).for_each(|who| net.hosts[who].is_down = true);
    assert_stay_done(&mut net, 0..4, 60..120);
    net.restart(0, 0);
    assert_stay_done(&mut net, 0..4, 128..160);
}

#[test]
fn the_richest_validator_waits_for_what_it_missed_while_cut_off() {
    let stakes = (0..4).map(|who| (identity(who), if who == 0 { 4000 } else { 4 }));
    let mut net = network(60, Timing::DEFAULT, [ValidatorSet::staked(0, stakes).unwrap()]);
    net.decides = false;
    net.run_until(23);
    net.tamper = Box::new(|from, to, bytes| (from != 0 && to != 0).then_some(bytes));
    net.run_until(95);
    assert!(net.hosts[0].backlog.pending >= 4);
}

#[test]
fn nodes_stay_ready_beside_peers_with_a_later_deadline() {
    for (old_s, new_s, decides) in [(9, 2, true), (9, 2, false), (11, 1, true), (8, 4, true)] {
        let mut net = network(0, timing(12, old_s), [set(0, 0..4)]);
        net.run_until(23);
        (net.chain.network.timing, net.without_client) = (timing(12, new_s), 2..4);
        net.decides = decides;
        (0..2).for_each(|who| net.restart(who, 0));
        for slot in 2..25 {
            let info = SlotInfo { timing: timing(12, old_s), ..(*net.chain.slot(slot)).clone() };
            (2..4).for_each(|who| net.give(who, Input::Slot(info.clone().into())));
            if slot >= 8 {
                assert_stay_ready(&mut net, 0..2, 12 * slot..12 * slot + 11);
            }
            net.run_until(12 * slot + 11);
        }
    }
}

#[test]
fn a_node_stays_ready_just_after_a_restart_with_a_shorter_deadline() {
    let mut net = network(0, timing(12, 9), [set(0, 0..4)]);
    net.run_until(24);
    net.chain.network.timing = timing(12, 2);
    net.restart(0, 0);
    assert_stay_ready_but_unsure(&mut net, 0..1, 27..36, 0..=1);
    assert_stay_ready(&mut net, 0..1, 36..48);
}

#[test]
fn a_restart_does_not_wait_again_for_undecided_slots_without_a_blob() {
    for down in [0, 1] {
        let mut net = network(0, Timing::DEFAULT, [set(0, 0..4)]);
        net.decides = false;
        net.run_until(12 * 64 - 1);
        (0..down).for_each(|who| net.hosts[who].is_down = true);
        net.lengths = vec![1000; 80];
        net.run_until(12 * 67 - 1);
        net.restart(3, 0);
        assert_stay_ready(&mut net, 3..4, 12 * 69 - 1..12 * 72);
    }
}

/// All but the `honest` of `size` validators fall silent, and the builder then withholds one blob.
fn withhold_among_silent(honest: usize, size: usize) -> TestNet {
    let mut net = network(2, Timing::DEFAULT, [set(0, 0..size)]);
    net.run_until(23);
    (honest..size).for_each(|who| net.hosts[who].is_down = true);
    net.run_until(35);
    net.lengths = vec![1000; 20];
    net
}

/// Here one band is a blob, so any of the silent ones could have it.
#[test]
fn a_withheld_blob_leaves_nodes_ready_among_silent_colluders() {
    let mut net = withhold_among_silent(4, 10);
    assert_stay_ready_but_unsure(&mut net, 0..4, 96..120, 1..=1);
    (4..10).for_each(|who| net.restart(who, 0));
    assert_stay_ready_but_unsure(&mut net, 0..4, 120..144, 0..=1);
    assert_stay_ready(&mut net, 0..4, 144..156);
}

#[test]
fn a_withheld_blob_leaves_nobody_searching_in_a_large_network() {
    assert_stay_done(&mut withhold_among_silent(26, 64), 0..26, 96..120);
}

/// Four new nodes join a chain that has rejected so many `slots`, and are to be ready two slots later. They may
/// then still be unsure of so many as `unsure_max`.
fn launch_after_rejected(slots: u64, unsure_max: usize) -> TestNet {
    let mut net = network(0, Timing::DEFAULT, [set(0, 0..4)]);
    net.chain.genesis = net.chain.genesis - SLOT * slots as u32;
    net.decisions = (0..slots).map(|slot| (slot, None)).collect();
    (net.without_client, net.decides) = (0..4, false);
    for who in 0..4 {
        net.give(who, Input::Joined((0..slots).map(|slot| net.chain.slot(slot)).collect()));
        (0..slots).for_each(|slot| net.give(who, Input::Decided { slot, accepted: None }));
    }
    net.run_until(12 * slots - 1);
    net.without_client = 0..0;
    assert_stay_ready_but_unsure(
        &mut net,
        0..4,
        12 * (slots + 2)..12 * (slots + 4),
        0..=unsure_max,
    );
    net
}

#[test]
fn a_new_network_gets_ready_after_a_few_rejected_slots() {
    launch_after_rejected(3, 0);
}

#[test]
fn a_new_network_gets_ready_after_an_hour_of_rejected_slots() {
    let mut net = launch_after_rejected(290, 290);
    // Five minutes later most of those slots are still in custody.
    assert_stay_ready(&mut net, 0..4, 12 * 315..12 * 321);
}

const RESTART_S: u64 = 12 * 563 + 7;

/// The chain has rejected 250 slots, and has then stood still for an hour. Four new nodes learn of those slots,
/// and follow four with blobs. At [`RESTART_S`] so many go `down`, and node 0 restarts with two hours of custody.
fn restart_after_a_standstill(down: usize) -> TestNet {
    let (rejected, resumed) = (0..250, 560);
    let mut net = network(0, Timing::DEFAULT, [set(0, 0..4)]);
    net.chain.genesis = net.chain.genesis - SLOT * (resumed as u32 - 1);
    (net.without_client, net.decides) = (0..4, false);
    net.decisions = rejected.clone().map(|slot| (slot, None)).collect();
    for who in 0..4 {
        net.give(who, Input::Joined(rejected.clone().map(|slot| net.chain.slot(slot)).collect()));
        rejected.clone().for_each(|slot| net.give(who, Input::Decided { slot, accepted: None }));
    }
    // Only node 0 hears denials before those slots leave the hour, as if it had been the quickest.
    net.tamper = Box::new(|_, to, bytes| {
        (to == 0 || !matches!(message(&bytes), Some(Message::Decline { .. }))).then_some(bytes)
    });
    net.run_until(12 * resumed - 9);
    net.without_client = 0..0;
    net.run_until(12 * resumed - 1);
    net.tamper = Box::new(|_, _, bytes| Some(bytes));
    (net.lengths, net.decides) = (vec![1000; 600], true);
    net.run_until(RESTART_S);

    (4 - down..4).for_each(|who| net.hosts[who].is_down = true);
    net.chain.network.timing = Timing::new(12_000, 4000, None, 7200).unwrap();
    // A restart would join with every number since the genesis, also those that the chain has skipped.
    let genesis = std::mem::replace(&mut net.chain.genesis, Time(u64::MAX / 2));
    net.restart(0, 0);
    net.chain.genesis = genesis;
    let slots = rejected.chain(resumed..=resumed + 4);
    // That left the join empty, so this notes the period as a join with all slots would.
    let folder = &net.hosts[0].folder;
    let oldest =
        folder.list().unwrap().iter().filter_map(|name| name.get(..10)?.parse().ok()).min();
    folder.create(&format!("period-7200-{}", net.chain.start_of(oldest.unwrap()).0)).unwrap();
    net.give(0, Input::Joined(slots.map(|slot| net.chain.slot(slot)).collect()));
    net
}

#[test]
fn a_longer_period_does_not_wait_for_each_old_slot_without_a_blob() {
    let mut net = restart_after_a_standstill(0);
    assert_stay_ready(&mut net, 0..1, RESTART_S + 36..RESTART_S + 60);
}

#[test]
fn a_longer_period_does_not_wait_for_a_stopped_peer_on_slots_that_all_had_denied() {
    let mut net = restart_after_a_standstill(1);
    assert_stay_ready(&mut net, 0..1, RESTART_S + 120..RESTART_S + 144);
}
