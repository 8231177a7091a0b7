//! The one way by which a blob's columns reach the disk.
//!
//! A stream, a download and a copy may each find columns of one blob. All of them add to the slot's
//! draft, so none repeats another's work, and one that is interrupted loses no column.
//!
//! While all of a draft's columns are a stream's, the disk is given their pieces instead, as those come. Such
//! a blob is *tidied* into columns after the deadline, when no verdict can have to wait for that.
//!
//! Invariants:
//! - A draft takes each column once, under one header, and no more than half of them.
//! - There is one write at a time. A slow disk gets larger ones, and the live slot's own columns
//!   wait for one at most.

use std::collections::{BTreeMap, BTreeSet};

use larkspur_grid::{Context, LineId};
use larkspur_wire::HeaderId;

use crate::endpoint::Env;
use crate::machine::{Custody, DiskRequest, LanePiece};

/// The columns that have been gathered of one blob.
#[derive(Debug)]
struct Draft {
    header: HeaderId,
    /// Every column that it has taken, whether written or not.
    taken: BTreeSet<LineId>,
    /// Those that have yet to go to the disk.
    unwritten: Custody,
    /// The same of a stream's pieces, unless it has columns from elsewhere.
    pieces: Option<Vec<LanePiece>>,
}

impl Draft {
    fn is_complete(&self) -> bool {
        self.taken.len() == self.unwritten.manifest.context().side.data_columns()
    }

    fn is_waiting(&self) -> bool {
        !self.unwritten.lines.is_empty() || self.pieces.as_ref().is_some_and(|new| !new.is_empty())
    }
}

/// The blobs that are not yet whole on the disk, by their slots.
#[derive(Debug, Default)]
pub(super) struct Drafts {
    drafts: BTreeMap<u64, Draft>,
    /// The slot whose columns the disk is writing, and whether they are its last.
    writing: Option<(u64, bool)>,
    /// The blobs that are whole on the disk as pieces.
    untidy: Vec<Context>,
}

impl Drafts {
    /// Adds those of the verified `columns` that their blob still needs, and gives how many it has.
    /// They replace a draft under another header, as they will on the disk.
    pub fn add(&mut self, columns: Custody) -> usize {
        self.add_streamed(columns, None)
    }

    /// The same, with any further `pieces` of the stream that has rebuilt the columns.
    pub fn add_streamed(&mut self, mut columns: Custody, pieces: Option<Vec<LanePiece>>) -> usize {
        let (slot, header, lines) =
            (columns.slot(), columns.header_id(), std::mem::take(&mut columns.lines));
        if self.drafts.get(&slot).is_some_and(|draft| draft.header != header) {
            self.drafts.remove(&slot);
        }
        let new = || Draft {
            header,
            taken: BTreeSet::new(),
            unwritten: columns,
            pieces: Some(Vec::new()),
        };
        let draft = self.drafts.entry(slot).or_insert_with(new);
        match (draft.is_complete(), &mut draft.pieces, pieces) {
            (true, ..) => {}
            (false, Some(waiting), Some(pieces)) => waiting.extend(pieces),
            (false, waiting, _) => *waiting = None,
        }
        for line in lines {
            assert!(matches!(line.id(), LineId::Column(_)), "a blob is made of columns");
            if !draft.is_complete() && draft.taken.insert(line.id()) {
                draft.unwritten.lines.push(line);
            }
        }
        draft.taken.len()
    }

    /// The columns that have been gathered of `slot` under `header`.
    pub fn taken(&self, slot: u64, header: Option<HeaderId>) -> BTreeSet<LineId> {
        let draft = self.drafts.get(&slot).filter(|draft| Some(draft.header) == header);
        draft.map(|draft| draft.taken.clone()).unwrap_or_default()
    }

    /// Whether the disk is writing the last columns of `slot`.
    pub fn is_finishing(&self, slot: u64) -> bool {
        self.writing == Some((slot, true))
    }

    /// Hands the disk what is waiting of the newest slot that `may_write`, unless the disk is busy.
    pub fn write(&mut self, env: &mut Env, may_write: impl Fn(u64) -> bool) {
        let mut waiting = self.drafts.iter_mut().rev().filter(|(_, draft)| draft.is_waiting());
        if self.writing.is_none()
            && let Some((&slot, draft)) = waiting.find(|(slot, _)| may_write(**slot))
        {
            self.writing = Some((slot, draft.is_complete()));
            let lines = std::mem::take(&mut draft.unwritten.lines);
            let columns = Custody { lines, ..draft.unwritten.clone() };
            env.use_disk(match draft.pieces.as_mut().map(std::mem::take) {
                Some(pieces) => DiskRequest::HoldPieces { pieces, columns },
                None => DiskRequest::HoldColumns(columns),
            });
        }
    }

    /// Has the disk write each blob that it has as pieces anew, if its slot `is_past` the deadline.
    pub fn tidy(&mut self, env: &mut Env, is_past: impl Fn(u64) -> bool) {
        let due = self.untidy.extract_if(.., |context| is_past(context.slot));
        due.for_each(|context| env.use_disk(DiskRequest::TidyBlob(context)));
    }

    /// Notes that the disk has answered a write of `slot`, and whether the blob `is_whole` there.
    pub fn written(&mut self, slot: u64, is_whole: bool) {
        self.writing = None;
        if is_whole && let Some(draft) = self.drafts.remove(&slot) {
            self.untidy.extend(draft.pieces.map(|_| *draft.unwritten.manifest.context()));
        }
    }

    /// Deletes each draft unless it `is_wanted`, which is given its slot and its header.
    pub fn retain(&mut self, env: &mut Env, is_wanted: impl Fn(u64, HeaderId) -> bool) {
        let unwanted = self.drafts.extract_if(.., |&slot, draft| !is_wanted(slot, draft.header));
        unwanted.for_each(|(slot, _)| env.use_disk(DiskRequest::DropDraft { slot }));
    }
}
