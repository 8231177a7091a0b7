//! The boundary between the protocol and the world.
//!
//! A [`Machine`] never reads a clock, a socket, a disk or a random source. Its driver feeds it
//! [`Input`]s, drains its [`Output`]s, and comes back at [`Machine::wake_at`]. The real node and
//! the simulator are two such drivers around the same code.
//!
//! This is the "sans-I/O" style of `quinn-proto`. Invariant: the same inputs at the same times give
//! the same outputs, which is what lets a seed replay a simulated run. This crate's `clippy.toml`
//! bans whatever would break that.

mod clock;
mod disk;
mod event;
mod screen;

use std::any::Any;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use larkspur_grid::Grid;
use larkspur_wire::{
    Addresses, Contact, HeaderId, Purpose, Seal, SlotInfo, Time, Unsealed, ValidatorSet, Vote,
};
use strum::{EnumCount, VariantArray};

pub(crate) use self::clock::SteadyClock;
pub use self::disk::{
    BlobLabel, Custody, DiskError, DiskReply, DiskRequest, DueVerdict, Lack, LanePiece, LogEnd,
    Past, SlotFile,
};
pub use self::event::{Backlog, Counters, Dropped, Event, EventKind, Publication};
pub use self::screen::{Screen, Seeding};

/// A node, a builder or a reader. The times that it is given, and that it gives, are the wall clock's.
pub trait Machine: Send {
    /// Takes in one thing that happened. Call [`Machine::poll`] afterwards.
    fn handle(&mut self, now: Time, input: Input);

    /// Shows it some datagrams that it is about to be given, so that it can check their MACs side by
    /// side. That saves time, and changes nothing else.
    fn foresee(&mut self, _datagrams: &[&Bytes]) {}

    /// Runs the timers that are due, and gives the next thing to do. Call it until it has none.
    fn poll(&mut self, now: Time) -> Option<Output>;

    /// When [`Machine::poll`] will next have something, if no input comes first.
    fn wake_at(&self) -> Option<Time>;

    /// The costly work done since the last call, for a driver that keeps virtual time.
    fn take_work(&mut self) -> Work;

    /// What has been dropped so far, and why.
    fn counters(&self) -> &Counters;

    /// The peers that a driver should save, and give to the next run as [`Input::Remembered`].
    fn peers_to_keep(&self) -> Vec<Contact> {
        Vec::new()
    }
}

/// Something that happened to a machine.
#[derive(Debug)]
pub enum Input {
    /// The chain's first, fresh answer after a start: the slots of the last hour whose randomness
    /// is already out, oldest first. A node may have voted on these in an earlier run, so it
    /// decides only those that are [given](Input::Given) to it, and nothing at all before this input.
    Joined(Vec<Arc<SlotInfo>>),
    /// The chain has named a validator set ahead of its first slot, so that its new members can
    /// find their peers in good time. Each slot also brings its own set with it.
    Validators(Arc<ValidatorSet>),
    /// Whom the consensus client has given a slot, which goes ahead of the join or the announcement that has it.
    /// Without this a join's slots are another process's, and an announced slot is this one's.
    Given {
        /// The slot.
        slot: u64,
        /// Whether that is this process, or an earlier one with the same [log](LogEnd::id).
        is_ours: bool,
    },
    /// The chain has announced a slot. Announcements may be late, and in any order.
    Slot(Arc<SlotInfo>),
    /// The chain has made its final decision on a slot. This may come before the announcement.
    Decided {
        /// The slot.
        slot: u64,
        /// The header of the blob that the chain accepted, or `None` if it accepted no blob.
        accepted: Option<HeaderId>,
    },
    /// For a node: fetch the whole blob of a slot, which may be any of the last hour or the next.
    ///
    /// The answer is an [`Event`]: `Confirmed` if the blob is held, `Unconfirmed` if the slot has
    /// not been announced, and otherwise `Confirming` and later one of those two. Asking again
    /// before the outcome changes nothing, and asking after `Unconfirmed` tries again.
    Confirm {
        /// The slot.
        slot: u64,
    },
    /// Before the join: the [peers that the last run kept](Machine::peers_to_keep), if that was minutes
    /// ago and at the same address. They count as validated, so colluders cannot hide from a node that restarts.
    /// An older list will not do, because many of its peers may have moved.
    Remembered(Vec<Contact>),
    /// A datagram has arrived.
    Datagram {
        /// Its claimed source.
        from: SocketAddr,
        /// Its payload.
        bytes: Bytes,
        /// How long ago it came off the link. A driver may gather many and hand them in at once.
        waited: Duration,
    },
    /// The operating system has dropped incoming datagrams for want of room.
    Overrun,
    /// The wall clock has been set. A driver says so before it gives any other reading of the new time.
    /// No duration changes, but every slot now starts by the new time.
    ClockSet {
        /// What it would show now if it had not been set. The time of a suspension has passed too.
        from: Time,
    },
    /// The wall clock has jumped by more than a few milliseconds, or the host was suspended. Datagrams
    /// may then have been lost or stamped wrongly, and a jump may make up for a clock that had stood
    /// still. No time counts as having passed since the last reading, so [`Input::ClockSet`] goes first.
    ClockStepped,
    /// Discovery has heard of a peer. It joins the view once it has proven its address.
    Peer(Contact),
    /// Where peers can now reach this machine. It must come from the operator, the network
    /// interface or the router, and never from peers.
    Addresses(Addresses),
    /// The disk has finished a request.
    Disk(DiskReply),
    /// A [`Job`] has finished.
    Computed(Computed),
    /// For a builder: claim this slot at its peers. It signs nothing in it once they have shown it [a rival](crate::Builder::has_rival).
    Claim(Arc<SlotInfo>),
    /// For a builder: the blob to publish now.
    Blob {
        /// The slot that has just started.
        slot: u64,
        /// At most the grid's capacity.
        bytes: Bytes,
    },
    /// The same for a blob that the driver has committed to ahead of its slot.
    CommittedBlob {
        /// The blob.
        bytes: Bytes,
        /// Its grid, which names the slot.
        grid: Arc<Grid>,
    },
}

impl Input {
    /// A datagram that has come off the link this instant.
    pub fn datagram(from: SocketAddr, bytes: Bytes) -> Self {
        Self::Datagram { from, bytes, waited: Duration::ZERO }
    }
}

/// Something that a machine wants done.
#[derive(Debug)]
pub enum Output {
    /// Send a datagram now. The machine has already paced it to its uplink.
    Send {
        /// Where to.
        to: SocketAddr,
        /// The payload, which with IP and UDP headers fits 1,500 B.
        bytes: Bytes,
        /// What it is for.
        purpose: Purpose,
    },
    /// Seal a datagram and send it, on any thread. It is paced like [`Output::Send`], and comes
    /// only to a driver that has asked for it by [`Endpoint::threaded`](crate::Endpoint).
    SealAndSend {
        /// Where to.
        to: SocketAddr,
        /// The payload, but for its MAC.
        datagram: Unsealed,
        /// What it is for.
        purpose: Purpose,
    },
    /// Read the socket on another thread, and hand in only what this screen admits, until `None`
    /// comes. It too comes only to a driver that has asked for it.
    Screen(Option<Box<Screen>>),
    /// Use the disk, off the packet path, and answer with [`Input::Disk`].
    Disk(DiskRequest),
    /// Run a job on worker cores, and answer with [`Input::Computed`]. Jobs may overlap.
    Compute(Job),
    /// Hand a vote to the chain.
    Vote(Box<Vote>),
    /// Nothing to do; something worth recording happened.
    Event(Event),
}

impl Output {
    /// Turns an [`Output::SealAndSend`] into an [`Output::Send`] whose tag is blank, and what fills that in.
    pub fn with_blank_tag(self) -> (Self, Option<Seal>) {
        let Self::SealAndSend { to, datagram, purpose } = self else { return (self, None) };
        let (bytes, seal) = datagram.split();
        (Self::Send { to, bytes, purpose }, Some(seal))
    }

    /// What the datagram that this sends takes on the link, with the headers of its IP family.
    pub fn link_bytes(&self) -> Option<usize> {
        let (Self::Send { to, .. } | Self::SealAndSend { to, .. }) = self else { return None };
        Some(self.sends()?.0 + larkspur_wire::headers_bytes(*to))
    }

    /// The length of the datagram that this sends, if it sends one, and what that is for.
    pub fn sends(&self) -> Option<(usize, Purpose)> {
        match self {
            Self::Send { bytes, purpose, .. } => Some((bytes.len(), *purpose)),
            Self::SealAndSend { datagram, purpose, .. } => Some((datagram.sealed_len(), *purpose)),
            _ => None,
        }
    }
}

/// A pure computation that is too long for the packet path.
pub struct Job {
    /// What it costs, summed over all cores.
    pub work: Work,
    /// The live slot that waits for it, or the greatest number if none does. The least should go first.
    pub slot: u64,
    run: Box<dyn FnOnce() -> Box<dyn Any + Send> + Send>,
}

impl Job {
    /// A job that yields a `T`.
    pub fn new<T: Any + Send>(work: Work, run: impl FnOnce() -> T + Send + 'static) -> Self {
        Self { work, slot: u64::MAX, run: Box::new(|| Box::new(run())) }
    }

    /// The same job, for which the live `slot` waits.
    pub fn for_slot(self, slot: u64) -> Self {
        Self { slot, ..self }
    }

    /// Does the work, on the current `rayon` pool.
    pub fn run(self) -> Computed {
        Computed((self.run)())
    }
}

impl std::fmt::Debug for Job {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Job").field("work", &self.work).finish_non_exhaustive()
    }
}

/// The result of a [`Job`], which only the machine that asked for it can read.
#[derive(Debug)]
pub struct Computed(Box<dyn Any + Send>);

impl Computed {
    /// The result, if it is a `T`, without taking it.
    pub fn peek<T: Any>(&self) -> Option<&T> {
        self.0.downcast_ref()
    }

    /// The result, if it is a `T`.
    pub fn take<T: Any>(self) -> Result<T, Self> {
        self.0.downcast().map(|result| *result).map_err(Self)
    }
}

/// A costly operation. Sending and receiving datagrams, MACs included, is the driver's to count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumCount, strum::VariantArray)]
pub enum Op {
    /// Making a signature; counted in signatures.
    Sign,
    /// Checking a signature; counted in signatures.
    Verify,
    /// Checking a piece, a page or cells against a Merkle path; counted in proofs.
    CheckProof,
    /// Erasure decoding; counted in bytes recovered.
    Decode,
    /// Erasure coding alone; counted in bytes made.
    Encode,
    /// Extending a strand and hashing its pieces; counted in bytes of the strand.
    ExtendStrand,
    /// Extending a line, hashing it and checking it; counted in cells of the full line.
    BuildLine,
    /// Extending a blob and committing to it; counted in cells of the full grid.
    Commit,
    /// A small draw, as when a stream picks a source or a piece; counted in draws.
    DrawLot,
}

impl Op {
    /// Every operation.
    pub const ALL: [Self; Self::COUNT] = *Self::VARIANTS.first_chunk().unwrap();
}

/// How much of each [`Op`] was done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Work {
    amounts: [u64; Op::ALL.len()],
    /// The checks of signatures that were in vain, because the data was then refused.
    pub(crate) wasted_checks: u64,
}

impl Work {
    /// Counts `amount` more of `op`, in its own unit.
    pub fn add(&mut self, op: Op, amount: usize) {
        self.amounts[op as usize] += amount as u64;
    }

    /// The amount of `op`.
    pub fn get(&self, op: Op) -> u64 {
        self.amounts[op as usize]
    }
}
