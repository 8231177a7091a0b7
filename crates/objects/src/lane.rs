//! The requests of one direction to a store: how many run at once, how long each may take, and
//! whether they work.
//!
//! Requests share one link, so a large one's timeout grows with its length. Large ones have turns of
//! their own, so that small ones, which show quickly whether the store works, never wait for them.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use larkspur_runtime::tasks;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

use crate::store::{Failure, REQUEST_TIMEOUT, explain};

/// The most small requests at once. A blob of small payloads needs thousands.
pub const REQUESTS_MAX: usize = 64;
/// The most large ones. As many segments fill 200 Mbit/s on a path of 300 ms.
pub const LARGE_REQUESTS_MAX: usize = 16;
const SMALL_BYTES_MAX: usize = 64 << 10;
/// The least rate of one request. It is that of a link of 0.5 Mbit/s that all large ones share.
const BYTES_PER_S_MIN: f64 = 4096.0;
/// How long a failure is reported, whatever succeeds meanwhile. What has failed is tried again sooner,
/// so a store that fails only some requests shows as failing without a break.
const FAILURE_LASTS: Duration = Duration::from_secs(24);

/// The reads from a store, or the writes to it.
pub struct Lane {
    name: &'static str,
    /// Whether a request can be ended. One to a hung folder cannot, and holds a thread.
    can_abort: bool,
    small_turns: Turns,
    large_turns: Turns,
    trouble: Mutex<Option<Trouble>>,
    moved_bytes: Arc<AtomicU64>,
}

/// The requests of one size that may run at once.
struct Turns {
    free: Arc<Semaphore>,
    /// When all that have had a turn should have ended.
    all_due: Mutex<Instant>,
}

impl Turns {
    fn new(count: usize) -> Self {
        Self { free: Arc::new(Semaphore::new(count)), all_due: Instant::now().into() }
    }

    /// Waits for a turn of this much `time`, however long the queue is, unless all that run are overdue.
    async fn take(&self, time: Duration) -> Option<OwnedSemaphorePermit> {
        let mut turn = pin!(self.free.clone().acquire_owned());
        loop {
            let waited = timeout(REQUEST_TIMEOUT, &mut turn).await;
            let mut all_due = self.all_due.lock();
            if let Ok(turn) = waited {
                *all_due = (Instant::now() + time).max(*all_due);
                return turn.ok();
            }
            if all_due.elapsed() > REQUEST_TIMEOUT {
                return None;
            }
        }
    }
}

/// The latest failure.
struct Trouble {
    at: Instant,
    cause: String,
    /// Whether no request has succeeded since.
    is_last: bool,
}

/// How long a request that moves about so many `bytes` may take, once it has its turn.
pub fn allowance(bytes: usize) -> Duration {
    REQUEST_TIMEOUT + Duration::from_secs((bytes as f64 / BYTES_PER_S_MIN) as u64)
}

impl Lane {
    /// A lane that the log calls `name`. If it `can_abort` a request, it does so when that is overdue.
    pub fn new(name: &'static str, can_abort: bool) -> Self {
        let [small_turns, large_turns] = [REQUESTS_MAX, LARGE_REQUESTS_MAX].map(Turns::new);
        Self {
            name,
            can_abort,
            small_turns,
            large_turns,
            trouble: Mutex::default(),
            moved_bytes: Arc::default(),
        }
    }

    /// The bytes of all requests that have succeeded, even if their callers had given up.
    pub fn moved_bytes(&self) -> u64 {
        self.moved_bytes.load(Relaxed)
    }

    /// Whether the last request failed.
    pub fn has_just_failed(&self) -> bool {
        self.trouble.lock().as_ref().is_some_and(|trouble| trouble.is_last)
    }

    /// Why the last request failed, or one of the last two slots, if any did.
    pub fn recent_failure(&self) -> Option<String> {
        let trouble = self.trouble.lock();
        let is_recent =
            |trouble: &&Trouble| trouble.is_last || trouble.at.elapsed() < FAILURE_LASTS;
        Some(trouble.as_ref().filter(is_recent)?.cause.clone())
    }

    /// Runs `request`, which moves about so many `bytes`, and gives `None` if it fails. It keeps its
    /// turn until it ends, even if its caller gives up, so that hung threads stay bounded in number.
    pub async fn request<T: Send + 'static>(
        &self,
        bytes: usize,
        request: impl Future<Output = Result<T, Failure>> + Send + 'static,
    ) -> Option<T> {
        let turns = if bytes > SMALL_BYTES_MAX { &self.large_turns } else { &self.small_turns };
        let time = allowance(bytes);
        let Some(turn) = turns.take(time).await else {
            self.note(Some(&"all earlier requests hang".into()));
            return None;
        };
        let abort_after = if self.can_abort { time } else { Duration::MAX };
        let moved_bytes = self.moved_bytes.clone();
        let request = async move {
            request.await.inspect(|_| _ = moved_bytes.fetch_add(bytes as u64, Relaxed))
        };
        let task = tasks::errand(async move { (timeout(abort_after, request).await, turn).0 });
        let outcome = match timeout(time, task).await {
            Ok(Ok(Ok(outcome))) => outcome,
            Ok(Err(ended)) => Err(ended.into()),
            _ => Err(format!("no answer in {} s", time.as_secs()).into()),
        };
        self.note(outcome.as_ref().err());
        outcome.ok()
    }

    fn note(&self, failure: Option<&Failure>) {
        let mut trouble = self.trouble.lock();
        match (failure, &mut *trouble) {
            (Some(failure), before) => {
                let error = explain(failure);
                if before.is_none() {
                    tracing::error!(error, "the archive's {} fail", self.name);
                }
                *before = Some(Trouble { at: Instant::now(), cause: error, is_last: true });
            }
            (None, Some(recent)) if recent.at.elapsed() < FAILURE_LASTS => recent.is_last = false,
            (None, old) => {
                if old.take().is_some() {
                    tracing::info!("the archive's {} work again", self.name);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// How many of a long queue of requests succeed, if each takes `time` and cannot be ended.
    async fn served(time: Duration) -> usize {
        let lane = Lane::new("reads", false);
        let request = || async move {
            sleep(time).await;
            Ok(())
        };
        let all = join_all((0..10 * REQUESTS_MAX).map(|_| lane.request(0, request())));
        timeout(Duration::from_mins(2), all)
            .await
            .expect("they wait for ever")
            .iter()
            .flatten()
            .count()
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_wait_behind_hung_requests_times_out() {
        assert_eq!(served(Duration::from_secs(9)).await, 10 * REQUESTS_MAX);
        assert_eq!(served(Duration::from_hours(1)).await, 0);
    }
}
