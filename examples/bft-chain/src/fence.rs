//! The fence against a second verdict: which process of the node has been given each slot (docs/chain.md).
//!
//! Invariants:
//! - A slot goes to one life at most, and that is on disk before the node hears of it.
//! - The file is read once, and may be a backup's. So nobody gets a slot that it lacks and the first join lists.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use eyre::Result;
use serde_json::{Value, json};

use crate::types::Height;

const FILE: &str = "fence.json";
const DRAFT: &str = "fence.draft";
/// How many slots it remembers: far more than can be open at once.
const KEPT: usize = 64;

/// The life that has each of the latest slots. It is `None` where that is not known.
type Given = BTreeMap<u64, Option<String>>;

/// The record, with its file in this member's folder. The store's lock keeps other processes out of that.
pub struct Fence {
    folder: PathBuf,
    given: Given,
    has_joined: bool,
}

impl Fence {
    pub fn open(folder: &Path) -> Result<Self> {
        let given = match fs::read(folder.join(FILE)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Given::new(),
            bytes => serde_json::from_slice(&bytes?)?,
        };
        Ok(Self { folder: folder.into(), given, has_joined: false })
    }

    /// Gives out those of the `listed` slots that nobody has, and returns a join's `given`.
    pub fn join(&mut self, listed: impl Iterator<Item = Height>, life: &str) -> Result<Value> {
        let life = std::mem::replace(&mut self.has_joined, true).then_some(life);
        self.add(listed, life)?;
        let entry = |(&slot, life)| json!({ "slot": Height(slot), "life": life });
        Ok(self.given.iter().map(entry).collect())
    }

    /// Gives `slot` to `life` unless another has it or it is long over, and returns the life that has it.
    pub fn give(&mut self, slot: Height, life: &str) -> Result<Option<String>> {
        self.add([slot].into_iter(), Some(life))?;
        Ok(self.given.get(&slot.0).cloned().flatten())
    }

    fn add(&mut self, slots: impl Iterator<Item = Height>, life: Option<&str>) -> Result<()> {
        for slot in slots {
            self.given.entry(slot.0).or_insert(life.map(String::from));
        }
        while self.given.len() > KEPT {
            self.given.pop_first();
        }
        let mut draft = File::create(self.folder.join(DRAFT))?;
        draft.write_all(&serde_json::to_vec(&self.given)?)?;
        draft.sync_all()?;
        fs::rename(self.folder.join(DRAFT), self.folder.join(FILE))?;
        Ok(File::open(&self.folder)?.sync_all()?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slot_keeps_its_first_life() {
        let folder = tempfile::tempdir().unwrap();
        let fence = || Fence::open(folder.path()).unwrap();
        let given = fence().join([Height(1)].into_iter(), "a").unwrap();
        assert_eq!(given, json!([{ "slot": "1", "life": null }]));
        let holders = [(1, "a"), (2, "a"), (2, "b"), (3, "b")]
            .map(|(slot, life)| fence().give(Height(slot), life).unwrap());
        assert_eq!(
            holders.each_ref().map(Option::as_deref),
            [None, Some("a"), Some("a"), Some("b")]
        );
    }

    #[test]
    fn a_restored_file_gives_no_slot_twice() {
        let folder = tempfile::tempdir().unwrap();
        let (mut running, file) = (Fence::open(folder.path()).unwrap(), folder.path().join(FILE));
        running.join([].into_iter(), "a").unwrap();
        let backup = fs::read(&file).unwrap();
        running.give(Height(1), "a").unwrap();
        fs::write(&file, &backup).unwrap();
        let mut restarted = Fence::open(folder.path()).unwrap();
        for (fence, holder) in [(&mut restarted, None), (&mut running, Some("a"))] {
            let given = fence.join([Height(1)].into_iter(), "b").unwrap();
            assert_eq!(given, json!([{ "slot": "1", "life": holder }]));
            let given = fence.join([Height(2)].into_iter(), "c").unwrap();
            assert_eq!(given[1], json!({ "slot": "2", "life": "c" }));
        }
    }
}
