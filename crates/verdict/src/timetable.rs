//! Who is whose witness, and when witnesses speak.
//!
//! A listener's safety rests on its witnesses keeping this timetable, so its numbers are part of the
//! protocol, and every node works them out in integers. Nothing that a node hears changes it.

use std::time::Duration;

use crate::{Moment, Peer};

/// How long after a slot's start a verdict must be on disk.
pub const DEADLINE: Duration = ms(4000);
/// How long before a slot's start its randomness and committee become known.
pub const NOTICE: Duration = ms(8000);
/// The slowest round trip to an honest peer: the far side of the world, and some queueing.
pub const ROUND_TRIP_MAX: Duration = ms(400);
/// The longest that a datagram takes from an honest peer.
const ONE_WAY_MAX: Duration = ms(250);
/// How late a chain may announce a slot to a witness. One that is told later counts as down.
const LAG_MAX: Duration = ms(5000);
/// The smallest committee that other nodes count. In a smaller one, colluders could have nearly
/// every seat by chance, so they count custodians as members do.
const COMMITTEE_COUNTED_MIN: u32 = 100;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// The two classes of listener. Members are few and must be early, so each hears more.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// In the slot's committee.
    Member,
    /// Outside it.
    Other,
}

/// The capacity in which a poll asks its recipient for a "yes".
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Question {
    /// For a count: "are your columns on disk?"
    Custodian,
    /// For a count: "do you hold the blob, or have you counted custodians?"
    Member,
    /// For a window: "are your columns on disk, and under which header?"
    Witness,
}

impl Class {
    /// What this class counts, in a slot whose committee has so many `members`.
    pub fn counts(self, members: u32) -> Question {
        match self {
            Self::Other if members >= COMMITTEE_COUNTED_MIN => Question::Member,
            _ => Question::Custodian,
        }
    }
}

/// A number that one witness and one listener draw for a slot, and that nobody else can know.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lot(pub u16);

impl Lot {
    /// The lot of `witness` with `listener`, who share `secret`, in the slot of `randomness`.
    pub fn draw(secret: &[u8; 32], randomness: &[u8; 32], witness: Peer, listener: Peer) -> Self {
        let mut hasher = blake3::Hasher::new_keyed(secret);
        hasher.update(b"larkspur witness lot v1\0").update(randomness);
        let hash = hasher.update(&witness.to_le_bytes()).update(&listener.to_le_bytes()).finalize();
        Self(u16::from_le_bytes([hash.as_bytes()[0], hash.as_bytes()[1]]))
    }
}

/// The timetable of one class of listeners. Its times are from the slot's start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timetable {
    /// The time in which a witness speaks once to each of its listeners, and for which they listen.
    pub window: Duration,
    /// A validator is a listener's witness if their lot is below this.
    pub lots: u32,
    /// When witnesses that lack their columns begin to say so unasked.
    pub speaks_from: Duration,
    /// When listeners begin to poll their witnesses, at the latest.
    pub polls_from: Duration,
    /// How many times in a slot a listener may poll one witness.
    pub laps: u32,
}

impl Timetable {
    /// How many different lots there are.
    pub const LOTS: u32 = 1 << u16::BITS;

    /// The timetable of `class` in a slot with so many `validators`.
    pub fn new(class: Class, validators: u32) -> Self {
        // `polls` bounds a listener's polls of its witnesses, and so what colluders can ask for.
        let (window, witnesses, speaks_from, polls_from, polls): (_, u32, _, _, u32) = match class {
            Class::Member => (ms(400), 5000, ms(2050), ms(1900), 10_000),
            Class::Other => (ms(800), 1600, ms(2450), ms(2500), 3200),
        };
        let witnesses = validators.min(witnesses);
        // A member may begin to poll as soon as the slot does.
        let time = if class == Class::Member { DEADLINE } else { DEADLINE - polls_from };
        let windows = time.as_millis().div_ceil(window.as_millis()) as u32;
        Self {
            window,
            lots: witnesses * Self::LOTS / validators,
            speaks_from,
            polls_from,
            laps: windows.min(polls.div_ceil(witnesses)),
        }
    }

    /// Whether the pair that drew `lot` are witness and listener.
    pub fn pairs(&self, lot: Lot) -> bool {
        u32::from(lot.0) < self.lots
    }

    /// The chance that any one validator is a listener's witness.
    pub(crate) fn share(&self) -> f64 {
        f64::from(self.lots) / f64::from(Self::LOTS)
    }

    /// The shortest time in which a listener may poll all of its witnesses once: a window, so that
    /// each is polled at most once in one, and so long that its laps last until the deadline.
    pub fn lap_min(&self) -> Duration {
        self.window.max((DEADLINE - self.polls_from) / self.laps)
    }
}

/// When a slot starts, by each of a node's two references: its clock, and the moment at which its
/// chain announced the slot.
///
/// A listener must not take it for consent that its witnesses have not begun, or have finished. So a
/// witness speaks while either reference says so, and a listener counts on that only while both do.
/// One of the two may then be wrong at every node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Start {
    by_clock: Moment,
    announced_at: Moment,
}

impl Start {
    /// The start of a slot that is due at `by_clock`, and was announced at `announced_at`.
    pub fn new(by_clock: Moment, announced_at: Moment) -> Self {
        Self { by_clock, announced_at }
    }

    /// The earlier of the two references.
    pub fn earliest(&self) -> Moment {
        self.by_clock.min(self.announced_at + NOTICE)
    }

    /// The later of the two references.
    pub fn latest(&self) -> Moment {
        self.by_clock.max(self.announced_at + NOTICE)
    }

    /// The earliest time at which the slot's randomness can have become known.
    pub fn randomness_out(&self) -> Moment {
        self.earliest().saturating_sub(NOTICE)
    }

    /// The time in which every witness that is up knows of the slot, and has not left it. A chain
    /// cannot announce a slot early, so the beginning holds whatever the clock says.
    pub(crate) fn of_answers(&self) -> std::ops::Range<Moment> {
        self.earliest().max(self.announced_at + LAG_MAX)..self.earliest() + DEADLINE
    }

    /// From when the unasked words of every witness can have arrived.
    pub(crate) fn of_unasked(&self, timetable: &Timetable) -> Moment {
        self.latest() + timetable.speaks_from + ONE_WAY_MAX
    }
}
