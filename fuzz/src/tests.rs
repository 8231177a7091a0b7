//! A short, repeatable run of every target, and a check that the seeds still get far.

use std::path::Path;

use larkspur_wire::{Ground, Reason};

use crate::TARGETS;
use crate::play::{builder, node, reader, streams};
use crate::tape::Tape;

const VARIANTS: usize = 300;

#[test]
fn every_target_survives_its_seeds_and_some_variants_of_them() {
    for target in TARGETS {
        let mut noise = [0; 10 * VARIANTS];
        blake3::Hasher::new().update(target.name.as_bytes()).finalize_xof().fill(&mut noise);
        let (seeds, mut noise) = ((target.seeds)(), Tape(&noise));
        let variants = seeds.iter().cycle().take(VARIANTS).map(|seed| noise.damage(seed));
        for input in seeds.iter().cloned().chain(variants) {
            let outcome = std::panic::catch_unwind(|| (target.run)(&input));
            assert!(outcome.is_ok(), "{} failed on {input:?}", target.name);
        }
    }
}

#[test]
fn no_finding_comes_back() {
    let findings = Path::new(env!("CARGO_MANIFEST_DIR")).join("findings");
    for target in TARGETS {
        for file in findings.join(target.name).read_dir().into_iter().flatten() {
            (target.run)(&std::fs::read(file.unwrap().path()).unwrap());
        }
    }
}

#[test]
fn the_state_machines_seeds_reach_their_goals() {
    let reasons: Vec<_> = node::scripts().iter().map(|it| node::play(it)[0].reason).collect();
    let (passed, failed) = (Reason::Available(Ground::Counted), Reason::Unproven);
    let downloaded = Reason::Available(Ground::Held);
    assert_eq!(reasons[..4], [passed, downloaded, failed, downloaded]);
    assert_eq!(reasons[5], downloaded, "a member that may download nothing has streamed the blob");
    // The second script's node knows 16 validators. No count may pass on so few,
    // so it downloads, and fails if it may hold no blob.
    let mut refusing = node::scripts().swap_remove(1);
    refusing[0] &= !1;
    assert_eq!(node::play(&refusing)[0].reason, failed);
    assert_eq!(builder::play(&builder::scripts()[0]), 1);
    assert!(reader::scripts().iter().all(|script| reader::play(script).is_ok()));
}

#[test]
fn the_streams_seeds_hold_the_blob_and_serve_pieces() {
    for (way, script) in streams::scripts().iter().enumerate() {
        let (verdicts, served) = streams::play(script);
        assert_eq!(
            (verdicts[0].reason, served > 0),
            (Reason::Available(Ground::Held), true),
            "{way}"
        );
    }
}
