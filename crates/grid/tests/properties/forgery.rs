//! A dishonest builder commits to cells that are not a codeword.

use larkspur_grid::*;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::{Case, cases, column, context, noise, row};

/// Changes one bit of a column and codes it again, so that the column alone is still a codeword.
pub fn tamper(cells: &mut Cells, id: LineId, bit: usize) {
    let half = cells.shape().half(id.axis());
    let mut data: Vec<u8> =
        (0..half as u16).flat_map(|index| *cells.cell(id.position(index))).collect();
    data[bit / 8] ^= 1 << (bit % 8);
    let coded = code::encode(half, CELL_BYTES, &data, 0..2 * half);
    for (index, cell) in (0..).zip(coded.as_chunks().0) {
        *cells.cell_mut(id.position(index)) = *cell;
    }
}

pub fn forge(case: Case, change: impl FnOnce(&mut Cells)) -> Grid {
    let mut cells = extend(case.side, &case.blob()).unwrap();
    change(&mut cells);
    Grid::commit_cells(context(case.side), case.length, cells).unwrap()
}

fn check(grid: &Grid, id: LineId) -> Result<Line> {
    Line::from_data(grid.manifest(), id, grid.line(id).data())
}

fn columns(side: Side) -> impl Iterator<Item = LineId> {
    (0..side.get() as u16).map(column)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn the_columns_that_pass_belong_to_one_blob(
        case in cases(), changes in prop::collection::vec(any::<(Index, Index)>(), 1..4),
    ) {
        let bits = 8 * Layout::new(case.side, case.length).column_bytes();
        let grid = forge(case, |cells| {
            for (index, bit) in changes {
                tamper(cells, column(index.index(case.side.get()) as u16), bit.index(bits));
            }
        });
        let passing: Vec<Line> = columns(case.side).filter_map(|id| check(&grid, id).ok()).collect();
        let blob = rebuild_blob(grid.manifest(), &passing).unwrap();
        for half in passing.windows(case.side.half()) {
            prop_assert_eq!(&rebuild_blob(grid.manifest(), half).unwrap(), &blob);
        }
    }

    #[test]
    fn one_wrong_bit_in_a_parity_column_fails_it_and_no_other(
        case in cases(), index: Index, bit: Index,
    ) {
        let forged = column((case.side.half() + index.index(case.side.half())) as u16);
        let bits = 8 * Layout::new(case.side, case.length).column_bytes();
        let grid = forge(case, |cells| tamper(cells, forged, bit.index(bits)));
        for id in columns(case.side) {
            prop_assert_eq!(check(&grid, id).err(), (id == forged).then_some(Error::WrongFingerprint));
        }
    }

    #[test]
    fn a_column_that_is_not_a_codeword_fails_from_any_half(case in cases(), cell: Index) {
        let id = column(3);
        let position = id.position(cell.index(case.shape().height()) as u16);
        let grid = forge(case, |cells| cells.cell_mut(position)[0] ^= 1);
        let cells = case.any_half(Axis::Column).into_iter().map(|index| (index, grid.cell(id.position(index))));
        prop_assert_eq!(Line::rebuild(grid.manifest(), id, cells), Err(Error::WrongRoot));
    }
}

#[test]
fn without_fingerprints_two_readers_get_different_blobs() {
    let case = Case::full(Side::MIN);
    let grid = forge(case, |cells| tamper(cells, column(15), 0));
    let accept =
        |id| Line::from_data_without_fingerprint(grid.manifest(), id, grid.line(id).data());
    let accepted: Vec<Line> = columns(case.side).map(|id| accept(id).unwrap()).collect();

    let (left, right) = accepted.split_at(case.side.half());
    assert_eq!(rebuild_blob(grid.manifest(), left), Ok(case.blob()));
    assert_ne!(rebuild_blob(grid.manifest(), right).unwrap(), case.blob());
    assert_eq!(check(&grid, column(15)), Err(Error::WrongFingerprint));
}

#[test]
fn data_hidden_below_the_used_rows_fails_every_column() {
    let case = Case::full(Side::MIN);
    let cells = extend(case.side, &case.blob()).unwrap();
    let grid = Grid::commit_cells(context(case.side), case.length / 2, cells).unwrap();
    assert!(columns(case.side).all(|id| check(&grid, id) == Err(Error::DataInUnusedRows)));
}

#[test]
fn rows_of_another_blob_match_their_roots_but_cannot_be_filled_from_columns() {
    let case = Case::full(Side::MIN);
    let [rows, columns] =
        [noise(99, case.length), case.blob()].map(|blob| extend(case.side, &blob));
    let grid = Grid::commit_axes(context(case.side), case.length, rows.unwrap(), columns.unwrap());
    let grid = grid.unwrap();
    assert!(check(&grid, row(2)).is_ok() && check(&grid, column(2)).is_ok());

    let from_columns = (0..16).map(|index| (index, grid.cell(row(2).position(index))));
    assert_eq!(Line::rebuild(grid.manifest(), row(2), from_columns), Err(Error::WrongRoot));
}
