//! The kernel's receive buffer, bounded as Linux bounds it.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;

use crate::sim::calendar::prefetch;
use crate::sim::memo::Receipt;
use crate::timer_queue::NEVER;

/// A datagram, with when it is through the downlink, where it claims to be from, and the receipt for its MAC.
type Arrival = (Duration, SocketAddr, Receipt, Bytes);

/// The datagrams that are on their way through a downlink, and those that wait to be read.
#[derive(Default)]
pub(super) struct Socket {
    landing: VecDeque<Arrival>,
    buffered: VecDeque<Arrival>,
    buffered_bytes: usize,
    granted_bytes: usize,
    drops: u64,
}

impl Socket {
    pub(super) fn new(granted_bytes: usize) -> Self {
        Self { granted_bytes, ..Self::default() }
    }

    /// Adds a datagram that will be through the downlink after all the others.
    pub(super) fn expect(&mut self, arrival: Arrival) {
        self.landing.push_back(arrival);
    }

    /// When the first unread datagram arrived, or will.
    pub(super) fn next_at(&self) -> Duration {
        self.buffered.front().or(self.landing.front()).map_or(NEVER, |(at, ..)| *at)
    }

    /// Has the starts of the next few datagrams fetched into the cache.
    pub(super) fn prefetch(&self) {
        let next = self.buffered.iter().chain(&self.landing).take(8);
        next.for_each(|(.., bytes)| prefetch(bytes.as_ptr(), bytes.len().min(128)));
    }

    /// Lets in all that has arrived by `now`, and drops what finds the buffer full.
    pub(super) fn fill(&mut self, now: Duration) {
        while let Some(arrival) = self.landing.pop_front_if(|(at, ..)| *at <= now) {
            if self.buffered_bytes < self.granted_bytes {
                self.buffered_bytes += footprint(&arrival.3);
                self.buffered.push_back(arrival);
            } else {
                self.drops += 1;
            }
        }
    }

    /// The first datagram that has been let in. It is a copy, as from a real socket, so the process can keep it.
    pub(super) fn read(&mut self) -> Option<Arrival> {
        let Some((at, from, receipt, bytes)) = self.buffered.pop_front() else {
            // This rewinds the rings, whose far ends have left the cache.
            self.buffered.clear();
            if self.landing.is_empty() {
                self.landing.clear();
            }
            return None;
        };
        self.buffered_bytes -= footprint(&bytes);
        if let Some((.., next)) = self.buffered.front() {
            prefetch(next.as_ptr(), next.len());
        }
        Some((at, from, receipt, Bytes::copy_from_slice(&bytes)))
    }

    /// How many datagrams have been dropped since the last call.
    pub(super) fn take_drops(&mut self) -> u64 {
        std::mem::take(&mut self.drops)
    }
}

/// What the kernel charges the buffer for a datagram, as measured on loopback.
fn footprint(payload: &Bytes) -> usize {
    match payload.len() {
        ..200 => 832,
        200..650 => 1280,
        _ => 2304,
    }
}
