//! Time as the protocol sees it: a number that the driver passes in.
//!
//! Invariant: no arithmetic on a [`Time`] overflows, however wrong the clock is.

use std::ops::{Add, Sub};
use std::time::Duration;

use larkspur_verdict::Timing;

/// The default of [`Timing::slot`].
pub const SLOT: Duration = Timing::DEFAULT.slot();
/// The default of [`Timing::deadline`].
pub const DEADLINE: Duration = Timing::DEFAULT.deadline();
/// The default of [`Timing::notice`].
pub const NOTICE: Duration = Timing::DEFAULT.notice();
/// The default of [`Timing::custody`].
pub const RETENTION: Duration = Timing::DEFAULT.custody();

/// How long after the deadline a node still takes part in a slot, for peers whose clocks are behind.
pub const GRACE_PERIOD: Duration = Duration::from_millis(400);

/// A reading of one of this machine's own clocks, in microseconds. The wall clock counts from the Unix
/// epoch. Inside a node, a builder or a reader it is a steady clock, which began equal to that one.
///
/// The wall clock may be wrong, and may step either way, so all arithmetic saturates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(pub u64);

impl Time {
    /// The earliest time. A timer that is set to it is due at once, whatever the clock does.
    pub const ZERO: Time = Time(0);

    /// The time from `earlier` to `self`, or zero if the clock went backwards.
    pub fn since(self, earlier: Time) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }

    /// The time that lies as far before or after `to` as this one does before or after `from`.
    pub fn moved(self, from: Time, to: Time) -> Time {
        to + self.since(from) - from.since(self)
    }

    /// The first of several optional times.
    #[inline]
    pub fn earliest(times: impl IntoIterator<Item = Option<Time>>) -> Option<Time> {
        // A node asks this for every datagram, and `flatten` would copy the array several times.
        let mut first = None;
        for time in times {
            first = first.zip(time).map_or(first.or(time), |(first, time)| Some(time.min(first)));
        }
        first
    }
}

impl Add<Duration> for Time {
    type Output = Time;

    fn add(self, span: Duration) -> Time {
        Time(self.0.saturating_add(span.as_micros() as u64))
    }
}

impl Sub<Duration> for Time {
    type Output = Time;

    fn sub(self, span: Duration) -> Time {
        Time(self.0.saturating_sub(span.as_micros() as u64))
    }
}
