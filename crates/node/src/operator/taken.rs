//! The slots that a builder has taken on, and so may have signed a header for.
//!
//! A slot is entered when it is announced, so the sync is off the critical path. The file lists the
//! latest slots, and not just the highest, so that a wrong number bars no other.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};

use larkspur_store::{Folder, RealFolder};

const NAME: &str = "slots-taken";
const DRAFT: &str = "slots-taken.draft";
/// How many slots are kept: more than an hour's.
const KEPT: usize = 320;

/// A builder's record, in its `data_dir`.
#[derive(Clone)]
pub(super) struct Taken {
    folder: RealFolder,
    /// In the order in which they were taken on.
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

    /// Adds `slot`, and says whether it is new. It is durable only after [`Taken::save`].
    pub fn add(&mut self, slot: u64) -> bool {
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
    fn a_slot_is_taken_once_and_a_wrong_number_bars_no_other() {
        let directory = tempfile::tempdir().unwrap();
        let open = || Taken::open(RealFolder::open(directory.path()).unwrap()).unwrap();
        let mut taken = open();
        assert!((0..1000).chain([1_000_000]).all(|slot| taken.add(slot)));
        taken.save().unwrap();
        let mut taken = open();
        assert!(!taken.add(999) && !taken.add(1_000_000) && taken.add(1000));
    }
}
