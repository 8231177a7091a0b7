//! A share of the validators or of their stake, in a form on which all nodes can agree exactly.

use std::fmt;

/// A share from 0 to 1, in whole thousandths.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Share(u16);

impl Share {
    /// The share of so many `thousandths`, or `None` above a thousand.
    pub const fn from_thousandths(thousandths: u16) -> Option<Self> {
        if thousandths <= 1000 { Some(Self(thousandths)) } else { None }
    }

    /// The least share that is at least `share`, or `None` if that is not from 0 to 1.
    pub fn at_least(share: f64) -> Option<Self> {
        // A decimal such as 0.34 is stored a little above or below its value.
        let thousandths = (share * 1000.0 - 1e-6).ceil();
        (0.0..=1.0).contains(&share).then_some(Self(thousandths as u16))
    }

    /// The share in thousandths.
    pub const fn thousandths(self) -> u16 {
        self.0
    }

    /// This share of so many validators, rounded down.
    pub const fn of(self, validators: u32) -> u32 {
        (validators as u64 * self.0 as u64 / 1000) as u32
    }

    /// This share of so much `stake`, rounded down.
    pub const fn of_stake(self, stake: u64) -> u64 {
        (stake as u128 * self.0 as u128 / 1000) as u64
    }

    /// The share as a number from 0 to 1.
    pub fn get(self) -> f64 {
        f64::from(self.0) / 1000.0
    }
}

impl fmt::Display for Share {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get().fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decimals_are_exact_and_anything_between_them_is_rounded_up() {
        for thousandths in 0..=1000 {
            let share = Share::from_thousandths(thousandths);
            assert_eq!(Share::at_least(f64::from(thousandths) / 1000.0), share);
        }
        assert_eq!(Share::at_least(1.0 / 3.0), Share::from_thousandths(334));
        assert_eq!(Share::at_least(f64::NAN), None);
    }
}
