//! The slots that a builder has taken on, and so may have signed a header for.
//!
//! A slot is entered when it is announced, so the sync is off the critical path. The file lists the
//! latest slots, and not just the highest, so that a wrong number bars no other. Each is known by its
//! number and its randomness, as a header knows it, so a chain that has begun anew is not barred either.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};

use larkspur_store::{Folder, RealFolder};
use larkspur_wire::SlotInfo;

const NAME: &str = "slots-taken";
const DRAFT: &str = "slots-taken.draft";
/// How many slots are kept: far more than can be open at once.
const KEPT: usize = 320;

/// A builder's record, in its `data_dir`.
#[derive(Clone)]
pub(super) struct Taken {
    folder: RealFolder,
    /// The start of a hash of each, in the order in which they were taken on.
    slots: VecDeque<u64>,
}

impl Taken {
    /// Reads what earlier runs have taken on.
    pub fn open(folder: RealFolder) -> io::Result<Self> {
        let bytes = match folder.read(NAME, 8 * KEPT) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            outcome => outcome?,
        };
        let slots = bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect();
        Ok(Self { folder, slots })
    }

    /// Adds the slot of `info`, and says whether it is new. It is durable only after [`Taken::save`].
    pub fn add(&mut self, info: &SlotInfo) -> bool {
        let hash = blake3::hash(&[&info.slot.to_le_bytes()[..], &info.randomness].concat());
        let slot = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"));
        let is_new = !self.slots.contains(&slot);
        self.slots.extend(is_new.then_some(slot));
        self.slots.drain(..self.slots.len().saturating_sub(KEPT));
        is_new
    }

    /// Returns once all that has been added is durable.
    pub fn save(&self) -> io::Result<()> {
        let bytes: Vec<u8> = self.slots.iter().flat_map(|slot| slot.to_le_bytes()).collect();
        self.folder.replace(NAME, DRAFT, &bytes).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slot_is_taken_once_and_neither_a_wrong_number_nor_another_chain_bars_others() {
        let directory = tempfile::tempdir().unwrap();
        let open = || Taken::open(RealFolder::open(directory.path()).unwrap()).unwrap();
        let slot = |number, it| SlotInfo {
            randomness: [it; 32],
            ..larkspur_chain_view::testing::slot(number, <_>::default())
        };
        let mut taken = open();
        assert!((0..1000).chain([1_000_000]).all(|it| taken.add(&slot(it, 0))));
        taken.save().unwrap();
        let mut taken = open();
        assert!(!taken.add(&slot(999, 0)) && !taken.add(&slot(1_000_000, 0)));
        assert!(taken.add(&slot(1000, 0)) && taken.add(&slot(999, 1)));
    }
}
