//! Which grounds a node tells its operator that it can reach.

use larkspur_verdict::{Class, Count, Premises, Reach, reach};
use rand::RngExt;

use crate::{PREMISES, poll_all, rng};

/// The narrowest view that is said to reach a ground.
fn narrowest(premises: Premises, class: Class, reaches: fn(Reach) -> bool) -> u32 {
    let views = Vec::from_iter(0..premises.validators);
    views.partition_point(|&known| !reaches(reach(&Premises { known, ..premises }, class))) as u32
}

#[test]
fn with_two_bands_or_fewer_a_node_holds_every_blob() {
    for (bands, held) in [(1, true), (2, true), (4, false)] {
        let expected = Reach { held, counted: !held };
        assert_eq!(reach(&Premises { bands, ..PREMISES }, Class::Other), expected);
    }
}

#[test]
fn a_member_can_hold_in_any_view_and_other_nodes_can_only_count() {
    for (known, counted) in [(PREMISES.known, true), (3000, false)] {
        for (class, held) in [(Class::Member, true), (Class::Other, false)] {
            let reached = reach(&Premises { known, ..PREMISES }, class);
            assert_eq!(reached, Reach { held, counted });
        }
    }
}

#[test]
fn the_views_that_a_count_needs_are_pinned() {
    let small = Premises { validators: 300, colluders: 180, committee: 0, known: 0, bands: 4 };
    let views = [(PREMISES, Class::Member), (PREMISES, Class::Other), (small, Class::Member)];
    assert_eq!(views.map(|(it, class)| narrowest(it, class, |it| it.counted)), [8373, 8079, 257]);
}

#[test]
fn outside_a_small_committee_a_count_needs_a_members_view() {
    let premises = Premises { committee: 99, ..PREMISES };
    let view = |class| narrowest(premises, class, |reached| reached.counted);
    assert_eq!(view(Class::Other), view(Class::Member));
}

#[test]
fn a_real_count_passes_in_about_the_view_that_is_said_to_reach_it() {
    let known = f64::from(narrowest(PREMISES, Class::Member, |it| it.counted));
    let passes = |known: f64| {
        let (mut rng, mut bands) = (rng(1), vec![Vec::new(); 128]);
        (0..10_000).for_each(|peer| bands[rng.random_range(0..128)].push(peer));
        let crashes = PREMISES.crashes();
        let mut count = Count::of_custodians(&mut rng, &PREMISES, bands).surviving(crashes);
        for peer in poll_all(&mut count) {
            if rng.random_bool(0.95 * known / 10_000.0) {
                count.said_yes(peer);
            }
        }
        count.passes()
    };
    assert!(passes(1.1 * known) && !passes(0.9 * known));
}
