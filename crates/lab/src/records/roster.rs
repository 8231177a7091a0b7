//! Every node's role and steadiness in one slot, as the scenario decides them.

use serde::{Deserialize, Serialize};

/// What the scenario says about one node in one slot. The outcome never changes it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NodeStatus {
    /// It belongs to no malicious group.
    pub honest: bool,
    /// It votes in this slot.
    pub committee: bool,
    /// No fault touches it from 12 s before the start to 4 s after, and it is not drowned.
    pub steady: bool,
    /// The builder has singled it out.
    pub victim: bool,
    /// It is steady, but its clock is slow, and a fault stops it or its disk before that shows 4 s.
    pub cut_short: bool,
    /// A fault of its link touches it from 12 s before the start to 4 s after.
    pub link_struck: bool,
}

const DIGITS: &[u8; 64] = b"0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ+/";

impl NodeStatus {
    fn to_digit(self) -> char {
        let flags = [
            self.link_struck,
            self.cut_short,
            self.victim,
            self.steady,
            self.committee,
            self.honest,
        ];
        let bits = flags.into_iter().fold(0, |bits, flag| bits << 1 | usize::from(flag));
        char::from(DIGITS[bits])
    }

    fn from_digit(digit: u8) -> Option<Self> {
        let bits = DIGITS.iter().position(|&it| it == digit)?;
        let [honest, committee, steady, victim, cut_short, link_struck] =
            [1, 2, 4, 8, 16, 32].map(|bit| bits & bit != 0);
        Some(Self { honest, committee, steady, victim, cut_short, link_struck })
    }
}

/// Every node's [`NodeStatus`], by number. It is written as one digit in base 64 for each node: 1 for
/// honest, plus 2 for committee, 4 for steady, 8 for victim, 16 for cut short and 32 for a struck link.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster(String);

impl Roster {
    /// The status of each node in turn, or `None` if the roster is damaged.
    pub fn statuses(&self) -> Option<Vec<NodeStatus>> {
        self.0.bytes().map(NodeStatus::from_digit).collect()
    }
}

impl FromIterator<NodeStatus> for Roster {
    fn from_iter<I: IntoIterator<Item = NodeStatus>>(statuses: I) -> Self {
        Self(statuses.into_iter().map(NodeStatus::to_digit).collect())
    }
}
