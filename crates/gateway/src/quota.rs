//! A limit on the bytes that one API key puts: a token bucket, which outlasts a restart.
//!
//! A put's price is *held* from when it comes until it is known whether it is published. All tries
//! of one payload share a hold, and the hold is on disk before anything can publish the payload.
//!
//! Invariant: a payload is charged once, however often it is tried and whenever the process ends.

mod bill;
mod file;

use std::collections::BTreeMap;
use std::time::Duration;

use larkspur_rollup::namespace::PutId;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::Instant;

pub(crate) use self::bill::{Account, Bill, Fate};
use crate::refusal::{PutRefusal, RETRY_AFTER};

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
    /// When it will be full again, by what has been charged.
    full_at: Instant,
    holds: BTreeMap<PutId, Hold>,
    /// The sum of the prices that are held.
    held: Duration,
    /// How many lines its file has.
    lines: usize,
}

#[derive(Debug)]
struct Hold {
    length: usize,
    price: Duration,
    stage: Stage,
    /// How many puts of the payload are in progress.
    puts: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    /// The price is held, in memory only.
    Reserved,
    /// The price is held, and is due if the payload is published.
    Open,
    /// It was charged at this time, with no put there to confirm. A repeat is free.
    Paid(Instant),
    /// Nothing is held or due.
    Closed,
}

impl Hold {
    fn held(&self) -> Duration {
        if matches!(self.stage, Stage::Reserved | Stage::Open) {
            self.price
        } else {
            Duration::ZERO
        }
    }
}

impl Bucket {
    /// Moves the hold of `id` on to `stage`.
    fn advance(&mut self, id: PutId, stage: Stage) {
        let hold = self.holds.get_mut(&id).expect("the caller has found it");
        self.held -= hold.held();
        hold.stage = stage;
        self.held += hold.held();
        if (hold.stage, hold.puts) == (Stage::Closed, 0) {
            self.holds.remove(&id);
        }
    }

    /// Spends the price of `id` for good.
    fn spend(&mut self, id: PutId) {
        self.full_at = self.full_at.max(Instant::now()) + self.holds[&id].price;
    }
}

impl Quota {
    /// A quota of `bytes` in each `period`.
    pub fn new(bytes: u64, period: Duration) -> Self {
        assert!(bytes > 0, "a quota is never empty for good");
        let (holds, held, lines) = Default::default();
        let bucket = Bucket { full_at: Instant::now(), holds, held, lines };
        Self { bytes, period, bucket: Mutex::new(bucket), recalled: OnceCell::new() }
    }

    /// The bytes that it allows in each period.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The bytes that a put of `length` counts as. A short one costs the archive far more than its length.
    fn charge(&self, length: usize) -> usize {
        length.max(CHARGE_BYTES_MIN.min(self.bytes / SMALL_PUTS_MIN) as usize)
    }

    /// Tells whether `bytes` could be spent now, or else how long until they can if all holds are charged.
    #[cfg(test)]
    pub(crate) fn check(&self, bytes: usize) -> Result<(), Duration> {
        let bucket = self.bucket.lock();
        let wait = self.wait_for(&bucket, bucket.held + self.time_to_earn(bytes).min(self.period));
        if wait.is_zero() { Ok(()) } else { Err(wait) }
    }

    /// Tells whether it would cover a new payload of `length` now.
    pub(super) fn would_cover(&self, length: usize) -> Result<(), PutRefusal> {
        self.price_if_covered(&self.bucket.lock(), length).map(drop)
    }

    /// Whether a payload of `length` is held or paid for, so that a put of that length may be a repeat.
    pub(super) fn has_hold_of_length(&self, length: usize) -> bool {
        self.bucket.lock().holds.values().any(|hold| hold.length == length)
    }

    /// The price of a new payload of `length`, if the quota covers it beside all that is held.
    ///
    /// Any hold may end with no charge. So a refusal counts on none for longer than a short wait, and
    /// calls the quota spent only if it would be so without the holds of failed puts.
    fn price_if_covered(&self, bucket: &Bucket, length: usize) -> Result<Duration, PutRefusal> {
        if length as u64 > self.bytes {
            return Err(PutRefusal::OverQuota(self.bytes));
        }
        let price = self.time_to_earn(self.charge(length));
        let longest = self.wait_for(bucket, bucket.held + price);
        if longest.is_zero() {
            return Ok(price);
        }
        let in_progress = bucket.holds.values().filter(|hold| hold.puts > 0).map(Hold::held);
        if self.wait_for(bucket, in_progress.sum::<Duration>() + price).is_zero() {
            return Err(PutRefusal::QuotaHeld);
        }
        Err(PutRefusal::QuotaSpent(RETRY_AFTER.max(self.wait_for(bucket, price)).min(longest)))
    }

    /// How long it is until `price` can be spent, beside what has been charged.
    fn wait_for(&self, bucket: &Bucket, price: Duration) -> Duration {
        (bucket.full_at - Instant::now() + price).saturating_sub(self.period)
    }

    fn time_to_earn(&self, bytes: usize) -> Duration {
        self.period.mul_f64(bytes as f64 / self.bytes as f64)
    }
}

#[cfg(test)]
mod tests;
