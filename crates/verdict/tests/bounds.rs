//! Holds the tail bounds against exact sums and random trials, which share no arithmetic with them.
//!
//! An error of 1e-9 cannot be sampled, so the sums show the tails and the trials show that the sums
//! are of the right thing. Each bound must also be nearly tight, since slack costs time.

use larkspur_verdict::{Count, ERROR_MAX, Premises, odds};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

/// Each kind of count has this much of the error.
const QUARTER: f64 = ERROR_MAX / 4.0;

/// Listeners at every size at which the number of bands has just doubled, and at some between and
/// beyond. Each knows every colluder, and a share of the rest.
fn all_premises() -> Vec<Premises> {
    let sizes: [u32; 11] = [256, 300, 511, 512, 1024, 1250, 2048, 4096, 8192, 10_000, 20_000];
    let of_size = |validators: u32| {
        [(60, 100), (60, 70), (50, 80), (34, 100), (34, 30)].map(|(colluding, known)| {
            let colluders = validators * colluding / 100;
            Premises {
                validators,
                colluders,
                committee: 400.min(validators / 2),
                known: colluders + (validators - 1 - colluders) * known / 100,
                bands: 1 << (validators / 64).min(128).ilog2(),
            }
        })
    };
    sizes.map(of_size).concat()
}

/// The fewest bands that a builder must withhold, and the number of ways to choose them.
fn unheld(premises: &Premises) -> (u32, f64) {
    let unheld = u32::from(premises.bands) / 2 + 1;
    (unheld, ways(premises.bands.into(), unheld))
}

fn ways(all: u32, chosen: u32) -> f64 {
    (0..chosen).map(|it| f64::from(all - it) / f64::from(it + 1)).product()
}

/// The chances of 0 to `most` successes, from the `ratio` of each chance to the one before it.
/// `mode` is a likely number, from which it works outwards so that nothing overflows.
fn distribution(most: u32, mode: u32, ratio: impl Fn(f64) -> f64) -> Vec<f64> {
    let mut weights = vec![1.0; most as usize + 1];
    (mode as usize..most as usize).for_each(|it| weights[it + 1] = weights[it] * ratio(it as f64));
    for it in (0..mode as usize).rev() {
        weights[it] = if weights[it + 1] > 0.0 { weights[it + 1] / ratio(it as f64) } else { 0.0 };
    }
    let sum: f64 = weights.iter().sum();
    weights.iter().map(|weight| weight / sum).collect()
}

/// The chances that `drawn` of `all` include 0, 1, 2, ... of the `marked` ones.
fn hypergeometric(drawn: u32, marked: u32, all: u32) -> Vec<f64> {
    let mode = (drawn + 1) * (marked + 1) / (all + 2);
    let [draws, marks, all] = [drawn, marked, all].map(f64::from);
    let ratio = |it: f64| {
        (marks - it) * (draws - it) / (it + 1.0) / (all - marks - draws + it + 1.0).max(0.0)
    };
    distribution(drawn.min(marked), mode, ratio)
}

fn at_least(chances: &[f64], successes: u32) -> f64 {
    chances.iter().skip(successes as usize).sum()
}

#[test]
fn the_number_of_choices_agrees_with_pascals_triangle() {
    let mut row = vec![1.0f64];
    for all in 0..=128 {
        for (ways, chosen) in row.iter().zip(0..) {
            assert!((odds::ln_choose(all, chosen) - ways.ln()).abs() < 1e-9, "{all}, {chosen}");
        }
        row = [&[0.0], &row[..], &[0.0]].concat().windows(2).map(|it| it[0] + it[1]).collect();
    }
}

#[test]
fn the_bound_on_a_sample_is_never_below_the_exact_tail_and_is_close_far_out() {
    let small = (1..=12).flat_map(|all| (0..=all).map(move |marked| (marked, all)));
    for (marked, all) in small.chain(all_premises().iter().map(|it| (it.colluders, it.validators)))
    {
        for drawn in (0..=12).map(|twelfths| all * twelfths / 12).chain([all.min(65)]) {
            let (chances, mut exact) = (hypergeometric(drawn, marked, all), 0.0);
            for found in (0..=drawn).rev() {
                exact += chances.get(found as usize).unwrap_or(&0.0);
                let bound = odds::ln_at_least(found, drawn, marked, all).exp();
                let case = (found, drawn, marked, all);
                assert!(bound >= exact * (1.0 - 1e-8) - 1e-290, "{case:?}: {bound:e}, {exact:e}");
                assert!(exact > 1e-9 || bound <= exact * 1.03 + 1e-290, "{case:?}: {bound:e}");
                assert!(found * all > drawn * marked || bound == 1.0, "{case:?}: {bound:e}");
            }
        }
    }
}

#[test]
fn the_bound_on_a_sample_is_the_geometric_series_of_its_first_two_terms() {
    let chances = hypergeometric(10, 12, 20);
    for found in 7..10 {
        let (first, second) = (chances[found as usize], chances[found as usize + 1]);
        let bound = odds::ln_at_least(found, 10, 12, 20).exp();
        assert!((bound - first / (1.0 - second / first)).abs() < 1e-12, "{found}");
    }
}

/// Whether `count` passes once it has polled `polls` peers, of whom `says_yes` picks some by turn.
fn passes(mut count: Count, polls: u32, says_yes: impl Fn(u32) -> bool) -> bool {
    for turn in 0..polls {
        let peer = count.next_to_poll().unwrap();
        assert!(!says_yes(turn) || count.said_yes(peer));
    }
    count.passes()
}

/// The fewest of `most` yeses that pass, or one more than `most`.
fn fewest_to_pass(most: u32, passes: impl Fn(u32) -> bool) -> u32 {
    Vec::from_iter(0..=most).partition_point(|&yeses| !passes(yeses)) as u32
}

#[test]
fn colluders_are_unlikely_to_fill_any_round_of_a_count_of_custodians() {
    all_premises().into_par_iter().for_each(|premises| {
        let Premises { validators, colluders, committee, .. } = premises;
        let (bands, (unheld, choices)) = (u32::from(premises.bands), unheld(&premises));
        let custodians =
            (0..bands).map(|band| (band..validators).step_by(bands as usize).collect());
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let count = Count::of_custodians(&mut rng, &premises, custodians.collect());
        let tries = choices * f64::from(validators.div_ceil(bands) * (committee + 1));
        for rounds in [1, 7, 20, 41, validators / bands] {
            // The held bands all say "yes". The colluders have the last turns of the others, so that
            // no earlier round is better for them.
            let polled = unheld * rounds;
            let needed = fewest_to_pass(polled, |yeses| {
                let is_colluder = |turn| turn / bands * unheld + turn % bands >= polled - yeses;
                let says_yes = |turn| turn % bands >= unheld || is_colluder(turn);
                passes(count.clone(), bands * rounds, says_yes)
            });
            let chances = hypergeometric(polled, colluders, validators);
            let error = |yeses| tries * at_least(&chances, yeses);
            assert!(error(needed) <= QUARTER, "{premises:?}, {rounds}");
            assert!(error(needed - 1) > QUARTER / 1.03, "{premises:?}, {rounds}");
        }
    });
}

#[test]
fn colluders_are_unlikely_to_fill_any_beginning_of_a_count_of_members() {
    all_premises().into_par_iter().for_each(|premises| {
        let Premises { validators, colluders, committee, .. } = premises;
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let count = Count::of_members(&mut rng, &premises, (0..committee).collect());
        for polled in [1, 30, 60, 100, committee] {
            let needed = fewest_to_pass(polled, |yeses| {
                passes(count.clone(), polled, |turn| turn >= polled - yeses)
            });
            let chances = hypergeometric(polled, colluders, validators);
            let error = |yeses| f64::from(committee) * at_least(&chances, yeses);
            assert!(error(needed) <= QUARTER, "{premises:?}, {polled}");
            assert!(error(needed - 1) > QUARTER / 1.03, "{premises:?}, {polled}");
        }
    });
}

#[test]
fn in_trials_a_count_is_far_from_passing_on_the_bands_with_the_most_colluders() {
    all_premises().into_par_iter().for_each(|premises| {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for _ in 0..20 {
            let mut bands = vec![Vec::new(); premises.bands.into()];
            for peer in 0..premises.validators {
                bands[rng.random_range(0..premises.bands) as usize].push(peer);
            }
            // The builder withholds the bands with the most colluders. In the others all say "yes".
            let colludes = |peer: &&u32| **peer < premises.colluders;
            bands.sort_by_cached_key(|peers| peers.iter().filter(colludes).count());
            let mut says_yes = Vec::from_iter((0..premises.validators).map(|it| colludes(&&it)));
            let held = &bands[..bands.len() - unheld(&premises).0 as usize];
            held.iter().flatten().for_each(|&peer| says_yes[peer as usize] = true);
            bands.shuffle(&mut rng);
            let mut count = Count::of_custodians(&mut rng, &premises, bands);
            while let Some(peer) = count.next_to_poll() {
                assert!(!says_yes[peer as usize] || count.said_yes(peer));
            }
            assert!(!count.passes(), "{premises:?}");
        }
    });
}
