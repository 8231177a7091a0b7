//! The cells that a builder keeps back, and how many more it can part with.
//!
//! A line of which half is out is as good as all out, and that may free lines that cross it. What
//! is left when this stops is the reserve. As long as it has any cell, nobody can rebuild the blob by
//! decoding lines, even if every cell that was ever released has reached an honest node.

use std::collections::BTreeMap;

use fixedbitset::FixedBitSet;
use larkspur_grid::{Axis, Column, Context, LineId, Position, Row, Shape};
use larkspur_protocol::Custodians;
use larkspur_wire::Band;

use super::best_bands::best_bands;
use crate::adversary::targets::weakest_bands;
use crate::population::Population;
use crate::scenario::Pattern;

#[derive(Clone)]
pub(super) struct Reserve {
    shape: Shape,
    cells: FixedBitSet,
    /// How many withheld cells each row has, and each column.
    counts: [Vec<usize>; 2],
    /// Whether a release has been refused. Later ones are then refused without the work of trying.
    is_spent: bool,
}

impl Reserve {
    /// What the builder of a slot keeps back, by the scenario's pattern.
    pub fn planned(population: &Population, context: &Context, custodians: &Custodians) -> Self {
        let (plan, shape) = (population.scenario().builder_plan(context.slot), context.tallest());
        let height = shape.height();
        let mut rng = population.rng("withheld", context.slot);
        let mut rows = |count| rng.choose((0..height as u16).collect(), count);
        let columns = withheld_columns(population, context, custodians);
        let crossings = |rows: Vec<u16>| -> Vec<Position> {
            let in_row =
                |row| columns.iter().map(move |&column| Position { row: Row(row), column });
            rows.into_iter().flat_map(in_row).collect()
        };
        let cells = match plan.pattern {
            Pattern::Square => crossings(rows(lines_withheld(height, plan.share.sqrt()))),
            Pattern::Rows => crossings(rows(lines_withheld(height, plan.share))),
            Pattern::Columns => crossings(rows(height)),
            Pattern::Random => {
                let all = shape.side().get() * height;
                let least = all + 1 - all / 4;
                let count = (plan.share * all as f64).ceil() as usize;
                let everything = crossings(rows(height));
                rng.choose(everything, if plan.share == 0.0 { least } else { count })
            }
        };
        Self::of(shape, cells)
    }

    /// What stays hidden if all but `cells`, which are distinct, is released.
    pub fn of(shape: Shape, cells: Vec<Position>) -> Self {
        let mut reserve = Self {
            shape,
            cells: FixedBitSet::with_capacity(shape.side().get() * shape.height()),
            counts: [Axis::Row, Axis::Column].map(|axis| vec![0; shape.lines(axis)]),
            is_spent: false,
        };
        for cell in cells {
            reserve.cells.insert(reserve.place(cell));
            lines_through(cell).into_iter().for_each(|line| *reserve.count_mut(line) += 1);
        }
        let lines = |axis| (0..shape.lines(axis) as u16).map(move |index| LineId::new(axis, index));
        let all = lines(Axis::Row).chain(lines(Axis::Column));
        let decodable = all.filter(|&line| reserve.count(line) <= shape.half(line.axis()));
        reserve.lose(decodable.flat_map(|line| cells_of(shape, line)).collect());
        reserve
    }

    /// Whether the blob can be rebuilt from what is out.
    pub fn is_empty(&self) -> bool {
        self.cells.is_clear()
    }

    /// Whether all of `line` is out.
    pub fn has_released(&self, line: LineId) -> bool {
        self.count(line) == 0
    }

    /// Releases `cells`, unless that would let the blob be rebuilt.
    pub fn release(&mut self, cells: impl Iterator<Item = Position>) -> bool {
        let hidden: Vec<_> = cells.filter(|&cell| self.cells[self.place(cell)]).collect();
        if hidden.is_empty() || self.is_spent {
            return hidden.is_empty();
        }
        let mut rest = self.clone();
        rest.lose(hidden);
        match rest.is_empty() {
            true => self.is_spent = true,
            false => *self = rest,
        }
        !self.is_spent
    }

    fn lose(&mut self, mut cells: Vec<Position>) {
        while let Some(cell) = cells.pop() {
            if !self.cells[self.place(cell)] {
                continue;
            }
            self.cells.remove(self.place(cell));
            for line in lines_through(cell) {
                *self.count_mut(line) -= 1;
                if self.count(line) == self.shape.half(line.axis()) {
                    cells.extend(cells_of(self.shape, line));
                }
            }
        }
    }

    fn place(&self, cell: Position) -> usize {
        usize::from(cell.row.0) * self.shape.side().get() + usize::from(cell.column.0)
    }

    fn count(&self, line: LineId) -> usize {
        self.counts[line.axis() as usize][usize::from(line.index())]
    }

    fn count_mut(&mut self, line: LineId) -> &mut usize {
        &mut self.counts[line.axis() as usize][usize::from(line.index())]
    }
}

/// The columns that the pattern of a slot touches. They come band by band, from those with the
/// fewest honest custodians, so that as few nodes as possible are left to say "no". Where validators keep
/// several bands, those that serve the most honest stake in full come last.
pub(in crate::adversary) fn withheld_columns(
    population: &Population,
    context: &Context,
    custodians: &Custodians,
) -> Vec<Column> {
    let (plan, side) = (population.scenario().builder_plan(context.slot), context.side);
    let count = match plan.pattern {
        Pattern::Square => lines_withheld(side.get(), plan.share.sqrt()),
        Pattern::Columns => lines_withheld(side.get(), plan.share)
            .next_multiple_of(Band::width(context, Axis::Column).into()),
        Pattern::Rows | Pattern::Random => side.get(),
    };
    let mut bands = weakest_bands(population, context, custodians);
    let mut keepers = BTreeMap::<u32, u128>::new();
    for (band, honest) in &bands {
        honest.iter().for_each(|peer| *keepers.entry(peer.0).or_default() |= 1 << band.index);
    }
    if keepers.values().any(|bands| bands.count_ones() > 1) {
        let with_stake = |(node, bands)| (population.stake(node) as f64, bands);
        let released =
            (side.get().saturating_sub(count)) / usize::from(Band::width(context, Axis::Column));
        let (rng, keepers) =
            (&mut population.rng("best bands", context.slot), keepers.into_iter().map(with_stake));
        let best = best_bands(rng, &Vec::from_iter(keepers), bands.len(), released);
        bands.sort_by_key(|(band, _)| best >> band.index & 1);
    }
    let lines = bands.into_iter().flat_map(|(band, _)| band.lines());
    lines.take(count).map(|line| Column(line.index())).collect()
}

fn lines_withheld(lines: usize, share: f64) -> usize {
    if share == 0.0 { lines / 2 + 1 } else { (share * lines as f64).ceil() as usize }
}

fn lines_through(cell: Position) -> [LineId; 2] {
    [LineId::Row(cell.row), LineId::Column(cell.column)]
}

pub(super) fn cells_of(shape: Shape, line: LineId) -> impl Iterator<Item = Position> {
    (0..shape.cells(line.axis()) as u16).map(move |index| line.position(index))
}

#[cfg(test)]
mod tests {
    use larkspur_grid::Side;

    use super::*;

    fn cell(row: u16, column: u16) -> Position {
        Position { row: Row(row), column: Column(column) }
    }

    fn square(length: u16) -> Reserve {
        let row = |row| (0..length).map(move |column| cell(row, column));
        Reserve::of(Side::MIN.square(), (0..length).flat_map(row).collect())
    }

    #[test]
    fn a_square_of_half_the_side_hides_nothing() {
        assert!(square(8).is_empty());
    }

    #[test]
    fn the_least_square_cannot_spare_a_single_cell() {
        let mut reserve = square(9);
        assert!(!reserve.release([cell(0, 0)].into_iter()));
        assert!(reserve.release([cell(0, 9)].into_iter()), "that one was out already");
        assert!(!reserve.is_empty());
    }

    #[test]
    fn a_larger_square_gives_up_lines_until_the_next_would_be_the_last() {
        let (mut reserve, column) = (square(11), |index| LineId::Column(Column(index)));
        let given =
            (0..11).filter(|&it| reserve.release(cells_of(Side::MIN.square(), column(it)))).count();
        assert_eq!(given, 2);
        assert!(reserve.has_released(column(1)) && !reserve.has_released(column(2)));
    }
}
