//! A withholding builder against the count by stake, in sets that colluders have shaped.
//!
//! The builder sees the assignment, and withholds 65 of the 128 bands. Every colluder says "yes". So does every
//! honest validator that keeps none of those bands, and then others do and crash, until the count passes. The
//! count is wrong if that takes no more than 5% of the stake.

use std::cmp::Reverse;
use std::sync::Arc;

use larkspur_verdict::{Counter, DOWN_MAX, ERROR_MAX, SeatCount, StakeCount, Stakeholder, Stakes};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

const BANDS: usize = 128;
const TOTAL: u64 = 1_000_000_000;
const SLOTS: u64 = 6;

/// So many keys, which have this percentage of the stake together, and keep so many bands each.
type Keys = (u64, u64, u16);

/// Each set's name, colluders and honest validators.
const SETS: &[(&str, &[Keys], &[Keys])] = &[
    ("cheap keys", &[(20_000, 34, 1)], &[(100, 66, 32)]),
    ("one rich colluder", &[(1, 34, 32)], &[(2000, 66, 4)]),
    ("a rich colluder in every band", &[(1, 60, 128)], &[(4000, 40, 1)]),
    ("rich colluders in few bands", &[(17, 34, 4)], &[(6000, 66, 2)]),
    ("a rich colluder and cheap keys", &[(1, 30, 128), (10_000, 30, 1)], &[(400, 40, 8)]),
    ("a rich validator that crashes", &[(340, 34, 4)], &[(1, 5, 32), (610, 61, 4)]),
    ("equals", &[(6000, 60, 1)], &[(4000, 40, 1)]),
];

struct Keeper {
    holder: Stakeholder,
    colludes: bool,
    /// A bit for each of its bands.
    bands: u128,
}

impl Keeper {
    fn each_band(&self) -> impl Iterator<Item = usize> {
        let rest = |&bands: &u128| Some(bands & (bands - 1)).filter(|&rest| rest != 0);
        std::iter::successors(Some(self.bands), rest).map(|bands| bands.trailing_zeros() as usize)
    }
}

fn assign(rng: &mut ChaCha8Rng, colluders: &[Keys], honest: &[Keys]) -> Vec<Keeper> {
    let mut keepers = Vec::new();
    for (colludes, side) in [(true, colluders), (false, honest)] {
        for &(count, percent, bands) in side {
            for _ in 0..count {
                let (peer, stake) = (keepers.len() as u32, TOTAL * percent / 100 / count);
                let drawn = rand::seq::index::sample(rng, BANDS, bands.into());
                let holder = Stakeholder { peer, stake, bands };
                keepers.push(Keeper { holder, colludes, bands: drawn.iter().map(bit).sum() });
            }
        }
    }
    keepers
}

fn bit(band: usize) -> u128 {
    1 << band
}

/// Withholds the bands one by one. Against the total, each is the one that costs the least honest stake.
/// Against the lead, it is the one in which the colluders outweigh their share most.
fn withheld(keepers: &[Keeper], colluding: f64, aims_at_lead: bool) -> u128 {
    let mut unheld = 0;
    for _ in 0..=BANDS / 2 {
        let mut gains = [0.0; BANDS];
        for keeper in keepers {
            let (stake, yes) = (keeper.holder.stake as f64, f64::from(keeper.colludes));
            let gain = match aims_at_lead {
                true => (yes - colluding) * stake / f64::from(keeper.holder.bands),
                false => (yes - 1.0) * stake * f64::from(keeper.bands & unheld == 0),
            };
            keeper.each_band().for_each(|band| gains[band] += gain);
        }
        let held = (0..BANDS).filter(|&band| unheld & bit(band) == 0);
        unheld |= bit(held.max_by(|&a, &b| gains[a].total_cmp(&gains[b])).unwrap());
    }
    unheld
}

/// The stake that must say "yes" and crash for a listener to pass in this `slot`, by each of the builder's aims.
fn crashes_needed(colluders: &[Keys], honest: &[Keys], slot: u64) -> [u64; 2] {
    let colluding = colluders.iter().map(|keys| keys.1 as f64 / 100.0).sum();
    let mut rng = ChaCha8Rng::seed_from_u64(slot);
    let mut keepers = assign(&mut rng, colluders, honest);
    keepers.sort_by_key(|keeper| Reverse(keeper.holder.stake));
    let holders = keepers.iter().map(|keeper| keeper.holder).collect();
    let stakes = Arc::new(Stakes::new(holders, BANDS as u16, colluding));
    let mut bands = vec![Vec::new(); BANDS];
    for keeper in &keepers {
        keeper.each_band().for_each(|band| bands[band].push(keeper.holder.peer));
    }
    let turns: usize = bands.iter().map(Vec::len).sum();
    let mut polled = StakeCount::new(&mut rng, stakes, bands);
    assert!((0..=turns).any(|_| polled.next_to_poll().is_none()), "the polls never end");
    [false, true].map(|aims_at_lead| {
        let (mut count, unheld) = (polled.clone(), withheld(&keepers, colluding, aims_at_lead));
        let (lasting, doomed): (Vec<_>, Vec<_>) =
            keepers.iter().partition(|keeper| keeper.colludes || keeper.bands & unheld == 0);
        // Each says it four times, in case copies count.
        lasting.repeat(4).iter().for_each(|keeper| _ = count.said_yes(keeper.holder.peer));
        let (mut doomed, mut crashed) = (doomed.into_iter(), 0);
        while !count.passes() {
            let Keeper { holder, .. } = doomed.next().expect("it passes once all have said yes");
            count.said_yes(holder.peer);
            crashed += holder.stake;
        }
        crashed
    })
}

#[test]
fn no_shape_of_stake_passes_a_withheld_blob() {
    for (name, colluders, honest) in SETS {
        let slots = (0..SLOTS).flat_map(|slot| crashes_needed(colluders, honest, slot));
        let least = slots.min().unwrap() as f64 / TOTAL as f64;
        assert!(least > DOWN_MAX, "{name}: {least}");
        println!("{name}: {least:.3} of the stake must crash");
    }
}

/// The exact chance that colluders alone pass a count of so many `seats`, each of which is theirs by the
/// chance `colluding`.
fn chance_to_pass_by_seats(seats: u32, colluding: f64) -> f64 {
    let holders = vec![Stakeholder { peer: 0, stake: 1, bands: 1 }];
    let stakes = Stakes::new(holders, BANDS as u16, colluding);
    let mut polled =
        SeatCount::new(&mut ChaCha8Rng::seed_from_u64(1), &stakes, (0..seats).collect());
    // For each number of colluders among the seats so far, its chance without an earlier pass.
    let (mut order, mut chances, mut passed) = (Vec::new(), vec![1.0], 0.0);
    for _ in 0..seats {
        order.push(polled.next_to_poll().expect("each seat has a turn"));
        chances.push(0.0);
        for yeses in (0..chances.len()).rev() {
            let one_fewer = yeses.checked_sub(1).map_or(0.0, |fewer| chances[fewer]);
            chances[yeses] = chances[yeses] * (1.0 - colluding) + one_fewer * colluding;
        }
        // The latest seats say "yes" first, so that no shorter prefix passes.
        let passes = |yeses: usize| {
            let mut count = polled.clone();
            order.iter().rev().take(yeses).for_each(|&peer| _ = count.said_yes(peer));
            count.passes()
        };
        let too_few = Vec::from_iter(0..chances.len()).partition_point(|&yeses| !passes(yeses));
        passed += chances.drain(too_few..).sum::<f64>();
    }
    passed
}

#[test]
fn colluders_alone_pass_a_count_of_seats_within_its_budget() {
    for (seats, colluding) in [(300, 0.34), (400, 0.34), (300, 0.6), (400, 0.6)] {
        let chance = chance_to_pass_by_seats(seats, colluding);
        assert!(chance > 0.0 && chance < ERROR_MAX / 4.0, "{seats} seats, {colluding}: {chance:e}");
        println!("{seats} seats, {colluding} colluding: {chance:.1e}");
    }
}
