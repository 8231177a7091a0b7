//! Bugs that are planted around the crate, to show that the histories would find their like.

use rayon::prelude::*;

use crate::world::World;
use crate::{Draw, history, seeds};

/// One way in which a node could use the crate wrongly.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// The rule against liars that a stall once turned against honest witnesses.
    ANoThatComesTooSoonIsDiscarded,
    ARepeatedNoIsDiscarded,
    AFullDownlinkGoesUnnoticed,
    /// It is not shown the second copy of a pong.
    CopiesOfAPongAreFiltered,
    /// A witness that cannot speak does not answer its pings.
    NobodySaysAstray,
    /// A witness stops speaking when the listener would stop counting on it, by a clock that never stops.
    LeasesEndBeforeTheDuty,
    ABatchLeftWhenItWasSent,
    /// It does not wait a round trip for the first words.
    ABatchCountsOnceItHasLeft,
    /// It counts on leases that have yet to begin.
    TheListenerIgnoresTheDelay,
    /// It takes a lease to begin on time, though its subscription was held up.
    TheDelayRunsFromTheSending,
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

impl Bug {
    /// The worlds in which it can show.
    fn draw(self) -> Draw {
        match self {
            Self::NobodySaysAstray | Self::LeasesEndBeforeTheDuty => World::draw_astray,
            _ => World::draw,
        }
    }
}

const BUGS: [Bug; 23] = [
    Bug::ANoThatComesTooSoonIsDiscarded,
    Bug::ARepeatedNoIsDiscarded,
    Bug::AFullDownlinkGoesUnnoticed,
    Bug::CopiesOfAPongAreFiltered,
    Bug::NobodySaysAstray,
    Bug::LeasesEndBeforeTheDuty,
    Bug::ABatchLeftWhenItWasSent,
    Bug::ABatchCountsOnceItHasLeft,
    Bug::TheListenerIgnoresTheDelay,
    Bug::TheDelayRunsFromTheSending,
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
        let passes = |seed: u64| history(bug.draw(), seed, Some(bug)).1.is_some();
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
            .filter(|&seed| history(bug.draw(), seed, Some(bug)).1.is_some());
        println!("{bug:?}: {} of {}", passes.count(), seeds().count());
    }
}
