//! What is alike for members and other nodes, and what differs.

use larkspur_verdict::Class;
use larkspur_wire::{Ground, Reason};

use super::stage::{Stage, healthy, only_colluders, silent_majority, with_rival, withholding};

const CLASSES: [Class; 2] = [Class::Member, Class::Other];

#[test]
fn a_victim_is_not_fooled_if_no_honest_node_can_reach_it() {
    for class in CLASSES {
        assert_eq!(Stage::of_class(class).play_out(only_colluders).reason, Reason::Unproven);
    }
}

#[test]
fn a_healthy_slot_passes_by_count() {
    for class in CLASSES {
        let verdict = Stage::of_class(class).play_out(healthy);
        assert_eq!(verdict.reason, Reason::Available(Ground::Counted));
    }
}

#[test]
fn among_quiet_peers_a_node_outside_the_committee_samples_and_records_unproven_in_time() {
    let mut stage = Stage::of_class(Class::Other);
    let verdict = stage.play_out(silent_majority);
    assert_eq!((verdict.reason, verdict.has_sampled()), (Reason::Unproven, true));
    assert!(verdict.missing.is_empty() && !verdict.is_available());
    assert!(stage.net.now <= stage.net.population.chain.slot(0).deadline());
}

#[test]
fn a_node_outside_the_committee_is_not_fooled_by_a_withheld_blob() {
    for peers in [withholding, with_rival] {
        let verdict = Stage::of_class(Class::Other).play_out(peers);
        assert_eq!((verdict.reason, verdict.missing.len()), (Reason::Unproven, 0));
    }
}
