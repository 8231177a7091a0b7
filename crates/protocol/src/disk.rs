//! What a node asks of its disk.
//!
//! Verdicts and custody are independent: a driver runs them side by side, each in order, so that
//! a verdict never waits behind a megabyte of lines.

use std::sync::Arc;

use larkspur_grid::{Line, Manifest};

use crate::{Header, SyncedVerdict, Verdict};

/// Some of a slot's lines, with everything needed to check and prove them.
#[derive(Clone)]
pub struct Custody {
    /// The builder's signed header.
    pub header: Header,
    /// The line roots and fingerprints. Its context names the slot.
    pub manifest: Arc<Manifest>,
    /// Lines that passed their checks.
    pub lines: Vec<Arc<Line>>,
}

impl Custody {
    /// The slot.
    pub fn slot(&self) -> u64 {
        self.manifest.context().slot
    }
}

impl std::fmt::Debug for Custody {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let lines: Vec<_> = self.lines.iter().map(|line| line.id()).collect();
        f.debug_struct("Custody").field("slot", &self.slot()).field("lines", &lines).finish()
    }
}

/// A request to the disk.
#[derive(Clone, Debug)]
pub enum DiskRequest {
    /// Append this verdict unless the slot has one, and sync.
    RecordVerdict(Verdict),
    /// Add these lines to the slot's custody, and sync.
    SaveCustody(Custody),
    /// Keep proof that a builder signed two headers.
    SaveEvidence {
        /// The slot.
        slot: u64,
        /// Both headers.
        headers: Box<[Header; 2]>,
    },
}

/// The disk's answer.
#[derive(Clone, Debug)]
pub enum DiskReply {
    /// The verdict that the log holds for the slot, which is the earlier one if there was one.
    VerdictRecorded {
        /// The slot.
        slot: u64,
        /// After an error there must be no vote.
        result: Result<SyncedVerdict, DiskError>,
    },
    /// The outcome of [`DiskRequest::SaveCustody`].
    CustodySaved {
        /// What was to be saved. The driver may swap in equal copies that it shares.
        custody: Custody,
        /// Whether it is now durable.
        result: Result<(), DiskError>,
    },
}

/// Why the disk could not do as asked.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DiskError {
    /// There is no room.
    #[error("the disk is full")]
    Full,
    /// Any other failure.
    #[error("the disk failed: {0}")]
    Failed(std::io::ErrorKind),
}
