//! The manifest: every line's root and the data columns' fingerprints.
//!
//! Each node holds all of it (54 KB for 32 MiB, and 808 KB for 1 GiB), so a cell's proof need only reach its
//! line's root. A tall column is there as the roots of its segments of 1,024 cells, so no proof is
//! longer than in the widest square. A manifest exists only once it has been checked against its commitment.

use std::cell::RefCell;
use std::fmt;
use std::sync::Arc;

use crate::code;
use crate::commitment::{Commitment, Context, manifest_bytes, roots_bytes};
use crate::error::{Error, Result, expect_length};
use crate::fingerprint::{self, Challenge, Fingerprint, fingerprint_bytes};
use crate::geometry::{Axis, CELL_BYTES, Column, LineId, SEGMENT_CELLS, Shape, check_fits};
use crate::hash::{Domain, Hash};
use crate::layout::Layout;
use crate::memo;
use crate::pages::{Pages, page_bytes, pages_needed};
use crate::tree::LineTree;

/// What the columns of the grid with these `roots` of its lines and its fingerprints are checked against.
struct FingerprintCheck {
    roots: [Hash; 2],
    challenge: Challenge,
    expected: Vec<Fingerprint>,
}

thread_local! {
    /// Columns are checked in runs, and working this out takes as long as checking a short one.
    static LATEST_CHECK: RefCell<Option<FingerprintCheck>> = const { RefCell::new(None) };
}

/// The roots and fingerprints that a [`Commitment`] commits to.
#[derive(Clone, PartialEq, Eq)]
pub struct Manifest {
    context: Context,
    commitment: Commitment,
    cell_domain: Domain,
    /// The rows' roots, those of the columns' segments, then the fingerprints.
    bytes: Arc<Vec<u8>>,
}

impl Manifest {
    /// The size of [`Self::as_bytes`].
    pub const fn byte_length(shape: Shape) -> usize {
        manifest_bytes(shape)
    }

    /// Commits to the roots of the rows and then of the columns' segments, and to fingerprints taken after that.
    pub(crate) fn commit(
        context: Context,
        length: u32,
        roots: &[Hash],
        take_fingerprints: impl FnOnce(&Challenge) -> Vec<Fingerprint>,
    ) -> Self {
        let shape = Shape::new(context.side, length as usize);
        let lines_root = lines_root(&context, length, &lines_tree(shape, roots).root());
        let fingerprints = take_fingerprints(&Challenge::new(shape, &lines_root));
        Self::with_commitment(
            context,
            length,
            [roots.as_flattened(), &fingerprints.concat()].concat(),
        )
    }

    /// Works out the commitment that `bytes` have.
    fn with_commitment(context: Context, length: u32, bytes: Vec<u8>) -> Self {
        let shape = Shape::new(context.side, length as usize);
        let (roots, fingerprints) = trees(shape, &bytes);
        let commitment = Commitment {
            length,
            lines_root: lines_root(&context, length, &roots.root()),
            fingerprints_root: fingerprints.root(),
            pages_root: Pages::cut(&context, shape, &bytes).root(),
        };
        Self { context, commitment, cell_domain: context.bind(Domain::CELL), bytes: bytes.into() }
    }

    /// Checks `bytes` against every part of `commitment`.
    ///
    /// That includes the pages' root, so all who accept a manifest can serve all of its pages, and
    /// badly coded pages are refused whichever of them a node happens to get.
    pub fn from_bytes(context: Context, commitment: Commitment, bytes: &[u8]) -> Result<Self> {
        check_fits(commitment.length as usize, context.side.tallest_capacity_bytes())?;
        expect_length(bytes, Self::byte_length(commitment.shape(context.side)))?;
        let Commitment { length, lines_root, fingerprints_root, pages_root } = &commitment;
        let (cell_domain, size) = (context.bind(Domain::CELL), length.to_le_bytes());
        let inputs: [&[u8]; _] = [
            b"manifest",
            cell_domain.key(),
            &size,
            lines_root,
            fingerprints_root,
            pages_root,
            bytes,
        ];
        let matches =
            || Self::with_commitment(context, *length, bytes.to_vec()).commitment == commitment;
        if !memo::recall_check(&inputs, matches) {
            return Err(Error::WrongManifest);
        }
        let key = (*lines_root, None);
        let known = memo::line::<Vec<u8>>(key).filter(|known| **known == bytes);
        let bytes = known.unwrap_or_else(|| Arc::new(bytes.to_vec()));
        memo::keep_line(key, &bytes);
        Ok(Self { context, commitment, cell_domain, bytes })
    }

    /// Rebuilds and checks a manifest from [`pages_needed`] or more pages, with their indexes.
    ///
    /// The pages' paths are not checked here. If all of them passed
    /// [`verify_page`](crate::verify_page), then [`Error::WrongManifest`] is the builder's fault,
    /// and no other pages would do better.
    pub fn from_pages<'a>(
        context: Context,
        commitment: Commitment,
        pages: impl IntoIterator<Item = (u16, &'a [u8])>,
    ) -> Result<Self> {
        check_fits(commitment.length as usize, context.capacity)?;
        let shape = commitment.shape(context.side);
        let shards = pages.into_iter().map(|(index, proven)| {
            (usize::from(index), proven.get(..page_bytes(shape)).unwrap_or(proven))
        });
        let padded = code::decode(pages_needed(shape), page_bytes(shape), shards)?;
        Self::from_bytes(context, commitment, &padded[..Self::byte_length(shape)])
    }

    /// The encoding: the rows' roots, those of the columns' segments, then the fingerprints.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Where and when the grid was published.
    pub fn context(&self) -> &Context {
        &self.context
    }

    /// What this manifest was checked against.
    pub fn commitment(&self) -> &Commitment {
        &self.commitment
    }

    /// The size of the grid.
    pub fn shape(&self) -> Shape {
        self.commitment.shape(self.context.side)
    }

    /// Where the blob's bytes are.
    pub fn layout(&self) -> Layout {
        Layout::new(self.context.side, self.commitment.length as usize)
    }

    /// The root of a line, if the grid has that line.
    pub fn root(&self, line: LineId) -> Result<Hash> {
        let segments = self.segments(line)?;
        Ok(line_root(self.shape(), line.axis(), segments))
    }

    /// The roots of a line's segments, if the grid has that line.
    fn segments(&self, line: LineId) -> Result<&[Hash]> {
        let shape = self.shape();
        let (rows, columns) =
            self.bytes[..roots_bytes(shape)].as_chunks().0.split_at(shape.height());
        let roots = match line {
            LineId::Row(_) => rows,
            LineId::Column(_) => columns,
        };
        roots.chunks(shape.segments(line.axis())).nth(line.index().into()).ok_or(Error::OutOfRange)
    }

    /// Checks what [`Line::prove`](crate::Line::prove) made: one cell, or a pair that starts at an
    /// even index, followed by a path.
    pub fn verify<'a>(
        &self,
        line: LineId,
        first: u16,
        count: u16,
        proven: &'a [u8],
    ) -> Result<VerifiedCells<'a>> {
        let segments = self.segments(line)?;
        if !self.shape().is_provable(line.axis(), first, count) {
            return Err(Error::OutOfRange);
        }
        expect_length(proven, self.shape().proven_cells_bytes(line.axis(), count))?;
        let (bytes, path) = proven.split_at(usize::from(count) * CELL_BYTES);
        let root = segments[usize::from(first) / SEGMENT_CELLS];
        let leads_to_root = || {
            let node = match self.cell_domain.hash_chunks::<CELL_BYTES>(bytes).as_slice() {
                [left, right] => LineTree::parent(left, right),
                leaves => leaves[0],
            };
            LineTree::climb(node, usize::from(first / count), path) == root
        };
        let place = [first, count].map(u16::to_le_bytes);
        let inputs = [b"cells", self.cell_domain.key(), &root, place.as_flattened(), proven];
        if !memo::recall_check(&inputs, leads_to_root) {
            return Err(Error::WrongRoot);
        }
        Ok(VerifiedCells { line, first, bytes })
    }

    /// The tree over all lines' roots, and the tree over the fingerprints.
    pub(crate) fn trees(&self) -> (LineTree, LineTree) {
        trees(self.shape(), &self.bytes)
    }

    pub(crate) fn cell_domain(&self) -> Domain {
        self.cell_domain
    }

    /// Checks that `column` has the fingerprint that the manifest implies for it. `used_cells` are
    /// its cells in the rows that the blob uses.
    pub(crate) fn check_fingerprint(&self, column: Column, used_cells: &[u8]) -> Result<()> {
        let (shape, Commitment { lines_root, fingerprints_root, .. }) =
            (self.shape(), self.commitment);
        let roots = [lines_root, fingerprints_root];
        LATEST_CHECK.with_borrow_mut(|latest| {
            latest.take_if(|check| check.roots != roots);
            let check = latest.get_or_insert_with(|| FingerprintCheck {
                roots,
                challenge: Challenge::new(shape, &lines_root),
                expected: fingerprint::expected(shape.side(), &self.bytes[roots_bytes(shape)..]),
            });
            let passes =
                check.challenge.fingerprint(used_cells) == check.expected[usize::from(column.0)];
            passes.then_some(()).ok_or(Error::WrongFingerprint)
        })
    }
}

impl Pages {
    /// Codes a manifest into its pages.
    pub fn new(manifest: &Manifest) -> Self {
        Self::cut(manifest.context(), manifest.shape(), manifest.as_bytes())
    }
}

impl fmt::Debug for Manifest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Manifest")
            .field("context", &self.context)
            .field("commitment", &self.commitment)
            .finish_non_exhaustive()
    }
}

/// The Merkle trees over the roots and over the fingerprints in a manifest's `bytes`. A node has
/// the whole manifest, so only an [`Inclusion`](crate::Inclusion) needs paths in these.
fn trees(shape: Shape, bytes: &[u8]) -> (LineTree, LineTree) {
    let (roots, fingerprints) = bytes.split_at(roots_bytes(shape));
    let leaves: Vec<_> =
        fingerprints.chunks_exact(fingerprint_bytes(shape.side())).map(fingerprint_leaf).collect();
    (lines_tree(shape, roots.as_chunks().0), LineTree::new(&leaves))
}

/// The tree over the roots of all rows and then of all columns, from the `roots` that a manifest has.
fn lines_tree(shape: Shape, roots: &[Hash]) -> LineTree {
    let (rows, segments) = roots.split_at(shape.height());
    let columns = segments.chunks(shape.segments(Axis::Column));
    let columns = columns.map(|segments| line_root(shape, Axis::Column, segments));
    LineTree::new(&Vec::from_iter(rows.iter().copied().chain(columns)))
}

/// The root of a line along `axis`, from those of its `segments`.
fn line_root(shape: Shape, axis: Axis, segments: &[Hash]) -> Hash {
    let levels = shape.segment_levels(axis)..shape.cells(axis).next_power_of_two().ilog2();
    LineTree::ancestors(segments, levels)[0]
}

pub(crate) fn fingerprint_leaf(fingerprint: &[u8]) -> Hash {
    Domain::FINGERPRINTS.hash(fingerprint)
}

/// Binds `top`, the root of the tree over all lines' roots, to the context and the blob's length.
pub(crate) fn lines_root(context: &Context, length: u32, top: &Hash) -> Hash {
    context.bind(Domain::LINE_ROOTS).within(&length.to_le_bytes()).hash(top)
}

/// One cell or two that are known to be the committed ones. Only [`Manifest::verify`] makes this.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VerifiedCells<'a> {
    line: LineId,
    first: u16,
    bytes: &'a [u8],
}

impl<'a> VerifiedCells<'a> {
    /// The line against whose root they were checked.
    pub fn line(&self) -> LineId {
        self.line
    }

    /// The index of the first cell in that line.
    pub fn first(&self) -> u16 {
        self.first
    }

    /// The cells, end to end.
    pub fn bytes(&self) -> &'a [u8] {
        self.bytes
    }

    /// Each cell with its index, as [`Line::rebuild`](crate::Line::rebuild) takes them.
    pub fn cells(&self) -> impl Iterator<Item = (u16, &'a [u8])> + use<'a> {
        (self.first..).zip(self.bytes.chunks_exact(CELL_BYTES))
    }
}
