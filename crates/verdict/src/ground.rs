//! What an "available" rests on, and which grounds a node accepts.

use std::fmt;
use std::str::FromStr;

/// What an "available" rests on, besides the node's own samples. Earlier grounds assume less.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Ground {
    /// The node has the whole blob on its disk. It takes nobody's word.
    Held,
    /// More peers have said "yes" than could if the blob were withheld. This assumes a bound on
    /// the colluders, and nothing about time or the node's link.
    Counted,
    /// The node listened for a whole window, and few peers said "not yet". This also assumes that
    /// its link and its clock work.
    Silence,
}

impl Ground {
    /// Every ground, from the strongest to the weakest.
    pub const ALL: [Ground; 3] = [Self::Held, Self::Counted, Self::Silence];

    /// Its name in interfaces, metrics and records.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Held => "held",
            Self::Counted => "counted",
            Self::Silence => "silence",
        }
    }
}

impl fmt::Display for Ground {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

/// Whether the nodes of a network may say "available" on the ground of [`Ground::Silence`]. It is a
/// setting of the whole network, because one node's silence needs the others to be its witnesses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Silence {
    /// They may, and each is a witness for the others.
    ///
    /// It gains a ground for a full blob while most validators keep quiet, on links that are too
    /// narrow to hold one and outside the committee too. It is off because whoever can filter a
    /// node's link unseen can then fool that node. Turn it on only for a chain whose links are narrow
    /// and that accepts that assumption. See `journal/silence-off.md`.
    Trust,
    /// They may not, and no witness speaks. A node's link can then delay it, but not fool it.
    #[default]
    Ignore,
}

impl fmt::Display for Silence {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if *self == Self::Trust { "trust" } else { "ignore" })
    }
}

impl FromStr for Silence {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "trust" => Ok(Self::Trust),
            "ignore" => Ok(Self::Ignore),
            _ => Err("it must be \"trust\" or \"ignore\""),
        }
    }
}
