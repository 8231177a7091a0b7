//! How many noes a window may have: fewer than the deniers of a withheld blob would cause.
//!
//! Besides the [premises](crate::Premises), silence assumes:
//!
//! 1. At most [`DOWN_MAX`](crate::DOWN_MAX) of the validators are down. The honest ones that the
//!    listener knows have its address throughout the slot.
//! 2. At every honest node, the clock is right or the chain announces the slot on time, and the clock
//!    does not step unnoticed.
//! 3. While the link is seen to work, each "not yet" that is due unasked in a window arrives in it
//!    with a chance of [`HEARD_MIN`]. Loss, and a delay that grows, both count against that.
//! 4. A poll that is seen to leave draws its answer within [`ROUND_TRIP_MAX`](crate::ROUND_TRIP_MAX)
//!    of leaving with a chance of [`DRAWN_MIN`], or else that witness sees that its downlink is full. Apart from
//!    stalls of the listener's uplink, round trips change once at most in a window and just before it.
//! 5. The adversary does not choose which of those datagrams are lost, and does not see them.
//!
//! Invariant: a window that the link was seen to work for less of never has a higher limit.

use std::time::Duration;

use crate::odds;
use crate::premises::{Premises, ln_budget};
use crate::timetable::{DEADLINE, Timetable};

/// The least chance that a "not yet" which is due while the link is seen to work is heard.
const HEARD_MIN: f64 = 0.65;
/// The least chance that a poll which is seen to leave draws an honest witness's answer.
const DRAWN_MIN: f64 = 0.9;
/// The steps in which a window is measured. A window is tried at each step.
pub(crate) const TICKS: usize = 40;

/// How well a listener could hear in one window.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Exposure {
    /// The share of the window for which the link was seen to work.
    pub working: f64,
    /// The polls that can have drawn their answers while it did.
    pub drawing: f64,
    /// Whether the witnesses were surely speaking unasked for all of it. If not, a denier is only
    /// heard if it is polled.
    pub is_spoken: bool,
}

/// The limit on a window's noes, for one listener in one slot.
#[derive(Clone, Copy, Debug)]
pub struct Limit {
    premises: Premises,
    timetable: Timetable,
    deniers: u32,
}

impl Limit {
    /// The limit of a listener with these `premises`, whose witnesses keep this `timetable`.
    pub fn new(premises: &Premises, timetable: Timetable) -> Self {
        premises.assert_valid();
        Self { premises: *premises, timetable, deniers: premises.deniers() }
    }

    /// The budget of each of the two bounds in each window that a slot has time for.
    fn ln_budget(&self) -> f64 {
        ln_budget(2.0 * DEADLINE.div_duration_f64(self.timetable.window) * TICKS as f64)
    }

    /// The chance that one poll draws the answer of one given denier.
    fn drawn_by_one(&self) -> f64 {
        DRAWN_MIN / f64::from(self.premises.known.max(1))
    }

    /// The most noes that pass, or `None` if even no "no" at all would prove nothing.
    pub fn allowed(&self, Exposure { working, drawing, is_spoken }: Exposure) -> Option<u32> {
        assert!((0.0..=1.0).contains(&working) && drawing >= 0.0);
        let spoken = self.timetable.share() * working * HEARD_MIN;
        // A flooded witness gets no poll, and speaks unasked in its place.
        let drawn = f64::min(drawing * self.drawn_by_one(), spoken);
        let heard = if is_spoken { spoken } else { drawn };
        // The first bound takes the fewest deniers that any choice of bands leaves. The second takes
        // each choice apart, and is the better one where there are few bands.
        let (share, ln_choices) = (self.premises.unheld_share(), self.premises.ln_choices());
        let (honest, ln_budget) = (self.premises.honest(), self.ln_budget());
        odds::most_noes(self.deniers, heard, drawn, ln_budget).max(odds::most_noes(
            honest,
            share * heard,
            share * drawn,
            ln_budget - ln_choices,
        ))
    }

    /// The time between two polls of so many `witnesses`, for a listener that wants a window to have
    /// `surplus` times the polls without which none can pass. A thinner view takes more polls.
    pub fn poll_gap(&self, witnesses: u32, surplus: f64) -> Duration {
        let polls = surplus * -self.ln_budget() / (f64::from(self.deniers) * self.drawn_by_one());
        self.timetable.window.div_f64(polls).max(self.timetable.lap_min() / witnesses.max(1))
    }
}
