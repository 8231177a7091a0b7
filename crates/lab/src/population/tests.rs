use larkspur_wire::{DEADLINE, Timing};

use super::*;
use crate::scenario::{FaultKind, Region};

fn population(text: &str) -> Population {
    Population::new(Scenario::parse(text).unwrap(), World::built_in()).unwrap()
}

fn after_slot_0(seconds: u64) -> Duration {
    Timing::DEFAULT.slot_start(0) + Duration::from_secs(seconds)
}

#[test]
fn groups_are_disjoint_and_a_crash_takes_its_share_from_the_honest() {
    let population =
        population("[[malicious]]\nshare = 0.2\n[[malicious]]\nshare = 0.4\n[[fault]]");
    assert_eq!(population.honest_nodes().count(), 4000);
    assert_eq!(
        population.honest_nodes().filter(|&node| population.is_steady(node, 4)).count(),
        3500
    );
}

#[test]
fn a_placement_that_holds_too_few_nodes_is_taken_whole() {
    let population = population(
        "links.regions = { europe = 0.9, asia = 0.1 }\n[[malicious]]\nplacement = 'region:asia'",
    );
    let region = |node| population.world().cities()[population.city(Who::Node(node))].region;
    assert!((0..10_000).all(|node| population.is_honest(node) == (region(node) == Region::Europe)));
    assert!(population.honest_nodes().count().abs_diff(9000) < 10);
}

#[test]
fn views_differ_and_keep_the_stale_entries() {
    let population = population("views = { known = 0.75, stale = 0.1 }");
    let [one, other] = [1, 2].map(|node| population.view(Who::Node(node)).collect::<Vec<_>>());
    assert_ne!(one, other);
    assert!(one.contains(&1) && one.len().abs_diff(7500 + 1000) < 200);
    assert_eq!(population.view(Who::Builder(0)).count(), 11_000);
}

#[test]
fn a_pause_unsettles_the_slots_around_it_and_no_others() {
    let population = population("[[fault]]\nkind = 'pause'\nat = '17s'\nfor = '7s'");
    let node = population.strikes(Duration::ZERO..after_slot_0(60))[0].node;
    let steady: Vec<bool> = (0..4).map(|slot| population.is_steady(node, slot)).collect();
    assert_eq!(steady, [true, true, false, true]);
    let audited = |slot, at| population.is_audited(node, slot, after_slot_0(at)..after_slot_0(at));
    assert!(audited(0, 12) && !audited(0, 20) && audited(0, 24) && !audited(1, 40));
}

#[test]
fn a_crash_after_the_deadline_cuts_short_only_nodes_whose_own_deadline_is_later_still() {
    let population = population("links.clock_skew_ms = 500\n[[fault]]\nshare = 1.0\nat = '4200ms'");
    for node in 0..population.nodes() {
        let is_that_slow = population.clock_offset_us(Who::Node(node)) <= -200_000;
        assert!(population.is_steady(node, 0));
        assert_eq!(population.is_cut_short(node, 0), is_that_slow);
    }
}

#[test]
fn a_fault_on_a_vote_waits_for_the_committee_and_repeats_with_fresh_draws() {
    let population = population(
        "[[fault]]\nkind = 'restart'\nshare = 0.01\nplacement = 'committee'\non = 'vote'\nevery = '12s'",
    );
    for slot in 0..5 {
        let strikes = population
            .strikes(Timing::DEFAULT.slot_start(slot)..Timing::DEFAULT.slot_start(slot + 1));
        assert_eq!(strikes.len(), 100);
        for strike in strikes {
            assert_eq!(strike.fault.kind, FaultKind::Restart);
            assert_eq!(strike.armed_until, Some(Timing::DEFAULT.slot_start(slot) + DEADLINE));
            assert!(population.committee(slot).contains(&strike.node));
            assert!(
                !population.is_steady(strike.node, slot)
                    && !population.is_steady(strike.node, slot + 1)
            );
        }
    }
}

#[test]
fn reads_want_parts_of_honest_blobs_that_are_a_slot_old() {
    let population = population(
        "blob.fill = [0.01]\nreads.per_second = 50\n[[builder]]\nslots = '1'\nbehaviour = 'absent'",
    );
    assert!(population.reads(0).is_empty() && population.reads(5).is_empty());
    let reads = population.reads(3);
    assert!(reads.len().abs_diff(600) < 100);
    assert!(reads.iter().all(|read| [0, 2].contains(&read.slot)));
    let Read { slot, offset, length, .. } = *reads.iter().max_by_key(|read| read.offset).unwrap();
    assert_eq!(population.blob_range(slot, offset, length), population.blob(slot)[offset..]);
}

#[test]
fn an_unknown_city_is_refused() {
    let scenario = Scenario::parse("links.builder_city = 'Atlantis'").unwrap();
    let error = Population::new(scenario, World::built_in()).unwrap_err();
    assert!(error.to_string().contains("Atlantis"));
}

#[test]
fn a_fault_at_the_victims_strikes_those_whom_the_builder_singles_out() {
    let population = population(
        "builder = [{ behaviour = 'victims', victims = 5, other_victims = 7 }]
        fault = [{ kind = 'eclipse', placement = 'victims', share = 1.0, at = '12s' }, { share = 0.5, at = '13s' }]",
    );
    let strikes = population.strikes(Timing::DEFAULT.slot_start(1)..after_slot_0(13));
    let mut struck: Vec<u32> = strikes.iter().map(|strike| strike.node).collect();
    struck.sort_unstable();
    assert_eq!((struck.len(), &struck), (12, &population.victims(1)));
    assert!(struck.iter().all(|&node| !population.is_steady(node, 1)));
}
