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
//! 4. A header that is shown to one honest node gets to every denier in time, as `herald` says, or
//!    else that denier sees that its downlink is full. No denier forgets it.
//! 5. The adversary does not choose which of those datagrams are lost, and does not see them.
//!
//! Invariant: a window that the link was seen to work for less of never has a higher limit.

use crate::odds;
use crate::premises::{Premises, ln_budget};
use crate::timetable::{DEADLINE, Timetable};

/// The least chance that a "not yet" which is due while the link is seen to work is heard.
const HEARD_MIN: f64 = 0.65;
/// The steps in which a window is measured. A window is tried at each step.
pub(crate) const TICKS: usize = 40;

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

    /// The budget of each of the two bounds in each window. The herald has the third share.
    fn ln_budget(&self) -> f64 {
        ln_budget(3.0 * DEADLINE.div_duration_f64(self.timetable.window) * TICKS as f64)
    }

    /// The most noes that pass if the link was seen to work for this share of the window, or `None`
    /// if even no "no" at all would prove nothing.
    pub fn allowed(&self, working: f64) -> Option<u32> {
        assert!((0.0..=1.0).contains(&working));
        // A denier with another header speaks as often as one that lacks its columns.
        let heard = self.timetable.share() * working * HEARD_MIN;
        // The first bound takes the fewest deniers that any choice of bands leaves. The second takes
        // each choice apart, and is the better one where there are few bands.
        let (share, ln_choices) = (self.premises.unheld_share(), self.premises.ln_choices());
        let (honest, ln_budget) = (self.premises.honest(), self.ln_budget());
        odds::most_noes(self.deniers, heard, heard, ln_budget).max(odds::most_noes(
            honest,
            share * heard,
            share * heard,
            ln_budget - ln_choices,
        ))
    }
}
