//! The bands that a withholding builder releases, where validators keep several each.
//!
//! An honest validator says "yes" only if it has all of its bands. So the builder looks for the choice within which
//! the most honest stake keeps all of its own. That is a densest-subgraph problem, which it attacks with a tabu search
//! over swaps. A validator who lacks only a few bands earns part of its stake, and less so as the search goes on.

use crate::rng::SeededRng;

/// The part of its stake that a validator earns at first, for each band that it lacks. Each has a search of its own.
const LENIENCES: [f64; 4] = [0.15, 0.3, 0.5, 0.7];
const SWAPS: usize = 300;

/// An honest validator's stake, and a bit for each of its bands.
pub(super) type Keeper = (f64, u128);

/// A bit for each of so many `released` among the `bands`, with which the builder serves the most of the `keepers`.
pub(super) fn best_bands(
    rng: &mut SeededRng,
    keepers: &[Keeper],
    bands: usize,
    released: usize,
) -> u128 {
    let mut best = (-1.0, 0);
    for lenience in LENIENCES {
        let first = rng.choose((0..bands).collect(), released);
        let (mut chosen, mut free_from) =
            (first.iter().map(|band| 1_u128 << band).sum(), vec![0; bands]);
        for swap in 0..SWAPS {
            if served(keepers, chosen) > best.0 {
                best = (served(keepers, chosen), chosen);
            }
            let lenience = lenience * (1.05 - swap as f64 / SWAPS as f64);
            for is_adding in [true, false] {
                let at_stake = at_stake(keepers, chosen, lenience);
                let sign = if is_adding { 1.0 } else { -1.0 };
                let candidates = (0..bands).filter(|&band| (chosen >> band & 1 == 0) == is_adding);
                let ranked = candidates.map(|band| {
                    (
                        free_from[band] <= swap,
                        sign * at_stake[band] * (1.0 + 0.1 * rng.unit()),
                        band,
                    )
                });
                let ranked = ranked.max_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
                let (.., band) =
                    ranked.expect("some bands are withheld, and one has just been added");
                chosen ^= 1 << band;
                free_from[band] = swap + rng.within(1..6) as usize;
            }
        }
    }
    best.1
}

fn served(keepers: &[Keeper], chosen: u128) -> f64 {
    keepers.iter().filter(|(_, bands)| bands & !chosen == 0).map(|(stake, _)| stake).sum()
}

/// What the keepers of each band have earned with the `chosen` ones.
fn at_stake(keepers: &[Keeper], chosen: u128, lenience: f64) -> [f64; 128] {
    let mut sums = [0.0; 128];
    for &(stake, mut bands) in keepers {
        let earned = stake * lenience.powi((bands & !chosen).count_ones() as i32);
        while bands != 0 {
            sums[bands.trailing_zeros() as usize] += earned;
            bands &= bands - 1;
        }
    }
    sums
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_search_serves_a_tenth_of_a_hundred_who_keep_twelve_bands() {
        let mut rng = SeededRng::new(1, "best bands", 0);
        let keeper =
            |_| (1.0, rng.choose((0..128).collect(), 12).iter().map(|band| 1_u128 << band).sum());
        let keepers = Vec::from_iter((0..66).map(keeper));
        let chosen = best_bands(&mut rng, &keepers, 128, 63);
        assert_eq!(chosen.count_ones(), 63);
        // A random choice serves none, and a count allows for fewer than 16.
        assert!((10.0..16.0).contains(&served(&keepers, chosen)), "{}", served(&keepers, chosen));
    }
}
