//! How a scenario shares the stake among its nodes.

use std::fmt;
use std::num::NonZeroU32;
use std::str::FromStr;

use super::values::{ValueError, not};

/// The most holdings that a scenario can list.
const HOLDINGS_MAX: usize = 8;

/// How the stake is shared among the nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Stake {
    /// All have the same.
    #[default]
    Equal,
    /// The nth richest has 1 / n to this power.
    Zipf(f64),
    /// Some nodes have the listed holdings, and the others share the rest equally.
    Shares([Option<Holding>; HOLDINGS_MAX]),
}

/// A share of the stake that some nodes have in equal parts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Holding {
    /// What they have together.
    pub share: f64,
    /// How many they are.
    pub nodes: NonZeroU32,
}

impl Stake {
    /// How many nodes the listed holdings have.
    pub fn listed_nodes(&self) -> usize {
        let Self::Shares(holdings) = self else { return 0 };
        holdings.iter().flatten().map(|holding| holding.nodes.get() as usize).sum()
    }

    fn parse_shares(list: &str) -> Option<Self> {
        let (mut holdings, mut sum) = ([None; HOLDINGS_MAX], 0.0);
        for (place, text) in list.split(',').enumerate() {
            let (share, nodes) = text.split_once('/').unwrap_or((text, "1"));
            let share = share.trim().parse::<f64>().ok().filter(|&share| share > 0.0)?;
            *holdings.get_mut(place)? = Some(Holding { share, nodes: nodes.trim().parse().ok()? });
            sum += share;
        }
        (sum < 1.0).then_some(Self::Shares(holdings))
    }
}

impl FromStr for Stake {
    type Err = ValueError;

    fn from_str(text: &str) -> Result<Self, ValueError> {
        let stake = match text.split_once(':') {
            Some(("zipf", power)) => {
                power.parse().ok().filter(|power| (0.0..=10.0).contains(power)).map(Self::Zipf)
            }
            Some(("shares", list)) => Self::parse_shares(list),
            _ => (text == "equal").then_some(Self::Equal),
        };
        let wanted = "a stake (equal, zipf:S with S from 0 to 10, or shares:SHARE/NODES,... \
                      with up to 8 shares that add up to less than 1)";
        stake.ok_or_else(|| not(text, wanted))
    }
}

impl fmt::Display for Stake {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Equal => f.write_str("equal"),
            Self::Zipf(exponent) => write!(f, "zipf:{exponent}"),
            Self::Shares(holdings) => {
                let text = |Holding { share, nodes }: &Holding| format!("{share}/{nodes}");
                let list: Vec<_> = holdings.iter().flatten().map(text).collect();
                write!(f, "shares:{}", list.join(","))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn listed_shares_round_trip() {
        let stake: Stake = "shares:0.41, 0.19/300".parse().unwrap();
        assert_eq!(stake.listed_nodes(), 301);
        assert_eq!(stake.to_string().parse::<Stake>().unwrap(), stake);
    }

    #[test]
    fn impossible_shares_are_refused() {
        for list in ["", "0", "-0.1", "NaN", "1", "0.5,0.5", "0.1/0", &["0.1"; 9].join(",")] {
            assert!(format!("shares:{list}").parse::<Stake>().is_err(), "{list}");
        }
    }
}
