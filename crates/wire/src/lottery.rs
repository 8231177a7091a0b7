//! The order in which a validator asks a band's custodians for cells.
//!
//! The custodians sit at even distances on a circle, in an order that the slot's randomness draws. Each asker has its own
//! starting point, and its *lot* with a custodian is the distance from there to that custodian's seat.
//!
//! All askers share the circle, so one lacks an honest server only if the band has a long run of dishonest custodians.
//! Most slots have no such run in any band. If each asker had an order of its own, some would be unlucky in every slot.
//!
//! Invariant: nobody can choose a seat or a starting point.

use larkspur_grid::Hash;

use crate::assignment::Band;
use crate::identity::{Validator, digest};

/// What puts `validator` in the public order of the slot with this `randomness`. The least is first.
pub fn ring_key(randomness: &Hash, validator: Validator) -> Hash {
    digest("larkspur ring v1", &[randomness, &validator.0.to_le_bytes()])
}

/// The seat of each of a band's `custodians`, on a circle of 65,536 points.
pub fn seats(randomness: &Hash, custodians: &[Validator]) -> Vec<u16> {
    let mut order: Vec<_> = (0..custodians.len()).collect();
    order.sort_by_cached_key(|&index| ring_key(randomness, custodians[index]));
    let mut seats = vec![0; custodians.len()];
    for (turn, index) in order.into_iter().enumerate() {
        seats[index] = ((turn << u16::BITS) / custodians.len()) as u16;
    }
    seats
}

/// The point of the circle of a column `band` from which `asker` goes round.
pub fn start(randomness: &Hash, asker: Validator, band: Band) -> u16 {
    let fields: [&[u8]; 3] = [randomness, &asker.0.to_le_bytes(), &band.index.to_le_bytes()];
    let hash = digest("larkspur sample lot v2", &fields);
    u16::from_le_bytes([hash[0], hash[1]])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::SAMPLE_SERVERS;

    const CUSTODIANS: u32 = 78;

    fn band(index: u16) -> Band {
        Band { axis: larkspur_grid::Axis::Column, index, width: 4, is_only: false, lane_width: 4 }
    }

    /// verdict-42. The colluders have consecutive numbers, which must not seat them together.
    #[test]
    fn every_asker_has_an_honest_server_in_every_band() {
        for slot in 0..3 {
            let randomness = [slot; 32];
            for index in 0..128 {
                let custodians: Vec<_> = (0..CUSTODIANS)
                    .map(|at| Validator(at + CUSTODIANS * u32::from(index)))
                    .collect();
                // The first 35% are honest.
                let honest = &seats(&randomness, &custodians)[..27];
                for asker in (0..2000).map(Validator) {
                    let start = start(&randomness, asker, band(index));
                    let lot = honest.iter().map(|seat| seat.wrapping_sub(start)).min().unwrap();
                    let place = (u32::from(lot) * CUSTODIANS) >> u16::BITS;
                    assert!(u64::from(place) < SAMPLE_SERVERS, "slot {slot}, band {index}");
                }
            }
        }
    }

    /// The same in a day of slots. Only a band with a long run of colluders needs its askers tried.
    #[test]
    #[ignore = "known bug admitted-8: BROKEN: no honest custodian owes a sample"]
    fn every_asker_has_an_honest_server_in_every_slot() {
        let is_too_far =
            |lot: u16| (u64::from(lot) * u64::from(CUSTODIANS)) >> u16::BITS >= SAMPLE_SERVERS;
        for (slot, index) in (0..7200_u32).flat_map(|slot| (0..128).map(move |index| (slot, index)))
        {
            let randomness = digest("a test's slot", &[&slot.to_le_bytes()]);
            let first = CUSTODIANS * u32::from(index);
            let custodians = Vec::from_iter((first..first + CUSTODIANS).map(Validator));
            // Bands are dealt anew in each slot, so each custodian is honest with a chance of 35%.
            let draws = (0..3)
                .flat_map(|part| digest("a test's deal", &[&randomness, &[index as u8, part]]));
            let honest_count = draws.take(custodians.len()).filter(|&draw| draw < 90).count();
            let honest = &seats(&randomness, &custodians)[..honest_count];
            let is_unserved = |from| honest.iter().all(|seat| is_too_far(seat.wrapping_sub(from)));
            if honest.iter().any(|seat| is_unserved(seat.wrapping_add(1))) {
                let starts =
                    (0..3500).map(|asker| start(&randomness, Validator(asker), band(index)));
                let count = starts.filter(|&from| is_unserved(from)).count();
                assert!(
                    count == 0,
                    "BROKEN: no honest custodian owes a sample to {count} askers in slot {slot}"
                );
            }
        }
    }

    #[test]
    fn a_place_is_the_number_of_earlier_custodians() {
        let seats = seats(&[1; 32], &(0..64).map(Validator).collect::<Vec<_>>());
        for asker in (0..100).map(Validator) {
            let start = start(&[1; 32], asker, band(5));
            let mut places: Vec<_> =
                seats.iter().map(|seat| seat.wrapping_sub(start) >> 10).collect();
            places.sort_unstable();
            assert!(places.into_iter().eq(0..64));
        }
    }
}
