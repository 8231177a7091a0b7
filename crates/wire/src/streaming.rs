//! What a custodian owes a member's stream.
//!
//! A custodian cannot tell a colluding member's request from an honest one, and 240 colluders who
//! claimed every lane would take most of each uplink. So a public lottery owes each member only a few
//! more lanes than it needs, and each of their custodians owes it a bounded number of pieces.
//!
//! Invariant: all of this depends only on what the chain says of the slot.

use std::ops::RangeInclusive;

use larkspur_grid::{Axis, Context};

use crate::assignment::Band;
use crate::identity::{PublicKey, Validator, digest};
use crate::limits::lane_width;

/// The turns of a member's requests to one custodian for one lane. Each must be above the last, which
/// bounds their number and makes a replay useless.
pub const REQUEST_TURNS: RangeInclusive<u8> = 0..=127;
/// The same for its pings, which are requests for no pieces.
pub const PING_TURNS: RangeInclusive<u8> = 240..=255;

/// The lanes that make the blob: half of all.
pub fn lanes_needed(context: &Context) -> usize {
    context.side.data_columns() / usize::from(lane_width(context.side))
}

/// The lanes outside its own band in which `member` is owed pieces: as many as it needs, and about a
/// fifth more, so that it can pass over the weakest. A band's chance grows with its custodians.
pub fn lanes_owed(
    context: &Context,
    (member, key): (Validator, &PublicKey),
    custodians_of: impl Fn(Band) -> usize,
) -> Vec<u16> {
    let own = Band::assigned(context, key, Axis::Column).lanes();
    let (half, number) = (lanes_needed(context), member.0.to_le_bytes());
    let hashes: Vec<_> = (0..half.div_ceil(8) as u8)
        .map(|part| digest("larkspur stream lot v1", &[&context.randomness, &number, &[part]]))
        .collect();
    let lots = hashes.as_flattened().as_chunks().0.iter().map(|&lot| u16::from_le_bytes(lot));
    let weighted = |(lot, lane)| {
        let size = custodians_of(Band::of_lane(context, lane)).max(1) as u32;
        ((u32::from(lot) << 16) / size, lane)
    };
    let others = lots.zip(0..).take(2 * half).filter(|(_, lane)| !own.contains(lane));
    let mut lanes: Vec<_> = others.map(weighted).collect();
    lanes.sort_unstable();
    let needed = half.saturating_sub(own.len());
    lanes.into_iter().take(needed + needed.div_ceil(5)).map(|(_, lane)| lane).collect()
}

/// The pieces that each of a lane's `custodians` owes a member, if `needed` rebuild the lane. A tenth
/// of the custodians are enough.
pub fn pieces_owed(needed: usize, custodians: usize) -> usize {
    (10 * needed).div_ceil(custodians.max(1)).min(2 * needed) + 4
}
