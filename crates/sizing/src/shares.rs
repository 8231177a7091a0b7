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

/// The most lanes that a cap may leave without an honest custodian.
const DEAD_SHARE_MAX: f64 = 0.1;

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
    // Under attack these are repeated for as long as the slot is open, so a late deadline is no help.
    (samples + manifest + polls) / window_s(network, TALK_S).min(TALK_S)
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
        // Where everybody keeps the whole blob, the rates for relaying are asked, which are enough either way.
        let duties = set.duties(network).filter(|duties| duties.bands() > 1)?;
        let route = Route::of(network, set)?;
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

/// Whether the cap that `set` names lets the honest pass a count, and serve enough of the lanes for samples.
pub(crate) fn bears_cap(network: &Network, set: &ValidatorSet) -> bool {
    let bears = |duties: Arc<Duties>| {
        !duties.is_cap_too_low() && dead_share(network, set, &duties) <= DEAD_SHARE_MAX
    };
    set.count_limits(network).and(set.duties(network)).is_none_or(bears)
}

/// About how many samples a node rebuilds from their rows. An unlucky slot has two deviations more than the mean.
fn rows_rebuilt(network: &Network, set: &ValidatorSet, duties: &Duties) -> f64 {
    let dead = dead_share(network, set, duties);
    let unlucky = dead + 2.0 * (dead / f64::from(duties.bands())).sqrt();
    (f64::from(network.samples) * unlucky).min(ROWS_MAX_STRAIGHT as f64)
}

/// The share of the lanes that nobody serves, if those who are out have the most lanes for their stake.
fn dead_share(network: &Network, set: &ValidatorSet, duties: &Duties) -> f64 {
    let lanes = f64::from(duties.bands());
    let mut holders = Vec::from_iter(set.stakes().enumerate());
    holders.sort_by_key(|&(index, _)| std::cmp::Reverse(duties.weight_at(index)));
    let (mut left, mut dead) = (honest_share(network) * set.total_stake() as f64, 1.0);
    for (index, stake) in holders {
        dead *= if left > 0.0 { 1.0 - f64::from(duties.bands_at(index)) / lanes } else { 1.0 };
        left -= stake as f64;
    }
    dead
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU8;

    use larkspur_grid::Side;
    use larkspur_wire::{Identity, PublicKey, Share, Timing, Validator};

    use super::*;
    use crate::capacity::{advised_lanes_max, check_cap, check_in_set, check_uplinks, link_in_set};

    /// Blobs of 128 MiB, against a third.
    fn network() -> Network {
        let (side, colluders_max) = (Side::new(1024).unwrap(), Share::at_least(0.334).unwrap());
        Network { side, colluders_max, member_down_mbit: 500, ..Network::full_size([0; 32]) }
    }

    fn set(stakes: impl IntoIterator<Item = u64>) -> ValidatorSet {
        let member = |number: u32| {
            let key = PublicKey(std::array::from_fn(|at| number.to_le_bytes()[at % 4]));
            Identity { validator: Validator(number), key }
        };
        ValidatorSet::staked(0, (0..).map(member).zip(stakes)).unwrap().with_version(2)
    }

    fn uneven() -> ValidatorSet {
        set((1..=500).map(|rank| 1_000_000_000 / rank))
    }

    fn mbit(up: u64, down: u64) -> LinkRates {
        LinkRates::new(up * 1_000_000, down * 1_000_000)
    }

    #[test]
    fn a_hundred_need_a_fraction_of_the_links_of_version_1() {
        let needs = |set| link_in_set(&network(), &set, Validator(0));
        let [new, old] = [set([1; 100]), set([1; 100]).with_version(1)].map(needs);
        assert!(5 * new.up_bits_per_s < old.up_bits_per_s, "{new:?} against {old:?}");
        assert!(9 * new.down_bits_per_s < old.down_bits_per_s, "{new:?} against {old:?}");
    }

    #[test]
    fn a_rich_validator_on_a_slow_link_is_told_which_cap_to_ask_for() {
        let (network, link) = (network(), mbit(25, 500));
        let cap = advised_lanes_max(&network, &uneven(), |_| link).unwrap();
        let advice = check_in_set(&network, &uneven(), Validator(0), link).unwrap_err().advice;
        assert!(advice.ends_with(&format!("a `lanes_max` of {cap}")), "{advice}");
        let capped = uneven().with_lanes_max(Some(cap));
        assert_eq!(check_in_set(&network, &capped, Validator(0), link), Ok(()));
        assert_eq!(check_cap(&network, &capped), Ok(()));
        assert!(link_in_set(&network, &capped, Validator(0)).up_bits_per_s > link.up_bits_per_s);
    }

    #[test]
    fn no_cap_is_advised_where_it_is_needless_or_lets_no_count_pass() {
        for down in [1000, 250] {
            assert_eq!(advised_lanes_max(&network(), &uneven(), |_| mbit(100, down)), None);
        }
        let too_low = uneven().with_lanes_max(NonZeroU8::new(20));
        let advice = check_cap(&network(), &too_low).unwrap_err().advice;
        let enough: u8 = advice.rsplit(' ').next().unwrap().parse().unwrap();
        let is_borne =
            |cap| check_cap(&network(), &uneven().with_lanes_max(NonZeroU8::new(cap))).is_ok();
        assert_eq!([36, enough - 1, enough, 44].map(is_borne), [false, false, true, true]);
        assert_eq!(check_cap(&network(), &too_low.with_version(1)), Ok(()));
    }

    #[test]
    fn a_cap_must_leave_custodians_for_most_lanes() {
        let whale = set([700].into_iter().chain([3; 100])).with_lanes_max(NonZeroU8::new(64));
        assert!(check_cap(&network(), &whale).unwrap_err().advice.ends_with("`lanes_max` to 116"));
    }

    #[test]
    fn the_uplinks_must_be_enough_together() {
        let is_enough =
            |each: u64| check_uplinks(&network(), &set([1; 100]), 61 * each * 1_000_000).is_ok();
        assert_eq!([100, 250].map(is_enough), [false, true]);
    }

    #[test]
    fn taller_blobs_and_shorter_slots_need_wider_links() {
        let down =
            |network| link_in_set(&network, &set([1; 100]), Validator(0)).down_bits_per_s as f64;
        let tall = Network { blob_bytes: Some(512 << 20), ..network() };
        assert!((3.5..4.0).contains(&(down(tall) / down(network()))));
        let overlapping =
            Network { timing: Timing::new(2000, 4000, Some(1000), 3600).unwrap(), ..network() };
        assert!((1.4..1.5).contains(&(down(overlapping) / down(network()))));
    }
}
