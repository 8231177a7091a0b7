//! How long a blob the committee can hold by the deadline, whatever colluders do.
//!
//! Where no count passes, a member must have the whole blob. Its own downlink limits that, and so do
//! the honest uplinks, which carry a copy to every member. A builder falls back to this size after a
//! slot without a blob. The runs behind the numbers are in `journal/silence-off.md`.

use std::fmt;

use larkspur_protocol::LinkRates;
use larkspur_verdict::Premises;
use larkspur_wire::{Duties, Network, ValidatorSet, column_bands};

use crate::capacity::{Needs, custodian_link, honest_share, usable_s};

const MIB: f64 = (1 << 20) as f64;
/// What a downlink of so many Mbit/s streams by the deadline, in bytes. Under attack a member's own
/// columns, polls and pieces that come twice take half of the narrow one (`journal/streaming.md`).
const NARROW: (f64, f64) = (50.0, 7.0 * MIB);
const WIDE: (f64, f64) = (250.0, 32.0 * MIB);
/// The seconds of a slot in which a custodian's uplink can serve the committee.
const SENDING_S: f64 = 2.6;
/// The bytes on the honest uplinks for each byte that a member holds, with what comes late or twice.
const STREAM_OVERHEAD: f64 = 1.6;
/// The same for each byte of a band's share of the blob that is relayed to one of its custodians.
const RELAY_OVERHEAD: f64 = 2.6;
/// The number of validators among whom those overheads were measured, with a full blob.
const MEASURED_AMONG: f64 = 10_000.0;
/// The share of the uplinks' limit that is counted on with half of those validators, or half of that blob. Distributing
/// and colluders' samples then take more of each uplink, and members missed a blob of the whole limit among 4,000
/// (`journal/chains-at-full-scale.md`).
const COUNTED_SHARE_MIN: f64 = 0.7;
/// The uplink that a builder takes validators to have, unless their number demands more.
const MODEST_UP_BITS_PER_S: u64 = 25_000_000;

/// The longest blob that a committee holds by the deadline, and what keeps it from a longer one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Holdable {
    /// Its length.
    pub bytes: usize,
    limit: Limit,
    full_bytes: usize,
    validators: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Limit {
    Grid,
    Downlink,
    Uplinks,
}

/// What the streams and the relaying of one slot ask of a validator set, and what it has for them.
struct Load {
    validators: u32,
    bands: u16,
    /// The column bands that all validators keep, added up.
    places: f64,
    /// How many different validators have a seat, on average.
    members: f64,
    /// The uplinks of those that are honest and up, added up, in bits a second.
    honest_up: f64,
    /// How many those are.
    honest: f64,
}

impl Load {
    fn of_equals(network: &Network, validators: u32, link: LinkRates) -> Self {
        Self {
            validators,
            bands: column_bands(network.side, validators, network.band_custodians),
            places: validators.into(),
            members: network.committee.min(validators).into(),
            honest_up: f64::from(validators) * honest_share(network) * link.up_bits_per_s as f64,
            honest: f64::from(validators) * honest_share(network),
        }
    }

    /// The load of a `set` with stakes, in which each has `link`, or what its stake needs if that is more.
    fn of_stakes(network: &Network, set: &ValidatorSet, duties: &Duties, link: LinkRates) -> Self {
        let needs = Needs::of(network, set);
        let mut holders = Vec::from_iter(set.numbers().iter().map(|&validator| {
            let up = needs.with_part(validator).up_bits_per_s.max(link.up_bits_per_s);
            (set.stake(validator) as f64 / set.total_stake() as f64, up as f64)
        }));
        // Colluders and crashes take those who have the most uplink for their stake.
        holders
            .sort_by(|(share, up), (other, other_up)| (up / share).total_cmp(&(other_up / other)));
        let (mut left, mut honest, mut honest_up) = (honest_share(network).max(0.0), 0.0, 0.0);
        for &(share, up) in &holders {
            honest += share.min(left) / share;
            honest_up += up * share.min(left) / share;
            left -= share.min(left);
        }
        let has_seat =
            |&(share, _): &(f64, f64)| 1.0 - (1.0 - share).powf(network.committee.into());
        Self {
            validators: set.len() as u32,
            bands: network.bands(set),
            places: (0..set.len()).map(|index| f64::from(duties.bands_at(index))).sum(),
            members: holders.iter().map(has_seat).sum(),
            honest_up,
            honest,
        }
    }
}

impl Holdable {
    /// What the committee holds among so many `validators` without stakes, if each has this `link`.
    pub fn new(network: &Network, validators: u32, link: LinkRates) -> Self {
        Self::under(network, Load::of_equals(network, validators, link), link)
    }

    /// The same in `set`, whether or not that has stakes.
    pub fn in_set(network: &Network, set: &ValidatorSet, link: LinkRates) -> Self {
        let Some(duties) = set.duties(network) else {
            return Self::new(network, set.len() as u32, link);
        };
        Self::under(network, Load::of_stakes(network, set, &duties, link), link)
    }

    fn under(network: &Network, load: Load, link: LinkRates) -> Self {
        let Load { validators, bands, places, members, honest_up, honest } = load;
        let full_bytes = network.capacity();
        // The downlink's limit was measured with the default deadline.
        let scale = usable_s(network, SENDING_S) / SENDING_S;
        let (by_downlink, by_uplinks) = if Premises::has_roll_call(bands) {
            let copies = RELAY_OVERHEAD * places / f64::from(bands) + STREAM_OVERHEAD * members;
            let limit = honest_up / 8.0 * usable_s(network, SENDING_S) / copies;
            let of_measured = honest / honest_share(network) / MEASURED_AMONG;
            let share = counted_share(of_measured.min(limit / full_bytes as f64));
            (streamed_bytes(link.down_bits_per_s as f64 / 1e6) as f64 * scale, share * limit)
        } else {
            // A node's own columns are the blob, and `check_custodian` sees that they come in time.
            (f64::INFINITY, f64::INFINITY)
        };
        let limits = [
            (full_bytes, Limit::Grid),
            (by_downlink as usize, Limit::Downlink),
            (by_uplinks as usize, Limit::Uplinks),
        ];
        let least = limits.into_iter().min_by_key(|&(bytes, _)| bytes);
        let (bytes, limit) = least.expect("there are three limits");
        Self { bytes, limit, full_bytes, validators }
    }

    /// The same for the links that the chain asks of so many `validators` without stakes.
    pub fn as_published(network: &Network, validators: u32) -> Self {
        let up = custodian_link(network, validators).up_bits_per_s.max(MODEST_UP_BITS_PER_S);
        Self::new(network, validators, published_link(network, up))
    }

    /// The same for the links that the chain asks of `set`. A builder goes by this.
    pub fn as_published_in(network: &Network, set: &ValidatorSet) -> Self {
        match set.duties(network).is_some() {
            true => Self::in_set(network, set, published_link(network, MODEST_UP_BITS_PER_S)),
            false => Self::as_published(network, set.len() as u32),
        }
    }

    /// Whether that is a full blob.
    pub fn is_full(&self) -> bool {
        self.limit == Limit::Grid
    }
}

impl fmt::Display for Holdable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let cause = match self.limit {
            Limit::Grid => return write!(f, "a full blob among {} validators", self.validators),
            Limit::Downlink => "the downlink",
            Limit::Uplinks => "the uplinks",
        };
        let [held, full] = [self.bytes, self.full_bytes].map(|bytes| bytes as f64 / MIB);
        write!(
            f,
            "{held:.1} of {full} MiB among {} validators (limited by {cause})",
            self.validators
        )
    }
}

/// The share of the uplinks' limit that is counted on, in a network that has this part `of_measured` validators and
/// of a full blob. It has no step, so that one more validator never takes the margin away.
fn counted_share(of_measured: f64) -> f64 {
    COUNTED_SHARE_MIN + (1.0 - COUNTED_SHARE_MIN) * (2.0 * of_measured - 1.0).clamp(0.0, 1.0)
}

fn published_link(network: &Network, up_bits_per_s: u64) -> LinkRates {
    LinkRates::new(up_bits_per_s, u64::from(network.member_down_mbit) * 1_000_000)
}

fn streamed_bytes(down_mbit: f64) -> usize {
    let in_proportion = NARROW.1 * down_mbit / NARROW.0;
    let on_the_line = NARROW.1 + (WIDE.1 - NARROW.1) * (down_mbit - NARROW.0) / (WIDE.0 - NARROW.0);
    in_proportion.min(on_the_line) as usize
}

#[cfg(test)]
mod tests {
    use larkspur_wire::{Identity, PublicKey, Validator};

    use super::*;
    use crate::capacity::{has_time_to_poll, link_in_set};

    const NETWORK: Network = Network::full_size([0; 32]);

    fn fallback_mib(network: Network, member_down_mbit: u32, validators: u32) -> usize {
        Holdable::as_published(&Network { member_down_mbit, ..network }, validators).bytes >> 20
    }

    #[test]
    fn the_fallback_follows_the_published_downlink() {
        let sizes = [25, 50, 150, 250, 1000].map(|down| fallback_mib(NETWORK, down, 20_000));
        assert_eq!(sizes, [3, 7, 19, 32, 32]);
    }

    #[test]
    fn the_fallback_is_smaller_where_few_uplinks_must_serve_the_committee() {
        let sizes = [1024, 5000, 10_000].map(|validators| fallback_mib(NETWORK, 250, validators));
        assert_eq!(sizes, [6, 11, 32]);
        assert_eq!(fallback_mib(Network { committee: 100, ..NETWORK }, 250, 5000), 26);
        assert_eq!(fallback_mib(Network { committee: 50, ..NETWORK }, 250, 5000), 32);
    }

    #[test]
    fn the_margin_has_no_step() {
        let network = Network { member_down_mbit: 250, ..NETWORK };
        let bytes = |validators| Holdable::as_published(&network, validators).bytes;
        for validators in 8192..10_100 {
            let step = bytes(validators + 1).checked_sub(bytes(validators));
            assert!(step.is_some_and(|step| step < 8192), "{step:?} after {validators}");
        }
    }

    #[test]
    fn few_validators_keep_the_margin_on_wide_uplinks() {
        let held = |up| Holdable::new(&NETWORK, 5000, LinkRates::new(up, 250_000_000));
        assert_eq!(held(50_000_000).bytes >> 20, 22);
        assert!(held(75_000_000).is_full());
    }

    fn staked(stakes: impl IntoIterator<Item = u64>) -> ValidatorSet {
        let member = |number: u32| {
            let key = PublicKey(std::array::from_fn(|at| number.to_le_bytes()[at % 4]));
            Identity { validator: Validator(number), key }
        };
        ValidatorSet::staked(0, (0..).map(member).zip(stakes)).unwrap()
    }

    /// `scenarios/sizes/mid-4000-fallback.toml` plays this length against `ruthless`.
    #[test]
    fn four_thousand_at_home_fall_back_to_the_length_of_their_scenario() {
        let network = Network { member_down_mbit: 250, ..NETWORK };
        let held = Holdable::as_published_in(&network, &staked([1; 4000]));
        let fill = format!("fill = [{:.2}]", held.bytes as f64 / held.full_bytes as f64);
        let scenario = include_str!("../../../scenarios/sizes/mid-4000-fallback.toml");
        assert!(scenario.contains(&fill), "{fill}");
    }

    #[test]
    fn cheap_keys_do_not_lengthen_the_fallback() {
        let network = Network { member_down_mbit: 250, ..NETWORK };
        let with_keys = |count| {
            let set = staked([1_000_000; 4000].into_iter().chain(vec![1; count]));
            Holdable::as_published_in(&network, &set).bytes
        };
        assert!(with_keys(6000) <= with_keys(0));
    }

    #[test]
    fn only_keys_with_stake_make_a_set_large() {
        let cheap = staked([1_000_000; 10_000].into_iter().chain(vec![1; 90_000]));
        let sets = [staked([1; 10_000]), cheap, staked(vec![1; 100_000])];
        let down = |set| link_in_set(&NETWORK, set, Validator(0)).down_bits_per_s / 1_000_000;
        assert_eq!(sets.each_ref().map(down), [5, 5, 51]);
        assert_eq!(sets.each_ref().map(|set| has_time_to_poll(&NETWORK, set)), [true, true, false]);
    }

    #[test]
    fn an_operator_is_told_which_link_limits_the_blob() {
        let told = |validators, down| {
            Holdable::new(&NETWORK, validators, LinkRates::new(25_000_000, down)).to_string()
        };
        assert_eq!(told(10_000, 250_000_000), "a full blob among 10000 validators");
        assert_eq!(
            told(10_000, 50_000_000),
            "7.0 of 32 MiB among 10000 validators (limited by the downlink)"
        );
        assert_eq!(
            told(5000, 250_000_000),
            "11.3 of 32 MiB among 5000 validators (limited by the uplinks)"
        );
    }
}
