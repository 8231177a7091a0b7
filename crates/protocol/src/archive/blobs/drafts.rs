//! The one way by which a blob's columns reach the disk.
//!
//! A stream, a download and a copy may each find columns of one blob. All of them add to the slot's
//! draft, so none repeats another's work, and one that is interrupted loses no column.
//!
//! Invariants:
//! - A draft takes each column once, under one header, and no more than half of them.
//! - There is one write at a time. A slow disk gets larger ones, and the live slot's own columns
//!   wait for one at most.

use std::collections::{BTreeMap, BTreeSet};

use larkspur_grid::LineId;
use larkspur_wire::HeaderId;

use crate::endpoint::Env;
use crate::machine::{Custody, DiskRequest};

/// The columns that have been gathered of one blob.
#[derive(Debug)]
struct Draft {
    header: HeaderId,
    /// Every column that it has taken, whether written or not.
    taken: BTreeSet<LineId>,
    /// Those that have yet to go to the disk.
    unwritten: Custody,
}

impl Draft {
    fn is_complete(&self) -> bool {
        self.taken.len() == self.unwritten.manifest.context().side.half()
    }
}

/// The blobs that are not yet whole on the disk, by their slots.
#[derive(Debug, Default)]
pub(super) struct Drafts {
    drafts: BTreeMap<u64, Draft>,
    /// The slot whose columns the disk is writing, and whether they are its last.
    writing: Option<(u64, bool)>,
}

impl Drafts {
    /// Adds those of the verified `columns` that their blob still needs, and gives how many it has.
    /// They replace a draft under another header, as they will on the disk.
    pub fn add(&mut self, mut columns: Custody) -> usize {
        let (slot, header, lines) =
            (columns.slot(), columns.header_id(), std::mem::take(&mut columns.lines));
        if self.drafts.get(&slot).is_some_and(|draft| draft.header != header) {
            self.drafts.remove(&slot);
        }
        let new = || Draft { header, taken: BTreeSet::new(), unwritten: columns };
        let draft = self.drafts.entry(slot).or_insert_with(new);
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
        let mut waiting =
            self.drafts.iter_mut().rev().filter(|(_, draft)| !draft.unwritten.lines.is_empty());
        if self.writing.is_none()
            && let Some((&slot, draft)) = waiting.find(|(slot, _)| may_write(**slot))
        {
            self.writing = Some((slot, draft.is_complete()));
            let lines = std::mem::take(&mut draft.unwritten.lines);
            env.use_disk(DiskRequest::HoldColumns(Custody { lines, ..draft.unwritten.clone() }));
        }
    }

    /// Notes that the disk has answered a write of `slot`, and whether the blob `is_whole` there.
    pub fn written(&mut self, slot: u64, is_whole: bool) {
        self.writing = None;
        if is_whole {
            self.drafts.remove(&slot);
        }
    }

    /// Deletes each draft unless it `is_wanted`, which is given its slot and its header.
    pub fn retain(&mut self, env: &mut Env, is_wanted: impl Fn(u64, HeaderId) -> bool) {
        let unwanted = self.drafts.extract_if(.., |&slot, draft| !is_wanted(slot, draft.header));
        unwanted.for_each(|(slot, _)| env.use_disk(DiskRequest::DropDraft { slot }));
    }
}
