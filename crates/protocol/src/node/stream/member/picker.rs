//! Choosing the strands that one request lists.
//!
//! A request lists only what the custodian's bitmap shows, so an honest custodian fills it. The strands
//! that are least likely to come twice go first. Until a custodian has sent a bitmap, the member guesses
//! that it has what the member's own band has.

use std::array;

use rand::RngExt;

use super::lane::Lane;
use super::strands::{StrandSet, Strands, WORDS};
use crate::endpoint::Env;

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

/// Up to `count` of the `offered` strands that `lane` lacks, with no more than this `risk`.
pub(super) fn pick(
    env: &mut Env,
    (lane, strands): (&Lane, &Strands),
    offered: &StrandSet,
    count: usize,
    risk: Risk,
) -> Picked {
    let within = |risk: Risk| {
        let word = |at: usize| offered.0[at] & !lane.have.0[at] & !risk.exceeded(at, lane, strands);
        StrandSet(array::from_fn(word))
    };
    let mut wanted = within(risk);
    let Some(last) = wanted.0.iter().rposition(|&word| word != 0) else { return Picked::default() };
    // Lanes that begin at different places ask for a strand at different times, and the later ones
    // then need less of its proof.
    let from = env.rng.random_range(0..64 * (last + 1));
    let (mut list, all) = (Vec::new(), StrandSet([u64::MAX; WORDS]));
    'full: for risk in Risk::ALL.into_iter().filter(|&other| other <= risk) {
        // A strand that other lanes have too needs less proof, and helps to compute their pieces.
        for preferred in [&strands.own, &strands.seen, &all] {
            for at in (from / 64..=last).chain(0..from / 64) {
                let word = wanted.0[at] & preferred.0[at] & !risk.exceeded(at, lane, strands);
                wanted.0[at] &= !word;
                let shift = from as u32 % 64;
                let mut bits = word.rotate_right(shift);
                while bits != 0 {
                    list.push(64 * at as u16 + ((bits.trailing_zeros() + shift) % 64) as u16);
                    bits &= bits - 1;
                    if list.len() >= count {
                        break 'full;
                    }
                }
            }
        }
    }
    Picked { left: within(Risk::Lapsed).count().saturating_sub(list.len()), list }
}
