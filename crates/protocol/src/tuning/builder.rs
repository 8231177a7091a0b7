//! The builder: its strands, its pages, and when it stops.

use std::time::Duration;

use super::ms;

/// Batches kept ready: enough to keep the link busy while the grid is being committed.
pub const BATCHES_AHEAD: usize = 8;
/// The seeds of one strand that leave back to back: 6 kB, which the shallowest queues have room for. They are
/// one packet to the kernel, so fewer would cost more of the processor.
pub const SEED_RUN: usize = 4;
/// The rate at which one strand is sent, beside as many others as fill the uplink. It is that of the slowest
/// downlinks, so that no queue builds up before a distributor. A strand of a full grid then takes 23 ms.
pub const STRAND_BITS_PER_S: u64 = 25_000_000;
/// The builder's pause after it has sent what a healthy network needs: about as long as the three
/// hops take.
pub const SEEDING_PAUSE: Duration = ms(200);
/// The time within which the builder may send all that the worst tolerated adversary makes
/// necessary. After the pause, that is a pace of 10 Gbit/s for a full blob.
pub const SEEDING_SPAN: Duration = ms(270);
/// The time that each further blob's worth, or manifest's worth, takes after [`SEEDING_SPAN`].
pub const SPARE_TIME: Duration = ms(550);
/// The share of every band that must say "done" for the builder to stop. Liars alone are too few.
pub const DONE_SHARE: f64 = 0.9;
/// A strand that leaves later than this before the deadline cannot lead to a verdict in time.
pub const SEEDING_ENDS_BEFORE: Duration = ms(300);
/// How many times each page is sent while seeding lasts. Once is enough if a third are honest.
pub const PAGE_PASSES: usize = 2;
