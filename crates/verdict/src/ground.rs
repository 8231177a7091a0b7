//! What an "available" rests on.

use std::fmt;

/// What an "available" rests on, besides the node's own samples. Earlier grounds assume less.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Ground {
    /// The node has the whole blob on its disk. It takes nobody's word.
    Held,
    /// More peers have said "yes" than could if the blob were withheld. This assumes a bound on
    /// the colluders, and nothing about time or the node's link.
    Counted,
    /// What versions with `silence = "trust"` recorded if few peers had denied the blob. That assumed
    /// that the node's link and clock worked. It is only read.
    Silence,
}

impl Ground {
    /// The grounds on which a node passes a slot, the strongest first.
    pub const ALL: [Ground; 2] = [Self::Held, Self::Counted];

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
