//! Whether a network's parameters can keep the promises on the links that it has.
//!
//! The fewer the validators, the more each must receive and relay. The rates here are what it takes
//! to move a full blob in time when as many collude as the network assumes. At exactly these rates
//! the committee is just on time against liars, and most other nodes are not
//! (`journal/network-size.md`). An operator should have at least twice as much.

use std::num::NonZeroU8;
use std::time::Duration;

use larkspur_grid::{Context, Side};
use larkspur_protocol::LinkRates;
use larkspur_protocol::tuning::blobs::PIECE_OVERHEAD;
use larkspur_protocol::tuning::roll_call::POLL_GAP_MIN;
use larkspur_verdict::DOWN_MAX;
use larkspur_wire::{
    Network, Timing, Validator, ValidatorSet, column_bands, seeding, shares_blobs,
};

use crate::shares::{Straight, bears_cap, builder_rate, talk_rate};

/// The part of a slot in which pieces can be relayed. The rest goes to hops, samples and syncs.
const RELAYING_TIME: Duration = Duration::from_secs(2);
/// The part of a slot in which the builder's strands can still lead to a verdict.
pub(crate) const SEEDING_TIME: Duration = Duration::from_millis(2500);
/// Bytes on the link for each byte of a strand.
pub(crate) const STRAND_OVERHEAD: f64 = 1.1;
/// The number of validators beyond which bands can be split no further, so that each one more costs everybody.
const LARGE_FROM: u32 = 16_384;
/// How many validators beyond that cost one more copy of a band, up and down. A piece takes longer to reach all mates, and
/// later rounds duplicate it. Both are derived from a scaled-down run of 100,000 (`journal/stake.md`).
const VALIDATORS_PER_COPY: [f64; 2] = [5000.0, 12_000.0];
/// The part of a slot in which a member can send polls and take in yeses.
const COUNTING_TIME: Duration = Duration::from_secs(2);
/// The bits that a poll or a "yes" takes on the link.
pub(crate) const YES_BITS: f64 = 8.0 * 80.0;
/// The share of the stake that a member of a large set polls, richest first, if the colluders keep quiet.
const POLLED_SHARE: f64 = 0.75;

/// What falls short.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resource {
    /// The rate at which a node or a builder may send.
    Uplink,
    /// The rate at which a node can receive.
    Downlink,
    /// The share of the validators that is left once the colluders are taken away.
    HonestShare,
}

/// Why a network cannot keep the promises.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{advice}")]
pub struct Shortfall {
    /// What there is too little of.
    pub resource: Resource,
    /// One line that says how much is needed, and what to change.
    pub advice: String,
}

/// The least link with which a custodian keeps up in a network of so many `validators`.
pub fn custodian_link(network: &Network, validators: u32) -> LinkRates {
    let bands = column_bands(network.side, validators, network.band_custodians);
    let band = band_link(network, bands, validators);
    // Custodians vouch unasked, so a count takes no uplink.
    LinkRates::new(band.up_bits_per_s, band.down_bits_per_s + count_rate(network, validators))
}

/// What it takes to keep one of so many `bands`, among so many `validators`.
fn band_link(network: &Network, bands: u16, validators: u32) -> LinkRates {
    // A band is sent as the upper halves of its columns, and never as more than the blob itself.
    let band_bytes = 2 * network.capacity() / usize::from(bands.max(2));
    let one_copy =
        8.0 * band_bytes as f64 * PIECE_OVERHEAD / usable_s(network, RELAYING_TIME.as_secs_f64());
    // The honest custodians relay to all the custodians, and each gets most pieces twice.
    let (up, down) = (one_copy / honest_share(network), 2.0 * one_copy);
    let [more_up, more_down] = VALIDATORS_PER_COPY
        .map(|count| one_copy * f64::from(validators.saturating_sub(LARGE_FROM)) / count);
    LinkRates::new((up + more_up) as u64, (down + more_down) as u64)
}

/// The bits a second that the size of a large set adds to a member's yeses, and as many to any polls.
fn count_rate(network: &Network, validators: u32) -> u64 {
    let bits = f64::from(validators.saturating_sub(LARGE_FROM)) * YES_BITS;
    (bits / usable_s(network, COUNTING_TIME.as_secs_f64())) as u64
}

/// How many validators with equal stakes are as much work as `set`. Cheap keys come last in polls and in relaying,
/// so they do not make a set large.
pub(crate) fn as_many_equals(set: &ValidatorSet) -> u32 {
    if set.len() <= LARGE_FROM as usize {
        return set.len() as u32;
    }
    let mut stakes = Vec::from_iter(set.numbers().iter().map(|&validator| set.stake(validator)));
    stakes.sort_unstable();
    let mut unpolled = POLLED_SHARE * set.total_stake() as f64;
    let polled = stakes.iter().rev().take_while(|&&stake| {
        unpolled -= stake as f64;
        unpolled >= 0.0
    });
    (polled.count() as f64 / POLLED_SHARE) as u32
}

/// Whether a member of `set` has the time for the polls of its count. Only a set with stakes needs them.
pub fn has_time_to_poll(network: &Network, set: &ValidatorSet) -> bool {
    let polling_s = || POLLED_SHARE * (POLL_GAP_MIN * as_many_equals(set)).as_secs_f64();
    set.duties(network).is_none() || polling_s() <= usable_s(network, COUNTING_TIME.as_secs_f64())
}

/// The least link with which `validator` keeps up in `set`, and does its stake's part of the sending.
pub fn link_in_set(network: &Network, set: &ValidatorSet, validator: Validator) -> LinkRates {
    Needs::of(network, set).with_part(validator)
}

/// The links that the validators of one set need.
pub(crate) struct Needs<'a> {
    network: &'a Network,
    set: &'a ValidatorSet,
    equals: u32,
    straight: Option<Straight>,
}

impl<'a> Needs<'a> {
    pub fn of(network: &'a Network, set: &'a ValidatorSet) -> Self {
        Self { network, set, equals: as_many_equals(set), straight: Straight::of(network, set) }
    }

    /// The link below which `validator` is late, whatever links the others have.
    fn least(&self, validator: Validator) -> LinkRates {
        let Self { network, set, .. } = *self;
        if let Some((straight, index)) = self.straight.as_ref().zip(set.index_of(validator)) {
            return straight.least_link(index);
        }
        let relaying = relaying_link(network, set, validator, self.equals);
        let is_shared = shares_blobs(set.version(), network.colluders_max);
        let talk = if is_shared { talk_rate(network, set) as u64 } else { 0 };
        // The rates for relaying allow for the rest, unless the grid is small.
        let with_talk = |rate: u64| rate.max(rate / 2 + talk);
        LinkRates::new(with_talk(relaying.up_bits_per_s), with_talk(relaying.down_bits_per_s))
    }

    /// The same with its part of the sending. If everybody has that, the uplinks are enough whoever is out.
    pub fn with_part(&self, validator: Validator) -> LinkRates {
        let share = self.set.stake(validator) as f64 / self.set.total_stake() as f64;
        let all = self.straight.as_ref().map_or(0.0, Straight::uplinks);
        let (least, part) = (self.least(validator), all * share / honest_share(self.network));
        LinkRates::new(least.up_bits_per_s.max(part as u64), least.down_bits_per_s)
    }

    /// How many lanes a validator with this `link` can keep.
    fn lanes_carried(&self, link: LinkRates) -> u64 {
        let relayed = || {
            let lane = band_link(self.network, self.network.bands(self.set), self.equals);
            let talk =
                talk_rate(self.network, self.set) as u64 + count_rate(self.network, self.equals);
            link.down_bits_per_s.saturating_sub(talk) / lane.down_bits_per_s.max(1)
        };
        self.straight.as_ref().map_or_else(relayed, |straight| straight.lanes_carried(link))
    }

    /// Checks that `validator` has the [least](Self::least) link.
    fn check(&self, validator: Validator, link: LinkRates) -> Result<(), Shortfall> {
        let Self { network, set, .. } = *self;
        check_honest_share(network, set.len() as u32)?;
        let least = self.least(validator);
        if link.up_bits_per_s >= least.up_bits_per_s
            && link.down_bits_per_s >= least.down_bits_per_s
        {
            return Ok(());
        }
        let (side, kept) = (network.side.get(), bands_by_stake(network, set, validator));
        let columns = usize::from(kept.unwrap_or(1)) * side / usize::from(network.bands(set));
        let who = match set.is_staked() {
            true => format!(
                "a validator with {:.3}% of the stake",
                100.0 * set.stake(validator) as f64 / set.total_stake() as f64
            ),
            false => format!("each of {} validators", set.len()),
        };
        let whose = format!("{who} keeps {columns} of the {side} columns, and so");
        let needs = |network: &Network| Needs::of(network, set).least(validator);
        check_rate(network, Resource::Uplink, &whose, link.up_bits_per_s, |network| {
            needs(network).up_bits_per_s
        })?;
        check_rate(network, Resource::Downlink, &whose, link.down_bits_per_s, |network| {
            needs(network).down_bits_per_s
        })
    }
}

/// The link of `validator` where pieces are relayed, if `set` is [as much work](as_many_equals) as so many `equals`.
fn relaying_link(
    network: &Network,
    set: &ValidatorSet,
    validator: Validator,
    equals: u32,
) -> LinkRates {
    let Some(kept) = bands_by_stake(network, set, validator) else {
        return custodian_link(network, set.len() as u32);
    };
    let (bands, share) =
        (network.bands(set), set.stake(validator) as f64 / set.total_stake() as f64);
    let (one_band, count) = (band_link(network, bands, equals), count_rate(network, equals));
    // Its share of the strands goes to every validator if there is one band. Otherwise it goes to every
    // band, in twice the rounds that it takes on average to meet an honest relay.
    let bands_sent = match bands {
        1 => (share * set.len() as f64).max(1.0),
        _ => f64::from(kept) + share * f64::from(bands) * 2.0 / honest_share(network),
    };
    LinkRates::new(
        (bands_sent * one_band.up_bits_per_s as f64 + count as f64) as u64,
        u64::from(kept) * one_band.down_bits_per_s + count,
    )
}

/// The cap on lanes that the chain should name for `set`, whose validators have the links that `link_of` gives. There
/// is none if each carries its lanes as it is, or if the honest could not pass a count under the cap.
pub fn advised_lanes_max(
    network: &Network,
    set: &ValidatorSet,
    link_of: impl Fn(Validator) -> LinkRates,
) -> Option<NonZeroU8> {
    let duties = set.duties(network)?;
    let needs = Needs::of(network, set);
    let too_many = |(index, &validator)| {
        let carried = needs.lanes_carried(link_of(validator));
        (carried < duties.bands_at(index).into()).then_some(carried as u8)
    };
    let carried = set.numbers().iter().enumerate().filter_map(too_many).min()?;
    let cap =
        NonZeroU8::new(carried).filter(|_| shares_blobs(set.version(), network.colluders_max))?;
    bears_cap(network, &set.clone().with_lanes_max(Some(cap))).then_some(cap)
}

/// Checks that the honest validators of `set` can pass a full blob under the cap that it names.
pub fn check_cap(network: &Network, set: &ValidatorSet) -> Result<(), Shortfall> {
    let heeded = set.lanes_max().filter(|_| shares_blobs(set.version(), network.colluders_max));
    let Some(cap) = heeded.filter(|_| !bears_cap(network, set)) else { return Ok(()) };
    let is_too_low =
        |&cap: &u8| !bears_cap(network, &set.clone().with_lanes_max(NonZeroU8::new(cap)));
    let higher = Vec::from_iter(cap.get()..=u8::MAX);
    let enough = usize::from(cap.get()) + higher.partition_point(is_too_low);
    let advice = format!(
        "the honest cannot pass a full blob if nobody keeps more than {cap} lanes: have the chain \
         raise `lanes_max` to {enough}"
    );
    Err(Shortfall { resource: Resource::HonestShare, advice })
}

/// Checks that every validator of `set` can keep the promises, with the link that `link_of` gives.
pub fn check_all(
    network: &Network,
    set: &ValidatorSet,
    link_of: impl Fn(Validator) -> LinkRates,
) -> Result<(), Shortfall> {
    let needs = Needs::of(network, set);
    check_cap(network, set)?;
    set.numbers().iter().try_for_each(|&validator| needs.check(validator, link_of(validator)))
}

/// Checks that the validators of `set` who are honest and up can do the sending, with so many `bits_per_s` together.
/// Only where pieces go straight does that ask more than [each one's own check](check_in_set).
pub fn check_uplinks(
    network: &Network,
    set: &ValidatorSet,
    bits_per_s: u64,
) -> Result<(), Shortfall> {
    let needs = |network: &Network| {
        Straight::of(network, set).map_or(0, |straight| straight.uplinks() as u64)
    };
    check_rate(network, Resource::Uplink, "the set, without those who are out,", bits_per_s, needs)
}

/// Checks that `validator` can keep the promises in `set` with this `link`, if the others' links are enough.
pub fn check_in_set(
    network: &Network,
    set: &ValidatorSet,
    validator: Validator,
    link: LinkRates,
) -> Result<(), Shortfall> {
    let check = |set: &ValidatorSet| Needs::of(network, set).check(validator, link);
    check(set).map_err(|mut shortfall| {
        let carried = Needs::of(network, set).lanes_carried(link).min(u8::MAX.into()) as u8;
        let capped = set.clone().with_lanes_max(NonZeroU8::new(carried));
        let equals = ValidatorSet::staked(0, set.iter().map(|member| (member, 1)));
        let equals = equals.ok().filter(|_| !set.is_staked());
        if check(&capped).is_ok() && bears_cap(network, &capped) {
            shortfall.advice += &format!(", or have the chain name a `lanes_max` of {carried}");
        } else if equals.is_some_and(|equals| check(&equals.with_version(set.version())).is_ok()) {
            shortfall.advice += ", or have the chain name equal stakes, which narrows the bands";
        }
        shortfall
    })
}

/// How many column bands `validator` keeps, if `set` has duties.
fn bands_by_stake(network: &Network, set: &ValidatorSet, validator: Validator) -> Option<u16> {
    Some(set.duties(network)?.bands_at(set.index_of(validator)?))
}

/// Checks that a custodian with this `link` can keep the promises among so many `validators`.
pub fn check_custodian(
    network: &Network,
    validators: u32,
    link: LinkRates,
) -> Result<(), Shortfall> {
    check_honest_share(network, validators)?;
    let bands = column_bands(network.side, validators, network.band_custodians);
    let whose = format!(
        "each of {validators} validators keeps {} of the {} columns, and so",
        network.side.get() / usize::from(bands),
        network.side.get()
    );
    let needs = |network: &Network| custodian_link(network, validators);
    check_rate(network, Resource::Uplink, &whose, link.up_bits_per_s, |it| {
        needs(it).up_bits_per_s
    })?;
    let down = link.down_bits_per_s;
    check_rate(network, Resource::Downlink, &whose, down, |it| needs(it).down_bits_per_s)
}

/// Checks that a builder with this `link` can get a full blob to the honest validators in time.
pub fn check_builder(network: &Network, validators: u32, link: LinkRates) -> Result<(), Shortfall> {
    check_honest_share(network, validators)?;
    let square = Context::square(network.chain, 0, [0; 32], network.side);
    let context = Context { capacity: network.capacity(), ..square };
    let too_few_strands = |rows| {
        let layout = seeding::layout(&context, rows).expect("the capacity has so many rows");
        let (needed, count) = (layout.needed(), layout.strand_count());
        (8 * needed > count).then(|| STRAND_OVERHEAD * needed as f64 / count as f64)
    };
    let rows = 1..=network.side.used_rows(network.capacity());
    // The strands are fewest for their blob where the rows are a power of two, or the most.
    let rows = rows.clone().filter(|used| used.is_power_of_two() || used == rows.end());
    let share_min = rows.filter_map(too_few_strands).fold(f64::MIN, f64::max);
    if honest_share(network) < share_min {
        let advice = format!(
            "a blob of this {} has too few strands for so many colluders: lower it, or \
             `colluders_max` to {:.2}",
            if network.tallest().is_square() { "`grid`" } else { "`blob_mib`" },
            (100.0 * (1.0 - DOWN_MAX - share_min)).floor() / 100.0
        );
        return Err(Shortfall { resource: Resource::HonestShare, advice });
    }
    check_rate(network, Resource::Uplink, "the builder", link.up_bits_per_s, builder_uplink)
}

/// The least rate at which a builder must send, in bits a second.
fn builder_uplink(network: &Network) -> u64 {
    let bits = 8.0 * network.capacity() as f64 * STRAND_OVERHEAD;
    (bits / honest_share(network) / usable_s(network, SEEDING_TIME.as_secs_f64())) as u64
}

/// Checks that a builder with this `link` is on time in `set`. On a small grid that takes more than [`check_builder`] asks.
pub fn check_builder_in_set(
    network: &Network,
    set: &ValidatorSet,
    link: LinkRates,
) -> Result<(), Shortfall> {
    check_builder(network, set.len() as u32, link)?;
    let needs = |network: &Network| builder_uplink_in_set(network, set);
    check_rate(network, Resource::Uplink, "the builder", link.up_bits_per_s, needs)
}

/// The rate at which a builder must send in `set`, in bits a second.
pub fn builder_uplink_in_set(network: &Network, set: &ValidatorSet) -> u64 {
    match shares_blobs(set.version(), network.colluders_max) {
        true => builder_rate(network, set) as u64,
        false => builder_uplink(network),
    }
}

/// The seconds that a step has in a slot of `network`, if it has `default_s` with the default deadline. Hops
/// and syncs take as long whatever the deadline, so the step gains or loses the whole difference. A chain
/// that leaves it under a quarter of the deadline must have shorter hops than the world has. Where slots
/// overlap, no step has more than a slot's length, since the next slot needs the same link.
pub(crate) fn usable_s(network: &Network, default_s: f64) -> f64 {
    let [deadline_s, usual_s] =
        [network.timing, Timing::DEFAULT].map(|timing| timing.deadline().as_secs_f64());
    (default_s + (deadline_s - usual_s))
        .max(deadline_s / 4.0)
        .min(network.timing.slot().as_secs_f64())
}

/// The share of the validators that neither collude nor are down, at the least.
pub(crate) fn honest_share(network: &Network) -> f64 {
    1.0 - network.colluders_max.get() - DOWN_MAX
}

/// A blob is kept only if somebody is honest and stays up.
fn check_honest_share(network: &Network, validators: u32) -> Result<(), Shortfall> {
    if validators < 2 {
        let advice = "whatever its value, a network needs at least two validators".into();
        return Err(Shortfall { resource: Resource::HonestShare, advice });
    }
    let lost = |share: f64| (share * f64::from(validators)).floor();
    let left = f64::from(validators) - lost(network.colluders_max.get()) - lost(DOWN_MAX);
    if left >= 1.0 && honest_share(network) > 0.0 {
        return Ok(());
    }
    let advice = format!(
        "if {} of {validators} validators collude and {DOWN_MAX} are down, none is left to pass \
         the blob on: lower `colluders_max`, or add validators",
        network.colluders_max
    );
    Err(Shortfall { resource: Resource::HonestShare, advice })
}

fn check_rate(
    network: &Network,
    resource: Resource,
    whose: &str,
    bits_per_s: u64,
    needs: impl Fn(&Network) -> u64,
) -> Result<(), Shortfall> {
    if bits_per_s >= needs(network) {
        return Ok(());
    }
    let mut smaller = (1..).map_while(|halvings| Side::new(network.side.get() >> halvings).ok());
    let fitting = smaller.find(|&side| needs(&Network { side, ..*network }) <= bits_per_s);
    let mut lower_mibs = (network.side.capacity_bytes() >> 20..network.capacity() >> 20).rev();
    let with_mib = |mib: usize| Network { blob_bytes: Some((mib << 20) as u32), ..*network };
    let mib = lower_mibs.find(|&mib| mib > 0 && needs(&with_mib(mib)) <= bits_per_s);
    let lower = match (mib, fitting) {
        (Some(mib), _) => format!(", or lower the network's `blob_mib` to {mib}"),
        (None, Some(side)) => format!(", or lower the network's `grid` to {}", side.get()),
        (None, None) => String::new(),
    };
    let advice = format!(
        "{whose} needs {} of at least {:.1} Mbit/s, not {:.1}: raise it{lower}",
        if resource == Resource::Uplink { "an uplink" } else { "a downlink" },
        (needs(network) as f64 / 1e5).ceil() / 10.0,
        bits_per_s as f64 / 1e6,
    );
    Err(Shortfall { resource, advice })
}

#[cfg(test)]
mod tests {
    use larkspur_wire::Share;

    use super::*;

    const HOME: LinkRates = LinkRates::new(25_000_000, 50_000_000);
    const DATA_CENTRE: LinkRates = LinkRates::new(1_000_000_000, 1_000_000_000);
    const NETWORK: Network = Network::full_size([0; 32]);

    #[test]
    fn home_links_need_thousands_of_validators_and_data_centres_a_handful() {
        assert_eq!(check_custodian(&NETWORK, 10_000, HOME), Ok(()));
        assert_eq!(check_builder(&NETWORK, 10_000, LinkRates::new(500_000_000, 0)), Ok(()));
        assert_eq!(check_custodian(&NETWORK, 4, DATA_CENTRE), Ok(()));
        assert_eq!(
            check_custodian(&NETWORK, 300, HOME).unwrap_err().advice,
            "each of 300 validators keeps 128 of the 512 columns, and so needs an uplink of at \
             least 249.3 Mbit/s, not 25.0: raise it, or lower the network's `grid` to 128"
        );
    }

    #[test]
    fn any_size_bears_the_default_share_of_colluders_or_more() {
        for validators in (2..300).step_by(7).chain([255, 256, 511, 512, 1024, 20_000]) {
            assert_eq!(check_custodian(&NETWORK, validators, DATA_CENTRE), Ok(()));
        }
        let network = Network { colluders_max: Share::at_least(0.8).unwrap(), ..NETWORK };
        assert_eq!(check_custodian(&network, 1024, DATA_CENTRE), Ok(()));
        assert_eq!(check_custodian(&network, 256, LinkRates::new(1 << 31, 1 << 31)), Ok(()));
    }

    #[test]
    fn a_hundred_thousand_need_more_than_home_links() {
        let colluders_max = Share::at_least(0.34).unwrap();
        let network = Network { colluders_max, ..NETWORK };
        assert_eq!(check_custodian(&network, 30_000, HOME), Ok(()));
        let least = custodian_link(&network, 100_000);
        assert_eq!(
            [least.up_bits_per_s, least.down_bits_per_s].map(|rate| rate / 1_000_000),
            [50, 51]
        );
    }

    #[test]
    fn a_single_validator_is_told_that_it_takes_two() {
        let shortfall = check_custodian(&NETWORK, 1, DATA_CENTRE).unwrap_err();
        assert!(shortfall.advice.contains("at least two validators"), "{shortfall}");
    }

    #[test]
    fn somebody_must_be_honest() {
        let network = Network { colluders_max: Share::at_least(0.96).unwrap(), ..NETWORK };
        let shortfall = check_custodian(&network, 10_000, DATA_CENTRE).unwrap_err();
        assert_eq!(shortfall.resource, Resource::HonestShare);
    }
}
