//! Whether a blob's pieces go from their distributors straight to the custodians, or through relays.
//!
//! Either way each custodian must receive each of its pieces once. Straight, it gets none twice, and
//! no colluding relay can lose one. But a distributor then sends one strand to the whole network by
//! itself. That is no loss while each distributor has several strands to send, or while one strand is quickly
//! sent. Otherwise relays are quicker, since they bring every uplink to bear.
//!
//! A chain that allows for more than about a third to collude keeps the relays, whose credit protects its members' streams.
//!
//! Invariant: the choice follows from the chain and the blob's length alone, so all parties agree on it.

use larkspur_wire::{
    FIRST_VERSION, Network, SHARING_COLLUDERS_MAX, ValidatorSet, column_bands, seeding,
    strands_per_row,
};

use crate::tuning::straight::{
    HOME_UP_BITS_PER_S, LONE_STRAND_SHARE, PIECE_LINK_BITS, STRANDS_EACH_MIN, VALIDATORS_MAX,
};

/// What a validator set does with its blobs, if it sends any of them straight.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    /// The pieces of one strand for all custodians together.
    pub strand_pieces: usize,
    /// The fewest used rows of a blob that goes straight.
    rows_min: usize,
}

impl Route {
    /// The route of these `validators`. There is none if all their blobs go through relays.
    pub fn of(network: &Network, validators: &ValidatorSet) -> Option<Self> {
        let may_apply = validators.version() > FIRST_VERSION
            && validators.len() <= VALIDATORS_MAX
            && network.colluders_max <= SHARING_COLLUDERS_MAX;
        if !may_apply {
            return None;
        }
        let lanes = usize::from(column_bands(network.side, u32::MAX, 1));
        let band_lanes = lanes / usize::from(network.bands(validators)).max(2);
        let duties = validators.duties(network);
        // Equals who are enough to keep one lane each would each tell a thousand distributors what they need.
        if duties.is_none() && usize::from(network.bands(validators)) == lanes {
            return None;
        }
        let bands = |index| duties.as_ref().map_or(1, |duties| usize::from(duties.bands_at(index)));
        let strand_pieces = band_lanes * (0..validators.len()).map(bands).sum::<usize>();
        let honest = seeding::honest_share(network);
        let strand_s = (strand_pieces as u64 * PIECE_LINK_BITS) as f64 / HOME_UP_BITS_PER_S;
        let is_quick = strand_s <= LONE_STRAND_SHARE * network.timing.deadline().as_secs_f64();
        let strands_min = if is_quick {
            0
        } else {
            (STRANDS_EACH_MIN * honest * validators.len() as f64) as usize
        };
        let rows_min = strands_min / strands_per_row(network.side);
        (rows_min <= network.tallest().data_rows()).then_some(Self { strand_pieces, rows_min })
    }

    /// Whether a blob that uses so many rows goes straight.
    pub fn is_straight(self, used_rows: usize) -> bool {
        used_rows >= self.rows_min
    }
}
