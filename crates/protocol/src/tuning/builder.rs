//! The builder: its strands, its pages, and when it stops.

use std::time::Duration;

use super::ms;

/// The most of a strand that one datagram carries. The erasure code wants a multiple of 64.
pub const SEED_SHARD_BYTES_MAX: usize = 1408;
/// The loss for which a strand's parity is sized. At twice as much, one strand in 16 is lost.
pub const SEED_LOSS: f64 = 0.015;
/// Batches kept ready: enough to keep the link busy while the grid is being committed.
pub const BATCHES_AHEAD: usize = 8;
/// The least time between strands. A faster builder would only fill the nodes' downlinks.
pub const STRAND_GAP_MIN: Duration = Duration::from_micros(560);
/// Spinners to be that are greeted again at the start, in multiples of the strands needed.
pub const RECALL_SEATS: usize = 4;
/// When those that have not answered are passed over. Losing a slow one is no loss.
pub const RECALL_WAIT: Duration = ms(250);
/// The share of every band that must say "done" for the builder to stop. Liars alone are too few.
pub const DONE_SHARE: f64 = 0.9;
/// A strand that leaves later than this before the deadline cannot lead to a verdict in time.
pub const SEEDING_ENDS_BEFORE: Duration = ms(300);
/// Manifests' worth of pages that go out at once: enough if nearly everybody is honest.
pub const PAGES_AT_ONCE: f64 = 1.4;
/// The time over which each further manifest's worth goes out.
pub const PAGE_GAP: Duration = ms(130);
/// How many spinners each page is given to, at most, while seeding lasts.
pub const PAGE_ROUNDS: usize = 2;
