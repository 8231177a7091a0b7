//! How many packets a second a machine can count on, where that is a tighter limit than its bits.
//!
//! Nodes that share a host or a router share its limit on packets, and most of a slot's packets are
//! small. A node may be told its share. If it is not, it assumes a small one once it has met a jam,
//! halves that at each further jam, and forgets it by degrees. Only what it *asks* is held to the
//! allowance, never what it owes.

use crate::tuning::{ALLOWANCE_AFTER_JAM, ALLOWANCE_AMPLE, ALLOWANCE_MIN, ALLOWANCE_REGROWTH};

#[derive(Debug)]
pub(super) struct Allowance {
    told: Option<u32>,
    assumed: Option<u32>,
}

impl Allowance {
    pub fn new(told: Option<u32>) -> Self {
        Self { told, assumed: None }
    }

    pub fn packets_per_s(&self) -> Option<u32> {
        self.told
            .into_iter()
            .chain(self.assumed)
            .min()
            .filter(|&rate| rate < ALLOWANCE_AMPLE)
            .map(|rate| rate.max(1))
    }

    pub fn jammed(&mut self) {
        let halved = self.assumed.map_or(u32::MAX, |rate| rate / 2);
        self.assumed = Some(halved.clamp(ALLOWANCE_MIN, ALLOWANCE_AFTER_JAM));
    }

    pub fn next_slot(&mut self) {
        self.assumed = self.assumed.map(|rate| rate.saturating_add(ALLOWANCE_REGROWTH));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_jam_is_forgotten_within_the_hour_and_what_was_told_is_not() {
        for told in [None, Some(500), Some(2000)] {
            let mut allowance = Allowance::new(told);
            allowance.jammed();
            let least = told.unwrap_or(u32::MAX).min(ALLOWANCE_AFTER_JAM);
            assert_eq!(allowance.packets_per_s(), Some(least));
            (0..300).for_each(|_| allowance.next_slot());
            assert_eq!(allowance.packets_per_s(), told);
        }
    }
}
