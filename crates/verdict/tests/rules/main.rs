//! One small test for each rule, which fails without it. `spec/roll-call.md` lists them by name.
//!
//! They keep a timetable of their own, so that tuning the real one changes a single test:
//! `timetable::the_timetable_is_pinned`.

mod count;
mod limit;
mod listener;
mod pings;
mod reach;
mod stakes;
mod timetable;
mod timing;
mod window;
mod witness;

use std::time::Duration;

use larkspur_verdict::{Count, Moment, Peer, Premises, Start, Timetable, Timing};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

/// A listener that knows everybody, at full size.
const PREMISES: Premises =
    Premises { validators: 10_000, colluders: 6000, committee: 400, known: 9999, bands: 128 };

/// Columns are overdue only after the deadline, for 3,000 ms.
const TIMETABLE: Timetable =
    Timetable { lease: ms(3000), overdue: ms(5000), lots: Timetable::LOTS / 2, pings: 20 };

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// What the node's clock reads so many milliseconds after the time at which the slot is due.
fn at(millis: i64) -> Moment {
    ms((100_000 + millis) as u64)
}

/// The start of a slot that was announced so many milliseconds later than the node's clock expected.
/// Either the chain lags or the clock is ahead, and the node cannot tell which.
fn announced_late(millis: i64) -> Start {
    Start::new(at(0), at(millis) - Timing::DEFAULT.notice(), Timing::DEFAULT)
}

/// Polls everybody that `count` has left. It gives up at some point, so that a bug cannot hang a test.
fn poll_all(count: &mut Count) -> Vec<Peer> {
    std::iter::from_fn(|| count.next_to_poll()).take(20_000).collect()
}

fn rng(seed: u64) -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(seed)
}
