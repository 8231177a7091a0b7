//! What a machine tells its driver for the record: milestones, and a count of every drop.

use std::sync::Arc;

use bytes::Bytes;
use larkspur_grid::{Grid, Position};
use larkspur_wire::{Header, HeaderId, Heard, Validator};
use strum::{EnumCount, VariantArray};

/// A milestone in one slot.
#[derive(Debug)]
pub struct Event {
    /// The slot.
    pub slot: u64,
    /// What happened.
    pub kind: EventKind,
}

/// The milestones, roughly in the order in which they come.
#[derive(Debug)]
pub enum EventKind {
    /// A builder has committed to a grid.
    Published(Box<Publication>),
    /// A builder has stopped seeding.
    SeedingEnded {
        /// How many strands it sent.
        strands: u32,
        /// How many custodians had said that they were done.
        done: u32,
    },
    /// The node has received a whole strand to distribute.
    Distributing,
    /// The node has a header and its manifest.
    ManifestKnown(HeaderId),
    /// The node has drawn its samples, and has not yet asked for any.
    SamplesDrawn(HeaderId, Vec<Position>),
    /// The node has enough pieces to rebuild its column band.
    PiecesComplete,
    /// The node's columns, of this band, are rebuilt and pass.
    ColumnsRebuilt(u16),
    /// The node's columns are on disk.
    ColumnsSynced,
    /// A sample has arrived, or was rebuilt here, and has verified. These are its bytes.
    SampleVerified(Position, Bytes),
    /// Every sample has verified.
    SamplesComplete,
    /// The roll call has passed.
    RollCallPassed(Heard),
    /// This member's "available" is on disk and on time, and the node lacks the key to sign its vote.
    VoteDue(Validator, HeaderId),
    /// The node has set out to fetch the whole blob. One of the next two follows.
    Confirming,
    /// The node has the whole blob of this header on its disk, whatever its verdict was.
    Confirmed(HeaderId),
    /// The node set out to fetch the whole blob, and its time ran out or its disk failed.
    Unconfirmed,
    /// The slot has ended while its blob was still coming, so the outcome follows later.
    StillConfirming,
    /// Honest custodians have the blob of this header, which the node has handed on, and would still
    /// have it without any 5% of the validators.
    HandedOn(HeaderId),
    /// The node's rows, of this band, are on disk.
    RowsSynced(u16),
    /// Lines that the node had on disk have turned out to be damaged or gone.
    CustodyDamaged,
    /// The custody that the node has yet to restore has changed. The slot is the newest announced.
    Backlog(Backlog),
}

/// The slots whose lines a node should have on its disk by now, and does not.
///
/// It counts what a restart, a lost disk or damage has taken, and the lines that the node
/// missed and may yet get. It does not count what a builder withholds, nor a row of a grid that is
/// shown to be forged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Backlog {
    /// Slots that the node has yet to check on its disk, or to fetch again.
    pub pending: usize,
    /// Slots that are known to have had a blob, and that no peer has served in several fair
    /// attempts. The node still tries now and then.
    pub lost: usize,
    /// Past slots whose lines the node lacks, and of which some validator has yet to say that it has no blob.
    /// The chain has accepted none of them, so readiness does not wait for them.
    pub unsure: usize,
    /// Those of the unsure slots that the node may have missed, and is still searching for. That a search
    /// has ended does not show that the slot had no blob, since a silent validator may keep one.
    pub searching: usize,
}

/// A grid and the header that commits to it.
#[derive(Clone)]
pub struct Publication {
    /// The signed header.
    pub header: Header,
    /// Every cell, as committed.
    pub grid: Arc<Grid>,
}

impl std::fmt::Debug for Publication {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Publication").field("header", &self.header).finish_non_exhaustive()
    }
}

/// Why a datagram or a request was dropped.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    strum::EnumCount,
    strum::IntoStaticStr,
    strum::VariantArray,
)]
#[strum(serialize_all = "snake_case")]
pub enum Dropped {
    /// It could not be parsed.
    Malformed,
    /// It claims to be from a validator, and has a version of the protocol that this program lacks.
    UnknownVersion,
    /// Its MAC or its cookie is wrong, or the chain has given its sender no part in its slot.
    Unauthenticated,
    /// It has been seen before.
    Replayed,
    /// Its signature or Merkle path does not verify.
    Unverifiable,
    /// It is for a slot, a band or a role that is not this node's.
    Misdirected,
    /// Its sender has used up its budget.
    OverBudget,
    /// A queue or a table is full.
    QueueFull,
    /// It would have been too much to send to an address that is not validated.
    Amplification,
}

impl Dropped {
    /// Every cause.
    pub const ALL: [Self; Self::COUNT] = *Self::VARIANTS.first_chunk().unwrap();

    /// Its name in records and metrics.
    pub fn name(self) -> &'static str {
        self.into()
    }
}

/// A running count of drops by cause.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters([u64; Dropped::ALL.len()]);

impl Counters {
    /// Counts one drop.
    pub fn count(&mut self, cause: Dropped) {
        self.0[cause as usize] += 1;
    }

    /// The drops so far with this cause.
    pub fn get(&self, cause: Dropped) -> u64 {
        self.0[cause as usize]
    }
}
