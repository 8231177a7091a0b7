//! What a transaction offers for its gas.
//!
//! Nodes take a replacement only if both of its fees are a tenth higher. So an offer begins below the
//! operator's limit, or it could never be raised.

/// The fees for a unit of gas, in wei.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Fees {
    /// What the block's builder gets.
    pub tip: u64,
    /// The most that is paid, the tip included.
    pub cap: u64,
}

impl Fees {
    /// The first offer at this `base` fee and usual `tip`, unless the base fee is over the `limit`.
    pub fn first(base: u64, tip: u64, limit: u64) -> Option<Self> {
        let needed = base.saturating_add(tip).min(limit);
        let cap = needed + base.min((limit - needed) / 2);
        (base <= limit).then(|| Self { tip, cap }.within(limit))
    }

    /// An offer that can replace this one and is no lower than `current`, if the `limit` allows one.
    pub fn raised(self, current: Self, limit: u64) -> Option<Self> {
        let tip = self.tip.saturating_add(self.tip / 4 + 1).max(current.tip);
        let cap = replacing(self.cap).max(current.cap).max(tip);
        (replacing(self.cap) <= limit).then(|| Self { tip, cap }.within(limit))
    }

    /// An offer that leaves no room for another is the last, so it goes up to the limit, and tips double.
    fn within(self, limit: u64) -> Self {
        match replacing(self.cap) <= limit {
            true => self,
            false => Self { tip: self.tip.saturating_mul(2).min(limit), cap: limit },
        }
    }
}

fn replacing(fee: u64) -> u64 {
    fee.saturating_add(fee / 10 + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_raise_can_replace_and_keeps_the_limit() {
        for (base, tip) in [(0, 0), (7, 1), (5000, 100), (9500, 100), (10_000, 1), (1, u64::MAX)] {
            let first = Fees::first(base, tip, 10_000).unwrap();
            let offers = Vec::from_iter(std::iter::successors(Some(first), |last| {
                last.raised(first, 10_000)
            }));
            assert!(offers.iter().all(|offer| offer.tip <= offer.cap && offer.cap >= base));
            for [old, new] in offers.array_windows() {
                assert!(10 * new.tip >= 11 * old.tip && 10 * new.cap >= 11 * old.cap);
            }
            assert_eq!(offers.last().unwrap().cap, 10_000);
        }
        assert_eq!(Fees::first(10_001, 1, 10_000), None);
    }
}
