//! Grids that are taller than a square, up to the tallest.

use larkspur_grid::*;

use crate::seeding::seed_a_band;
use crate::{Case, column, context, row};

fn sides() -> impl Iterator<Item = Side> {
    (4..=10).map(|log| Side::new(1_usize << log).unwrap())
}

#[test]
fn the_height_grows_by_squares() {
    for side in sides() {
        let (square, tallest) = (side.capacity_bytes(), side.tallest_capacity_bytes());
        let squares = |length| Shape::new(side, length).height() / side.get();
        assert_eq!([0, square, square + 1, 2 * square + 1].map(squares), [1, 1, 2, 3]);
        assert_eq!([tallest, usize::MAX].map(squares), [tallest / square; 2]);
    }
}

#[test]
fn the_field_has_every_strand_of_every_height() {
    for side in sides() {
        let (lane_width, split) = if side == Side::MAX { (8, 4) } else { (4, 2) };
        for rows in 1..=side.used_rows(usize::MAX) {
            let layout = StrandLayout::new(&context(side), rows, lane_width, split).unwrap();
            let (count, needed) = (layout.strand_count(), layout.needed());
            assert!(count <= code::shard_limit(needed) && 2 * count >= 7 * needed);
            assert!(count.is_multiple_of(256));
        }
    }
}

#[test]
fn the_tallest_grid_of_the_least_side_is_seeded_and_proven() {
    let tallest = Side::MIN.tallest_capacity_bytes();
    for length in [tallest / 2 + 1, tallest] {
        let case = Case { length, ..Case::full(Side::MIN) };
        let (grid, blob) = (Grid::of_blob(context(case.side), case.blob()).unwrap(), case.blob());
        let (manifest, last) = (grid.manifest(), case.shape().height() as u16 - 1);
        for (id, cell) in [(column(15), last), (column(2), 5000), (row(last), 15)] {
            let line = Line::from_data(manifest, id, grid.line(id).data()).unwrap();
            let (single, pair) = (line.prove(cell, 1), line.prove(cell & !1, 2));
            assert!(manifest.verify(id, cell, 1, &single).is_ok());
            assert!(manifest.verify(id, cell & !1, 2, &pair).is_ok() && pair.len() <= 1312);
            assert!(manifest.verify(id, cell ^ 1024, 1, &single).is_err());
        }
        let bytes = length - 10..length;
        let around = &blob[manifest.layout().whole_columns(&bytes)];
        let proof = Inclusion::prove(manifest, bytes.clone(), around).unwrap();
        proof.verify(manifest.context(), manifest.commitment(), bytes.start, &blob[bytes]).unwrap();
    }
    seed_a_band(Case { length: tallest / 2 + 1, ..Case::full(Side::MIN) }, (4, 2));
}

#[test]
fn pages_and_strands_over_the_capacity_are_refused_and_a_stored_manifest_is_not() {
    let case = Case { length: 100_000, ..Case::full(Side::MIN) };
    let grid = case.grid();
    let (commitment, page) = (*grid.manifest().commitment(), Pages::new(grid.manifest()).page(0));
    let with = |capacity| Context { capacity, ..context(case.side) };
    assert_eq!(check_page(&with(100_000), &commitment, 0, &page), Ok(()));
    let too_long = Error::BlobTooLong { length: 100_000, capacity: 99_999 };
    assert_eq!(check_page(&with(99_999), &commitment, 0, &page), Err(too_long));
    assert_eq!(Manifest::from_pages(with(99_999), commitment, [(0, &page[..])]), Err(too_long));
    assert!(Manifest::from_bytes(with(99_999), commitment, grid.manifest().as_bytes()).is_ok());
    let layout = |rows| StrandLayout::new(&with(100_000), rows, 4, 2);
    assert!(layout(25).is_ok() && layout(26).is_err());
}
