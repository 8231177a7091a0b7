//! When the listener subscribes and pings. Safety must not depend on any of it.
//!
//! Times are milliseconds.

use larkspur_verdict::{Class, ROUND_TRIP_MAX};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::link::some_of;
use crate::millis;

/// The batches that a listener sends before it waits for [`Schedule::bulk_from`].
pub const BATCHES_FIRST: usize = 12;

/// The time between two of the single pings that it sends until its trains begin.
pub const FIRST_PING_GAP: f64 = 5.0;

/// How a listener spaces its batches.
#[derive(Clone, Copy, Debug)]
pub enum Spacing {
    /// They are this far apart, and the first goes at once.
    Gap(f64),
    /// They are spread `over` this time, and the first waits for this `share` of the gap between two.
    Spread { over: f64, share: f64 },
}

impl Spacing {
    /// The wait for the first of so many `batches`, and the time between two.
    pub fn wait_and_gap(self, batches: usize) -> (f64, f64) {
        match self {
            Self::Gap(gap) => (0.0, gap),
            Self::Spread { over, share } => {
                let gap = over / batches.max(1) as f64;
                (share * gap, gap)
            }
        }
    }
}

/// One listener's plan for a slot. Its moments are true times from the slot's start.
#[derive(Clone, Copy, Debug)]
pub struct Schedule {
    pub subscribes_from: f64,
    pub spacing: Spacing,
    /// When the batches after the [first few](BATCHES_FIRST) may go.
    pub bulk_from: f64,
    /// A batch that is sent before this moment asks for the delay that is left until then.
    pub leases_from: f64,
    pub pings_after_batch: u32,
    /// How many batches it sends a second time, if they have not been seen to leave in a round trip. A real
    /// member does so only in a small network.
    pub repeats: usize,
    /// Its subscriptions, as a multiple of those without which no window could pass.
    pub surplus: f64,
    /// How long after its leases begin it starts to send trains of pings, and the time between those.
    pub pings_after: f64,
    pub ping_gap: f64,
}

impl Schedule {
    /// The schedule of a real node of this `class`, from the protocol crate's `tuning::roll_call`.
    pub fn real(class: Class) -> Self {
        let (subscribes_from, over, leases_from, surplus, pings_per_s) = match class {
            Class::Member => (1750.0, 600.0, 0.0, 16.0, 1200.0),
            Class::Other => (200.0, 1650.0, 2650.0, 1.8, 400.0),
        };
        Self {
            subscribes_from,
            spacing: Spacing::Spread { over, share: 0.5 },
            bulk_from: 1750.0,
            leases_from,
            pings_after_batch: 16,
            repeats: if class == Class::Member { 3 } else { 0 },
            surplus,
            pings_after: millis(ROUND_TRIP_MAX),
            ping_gap: 1e3 / pings_per_s,
        }
    }

    /// A listener that sends its batches in one run, with no delay, just before it listens.
    pub fn undelayed(class: Class) -> Self {
        let (subscribes_from, gap, surplus, ping_gap) = match class {
            Class::Member => (1800.0, 12.0, 16.0, 1.0 / 1.2),
            Class::Other => (2750.0, 10.0, 2.0, 2.5),
        };
        Self {
            subscribes_from,
            spacing: Spacing::Gap(gap),
            bulk_from: f64::NEG_INFINITY,
            leases_from: f64::NEG_INFINITY,
            pings_after_batch: 20,
            repeats: usize::MAX,
            surplus,
            pings_after: millis(ROUND_TRIP_MAX),
            ping_gap,
        }
    }

    /// Draws a schedule for a listener by whose clock the slot starts at `start`. It is like the real
    /// one two times in three, and half of the time it has a pace of its own.
    pub fn draw(rng: &mut ChaCha8Rng, class: Class, start: f64) -> Self {
        let is_delayed = rng.random_ratio(2, 3);
        let mut it = if is_delayed { Self::real(class) } else { Self::undelayed(class) };
        it.subscribes_from = match rng.random_range(0..4) {
            0 => rng.random_range(0.0..3000.0),
            1 => start + some_of(rng, it.subscribes_from),
            _ => start + it.subscribes_from,
        };
        (it.bulk_from, it.leases_from) = (start + it.bulk_from, start + it.leases_from);
        if let Spacing::Spread { share, .. } = &mut it.spacing {
            *share = rng.random();
        }
        if rng.random() {
            return it;
        }
        if is_delayed {
            it.leases_from = start + rng.random_range(0.0..3200.0);
        }
        // It may listen long before its leases begin, when no witness owes it a word.
        let early = some_of(rng, it.leases_at() - it.subscribes_from);
        Self {
            spacing: Spacing::Gap(rng.random_range(5.0..60.0)),
            pings_after_batch: rng.random_range(1..=it.pings_after_batch),
            surplus: rng.random_range(1.0..16.0),
            pings_after: some_of(rng, it.pings_after) - early,
            ..it
        }
    }

    /// When its first leases begin, if it may subscribe when it means to.
    pub fn leases_at(&self) -> f64 {
        self.subscribes_from.max(self.leases_from)
    }
}
