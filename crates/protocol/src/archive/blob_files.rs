//! What is known of the whole blobs on the disk. `blobs::files` keeps it true, and `serve` reads it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use larkspur_grid::Commitment;
use larkspur_wire::{HeaderId, Time, Timing};

use crate::archive::entry::Entry;
use crate::tuning::archive::scrub_pass_slots;
use crate::tuning::blobs::FAILED_READS_MAX;

/// What is known of the file of one slot's blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum BlobFile {
    /// It is there, and has not yet shown its header.
    Unread,
    /// It has the blob of `header`, as far as is known.
    Sound {
        header: HeaderId,
        /// Whether this run has written or read all of it, and not only its label.
        is_checked: bool,
        /// The reads that have failed since it was last read whole.
        failed_reads: u8,
        /// Whether the disk has got ready to read its bands singly, which is quick from then on.
        is_spread: bool,
    },
    /// It is gone or damaged, or of another chain, or the chain has accepted another header.
    Lost,
}

/// The blobs that are on the disk, or should be.
#[derive(Debug, Default)]
pub(super) struct BlobFiles {
    pub files: BTreeMap<u64, BlobFile>,
    /// Whether the disk has yet to list its blobs, in this run.
    pub is_unlisted: bool,
    /// Whether a listing is with the disk.
    pub is_listing: bool,
    /// What each listed blob commits to, until its slot is known. It may be of an earlier chain.
    pub unmatched: BTreeMap<u64, Commitment>,
    /// The blobs that are read before all others: those whose labels are damaged or foreign, and
    /// unchecked ones that somebody waits for.
    pub doubted: BTreeSet<u64>,
    /// When the node last set out to fetch each blob again.
    pub mended_at: BTreeMap<u64, Time>,
    /// The slots whose turn it is to be read back, and the one whose turn came last.
    pub to_scrub: VecDeque<u64>,
    pub scrubbed: u64,
    /// Those of them that must be loaded, whatever their checksums say.
    pub to_load: BTreeSet<u64>,
}

impl BlobFiles {
    /// The header of the blob of `slot`, if the node can vouch that it is on the disk.
    pub fn held(&self, slot: u64) -> Option<HeaderId> {
        match *self.files.get(&slot)? {
            BlobFile::Sound {
                header, is_checked: true, failed_reads: ..FAILED_READS_MAX, ..
            } => Some(header),
            _ => None,
        }
    }

    /// The header of the blob of `slot`, if that is worth a read. It may be the only copy, so reads
    /// that merely fail do not end that.
    pub fn served(&self, slot: u64) -> Option<HeaderId> {
        match *self.files.get(&slot)? {
            BlobFile::Sound { header, .. } => Some(header),
            _ => None,
        }
    }

    /// Whether an earlier run has left a blob of `slot` that has yet to be read back.
    pub fn is_unchecked(&self, slot: u64) -> bool {
        matches!(
            self.files.get(&slot),
            Some(BlobFile::Sound { is_checked: false, failed_reads: ..FAILED_READS_MAX, .. })
        )
    }

    /// Has the blob of `slot` read back ahead of its turn, if it is unchecked.
    pub fn check_soon(&mut self, slot: u64) {
        if self.is_unchecked(slot) {
            self.doubted.insert(slot);
        }
    }

    /// The slots that have a file, from the oldest.
    pub fn slots(&self) -> impl DoubleEndedIterator<Item = u64> {
        self.files.keys().copied()
    }

    /// Whether one band of the blob of `slot` can be read without reading all of it.
    pub fn is_spread(&self, slot: u64) -> bool {
        matches!(self.files.get(&slot), Some(BlobFile::Sound { is_spread: true, .. }))
    }

    /// Whether the disk may have a blob of `entry` of which the node knows nothing.
    pub fn may_hide(&self, entry: &Entry) -> bool {
        match self.files.get(&entry.info.slot) {
            Some(&file) => file == BlobFile::Unread,
            None => self.is_unlisted && entry.is_inherited,
        }
    }

    /// Whether a blob of `entry` may be gathered. That may claim the slot's header, and replaces its
    /// blob, so it waits until the disk has shown what an earlier run left there.
    pub fn may_replace(&self, entry: &Entry) -> bool {
        let is_known = !self.may_hide(entry) && (entry.header.is_some() || entry.may_be_written());
        (is_known || entry.accepted().is_some()) && !self.is_unchecked(entry.info.slot)
    }

    /// Whether the file of `slot` may yet turn out to have its blob.
    pub fn is_doubted(&self, slot: u64) -> bool {
        self.doubted.contains(&slot)
    }

    /// The slots of such files, from the newest.
    pub fn doubted(&self) -> impl Iterator<Item = u64> {
        self.doubted.iter().rev().copied()
    }

    /// The next blob to read back.
    pub fn next_to_scrub(&mut self) -> Option<u64> {
        self.to_scrub.pop_front()
    }

    /// Whether it is enough to compare the blob of `slot`, whose turn has come, with its checksum.
    pub fn may_compare(&mut self, slot: u64) -> bool {
        let file = self.files.get(&slot);
        !self.to_load.remove(&slot)
            && !self.is_doubted(slot)
            && matches!(file, Some(BlobFile::Sound { is_checked: true, failed_reads: 0, .. }))
    }

    /// Has the blob of `slot` loaded before any other is read back.
    pub fn scrub_first(&mut self, slot: u64) {
        self.to_scrub.retain(|&other| other != slot);
        self.to_scrub.push_front(slot);
        self.to_load.insert(slot);
    }

    /// Gives a few blobs their turn to be read back, from the newest to the oldest.
    pub fn take_turns(&mut self, timing: Timing) {
        if self.to_scrub.is_empty() {
            self.to_load.clear();
            let older = self.files.range(..self.scrubbed).rev();
            let in_turn = older.chain(self.files.iter().rev()).map(|(&slot, _)| slot);
            self.to_scrub.extend(in_turn.take(self.files.len().div_ceil(scrub_pass_slots(timing))));
            self.scrubbed = self.to_scrub.back().copied().unwrap_or(0);
        }
    }
}
