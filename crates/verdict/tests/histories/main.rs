//! Seeded histories of one listener's slot, played through the real rules on a model of its link.
//!
//! An error of 1e-9 cannot be sampled: `bounds` checks the arithmetic. These look for the other kind
//! of break, in which a link or an adversary keeps the assumptions and yet defeats the reasoning.
//!
//! | Module | What it is |
//! |---|---|
//! | `world`, `link`, `timing`, `schedule` | the circumstances of a history, and how they are drawn |
//! | `peers`, `node` | the listener's peers, and the node around it |
//! | `bugs` | planted bugs, which must be found |
//! | `breaks` | the histories that once passed |
//! | `margins` | how far outside its assumptions silence still holds |
//! | `honest` | histories of a published blob, which must pass |
//!
//! `SEEDS=FROM..TO` chooses the histories. `tests/verdict-histories` plays a million.

mod breaks;
mod bugs;
mod honest;
mod link;
mod margins;
mod node;
mod peers;
mod schedule;
mod timing;
mod world;

use std::ops::Range;
use std::time::Duration;

use larkspur_verdict::Ground;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::bugs::Bug;
use crate::world::World;

fn millis(time: Duration) -> f64 {
    time.as_secs_f64() * 1e3
}

fn seeds() -> Range<u64> {
    let Ok(seeds) = std::env::var("SEEDS") else { return 0..4000 };
    let (from, to) = seeds.split_once("..").expect("SEEDS is FROM..TO");
    from.parse().expect("FROM is a number")..to.parse().expect("TO is a number")
}

/// A way to draw a world.
type Draw = fn(&mut ChaCha8Rng) -> World;

/// The world that `seed` draws, and the ground and time of the listener's pass in it, if any.
fn history(draw: Draw, seed: u64, bug: Option<Bug>) -> (World, Option<(Ground, f64)>) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let world = draw(&mut rng);
    let passed = node::play(&mut rng, &world, bug);
    (world, passed)
}

/// In how many of a hundred histories of one `world` the listener passes.
fn passes_in_100(world: &World, bug: Option<Bug>) -> usize {
    let passes =
        |&seed: &u64| node::play(&mut ChaCha8Rng::seed_from_u64(seed), world, bug).is_some();
    (0..100).into_par_iter().filter(passes).count()
}

fn assert_none_passes(draw: Draw) {
    let passes = |&seed: &u64| history(draw, seed, None).1.is_some();
    let wrong: Vec<_> = seeds().into_par_iter().filter(passes).collect();
    for &seed in wrong.iter().take(20) {
        println!("seed {seed}: {:?}\n", history(draw, seed, None));
    }
    assert!(wrong.is_empty(), "{} of the histories {:?} passed", wrong.len(), seeds());
}

#[test]
fn a_withheld_blob_never_passes() {
    assert_none_passes(World::draw);
}

#[test]
fn a_withheld_blob_never_passes_where_witnesses_cannot_be_heard() {
    assert_none_passes(World::draw_astray);
}

#[test]
fn a_withheld_blob_never_passes_where_silence_is_weakest() {
    assert_none_passes(World::draw_aimed);
}
