//! A whole node, whose disk lets it down in every way.

use larkspur_grid::Axis;
use larkspur_protocol::{DiskError, ReadError};
use larkspur_store::{CustodyStore, FakeFolder, Fault, Folder};
use larkspur_wire::Verdict;
use rayon::prelude::*;

use crate::blob;
use crate::net::{NODES, Tamper, TestNet};

fn verdict(net: &mut TestNet, who: usize, slot: u64) -> Option<Verdict> {
    net.hosts[who].store.verdicts.get(slot).unwrap().map(|synced| synced.verdict().clone())
}

#[test]
fn everybody_has_rows_and_columns_on_disk_before_the_next_slot_whatever_the_blobs_length() {
    let mut net = TestNet::new(0);
    net.lengths = vec![32 << 10, 9000, 1];
    for slot in 0..3 {
        net.run_until(12 * (slot + 1));
        assert!((0..NODES).all(|who| net.holds(who, slot)), "slot {slot}");
    }
}

/// Node 0 dies at one step of its slot, and is deaf when it comes back, so that deciding again
/// would mean "unavailable". Says whether the slot had that many steps, and whether it voted.
fn crash_at(steps: usize, seed: u64) -> (bool, bool) {
    let mut net = TestNet::new(1);
    net.hosts[0].folder.fail_after(steps);
    net.hosts[0].crashes = Some(seed);
    net.run_until(0);
    let mut shown = Vec::new();
    for second in 1..=11 {
        if net.hosts[0].crashes.is_none() {
            net.tamper = Box::new(|_, to, bytes| (to != 0).then_some(bytes));
            shown.extend(verdict(&mut net, 0, 0));
        }
        net.run_until(second);
    }
    let has_crashed = net.hosts[0].crashes.take().is_none();
    net.tamper = Box::new(|_, _, bytes| Some(bytes));
    net.restart(0, seed);
    net.run_until(22);

    let (kept, story) = (verdict(&mut net, 0, 0), format!("{steps} steps, seed {seed}"));
    let votes = net.hosts[0].votes.iter().filter(|vote| vote.slot == 0);
    let votes: Vec<_> = votes.map(|vote| vote.available).collect();
    assert!(kept.as_ref().is_none_or(Verdict::is_available), "{story}");
    assert!(shown.iter().all(|verdict| Some(verdict) == kept.as_ref()), "{story}");
    assert!(votes.is_empty() || votes == [kept.expect(&story).header], "{story}");
    assert!(net.holds(0, 0), "{story}");
    (has_crashed, !votes.is_empty())
}

#[test]
fn a_crash_at_every_write_and_sync_of_a_slot_changes_no_verdict_and_loses_no_custody() {
    let with_all_seeds = |steps| (0..6).into_par_iter().map(|seed| crash_at(steps, seed)).max();
    let outcomes = (0..).filter_map(with_all_seeds).take_while(|&(has_crashed, _)| has_crashed);
    let voted: Vec<bool> = outcomes.map(|(_, has_voted)| has_voted).collect();
    assert!(voted.len() >= 11 && voted.contains(&true) && voted.contains(&false), "{voted:?}");
}

#[test]
fn a_node_that_voted_and_lost_its_disk_says_no_more_and_refetches_the_hour() {
    let mut net = TestNet::new(3);
    net.run_until(26);
    assert_eq!(net.hosts[0].votes.len(), 3);
    net.hosts[0].folder = FakeFolder::default();
    net.restart(0, 0);
    net.run_until(36);
    assert_eq!((net.hosts[0].votes.len(), verdict(&mut net, 0, 2)), (3, None));
    assert!((0..3).all(|slot| net.holds(0, slot)));
}

#[test]
fn a_band_that_all_its_custodians_lose_is_rebuilt_from_the_rows() {
    let mut net = TestNet::new(1);
    net.run_until(17);
    let band = net.band(0, 0, Axis::Column);
    let mates: Vec<_> = (0..NODES).filter(|&who| net.band(who, 0, Axis::Column) == band).collect();
    for &mate in &mates {
        net.hosts[mate].folder.remove("0000000000.columns").unwrap();
        net.hosts[mate].folder.sync().unwrap();
        net.restart(mate, 0);
    }
    net.run_until(36);
    assert!(mates.iter().all(|&mate| net.holds(mate, 0)));
}

#[test]
fn damage_that_a_reader_runs_into_is_not_served_and_is_repaired() {
    cov_mark::check!(band_is_damaged);
    // One byte of the signature, of the manifest, and of a line.
    for offset in [100, 1000, 10_000] {
        let mut net = TestNet::new(2);
        net.run_until(30);
        let keeps_column_0 = |&who: &usize| net.band(who, 0, Axis::Column).index == 0;
        let who = (0..NODES).find(keeps_column_0).unwrap();
        net.hosts[who].folder.damage("0000000000.columns", |bytes| bytes[offset] ^= 1);
        // The reader hears only this node, and the node only the reader.
        net.tamper = Box::new(move |from, to, bytes| {
            (from.min(to) == who && from.max(to) >= NODES).then_some(bytes)
        });
        let first_column = 0..4096;
        assert!(net.read(0, None, first_column).is_err(), "damage at {offset}");

        net.tamper = Box::new(|_, _, bytes| Some(bytes));
        net.run_until(200);
        assert!(net.holds(who, 0), "damage at {offset}");
    }
}

#[test]
fn a_full_disk_means_no_vote_and_the_node_recovers_with_it() {
    let mut net = TestNet::new(3);
    net.hosts[0].folder.set_fault(Some(Fault::Full));
    net.run_until(15);
    assert!(net.hosts[0].votes.is_empty());
    assert_eq!(net.hosts[0].store.health.trouble(), Some(DiskError::Full));

    net.hosts[0].folder.set_fault(None);
    net.run_until(48);
    assert_eq!(net.hosts[0].store.health.trouble(), None);
    assert!(net.hosts[0].votes.iter().any(|vote| vote.slot == 2 && vote.available.is_some()));
    assert!((0..3).all(|slot| net.holds(0, slot)));
}

#[test]
fn a_blob_is_served_for_an_hour_and_then_deleted() {
    let mut net = TestNet::new(1);
    net.run_until(3600);
    assert_eq!(net.read(0, None, 0..usize::MAX).unwrap().bytes, blob(0, 32 << 10));
    net.run_until(3640);
    assert!(matches!(net.read(0, None, 0..1), Err(ReadError::NoManifest { .. })));
    assert!(net.hosts.iter().all(|host| host.folder.used_bytes() < 32 << 10));
}

#[test]
fn a_node_that_was_cut_off_for_longer_than_it_kept_asking_catches_up() {
    let mut net = TestNet::new(72);
    net.tamper = Box::new(|from, to, bytes| (from != 0 && to != 0).then_some(bytes));
    net.run_until(70 * 12 - 6);
    net.tamper = Box::new(|_, _, bytes| Some(bytes));
    net.run_until(76 * 12);
    assert_eq!((0..72).filter(|&slot| !net.holds(0, slot)).collect::<Vec<_>>(), []);
}

/// The slots that node 0 lacks two slots after a cut that began between slot 1's columns and its row.
fn lacking_after_cut(seconds: u64, cut: Tamper) -> Vec<u64> {
    let mut net = TestNet::new(20);
    net.run_until(14);
    assert!(CustodyStore::load(&net.hosts[0].folder, net.context(1), Axis::Column).is_ok());
    net.tamper = cut;
    net.run_until(14 + seconds);
    assert!(!net.holds(0, 1));
    net.tamper = Box::new(|_, _, bytes| Some(bytes));
    net.run_until(14 + seconds + 24);
    (0..=(14 + seconds) / 12).filter(|&slot| !net.holds(0, slot)).collect()
}

#[test]
fn a_node_that_was_cut_off_between_its_columns_and_its_row_has_the_row_soon_after() {
    let cut = |from, to, bytes| (from != 0 && to != 0).then_some(bytes);
    let lacking = [32, 48, 156].map(|seconds| lacking_after_cut(seconds, Box::new(cut)));
    assert_eq!(lacking, [[0; 0]; 3]);
}

#[test]
fn a_node_that_could_hear_but_not_ask_has_its_rows_soon_after() {
    let cut = |from, _, bytes| (from != 0).then_some(bytes);
    assert_eq!(lacking_after_cut(156, Box::new(cut)), []);
}
