//! A streamed blob on disk, as the pieces that it came in: a blob file's start, and then batches of pieces.
//!
//! A member's lanes are all complete at nearly the same moment, and writing their columns only then
//! would keep its verdict waiting for the whole blob. So it writes the pieces as they come. Once half
//! of the lanes have been rebuilt from exactly those, the log is the blob, and gets the slot's name.
//! It is [written anew](crate::blob_file) as columns after the deadline, since those can be read singly.
//!
//! A batch is the number of its pieces, each one's lane and strand, and then the pieces. A whole log may be
//! the blob's only copy, so it ends with [parity](crate::block_parity) for all of its bytes. One without
//! that is read all the same.
//!
//! Invariant: a column counts only if the log has all the pieces from which it was rebuilt.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use larkspur_grid::{Axis, CELL_BYTES, Context, Line, LineId, StrandLayout};
use larkspur_protocol::{Custody, DiskError, LanePiece};
use larkspur_wire::{HeaderId, seeding};

use crate::blob_file::{self, DraftFile, LABEL_BYTES, LOG_MAGIC};
use crate::{Folder, band_file};

/// What follows the last batch: a number of pieces that no file has.
const END: [u8; 4] = u32::MAX.to_le_bytes();

/// A log that is being written. After an error it must be dropped, since its file may lack any part.
pub(crate) struct PieceLog {
    pub header: HeaderId,
    file: DraftFile,
    layout: StrandLayout,
    /// How many pieces it has of each lane.
    counts: BTreeMap<usize, usize>,
    /// The columns that those have been found to rebuild.
    columns: BTreeSet<LineId>,
}

impl PieceLog {
    /// Begins the file `name`, in place of any other, for the blob of which `known` is some custody.
    pub fn create(folder: &dyn Folder, name: &str, known: &Custody) -> Result<Self, DiskError> {
        let layout = layout_of(known).ok_or(DiskError::Damaged)?;
        let file = DraftFile::create(folder, name, &blob_file::encode_start(known, LOG_MAGIC))?;
        let (counts, columns) = Default::default();
        Ok(Self { header: known.header_id(), file, layout, counts, columns })
    }

    /// Appends `pieces` as one batch.
    pub fn append(&mut self, pieces: &[LanePiece]) -> Result<(), DiskError> {
        if pieces.is_empty() {
            return Ok(());
        }
        let mut index = (pieces.len() as u32).to_le_bytes().to_vec();
        for LanePiece { lane, strand, bytes } in pieces {
            assert_eq!(bytes.len(), self.layout.piece_bytes(), "a grid's pieces have one size");
            *self.counts.entry((*lane).into()).or_default() += 1;
            index.push(*lane as u8);
            index.extend(strand.to_le_bytes());
        }
        let parts = [&index[..]].into_iter().chain(pieces.iter().map(|piece| &piece.bytes[..]));
        self.file.append(&parts.collect::<Vec<_>>())
    }

    /// Whether it has all the pieces of the lanes of `columns`. It never has if the builder has signed pieces
    /// for another length than its manifest says, since their number then differs.
    pub fn covers(&self, columns: &Custody) -> bool {
        columns.lines.iter().all(|line| {
            let lane = usize::from(line.id().index()) / self.layout.lane_width();
            line.id().axis() == Axis::Column
                && self.counts.get(&lane) == Some(&self.layout.needed())
        })
    }

    /// Counts `columns`, which it [covers](Self::covers), and says whether it is now whole and synced.
    pub fn count(&mut self, columns: &Custody) -> Result<bool, DiskError> {
        assert!(self.covers(columns), "a column counts only with all its pieces");
        self.columns.extend(columns.lines.iter().map(|line| line.id()));
        let is_whole = self.columns.len() >= self.layout.side().data_columns();
        if is_whole {
            self.file.append(&[&END])?;
        }
        self.file.sync_if_due(is_whole)
    }
}

fn layout_of(known: &Custody) -> Option<StrandLayout> {
    seeding::layout(known.manifest.context(), known.manifest.layout().used_rows())
}

/// Whether the file `name` is a log.
pub(crate) fn is_log(folder: &dyn Folder, name: &str) -> bool {
    folder.read(name, LABEL_BYTES).is_ok_and(|label| blob_file::magic(&label) == Some(LOG_MAGIC))
}

/// More than a blob's file has in either form: twice the pieces of all lanes, which leaves room for their
/// indexes and parity.
pub(crate) fn length_max(context: &Context) -> usize {
    pieces_at(context) + context.side.get().pow(2) * CELL_BYTES
}

fn pieces_at(context: &Context) -> usize {
    LABEL_BYTES + band_file::length_of_lines(context.side, 0)
}

/// The columns that the log with these `bytes` rebuilds and that pass, up to half of all.
pub(crate) fn decode(context: Context, bytes: &[u8]) -> Option<Custody> {
    decode_under(context, bytes, bytes.get(LABEL_BYTES..pieces_at(&context))?)
}

/// The same, with the header and the manifest in `start` in place of its own.
pub(crate) fn decode_under(context: Context, bytes: &[u8], start: &[u8]) -> Option<Custody> {
    let mut rest = bytes.get(pieces_at(&context)..)?;
    let known = band_file::decode(context, Axis::Column, start)?;
    let (layout, mut lanes) = (layout_of(&known)?, BTreeMap::<u16, Vec<_>>::new());
    while let Some((index, pieces)) = take_batch(&mut rest, layout.piece_bytes()) {
        for (&[lane, low, high], piece) in index.iter().zip(pieces.chunks(layout.piece_bytes())) {
            lanes.entry(lane.into()).or_default().push((u16::from_le_bytes([low, high]), piece));
        }
    }
    let halves = lanes.into_iter().flat_map(|(lane, pieces)| {
        let first = u16::from(lane) * layout.lane_width() as u16;
        (first..context.side.get() as u16).zip(layout.decode_lane(pieces).unwrap_or_default())
    });
    let column = |(index, half): (u16, Vec<u8>)| {
        Line::from_data(&known.manifest, LineId::new(Axis::Column, index), &half).ok().map(Arc::new)
    };
    let lines = halves.filter_map(column).take(context.side.data_columns()).collect();
    Some(Custody { lines, ..known })
}

/// Takes a batch off the front of `rest`, and gives its index and its pieces.
fn take_batch<'a>(rest: &mut &'a [u8], piece_bytes: usize) -> Option<(&'a [[u8; 3]], &'a [u8])> {
    let count = u32::from_le_bytes(*rest.split_off(..size_of::<u32>())?.first_chunk()?) as usize;
    let index = rest.split_off(..count.checked_mul(3)?)?.as_chunks().0;
    Some((index, rest.split_off(..count.checked_mul(piece_bytes)?)?))
}
