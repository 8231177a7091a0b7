//! Which grounds a node tells its operator that it can reach.

use larkspur_verdict::{Class, Count, Exposure, Limit, Premises, Reach, Silence, Timetable, reach};
use rand::RngExt;

use crate::{PREMISES, poll_all, rng};

/// The narrowest view that is said to reach a ground.
fn narrowest(premises: Premises, class: Class, reaches: fn(Reach) -> bool) -> u32 {
    let views = Vec::from_iter(0..premises.validators);
    views.partition_point(|&known| {
        !reaches(reach(&Premises { known, ..premises }, class, Silence::Trust))
    }) as u32
}

#[test]
fn with_two_bands_or_fewer_a_node_holds_every_blob() {
    for (bands, held) in [(1, true), (2, true), (4, false)] {
        let expected = Reach { held, counted: !held, silence: !held };
        assert_eq!(reach(&Premises { bands, ..PREMISES }, Class::Member, Silence::Trust), expected);
    }
}

#[test]
fn without_silence_a_member_can_hold_in_any_view_and_other_nodes_can_only_count() {
    for (known, counted) in [(PREMISES.known, true), (3000, false)] {
        for (class, held) in [(Class::Member, true), (Class::Other, false)] {
            let reached = reach(&Premises { known, ..PREMISES }, class, Silence::Ignore);
            assert_eq!(reached, Reach { held, counted, silence: false });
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
fn a_count_needs_the_same_view_whether_or_not_silence_is_trusted() {
    let is_reached = |premises| reach(&premises, Class::Other, Silence::Ignore).counted;
    for committee in [400, 99] {
        let premises = Premises { committee, ..PREMISES };
        let known = narrowest(premises, Class::Other, |reached| reached.counted);
        assert!(is_reached(Premises { known, ..premises }));
        assert!(!is_reached(Premises { known: known - 1, ..premises }));
    }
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

#[test]
fn silence_is_in_reach_if_a_window_with_every_witness_could_pass() {
    let small = Premises { validators: 1000, colluders: 600, bands: 8, ..PREMISES };
    for (premises, class) in
        [PREMISES, small].map(|it| [(it, Class::Member), (it, Class::Other)]).concat()
    {
        let timetable = Timetable::new(class, premises.validators);
        let passes = |known: u32| {
            let witnesses =
                u64::from(known) * u64::from(timetable.lots) / u64::from(Timetable::LOTS);
            let sent = witnesses as u32;
            let exposure = Exposure { working: 0.85, subscribed: sent, sent };
            Limit::new(&Premises { known, ..premises }).allowed(exposure).is_some()
        };
        let known = narrowest(premises, class, |it| it.silence);
        assert!(passes(known + 3) && !passes(known - 3), "{premises:?}, {class:?}");
    }
}
