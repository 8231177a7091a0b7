//! Sending long answers within a [ration](super::ration) of memory.
//!
//! An answer is handed to its connection in small copies, so its memory can be taken back whatever
//! the connection is waiting for. It is then made again when its client has read on. So a slow
//! client gets all its bytes, and one that reads nothing holds next to nothing.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures_util::stream;
use larkspur_runtime::compute::compute;
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::ration::{Claim, Pace, Ration};

const CHUNK_BYTES: usize = 32 << 10;
/// A client that reads its answer within this time keeps its memory. Those who wait for that
/// memory take turns of up to this length, so a longer time would let slow readers hold them up.
const READ_WITHIN: Duration = Duration::from_secs(10);
/// An answer that loses its memory keeps one of so many parts, if the ration of those has room.
const PARTS: usize = 8;
/// How many parts of the longest answers that ration holds.
const LONGEST_PARTS_MAX: usize = 32;
/// Without room there it keeps one of so many, so it is made at most so many times.
const PARTS_MAX: usize = 64;
/// For how long the client of such an answer may read nothing. A socket's buffer hides seconds of reading.
const STALL_MAX: Duration = Duration::from_secs(30);

type Chunks = mpsc::Sender<Result<Bytes, Infallible>>;

/// What an answer is sent from. It need not hold its bytes in the form in which they are sent.
pub trait Content: Clone + Send + 'static {
    /// How many bytes are sent.
    fn length(&self) -> usize;

    /// Those of them that are in `range`.
    fn copy(&self, range: Range<usize>) -> Vec<u8>;
}

impl Content for Bytes {
    fn length(&self) -> usize {
        self.len()
    }

    fn copy(&self, range: Range<usize>) -> Vec<u8> {
        // A slice would keep all that it was cut from.
        self[range].to_vec()
    }
}

/// The memory for the parts that answers of up to `bytes_max` keep.
pub fn parts_ration(bytes_max: usize) -> Ration {
    Ration::new("bytes kept for slow readers", LONGEST_PARTS_MAX * bytes_max.div_ceil(PARTS), 1.0)
}

/// Sends what `make` gives, which is bytes of the media type `kind` and the claim on their memory. If
/// they cannot be made again alike, the connection is closed before the length that it has announced.
/// What it keeps after losing that claim comes out of `parts`.
pub async fn send<E: Send, Made: Future<Output = Result<(Bytes, Claim), E>> + Send>(
    kind: &str,
    parts: Arc<Ration>,
    make: impl Fn() -> Made + Send + 'static,
) -> Result<Response, E> {
    send_content(kind, parts, make).await
}

/// The same as [`send`], for any [`Content`].
pub async fn send_content<
    C: Content,
    E: Send,
    Made: Future<Output = Result<(C, Claim), E>> + Send,
>(
    kind: &str,
    parts: Arc<Ration>,
    make: impl Fn() -> Made + Send + 'static,
) -> Result<Response, E> {
    let (bytes, claim) = make().await?;
    let head =
        [(header::CONTENT_TYPE, kind.into()), (header::CONTENT_LENGTH, bytes.length().to_string())];
    if bytes.length() <= CHUNK_BYTES {
        return Ok((head, bytes.copy(0..bytes.length())).into_response());
    }
    let (chunks, mut receiver) = mpsc::channel(1);
    larkspur_runtime::tasks::errand(async move {
        let mut rest = send_from(0, bytes, claim, &parts, &chunks).await;
        while let Some((sent, first_hash)) = rest {
            cov_mark::hit!(answer_is_made_again);
            let (bytes, claim) =
                tokio::select! { made = make() => made.ok()?, () = chunks.closed() => return None };
            // A proof may have other votes this time.
            (hash(bytes.clone()).await == first_hash).then_some(())?;
            rest = send_from(sent, bytes, claim, &parts, &chunks).await;
        }
        Some(())
    });
    Ok((head, Body::from_stream(stream::poll_fn(move |task| receiver.poll_recv(task))))
        .into_response())
}

/// Sends `bytes` from `sent` on until `claim` is revoked, and then one more part. If the client has
/// read that and more remains, it gives how far it has come, and the hash of all the bytes.
async fn send_from(
    mut sent: usize,
    bytes: impl Content,
    claim: Claim,
    parts: &Ration,
    chunks: &Chunks,
) -> Option<(usize, blake3::Hash)> {
    let party = claim.party();
    let (length, mut pace) = (bytes.length(), Pace::new(claim, bytes.length(), READ_WITHIN));
    while let Some(room) = pace.step(chunks.reserve(), |_| CHUNK_BYTES).await {
        let end = length.min(sent + CHUNK_BYTES);
        room.ok()?.send(Ok(bytes.copy(sent..end).into()));
        sent = (end < length).then_some(end)?;
    }
    let part_room = parts.try_claim(party, length.div_ceil(PARTS));
    let part_bytes = length.div_ceil(if part_room.is_some() { PARTS } else { PARTS_MAX });
    let end = length.min(sent + part_bytes.max(CHUNK_BYTES));
    let (part, whole_hash) = (bytes.copy(sent..end), hash(bytes).await);
    for chunk in part.chunks(CHUNK_BYTES) {
        timeout(STALL_MAX, chunks.send(Ok(Bytes::copy_from_slice(chunk)))).await.ok()?.ok()?;
    }
    (end < length).then_some((end, whole_hash))
}

async fn hash(bytes: impl Content) -> blake3::Hash {
    let length = bytes.length();
    let work = move || {
        let mut hasher = blake3::Hasher::new();
        for start in (0..length).step_by(CHUNK_BYTES) {
            hasher.update(&bytes.copy(start..length.min(start + CHUNK_BYTES)));
        }
        hasher.finalize()
    };
    compute(length, work).await
}

#[cfg(test)]
mod tests;
