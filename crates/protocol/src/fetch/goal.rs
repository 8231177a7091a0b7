//! What can be fetched, seen as *units*: datagrams of which any large enough subset will do.

use std::ops::Range;

use larkspur_grid::{
    Axis, CELL_BYTES, Context, Line, LineId, Manifest, Shape, page_count, pages_needed,
};
use larkspur_wire::{Band, Cells, Fetch, Message};

use crate::machine::{Op, Work};

/// One thing to fetch, and the way to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Goal {
    /// The manifest, from anybody. A unit is a page.
    Manifest,
    /// A line, from its own custodians. A unit is a pair of its cells.
    Line(LineId),
    /// An even line and the next, from the custodians of the lines that cross them. A unit is the
    /// pair of cells where one of those does.
    Across(LineId),
    /// A column or a row, from the custodians of columns. A unit is a pair of its cells with no
    /// proof, which saves bytes, but one wrong unit has the line refused at the end.
    Bare(LineId),
}

/// Those who can be asked for a unit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Holders {
    Anybody,
    Of(Band),
}

fn crossing(line: LineId, index: u16) -> LineId {
    LineId::new(if line.axis() == Axis::Row { Axis::Column } else { Axis::Row }, index)
}

impl Goal {
    /// The goal that gets `line`, and its neighbour, from the lines that cross it.
    pub fn across(line: LineId) -> Self {
        Self::Across(LineId::new(line.axis(), line.index() & !1))
    }

    /// The goal that gets `line` with proofs from the custodians of columns.
    pub fn proven(line: LineId) -> Self {
        if line.axis() == Axis::Column { Self::Line(line) } else { Self::across(line) }
    }

    /// The two goals that a pair of cells can be a unit of, each with the unit's number.
    pub fn served_by(cells: &Cells) -> [(Self, u16); 2] {
        let across = Self::Across(crossing(cells.line, cells.first));
        [(Self::Line(cells.line), cells.first / 2), (across, cells.line.index())]
    }

    /// Whether its units are spread over many bands, each of which has only a few.
    pub fn is_scattered(self) -> bool {
        matches!(self, Self::Across(_) | Self::Bare(LineId::Row(_)))
    }

    /// Whether enough of its units have holders. Too few rows of a tall grid are kept to rebuild a column.
    pub fn has_holders(self, shape: Shape) -> bool {
        shape.is_square() || !matches!(self, Self::Across(LineId::Column(_)))
    }

    /// How many units there are in a grid of this `shape`, and how many are enough.
    pub fn units(self, shape: Shape) -> (usize, usize) {
        match self {
            Self::Manifest => (page_count(shape), pages_needed(shape)),
            Self::Line(line) | Self::Bare(line) => {
                (shape.half(line.axis()), shape.half(line.axis()) / 2)
            }
            Self::Across(line) => (shape.cells(line.axis()), shape.half(line.axis())),
        }
    }

    /// The units that nobody need send, because they lie in rows that the blob leaves empty.
    pub fn zero_units(self, manifest: &Manifest) -> Range<usize> {
        let (used, half) = (manifest.layout().used_rows(), manifest.context().side.half());
        let data_rows = manifest.shape().data_rows();
        let is_empty = |row: LineId| (used..data_rows).contains(&row.index().into());
        match self {
            Self::Line(LineId::Column(_)) | Self::Bare(LineId::Column(_)) => {
                used.div_ceil(2)..data_rows / 2
            }
            Self::Across(LineId::Column(_)) => used..data_rows,
            Self::Line(row) | Self::Bare(row) if is_empty(row) => 0..half / 2,
            Self::Across(row) if is_empty(row) => 0..half,
            _ => 0..0,
        }
    }

    /// Who has `unit`.
    pub fn holders(self, context: &Context, unit: u16) -> Holders {
        match self {
            Self::Manifest => Holders::Anybody,
            Self::Line(line) => Holders::Of(Band::of_line(context, line)),
            Self::Across(line) => Holders::Of(Band::of_line(context, crossing(line, unit))),
            Self::Bare(line) => {
                Holders::Of(Band::of_line(context, LineId::Column(line.position(2 * unit).column)))
            }
        }
    }

    /// The request for some units that have the same holders.
    pub fn request(self, slot: u64, units: Range<u16>) -> Message {
        let (first, count) = (units.start, units.end - units.start);
        match self {
            Self::Manifest => Message::FetchPages { slot, first, count },
            Self::Line(line) | Self::Bare(line) => {
                let (first, count, bare) = (2 * first, 2 * count, self == Self::Bare(line));
                Message::Fetch(Fetch { slot, line, lines: 1, first, count, bare })
            }
            Self::Across(target) => {
                let (line, lines) = (crossing(target, first), count as u8);
                let first = target.index();
                Message::Fetch(Fetch { slot, line, lines, first, count: 2, bare: false })
            }
        }
    }

    /// The lines that it yields.
    pub fn lines(self) -> impl Iterator<Item = LineId> {
        let (first, count) = match self {
            Self::Manifest => (LineId::new(Axis::Row, 0), 0),
            Self::Line(line) | Self::Bare(line) => (line, 1),
            Self::Across(line) => (line, 2),
        };
        (0..count).map(move |step| LineId::new(first.axis(), first.index() + step))
    }

    /// Decodes and checks one of its lines from enough units.
    pub fn rebuild<'a>(
        self,
        manifest: &Manifest,
        line: LineId,
        units: impl Iterator<Item = (u16, &'a [u8])>,
        work: &mut Work,
    ) -> larkspur_grid::Result<Line> {
        work.add(Op::Decode, manifest.shape().half_bytes(line.axis()));
        work.add(Op::BuildLine, manifest.shape().cells(line.axis()));
        let pairs = units.map(|(unit, pair)| (unit, pair.split_at(CELL_BYTES)));
        if matches!(self, Self::Across(_)) {
            let is_first = line.index().is_multiple_of(2);
            let cells = pairs.map(|(unit, (a, b))| (unit, if is_first { a } else { b }));
            Line::rebuild(manifest, line, cells)
        } else {
            let cells = pairs.flat_map(|(unit, (a, b))| [(2 * unit, a), (2 * unit + 1, b)]);
            Line::rebuild(manifest, line, cells)
        }
    }
}
