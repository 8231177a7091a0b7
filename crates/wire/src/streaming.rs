//! What a custodian owes a member's stream.
//!
//! A custodian cannot tell a colluding member's request from an honest one, and 240 colluders who
//! claimed every lane would take most of each uplink. So a public lottery owes each member only a few
//! more lanes than it needs, and each of their custodians owes it a bounded number of pieces.
//!
//! Invariant: all of this depends only on what the chain says of the slot.

use std::ops::RangeInclusive;

use larkspur_grid::{Axis, Context, SQUARE_STRANDS_MAX};

use crate::assignment::Band;
use crate::identity::{PublicKey, Validator, digest};
use crate::limits::{FIRST_VERSION, lane_width, strands_per_row};

/// The turns of a member's requests to one custodian for one lane. Each must be above the last, which
/// bounds their number and makes a replay useless.
pub const REQUEST_TURNS: RangeInclusive<u8> = 0..=127;
/// The same for its pings, which are requests for no pieces.
pub const PING_TURNS: RangeInclusive<u8> = 240..=255;

/// How many custodians a member may ping among those of the lanes that it needs, on average. It is owed a fifth more.
const PINGED_CUSTODIANS: u64 = 320;

/// Whether members may stream a blob that uses so many rows. A bit for each of its strands must fit a datagram.
pub fn is_streamable(context: &Context, used_rows: usize) -> bool {
    4 * used_rows * strands_per_row(context.side) <= SQUARE_STRANDS_MAX
}

/// The lanes that make the blob: half of all.
pub fn lanes_needed(context: &Context) -> usize {
    context.side.half() / usize::from(lane_width(context.side))
}

/// The lanes outside its own band in which `member` is owed pieces: as many as it needs, and about a
/// fifth more, so that it can pass over the weakest. A band's chance grows with its custodians.
pub fn lanes_owed(
    context: &Context,
    (member, key): (Validator, &PublicKey),
    custodians_of: impl Fn(Band) -> usize,
) -> Vec<u8> {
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

/// Whether `custodian`, which is one of a `crowd` in `lane`, answers the pings of `member` there.
///
/// A member needs only a hundred or so that do. Colluding members would draw pongs from all 6,000.
pub fn may_ping(
    context: &Context,
    member: Validator,
    (custodian, lane): (Validator, u8),
    crowd: usize,
) -> bool {
    if context.version == FIRST_VERSION {
        return true;
    }
    let [member, custodian] = [member, custodian].map(|number| number.0.to_le_bytes());
    let hash = digest("larkspur ping lot v1", &[&context.randomness, &member, &custodian, &[lane]]);
    let lot = u32::from_le_bytes(std::array::from_fn(|index| hash[index]));
    let pairs = (lanes_needed(context) * crowd).max(1) as u64;
    u64::from(lot) % pairs < PINGED_CUSTODIANS
}

/// The pieces that each of a lane's `custodians` owes a member, if `needed` rebuild the lane. A tenth
/// of the custodians are enough.
pub fn pieces_owed(needed: usize, custodians: usize) -> usize {
    (10 * needed).div_ceil(custodians.max(1)).min(2 * needed) + 4
}
