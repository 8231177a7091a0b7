//! Silence and slowness are not absence.

use std::time::Duration;

use larkspur_protocol::Backlog;
use larkspur_store::FakeFolder;
use larkspur_wire::Timing;

use crate::net::TestNet;
use crate::{READY, message, network, set, timing};

/// So many of six validators get new disks, while each read takes the others `read_s`.
fn repairs_from_slow_disks(wiped: usize, read_s: u64) {
    let mut net = network(200, timing(5, 2), [set(0, 0..6)]);
    net.run_until(60);
    (wiped..6).for_each(|who| net.hosts[who].read_time = Duration::from_secs(read_s));
    (0..wiped).for_each(|who| net.wipe(who));
    for second in 61..600 {
        net.run_until(second);
        assert!(net.hosts.iter().all(|host| host.backlog.lost == 0), "lost at {second} s");
        if (0..wiped).all(|who| net.hosts[who].backlog == READY) {
            println!("ready at {second} s");
            break;
        }
    }
    assert!((0..wiped).all(|who| (0..12).all(|slot| net.holds(who, slot))));
}

#[test]
fn two_new_disks_fill_from_peers_whose_reads_take_two_seconds() {
    cov_mark::check!(slow_disk_says_busy);
    repairs_from_slow_disks(2, 2);
}

#[test]
fn five_new_disks_fill_from_one_slow_peer() {
    repairs_from_slow_disks(5, 2);
}

#[test]
fn a_new_disk_fills_from_peers_whose_reads_outlast_a_slot() {
    repairs_from_slow_disks(1, 8);
}

#[test]
fn a_majority_that_says_absent_does_not_make_a_slot_lost_while_the_rest_are_silent() {
    let mut net = network(40, Timing::DEFAULT, [set(0, 0..11)]);
    net.run_until(30);
    (0..7).for_each(|who| net.wipe(who));
    net.tamper = Box::new(|from, _, bytes| {
        let is_about_it = message(&bytes).is_some_and(|message| message.slot() == Some(0));
        (from < 7 || !is_about_it).then_some(bytes)
    });
    net.run_until(400);
    assert_eq!(net.hosts[0].backlog, Backlog { pending: 1, lost: 0, unsure: 0, searching: 0 });
}

/// Node 0's backlog three minutes after it restarts with a whole disk, while `down` of the other three
/// validators are off. Slot 2 never had a blob, and the chain has yet to decide it.
fn backlog_after_an_empty_slot(down: usize) -> Backlog {
    let mut net = network(2, Timing::DEFAULT, [set(0, 0..4)]);
    net.run_until(23);
    net.decides = false;
    net.run_until(35);
    net.lengths.resize(30, 1000);
    net.run_until(59);
    (1..=down).for_each(|who| net.hosts[who].is_down = true);
    net.run_until(83);
    net.restart(0, 0);
    net.run_until(83 + 180);
    assert!((0..21).all(|slot| net.holds(0, slot) == (slot != 2)));
    net.hosts[0].backlog
}

#[test]
fn a_restart_is_ready_despite_an_undecided_empty_slot() {
    assert_eq!(backlog_after_an_empty_slot(0), READY);
}

#[test]
fn a_restart_is_ready_despite_an_empty_slot_and_a_stopped_peer() {
    let backlog = backlog_after_an_empty_slot(1);
    assert!(backlog.lost == 0 && backlog.pending <= 1, "{backlog:?}");
    assert_eq!(backlog, READY, "an empty slot keeps the node unready");
}

/// Node 0 restarts with a hundred slots, each of whose files takes it 300 ms to read.
fn restarted_with_long_reads(change: impl FnOnce(&FakeFolder)) -> TestNet {
    let mut net = network(110, Timing::DEFAULT, [set(0, 0..3)]);
    net.run_until(1199);
    change(&net.hosts[0].folder);
    net.hosts[0].read_time = Duration::from_millis(300);
    net.restart(0, 0);
    net.run_until(1199 + 24);
    net
}

#[test]
fn a_restart_takes_two_slots_although_reading_back_takes_longer() {
    assert_eq!(restarted_with_long_reads(|_| {}).hosts[0].backlog, READY);
}

#[test]
fn such_a_restart_is_not_ready_without_a_file_that_is_cut_short() {
    let net = restarted_with_long_reads(|folder| {
        // It loses its parity, of three blocks and two tables, and one column.
        let cut = 3 * 4096 + 2 * 12 * 8 + 4098;
        folder.damage("0000000003.columns", |bytes| bytes.truncate(bytes.len() - cut));
    });
    assert!(net.hosts[0].backlog.pending == 1 || net.holds(0, 3));
}

#[test]
fn such_a_restart_still_reads_every_file_back_at_once() {
    let mut net = restarted_with_long_reads(|folder| {
        folder.damage("0000000003.columns", |bytes| bytes[9000] ^= 1);
    });
    net.run_until(1199 + 140);
    assert!(net.holds(0, 3));
}
