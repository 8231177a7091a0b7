//! Which custodians a node should ask first, and which askers a custodian should serve first.
//!
//! Asking is free, so colluders can put six thousand requests in front of every honest one. A lot
//! for each pair of nodes takes that away. A node asks a band's custodians in the order of its
//! lots with them, and a custodian serves in the order of lots too. An honest request thus has a
//! low lot, and only the few colluders who drew a lower one can go before it. This is rendezvous
//! hashing (Thaler and Ravishankar, 1998).

use crate::identity::digest;
use crate::{SlotInfo, Validator};

/// The lot of `asker` with `custodian` in a slot. The lowest goes first.
pub fn lot(info: &SlotInfo, asker: Validator, custodian: Validator) -> u16 {
    let pair = [asker.0.to_le_bytes(), custodian.0.to_le_bytes()];
    let hash = digest("larkspur sample lot v1", &[&info.randomness, pair.as_flattened()]);
    u16::from_le_bytes([hash[0], hash[1]])
}
