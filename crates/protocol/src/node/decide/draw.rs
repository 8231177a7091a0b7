//! Drawing a node's samples.
//!
//! The samples are stratified: every column band gets the same number, and what is left over goes to
//! bands chosen at random, one each. Within a band they are uniform. A custodian therefore knows how
//! many cells an honest node can need of it, and nobody learns which.
//!
//! That is no weaker than drawing from the whole grid. If band `i` has a share `p_i` of its cells
//! available, and those average `p`, then `k` samples all succeed with a chance of at most `p^k`:
//! by the inequality of the means for the bands' equal parts, and by Maclaurin's for the rest.
//!
//! Invariant: the samples are distinct, and every cell of the grid is as likely as any other.

use larkspur_grid::{Axis, Column, Context, Position, Row};
use larkspur_wire::Band;
use rand::Rng;
use rand::seq::{SliceRandom, index};

/// Draws `count` cells of a grid of `context` that has this `height`, or all of them if it has no more.
pub(super) fn samples(
    rng: &mut impl Rng,
    context: &Context,
    height: usize,
    count: usize,
) -> Vec<Position> {
    let count = count.min(context.side.get() * height);
    let mut bands: Vec<_> = Band::all(context, Axis::Column).collect();
    bands.shuffle(rng);
    let (each, left_over) = (count / bands.len(), count % bands.len());
    let mut samples = Vec::with_capacity(count);
    for (turn, band) in bands.into_iter().enumerate() {
        let cells = height * usize::from(band.width);
        let drawn = index::sample(rng, cells, each + usize::from(turn < left_over));
        samples.extend(drawn.iter().map(|cell| Position {
            row: Row((cell % height) as u16),
            column: Column(band.index * band.width + (cell / height) as u16),
        }));
    }
    assert_eq!(samples.len(), count);
    samples
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use larkspur_grid::Side;
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const DRAWS: usize = 20_000;

    /// Many nodes' draws of `count` samples from a grid of 32x32 cells in so many `bands`.
    fn draws(bands: u16, count: usize) -> impl Iterator<Item = Vec<Position>> {
        let side = Side::new(32).unwrap();
        let context = Context { bands, ..Context::square([0; 32], 0, [0; 32], side) };
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        (0..DRAWS).map(move |_| samples(&mut rng, &context, 32, count))
    }

    #[test]
    fn the_samples_are_distinct_and_no_band_has_more_than_its_share() {
        for (bands, count) in [(1, 75), (8, 5), (8, 75), (8, 1024), (4, 2000)] {
            for drawn in draws(bands, count).take(20) {
                let count = count.min(1024);
                assert_eq!(drawn.iter().collect::<BTreeSet<_>>().len(), count);
                let in_band =
                    |band| drawn.iter().filter(|it| it.column.0 * bands / 32 == band).count();
                assert_eq!((0..bands).map(in_band).max(), Some(count.div_ceil(bands.into())));
            }
        }
    }

    #[test]
    fn samples_range_over_the_whole_height() {
        let context = Context { bands: 4, ..Context::square([0; 32], 0, [0; 32], Side::MIN) };
        let drawn = samples(&mut ChaCha8Rng::seed_from_u64(1), &context, 48, usize::MAX);
        let cell = |at: u16| Position { row: Row(at / 16), column: Column(at % 16) };
        assert_eq!(BTreeSet::from_iter(drawn), (0..48 * 16).map(cell).collect());
    }

    #[test]
    fn every_cell_is_as_likely_as_any_other() {
        let mut hits = [[0.0; 32]; 32];
        for Position { row, column } in draws(8, 5).flatten() {
            hits[usize::from(row.0)][usize::from(column.0)] += 1.0;
        }
        let mean = (5 * DRAWS) as f64 / 1024.0;
        let chi_squared: f64 =
            hits.as_flattened().iter().map(|it| (it - mean) * (it - mean) / mean).sum();
        // Four deviations on either side of the 1,023 degrees of freedom.
        assert!((840.0..1210.0).contains(&chi_squared), "{chi_squared}");
    }

    #[test]
    fn no_way_of_withholding_a_quarter_of_the_cells_does_better_than_against_independent_draws() {
        let patterns: [fn(u16, u16) -> bool; 4] = [
            |row, column| row < 16 && column < 16,
            |row, column| row < 16 && column % 2 == 0,
            |row, _| row < 8,
            |_, column| column < 8,
        ];
        for (is_withheld, count) in patterns.into_iter().flat_map(|it| [(it, 5), (it, 11)]) {
            let passes =
                |it: &Vec<Position>| !it.iter().any(|it| is_withheld(it.row.0, it.column.0));
            let passed = draws(8, count).filter(passes).count() as f64;
            let bound = DRAWS as f64 * 0.75_f64.powi(count as i32);
            assert!(passed < bound + 4.0 * bound.sqrt(), "{passed} passed, against {bound}");
        }
    }
}
