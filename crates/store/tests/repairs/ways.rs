//! If a reader can rebuild the blob, from anybody, a custodian gets its lines.

use larkspur_grid::Axis;
use larkspur_protocol::Input;
use larkspur_wire::{Timing, ValidatorSet};

use crate::net::{NODES, TestNet, blob, identity};
use crate::timings::has_confirmed;
use crate::{READY, network, set};

fn is_readable(net: &mut TestNet) -> bool {
    let read = net.read(0, net.decisions[0].1, 0..usize::MAX);
    read.is_ok_and(|read| read.bytes == blob(0, net.lengths[0]))
}

fn lose(net: &mut TestNet, who: usize, kinds: &[&str]) {
    for kind in kinds {
        net.hosts[who].folder.damage(&format!("0000000000.{kind}"), Vec::clear);
    }
    net.restart(who, 0);
}

/// Everybody loses its row, and all custodians of the first band of node 0 their columns too.
fn repairs_a_band_that_nobody_has(validators: ValidatorSet) {
    let mut net = network(10, Timing::DEFAULT, [validators]);
    net.run_until(18);
    let column = net.duty(0, 0, Axis::Column)[0];
    for who in 0..NODES {
        let is_mate = net.duty(who, 0, Axis::Column).contains(&column);
        lose(&mut net, who, if is_mate { &["rows", "columns"] } else { &["rows"] });
    }
    // Rows that have been restored are of no help either.
    net.tamper = Box::new(|_, _, bytes| match crate::message(&bytes) {
        Some(larkspur_wire::Message::Cells(cells))
            if cells.line.axis() == Axis::Row && !cells.is_bare() =>
        {
            None
        }
        _ => Some(bytes),
    });
    assert!(is_readable(&mut net));
    net.run_until(70);
    assert!((0..NODES).all(|who| net.holds(who, 0)));
    assert_eq!(net.hosts[0].backlog, READY);
}

#[test]
fn a_band_that_nobody_has_is_rebuilt_from_other_columns() {
    cov_mark::check!(repair_seeks_the_whole_blob);
    repairs_a_band_that_nobody_has(set(0, 0..NODES));
}

#[test]
fn a_rich_validator_works_out_the_columns_that_nobody_has() {
    let member = |who| (identity(who), if who == 0 { 19 * 63 } else { 1 });
    repairs_a_band_that_nobody_has(ValidatorSet::staked(0, (0..NODES).map(member)).unwrap());
}

#[test]
fn a_holder_that_is_cut_off_restores_its_lines_from_its_blob() {
    let mut net = network(1, Timing::DEFAULT, [set(0, 0..NODES)]);
    net.run_until(6);
    net.give(0, Input::Confirm { slot: 0 });
    net.run_until(18);
    (1..NODES).for_each(|who| net.hosts[who].is_down = true);
    lose(&mut net, 0, &["rows", "columns"]);
    net.run_until(42);
    assert!(net.holds(0, 0));
}

/// Nodes 3 to 5 have replaced 0 to 2, which are down. Node 3 has confirmed slot 0.
fn held_by_a_newcomer() -> TestNet {
    let mut net = network(10, Timing::DEFAULT, [set(0, 0..3), set(1, 3..6)]);
    net.run_until(18);
    net.give(3, Input::Confirm { slot: 0 });
    net.run_until(22);
    assert!(has_confirmed(&net, 3));
    (0..3).for_each(|who| net.hosts[who].is_down = true);
    net
}

#[test]
fn a_reader_finds_a_holder_of_a_later_set() {
    assert!(is_readable(&mut held_by_a_newcomer()));
}

#[test]
fn a_confirmation_finds_a_holder_of_a_later_set() {
    let mut net = held_by_a_newcomer();
    net.give(4, Input::Confirm { slot: 0 });
    net.run_until(48);
    assert!(has_confirmed(&net, 4));
}

#[test]
fn a_repair_finds_a_holder_of_a_later_set() {
    let mut net = held_by_a_newcomer();
    (0..3).for_each(|who| net.wipe(who));
    net.run_until(48);
    assert!((0..3).all(|who| net.holds(who, 0)));
}

#[test]
fn a_poor_validator_whose_own_band_is_the_only_copy_is_found() {
    let member = |who| (identity(who), if who < 4 { 100_000 } else { 1 });
    let mut net =
        network(10, Timing::DEFAULT, [ValidatorSet::staked(0, (0..8).map(member)).unwrap()]);
    net.run_until(18);
    (0..7).for_each(|who| net.wipe(who));
    net.run_until(48);
    assert!((0..8).all(|who| net.holds(who, 0)));
}

#[test]
fn a_band_that_is_the_whole_blob_takes_only_half_of_its_columns() {
    let mut net = network(10, Timing::DEFAULT, [set(0, 0..3)]);
    net.run_until(18);
    net.tamper = Box::new(|_, _, bytes| match crate::message(&bytes) {
        Some(larkspur_wire::Message::Cells(cells))
            if cells.slot == 0 && cells.line.index() >= 8 =>
        {
            None
        }
        _ => Some(bytes),
    });
    net.wipe(0);
    net.run_until(20);
    assert!(net.holds(0, 0));
}
