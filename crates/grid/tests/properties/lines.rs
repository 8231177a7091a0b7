//! An honest builder's grid: rebuilding lines and the blob, and proving cells.

use std::collections::BTreeMap;

use larkspur_grid::*;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::{Case, cases, choose, column, context, noise, row};

fn all_lines(shape: Shape) -> impl Iterator<Item = LineId> {
    (0..shape.height() as u16).map(row).chain((0..shape.side().get() as u16).map(column))
}

fn pick_line(shape: Shape, pick: Index) -> LineId {
    all_lines(shape).nth(pick.index(all_lines(shape).count())).unwrap()
}

fn rebuild_from_any_half(case: Case, grid: &Grid, id: LineId) {
    let half = case.any_half(id.axis());
    let cells = half.iter().map(|&index| (index, grid.cell(id.position(index))));
    let too_few = Line::rebuild(grid.manifest(), id, cells.clone().skip(1));
    assert!(matches!(too_few, Err(Error::TooFewShards { .. })));
    assert_eq!(Line::rebuild(grid.manifest(), id, cells), Ok(grid.line(id)));
}

/// Rebuilds rows and columns in turn until nothing more can be, and counts the missing cells.
fn cells_lost(grid: &Grid, is_withheld: impl Fn(Position) -> bool) -> usize {
    let side = grid.manifest().context().side;
    let indexes = 0..side.get() as u16;
    let positions = indexes.clone().flat_map(|r| indexes.clone().map(move |c| row(r).position(c)));
    let mut held: BTreeMap<Position, Vec<u8>> =
        positions.filter(|&at| !is_withheld(at)).map(|at| (at, grid.cell(at).to_vec())).collect();
    loop {
        let before = held.len();
        for id in all_lines(side.square()) {
            let cells = indexes.clone().filter_map(|i| Some((i, &held.get(&id.position(i))?[..])));
            if let Ok(line) = Line::rebuild(grid.manifest(), id, cells) {
                held.extend(indexes.clone().map(|i| (id.position(i), line.cell(i).to_vec())));
            }
        }
        if held.len() == before {
            return side.get() * side.get() - before;
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn any_half_of_a_line_rebuilds_it(case in cases(), line: Index) {
        rebuild_from_any_half(case, &case.grid(), pick_line(case.shape(), line));
    }

    #[test]
    fn one_wrong_cell_fails_the_rebuilt_line(case in cases(), line: Index) {
        let (grid, id) = (case.grid(), pick_line(case.shape(), line));
        let half = case.any_half(id.axis());
        let wrong = noise(!case.seed, CELL_BYTES);
        let cells = half[1..].iter().map(|&index| (index, grid.cell(id.position(index))));
        let rebuilt = Line::rebuild(grid.manifest(), id, cells.chain([(half[0], &wrong[..])]));
        prop_assert_eq!(rebuilt, Err(Error::WrongRoot));
    }

    #[test]
    fn any_half_of_the_columns_rebuilds_the_blob(case in cases()) {
        let grid = case.grid();
        let columns: Vec<Line> = case.any_half(Axis::Row).into_iter().map(|c| grid.line(column(c))).collect();
        prop_assert!(rebuild_blob(grid.manifest(), &columns[1..]).is_err());
        prop_assert_eq!(rebuild_blob(grid.manifest(), &columns), Ok(case.blob()));
    }

    #[test]
    fn the_layout_locates_any_range_of_the_blob(case in cases(), start: Index, count: Index) {
        let (grid, start) = (case.grid(), start.index(case.length + 1));
        let end = start + count.index(case.length + 10);
        let parts = grid.manifest().layout().locate(start..end);
        let found: Vec<u8> = parts
            .flat_map(|(at, range)| grid.line(LineId::Column(at)).data()[range].to_vec())
            .collect();
        prop_assert_eq!(&found, &case.blob()[start..end.min(case.length)]);
    }

    #[test]
    fn a_changed_bit_position_or_slot_fails_verification(
        log in 4..=6_usize, squares in 1..=3_usize, line: Index, cell: Index, count in 1..=2_u16, bit: Index,
    ) {
        let case = Case::full(Side::new(1 << log).unwrap());
        let case = Case { length: squares * case.length, ..case };
        let (grid, id, height) = (case.grid(), pick_line(case.shape(), line), case.shape().height() as u16);
        let (manifest, first) = (grid.manifest(), cell.index(case.shape().cells(id.axis())) as u16 / count * count);
        let mut proven = grid.line(id).prove(first, count);
        let verified = manifest.verify(id, first, count, &proven).unwrap();
        prop_assert!(verified.cells().all(|(index, cell)| cell == grid.cell(id.position(index))));
        prop_assert_eq!(verified.cells().count(), usize::from(count));

        for other in (0..4 * height).filter(|&other| other != first) {
            prop_assert!(manifest.verify(id, other, count, &proven).is_err());
        }
        for other in all_lines(case.shape()).chain([row(height), column(case.side.get() as u16)]) {
            prop_assert_eq!(manifest.verify(other, first, count, &proven).is_ok(), other == id);
        }
        for other in [0, 3 - count, 3, u16::MAX] {
            prop_assert!(manifest.verify(id, first, other, &proven).is_err());
        }
        let next_slot = Grid::commit(Context { slot: 8, ..context(case.side) }, &case.blob());
        prop_assert!(next_slot.unwrap().manifest().verify(id, first, count, &proven).is_err());

        let bit = bit.index(proven.len() * 8);
        proven[bit / 8] ^= 1 << (bit % 8);
        prop_assert_eq!(manifest.verify(id, first, count, &proven), Err(Error::WrongRoot));
    }

    #[test]
    fn a_manifest_is_accepted_only_with_its_own_context_and_commitment(case in cases(), bit: Index) {
        let grid = case.grid();
        let (context, commitment) = (context(case.side), *grid.manifest().commitment());
        let mut bytes = grid.manifest().as_bytes().to_vec();
        prop_assert_eq!(Commitment::from_bytes(&commitment.to_bytes()), commitment);
        prop_assert!(Manifest::from_bytes(context, commitment, &bytes).is_ok());

        for other in [
            Context { slot: 8, ..context },
            Context { chain: [0; 32], ..context },
            Context { randomness: [0; 32], ..context },
            Context { side: Side::FULL, ..context },
        ] {
            prop_assert!(Manifest::from_bytes(other, commitment, &bytes).is_err());
        }
        let mut other = commitment.to_bytes();
        other[bit.index(Commitment::BYTES)] ^= 1;
        prop_assert!(Manifest::from_bytes(context, Commitment::from_bytes(&other), &bytes).is_err());
        let bit = bit.index(bytes.len() * 8);
        bytes[bit / 8] ^= 1 << (bit % 8);
        prop_assert_eq!(Manifest::from_bytes(context, commitment, &bytes), Err(Error::WrongManifest));
    }

    #[test]
    fn a_withheld_square_of_half_plus_one_is_lost_and_one_cell_less_is_not(
        log in 4..=5_usize, seed: u64,
    ) {
        let side = Side::new(1 << log).unwrap();
        let (grid, size) = (Case::full(side).grid(), side.half() + 1);
        let (rows, columns) = (choose(seed, size, side.get()), choose(!seed, size, side.get()));
        let in_square = |at: Position| rows.contains(&at.row.0) && columns.contains(&at.column.0);
        prop_assert_eq!(cells_lost(&grid, in_square), size * size);

        let released = row(rows[0]).position(columns[0]);
        prop_assert_eq!(cells_lost(&grid, |at| in_square(at) && at != released), 0);
    }
}

#[test]
fn at_every_size_all_columns_pass_and_lines_are_rebuilt() {
    for case in (4..=9).map(|log| Case::full(Side::new(1_usize << log).unwrap())) {
        let (grid, last) = (case.grid(), case.side.get() as u16 - 1);
        for id in (0..=last).map(column) {
            Line::from_data(grid.manifest(), id, grid.line(id).data()).unwrap();
        }
        rebuild_from_any_half(case, &grid, row(last));
        rebuild_from_any_half(case, &grid, column(last));
    }
}

#[test]
fn impossible_sides_and_lengths_are_refused() {
    for side in [0, 8, 48, 2048, 1 << 16 | 16] {
        assert_eq!(Side::new(side), Err(Error::BadSide(side)));
    }
    let too_long =
        Grid::commit(context(Side::MIN), &noise(0, Side::MIN.tallest_capacity_bytes() + 1));
    assert!(matches!(too_long, Err(Error::BlobTooLong { .. })));
}

/// If this fails, the change is one of protocol: nodes with and without it cannot work together.
#[test]
fn the_commitment_and_a_strand_root_are_pinned() {
    let case = Case { length: 20_000, ..Case::full(Side::MIN) };
    let layout =
        StrandLayout::new(&context(case.side), case.side.used_rows(case.length), 2, 2).unwrap();
    let strand =
        Strand::extend(layout, 200, &StrandEncoder::new(layout, &case.blob()).strands(200..201)[0]);
    let pinned = [&case.grid().manifest().commitment().to_bytes()[..], &strand.root()].concat();
    assert_eq!(
        blake3::hash(&pinned).to_hex().as_str(),
        "543d48ad346e8bf391bb29e74c044b672b0497188cb3d900d65eb6dc73ec34b4"
    );
}
