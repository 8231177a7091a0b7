//! Seeded histories of one listener's count, played through the real rules.
//!
//! An error of 1e-9 cannot be sampled: `bounds` checks the arithmetic. These look for the other kind
//! of break, in which an adversary keeps the assumptions and yet defeats the reasoning. A count knows
//! no time, so a link can only lose yeses, repeat them or reorder them. The adversary does all three.
//!
//! | Module | What it is |
//! |---|---|
//! | `world` | the circumstances of a history, and how one is played |
//! | `bugs` | planted bugs, which must be found |
//! | `shared` | histories in which validators have stakes, and keep several bands each |
//!
//! `SEEDS=FROM..TO` chooses the histories. `tests/verdict-histories` plays a million.

mod bugs;
mod shared;
mod world;

use std::ops::Range;

use larkspur_verdict::Class;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::bugs::Bug;
use crate::world::{Builder, World};

fn seeds() -> Range<u64> {
    let Ok(seeds) = std::env::var("SEEDS") else { return 0..4000 };
    let (from, to) = seeds.split_once("..").expect("SEEDS is FROM..TO");
    from.parse().expect("FROM is a number")..to.parse().expect("TO is a number")
}

/// The world that `seed` draws, and whether the listener passes in it.
fn history(draw: impl Fn(&mut ChaCha8Rng) -> World, seed: u64, bug: Option<Bug>) -> (World, bool) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let world = draw(&mut rng);
    (world, world.play(&mut rng, bug))
}

fn assert_none_passes(draw: fn(&mut ChaCha8Rng) -> World) {
    let passes = |&seed: &u64| history(draw, seed, None).1;
    let wrong: Vec<_> = seeds().into_par_iter().filter(passes).collect();
    for &seed in wrong.iter().take(20) {
        println!("seed {seed}: {:?}\n", history(draw, seed, None).0);
    }
    assert!(wrong.is_empty(), "{} of the histories {:?} passed", wrong.len(), seeds());
}

#[test]
fn a_withheld_blob_never_passes() {
    assert_none_passes(World::draw);
}

#[test]
fn a_withheld_blob_never_passes_where_a_count_is_weakest() {
    assert_none_passes(World::draw_aimed);
}

/// Without this, a listener that never passed would do for the other tests.
#[test]
fn a_published_blob_passes_at_every_size() {
    for class in [Class::Member, Class::Other] {
        for validators in [256, 511, 512, 2048, 10_000] {
            let published = |rng: &mut ChaCha8Rng| World {
                class,
                validators,
                colluders: validators * 6 / 10,
                builder: Builder::Honest,
                ..World::draw_aimed(rng)
            };
            let passes = |&seed: &u64| history(published, seed, None).1;
            let passed = (0..100).into_par_iter().filter(passes).count();
            assert_eq!(passed, 100, "{class:?} among {validators}");
        }
    }
}

/// The withheld blobs fail for being withheld, and not because their worlds are hopeless.
#[test]
fn most_drawn_worlds_pass_a_published_blob() {
    let published = |rng: &mut ChaCha8Rng| World { builder: Builder::Honest, ..World::draw(rng) };
    let passed = (0..1000).into_par_iter().filter(|&seed| history(published, seed, None).1).count();
    assert!(passed > 500, "{passed} of 1,000 pass");
}
