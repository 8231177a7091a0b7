//! What a line keeps in memory.
//!
//! A column of a nearly empty blob is a few cells, then zeros, then parity. A node of a small network has
//! all of the columns, and few of them are ever asked for. So such a *short* column keeps only its used
//! cells, and is extended again when somebody first needs its parity or a proof.
//!
//! Invariant: a short column gives the same cells, root and tree as one that was extended at once.

use std::cell::RefCell;
use std::sync::OnceLock;

use crate::code::{self, Extender};
use crate::geometry::{CELL_BYTES, Side};
use crate::hash::{Domain, Hash};
use crate::tree::LineTree;

/// A line is short if its data is no more than one part in so many of its first half.
const SHORT_PARTS: usize = 8;
const ZERO_CELL: &[u8] = &[0; CELL_BYTES];

thread_local! {
    /// The room in which short lines are extended. Fresh memory would cost more than the coding.
    static SCRATCH: RefCell<Extender> = RefCell::default();
}

/// A line's cells and their tree, which its copies share.
pub(crate) struct Body {
    side: Side,
    domain: Domain,
    root: Hash,
    /// The data of a short line, after which its first half is zero. It is empty in any other.
    data: Vec<u8>,
    is_zero: bool,
    whole: OnceLock<Whole>,
}

struct Whole {
    cells: Vec<u8>,
    tree: LineTree,
}

impl Whole {
    fn new(domain: Domain, cells: Vec<u8>) -> Self {
        Self { tree: LineTree::new(&domain.hash_chunks::<CELL_BYTES>(&cells)), cells }
    }
}

fn extend(side: Side, data: &[u8]) -> Vec<u8> {
    code::encode(side.half(), CELL_BYTES, data, 0..side.get())
}

pub(crate) fn is_zero(bytes: &[u8]) -> bool {
    bytes.iter().fold(0, |bits, byte| bits | byte) == 0
}

impl Body {
    /// The line whose first half is the whole cells of `data`, and then zeros.
    pub fn of_data(side: Side, domain: Domain, data: &[u8]) -> Self {
        if data.len() * SHORT_PARTS > side.half_line_bytes() {
            return Self::of_cells(side, domain, extend(side, data));
        }
        let is_zero = is_zero(data);
        let mut leaves = domain.hash_chunks::<CELL_BYTES>(data);
        leaves.resize(if is_zero { side.get() } else { side.half() }, domain.hash(ZERO_CELL));
        if !is_zero {
            SCRATCH.with_borrow_mut(|cells| {
                cells.reset(side.half(), CELL_BYTES);
                data.chunks(CELL_BYTES).for_each(|cell| cells.push(cell));
                cells.extend();
                leaves.extend(domain.hash_chunks::<CELL_BYTES>(cells.bytes()));
            });
        }
        let root = LineTree::root_of(&leaves);
        Self { side, domain, root, data: data.to_vec(), is_zero, whole: OnceLock::new() }
    }

    /// The line with just these `cells`, whether or not they are a codeword.
    pub fn of_cells(side: Side, domain: Domain, cells: Vec<u8>) -> Self {
        let whole = Whole::new(domain, cells);
        Self {
            side,
            domain,
            root: whole.tree.root(),
            data: Vec::new(),
            is_zero: false,
            whole: whole.into(),
        }
    }

    fn whole(&self) -> &Whole {
        self.whole.get_or_init(|| Whole::new(self.domain, extend(self.side, &self.data)))
    }

    pub fn root(&self) -> Hash {
        self.root
    }

    pub fn tree(&self) -> &LineTree {
        &self.whole().tree
    }

    /// The first so many `bytes` of the cells.
    pub fn prefix(&self, bytes: usize) -> &[u8] {
        self.data.get(..bytes).unwrap_or_else(|| &self.whole().cells[..bytes])
    }

    pub fn cell(&self, index: usize) -> &[u8] {
        let zeros_end = if self.is_zero { self.side.get() } else { self.side.half() };
        let zeros = self.data.len() / CELL_BYTES..zeros_end;
        if self.whole.get().is_none() && zeros.contains(&index) {
            return ZERO_CELL;
        }
        &self.prefix((index + 1) * CELL_BYTES)[index * CELL_BYTES..]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Column, Context, Error, Grid, Line, LineId, parity_columns};

    #[test]
    fn a_column_means_the_same_with_or_without_its_last_zeros() {
        let side = Side::new(64).unwrap();
        let context = Context { chain: [1; 32], slot: 7, randomness: [2; 32], side, bands: 1 };
        let mut blob = vec![0; 3 * side.half_line_bytes()];
        blob[0] = 1;
        let (grid, id) = (Grid::commit(context, &blob).unwrap(), LineId::Column(Column(0)));
        let check = |data: &[u8]| Line::from_data(grid.manifest(), id, data);
        for cells in [1, 3, 4, 32] {
            assert_eq!(check(&blob[..cells * CELL_BYTES]), Ok(grid.line(id)));
        }
        assert!(check(&blob[..100]).is_err() && check(&blob[..33 * CELL_BYTES]).is_err());
        let mut columns = vec![&blob[..0]; 32];
        columns[0] = &blob[..CELL_BYTES];
        let parity = parity_columns(grid.manifest().layout(), &columns);
        assert_eq!(parity[0], grid.line(LineId::Column(Column(32))).prefix(3 * CELL_BYTES));
        blob[3 * CELL_BYTES] = 1;
        for wrong in [&[], &blob[..4 * CELL_BYTES]] {
            assert_eq!(check(wrong), Err(Error::WrongRoot));
        }
    }

    #[test]
    fn a_short_line_equals_a_whole_one_and_is_extended_only_for_its_parity_or_tree() {
        for (side, cells, byte) in [(64, 1, 7), (512, 32, 9), (64, 4, 0), (16, 1, 1)] {
            let (side, data) = (Side::new(side).unwrap(), vec![byte; cells * CELL_BYTES]);
            let whole = Body::of_cells(side, Domain::CELL, extend(side, &data));
            let short = Body::of_data(side, Domain::CELL, &data);
            assert_eq!((short.root(), short.prefix(data.len())), (whole.root(), &data[..]));
            for index in 0..side.get() {
                assert_eq!(short.cell(index), whole.cell(index));
                assert_eq!(short.whole.get().is_some(), byte != 0 && index >= side.half());
            }
            assert_eq!(short.tree(), whole.tree());
        }
    }
}
