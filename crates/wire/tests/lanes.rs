//! The duties of version 2: how many lanes they give, and that the honest pass a count with them.

use std::num::NonZeroU8;

use larkspur_grid::{Axis, Context, Side};
use larkspur_verdict::{Counter, StakeCount};
use larkspur_wire::{
    Band, Cursor, Identity, Network, PublicKey, Share, Validator, ValidatorSet, digest,
};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

fn network(colluding: f64) -> Network {
    Network { colluders_max: Share::at_least(colluding).unwrap(), ..Network::full_size([0; 32]) }
}

fn member(number: u32) -> Identity {
    Identity {
        validator: Validator(number),
        key: PublicKey(digest("key", &[&number.to_le_bytes()])),
    }
}

fn equals(count: u32) -> ValidatorSet {
    ValidatorSet::new(0, (0..count).map(member)).unwrap().with_version(2)
}

fn staked(stakes: impl IntoIterator<Item = u64>) -> ValidatorSet {
    ValidatorSet::staked(0, (0..).map(member).zip(stakes)).unwrap().with_version(2)
}

fn zipf(count: u32, exponent: f64) -> ValidatorSet {
    staked((1..=count).map(|rank| (1e12 / f64::from(rank).powf(exponent)).ceil() as u64))
}

fn capped(set: ValidatorSet, cap: u8) -> ValidatorSet {
    set.with_lanes_max(NonZeroU8::new(cap))
}

fn kept(network: &Network, set: &ValidatorSet) -> Vec<u16> {
    let duties = set.duties(network).unwrap();
    (0..set.len()).map(|index| duties.bands_at(index)).collect()
}

fn copies(kept: &[u16]) -> f64 {
    kept.iter().copied().map(f64::from).sum::<f64>() / 64.0
}

/// The most stake with which a count has not passed in `slot`, as validators say "yes" in a random order.
fn share_too_low(network: &Network, set: &ValidatorSet, slot: u64) -> f64 {
    let mut rng = ChaCha8Rng::seed_from_u64(slot);
    let square = Context::square([0; 32], slot, [1; 32], network.side);
    let context = Context { bands: network.bands(set), ..square };
    let mut bands = vec![Vec::new(); Band::count(&context, Axis::Column).into()];
    for member in set.iter() {
        let [_, columns] = set.bands_of(network, &context, member);
        columns.iter().for_each(|band| bands[usize::from(band.index)].push(member.validator.0));
    }
    let mut count = StakeCount::new(&mut rng, set.count_limits(network).unwrap(), bands);
    while count.next_to_poll().is_some() {}
    let (mut order, mut too_little) = (set.numbers().to_vec(), 0);
    order.shuffle(&mut rng);
    for validator in order {
        count.said_yes(validator.0);
        if count.passes() {
            break;
        }
        too_little += set.stake(validator);
    }
    too_little as f64 / set.total_stake() as f64
}

#[test]
fn a_hundred_equals_keep_under_nineteen_copies() {
    for set in [equals(100), staked([7; 100])] {
        assert_eq!(kept(&network(0.34), &set), [12; 100]);
    }
}

#[test]
fn the_honest_pass_with_45_percent_out() {
    let whale = |count: usize| staked([count as u64 / 3].into_iter().chain(vec![1; count]));
    let cheap_keys = |count| staked([1 << 40; 40].into_iter().chain(vec![1; count]));
    for count in [4, 5, 11, 16, 33, 100, 257, 1000, 2500, 6000, 14_000, 30_000] {
        let uneven = [zipf(count, 0.5), zipf(count, 1.0), zipf(count, 2.0)];
        let lopsided = [whale(count as usize), cheap_keys(count as usize)];
        for set in [staked(vec![1; count as usize])].into_iter().chain(uneven).chain(lopsided) {
            for (side, colluding) in [(512, 0.34), (1024, 0.35), (64, 0.334), (16, 0.1)] {
                let network = Network { side: Side::new(side).unwrap(), ..network(colluding) };
                // A set remembers its duties on one network.
                let set = set.clone().with_version(2);
                let Some(limits) = set.count_limits(&network) else { continue };
                let single = capped(set.clone(), 1).count_limits(&network);
                let is_single = set.len() >= 16 * side.min(512)
                    && single.is_none_or(|limits| limits.is_likely_to_pass(0.95 - colluding));
                // A large set that passes on one lane each gets no second one for the sake of slack.
                let share = if is_single { 0.95 - colluding } else { 0.55 };
                assert!(limits.is_likely_to_pass(share), "{set:?} at {side}");
                if limits.total_limit() > share && count <= 6000 {
                    assert!(share_too_low(&network, &set, 0) < share, "{set:?} at {side}");
                }
            }
        }
    }
}

#[test]
fn ten_thousand_with_uneven_stakes_pass_on_fewer_copies_than_in_version_1() {
    let (network, set) = (network(0.34), zipf(10_000, 1.0));
    assert!(set.count_limits(&network).unwrap().total_limit() < 0.55);
    assert!(copies(&kept(&network, &set)) < 240.0);
    assert!(copies(&kept(&network, &set.with_version(1))) > 600.0);
}

#[test]
fn ten_thousand_equals_keep_a_second_lane_only_if_the_chain_allows_it() {
    let network = network(0.34);
    assert!(equals(10_000).duties(&network).is_none());
    assert_eq!(network.bands(&equals(10_000)), 128);
    let set = capped(equals(10_000), 2);
    assert_eq!(kept(&network, &set), [2; 10_000]);
    assert!(share_too_low(&network, &set, 0) < 0.55);
}

#[test]
fn a_chain_that_allows_for_more_colluders_keeps_the_duties_of_version_1() {
    for network in [network(0.351), network(0.6)] {
        assert!(equals(300).duties(&network).is_none());
        assert_eq!([100, 300].map(|count| network.bands(&equals(count))), [1, 4]);
        for set in [zipf(100, 1.0), capped(zipf(2000, 0.7), 8)] {
            assert_eq!(kept(&network, &set), kept(&network, &set.clone().with_version(1)));
        }
    }
}

#[test]
fn few_lanes_lack_an_honest_custodian_whoever_is_out() {
    let whale = staked([700].into_iter().chain([3; 100]));
    for set in [whale, staked([310, 310].into_iter().chain([1; 380])), zipf(30, 2.0), equals(12)] {
        let (kept, stakes) = (kept(&network(0.34), &set), Vec::from_iter(set.stakes()));
        let is_most =
            |&count: &usize| 100 * stakes[..count].iter().sum::<u64>() >= 61 * set.total_stake();
        let richest = &kept[..(1..).find(is_most).unwrap()];
        let lacks: f64 = richest.iter().map(|&lanes| 1.0 - f64::from(lanes) / 128.0).product();
        assert!(lacks < 1.0 / 15.0, "{lacks} in {set:?}");
    }
}

#[test]
fn a_handful_keep_the_whole_blob() {
    assert_eq!([4, 11, 12].map(|count| network(0.34).bands(&equals(count))), [1, 1, 128]);
}

#[test]
fn nobody_keeps_more_than_the_cap_or_than_a_richer_validator() {
    for cap in [1, 2, 9, 32, 44, 63, 64, 255] {
        for set in [equals(12), equals(300), zipf(500, 1.0)] {
            let kept = kept(&network(0.34), &capped(set, cap));
            assert!(kept.is_sorted_by(|richer, poorer| richer >= poorer));
            assert!(kept[0] <= cap.into());
        }
    }
}

#[test]
fn under_a_low_cap_the_honest_pass_by_the_deal_of_the_richest() {
    let (network, set) = (network(0.334), capped(zipf(500, 1.0), 44));
    let (limits, honest) = (set.count_limits(&network).unwrap(), 0.616);
    assert!(limits.total_limit() > honest && limits.is_likely_to_pass(honest));
    assert!((0..100).all(|slot| share_too_low(&network, &set, slot) < honest));
    assert!(copies(&kept(&network, &set)) < 46.0);
}

#[test]
fn the_lanes_do_not_depend_on_the_order_of_the_validators() {
    let stakes = Vec::from_iter((1..=300).map(|rank| 1_000_000 / rank));
    let mut backwards = kept(&network(0.34), &staked(stakes.iter().copied().rev()));
    backwards.reverse();
    assert_eq!(backwards, kept(&network(0.34), &staked(stakes)));
}

#[test]
fn a_cap_survives_the_encoding() {
    for set in [equals(3), capped(equals(3), 44), capped(zipf(3, 1.0), 1)] {
        let mut bytes = Vec::new();
        set.encode(&mut bytes);
        assert_eq!(ValidatorSet::decode(&mut Cursor::new(&bytes)), Ok(set));
    }
}
