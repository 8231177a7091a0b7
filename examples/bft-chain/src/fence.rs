//! The fence against a second verdict: which process of the node has been given each slot (docs/chain.md).
//!
//! Invariant: a slot goes to one life at most, and that is on disk before the node hears of it.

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

/// The record, in this member's folder. The store's lock keeps other processes out of that.
pub struct Fence(PathBuf);

impl Fence {
    pub fn new(folder: &Path) -> Self {
        Self(folder.into())
    }

    /// Gives `life` those of the `listed` slots that nobody has, and returns a join's `given`.
    ///
    /// A record that is missing may have been lost, so a new one gives them to nobody.
    pub fn join(&self, listed: impl Iterator<Item = Height>, life: &str) -> Result<Value> {
        let known = self.read()?;
        let life = known.is_some().then_some(life);
        let given = self.add(known.unwrap_or_default(), listed, life)?;
        let entry = |(slot, life)| json!({ "slot": Height(slot), "life": life });
        Ok(given.into_iter().map(entry).collect())
    }

    /// Gives `slot` to `life` unless another has it or it is long over, and returns the life that has it.
    pub fn give(&self, slot: Height, life: &str) -> Result<Option<String>> {
        let known = self.read()?;
        let life = known.is_some().then_some(life);
        Ok(self.add(known.unwrap_or_default(), [slot].into_iter(), life)?.remove(&slot.0).flatten())
    }

    fn read(&self) -> Result<Option<Given>> {
        match fs::read(self.0.join(FILE)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            bytes => Ok(Some(serde_json::from_slice(&bytes?)?)),
        }
    }

    fn add(
        &self,
        mut given: Given,
        slots: impl Iterator<Item = Height>,
        life: Option<&str>,
    ) -> Result<Given> {
        for slot in slots {
            given.entry(slot.0).or_insert(life.map(String::from));
        }
        while given.len() > KEPT {
            given.pop_first();
        }
        let mut draft = File::create(self.0.join(DRAFT))?;
        draft.write_all(&serde_json::to_vec(&given)?)?;
        draft.sync_all()?;
        fs::rename(self.0.join(DRAFT), self.0.join(FILE))?;
        File::open(&self.0)?.sync_all()?;
        Ok(given)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slot_keeps_its_first_life() {
        let folder = tempfile::tempdir().unwrap();
        let fence = || Fence::new(folder.path());
        let given = fence().join([Height(1)].into_iter(), "a").unwrap();
        assert_eq!(given, json!([{ "slot": "1", "life": null }]));
        let holders = [(1, "a"), (2, "a"), (2, "b"), (3, "b")]
            .map(|(slot, life)| fence().give(Height(slot), life).unwrap());
        assert_eq!(
            holders.each_ref().map(Option::as_deref),
            [None, Some("a"), Some("a"), Some("b")]
        );
    }
}
