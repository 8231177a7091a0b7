//! How many custodians owe an asker anything, and for how long.
//!
//! Colluders claim all that they are owed, so each custodian that owes more than an honest asker needs costs
//! thousands of datagrams. How many an honest asker needs follows from the share that is honest and up.
//!
//! Invariant: all of this depends only on the set and on the network's parameters.

use crate::assignment::column_bands;
use crate::chain::slot::Network;
use crate::chain::validators::ValidatorSet;
use crate::limits::{ASSIGNED_SERVERS, DOWN_THOUSANDTHS, FIRST_VERSION, SAMPLE_SERVERS};

/// The least and the most thousandths of the validators that quotas take to be honest and up. A chain that fears
/// fewer colluders than a third still has outages.
const HONEST_THOUSANDTHS: [u64; 2] = [350, 610];

/// What the custodians of one set owe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quotas {
    /// The custodians of each band that owe a node outside the committee its samples. If a third collude,
    /// fewer than one slot a day has so many in a row that do not work.
    pub sample_servers: u64,
    /// Those that owe a member its samples.
    pub member_sample_servers: u64,
    /// Those that are assigned to serve one asker its rows, or its blob, on average. Two of them work.
    pub assigned_servers: u64,
    /// The thousandths of the validators that these numbers take to be honest and up.
    honest_thousandths: u64,
    /// Whether a custodian whose own count has passed owes no streams, where the honest make a count by themselves.
    pub streams_end_with_count: bool,
}

impl Quotas {
    /// The quotas of these `validators`. They follow `colluders_max` in version 2, where equals keep one lane each.
    /// Any other set has so few custodians in a band, or such uneven ones, that an asker may need them all.
    pub fn of(network: &Network, validators: &ValidatorSet) -> Self {
        let is_first_version = validators.version() == FIRST_VERSION;
        let keeps_one_lane = !validators.has_duties(network)
            && validators.bands_on(network) == column_bands(network.side, u32::MAX, 1);
        let [least, most] = HONEST_THOUSANDTHS;
        let lost = u64::from(network.colluders_max.thousandths() + DOWN_THOUSANDTHS);
        let honest = match keeps_one_lane && !is_first_version {
            true => 1000_u64.saturating_sub(lost).clamp(least, most),
            false => least,
        };
        let sample_servers = scale(SAMPLE_SERVERS, honest);
        Self {
            sample_servers,
            member_sample_servers: if honest == least { u64::MAX } else { 2 * sample_servers },
            assigned_servers: scale(ASSIGNED_SERVERS, honest),
            honest_thousandths: honest,
            streams_end_with_count: !is_first_version,
        }
    }

    /// `most`, which suffices where the fewest are honest, cut down in proportion to those that are here.
    pub fn scale(&self, most: usize) -> usize {
        scale(most as u64, self.honest_thousandths) as usize
    }
}

fn scale(most: u64, honest_thousandths: u64) -> u64 {
    (most * HONEST_THOUSANDTHS[0]).div_ceil(honest_thousandths)
}
