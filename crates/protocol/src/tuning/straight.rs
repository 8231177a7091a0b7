//! Sending straight to the custodians: where that is done, and how it is paced.

use std::ops::Range;
use std::time::Duration;

use super::ms;

/// The most validators among whom pieces go straight. Each tells every other what it needs.
pub const VALIDATORS_MAX: usize = 2000;
/// The strands that a blob must have for each honest distributor. The last one takes its whole time after the
/// builder has sent it, so with fewer than two, relays were quicker.
pub const STRANDS_EACH_MIN: f64 = 2.0;
/// The share of the time until the deadline that one strand may take on the slowest uplink, if a blob has
/// fewer than that. It is about what the further hop of a relay takes.
pub const LONE_STRAND_SHARE: f64 = 0.15;
/// That uplink. The chain names only a downlink, which at home may be ten times as fast.
pub const HOME_UP_BITS_PER_S: f64 = 25e6;
/// About what a piece takes on the link when it goes straight.
pub const PIECE_LINK_BITS: u64 = 8 * 1220;

// A custodian.

/// How long before the slot a custodian, at its own moment, first says what it needs.
pub const NEED_BEFORE: Range<Duration> = ms(1000)..ms(2000);
/// The share of its downlink, or of what its thread has been seen to read, that a custodian asks for.
pub const INTAKE_SHARE: f64 = 0.92;
/// The time between two looks at its pace. A change costs a datagram to every validator.
pub const REVIEW_GAP: Duration = ms(100);
/// How long after it has said "enough" a custodian takes a further piece to show that this was lost.
pub const NEED_REPEAT: Duration = ms(400);
/// The pieces that a custodian keeps for want of their strands' proofs, from all senders together. Each
/// sender has its share by stake, and at least two strands' worth.
pub const ORPHANS_MAX: usize = 2048;
/// The share of a lane's pieces by which nearly every distributor that works has sent some.
pub const SUPPLIERS_KNOWN_AT: f64 = 0.6;
/// By how many percent the supply must be short of the whole, for a custodian to tell the distributors. Far ones
/// make a healthy network look about so much poorer at first. After that, a third as much of a change is told.
pub const SUPPLY_STEP: u8 = 24;
/// How long after its own last piece a member leaves a count that is sure to pass, before it streams.
pub const COUNT_AFTER_PIECES: Duration = ms(700);

// A distributor.

/// How long a distributor waits for "enough" once it has sent a custodian all that should suffice: a round trip
/// to nearly everybody, and the time by which far distributors are behind.
pub const ENOUGH_AWAITED: Duration = ms(400);
/// How long before the first part of a blob reaches a distributor it takes the custodians' clocks to have started.
/// That part has had to travel, and a downlink's queue has room for so much.
pub const CLOCK_LEAD: Duration = ms(40);
/// The most pieces that go to one custodian back to back. They are one packet to the kernel, and fit a policer's
/// bucket of 16 kB.
pub const RUN_MAX: usize = 8;
/// The time on a custodian's downlink that a run may take. At 25 Mbit/s that is 5 kB, which the
/// shallowest queues have room for.
pub const RUN_TIME: Duration = ms(2);
/// The most pieces that a distributor offers to send in a second. Its thread must also receive.
pub const PIECES_PER_S_MAX: u64 = 100_000;
/// How long a distributor sends no pieces after it has read one of its own from a backlog.
pub const READING_PAUSE: Duration = ms(1);
/// How long before the slot a distributor tells the builder of its room. It does so twice, in case one is lost.
pub const ROOM_BEFORE: [Duration; 2] = [ms(600), ms(300)];
/// The time of sending for which a distributor takes strands ahead: a round trip to a far builder, and
/// the time between two reports.
pub const ROOM_WINDOW: Duration = ms(400);

// The builder.

/// How long before a strand may leave the builder deals and codes it.
pub const DEALT_AHEAD: Duration = ms(60);
/// How much later than another a spare strand fits a distributor's room. By then the distributor has
/// been idle for a round trip, in which its custodians could have said that they have enough.
pub const SPARE_LAG: Duration = ms(700);
/// The share of the time between spare turns that is left out while too few strands have found room. Rich validators on
/// slow links leave most turns unused, and the others' then have to come sooner.
pub const TURNS_HASTE: f64 = 0.6;
/// The share of a distributor's room that pages may take besides.
pub const PAGES_SHARE: f64 = 0.5;
