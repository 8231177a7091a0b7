//! The choice between seeding through distributors and seeding directly.
//!
//! Invariant: no peer can change the choice, which rests on the blob's size and the builder's link.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use larkspur_grid::{Context, StrandLayout, pages_needed};
use larkspur_wire::{DATAGRAM_BYTES_MAX, HEADERS_BYTES, lanes_sent};

use crate::endpoint::LinkRates;
use crate::tuning::{BUILDER_PACKETS_PER_S, DIRECT_SURPLUS, DIRECT_TIME_MAX};

/// How a builder gets pieces and pages to their custodians.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Seeding {
    /// Directly where the builder's link has room for that, and otherwise through distributors.
    #[default]
    Auto,
    /// Through distributors, who extend each strand. This takes the least of the builder's link.
    Strands,
    /// Straight to one custodian of each band, who relays it. This saves a hop and the rounds.
    Direct,
}

impl fmt::Display for Seeding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Auto => "auto",
            Self::Strands => "strands",
            Self::Direct => "direct",
        })
    }
}

impl FromStr for Seeding {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let mut all = [Self::Auto, Self::Strands, Self::Direct].into_iter();
        all.find(|it| it.to_string() == name).ok_or("seeding is auto, strands or direct")
    }
}

/// Which parts of one blob go straight to the relays.
#[derive(Clone, Copy)]
pub(super) struct Route {
    pub direct_pieces: bool,
    pub direct_pages: bool,
}

impl Route {
    /// The route of a blob of `layout`. It depends only on the blob's size and the builder's own
    /// link, which no peer can change.
    ///
    /// A node needs both its pieces and the manifest, so sending only one of them directly gains
    /// nothing. A builder that is told to seed directly still sends its pages the usual way if its
    /// link has no room for them.
    pub fn choose(
        seeding: Seeding,
        link: &LinkRates,
        context: &Context,
        layout: &StrandLayout,
    ) -> Self {
        let pieces = layout.needed() * lanes_sent(context);
        let pages = pages_needed(context.side) * usize::from(context.bands);
        let has_room = time_to_send(link, DIRECT_SURPLUS * (pieces + pages)) <= DIRECT_TIME_MAX;
        let direct_pages = has_room && seeding != Seeding::Strands;
        Self { direct_pieces: direct_pages || seeding == Seeding::Direct, direct_pages }
    }
}

/// How long a builder on `link` takes to send so many full datagrams.
pub(super) fn time_to_send(link: &LinkRates, datagrams: usize) -> Duration {
    let link_carries = link.up_bits_per_s / (8 * (DATAGRAM_BYTES_MAX + HEADERS_BYTES)) as u64;
    Duration::from_secs(datagrams as u64) / link_carries.clamp(1, BUILDER_PACKETS_PER_S) as u32
}
