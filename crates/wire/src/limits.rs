//! The numbers that are part of the wire format. All nodes of a network must agree on them.

use std::net::SocketAddr;

use larkspur_grid::{CELL_BYTES, PIECE_BYTES_MAX, Side};

use crate::chain::share::Share;

/// Columns in a lane, which is also the narrowest band. No grid has more than 128 lanes.
pub const fn lane_width(side: Side) -> u16 {
    if side.get() <= Side::FULL.get() { 4 } else { 8 }
}

/// How many shards a cell is cut into, and so how many strands each used row of the grid makes.
/// A piece then has 1,024 B, which with its proof is all that a datagram holds.
pub const fn strands_per_row(side: Side) -> usize {
    lane_width(side) as usize * CELL_BYTES / PIECE_BYTES_MAX
}

/// The most adjacent cells that one request for samples names. They lie within one lane.
pub const ASK_CELLS_MAX: u16 = 4;
/// The lane under which a request for repair names the pages of the manifest. No grid has so many.
pub const MANIFEST_LANE: u8 = u8::MAX;
/// Strands under one signature. A node checks a signature per batch, and each piece carries a path
/// within it.
pub const BATCH_STRANDS: usize = 32;
/// The most indexes that one request for repair has a bit for, unless they all fit a datagram.
pub const REPAIR_WINDOW: usize = 8192;

/// The fewest validators for each column band.
///
/// A band with few custodians may by chance have very few honest ones, and then it is slow. More
/// custodians make that rarer, but need wider bands, so each must receive more.
pub const BAND_CUSTODIANS: u32 = 64;
/// In a set with stakes, the custodians of a band that are honest and up, on average, in thousandths of
/// [`BAND_CUSTODIANS`]. That is 19, and the weakest of 128 bands then has about 9.
pub const HONEST_CUSTODIANS_THOUSANDTHS: u16 = 300;
/// [`larkspur_verdict::DOWN_MAX`] in thousandths, for rules that are worked out in integers.
pub const DOWN_THOUSANDTHS: u16 = (1000.0 * larkspur_verdict::DOWN_MAX) as u16;
/// The most column bands that a validator keeps for another reason than its stake. Four of 128 fit a home
/// link, and a builder who withholds half of the bands can serve only one such validator in 18.
pub const BANDS_OF_POOREST_MAX: u16 = 4;
/// The most column bands that a validator keeps, unless a few have so much of the stake that the bands would
/// lack custodians. Their pieces come at about 400 Mbit/s, and twice that overran a link of 1 Gbit/s.
pub const BANDS_OF_RICHEST: u16 = 32;
/// The share of colluders up to which the honest validators alone can make a count. Version 2 then shares each blob out.
pub const SHARING_COLLUDERS_MAX: Share = Share::from_thousandths(350).unwrap();
/// The fewest seats that other nodes count, in a set with duties. With fewer, the honest members too often
/// have too few by chance, so those nodes count custodians.
pub const SEATS_COUNTED_MIN: usize = 300;

/// The most datagrams that one request for pages or cells is answered with: a burst of 20 KB.
pub const REQUEST_DATAGRAMS_MAX: u16 = 16;
/// The bytes of padding with which a request for pages or cells pays for each datagram that it asks
/// for. A request for the most that is allowed then fills a datagram.
pub const DATAGRAM_PRICE_BYTES: usize = 80;
/// At most how many custodians of each column band, on average, are assigned to serve one asker its cells.
/// If only a quarter of the validators are honest and known to the asker, four bands in five still
/// have such a custodian for it, and it needs only half of the bands.
pub const ASSIGNED_SERVERS: u64 = 6;
/// The most custodians of each column band that owe a node outside the committee its samples. They are neighbours in the
/// [lottery](crate::lottery). Where 35% of 10,000 are honest, one slot in 280 has so many in a row that are not.
pub const SAMPLE_SERVERS: u64 = 32;
/// How many rows a committee member may rebuild before the deadline from cells that its assigned
/// servers owe it.
pub const ROWS_OWED: usize = 4;
/// How many of a distributor's rounds a custodian agrees to relay in.
///
/// It is more than an honest distributor makes, because a custodian can work out its round only
/// roughly, and a distributor skips the custodians whose addresses it lacks.
pub const ROUNDS_ACCEPTED: usize = 24;

/// The first byte of every datagram. It names the envelopes and the layouts, which are the same in
/// every version of the protocol so far.
pub const VERSION: u8 = 1;
/// The version of the protocol that a validator set has if it names none.
pub const FIRST_VERSION: u8 = 1;
/// The newest version of the protocol. This program implements it and every earlier one.
pub const LATEST_VERSION: u8 = 2;

/// The highest slot number that a datagram can name. At one slot in 12 s it is 1,600 years away.
pub const SLOT_NUMBER_MAX: u64 = u32::MAX as u64;

/// The IPv4 and UDP headers, which count against a link like any other byte.
pub const HEADERS_BYTES: usize = 28;

/// The IP and UDP headers of a datagram to or from `address`. IPv6's are 20 B longer.
pub const fn headers_bytes(address: SocketAddr) -> usize {
    if address.is_ipv6() { HEADERS_BYTES + 20 } else { HEADERS_BYTES }
}

/// What the envelope of a validator's datagram adds to its message.
pub(crate) const PEER_OVERHEAD_BYTES: usize = 21;

/// The largest payload that fits a 1,500 B packet, and so the longest datagram that is taken.
pub const DATAGRAM_BYTES_MAX: usize = 1500 - HEADERS_BYTES;

/// The longest datagram that is sent about a slot of this `version`. From the second on, it fits a path of
/// 1,400 B in both IP families.
pub const fn sent_bytes_max(version: u8) -> usize {
    if version == FIRST_VERSION { DATAGRAM_BYTES_MAX } else { 1352 }
}

/// The most of a strand that one datagram carries in a slot of this `version`. The erasure code wants a
/// multiple of 64.
pub const fn seed_shard_bytes_max(version: u8) -> usize {
    if version == FIRST_VERSION { 1408 } else { 1280 }
}
