//! A limit on the bytes that one API key puts: the arithmetic of a token bucket. The log of puts has its state.

use std::time::Duration;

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
}

/// The part of a debt that may be given back.
#[derive(Default)]
pub(crate) struct Spent {
    /// For puts that are not known to be published.
    pub held: u64,
    /// For those of them that no client waits for any more.
    pub held_for_failures: u64,
}

impl Quota {
    /// A quota of `bytes` in each `period`.
    pub fn new(bytes: u64, period: Duration) -> Self {
        assert!(bytes > 0, "a quota is never empty for good");
        Self { bytes, period }
    }

    /// The bytes that it allows in each period.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// What is left of a `debt` when some time has `passed`. The operator may have lowered the quota since.
    pub(crate) fn left_of(&self, debt: u64, passed: Duration) -> u64 {
        let earned = passed.div_duration_f64(self.period) * self.bytes as f64;
        debt.min(self.bytes).saturating_sub(earned as u64)
    }

    /// The price of a new payload of `length`, if the quota covers it beside this `debt`.
    ///
    /// Any hold may end with no charge. So a refusal counts on none for longer than a short wait, and
    /// calls the quota spent only if it would be so without the holds of failed puts.
    pub(crate) fn price(
        &self,
        length: usize,
        debt: u64,
        spent: impl FnOnce() -> Spent,
    ) -> Result<u64, PutRefusal> {
        if length as u64 > self.bytes {
            return Err(PutRefusal::OverQuota(self.bytes));
        }
        // A short put costs the archive far more than its length.
        let price = (length as u64).max(CHARGE_BYTES_MIN.min(self.bytes / SMALL_PUTS_MIN));
        let wait_without = |held: u64| {
            let lacking = (debt.saturating_sub(held) + price).saturating_sub(self.bytes);
            self.period.mul_f64(lacking as f64 / self.bytes as f64)
        };
        if wait_without(0).is_zero() {
            return Ok(price);
        }
        let Spent { held, held_for_failures } = spent();
        if wait_without(held_for_failures).is_zero() {
            return Err(PutRefusal::QuotaHeld);
        }
        Err(PutRefusal::QuotaSpent(RETRY_AFTER.max(wait_without(held)).min(wait_without(0))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_spent_quota_says_how_long_to_wait() {
        let quota = Quota::new(1024, 1024 * SECOND);
        assert_eq!(
            quota.price(100, 1000, Spent::default),
            Err(PutRefusal::QuotaSpent(76 * SECOND))
        );
        assert_eq!(quota.price(100, quota.left_of(1000, 76 * SECOND), Spent::default), Ok(100));
    }

    #[test]
    fn a_lowered_quota_is_full_after_one_period() {
        let quota = Quota::new(1024, 1024 * SECOND);
        assert_eq!([0, 1024].map(|seconds| quota.left_of(500_000, seconds * SECOND)), [1024, 0]);
    }
}
