//! The ground that follows from all that a node has found out about one header, and when it may say "yes".
//!
//! Invariants:
//! - There is no ground while a sample is missing, or once the header has been refuted.
//! - A member vouches to other nodes only on its count, which assumes nothing about its link or its life.

use crate::ground::Ground;

/// All that a node has found out about the header that it stays with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Findings {
    /// Whether every one of its samples has arrived and verified.
    pub has_samples: bool,
    /// Whether it has proof against the builder: a second header, or a column that fails its check.
    pub is_refuted: bool,
    /// Whether it has the whole blob, checked, on its disk.
    pub holds_blob: bool,
    /// Whether its [count](crate::Counter) has passed.
    pub has_counted: bool,
}

impl Findings {
    /// The ground on which the node may say "available", if there is any.
    pub fn ground(self) -> Option<Ground> {
        let counted = self.has_counted.then_some(Ground::Counted);
        let best = if self.holds_blob { Some(Ground::Held) } else { counted };
        best.filter(|_| self.has_samples && !self.is_refuted)
    }

    /// Whether a member may say "yes" to other nodes, which takes its count. The blob will not do, because a
    /// builder can give that to the members alone, who are few enough to crash. Its own samples are
    /// nothing to the others.
    pub fn vouches(self) -> bool {
        self.has_counted && !self.is_refuted
    }
}

/// What a node has that it could vouch for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing<Header> {
    /// Nothing so far. That includes columns that failed their check.
    Lacks,
    /// What is asked about, under this header.
    Holds(Header),
    /// Nothing in this slot: its disk has refused its columns, or it is asked as a member and is none.
    Down,
}

impl<Header: PartialEq> Standing<Header> {
    /// Whether a node may say "yes" to a poll about `header`.
    pub fn vouches_for(&self, header: Header) -> bool {
        *self == Self::Holds(header)
    }
}
