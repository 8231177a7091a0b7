//! Whether the archive's store is quick enough for puts. A slow one fails them although no request fails.
//!
//! Only the gateway's own writes are measured. A put that is late merely says which length to test for,
//! so it makes no gateway unready whose store could have taken it in time.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::retrieval::archive::Archive;
use crate::sight::REPEATS_WITHIN;

/// About how many requests to the store follow each other between a decision and a confirmation.
const REQUESTS_IN_A_ROW: u32 = 12;
/// How many of those are writes.
const WRITES_IN_A_ROW: u32 = 7;
/// How many probes in a row may be slow.
const SLOW_PROBES_MAX: usize = 2;
/// How often the store must show that it has room for a segment.
const ROOM_PROBE_EVERY: Duration = Duration::from_mins(5);

/// What is known of the store's speed.
#[derive(Debug, Default)]
pub(crate) struct StorePace {
    taken_on: Longest,
    /// The longest put that was taken on about when one was late.
    late: Longest,
    slow_probes: AtomicUsize,
    is_narrow: AtomicBool,
}

/// The greatest of some recent lengths, and when it is forgotten.
#[derive(Debug, Default)]
struct Longest(Mutex<Option<(usize, Instant)>>);

impl Longest {
    fn note(&self, bytes: usize, kept_for: Duration) {
        let (mut longest, now) = (self.0.lock(), Instant::now());
        *longest = longest.filter(|(_, until)| now < *until).max(Some((bytes, now + kept_for)));
    }

    fn get(&self) -> Option<usize> {
        self.0.lock().filter(|(_, until)| Instant::now() < *until).map(|(bytes, _)| bytes)
    }
}

impl StorePace {
    /// Notes a put of so many `bytes`, which ends within `patience`.
    pub fn note_taken_on(&self, bytes: usize, patience: Duration) {
        self.taken_on.note(bytes.max(1), 2 * patience);
    }

    /// Notes that a put has timed out, for whatever reason.
    pub fn note_late(&self) {
        if let Some(bytes) = self.taken_on.get() {
            self.late.note(bytes, REPEATS_WITHIN);
        }
    }

    pub fn is_too_slow(&self) -> bool {
        self.slow_probes.load(Relaxed) > SLOW_PROBES_MAX || self.is_narrow.load(Relaxed)
    }

    /// Probes `archive` until it is dropped. A put leaves the store the time `budget`.
    pub async fn watch(&self, archive: &Archive, budget: Duration) {
        let slot = archive.network.timing.slot();
        let delay = async {
            loop {
                let is_slow = are_requests_slow(archive, budget).await;
                let slow_probes = if is_slow { self.slow_probes.load(Relaxed) + 1 } else { 0 };
                self.slow_probes.store(slow_probes, Relaxed);
                sleep(slot).await;
            }
        };
        let rate_and_room = async {
            let mut room_due = Instant::now();
            loop {
                if let Some(bytes) = self.late.get() {
                    self.probe_rate(archive, bytes, budget).await;
                } else {
                    self.is_narrow.store(false, Relaxed);
                    if room_due <= Instant::now() {
                        archive.probe_room().await;
                        room_due = Instant::now() + ROOM_PROBE_EVERY;
                    }
                }
                sleep(slot).await;
            }
        };
        tokio::join!(delay, rate_and_room);
    }

    /// Finds out from a sample whether the store takes so many `bytes` within `budget`. What others
    /// write meanwhile counts too, so that a busy store does not pass for a slow one.
    async fn probe_rate(&self, archive: &Archive, bytes: usize, budget: Duration) {
        let (sample, before) = (bytes.min(Archive::SAMPLE_BYTES_MAX), archive.written_bytes());
        let mut write = std::pin::pin!(archive.write_sample(sample));
        let time = budget.mul_f64(sample as f64 / bytes as f64);
        let is_late = timeout(time, &mut write).await.is_err();
        self.is_narrow.store(is_late && archive.written_bytes() - before < sample as u64, Relaxed);
        if is_late {
            write.await;
        }
        archive.clear_sample(sample).await;
    }
}

/// Whether a put's requests to `archive` would take longer than `budget`.
async fn are_requests_slow(archive: &Archive, budget: Duration) -> bool {
    let Some(write) = archive.time_a_write().await else { return false };
    let read = archive.time_a_read().await.unwrap_or(write);
    write * WRITES_IN_A_ROW + read * (REQUESTS_IN_A_ROW - WRITES_IN_A_ROW) > budget
}
