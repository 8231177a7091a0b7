//! Receiving request bodies within a bound on memory.
//!
//! An upload waits until its whole length is [rationed](super::ration) to it, and its sender is held
//! back by TCP meanwhile. So uploads that have begun can end. One that stalls or drips gives way.

use std::time::Duration;

use axum::body::{Body, BodyDataStream, Bytes, HttpBody};
use axum::http::StatusCode;
use futures_util::StreamExt;
use tokio::time::timeout;

use super::Party;
use super::budget::Allowance;
use super::http::Problem;
use super::ration::{Claim, Pace, Ration};

/// The least memory for uploads, however small blobs are.
const MEMORY_BYTES_MIN: usize = 32 << 20;
/// How long a client may take to send a body.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a body that is refused may stall, and still be read so that its sender sees the answer.
const DRAIN_STALL_MAX: Duration = Duration::from_secs(5);

/// The payloads that are on their way in through one port.
#[derive(Debug)]
pub struct Uploads {
    bytes_max: usize,
    memory: Ration,
}

impl Uploads {
    /// Takes bodies of 1 to `bytes_max` bytes, and `longest_at_once` of the longest side by side.
    pub fn new(bytes_max: usize, longest_at_once: usize) -> Self {
        // The half is for short ones, which would otherwise displace a long one.
        let capacity = MEMORY_BYTES_MIN.max(longest_at_once * bytes_max + bytes_max / 2);
        Self { bytes_max, memory: Ration::new("bytes of unfinished uploads", capacity, 2.0) }
    }

    /// Has these uploads, which are new, take part in a budget.
    pub fn within(self, allowance: Allowance) -> Self {
        Self { memory: self.memory.within(Some(allowance)), ..self }
    }

    /// Uploads of 1 to `bytes_max` bytes, in the same memory as these.
    pub fn up_to(&self, bytes_max: usize) -> Self {
        Self { bytes_max, memory: self.memory.clone() }
    }

    /// The least that `body` will hold, unless that is too much already.
    pub fn declared_bytes(&self, body: &Body) -> Result<usize, Problem> {
        self.within_limit(body.size_hint().lower().try_into().unwrap_or(usize::MAX))
    }

    /// The length of the longest body.
    pub fn bytes_max(&self) -> usize {
        self.bytes_max
    }

    /// Waits until `party` may send so many `bytes`, which must then keep the pace of an upload.
    pub async fn make_room(&self, party: Party, bytes: usize) -> Pace {
        Pace::new(self.memory.claim(party, bytes).await, bytes, UPLOAD_TIMEOUT)
    }

    /// Reads all of `body`. It stays on the account of `party` until the claim is dropped. To hash a body can
    /// take longer than to receive it, so a caller that did not hold it would let bodies pile up.
    pub async fn receive_held(&self, party: Party, body: Body) -> Result<(Bytes, Claim), Problem> {
        let (declared, mut chunks) = (body.size_hint().exact(), body.into_data_stream());
        match timeout(UPLOAD_TIMEOUT, self.read(party, declared, &mut chunks)).await {
            Ok(Ok((bytes, _))) if bytes.is_empty() => {
                Err(Problem::bad_request("the payload is empty"))
            }
            Ok(Ok((bytes, held))) => Ok((bytes.into(), held)),
            Ok(Err(problem)) => Err(drain(Body::from_stream(chunks), problem).await),
            Err(_) => Err(Problem::new(StatusCode::REQUEST_TIMEOUT, "the payload came too slowly")),
        }
    }

    async fn read(
        &self,
        party: Party,
        declared: Option<u64>,
        chunks: &mut BodyDataStream,
    ) -> Result<(Vec<u8>, Claim), Problem> {
        let crowded = || {
            Problem::new(StatusCode::SERVICE_UNAVAILABLE, "too many payloads are on their way in")
        };
        let declared = declared.map(|bytes| self.within_limit(bytes as usize)).transpose()?;
        let length = declared.unwrap_or(self.bytes_max);
        if self.memory.is_backlogged(party) {
            return Err(crowded());
        }
        let room = timeout(UPLOAD_TIMEOUT / 2, self.make_room(party, length)).await;
        let mut pace = room.map_err(|_| crowded())?;
        let mut bytes = Vec::with_capacity(declared.unwrap_or(0));
        let count = |chunk: &Option<Result<Bytes, _>>| chunk.iter().flatten().map(Bytes::len).sum();
        while let Some(chunk) = pace.step(chunks.next(), count).await.ok_or_else(crowded)? {
            let chunk = chunk.map_err(Problem::bad_request)?;
            self.within_limit(bytes.len() + chunk.len())?;
            bytes.extend_from_slice(&chunk);
        }
        Ok((bytes, pace.finish()))
    }

    fn within_limit(&self, bytes: usize) -> Result<usize, Problem> {
        let message = || format!("a payload on this network has at most {} bytes", self.bytes_max);
        let too_large = || Problem::new(StatusCode::PAYLOAD_TOO_LARGE, message());
        (bytes <= self.bytes_max).then_some(bytes).ok_or_else(too_large)
    }
}

/// Reads `body` to its end before `problem` is answered. Closing a connection with unread bytes
/// resets it, and the answer would be lost with it.
pub async fn drain(body: Body, problem: Problem) -> Problem {
    let mut chunks = body.into_data_stream();
    let read =
        async { while let Ok(Some(Ok(_))) = timeout(DRAIN_STALL_MAX, chunks.next()).await {} };
    _ = timeout(UPLOAD_TIMEOUT, read).await;
    problem
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use futures_util::future::join_all;
    use futures_util::stream;
    use tokio::time::{Instant, sleep};

    use super::*;

    const LONGEST: usize = 16 << 20;

    /// Whether a body of no declared length arrives from `client`, in 16 chunks of `bytes` that are `pause` apart.
    async fn arrives(uploads: &Uploads, client: u64, bytes: usize, pause: Duration) -> bool {
        let chunks = stream::iter(0..16).then(move |_| async move {
            sleep(pause).await;
            Ok::<_, Infallible>(vec![0; bytes])
        });
        uploads.receive_held(Party::Client(client), Body::from_stream(chunks)).await.is_ok()
    }

    #[tokio::test(start_paused = true)]
    async fn more_uploads_than_the_memory_holds_wait_for_each_other_and_none_is_cut_off() {
        let (uploads, pause) = (Uploads::new(LONGEST, 2), Duration::from_millis(200));
        let all = (0..12).map(|client| arrives(&uploads, client, LONGEST / 16, pause));
        assert_eq!(join_all(all).await, [true; 12]);
    }

    #[tokio::test(start_paused = true)]
    async fn uploads_that_drip_give_way_to_one_that_waits() {
        let (uploads, second) = (Uploads::new(LONGEST, 2), Duration::from_secs(1));
        let drips = join_all((0..4).map(|client| arrives(&uploads, client, 1, second)));
        let honest = timeout(8 * second, arrives(&uploads, 9, LONGEST / 16, second / 16));
        assert_eq!(tokio::join!(biased; drips, honest).1, Ok(true));
    }

    #[tokio::test(start_paused = true)]
    async fn a_refused_body_is_read_for_as_long_as_any_other_unless_it_stalls() {
        for (pause_s, chunks, read_s) in [(1, 30, 30), (1, 100, 60), (10, 30, 5)] {
            let chunks = stream::iter(0..chunks).then(move |_| async move {
                sleep(Duration::from_secs(pause_s)).await;
                Ok::<_, Infallible>("bytes")
            });
            let began = Instant::now();
            drain(Body::from_stream(chunks), Problem::bad_request("")).await;
            assert_eq!(began.elapsed().as_secs(), read_s);
        }
    }
}
