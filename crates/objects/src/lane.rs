//! The requests of one direction to a store: how many run at once, how long each may take, and
//! whether they work.
//!
//! Requests share one link, so a large one's timeout grows with its length. Large ones have turns of
//! their own, so that small ones, which show quickly whether the store works, never wait for them.

use std::sync::Arc;
use std::time::Duration;

use larkspur_runtime::tasks;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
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
    small_turns: Arc<Semaphore>,
    large_turns: Arc<Semaphore>,
    trouble: Mutex<Option<Trouble>>,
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
        let [small_turns, large_turns] =
            [REQUESTS_MAX, LARGE_REQUESTS_MAX].map(|turns| Arc::new(Semaphore::new(turns)));
        Self { name, can_abort, small_turns, large_turns, trouble: Mutex::default() }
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
        let (turn, time) = (turns.clone().acquire_owned().await, allowance(bytes));
        let abort_after = if self.can_abort { time } else { Duration::MAX };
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
