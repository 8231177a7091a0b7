//! The builder's queue: bounded, and fair in bytes.
//!
//! This is self-clocked fair queueing. A payload's *turn* is the number of bytes that its client
//! will have had once it is published, counted from a clock that follows the turns served. So a
//! client with a backlog delays only itself. A payload that does not fit beside others moves the
//! clock up to its turn, so that nothing new can pass it. A full queue pushes out the latest turn.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::net::IpAddr;

use larkspur_grid::Side;

use super::{Digest, ENTRIES_MAX, ENTRY_BYTES, HEAD_BYTES, Payload};

/// How many full blobs may wait. More would wait longer than a gateway does.
const BLOBS_MAX: usize = 6;

/// Who offered a payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Sender {
    /// The gateway's address.
    pub gateway: IpAddr,
    /// The gateway's word for which of its clients this is.
    pub client: u64,
}

/// The queue is full of payloads whose turn comes earlier.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Full;

/// A place in the queue: bytes on the fair clock, then order of arrival.
type Turn = (u64, u64);

#[derive(Debug)]
struct Waiting {
    payload: Payload,
    sender: Sender,
    /// The last slot that it was offered for.
    slot: u64,
}

#[derive(Debug)]
pub(super) struct Queue {
    capacity_bytes: usize,
    waiting: BTreeMap<Turn, Waiting>,
    turns: HashMap<Digest, Turn>,
    bytes: usize,
    clock: u64,
    arrivals: u64,
}

impl Queue {
    pub fn new(side: Side) -> Self {
        let (waiting, turns) = Default::default();
        Self {
            capacity_bytes: side.capacity_bytes(),
            waiting,
            turns,
            bytes: 0,
            clock: 0,
            arrivals: 0,
        }
    }

    /// The bytes that are waiting.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Keeps a waiting payload in its place for `slot` too. False if it is not here.
    pub fn renew(&mut self, digest: Digest, slot: u64) -> bool {
        let waiting = self.turns.get(&digest).and_then(|turn| self.waiting.get_mut(turn));
        waiting.map(|waiting| waiting.slot = waiting.slot.max(slot)).is_some()
    }

    /// Adds a payload for `slot`, unless it is here already.
    pub fn push(&mut self, payload: Payload, sender: Sender, slot: u64) -> Result<(), Full> {
        let digest = payload.digest;
        if self.renew(digest, slot) {
            return Ok(());
        }
        self.arrivals += 1;
        let turn = (self.turn_for(sender, payload.bytes.len()), self.arrivals);
        self.bytes += payload.bytes.len();
        self.turns.insert(digest, turn);
        self.waiting.insert(turn, Waiting { payload, sender, slot });
        while self.is_overfull()
            && let Some(&latest) = self.waiting.keys().next_back()
        {
            self.remove(latest);
        }
        if self.turns.contains_key(&digest) { Ok(()) } else { Err(Full) }
    }

    /// Takes as much as fits the blob of `slot`, in turn.
    ///
    /// An offer lapses one slot after its own. By then its gateway has renewed it, or has gone to
    /// another builder.
    pub fn take(&mut self, slot: u64) -> Vec<Payload> {
        let (mut taken, mut room) = (Vec::new(), self.capacity_bytes - HEAD_BYTES);
        let (mut served, mut passed_over) = (0, None);
        for turn in self.waiting.keys().copied().collect::<Vec<_>>() {
            let waiting = &self.waiting[&turn];
            let bytes = ENTRY_BYTES + waiting.payload.bytes.len();
            if waiting.slot.saturating_add(1) < slot {
                self.remove(turn);
            } else if bytes <= room && taken.len() < ENTRIES_MAX {
                room -= bytes;
                served = turn.0;
                taken.extend(self.remove(turn));
            } else {
                passed_over = passed_over.or(Some(turn.0));
            }
        }
        self.clock = self.clock.max(passed_over.unwrap_or(served));
        taken
    }

    fn turn_for(&self, sender: Sender, bytes: usize) -> u64 {
        let (mut start, mut clients) = (self.clock, HashSet::from([sender.client]));
        for (turn, waiting) in &self.waiting {
            if waiting.sender == sender {
                start = start.max(turn.0);
            } else if waiting.sender.gateway == sender.gateway {
                clients.insert(waiting.sender.client);
            }
        }
        // A gateway's clients split its share, so it gains little by inventing more of them. A
        // place in the table is scarce too, and costs at least its share of the blob.
        let cost = bytes.max(self.capacity_bytes / ENTRIES_MAX) * clients.len();
        start + cost as u64
    }

    fn is_overfull(&self) -> bool {
        self.bytes > BLOBS_MAX * self.capacity_bytes || self.waiting.len() > 2 * ENTRIES_MAX
    }

    fn remove(&mut self, turn: Turn) -> Option<Payload> {
        let Waiting { payload, .. } = self.waiting.remove(&turn)?;
        self.turns.remove(&payload.digest);
        self.bytes -= payload.bytes.len();
        Some(payload)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bundle::payload_bytes_max;

    /// Offers payloads that begin with their gateway's number, to a builder of 32 KiB blobs.
    struct Bench {
        queue: Queue,
        serial: u32,
    }

    impl Bench {
        fn new() -> Self {
            Self { queue: Queue::new(Side::MIN), serial: 0 }
        }

        fn offer(&mut self, gateway: u8, client: u64, length: usize) -> Result<(), Full> {
            self.serial += 1;
            let mut bytes = [&[gateway][..], &self.serial.to_le_bytes()].concat();
            bytes.resize(length, 0);
            let sender = Sender { gateway: [10, 0, 0, gateway].into(), client };
            self.queue.push(Payload::new(bytes.into()), sender, 100)
        }

        fn next_blob_has_from(&mut self, gateway: u8) -> usize {
            self.queue.take(0).iter().filter(|payload| payload.bytes[0] == gateway).count()
        }
    }

    #[test]
    fn a_hog_that_has_filled_the_queue_is_refused_and_a_latecomer_is_in_the_next_blob() {
        let mut bench = Bench::new();
        while bench.offer(1, 0, 4000).is_ok() {}
        assert!(bench.queue.bytes() <= BLOBS_MAX * Side::MIN.capacity_bytes());
        (0..4).for_each(|_| bench.offer(2, 0, 4000).unwrap());
        assert_eq!(bench.next_blob_has_from(2), 4);
    }

    #[test]
    fn a_gateway_that_invents_a_client_for_each_payload_still_gets_only_half() {
        let mut bench = Bench::new();
        (0..20).for_each(|client| bench.offer(1, client, 4000).unwrap());
        (0..20).for_each(|_| bench.offer(2, 0, 4000).unwrap());
        assert_eq!(bench.next_blob_has_from(2), 4);
    }

    #[test]
    fn a_payload_as_large_as_a_blob_is_not_starved_by_small_ones() {
        let mut bench = Bench::new();
        bench.offer(1, 0, payload_bytes_max(Side::MIN)).unwrap();
        let waited = (0..10).position(|_| {
            bench.offer(2, 0, 100).unwrap();
            bench.next_blob_has_from(1) == 1
        });
        assert!(waited.is_some_and(|slots| slots == 1), "it waited {waited:?} slots");
    }

    #[test]
    fn an_offer_counts_once_and_lapses_unless_it_is_renewed() {
        let mut queue = Queue::new(Side::MIN);
        let sender = Sender { gateway: [10, 0, 0, 1].into(), client: 0 };
        let [kept, left] = ["kept", "left"].map(|text| Payload::new(text.into()));
        for payload in [&kept, &kept, &left] {
            queue.push(payload.clone(), sender, 5).unwrap();
        }
        assert!(queue.renew(kept.digest, 7));
        assert_eq!(queue.take(7), [kept]);
        assert_eq!(queue.bytes(), 0);
    }
}
