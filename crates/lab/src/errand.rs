//! What the lab sends a reader for, and how the answer goes on record.
//!
//! A scenario's `[reads]` and the lab's own rebuilds are both run by the protocol's [`Reader`]. A
//! rebuild is told of the honest nodes alone, and fetches the whole blob.

use std::ops::Range;
use std::time::Duration;

use larkspur_grid::CELL_BYTES;
use larkspur_protocol::{
    self as protocol, HeaderId, LinkRates, RETENTION, ReadError, Reader, ReaderSetup, Retrieved,
};

use crate::actors::Actors;
use crate::cast::{self, Cast, Who};
use crate::records::{Digest, Fact, Read, Rebuilt};

/// A blob is rebuilt once the faults have passed, or at this age if they go on.
pub const REBUILD_AGE_MAX: Duration = RETENTION.saturating_sub(Duration::from_secs(180));
/// How long a reader tries: just under the 120 s that `reads_succeed` allows.
const PATIENCE: Duration = Duration::from_secs(115);
/// A reader's link is not shaped, but it paces itself as if it had this one.
const READER_LINK: LinkRates = LinkRates::new(100_000_000, 100_000_000);

/// One reader's job.
#[derive(Clone, Copy, Debug)]
pub struct Errand {
    /// When it begins, in lab time.
    pub at: Duration,
    /// The slot whose blob it wants.
    pub slot: u64,
    /// Which bytes, and why.
    pub aim: Aim,
}

/// Which bytes a reader wants, and why.
#[derive(Clone, Copy, Debug)]
pub enum Aim {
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

impl From<cast::Read> for Errand {
    fn from(cast::Read { at, slot, offset, length }: cast::Read) -> Self {
        Self { at, slot, aim: Aim::Read { offset, length } }
    }
}

impl Errand {
    /// The machine with which `who` runs this errand.
    pub fn reader(&self, actors: &Actors, who: Who) -> Reader {
        let (view, header, bytes) = match self.aim {
            Aim::Read { offset, length } => (actors.view(who), None, widen(actors, offset, length)),
            Aim::Rebuild { header, .. } => (actors.honest_view(), header, 0..usize::MAX),
        };
        let setup = ReaderSetup {
            network: actors.chain().network,
            keys: actors.keys(who),
            view,
            link: READER_LINK,
            secret: actors.cast().secret_seed(who, 0),
        };
        let slot = actors.chain().slot(self.slot);
        Reader::new(setup, protocol::Read { slot, header, bytes, patience: PATIENCE })
    }

    /// The record of an errand that ended at lab time `now`.
    pub fn fact(&self, cast: &Cast, outcome: Result<Retrieved, ReadError>, now: Duration) -> Fact {
        let found = outcome.as_ref().ok().map(|retrieved| retrieved.header);
        let got = outcome.map(|it| Digest::of(&it.bytes)).map_err(|error| error.to_string());
        match self.aim {
            Aim::Read { offset, length } => Fact::Read(Read {
                offset: offset as u64,
                length: length as u64,
                wanted: Digest::of(&cast.blob_range(self.slot, offset, length)),
                got,
                took_us: now.saturating_sub(self.at).as_micros() as i64,
            }),
            Aim::Rebuild { header, age } => Fact::Rebuilt(Rebuilt {
                age_ms: age.map(|age| age.as_millis() as u64),
                commitment: header.or(found).unwrap_or(HeaderId([0; 32])).into(),
                blob: got,
            }),
        }
    }
}

/// A read asks for one part or for the whole blob, wherever the scenario's ends: clients' payloads
/// can make a blob longer.
fn widen(actors: &Actors, offset: usize, length: usize) -> Range<usize> {
    let part_bytes = actors.chain().network.side.half() * CELL_BYTES;
    offset..if length > part_bytes { usize::MAX } else { offset + part_bytes }
}
