//! The threads that seal and send the datagrams of a builder, or of a node with a fast uplink.
//!
//! The MAC and the system call are nine tenths of what a datagram costs. Here they are out of reach
//! of whatever arrives, and can take as many cores as the link needs. The event loop still decides
//! what leaves, and when. These threads only gather it into runs, and [space](crate::spacing) it evenly.
//!
//! Invariant: no datagram is dropped for want of a thread. If the cores are too few for the link,
//! the loop waits, so the builder is only as slow as they are.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZero;
use std::sync::Arc;
use std::time::Instant;
use std::{io, mem};

use bytes::Bytes;
use crossbeam_channel::{Sender, bounded};
use larkspur_wire::{DATAGRAM_BYTES_MAX, Unsealed, headers_bytes};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::socket::Outbox;
use super::spacing::{Spacing, wait_until};
use crate::tasks;

/// The rate that one thread is counted on for, even if no two datagrams have the same recipient.
const THREAD_BITS_PER_S: u64 = 1_250_000_000;
/// The datagrams that a thread takes at a time, unless a burst has more. It reorders them by about that much.
const BATCH_DATAGRAMS: usize = 64;
/// The most batches that wait for a thread: 6 ms of a link of 10 Gbit/s, which is over the pacer's lead.
const BATCHES_MAX: usize = 64;

/// Where a datagram goes, and from which address if not the system's choice.
pub(super) type Route = (SocketAddr, Option<IpAddr>);

/// Datagrams in their order.
#[derive(Default)]
struct Batch {
    /// Where each goes, and its bytes unless it is the next of `unsealed`.
    places: Vec<(Route, Option<Bytes>)>,
    unsealed: Vec<Unsealed>,
}

impl Batch {
    /// Makes the MACs side by side.
    fn seal(self) -> Vec<(Route, Bytes)> {
        let mut sealed = Unsealed::seal_all(self.unsealed);
        let fill = |(route, bytes): (_, Option<_>)| Some((route, bytes.or_else(|| sealed.next())?));
        self.places.into_iter().filter_map(fill).collect()
    }
}

/// How many threads should send for a machine with this uplink and so many cores. Half of the
/// cores at most, because the others code.
pub fn sender_count(up_bits_per_s: u64, cores: usize) -> usize {
    (up_bits_per_s.div_ceil(THREAD_BITS_PER_S) as usize).min(cores / 2).max(1)
}

/// The event loop's end of the threads. They stop once it is dropped and all is sent.
pub(super) struct Senders {
    batches: Sender<(Instant, Batch)>,
    next: Batch,
    /// The datagrams of a full batch.
    batch_datagrams: usize,
}

impl std::fmt::Debug for Senders {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Senders")
    }
}

impl Senders {
    /// Starts a thread for each of `outboxes`, which share one `spacing`.
    pub(super) fn start(outboxes: Vec<Outbox>, spacing: Spacing) -> io::Result<Self> {
        let (batches, queue) = bounded::<(Instant, Batch)>(BATCHES_MAX);
        let burst_bytes = spacing.burst_bytes();
        let spacing = Arc::new(Mutex::new(spacing));
        for mut outbox in outboxes {
            let (queue, spacing) = (queue.clone(), spacing.clone());
            tasks::spawn_thread("sender", move || {
                // By default a sleep may last 50 µs longer, which is half the gap between two bursts.
                _ = rustix::thread::set_current_timer_slack(NonZero::new(1));
                for (handed_at, batch) in queue {
                    let mut datagrams = gather(batch.seal(), burst_bytes);
                    while let (count @ 1.., bytes) = first_burst(&datagrams, burst_bytes) {
                        let leaves_at = spacing.lock().book(handed_at, bytes, Instant::now());
                        wait_until(leaves_at);
                        let burst = datagrams.drain(..count);
                        burst.for_each(|((to, from), bytes)| outbox.send(to, from, bytes));
                        outbox.flush();
                    }
                }
            })?;
        }
        let batch_datagrams = BATCH_DATAGRAMS.max(burst_bytes / DATAGRAM_BYTES_MAX);
        Ok(Self { batches, next: Batch::default(), batch_datagrams })
    }

    /// Hands a datagram over, by the next [`Senders::flush`] at the latest.
    pub(super) fn send(&mut self, route: Route, bytes: Bytes) {
        self.add(route, Some(bytes));
    }

    /// The same for one that lacks its MAC.
    pub(super) fn seal_and_send(&mut self, route: Route, datagram: Unsealed) {
        self.next.unsealed.push(datagram);
        self.add(route, None);
    }

    fn add(&mut self, route: Route, bytes: Option<Bytes>) {
        self.next.places.push((route, bytes));
        if self.next.places.len() == self.batch_datagrams {
            self.flush();
        }
    }

    /// Hands over all datagrams so far. It waits if the threads are far behind.
    pub(super) fn flush(&mut self) {
        let Batch { places, unsealed } = &self.next;
        if !places.is_empty() {
            // The next batch is likely to be as long.
            let places = Vec::with_capacity(places.len());
            let next = Batch { places, unsealed: Vec::with_capacity(unsealed.len()) };
            self.batches
                .send((Instant::now(), mem::replace(&mut self.next, next)))
                .expect("a sending thread ends only by a panic");
        }
    }
}

/// Moves each datagram up to its recipient's latest run, while that has at most `run_bytes`. A relay turns from
/// mate to mate, which leaves no runs. Each recipient's datagrams keep their order.
fn gather(datagrams: Vec<(Route, Bytes)>, run_bytes: usize) -> Vec<(Route, Bytes)> {
    let mut latest_runs = FxHashMap::default();
    let with_run = |(place, datagram): (usize, (Route, Bytes))| {
        let (run, bytes) = latest_runs.entry(datagram.0).or_insert((place, 0));
        if *bytes + link_bytes(&datagram) > run_bytes {
            (*run, *bytes) = (place, 0);
        }
        *bytes += link_bytes(&datagram);
        (*run, datagram)
    };
    let mut placed = Vec::from_iter(datagrams.into_iter().enumerate().map(with_run));
    placed.sort_by_key(|&(run, _)| run);
    placed.into_iter().map(|(_, datagram)| datagram).collect()
}

fn link_bytes(((to, _), bytes): &(Route, Bytes)) -> usize {
    bytes.len() + headers_bytes(*to)
}

/// How many of `datagrams` leave together, and their bytes on the link. A burst ends before a run for one
/// recipient that would not fit, since the kernel takes a whole run for the price of one datagram.
fn first_burst(datagrams: &[(Route, Bytes)], burst_bytes: usize) -> (usize, usize) {
    let (mut count, mut bytes) = (0, 0);
    for run in datagrams.chunk_by(|a, b| a.0 == b.0) {
        if count > 0 && bytes + run.iter().map(link_bytes).sum::<usize>() > burst_bytes {
            break;
        }
        for datagram in run {
            if count > 0 && bytes + link_bytes(datagram) > burst_bytes {
                return (count, bytes);
            }
            (count, bytes) = (count + 1, bytes + link_bytes(datagram));
        }
    }
    (count, bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The recipients of each burst, if `mates` take turns on a link of this rate.
    fn bursts(mates: u16, mbit: u64) -> Vec<Vec<u16>> {
        let spacing = Spacing::new(mbit * 1_000_000, <_>::default(), Instant::now());
        let route = |turn| (SocketAddr::from(([10, 0, 0, 1], turn % mates)), None);
        let turns = (0..24).map(|turn| (route(turn), Bytes::from(vec![turn as u8; 1400])));
        let mut left = gather(turns.collect(), spacing.burst_bytes());
        for mate in 0..mates {
            let own = left.iter().filter(|((to, _), _)| to.port() == mate);
            assert!(own.map(|(_, bytes)| bytes[0]).is_sorted());
        }
        let mut bursts = Vec::new();
        while let (count @ 1.., _) = first_burst(&left, spacing.burst_bytes()) {
            bursts.push(left.drain(..count).map(|((to, _), _)| to.port()).collect());
        }
        bursts
    }

    #[test]
    fn runs_follow_the_links_rate() {
        assert_eq!(bursts(3, 100), [[0; 4], [1; 4], [2; 4], [0; 4], [1; 4], [2; 4]]);
        assert_eq!(bursts(3, 1000), [[0; 8], [1; 8], [2; 8]]);
        assert_eq!(bursts(2, 10_000), [[[0; 12], [1; 12]].concat()]);
    }
}
