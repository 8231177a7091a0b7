//! One direction of a link.

use std::time::Duration;

use larkspur_wire::HEADERS_BYTES;

use super::impairments::Impairments;

/// A first-in, first-out queue that drains at a fixed rate. Only the time at which it will be empty
/// need be kept.
///
/// A stall loses nothing, however long it lasts. So the queue admits packets as if there were no
/// stalls, and those that a stall holds up wait behind it, where there is always room.
#[derive(Debug)]
pub(super) struct Queue {
    /// Zero for a link without a limit.
    pub(super) ns_per_byte: f64,
    /// What each packet carries besides its IP and UDP headers.
    framing_bytes: usize,
    wait_max: Duration,
    /// Whether a packet that is not dropped passes at once.
    is_policer: bool,
    /// When the queue would be empty if it had never stalled.
    free_at: Duration,
    /// When the latest packet is through.
    through_at: Duration,
}

impl Queue {
    /// An empty queue, which drops a packet that would wait for longer than `wait_max`.
    pub(super) fn new(mbit: Option<f64>, wait_max: Duration, framing_bytes: usize) -> Self {
        let ns_per_byte = mbit.map_or(0.0, |mbit| 8e3 / mbit);
        let (free_at, through_at) = Default::default();
        Self { ns_per_byte, framing_bytes, wait_max, is_policer: false, free_at, through_at }
    }

    /// A policer of the same rate. It drops what a queue of `bucket_bytes` would, and delays nothing.
    pub(super) fn policed(self, bucket_bytes: f64) -> Self {
        let room_bytes = (bucket_bytes - 1500.0).max(0.0);
        let wait_max = Duration::from_nanos((room_bytes * self.ns_per_byte) as u64);
        Self { wait_max, is_policer: true, ..self }
    }

    /// When a UDP payload of `len` bytes that is offered at `now` is through, unless there is no
    /// room for it.
    pub(super) fn pass(
        &mut self,
        now: Duration,
        len: usize,
        impairments: &Impairments,
    ) -> Option<Duration> {
        let rate = impairments.effect(now).rate;
        if rate == 0.0 || self.room_at() > now {
            return None;
        }
        let (starts, takes) = (self.free_at.max(now), self.time_for(len, rate));
        self.free_at = starts + takes;
        let starts = if self.is_policer { now } else { starts };
        let takes = if self.is_policer { Duration::ZERO } else { takes };
        self.through_at = impairments.resumes_at(self.through_at.max(starts)) + takes;
        Some(self.through_at)
    }

    /// How long a UDP payload of `len` bytes takes at `rate` times the link's own.
    pub(super) fn time_for(&self, len: usize, rate: f64) -> Duration {
        let bytes = len + HEADERS_BYTES + self.framing_bytes;
        Duration::from_nanos((bytes as f64 * self.ns_per_byte / rate) as u64)
    }

    /// The time from which there is room for another packet.
    pub(super) fn room_at(&self) -> Duration {
        self.free_at.saturating_sub(self.wait_max)
    }
}
