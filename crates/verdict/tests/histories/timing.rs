//! How a node's sense of time is wrong. Times are true milliseconds from the slot's start.

use std::time::Duration;

use larkspur_verdict::{Moment, Start};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::link::some_of;
use crate::millis;

const CHAIN: larkspur_verdict::Timing = larkspur_verdict::Timing::DEFAULT;

/// How far apart two clocks may be, if a chain's announcements go by one of them.
const SKEW_MAX: f64 = 3000.0;
/// How late a chain may announce the slot to a witness.
const LAG_MAX: f64 = 5000.0;
/// What a right clock reads when the slot starts.
const START: f64 = 100_000.0;

/// How one node's sense of time is wrong.
#[derive(Clone, Copy, Debug)]
pub enum Timing {
    /// Its clock is right, and its chain announces the slot this much too late.
    Lags(f64),
    /// Its chain is on time, and its clock is this far ahead.
    Ahead(f64),
    /// Its clock is this far ahead, and its chain announces the slot by the same clock.
    Skewed(f64),
}

impl Timing {
    /// A node that has no fault.
    pub const RIGHT: Self = Self::Lags(0.0);

    /// Draws a listener's timing.
    pub fn of_listener(rng: &mut ChaCha8Rng) -> Self {
        Self::draw(rng, 9000.0)
    }

    /// Draws the timing of a witness that keeps the assumptions of this `listener`.
    pub fn of_witness(rng: &mut ChaCha8Rng, listener: Self) -> Self {
        match Self::draw(rng, LAG_MAX) {
            Self::Skewed(lead) => {
                let theirs = listener.lag_and_lead().1.clamp(-SKEW_MAX, SKEW_MAX);
                Self::Skewed(lead.clamp(theirs - SKEW_MAX, theirs + SKEW_MAX))
            }
            timing => timing,
        }
    }

    fn draw(rng: &mut ChaCha8Rng, lag_max: f64) -> Self {
        match rng.random_range(0..7) {
            0 => Self::Lags(some_of(rng, lag_max)),
            1 => Self::Ahead(rng.random_range(-1500.0..1500.0)),
            2 => Self::Ahead(rng.random_range(-7000.0..7000.0)),
            3 => Self::Skewed(some_of(rng, 2.0 * SKEW_MAX) - SKEW_MAX),
            _ => Self::RIGHT,
        }
    }

    fn lag_and_lead(self) -> (f64, f64) {
        match self {
            Self::Lags(lag) => (lag, 0.0),
            Self::Ahead(lead) => (0.0, lead),
            Self::Skewed(lead) => (-lead, lead),
        }
    }

    /// What its clock reads `at` a true time.
    pub fn clock(self, at: f64) -> Moment {
        Duration::from_micros(((START + at + self.lag_and_lead().1) * 1e3) as u64)
    }

    /// The true time at which its clock reads `moment`.
    pub fn when(self, moment: Moment) -> f64 {
        millis(moment) - START - self.lag_and_lead().1
    }

    /// When it learns of the slot.
    pub fn announced_at(self) -> f64 {
        self.lag_and_lead().0 - millis(CHAIN.notice())
    }

    /// The slot's start as it sees it.
    pub fn start(self) -> Start {
        Start::new(Self::RIGHT.clock(0.0), self.clock(self.announced_at()), CHAIN)
    }

    /// The start for a node that wrongly takes no notice of when it was told.
    pub fn start_by_clock_alone() -> Start {
        Self::RIGHT.start()
    }
}
