//! The tasks that the lab gives to readers, and how their results are recorded.
//!
//! A scenario's `[reads]` and the lab's own rebuilds are both run by the protocol's [`Reader`]. A
//! rebuild is told of the honest nodes alone, and fetches the whole blob.

use std::ops::Range;
use std::time::Duration;

use larkspur_grid::CELL_BYTES;
use larkspur_protocol::{self as protocol, LinkRates, ReadError, Reader, ReaderSetup, Retrieved};
use larkspur_wire::{HeaderId, Timing};

use crate::participants::Participants;
use crate::population::{self, Population, Who};
use crate::records::{Digest, Fact, Read, Rebuilt};

/// A blob is rebuilt once the faults have passed, or at this age if they go on.
pub const REBUILD_AGE_MAX: Duration =
    Timing::DEFAULT.custody().saturating_sub(Duration::from_secs(180));
/// How long a reader tries: just under the 120 s that `reads_succeed` allows.
const PATIENCE: Duration = Duration::from_secs(115);
/// A reader's link is not shaped, but it paces itself as if it had this one.
const READER_LINK: LinkRates = LinkRates::new(100_000_000, 100_000_000);

/// One reader's job.
#[derive(Clone, Copy, Debug)]
pub struct ReaderTask {
    /// When it begins, in lab time.
    pub at: Duration,
    /// The slot whose blob it wants.
    pub slot: u64,
    /// Which bytes, and why.
    pub purpose: ReadPurpose,
}

/// Which bytes a reader wants, and why.
#[derive(Clone, Copy, Debug)]
pub enum ReadPurpose {
    /// Some bytes, for a client.
    Read {
        /// Where in the blob they start.
        offset: usize,
        /// How many they are.
        length: usize,
    },
    /// The whole blob, from honest nodes alone.
    Rebuild {
        /// The header whose blob it must be, if one is known.
        header: Option<HeaderId>,
        /// The age of the audit that this is part of, if any.
        age: Option<Duration>,
    },
}

impl From<population::Read> for ReaderTask {
    fn from(population::Read { at, slot, offset, length }: population::Read) -> Self {
        Self { at, slot, purpose: ReadPurpose::Read { offset, length } }
    }
}

impl ReaderTask {
    /// The machine with which `who` runs this task.
    pub fn reader(&self, participants: &Participants, who: Who) -> Reader {
        let (view, header, bytes) = match self.purpose {
            ReadPurpose::Read { offset, length } => {
                (participants.view(who), None, widen(participants, offset, length))
            }
            ReadPurpose::Rebuild { header, .. } => {
                (participants.honest_view(), header, 0..usize::MAX)
            }
        };
        let setup = ReaderSetup {
            network: participants.chain().network,
            keys: participants.keys(who),
            view,
            link: READER_LINK,
            secret: participants.population().secret_seed(who, 0),
        };
        let slot = participants.chain().slot(self.slot);
        Reader::new(setup, protocol::Read { slot, header, bytes, patience: PATIENCE })
    }

    /// The record of a task that ended at lab time `now`.
    pub fn fact(
        &self,
        population: &Population,
        outcome: Result<Retrieved, ReadError>,
        now: Duration,
    ) -> Fact {
        let found = outcome.as_ref().ok().map(|retrieved| retrieved.header);
        let got = outcome.map(|it| Digest::of(&it.bytes)).map_err(|error| error.to_string());
        match self.purpose {
            ReadPurpose::Read { offset, length } => Fact::Read(Read {
                offset: offset as u64,
                length: length as u64,
                wanted: Digest::of(&population.blob_range(self.slot, offset, length)),
                got,
                took_us: now.saturating_sub(self.at).as_micros() as i64,
            }),
            ReadPurpose::Rebuild { header, age } => Fact::Rebuilt(Rebuilt {
                age_ms: age.map(|age| age.as_millis() as u64),
                commitment: header.or(found).unwrap_or(HeaderId([0; 32])).into(),
                blob: got,
            }),
        }
    }
}

/// Widens a read to one whole part, or to the whole blob. Clients' payloads can make a blob longer
/// than the scenario's, so the scenario's end does not count.
fn widen(participants: &Participants, offset: usize, length: usize) -> Range<usize> {
    let part_bytes = participants.chain().network.side.data_columns() * CELL_BYTES;
    offset..if length > part_bytes { usize::MAX } else { offset + part_bytes }
}
