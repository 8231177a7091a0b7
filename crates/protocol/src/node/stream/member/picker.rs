//! Choosing the strands that one request lists.
//!
//! A custodian sends the first pieces of the list that it has. A long list is more surely filled, but
//! all of it is leased. So the likeliest strands go first, until they should fill the request.

use rand::RngExt;

use super::lane::Lane;
use super::strands::{Sightings, StrandSet, WORDS};
use crate::endpoint::Env;
use crate::tuning::stream::LIST_MAX;

/// How far around the highest strand that has been seen others are guessed at.
const GUESSED: [usize; 2] = [192, 96];

/// A kind of strands that a lane lacks.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    /// In the member's own lane for long enough to have reached every lane.
    Settled,
    /// In its own lane since lately. The oldest are the likeliest.
    Fresh,
    /// Leased to a request that is overdue.
    Stale,
    /// Streamed in some other lane, and not in its own.
    Rumoured,
    /// Lately lacked by another custodian.
    Cold,
    /// Lacked by most custodians that were asked, in whichever lane.
    Doubted,
    /// Not seen in any lane, and near the builder's latest.
    Unseen,
    /// In the custodian's bitmap, and seen, so that its piece needs little proof.
    HeldSeen,
    /// In the bitmap.
    Held,
    /// In the bitmap, and leased to a request that is overdue.
    HeldStale,
    /// In the bitmap, and leased to a request that is not.
    HeldLeased,
}

/// What a request is for.
pub(super) struct Wish<'a> {
    pub count: usize,
    /// The custodian's bitmap.
    pub has: Option<&'a StrandSet>,
    /// Whether it may list strands whose leases are overdue, and even those whose leases are not.
    pub takes_stale: bool,
    pub takes_leased: bool,
    /// Whether it may guess at strands that have not been seen.
    pub guesses: bool,
    /// Whether it leases nothing, and so must differ from other requests by chance.
    pub is_probe: bool,
}

impl Wish<'_> {
    /// The kinds that it takes, each with the usual chance that the custodian has such a piece.
    fn kinds(&self) -> impl Iterator<Item = (Kind, f32)> {
        let kinds = match self.has {
            Some(_) => [
                Some((Kind::HeldSeen, 1.0)),
                Some((Kind::Held, 1.0)),
                self.takes_stale.then_some((Kind::HeldStale, 1.0)),
                self.takes_leased.then_some((Kind::HeldLeased, 1.0)),
                None,
                None,
                None,
            ],
            None => [
                Some((Kind::Settled, 0.9)),
                Some((Kind::Fresh, 0.55)),
                Some((Kind::Rumoured, 0.35)),
                Some((Kind::Cold, 0.35)),
                self.takes_stale.then_some((Kind::Stale, 0.6)),
                Some((Kind::Doubted, 0.15)),
                self.guesses.then_some((Kind::Unseen, 0.12)),
            ],
        };
        kinds.into_iter().flatten()
    }

    /// Word number `at` of the strands of this `kind`. No strand is of two kinds.
    fn word(&self, kind: Kind, at: usize, lane: &Lane, sightings: &Sightings) -> u64 {
        let (seen, settled, cold) =
            (sightings.seen.0[at], sightings.settled.0[at], lane.cold.0[at]);
        let (lacking, has) = (!lane.have.0[at], self.has.map_or(0, |has| has.0[at]));
        let (free, leased) = (lacking & !lane.leased.0[at], lacking & lane.leased.0[at]);
        let (doubted, likely) = (free & sightings.doubted.0[at], free & !sightings.doubted.0[at]);
        let stale = leased & lane.stale.0[at];
        let is_recent = 64 * (at + 1) + GUESSED[0] > sightings.frontier.into();
        match kind {
            Kind::Settled => likely & settled & !cold,
            Kind::Fresh => likely & sightings.own.0[at] & !settled & !cold,
            Kind::Rumoured => likely & seen & !sightings.own.0[at] & !cold,
            Kind::Stale => stale & seen,
            Kind::Cold => likely & seen & cold,
            Kind::Doubted => doubted & seen,
            Kind::Unseen if is_recent => free & !seen,
            Kind::Unseen => 0,
            Kind::HeldSeen => free & has & seen,
            Kind::Held => free & has & !seen,
            Kind::HeldStale => stale & has,
            Kind::HeldLeased => leased & !stale & has,
        }
    }

    /// The list, and how many of its pieces the custodian should have.
    pub fn pick(&self, env: &mut Env, lane: &Lane, sightings: &Sightings) -> (Vec<u16>, f32) {
        let ahead = (usize::from(sightings.frontier) + GUESSED[1]).div_ceil(64).min(WORDS);
        let (words, enough) = match self.has {
            Some(_) => (WORDS, self.count as f32),
            None => (ahead, 1.3 * self.count as f32 + 1.0),
        };
        // Lanes that begin at different places ask for a strand at different times, and the later ones
        // then need less of its proof.
        let own_place = env.rng.random_range(0..=usize::from(sightings.frontier));
        // Colluders can make every strand look unlikely, and must not lengthen the leases by that.
        let longest = if self.is_probe { 16 } else { LIST_MAX.min(2 * self.count + 3) };
        let (mut list, mut expected) = (Vec::new(), 0.0);
        for (kind, usual) in self.kinds() {
            let is_in_order = matches!(kind, Kind::Fresh | Kind::Unseen) && !self.is_probe;
            let from = if is_in_order { 0 } else { own_place };
            for at in (0..words).map(|step| (from / 64 + step) % words) {
                let shift = from as u32 % 64;
                let mut bits = self.word(kind, at, lane, sightings).rotate_right(shift);
                while bits != 0 {
                    let strand = 64 * at as u16 + ((bits.trailing_zeros() + shift) % 64) as u16;
                    bits &= bits - 1;
                    list.push(strand);
                    expected += match kind {
                        Kind::Settled | Kind::Fresh | Kind::Rumoured => {
                            sightings.odds(strand, usual)
                        }
                        _ => usual,
                    };
                    if expected >= enough || list.len() == longest {
                        return (list, expected);
                    }
                }
            }
        }
        (list, expected)
    }
}
