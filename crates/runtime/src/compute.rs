//! Hashing, proving and sorting from async code, without stalling its event loop.

/// Work on fewer bytes than this takes about as long as handing it to another thread would.
const INLINE_BYTES_MAX: usize = 16 << 10;

/// Does `work`, whose cost grows with `bytes`, on a thread of its own unless it is small.
pub async fn compute<T: Send + 'static>(
    bytes: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    if bytes <= INLINE_BYTES_MAX {
        return work();
    }
    tokio::task::spawn_blocking(work).await.expect("computing does not panic")
}
