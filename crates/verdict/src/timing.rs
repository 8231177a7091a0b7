//! The times that a chain chooses: the length of its slots, the deadline, the notice and the custody period.
//!
//! Invariant: every [`Timing`] is within the limits that [`Timing::new`] lists.

use std::fmt;
use std::ops::RangeInclusive;
use std::time::Duration;

/// The slowest round trip that timers allow for: the far side of the world, and some queueing. A slower
/// one can cost a node its "available", and cannot fool it.
pub const ROUND_TRIP_MAX: Duration = Duration::from_millis(400);

/// The shortest deadline, notice, and time from a deadline to its slot's end, in milliseconds. Each has to
/// hold two of the slowest round trips.
const PHASE_MS_MIN: u64 = 1000;
/// The longest slot and the latest deadline, in milliseconds. Times within a slot travel as 16 bits.
const SLOT_MS_MAX: u64 = 60_000;
/// The shortest custody period, in seconds.
const CUSTODY_S_MIN: u64 = 3600;
/// The most slots in a custody period: a day of the default ones. Every process keeps the announcement and
/// the votes of each in memory, and a join lists them all.
const CUSTODY_SLOTS_MAX: u64 = 7200;

/// A chain's timing. Every timer that depends on the chain derives from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    slot_ms: u32,
    deadline_ms: u32,
    notice_ms: u32,
    custody_s: u32,
}

/// A parameter of a [`Timing`] that is out of its range.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TimingError {
    /// The parameter's name, as configuration files spell it.
    pub key: &'static str,
    /// The value that was given.
    pub value: u64,
    /// The values that the other parameters allow it.
    pub allowed: RangeInclusive<u64>,
    reason: &'static str,
}

impl Timing {
    /// Slots of 12 s that are announced 8 s ahead, a verdict by 4 s, and an hour of custody.
    pub const DEFAULT: Self =
        Self { slot_ms: 12_000, deadline_ms: 4000, notice_ms: 8000, custody_s: 3600 };

    /// The longest slot that a chain can have.
    pub const SLOT_MAX: Duration = Duration::from_millis(SLOT_MS_MAX);

    /// The timing with these parameters. With no `notice_ms`, a slot is announced at the deadline of the
    /// slot before it, which must then leave a second of notice.
    ///
    /// | Parameter | Least | Most |
    /// |---|---|---|
    /// | slot | 2 s | 60 s |
    /// | deadline | 1 s | two slots, and 60 s |
    /// | notice | 1 s | the slot |
    /// | custody | an hour | 7,200 slots |
    pub fn new(
        slot_ms: u64,
        deadline_ms: u64,
        notice_ms: Option<u64>,
        custody_s: u64,
    ) -> Result<Self, TimingError> {
        let within = |key, value, allowed: RangeInclusive<u64>, reason| {
            let is_allowed = allowed.contains(&value);
            is_allowed.then_some(value as u32).ok_or(TimingError { key, value, allowed, reason })
        };
        Ok(Self {
            slot_ms: within(
                "slot_ms",
                slot_ms,
                2 * PHASE_MS_MIN..=SLOT_MS_MAX,
                "a slot lasts from two seconds to a minute",
            )?,
            deadline_ms: within(
                "deadline_ms",
                deadline_ms,
                PHASE_MS_MIN..=SLOT_MS_MAX.min(2 * slot_ms),
                "a verdict needs a second, and is due within two slots and within a minute",
            )?,
            notice_ms: within(
                "notice_ms",
                notice_ms.unwrap_or(slot_ms.saturating_sub(deadline_ms)),
                PHASE_MS_MIN..=slot_ms,
                match notice_ms {
                    Some(_) => {
                        "nodes need a second to greet each other, and prepare for one slot at a time"
                    }
                    None => {
                        "it must be given unless the deadline is a second or more before the next slot"
                    }
                },
            )?,
            custody_s: within(
                "custody_s",
                custody_s,
                CUSTODY_S_MIN..=CUSTODY_SLOTS_MAX * slot_ms / 1000,
                "custody lasts from an hour to 7,200 slots",
            )?,
        })
    }

    /// The least time from one slot's start to the next one's.
    pub const fn slot(self) -> Duration {
        Duration::from_millis(self.slot_ms as u64)
    }

    /// How long after a slot's start a verdict must be on disk.
    pub const fn deadline(self) -> Duration {
        Duration::from_millis(self.deadline_ms as u64)
    }

    /// How long before a slot's start its randomness and committee become known.
    pub const fn notice(self) -> Duration {
        Duration::from_millis(self.notice_ms as u64)
    }

    /// How long after its start a slot *ends*: when the next can start, or a second after its deadline if
    /// that is later. Custodians complete their rows in that second.
    pub fn span(self) -> Duration {
        self.slot().max(self.deadline() + Duration::from_millis(PHASE_MS_MIN))
    }

    /// For how long a slot may go on after the next has started.
    pub fn overlap(self) -> Duration {
        self.span() - self.slot()
    }

    /// Whether the next slot can start before one has ended. No time is then free of slots, so nothing
    /// may wait for such a time.
    pub fn overlaps(self) -> bool {
        !self.overlap().is_zero()
    }

    /// The most slots that have started and have not ended.
    pub fn slots_running(self) -> usize {
        self.slots_in(self.span())
    }

    /// The most slots that have been announced and have not reached their deadline. So when slot `n` is
    /// announced, `n` less this is the latest whose deadline has passed.
    pub fn slots_open(self) -> usize {
        self.slots_in(self.notice() + self.deadline())
    }

    /// How long after a slot's start custodians serve its lines.
    pub const fn custody(self) -> Duration {
        Duration::from_secs(self.custody_s as u64)
    }

    /// An `age` of a slot that was chosen for the default deadline, brought forward in proportion if the
    /// deadline is earlier. A later deadline changes nothing, since waiting longer gains nothing.
    pub fn hasten(self, age: Duration) -> Duration {
        age * self.deadline_ms.min(Self::DEFAULT.deadline_ms) / Self::DEFAULT.deadline_ms
    }

    /// The most slots that can start within `span`.
    pub const fn slots_in(self, span: Duration) -> usize {
        span.as_millis().div_ceil(self.slot_ms as u128) as usize
    }
}

impl Default for Timing {
    fn default() -> Self {
        Self::DEFAULT
    }
}

impl fmt::Display for TimingError {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { key, value, allowed, reason } = self;
        let (least, most) = (allowed.start(), allowed.end());
        write!(out, "{key} is {value}, and must be from {least} to {most}: {reason}")
    }
}

impl std::error::Error for TimingError {}
