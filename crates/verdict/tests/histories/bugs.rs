//! Bugs that are planted around the crate, to show that the histories would find their like.

use rayon::prelude::*;

use crate::history;
use crate::world::World;

/// One way in which a node could use the crate wrongly.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// A custodian says "yes" whichever header its columns are under.
    HoldersOfARivalSayYes,
    /// A custodian says "yes" before its columns have come.
    CustodiansSayYesEarly,
    /// A member says "yes" because it holds the blob.
    MembersVouchOnHolding,
    /// The count takes nothing off for those who crash after their "yes".
    NoMarginForCrashes,
    /// The peers who answer first, and so the colluders, get the first turns.
    TheQuickestGoFirst,
    /// The listener puts all custodians in one group, in which the held bands make up for the rest.
    BandsAreNotToldApart,
    /// The listener assumes a share of colluders among the peers that it hears, and leaves the rest out.
    OnlyTheViewHasTurns,
}

const BUGS: [Bug; 7] = [
    Bug::HoldersOfARivalSayYes,
    Bug::CustodiansSayYesEarly,
    Bug::MembersVouchOnHolding,
    Bug::NoMarginForCrashes,
    Bug::TheQuickestGoFirst,
    Bug::BandsAreNotToldApart,
    Bug::OnlyTheViewHasTurns,
];

#[test]
fn every_planted_bug_lets_a_withheld_blob_pass() {
    for bug in BUGS {
        let passes = |seed| history(World::draw, seed, Some(bug)).1;
        assert!((0..4000).into_par_iter().any(passes), "{bug:?} was not found");
    }
}
