//! The limit and the grounds at the edges: networks of every size, views that hold next to nobody,
//! and any share of colluders.

use larkspur_verdict::{Class, Exposure, Limit, Premises, Reach, Silence, reach};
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

/// The exposure that allows the most noes: the link always worked, and every known peer is a witness.
fn perfect(premises: &Premises) -> Exposure {
    Exposure { working: 1.0, subscribed: premises.known, sent: premises.known }
}

fn assert_nothing_passes(premises: &Premises) {
    assert_eq!(Limit::new(premises).allowed(perfect(premises)), None, "{premises:?}");
    for class in CLASSES {
        let nothing = Reach { held: false, counted: false, silence: false };
        assert_eq!(reach(premises, class, Silence::Trust), nothing, "{premises:?}, {class:?}");
    }
}

#[test]
fn no_network_or_view_however_odd_lets_a_no_from_every_denier_pass() {
    let (mut rng, mut limits) = (ChaCha8Rng::seed_from_u64(3), 0);
    for _ in 0..4000 {
        let validators = (256.0 * 100_f64.powf(rng.random())) as u32;
        let premises = premises(validators, rng.random(), rng.random());
        let sent = rng.random_range(0..=premises.known);
        let odd = Exposure { working: rng.random(), subscribed: rng.random_range(0..=sent), sent };
        // It may say anything, but must not panic.
        _ = CLASSES.map(|class| reach(&premises, class, Silence::Trust));
        for exposure in [perfect(&premises), odd] {
            let Some(allowed) = Limit::new(&premises).allowed(exposure) else { continue };
            assert!(allowed < premises.deniers(), "{premises:?}, {exposure:?}");
            limits += 1;
        }
    }
    assert!(limits > 2000, "only {limits} cases had a limit");
}

/// A node that has just started may know nobody yet.
#[test]
fn nothing_passes_in_a_view_that_is_empty_or_nearly_so() {
    for known in 0..10 {
        assert_nothing_passes(&Premises { known, ..premises(300, 0.6, 1.0) });
    }
}

#[test]
fn nothing_passes_if_nearly_everybody_may_collude() {
    for colluding in [0.95, 1.0] {
        assert_nothing_passes(&premises(10_000, colluding, 1.0));
    }
}

#[test]
fn nothing_passes_in_a_view_that_may_hold_only_colluders() {
    for honest_known in [0.0, 0.02] {
        assert_nothing_passes(&premises(10_000, 0.6, honest_known));
    }
}

#[test]
fn silence_can_pass_at_every_size_with_a_full_view() {
    for validators in (256..3000).step_by(17).chain((3000..=40_000).step_by(997)) {
        for class in CLASSES {
            assert!(
                reach(&premises(validators, 0.6, 1.0), class, Silence::Trust).silence,
                "{validators}, {class:?}"
            );
        }
    }
}
