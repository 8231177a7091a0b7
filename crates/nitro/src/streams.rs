//! Batches that come in chunks, in any order.
//!
//! Invariant: a stream's memory is claimed before its first chunk, and only its owner can touch it.

use std::collections::HashMap;
use std::time::Duration;

use bytes::Bytes;
use larkspur_http::Party;
use larkspur_http::budget::Allowance;
use larkspur_http::ration::{Claim, Ration};
use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;

use crate::calls::Start;
use crate::failure::Failure::{self, NotNow, WrongParameters};

/// A stream is dropped after this long without a new chunk.
const IDLE_MAX: Duration = Duration::from_secs(60);
/// How far the time of a start may be from the gateway's clock.
const SKEW_MAX_S: u64 = 300;
/// So many of the longest batches fit the memory for streams. One client gets half of it.
const LONGEST_AT_ONCE: usize = 4;
/// The shortest stream counts as this part of the longest, so one client can have ten.
const SHORTEST_ONE_IN: usize = 5;

const UNKNOWN: Failure =
    WrongParameters("there is no such stream; it may have been idle for a minute");

type Open = HashMap<(Party, u64), Stream>;

pub(crate) struct Streams {
    open: Mutex<Open>,
    memory: Ration,
    least_bytes: usize,
}

struct Stream {
    bytes: Vec<u8>,
    chunk_bytes: usize,
    has_chunk: Vec<bool>,
    touched: Instant,
    memory: Claim,
}

impl Streams {
    /// Streams of up to `bytes_max`, which the caller enforces.
    pub fn new(bytes_max: usize, allowance: Option<Allowance>) -> Self {
        Self {
            open: Mutex::default(),
            memory: Ration::new(
                "bytes of unfinished Nitro streams",
                LONGEST_AT_ONCE * bytes_max,
                1.0,
            )
            .within(allowance),
            least_bytes: bytes_max / SHORTEST_ONE_IN,
        }
    }

    /// Opens a stream, and gives its ID.
    pub fn start(&self, party: Party, start: Start, now_unix_s: u64) -> Result<u64, Failure> {
        let Start { unix_s, chunks, chunk_bytes, total_bytes } = start;
        if unix_s.abs_diff(now_unix_s) > SKEW_MAX_S {
            return Err(WrongParameters("the time is over five minutes from the gateway's clock"));
        }
        if total_bytes == 0 || chunk_bytes == 0 || chunks != total_bytes.div_ceil(chunk_bytes) {
            return Err(WrongParameters("that many chunks of that size do not make the total"));
        }
        let mut open = self.open();
        let memory = self.memory.try_claim(party, self.least_bytes.max(total_bytes as usize));
        let stream = Stream {
            memory: memory.ok_or(NotNow("too many streams are open"))?,
            bytes: vec![0; total_bytes as usize],
            chunk_bytes: chunk_bytes as usize,
            has_chunk: vec![false; chunks as usize],
            touched: Instant::now(),
        };
        // A counter would give the ID of a stream from before a restart to another.
        let id = rand::random();
        open.insert((party, id), stream);
        Ok(id)
    }

    /// Takes a chunk. A repeat is harmless, but one that differs ends the stream.
    pub fn add(&self, party: Party, id: u64, index: u64, chunk: &[u8]) -> Result<(), Failure> {
        let (mut open, index) = (self.open(), index as usize);
        let stream = open.get_mut(&(party, id)).ok_or(UNKNOWN)?;
        let place = stream.bytes.chunks_mut(stream.chunk_bytes).nth(index);
        let place = place.ok_or(WrongParameters("the stream has no chunk with that index"))?;
        if stream.has_chunk[index] {
            if place != chunk {
                open.remove(&(party, id));
                return Err(WrongParameters("the chunk came before with other bytes; start again"));
            }
        } else if place.len() == chunk.len() {
            place.copy_from_slice(chunk);
            (stream.has_chunk[index], stream.touched) = (true, Instant::now());
        } else {
            return Err(WrongParameters("the chunk does not have the size that was announced"));
        }
        Ok(())
    }

    /// Ends a stream, and gives its batch if that is whole, with the claim on its memory.
    pub fn finish(&self, party: Party, id: u64) -> Result<(Bytes, Claim), Failure> {
        let stream = self.open().remove(&(party, id)).ok_or(UNKNOWN)?;
        let is_whole = !stream.has_chunk.contains(&false);
        is_whole
            .then(|| (stream.bytes.into(), stream.memory))
            .ok_or(WrongParameters("a chunk is missing; start again"))
    }

    fn open(&self) -> MutexGuard<'_, Open> {
        let mut open = self.open.lock();
        open.retain(|_, stream| stream.touched.elapsed() < IDLE_MAX);
        open
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Start = Start { unix_s: 0, chunks: 2, chunk_bytes: 2, total_bytes: 3 };
    const OWNER: Party = Party::Client(1);
    const OTHER: Party = Party::Client(2);

    #[tokio::test(start_paused = true)]
    async fn a_stream_is_its_owners() {
        let streams = Streams::new(100, None);
        let id = streams.start(OWNER, START, 0).unwrap();
        assert_eq!(streams.add(OTHER, id, 1, b"x"), Err(UNKNOWN));
        assert_eq!(streams.finish(OTHER, id).err(), Some(UNKNOWN));
        for (index, chunk) in [(1, "c"), (0, "ab")] {
            tokio::time::advance(IDLE_MAX * 3 / 4).await;
            streams.add(OWNER, id, index, chunk.as_bytes()).unwrap();
        }
        assert_eq!(streams.finish(OWNER, id).unwrap().0, "abc");
    }

    #[tokio::test(start_paused = true)]
    async fn abandoned_streams_leave_room_and_lapse() {
        let streams = Streams::new(100, None);
        let ids = Vec::from_iter((0..99).map_while(|_| streams.start(OWNER, START, 0).ok()));
        assert_eq!(ids.len(), 10);
        assert!(streams.start(OTHER, START, 0).is_ok());
        tokio::time::advance(IDLE_MAX).await;
        assert_eq!(streams.add(OWNER, ids[0], 1, b"c"), Err(UNKNOWN));
        assert!(streams.start(OWNER, START, 0).is_ok());
    }
}
