//! The builder: its strands, its pages, and when it stops.

use std::time::Duration;

use super::ms;

/// Batches kept ready: enough to keep the link busy while the grid is being committed.
pub const BATCHES_AHEAD: usize = 8;
/// The builder's pause after it has sent what a healthy network needs: about as long as the three
/// hops take.
pub const SEEDING_PAUSE: Duration = ms(200);
/// The time that each blob's worth, or manifest's worth, takes beyond what the worst tolerated
/// adversary makes necessary.
pub const SPARE_TIME: Duration = ms(550);
/// The share of every band that must say "done" for the builder to stop. Liars alone are too few.
pub const DONE_SHARE: f64 = 0.9;
/// How many times each page is sent while seeding lasts. Once is enough if a third are honest.
pub const PAGE_PASSES: usize = 2;
