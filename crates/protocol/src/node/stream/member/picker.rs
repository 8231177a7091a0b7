//! Choosing the strands that one request lists.
//!
//! A request lists only what the custodian's bitmap shows, so an honest custodian fills it. The strands
//! that are least likely to come twice go first. Until a custodian has sent a bitmap, the member guesses
//! that it has what the member's own band has.
//!
//! A spare lane's piece is of use only if its strand gets pieces in half of the lanes. So all lanes *sweep* the
//! strands together, each drawing from the lowest that it lacks, and a spare lane takes those that are nearest to
//! that. In its last stretch any other lane takes those first that are furthest, since nothing can make up for them.
//!
//! Colluding distributors can give each strand to too few lanes for that, so the [common](Strands::common) strands go
//! first. False bitmaps can make any strand seem common. That changes only the order, and never shortens a list.

use std::array;
use std::cmp::Reverse;

use rand::seq::SliceRandom;

use super::lane::Lane;
use super::strands::{StrandSet, Strands};
use crate::endpoint::Env;
use crate::tuning::stream::SWEEP_SHARE;

/// How likely a piece is to be wasted, because it also comes in another way. The least is first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Risk {
    /// Nobody has been asked for it, or whoever was has said that it will not come.
    None,
    /// A request for it has lapsed. A colluder may still answer that.
    Lapsed,
    /// Enough other lanes are about to have its strand.
    Covered,
    /// It is in an open request that is slow, or whose custodian is not trusted.
    Doubtful,
    /// It is in an open request that is counted on.
    Leased,
}

impl Risk {
    const ALL: [Self; 5] = [Self::None, Self::Lapsed, Self::Covered, Self::Doubtful, Self::Leased];

    /// Word number `at` of the strands whose risk in `lane` is higher than this.
    fn exceeded(self, at: usize, lane: &Lane, strands: &Strands) -> u64 {
        let sets = [&lane.lapsed, &strands.covered, &lane.doubtful, &lane.leased];
        sets[self as usize..].iter().fold(0, |word, set| word | set.0[at])
    }
}

/// The strands of one request.
#[derive(Default)]
pub(super) struct Picked {
    pub list: Vec<u16>,
    /// How many others the custodian could be asked for that are in no open request.
    pub left: usize,
}

/// The part that a lane is expected to play.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Part {
    /// It is finished by its own custodians.
    Strong,
    /// It is finished with computed pieces.
    Weak,
    /// It only makes up for those.
    Spare,
}

/// What a request is to be.
pub(super) struct Order {
    pub count: usize,
    /// The highest risk that it takes.
    pub risk: Risk,
    pub part: Part,
    /// The pieces that rebuild a lane.
    pub needed: usize,
}

/// The `offered` strands that `lane` lacks and that suit the `order` best.
pub(super) fn pick(
    env: &mut Env,
    (lane, strands): (&Lane, &Strands),
    offered: &StrandSet,
    Order { count, risk, part, needed }: Order,
) -> Picked {
    let within = |risk: Risk| {
        let word = |at: usize| offered.0[at] & !lane.have.0[at] & !risk.exceeded(at, lane, strands);
        StrandSet(array::from_fn(word))
    };
    let mut wanted = within(risk);
    if wanted.is_empty() {
        return Picked::default();
    }
    let word = |at: usize| lane.have.0[at] | lane.leased.0[at] | strands.covered.0[at];
    let unclaimed = needed.saturating_sub(StrandSet(array::from_fn(word)).count());
    let sweep = (SWEEP_SHARE * needed as f32) as usize;
    let mut list = Vec::new();
    let others = Risk::ALL.into_iter().filter(|&other| other <= risk).map(|risk| (risk, None));
    // The common strands are swept by the lane as a whole, since a custodian may have only a few of them.
    for (risk, common) in [(Risk::None, Some(&strands.common))].into_iter().chain(others) {
        let room = count - list.len();
        if room == 0 {
            break;
        }
        let pool = common.unwrap_or(&wanted);
        let word = |at: usize| pool.0[at] & !lane.have.0[at] & !risk.exceeded(at, lane, strands);
        let span = if part == Part::Spare { needed } else { unclaimed.min(sweep).max(room) };
        let mut lowest: Vec<_> = StrandSet(array::from_fn(word)).iter().take(span).collect();
        lowest.retain(|&strand| wanted.contains(strand));
        lowest.shuffle(&mut env.rng);
        if part == Part::Spare && risk < Risk::Covered {
            lowest.sort_by_key(|&strand| Reverse(strands.expected(strand)));
        } else if part == Part::Weak || unclaimed <= sweep {
            lowest.sort_by_key(|&strand| strands.expected(strand));
        }
        lowest.truncate(room);
        lowest.iter().for_each(|&strand| wanted.set(strand, false));
        list.extend(lowest);
    }
    Picked { left: within(Risk::Lapsed).count().saturating_sub(list.len()), list }
}
