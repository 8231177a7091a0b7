//! What a line keeps in memory.
//!
//! Fresh memory costs more than coding, and most lines are never asked for their parity: those of a member,
//! of a reader, and of a small network's node. So a line is checked in memory that its thread reuses. It keeps
//! its data and its tree, and works out the first few cells of parity that it is asked for. Only then does it make
//! all its parity again, and keep it.
//!
//! A *short* column, of a nearly empty blob, is a few cells, then zeros, then parity. It keeps only those
//! cells and the top of its tree, and works out a cell or a proof from them, until it has been asked often.
//!
//! Invariant: a line gives the same cells, root and paths, whichever of its parts it has made.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crate::code::{self, Extender};
use crate::geometry::{CELL_BYTES, Side};
use crate::hash::{Domain, Hash};
use crate::tree::LineTree;

/// A line is short if its data is no more than one part in so many of its first half.
const SHORT_PARTS: usize = 8;
/// The cells under each leaf of the top of a short line's tree.
const RUN_CELLS: usize = Side::MIN.half();
/// The cells that a short line works out before it keeps them all. Requests can thus cost a node
/// little more than extending its lines once.
const WORKED_OUT_CELLS_MAX: usize = 128;
/// The same for any other line, of which a cell takes a product for every cell of its data.
const LONG_WORKED_OUT_CELLS_MAX: usize = 8;
/// The most cells whose parity is quicker to sum cell by cell than to make with two transforms.
const SUMMED_CELLS_MAX: usize = 3;
/// How many summed cells are hashed at once. They fill the widest vectors twice.
const HASHED_TOGETHER: usize = 32;
const ZERO_CELL: &[u8] = &[0; CELL_BYTES];

thread_local! {
    /// The room in which lines are extended.
    static SCRATCH: RefCell<Extender> = RefCell::default();
}

/// A line's cells and their tree, which its copies share.
pub(crate) struct Body {
    /// The number of cells in its first half.
    half: usize,
    domain: Domain,
    /// The cells after which its first half is zero.
    data: Vec<u8>,
    /// The first half, if `data` is less.
    padded: OnceLock<Vec<u8>>,
    parity: OnceLock<Vec<u8>>,
    tree: OnceLock<LineTree>,
    /// The tree over the runs of a short line.
    top: Option<LineTree>,
    worked_out_cells: AtomicUsize,
}

pub(crate) fn is_zero(bytes: &[u8]) -> bool {
    bytes.iter().fold(0, |bits, byte| bits | byte) == 0
}

impl Body {
    fn new(half: usize, domain: Domain, data: Vec<u8>) -> Self {
        let (padded, parity, tree, top, worked_out_cells) = Default::default();
        Self { half, domain, data, padded, parity, tree, top, worked_out_cells }
    }

    /// The line whose first half is the whole cells of `data`, and then zeros.
    pub fn of_data(half: usize, domain: Domain, data: &[u8]) -> Self {
        let body = Self::new(half, domain, data.to_vec());
        if data.len() * SHORT_PARTS > half * CELL_BYTES || !half.is_power_of_two() {
            return body;
        }
        let of_runs = |leaves: Vec<_>| {
            (0..RUN_CELLS.ilog2()).fold(leaves, |nodes, _| LineTree::parents(&nodes))
        };
        let run_roots = |cells: &[u8]| of_runs(domain.hash_chunks::<CELL_BYTES>(cells));
        // The last of these runs is all zeros, unless it ends the first half.
        let data = if is_zero(data) { &[] } else { data };
        let cells = (data.len() / CELL_BYTES).next_multiple_of(RUN_CELLS) + RUN_CELLS;
        let mut roots = run_roots(&padded(data, cells.min(half) * CELL_BYTES));
        let last = roots[roots.len() - 1];
        roots.resize(2 * half / RUN_CELLS, last);
        let lower = &mut roots[half / RUN_CELLS..];
        if data.len() > SUMMED_CELLS_MAX * CELL_BYTES {
            lower.copy_from_slice(&body.with_parity(run_roots));
        } else if !data.is_empty() {
            lower.copy_from_slice(&of_runs(body.summed_parity_leaves()));
        }
        Self { top: Some(LineTree::new(&roots)), ..body }
    }

    /// The line with just these `cells`, whether or not they are a codeword.
    pub fn of_cells(domain: Domain, cells: &[u8]) -> Self {
        let (data, parity) = cells.split_at(cells.len() / 2);
        Self {
            parity: parity.to_vec().into(),
            ..Self::new(data.len() / CELL_BYTES, domain, data.to_vec())
        }
    }

    /// Lets `look` see the second half, without keeping that.
    fn with_parity<T>(&self, look: impl FnOnce(&[u8]) -> T) -> T {
        if let Some(parity) = self.parity.get() {
            return look(parity);
        }
        SCRATCH.with_borrow_mut(|cells| {
            cells.reset(self.half, CELL_BYTES);
            self.data.chunks(CELL_BYTES).for_each(|cell| cells.push(cell));
            cells.extend();
            look(cells.bytes())
        })
    }

    /// The leaves of the second half, whose cells are summed from the data while they are in the first cache.
    fn summed_parity_leaves(&self) -> Vec<Hash> {
        let (half, mut cells) = (self.half, Vec::new());
        let step = half.min(HASHED_TOGETHER);
        let mut leaves = Vec::with_capacity(half);
        for first in (half..2 * half).step_by(step) {
            cells.clear();
            code::append_sparse_parity(
                half,
                CELL_BYTES,
                &self.data,
                first..first + step,
                &mut cells,
            );
            leaves.extend(self.domain.hash_chunks::<CELL_BYTES>(&cells));
        }
        leaves
    }

    pub fn root(&self) -> Hash {
        self.top.as_ref().unwrap_or_else(|| self.tree()).root()
    }

    pub fn tree(&self) -> &LineTree {
        self.tree.get_or_init(|| {
            let mut leaves = self.domain.hash_chunks::<CELL_BYTES>(&self.data);
            leaves.resize(self.half, self.domain.hash(ZERO_CELL));
            leaves.extend(self.with_parity(|cells| self.domain.hash_chunks::<CELL_BYTES>(cells)));
            LineTree::new(&leaves)
        })
    }

    /// The first so many `bytes` of the first half.
    pub fn prefix(&self, bytes: usize) -> &[u8] {
        let half = || self.padded.get_or_init(|| padded(&self.data, self.half * CELL_BYTES));
        self.data.get(..bytes).unwrap_or_else(|| &half()[..bytes])
    }

    pub fn cell(&self, index: usize) -> &[u8] {
        let Some(index) = index.checked_sub(self.half) else {
            return self.data.chunks(CELL_BYTES).nth(index).unwrap_or(ZERO_CELL);
        };
        &self.parity.get_or_init(|| self.with_parity(<[u8]>::to_vec))[index * CELL_BYTES..]
            [..CELL_BYTES]
    }

    /// The top of the tree, if this is a short line that may still work out so many `cells`.
    fn may_work_out(&self, cells: usize) -> Option<&LineTree> {
        self.top.as_ref().filter(|_| self.spend(cells, WORKED_OUT_CELLS_MAX))
    }

    /// Counts so many `cells` as worked out, unless that makes more than `most`.
    fn spend(&self, cells: usize, most: usize) -> bool {
        let count = |before| Some(before + cells).filter(|&all| all <= most);
        self.worked_out_cells.fetch_update(Relaxed, Relaxed, count).is_ok()
    }

    /// Appends these `cells`, which are all in one half.
    pub fn append_cells(&self, cells: Range<usize>, output: &mut Vec<u8>) {
        let half = self.half;
        let most =
            if self.top.is_some() { WORKED_OUT_CELLS_MAX } else { LONG_WORKED_OUT_CELLS_MAX };
        let lacks = cells.start >= half && self.parity.get().is_none();
        if lacks && half.is_power_of_two() && self.spend(cells.len(), most) {
            return code::append_sparse_parity(half, CELL_BYTES, &self.data, cells, output);
        }
        cells.for_each(|index| output.extend_from_slice(self.cell(index)));
    }

    /// Appends the path of the node that covers `count` cells from `first` on, within one run.
    pub fn append_path(&self, first: usize, count: usize, output: &mut Vec<u8>) {
        let Some(top) = self.may_work_out(RUN_CELLS) else {
            return self.tree().append_path(first, count, output);
        };
        let (run, mut cells) = (first / RUN_CELLS, Vec::with_capacity(RUN_CELLS * CELL_BYTES));
        self.append_cells(run * RUN_CELLS..(run + 1) * RUN_CELLS, &mut cells);
        let bottom = LineTree::new(&self.domain.hash_chunks::<CELL_BYTES>(&cells));
        bottom.append_path(first % RUN_CELLS, count, output);
        top.append_path(run, 1, output);
    }
}

fn padded(data: &[u8], bytes: usize) -> Vec<u8> {
    let mut padded = vec![0; bytes];
    padded[..data.len()].copy_from_slice(data);
    padded
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Column, Context, Error, Grid, Line, LineId, parity_columns};

    #[test]
    fn a_column_means_the_same_with_or_without_its_last_zeros() {
        let side = Side::new(64).unwrap();
        let context = Context::square([1; 32], 7, [2; 32], side);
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
    fn a_line_equals_a_whole_one_and_a_short_one_is_extended_only_once_it_is_asked_often() {
        let lines =
            [(64, 1, 7), (128, 8, 9), (256, 9, 3), (64, 4, 0), (16, 1, 1), (64, 5, 1), (64, 32, 1)];
        for (side, cells, step) in lines {
            let data = Vec::from_iter((0..cells * CELL_BYTES).map(|at| (at % 251 * step) as u8));
            let side = Side::new(side).unwrap();
            let all = code::encode(side.half(), CELL_BYTES, &data, 0..side.get());
            let tree = LineTree::new(&Domain::CELL.hash_chunks::<CELL_BYTES>(&all));
            let popular = Body::of_data(side.half(), Domain::CELL, &data);
            for (first, count) in (0..side.get()).zip([2, 1, 1, 1].into_iter().cycle()) {
                let mut expected = all[first * CELL_BYTES..][..count * CELL_BYTES].to_vec();
                tree.append_path(first, count, &mut expected);
                let fresh = Body::of_data(side.half(), Domain::CELL, &data);
                assert_eq!((fresh.root(), fresh.prefix(data.len())), (tree.root(), &data[..]));
                for body in [&fresh, &popular] {
                    let mut proven = Vec::new();
                    body.append_cells(first..first + count, &mut proven);
                    body.append_path(first, count, &mut proven);
                    assert_eq!(proven, expected);
                }
                let is_long = cells * SHORT_PARTS > side.half();
                assert_eq!(fresh.tree.get().is_some(), is_long);
                assert!(fresh.parity.get().is_none());
                assert_eq!(fresh.cell(first), &expected[..CELL_BYTES]);
            }
            assert_eq!(popular.tree.get(), Some(&tree));
            let halves = [popular.prefix(all.len() / 2), popular.parity.get().unwrap()];
            assert_eq!(halves.concat(), all);
        }
    }

    #[test]
    fn the_longest_short_line_of_the_full_grid_equals_a_whole_one() {
        let side = Side::new(512).unwrap();
        let bytes = side.half_line_bytes() / SHORT_PARTS;
        let data = Vec::from_iter((0..bytes).map(|at| (at % 251) as u8));
        let all = code::encode(side.half(), CELL_BYTES, &data, 0..side.get());
        let tree = LineTree::new(&Domain::CELL.hash_chunks::<CELL_BYTES>(&all));
        let [sparse, kept] = [(); 2].map(|()| Body::of_data(side.half(), Domain::CELL, &data));
        assert_eq!((kept.root(), kept.prefix(bytes)), (tree.root(), &data[..]));
        for (index, cell) in all.chunks(CELL_BYTES).enumerate() {
            let (mut expected, mut proven) = (cell.to_vec(), Vec::new());
            tree.append_path(index, 1, &mut expected);
            sparse.worked_out_cells.store(0, Relaxed);
            sparse.append_cells(index..index + 1, &mut proven);
            sparse.append_path(index, 1, &mut proven);
            assert_eq!((proven, kept.cell(index)), (expected, cell));
            assert_eq!(kept.parity.get().is_some(), index >= side.half());
        }
        assert!(sparse.parity.get().is_none() && sparse.tree.get().is_none());
        assert!(kept.padded.get().is_none() && kept.tree.get().is_none());
        assert_eq!(kept.tree(), &tree);
    }
}
