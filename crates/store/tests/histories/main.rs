//! One node on the real store, in seeded histories of faults, rival headers and late decisions.
//!
//! Throughout, no answer is wrong and nothing of an accepted blob leaves the disk. Once the faults
//! have ended, the node gets back all that its peers have, and hands on all that they lack. Once
//! they have denied the rejected slots, it searches for none.
//! `SEEDS=a..b` chooses the histories, and `TRACE=1` tells them.

mod judge;
mod peers;
#[allow(dead_code, reason = "the protocol's stories use more of it")]
#[path = "../../../protocol/tests/stories/support"]
mod support {
    mod fixtures;
    mod population;
    pub use fixtures::{Fixtures, blob};
    pub use population::{Population, Who};
}
mod world;

use rayon::prelude::*;

use self::world::{Cast, Plant, World};

#[test]
fn no_blob_is_lost_and_no_answer_is_wrong_in_seeded_histories() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..300".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let (cast, seeds) = (Cast::new(), first.parse::<u64>().unwrap()..end.parse().unwrap());
    let play = |seed| World::new(&cast, seed, None).run().err().map(|it| format!("{seed}: {it}"));
    let broken: Vec<_> = seeds.into_par_iter().filter_map(play).collect();
    assert!(broken.is_empty(), "{} broke:\n{}", broken.len(), broken.join("\n"));
}

/// A slot is lost, and four are unsure on which all peers keep silent. Then peers serve the lost one again.
#[test]
fn unsure_slots_do_not_starve_a_lost_one() {
    World::new(&Cast::new(), 1196, None).run().unwrap();
}

/// The latest save has failed, two accepted blobs cannot be had, and honest peers deny the rejected slots.
#[test]
fn pending_slots_do_not_starve_unsure_ones_after_a_failed_save() {
    let cast = Cast::new();
    for seed in [2492, 5017, 7332, 7758, 7951, 8497, 8590] {
        World::new(&cast, seed, None).run().unwrap();
    }
}

#[test]
fn histories_catch_planted_bugs() {
    let cast = Cast::new();
    for (plant, complaint) in [
        (Plant::FailedSavesCount, "is ready without"),
        (Plant::DamageIsIgnored, "calls a lost blob confirmed"),
        (Plant::BlobsAreListedOnce, "has not handed on"),
        (Plant::FailedReadsAreMissingFiles, "has lost"),
        (Plant::DecisionsAreIgnored, "serves a rival"),
        (Plant::DenialsAreIgnored, "still searches"),
    ] {
        let play = |seed| World::new(&cast, seed, Some(plant)).run();
        let is_caught = |seed| play(seed).is_err_and(|it| it.contains(complaint));
        assert!((0..3000).into_par_iter().any(is_caught), "{plant:?} is not caught");
    }
}
