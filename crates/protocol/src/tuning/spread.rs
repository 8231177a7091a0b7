//! Spreading the data: greetings, distributing, relaying and repair.

use std::ops::Range;
use std::time::Duration;

use super::ms;

// Greetings.

/// The time from a slot's announcement within which each node, at its own moment, greets.
pub const GREETING_SPAN: Duration = ms(1400);

// Distributing and relaying.

/// How many times its even share of a slot's strands, or of its pages, a node distributes.
pub const DISTRIBUTOR_SHARES_MAX: usize = 6;
/// A distributor's rounds if 60% may collude. They leave a band that is a fifth honest without 3% of the
/// pieces. A network with more honest validators takes fewer in proportion.
pub const ROUNDS: usize = 14;
/// A distributor's rounds in a thin view, where a band that is a fifth honest may seem only a
/// seventh so.
pub const ROUNDS_THIN: usize = 20;
/// The share of the validators' addresses below which a view is thin.
pub const THIN_VIEW: f64 = 0.95;
/// A distributor's rounds for a spare strand: one that the worst tolerated adversary should not
/// make necessary.
pub const ROUNDS_SPARE: usize = 5;
const _: () = assert!(ROUNDS <= ROUNDS_THIN && ROUNDS_THIN < larkspur_wire::ROUNDS_ACCEPTED);
/// Rounds that go before the distributor's own relaying.
pub const ROUNDS_URGENT: usize = 9;
/// The least time between rounds, which is also what a round takes on an uplink of 25 Mbit/s.
pub const ROUND_GAP_MIN: Duration = ms(55);
/// The most time between rounds: by then the copy from the last has reached nearly every mate.
pub const ROUND_GAP_MAX: Duration = ms(240);
/// A payload's slack, divided by this, is the time from its first round to its second.
pub const FIRST_GAPS_IN_SLACK: u32 = 4;
/// The slack of the first pages, which keeps their second round from duplicating their first.
pub const PAGE_SLACK: Duration = ms(900);
/// In a set with stakes, the most mates that get a chunk before the relay turns to the next. It is more
/// than a band has among 10,000 equals.
pub const FRONT_MATES_MAX: usize = 96;
/// How long a datagram must have waited in the socket to show a backlog.
pub const SOCKET_BACKLOG: Duration = ms(5);
/// In a set with stakes, the longest that a relay waits after such a datagram. A fresh one ends the wait.
pub const BACKLOG_PAUSE: Duration = ms(20);
/// How long after it has enough chunks a node still relays new ones, for mates that lost some.
pub const RELAY_LINGER: Duration = ms(40);
/// How many chunks beyond enough end that sooner. It is what comes in that time if only a third are honest.
pub const RELAY_SURPLUS: usize = 12;
/// How many copies of its own pieces a relay gets from mates, beyond one for every four pieces, before it waits for
/// earlier rounds. In a healthy slot it gets none, or one.
pub const RACES_BORNE: usize = 3;
/// The range from which a relay secretly draws the factor of each [wait](super::stream::ROUND_WAIT). A colluding
/// distributor knows every custodian's round, and could time its copies so that fixed waits all ended together.
pub const WAIT_FACTORS: Range<f32> = 0.4..1.8;
/// How long a strand is given to arrive before it counts against the supply.
pub const SUPPLY_LAG: Duration = ms(300);
/// The fewest strands from which the supply is judged.
pub const SUPPLY_STRANDS_MIN: u16 = 12;

// Repair.

/// The time between probes: a round trip to most mates.
pub const PROBE_GAP: Duration = ms(240);
/// The time between a starved node's requests. Shorter would mostly fetch chunks twice.
pub const PROBE_GAP_STARVED: Duration = ms(80);
/// How long a mate has had a chunk before a probe gets it. A newer one may still be on its way.
pub const PROBE_SETTLED: Duration = ms(330);
/// Mates asked at once, each for its own stripe of the indexes.
pub const PROBE_MATES: usize = 4;
/// How much likelier a mate is to be asked if it has been seen to deliver.
pub const DELIVERER_WEIGHT: f64 = 8.0;
/// How many of its latest chunks a node goes by when it judges whether it is starved.
pub const STARVED_WINDOW: usize = 64;
/// A node is starved if it had to ask for more than this share of its latest chunks. Plain loss
/// accounts for less.
pub const STARVED_SHARE: f64 = 0.2;
/// Chunks that a mate is served for one request, and in a slot for each lane of the band. The 14
/// honest custodians of a weak band can then make up for all that colluding relays keep from it.
pub const REPAIR_CHUNKS: usize = 32;
/// The custodians of the band that [`REPAIR_CHUNKS`] is meant for.
pub const REPAIR_CROWD: usize = 64;
