//! Bugs that are planted around the crate, to show that the histories would find their like.

use rayon::prelude::*;

use crate::world::World;
use crate::{history, seeds};

/// One way in which a node could use the crate wrongly.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// The rule against liars that a stall once turned against honest witnesses.
    ANoThatComesTooSoonIsDiscarded,
    ARepeatedNoIsDiscarded,
    AFullDownlinkGoesUnnoticed,
    LeasesAreTakenNeverToEnd,
    ABatchLeftWhenItWasSent,
    /// It does not wait a round trip for the first words.
    ABatchCountsOnceItHasLeft,
    /// It counts on leases that have yet to begin.
    TheListenerIgnoresTheDelay,
    /// It takes a lease to begin on time, though its subscription was held up.
    TheDelayRunsFromTheSending,
    /// Their leases begin at once, and so end too soon.
    WitnessesIgnoreTheDelay,
    AWitnessSpeaksOnce,
    GettingARivalEndsTheLeases,
    AFloodIsForgottenAfterAWindow,
    /// That would be long enough if no lease had a delay.
    AFloodIsForgottenAfterALease,
    AFloodIsForgottenASecondEarly,
    WitnessesLeaveAtTheDeadline,
    TheListenerGoesByItsClockAlone,
    TheViewIsTakenToBeFull,
    NoncesCanBeGuessed,
    WitnessesGoByTheirClocksAlone,
    FloodedWitnessesKeepQuiet,
    HoldersOfARivalKeepQuiet,
    MembersVouchOnSilence,
}

const BUGS: [Bug; 22] = [
    Bug::ANoThatComesTooSoonIsDiscarded,
    Bug::ARepeatedNoIsDiscarded,
    Bug::AFullDownlinkGoesUnnoticed,
    Bug::LeasesAreTakenNeverToEnd,
    Bug::ABatchLeftWhenItWasSent,
    Bug::ABatchCountsOnceItHasLeft,
    Bug::TheListenerIgnoresTheDelay,
    Bug::TheDelayRunsFromTheSending,
    Bug::WitnessesIgnoreTheDelay,
    Bug::AWitnessSpeaksOnce,
    Bug::GettingARivalEndsTheLeases,
    Bug::AFloodIsForgottenAfterAWindow,
    Bug::AFloodIsForgottenAfterALease,
    Bug::AFloodIsForgottenASecondEarly,
    Bug::WitnessesLeaveAtTheDeadline,
    Bug::TheListenerGoesByItsClockAlone,
    Bug::TheViewIsTakenToBeFull,
    Bug::NoncesCanBeGuessed,
    Bug::WitnessesGoByTheirClocksAlone,
    Bug::FloodedWitnessesKeepQuiet,
    Bug::HoldersOfARivalKeepQuiet,
    Bug::MembersVouchOnSilence,
];

#[test]
fn every_planted_bug_lets_a_withheld_blob_pass() {
    for bug in BUGS {
        let passes = |seed: u64| history(World::draw, seed, Some(bug)).1.is_some();
        let mut thousands = (0..100).map(|it| it * 1000..(it + 1) * 1000);
        assert!(thousands.any(|seeds| seeds.into_par_iter().any(passes)), "{bug:?} was not found");
    }
}

#[test]
#[ignore = "it only prints figures"]
fn how_often_each_planted_bug_shows() {
    for bug in BUGS {
        let passes = seeds()
            .into_par_iter()
            .filter(|&seed| history(World::draw, seed, Some(bug)).1.is_some());
        println!("{bug:?}: {} of {}", passes.count(), seeds().count());
    }
}
