//! What the links must carry where version 2 shares the blobs out.
//!
//! A validator's downlink must carry its own lanes, and nobody can do that for it. Where pieces go straight, the sending
//! goes to whoever has room, so it is the uplinks together that must be enough. The swarm checks these figures against
//! the simulator (`journal/shares.md`).

use std::sync::Arc;

use larkspur_grid::{CELL_BYTES, Manifest};
use larkspur_protocol::LinkRates;
use larkspur_protocol::route::Route;
use larkspur_protocol::tuning::sampling::ROWS_MAX_STRAIGHT;
use larkspur_protocol::tuning::straight::PIECE_LINK_BITS;
use larkspur_wire::{DATAGRAM_BYTES_MAX, Duties, Network, ValidatorSet, strands_per_row};

use crate::capacity::{SEEDING_TIME, STRAND_OVERHEAD, YES_BITS, honest_share, usable_s};

/// The seconds of a slot in which pieces can come straight, and those in which small messages must.
const PIECES_S: f64 = 2.1;
const TALK_S: f64 = 1.5;
/// The pieces that are sent for each one that is needed: some are lost, and some cross the word "enough".
const SURPLUS: f64 = 1.1;
/// The bits on the link for one cell with its proof and its request.
const CELL_BITS: f64 = 8.0 * (CELL_BYTES + 300) as f64;
/// How many answers a node gets for each sample, how many copies of the manifest, and how many polls from each peer.
const ANSWERS: f64 = 4.0;
const MANIFESTS: f64 = 6.0;
const POLLS: f64 = 3.0;

/// How many copies of the manifest a builder sends, and how many small messages it exchanges with each validator.
const BUILDERS_MANIFESTS: f64 = 16.0;
const BUILDERS_MESSAGES: f64 = 8.0;
/// The most validators whose small messages are reckoned with here. In larger sets `capacity` allows for them.
const TALKERS_MAX: usize = 2000;
/// The share of a slot's length for which a link may be full. Where slots overlap, a queue must have time to drain.
const BUSY_SHARE: f64 = 0.7;

/// The seconds that a step has, if it has `default_s` with the default timing.
fn window_s(network: &Network, default_s: f64) -> f64 {
    usable_s(network, default_s).min(BUSY_SHARE * network.timing.slot().as_secs_f64())
}

fn manifest_bits(network: &Network) -> f64 {
    8.0 * Manifest::byte_length(network.tallest()) as f64
}

fn strands_needed(network: &Network) -> f64 {
    (network.side.used_rows(network.capacity()) * strands_per_row(network.side)) as f64
}

/// The bits a second that the builder of `set` must send. Each strand has a spare seed, which matters on a small grid.
pub(crate) fn builder_rate(network: &Network, set: &ValidatorSet) -> f64 {
    let spare_seeds = strands_needed(network) * 2.0 * DATAGRAM_BYTES_MAX as f64;
    let strands = 8.0 * (network.capacity() as f64 * STRAND_OVERHEAD + spare_seeds);
    let talk = BUILDERS_MESSAGES * YES_BITS * set.len().min(TALKERS_MAX) as f64;
    let bits = strands / honest_share(network) + BUILDERS_MANIFESTS * manifest_bits(network) + talk;
    bits / window_s(network, SEEDING_TIME.as_secs_f64())
}

/// The bits a second, each way, of all that a validator exchanges in any slot of `set` besides pieces and rows.
pub(crate) fn talk_rate(network: &Network, set: &ValidatorSet) -> f64 {
    let samples = f64::from(network.samples) * ANSWERS * CELL_BITS;
    let manifest = MANIFESTS * manifest_bits(network);
    let polls = 2.0 * POLLS * YES_BITS * set.len().min(TALKERS_MAX) as f64;
    (samples + manifest + polls) / window_s(network, TALK_S)
}

/// The rates of a set whose longest blobs go straight to their custodians, in bits a second.
pub(crate) struct Straight {
    duties: Arc<Duties>,
    /// What one lane takes, and one strand for all custodians.
    lane: f64,
    strand: f64,
    /// What each validator takes besides, and the part of that which is rows for samples in lanes that nobody serves.
    talk: f64,
    rows: f64,
    /// The lanes of all validators together, and how many those are.
    places: f64,
    validators: f64,
}

impl Straight {
    pub fn of(network: &Network, set: &ValidatorSet) -> Option<Self> {
        let (route, duties) = (Route::of(network, set)?, set.duties(network)?);
        let piece = PIECE_LINK_BITS as f64 / window_s(network, PIECES_S);
        let row = network.side.half() as f64 * CELL_BITS / window_s(network, TALK_S);
        Some(Self {
            lane: strands_needed(network) * SURPLUS * piece,
            strand: route.strand_pieces as f64 * piece,
            talk: talk_rate(network, set),
            rows: row * rows_rebuilt(network, set, &duties),
            places: route.strand_pieces as f64,
            validators: set.len() as f64,
            duties,
        })
    }

    /// The least link of the validator at this `index`, if the others do most of the sending.
    pub fn least_link(&self, index: usize) -> LinkRates {
        let lanes = f64::from(self.duties.bands_at(index)) * self.lane;
        LinkRates::new((self.talk + self.strand) as u64, (self.talk + self.rows + lanes) as u64)
    }

    /// How many lanes a `link` carries.
    pub fn lanes_carried(&self, link: LinkRates) -> u64 {
        ((link.down_bits_per_s as f64 - self.talk - self.rows) / self.lane) as u64
    }

    /// What the uplinks of those who are honest and up must come to, if everybody asks for all its lanes.
    pub fn uplinks(&self) -> f64 {
        self.places * self.lane + self.validators * (self.talk + self.rows)
    }
}

/// About how many samples a node rebuilds from their rows, if those who are out have the most lanes for their stake.
fn rows_rebuilt(network: &Network, set: &ValidatorSet, duties: &Duties) -> f64 {
    let lanes = f64::from(duties.bands());
    let mut holders = Vec::from_iter(set.stakes().enumerate());
    holders.sort_by_key(|&(index, _)| std::cmp::Reverse(duties.weight_at(index)));
    let (mut left, mut dead) = (honest_share(network) * set.total_stake() as f64, 1.0);
    for (index, stake) in holders {
        dead *= if left > 0.0 { 1.0 - f64::from(duties.bands_at(index)) / lanes } else { 1.0 };
        left -= stake as f64;
    }
    // An unlucky slot has two deviations more.
    let unlucky = dead + 2.0 * (dead / lanes).sqrt();
    (f64::from(network.samples) * unlucky).min(ROWS_MAX_STRAIGHT as f64)
}
