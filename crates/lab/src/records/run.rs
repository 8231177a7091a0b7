//! Reading a finished run back from the folders of its hosts.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use super::setup::{HOST_FILE, SETUP_FILE, read_json};
use super::{Entry, Fact, Host, RecordsError, Setup, history, journal, micros};

/// The records of one run, from as many of its hosts as could be found.
#[derive(Debug)]
pub struct Run {
    /// What was run.
    pub setup: Setup,
    /// Each host that left records, with its folder, by index.
    pub hosts: BTreeMap<u32, (Host, PathBuf)>,
    /// By slot, the journals of hosts that died before they could collect them.
    uncollected: BTreeMap<u64, Vec<Entry>>,
}

impl Run {
    /// Opens the folders of one run. A folder that exists but holds no run stands for a host that
    /// never started, and is passed over.
    pub fn open(folders: &[impl AsRef<Path>]) -> Result<Self, RecordsError> {
        let mut run: Option<Self> = None;
        for folder in folders.iter().map(AsRef::as_ref) {
            folder.read_dir().map_err(RecordsError::at(folder))?;
            if folder.join(SETUP_FILE).exists() {
                let setup: Setup = read_json(&folder.join(SETUP_FILE))?;
                run.get_or_insert_with(|| Self::empty(setup.clone())).add(folder, &setup)?;
            }
        }
        let first = folders.first().map(|folder| folder.as_ref().to_owned());
        run.ok_or_else(|| RecordsError::NoRun(first.unwrap_or_default()))
    }

    fn empty(setup: Setup) -> Self {
        Self { setup, hosts: BTreeMap::new(), uncollected: BTreeMap::new() }
    }

    fn add(&mut self, folder: &Path, setup: &Setup) -> Result<(), RecordsError> {
        if *setup != self.setup {
            return Err(RecordsError::OtherRun(folder.to_owned()));
        }
        let host: Host = read_json(&folder.join(HOST_FILE))?;
        if let Some((twin, _)) = self.hosts.insert(host.index, (host, folder.to_owned())) {
            return Err(RecordsError::HostTwice(twin.index));
        }
        for path in journal::paths(folder)? {
            for entry in journal::read(&path)? {
                self.uncollected.entry(entry.slot).or_default().push(entry);
            }
        }
        Ok(())
    }

    /// How many slots there are to judge: as many as were asked for or, in a run that went on
    /// until it was stopped, those that reached their deadline.
    pub fn slot_count(&self) -> Result<u64, RecordsError> {
        if self.setup.slots > 0 {
            return Ok(self.setup.slots);
        }
        let recorded = |slot: &u64| {
            self.uncollected.contains_key(slot)
                || self.hosts.values().any(|(_, folder)| history::has(folder, *slot))
        };
        for slot in (0..(0..).take_while(recorded).count() as u64).rev() {
            let entries = self.entries(slot)?;
            if entries.iter().any(|entry| matches!(entry.fact, Fact::Roster(_)))
                && entries.iter().any(|entry| entry.at_us > micros(self.setup.timing.deadline()))
            {
                return Ok(slot + 1);
            }
        }
        Ok(0)
    }

    /// Everything that any host recorded about `slot`.
    pub fn entries(&self, slot: u64) -> Result<Vec<Entry>, RecordsError> {
        let mut entries = Vec::new();
        for (_, folder) in self.hosts.values() {
            entries.extend(history::read(folder, slot)?);
        }
        entries.extend(self.uncollected.get(&slot).into_iter().flatten().cloned());
        Ok(entries)
    }
}
