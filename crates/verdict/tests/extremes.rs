//! The grounds at the edges: networks of every size, views that hold next to nobody,
//! and any share of colluders.

use larkspur_verdict::{Class, Premises, reach};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const CLASSES: [Class; 2] = [Class::Member, Class::Other];

/// A listener that knows every colluder, and the share `honest_known` of the rest.
fn premises(validators: u32, colluding: f64, honest_known: f64) -> Premises {
    let known = colluding + (1.0 - colluding) * honest_known;
    Premises {
        validators,
        colluders: (colluding * f64::from(validators)).ceil() as u32,
        committee: 400.min(validators / 2),
        known: (known * f64::from(validators - 1)) as u32,
        bands: 1 << (validators / 64).min(128).ilog2(),
    }
}

fn assert_no_count(premises: &Premises) {
    CLASSES.iter().for_each(|&class| assert!(!reach(premises, class).counted, "{premises:?}"));
}

#[test]
fn no_count_is_reached_on_fewer_peers_than_may_collude() {
    let (mut rng, mut reached) = (ChaCha8Rng::seed_from_u64(3), 0);
    for _ in 0..4000 {
        let validators = (256.0 * 100_f64.powf(rng.random())) as u32;
        let known = rng.random_range(0..validators);
        let premises = Premises { known, ..premises(validators, rng.random(), 1.0) };
        for _ in CLASSES.into_iter().filter(|&class| reach(&premises, class).counted) {
            assert!(known > premises.colluders, "{premises:?}");
            reached += 1;
        }
    }
    assert!(reached > 2000, "only {reached} cases reached a count");
}

/// A node that has just started may know nobody yet.
#[test]
fn no_count_is_reached_in_a_view_that_is_empty_or_nearly_so() {
    for known in 0..10 {
        assert_no_count(&Premises { known, ..premises(300, 0.6, 1.0) });
    }
}

#[test]
fn no_count_is_reached_if_nearly_everybody_may_collude() {
    for colluding in [0.95, 1.0] {
        assert_no_count(&premises(10_000, colluding, 1.0));
    }
}

#[test]
fn no_count_is_reached_in_a_view_that_may_hold_only_colluders() {
    for honest_known in [0.0, 0.02] {
        assert_no_count(&premises(10_000, 0.6, honest_known));
    }
}

#[test]
fn a_count_can_pass_at_every_size_with_a_full_view() {
    for validators in (256..3000).step_by(17).chain((3000..=40_000).step_by(997)) {
        for class in CLASSES {
            assert!(
                reach(&premises(validators, 0.6, 1.0), class).counted,
                "{validators}, {class:?}"
            );
        }
    }
}
