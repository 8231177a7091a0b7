//! One small test for each rule, which fails without it. `spec/roll-call.md` lists them by name.

mod count;
mod deal;
mod findings;
mod reach;
mod stakes;
mod timing;

use std::time::Duration;

use larkspur_verdict::{Count, Peer, Premises};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

/// A listener that knows everybody, at full size.
const PREMISES: Premises =
    Premises { validators: 10_000, colluders: 6000, committee: 400, known: 9999, bands: 128 };

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// Polls everybody that `count` has left. It gives up at some point, so that a bug cannot hang a test.
fn poll_all(count: &mut Count) -> Vec<Peer> {
    std::iter::from_fn(|| count.next_to_poll()).take(20_000).collect()
}

fn rng(seed: u64) -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(seed)
}
