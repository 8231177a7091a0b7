//! What a node says of its own custody, and how it keeps that whole for an hour.

use std::time::Duration;

use larkspur_grid::Axis;
use larkspur_protocol::{Backlog, Input};
use larkspur_store::CustodyStore;
use larkspur_wire::{Datagram, HeaderId};

use crate::net::{NODES, TestNet};

const RESTORED: Backlog = Backlog { pending: 0, lost: 0, unsure: 0, searching: 0 };

#[test]
fn the_backlog_of_an_empty_disk_is_gone_only_once_every_line_is_synced() {
    let mut net = TestNet::new(30);
    net.run_until(20 * 12 + 1);
    net.wipe(0);
    net.run_until(20 * 12 + 2);
    assert_eq!(net.hosts[0].backlog, Backlog { pending: 21, lost: 0, unsure: 0, searching: 0 });
    for second in 20 * 12 + 3..23 * 12 {
        net.run_until(second);
        let lacking = (0..=20).filter(|&slot| !net.holds(0, slot)).count();
        assert!(net.hosts[0].backlog.pending >= lacking, "at {second} s");
    }
    assert_eq!(net.hosts[0].backlog, RESTORED);
}

#[test]
fn a_node_that_is_cut_off_gives_up_on_nothing() {
    let mut net = TestNet::new(60);
    net.run_until(30);
    net.wipe(0);
    net.tamper = Box::new(|from, to, bytes| (from != 0 && to != 0).then_some(bytes));
    net.run_until(300);
    assert_eq!(net.hosts[0].backlog, Backlog { pending: 3, lost: 0, unsure: 21, searching: 0 });
    net.tamper = Box::new(|_, _, bytes| Some(bytes));
    net.run_until(330);
    assert_eq!(net.hosts[0].backlog, RESTORED);
}

/// A flood drops every answer about slot 0. Live slots pass.
#[test]
fn a_node_whose_repair_is_starved_calls_no_slot_lost() {
    let mut net = TestNet::new(30);
    net.run_until(30);
    let accepted = net.hosts[1].votes[0].available;
    net.wipe(0);
    net.give(0, Input::Decided { slot: 0, accepted });
    net.tamper = Box::new(|_, to, bytes| match Datagram::decode(bytes.clone()) {
        Ok(Datagram::FromPeer(it)) if to == 0 && it.message.slot() == Some(0) => None,
        Ok(Datagram::Open(message)) if to == 0 && message.slot() == Some(0) => None,
        _ => Some(bytes),
    });
    net.run_until(200);
    assert_eq!(net.hosts[0].backlog, Backlog { pending: 1, lost: 0, unsure: 0, searching: 0 });
    net.tamper = Box::new(|_, _, bytes| Some(bytes));
    net.run_until(230);
    assert_eq!(net.hosts[0].backlog, RESTORED);
}

#[test]
fn blobs_that_everybody_has_lost_are_found_to_be_beyond_repair() {
    let mut net = TestNet::new(12);
    net.run_until(30);
    let accepted = [0, 1, 2].map(|slot| {
        let context = net.context(slot);
        let held = CustodyStore::load(&net.hosts[0].folder, context, Axis::Column).unwrap();
        (slot, Some(held.header.id(&context)))
    });
    for who in 0..NODES {
        net.wipe(who);
        for (slot, accepted) in accepted {
            net.give(who, Input::Decided { slot, accepted });
        }
    }
    net.run_until(120);
    assert!(
        net.hosts
            .iter()
            .all(|host| host.backlog == Backlog { pending: 0, lost: 3, unsure: 0, searching: 0 })
    );
}

#[test]
fn slots_in_which_the_chain_accepted_no_blob_are_not_waited_for() {
    let mut net = TestNet::new(0);
    net.run_until(30);
    net.wipe(0);
    (0..3).for_each(|slot| net.give(0, Input::Decided { slot, accepted: None }));
    net.run_until(31);
    assert_eq!(net.hosts[0].backlog, Backlog { unsure: 3, ..RESTORED });
    net.run_until(71);
    assert_eq!(net.hosts[0].backlog, RESTORED, "all validators have denied them");
}

#[test]
fn lines_under_a_header_that_the_chain_did_not_accept_do_not_count() {
    let mut net = TestNet::new(2);
    net.run_until(13);
    let context = net.context(0);
    let held = CustodyStore::load(&net.hosts[0].folder, context, Axis::Column).unwrap();
    net.give(0, Input::Decided { slot: 0, accepted: Some(held.header.id(&context)) });
    net.give(1, Input::Decided { slot: 0, accepted: Some(HeaderId([1; 32])) });
    net.run_until(14);
    assert_eq!([0, 1].map(|who| net.hosts[who].backlog.pending), [0, 1]);
    assert!(net.holds(1, 0), "they stay until there are others to put in their place");
}

#[test]
fn damage_to_any_part_of_a_full_hour_is_repaired_within_ten_minutes() {
    let mut net = TestNet::new(0);
    net.lengths = vec![1; 350];
    net.run_until(3600);
    // Each node loses another slot, so every place in the scrubber's round is tried.
    let damaged = |who: usize| 52 + (who * 247 / (NODES - 1)) as u64;
    for who in 0..NODES {
        let name = format!("{:010}.{}", damaged(who), ["rows", "columns"][who % 2]);
        net.hosts[who].folder.damage(&name, |bytes| bytes[1000] ^= 1);
        assert!(!net.holds(who, damaged(who)));
    }
    net.run_until(4200);
    assert!((0..NODES).all(|who| net.holds(who, damaged(who))));
}

#[test]
fn a_clock_that_leaps_a_day_ahead_deletes_nothing_and_repair_goes_on_once_it_is_back() {
    let mut net = TestNet::new(12);
    net.run_until(30);
    net.hosts[0].clock_lead = Duration::from_secs(86_400);
    net.run_until(70);
    net.restart(0, 0);
    net.run_until(100);
    assert!((0..3).all(|slot| net.holds(0, slot)));
    net.hosts[0].clock_lead = Duration::ZERO;
    net.run_until(143);
    assert!((0..12).all(|slot| net.holds(0, slot)));
}
