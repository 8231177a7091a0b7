//! What a supervisor leaves in the data folder for its members, so that each starts in moments.
//!
//! ```text
//! plan.json     the run's options
//! directory     everybody's public key and address
//! clock.json    the true clock, once it is set
//! node-N/       a node's disk
//! ```

use std::fs;
use std::io::{self, ErrorKind};
use std::path::PathBuf;

use larkspur_store::{Folder, Lock, RealFolder};
use larkspur_wire::{Contact, Cursor, PublicKey, Time, Validator, put_contact};
use serde::{Deserialize, Serialize};

use super::clock::Clock;
use super::{DevnetError, Options, Result, at};
use crate::participants::Directory;
use crate::records::read_json;

const PLAN: &str = "plan.json";
const DIRECTORY: &str = "directory";
const CLOCK: &str = "clock.json";
const DISK_PREFIX: &str = "node-";

/// The true clock, as it is saved. It is valid only until the machine is booted again.
#[derive(Serialize, Deserialize)]
struct SavedClock {
    clock: Clock,
    boot_id: String,
}

/// A host's data folder.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Data(pub(super) PathBuf);

impl Data {
    /// Takes the folder for this supervisor, and makes it if need be.
    pub(super) fn lock(&self) -> Result<Lock> {
        RealFolder::open(&self.0).and_then(|it| it.lock()).map_err(|error| match error.kind() {
            ErrorKind::WouldBlock => DevnetError::InUse(self.0.clone()),
            _ => at(&self.0)(error),
        })
    }

    /// The folder that is the disk of `node`.
    pub(super) fn disk(&self, node: u32) -> PathBuf {
        self.0.join(format!("{DISK_PREFIX}{node}"))
    }

    /// The file in which the chain keeps its decisions.
    pub(super) fn decisions(&self) -> PathBuf {
        self.0.join("decisions")
    }

    /// The file in which the chain keeps those who have enrolled.
    pub(super) fn newcomers(&self) -> PathBuf {
        self.0.join("newcomers")
    }

    /// The folder of the gateway's archive.
    pub(super) fn archive(&self) -> PathBuf {
        self.0.join("archive")
    }

    /// Removes the disks of an earlier run, any copies of them, its chain's files and its archive.
    pub(super) fn remove_disks(&self) -> Result<()> {
        _ = fs::remove_file(self.decisions());
        _ = fs::remove_file(self.newcomers());
        _ = fs::remove_dir_all(self.archive());
        let remove = |entry: io::Result<fs::DirEntry>| match entry? {
            it if is_disk(&it.file_name().to_string_lossy()) => fs::remove_dir_all(it.path()),
            _ => Ok(()),
        };
        fs::read_dir(&self.0).and_then(|mut all| all.try_for_each(remove)).map_err(at(&self.0))
    }

    pub(super) fn write_plan(&self, plan: &Options, directory: &Directory) -> Result<()> {
        let mut contacts = Vec::new();
        for (&(key, address), number) in directory.0.iter().zip(0..) {
            contacts.extend(key.0);
            put_contact(&mut contacts, &Contact { validator: Validator(number), address });
        }
        self.write(DIRECTORY, &contacts)?;
        self.write(PLAN, &serde_json::to_vec(plan).map_err(at(&self.0))?)
    }

    pub(super) fn plan(&self) -> Result<Options> {
        Ok(read_json(&self.0.join(PLAN))?)
    }

    pub(super) fn directory(&self) -> Result<Directory> {
        let path = self.0.join(DIRECTORY);
        let bytes = fs::read(&path).map_err(at(&path))?;
        let entries =
            Cursor::new(&bytes).list(|it| Ok((PublicKey(it.array()?), it.contact()?.address)));
        entries.map(Directory).map_err(io::Error::other).map_err(at(&path))
    }

    pub(super) fn write_clock(&self, clock: Clock) -> Result<()> {
        let saved = SavedClock { clock, boot_id: boot_id() };
        self.write(CLOCK, &serde_json::to_vec(&saved).map_err(at(&self.0))?)
    }

    pub(super) fn clock(&self) -> Result<Clock> {
        Ok(read_json::<SavedClock>(&self.0.join(CLOCK))?.clock)
    }

    /// The clock of the run that started at `boot`, if the disks here are that run's.
    pub(super) fn resumed_clock(&self, boot: Time) -> Option<Clock> {
        let saved: SavedClock = read_json(&self.0.join(CLOCK)).ok()?;
        let is_good = saved.boot_id == boot_id();
        (saved.clock.boot() == boot).then(|| if is_good { saved.clock } else { Clock::new(boot) })
    }

    /// Writes a file that outlasts a real power cut.
    fn write(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let written = RealFolder::open(&self.0).and_then(|it| it.replace(name, "draft", bytes));
        written.map(drop).map_err(at(&self.0.join(name)))
    }
}

fn is_disk(name: &str) -> bool {
    let number = name.strip_prefix(DISK_PREFIX).and_then(|rest| rest.split('.').next());
    number.is_some_and(|number| number.parse::<u32>().is_ok())
}

fn boot_id() -> String {
    fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default()
}
