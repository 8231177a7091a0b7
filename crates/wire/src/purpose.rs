//! What a datagram is for, as records and metrics count it.

use strum::{EnumCount, VariantArray};

/// What a datagram is for.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    strum::EnumCount,
    strum::IntoStaticStr,
    strum::VariantArray,
)]
#[strum(serialize_all = "snake_case")]
pub enum Purpose {
    /// The proof of an address. A driver sends these from a port that no peer ever sends to, so
    /// that a NAT which lets only replies in does not let them in either.
    Hello,
    /// Greetings and "done" notices.
    Greeting,
    /// Pages of the manifest.
    Manifest,
    /// Strands, from the builder.
    Seed,
    /// Pieces, from a distributor to a relay.
    Distribute,
    /// Pieces, from a relay to its mates.
    Relay,
    /// Pieces that a mate asked for, and the asking.
    Repair,
    /// Samples, and the asking.
    Sample,
    /// Polls and yeses. A node still takes these for a while
    /// after their slot has ended.
    RollCall,
    /// Lines fetched by other validators, and the asking.
    Custody,
    /// Lines fetched by readers, and the asking.
    Read,
    /// Pieces that committee members stream, and the asking.
    Stream,
}

impl Purpose {
    /// Every purpose.
    pub const ALL: [Self; Self::COUNT] = *Self::VARIANTS.first_chunk().unwrap();

    /// Its name in records and metrics.
    pub fn name(self) -> &'static str {
        self.into()
    }
}
