//! Who votes on a slot's blob, and how many must.

use sha2::{Digest, Sha256};

use crate::types::{Hash, Member, Number};

/// With so many seats, a third of the stake draws half of them less than once in 10^8 slots.
const SEATS_MIN: usize = 300;
/// With so many seats for each validator, under a tenth of the stake is left without one on average.
const SEATS_PER_VALIDATOR: usize = 4;

/// Larkspur's standard draw, which lets a third party check a proof from the validator set alone. A
/// validator with a stake is listed once for each seat that it gets.
pub fn draw(randomness: Hash, validators: &[Member], size: usize) -> Vec<Number> {
    let mut hashes = (0_u32..).map(|draw| {
        let seed = [b"larkspur committee v1", &randomness.0[..], &draw.to_le_bytes()].concat();
        u128::from_le_bytes(*Sha256::digest(seed).first_chunk().expect("32 bytes"))
    });
    let mut seats = Vec::new();
    if are_staked(validators) {
        let total = u128::from(validators.iter().map(Member::weight).sum::<u64>());
        seats.extend(hashes.take(size).map(|hash| owner(validators, (hash % total) as u64)));
    } else {
        while seats.len() < size.min(validators.len()) {
            let hash = hashes.next().expect("they never end") as u64;
            let drawn = owner(validators, hash % validators.len() as u64);
            seats.extend((!seats.contains(&drawn)).then_some(drawn));
        }
    }
    seats.sort();
    seats
}

/// The smallest committee in which the faulty cannot keep the others from a quorum.
pub fn smallest(validators: &[Member]) -> usize {
    let count = validators.len() as u64;
    match are_staked(validators) {
        true => SEATS_MIN.max(SEATS_PER_VALIDATOR * validators.len()),
        false => (least_weight(count) + faulty_max(count)) as usize,
    }
}

/// The least weight of a blob's voters, out of `total`.
///
/// A vote on the ground `held` vouches only for its own node's disk, and a builder can give its blob
/// to those who vote alone. So one voter must be left without the faulty, and without any 5% who
/// crash. A single validator has nobody to fall back on.
pub fn least_weight(total: u64) -> u64 {
    (faulty_max(total) + total.div_ceil(20) + 1).min(total)
}

/// How much of the `total` weight may be faulty: less than a third.
fn faulty_max(total: u64) -> u64 {
    total.saturating_sub(1) / 3
}

fn are_staked(validators: &[Member]) -> bool {
    validators.iter().all(|member| member.stake.is_some())
}

/// The validator that has unit number `unit` of the total weight.
fn owner(validators: &[Member], unit: u64) -> Number {
    let mut so_far = 0;
    let owner = validators.iter().find(|member| {
        so_far += member.weight();
        unit < so_far
    });
    owner.expect("the unit is below the total").validator
}
