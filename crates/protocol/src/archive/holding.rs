//! Which lines of its bands a node has on its disk.

use fixedbitset::FixedBitSet;
use larkspur_grid::LineId;
use larkspur_wire::{HeaderId, KeptBands};

use crate::machine::Custody;

/// The bands that a node must hold along one axis of one slot, and how much of them is on disk.
#[derive(Debug)]
pub(super) struct Holding {
    pub bands: KeptBands,
    /// Whether the disk has yet to be asked what an earlier run left there.
    pub is_unchecked: bool,
    /// Whether an earlier run has turned out to have left it whole.
    pub was_found_whole: bool,
    /// The header under which its unchecked file has as many lines as it should, once that has been asked.
    pub outline: Option<Option<HeaderId>>,
    /// Whether its file may have lines under another header than the slot's: it has shown some, or
    /// has failed to be read ever since it was unchecked.
    pub may_be_rival: bool,
    /// Whether the latest read or write of its file failed, which says nothing of what is in it.
    pub is_unsure: bool,
    /// A bit for each line that is on disk, or on its way there.
    lines: FixedBitSet,
    /// How many saves the disk has yet to answer. Until it has, a load may be out of date.
    pub saves: u8,
}

impl Holding {
    /// Bands of which nothing is known to be on disk.
    pub fn new(bands: KeptBands, is_unchecked: bool) -> Self {
        let lines = FixedBitSet::with_capacity(bands.width().into());
        Self {
            bands,
            is_unchecked,
            was_found_whole: false,
            outline: None,
            may_be_rival: false,
            is_unsure: false,
            lines,
            saves: 0,
        }
    }

    /// The place of `line` in the band, if it belongs here.
    fn place(&self, line: LineId) -> Option<usize> {
        self.bands.place_of_line(line)
    }

    /// Notes whether those of `custody`'s lines that belong here are held.
    fn mark(&mut self, custody: &Custody, is_held: bool) {
        for line in &custody.lines {
            if let Some(place) = self.place(line.id()) {
                self.lines.set(place, is_held);
            }
        }
    }

    /// Whether `line` is on disk, or on its way there.
    pub fn has(&self, line: LineId) -> bool {
        self.place(line).is_some_and(|place| self.lines[place])
    }

    /// Whether the disk may have lines that are not counted.
    pub fn is_unknown(&self) -> bool {
        self.is_unchecked || self.is_unsure
    }

    /// Whether the disk may have any line at all.
    pub fn may_have_any(&self) -> bool {
        self.is_unknown() || self.has_any()
    }

    /// Whether any line is counted.
    pub fn has_any(&self) -> bool {
        !self.lines.is_clear()
    }

    /// How many lines are counted.
    pub fn count(&self) -> usize {
        self.lines.count_ones(..)
    }

    /// The lines of the band that are not held.
    pub fn lacking(&self) -> impl Iterator<Item = LineId> {
        self.bands.lines().filter(|&line| !self.has(line))
    }

    pub fn is_whole(&self) -> bool {
        self.lines.is_full()
    }

    /// Whether it is whole, or has yet to be read back and has a whole file under `header`.
    pub fn seems_whole(&self, header: Option<HeaderId>) -> bool {
        self.is_whole() || self.is_unchecked && header.is_some() && self.outline == Some(header)
    }

    /// Whether the disk has said that it has every line, and nothing has cast doubt on that.
    pub fn is_durable(&self) -> bool {
        self.is_whole() && self.saves == 0 && !self.is_unknown() && !self.may_be_rival
    }

    /// Whether `custody` has any line of this band.
    pub fn overlaps(&self, custody: &Custody) -> bool {
        custody.lines.iter().any(|line| self.bands.contains(line.id()))
    }

    pub fn add(&mut self, custody: &Custody) {
        self.mark(custody, true);
    }

    pub fn remove(&mut self, custody: &Custody) {
        self.mark(custody, false);
    }

    pub fn clear(&mut self) {
        self.lines.clear();
    }
}
