//! Drawing a slot's committee, by rules that are easy to check in any language.
//!
//! Draw i = 0, 1, ... goes by `SHA-256("larkspur committee v1", randomness, i as 4 bytes)`.
//!
//! Invariant: whoever knows a slot's randomness and validators draws the same committee.

use std::collections::BTreeSet;

use larkspur_grid::Hash;
use sha2::{Digest, Sha256};

use crate::identity::Validator;

/// The `size` members that `randomness` draws from `validators` that have no stakes. Both lists are
/// ascending.
///
/// Each draw is the validator whose index is the first 8 bytes of the hash, little-endian, modulo
/// their number. Repeats are skipped.
pub fn draw_committee(randomness: Hash, validators: &[Validator], size: u32) -> Vec<Validator> {
    let (mut members, mut draw) = (BTreeSet::new(), 0);
    while members.len() < validators.len().min(size as usize) {
        let number = u64::from_le_bytes(hash(randomness, draw));
        members.insert(validators[(number % validators.len() as u64) as usize]);
        draw += 1;
    }
    members.into_iter().collect()
}

/// The holders of the `size` seats that `randomness` draws by stake, in ascending order.
/// `running_stakes` has, for each of the `validators`, its stake and that of all before it together.
///
/// Each draw is the owner of the unit of stake whose number is the first 16 bytes of the hash,
/// little-endian, modulo the total. Repeats are kept, so splitting a stake over many keys gains nothing.
pub fn draw_seats(
    randomness: Hash,
    validators: &[Validator],
    running_stakes: &[u64],
    size: u32,
) -> Vec<Validator> {
    let total = u128::from(running_stakes[validators.len() - 1]);
    let holder = |draw| {
        let unit = (u128::from_le_bytes(hash(randomness, draw)) % total) as u64;
        validators[running_stakes.partition_point(|&sum| sum <= unit)]
    };
    let mut seats: Vec<_> = (0..size).map(holder).collect();
    seats.sort_unstable();
    seats
}

fn hash<const BYTES: usize>(randomness: Hash, draw: u32) -> [u8; BYTES] {
    let prefix = Sha256::new().chain_update("larkspur committee v1").chain_update(randomness);
    let hash = prefix.chain_update(draw.to_le_bytes()).finalize();
    std::array::from_fn(|index| hash[index])
}
