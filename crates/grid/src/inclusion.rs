//! A proof that some bytes lie at some offset of a committed blob, for somebody who has only the
//! [`Commitment`].
//!
//! A Merkle path from the bytes' own cells would not be enough. A builder can commit to a few wrong
//! columns and still have an available blob, which then differs from what those columns say. So a
//! proof has the whole of each column that the bytes touch, and its checker takes their
//! fingerprints as a custodian does. Columns that match belong to the one blob that can be rebuilt.

use std::ops::Range;

use crate::commitment::{Commitment, Context};
use crate::error::{Error, Result, expect_length};
use crate::fingerprint::Challenge;
use crate::geometry::{CELL_BYTES, Column, LineId, check_fits};
use crate::hash::{Domain, Hash};
use crate::layout::Layout;
use crate::line::Line;
use crate::manifest::{Manifest, fingerprint_leaf, lines_root};
use crate::tree::LineTree;

/// What leads from some bytes of a blob to its commitment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Inclusion {
    /// The blob's bytes from the start of the first column up to the proven ones.
    pub before: Vec<u8>,
    /// The blob's bytes after the proven ones, up to the end of the last column or of the blob.
    pub after: Vec<u8>,
    /// The siblings in each column's tree, then in the tree of all lines' roots, and then in the
    /// tree of the fingerprints.
    pub siblings: Vec<Hash>,
}

impl Inclusion {
    /// Proves `bytes` of a blob. `around` is the part of it that [`Layout::whole_columns`] names.
    ///
    /// It fails if those columns are not the ones that the builder committed to.
    pub fn prove(manifest: &Manifest, bytes: Range<usize>, around: &[u8]) -> Result<Self> {
        let (height, layout) = (manifest.shape().height(), manifest.layout());
        let (whole, columns) = span(layout, &bytes)?;
        expect_length(around, whole.len())?;
        let mut siblings = Vec::new();
        for (column, used) in columns.clone().zip(around.chunks(layout.column_bytes())) {
            let mut data = used.to_vec();
            data.resize(layout.column_bytes(), 0);
            let line = Line::from_data(manifest, LineId::Column(Column(column as u16)), &data)?;
            line.tree().append_siblings(0..layout.used_rows(), &mut siblings);
        }
        let (roots, fingerprints) = manifest.trees();
        roots.append_siblings(height + columns.start..height + columns.end, &mut siblings);
        fingerprints.append_siblings(columns, &mut siblings);
        let before = around[..bytes.start - whole.start].to_vec();
        Ok(Self { before, after: around[bytes.end - whole.start..].to_vec(), siblings })
    }

    /// Checks that the blob of `commitment` has `bytes` at `offset`.
    pub fn verify(
        &self,
        context: &Context,
        commitment: &Commitment,
        offset: usize,
        bytes: &[u8],
    ) -> Result<()> {
        let side = context.side;
        check_fits(commitment.length as usize, side.tallest_capacity_bytes())?;
        let layout = Layout::new(side, commitment.length as usize);
        let height = layout.shape().height();
        let end = offset.checked_add(bytes.len()).ok_or(Error::OutOfRange)?;
        let (whole, columns) = span(layout, &(offset..end))?;
        expect_length(&self.before, offset - whole.start)?;
        expect_length(&self.after, whole.end - end)?;
        let mut data = [&self.before, bytes, &self.after].concat();
        data.resize(columns.len() * layout.column_bytes(), 0);
        let data = data.chunks(layout.column_bytes());

        let (siblings, cell) = (&mut self.siblings.iter(), context.bind(Domain::CELL));
        let roots: Option<Vec<_>> = data
            .clone()
            .map(|used| {
                LineTree::climb_from(cell.hash_chunks::<CELL_BYTES>(used), 0, height, siblings)
            })
            .collect();
        let first_root = height + columns.start;
        let top = roots
            .and_then(|it| LineTree::climb_from(it, first_root, height + side.get(), siblings));
        if top.map(|top| lines_root(context, commitment.length, &top))
            != Some(commitment.lines_root)
        {
            return Err(Error::WrongRoot);
        }

        let challenge = Challenge::new(layout.shape(), &commitment.lines_root);
        let leaves = data.map(|used| fingerprint_leaf(&challenge.fingerprint(used))).collect();
        let root = LineTree::climb_from(leaves, columns.start, side.half(), siblings);
        if root != Some(commitment.fingerprints_root) || siblings.next().is_some() {
            return Err(Error::WrongFingerprint);
        }
        Ok(())
    }
}

/// The bytes and the numbers of the columns that `bytes` touch, if those are some of the blob's.
fn span(layout: Layout, bytes: &Range<usize>) -> Result<(Range<usize>, Range<usize>)> {
    if bytes.is_empty() || bytes.end > layout.length() {
        return Err(Error::OutOfRange);
    }
    let (whole, size) = (layout.whole_columns(bytes), layout.column_bytes());
    Ok((whole.clone(), whole.start / size..whole.end.div_ceil(size)))
}
