//! Every tuning number, with its unit and the reason for its value.
//!
//! The first group is part of the wire format: all nodes of a network must agree on it.

use std::time::Duration;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

// The shape of the grid's custody.

/// Columns in a band. A band is as slow as its share of honest custodians is low, and a wider band
/// has more custodians, so a less extreme share. It also doubles what each must receive.
pub const COLUMN_BAND_WIDTH: u16 = 4;
/// Rows in a band. Two cells of a column share one proof and one datagram.
pub const ROW_BAND_WIDTH: u16 = 2;
/// Strands in a row's worth of data. It makes a piece 1,024 B, which is all that a datagram holds.
pub const SPLIT: usize = 2;
/// Strands under one signature. A node checks a signature per batch, and each piece carries a path
/// within it.
pub const BATCH_STRANDS: usize = 32;

// The door.

/// The share of its uplink that a machine uses, leaving room for a clock that runs a little fast.
pub const PACER_SHARE: f64 = 0.995;
/// How far ahead of its uplink a machine sends: how late its timer may fire without idling the
/// link, and how long an urgent message may wait behind others.
pub const PACER_LEAD: Duration = ms(5);
/// A downlink that is busier than this share for long may be dropping datagrams.
pub const DROWNED_SHARE: f64 = 0.8;
/// How long is long: a full link exceeds this backlog after 60 ms, before a usual queue overflows.
pub const DROWNED_BACKLOG: Duration = ms(15);
/// Bytes sent to an address that is not validated, for each byte received from it, as in QUIC.
pub const AMPLIFICATION_MAX: usize = 3;
/// Datagrams in each of the door's own queues.
pub const DOOR_QUEUE_MAX: usize = 256;
/// Tags in a generation of the replay filter: several slots' worth of honest traffic.
pub const REPLAY_TAGS_MAX: usize = 28_000;
/// Peers that a view learns on top of its book before it forgets the oldest.
pub const PEERS_LEARNED_MAX: usize = 32_768;
/// Slots for which a book remembers who keeps what. Working it out again takes a hash per peer.
pub const ROSTERS_KEPT: usize = 4;
