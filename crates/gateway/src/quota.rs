//! A limit on the bytes that one API key puts: a token bucket, which outlasts a restart.

use std::time::Duration;

use larkspur_grid::Side;
use larkspur_wire::Time;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::Instant;

use super::notebook::{Note, Notebook, NotesError};

/// The most by which a debt can exceed its quota.
const PAYLOAD_BYTES_MAX: u64 = Side::MAX.capacity_bytes() as u64;
/// What the archive spends on a put besides its bytes: a disk block for its receipt, and one for its slot's number.
const CHARGE_BYTES_MIN: u64 = 8 << 10;
/// A quota that is only a few such charges still covers so many small puts, so that it stays usable.
const SMALL_PUTS_MIN: u64 = 16;

/// A quota of bytes for each period. They may be spent at once, and come back evenly.
#[derive(Debug)]
pub struct Quota {
    bytes: u64,
    period: Duration,
    bucket: Mutex<Bucket>,
    recalled: OnceCell<()>,
}

#[derive(Debug)]
struct Bucket {
    /// When it will be full again.
    full_at: Instant,
    /// What the puts that are waiting have spent. It is not saved, since they may yet be free.
    pending: Duration,
}

/// What one put has spent. That is final when this is dropped.
#[derive(Debug)]
pub(super) struct Spent<'a> {
    quota: &'a Quota,
    price: Duration,
}

impl Quota {
    /// A quota of `bytes` in each `period`.
    pub fn new(bytes: u64, period: Duration) -> Self {
        assert!(bytes > 0, "a quota is never empty for good");
        let bucket = Bucket { full_at: Instant::now(), pending: Duration::ZERO };
        Self { bytes, period, bucket: Mutex::new(bucket), recalled: OnceCell::new() }
    }

    /// The bytes that it allows in each period.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The bytes that a put of `length` counts as. A short one costs the archive far more than its length.
    pub(super) fn charge(&self, length: usize) -> usize {
        length.max(CHARGE_BYTES_MIN.min(self.bytes / SMALL_PUTS_MIN) as usize)
    }

    /// Tells whether `bytes` could be spent now, or else how long until they can.
    pub fn check(&self, bytes: usize) -> Result<(), Duration> {
        self.after_spending(self.bucket.lock().full_at, bytes).map(drop)
    }

    /// Spends `bytes`, or tells how long until that is possible.
    pub(super) fn spend(&self, bytes: usize) -> Result<Spent<'_>, Duration> {
        let (mut bucket, price) = (self.bucket.lock(), self.time_to_earn(bytes));
        bucket.full_at = self.after_spending(bucket.full_at, bytes)?;
        bucket.pending += price;
        Ok(Spent { quota: self, price })
    }

    /// Spends `bytes` for good, though that may leave a debt.
    pub(super) fn overdraw(&self, bytes: usize) {
        let mut bucket = self.bucket.lock();
        bucket.full_at = bucket.full_at.max(Instant::now()) + self.time_to_earn(bytes);
    }

    /// Takes in what earlier runs have noted of the `key` with this hash, unless that has been done.
    /// Nothing may be spent before. It is `now` by the wall clock.
    pub(super) async fn recall(
        &self,
        notebook: &Notebook,
        key: [u8; 32],
        now: Time,
    ) -> Result<(), NotesError> {
        let recall = || async move {
            if let Some((noted, debt)) = notebook.read(file(key)).await?.trim().split_once(' ')
                && let (Ok(noted), Ok(debt)) = (noted.parse(), debt.parse::<u64>())
            {
                let debt = self
                    .time_to_earn(debt.min(self.bytes + PAYLOAD_BYTES_MAX) as usize)
                    .saturating_sub(now.since(Time(noted)));
                self.bucket.lock().full_at = Instant::now() + debt;
            }
            Ok(())
        };
        self.recalled.get_or_try_init(recall).await.copied()
    }

    /// Notes what the `key` with this hash has spent for good. It is `now` by the wall clock.
    pub(super) fn note(&self, notebook: &Notebook, key: [u8; 32], now: Time) -> Note {
        let bucket = self.bucket.lock();
        let debt = (bucket.full_at - Instant::now()).saturating_sub(bucket.pending);
        // In bytes, so that a debt ends sooner if the operator raises the quota.
        let debt = (debt.div_duration_f64(self.period) * self.bytes as f64) as u64;
        notebook.replace(file(key), format!("{} {debt}\n", now.0))
    }

    /// A payload that is larger than the whole quota needs a full bucket, and leaves a debt.
    fn after_spending(&self, full_at: Instant, bytes: usize) -> Result<Instant, Duration> {
        let (now, price) = (Instant::now(), self.time_to_earn(bytes));
        let wait = (full_at - now + price.min(self.period)).saturating_sub(self.period);
        if wait.is_zero() { Ok(full_at.max(now) + price) } else { Err(wait) }
    }

    fn time_to_earn(&self, bytes: usize) -> Duration {
        self.period.mul_f64(bytes as f64 / self.bytes as f64)
    }
}

fn file(key: [u8; 32]) -> String {
    format!("quotas/{}", hex::encode(key))
}

impl Spent<'_> {
    /// Gives back what was spent on a put that failed.
    pub fn refund(self) {
        self.quota.bucket.lock().full_at -= self.price;
    }
}

impl Drop for Spent<'_> {
    fn drop(&mut self) {
        self.quota.bucket.lock().pending -= self.price;
    }
}

#[cfg(test)]
mod tests;
