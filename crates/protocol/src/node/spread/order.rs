//! The order in which a distributor tries the custodians of a band.
//!
//! Each custodian has a *seat* on a circle, drawn from the secret that it shares with the
//! distributor, and each chunk has a public starting point on that circle. The distributor goes
//! round from there, one custodian a round. So a custodian can tell roughly in which round it is
//! due to be asked, and a colluding distributor cannot have a whole band relay one piece. Nobody
//! else learns the order: a colluding relay that knew who comes after it could silence just those.
//!
//! In a set with stakes, each custodian's distance from the starting point is divided by its weight.

use larkspur_grid::Hash;
use larkspur_wire::{Validator, ValidatorSet, digest};

use super::chunks::ChunkId;
use crate::endpoint::Env;
use crate::node::context::SlotContext;
use crate::peers::Custodians;

/// The seat that this node and `peer` give each other in this slot.
pub(super) fn seat(env: &Env, slot: &SlotContext, peer: Validator) -> Option<u32> {
    let secret = env.shared_secret(slot.info.slot, peer)?;
    let pair = [env.me().validator, peer];
    Some(seat_of(&slot.info.validators, pair, &secret, &slot.context.randomness))
}

/// The seat of a `pair` that shares `secret`. Many validators can name one network key, and would then
/// sit in a block that uses up a distributor's rounds. So with such a key their numbers count too.
fn seat_of(set: &ValidatorSet, mut pair: [Validator; 2], secret: &Hash, randomness: &Hash) -> u32 {
    pair.sort_unstable();
    let numbers = pair.map(|party| party.0.to_le_bytes());
    let has_network_key = pair.iter().any(|&party| set.has_network_key(party));
    let numbers = if has_network_key { numbers.as_flattened() } else { &[] };
    let hash = digest("larkspur seat v1", &[secret, randomness, numbers]);
    u32::from_le_bytes(std::array::from_fn(|index| hash[index]))
}

/// Where on the circle the rounds of a chunk begin. Multiples of the golden ratio spread a
/// distributor's chunks evenly over the custodians.
pub(super) fn start((lane, index): ChunkId) -> u32 {
    (u32::from(index) * 257 + u32::from(lane)).wrapping_mul(0x9e37_79b9)
}

/// Who is asked to relay `chunk` in this `round`, which must be below the number of `seats`. Those are in
/// ascending order.
pub(super) fn relay(
    seats: &[(u32, Validator)],
    weights: Option<&Custodians>,
    chunk: ChunkId,
    round: usize,
) -> Validator {
    let Some(weights) = weights else {
        let first = seats.partition_point(|&(seat, _)| seat < start(chunk));
        return seats[(first + round) % seats.len()].1;
    };
    let rank = |&(seat, peer): &(u32, Validator)| {
        (weights.rank(peer, seat.wrapping_sub(start(chunk))), peer)
    };
    let mut ranks: Vec<_> = seats.iter().map(rank).collect();
    let (_, &mut (_, peer), _) = ranks.select_nth_unstable(round);
    peer
}

/// About the round in which the custodian at `seat` is asked to relay `chunk`, if its
/// [crowd](Custodians::crowd) is so many `custodians`.
pub(super) fn round(seat: u32, chunk: ChunkId, custodians: usize) -> usize {
    ((u64::from(seat.wrapping_sub(start(chunk))) * custodians as u64) >> u32::BITS) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn validators_that_share_a_network_key_do_not_share_a_seat() {
        use larkspur_wire::{Identity, PublicKey};

        let party =
            |number, key| Identity { validator: Validator(number), key: PublicKey([key; 32]) };
        let set = ValidatorSet::new(0, (0..3).map(|number| party(number, number as u8))).unwrap();
        let set = set.with_network_keys([party(1, 9), party(2, 9)]);
        let seat = |pair: [u32; 2]| seat_of(&set, pair.map(Validator), &[7; 32], &[8; 32]);
        assert_ne!(seat([0, 1]), seat([0, 2]));
        assert_eq!(seat([0, 1]), seat([1, 0]));
    }
}
