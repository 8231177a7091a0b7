//! The threads that seal and send a builder's datagrams.
//!
//! The MAC and the system call are nine tenths of what a datagram costs. Here they are out of reach
//! of whatever arrives, and can take as many cores as the link needs. The event loop still decides
//! what leaves, and when.
//!
//! Invariant: no datagram is dropped for want of a thread. If the cores are too few for the link,
//! the loop waits, so the builder is only as slow as they are.

use std::net::SocketAddr;
use std::{io, mem};

use crossbeam_channel::{Sender, bounded};
use larkspur_wire::{Seal, Unsealed};

use super::socket::Socket;
use crate::tasks;

/// The rate that one thread is counted on for, even if no two datagrams have the same recipient.
const THREAD_BITS_PER_S: u64 = 1_250_000_000;
/// The most datagrams that a thread takes at a time. Threads reorder them by about that much.
const BATCH_DATAGRAMS: usize = 64;
/// The most batches that wait for a thread: 5 ms of a link of 10 Gbit/s, which is the pacer's lead.
const BATCHES_MAX: usize = 64;

type Batch = Vec<(SocketAddr, Unsealed)>;

/// How many threads should send for a builder with this uplink and so many cores. Half of the
/// cores at most, because the others make the strands.
pub fn sender_count(up_bits_per_s: u64, cores: usize) -> usize {
    (up_bits_per_s.div_ceil(THREAD_BITS_PER_S) as usize).min(cores / 2).max(1)
}

/// The event loop's end of the threads. They stop once it is dropped and all is sent.
#[derive(Debug)]
pub(super) struct Senders {
    batches: Sender<Batch>,
    next: Batch,
}

impl Senders {
    /// Starts `count` threads that send from the port of `socket`.
    pub(super) fn start(socket: &Socket, count: usize) -> io::Result<Self> {
        let (batches, queue) = bounded::<Batch>(BATCHES_MAX);
        for _ in 0..count {
            let (queue, mut outbox) = (queue.clone(), socket.patient_outbox());
            tasks::spawn_thread("sender", move || {
                for batch in queue {
                    let (addresses, mut blanks): (Vec<_>, _) =
                        batch.into_iter().map(|(to, datagram)| (to, datagram.split())).unzip();
                    let sealed = addresses.into_iter().zip(Seal::fill_in(&mut blanks));
                    sealed.for_each(|(to, bytes)| outbox.send(to, bytes));
                    outbox.flush();
                }
            })?;
        }
        Ok(Self { batches, next: Vec::with_capacity(BATCH_DATAGRAMS) })
    }

    /// Hands a datagram over, by the next [`Senders::flush`] at the latest.
    pub(super) fn send(&mut self, to: SocketAddr, datagram: Unsealed) {
        self.next.push((to, datagram));
        if self.next.len() == BATCH_DATAGRAMS {
            self.flush();
        }
    }

    /// Hands over all datagrams so far. It waits if the threads are far behind.
    pub(super) fn flush(&mut self) {
        if !self.next.is_empty() {
            let batch = mem::replace(&mut self.next, Vec::with_capacity(BATCH_DATAGRAMS));
            self.batches.send(batch).expect("a sending thread ends only by a panic");
        }
    }
}
