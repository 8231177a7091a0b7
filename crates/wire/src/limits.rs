//! The numbers that are part of the wire format. All nodes of a network must agree on them.

/// Columns in a lane, which is also the narrowest band.
pub const LANE_WIDTH: u16 = 4;
/// The lane under which a request for repair names the pages of the manifest. No grid has so many.
pub const MANIFEST_LANE: u8 = u8::MAX;
/// Strands in a row's worth of data. It makes a piece 1,024 B, which is all that a datagram holds.
pub const SPLIT: usize = 2;
/// Strands under one signature. A node checks a signature per batch, and each piece carries a path
/// within it.
pub const BATCH_STRANDS: usize = 32;
/// The most of a strand that one datagram carries. The erasure code wants a multiple of 64.
pub const SEED_SHARD_BYTES_MAX: usize = 1408;
/// Mates that fit one list.
pub const MATES_LISTED_MAX: usize = 320;
/// Contacts that fit one datagram, even if all their addresses are IPv6.
pub const INTRODUCTIONS_MAX: usize = 48;

/// The fewest validators for each column band. A band is as slow as its share of honest custodians
/// is low, and more custodians have a less extreme share. But each must then receive more.
pub const BAND_CUSTODIANS: u32 = 64;

/// The most datagrams that one request for pages or cells is answered with: a burst of 20 KB.
pub const REQUEST_DATAGRAMS_MAX: u16 = 16;
/// The bytes that a request for pages or cells must have for each datagram that it asks for. A full
/// request then fills a datagram.
pub const DATAGRAM_PRICE_BYTES: usize = 80;
/// Custodians of each column band that owe one asker its cells. Where a quarter are honest and
/// known, four bands in five have one who is, and half would do.
pub const ASSIGNED_SERVERS: u64 = 6;
/// Custodians of each column band, on average, that owe a node outside the committee its samples.
/// Where 35% are honest, all but 0.3% of the nodes have an honest one for every sample.
pub const SAMPLE_SERVERS: u64 = 28;
/// The rows for which a member's assigned servers owe it cells before the deadline.
pub const ROWS_OWED: usize = 4;
/// The rounds of greetings before a slot, and so the most lists of one mate that a node answers.
pub const GREETING_ROUNDS: u32 = 5;
/// The rounds of a distributor in which a custodian accepts being asked to relay. It has room to
/// spare, because a custodian knows its round only to within a few, and a distributor passes over
/// the custodians whose addresses it lacks.
pub const ROUNDS_ACCEPTED: usize = 24;

/// The version of the protocol that this program implements. Every datagram begins with it.
pub const VERSION: u8 = 1;

/// The highest slot number that a datagram can name. At one slot in 12 s it is 1,600 years away.
pub const SLOT_NUMBER_MAX: u64 = u32::MAX as u64;

/// The IPv4 and UDP headers, which count against a link like any other byte.
pub const HEADERS_BYTES: usize = 28;

/// The largest payload that fits a 1,500 B packet.
pub const DATAGRAM_BYTES_MAX: usize = 1500 - HEADERS_BYTES;
