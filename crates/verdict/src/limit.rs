//! How many noes a window may have: fewer than the deniers of a withheld blob would cause.
//!
//! Besides the [premises](crate::Premises), silence assumes:
//!
//! 1. At most [`DOWN_MAX`](crate::DOWN_MAX) of the validators are down. One that cannot hear
//!    the listener's pings, or cannot answer them, counts as down.
//! 2. The round trip to an honest witness is at most [`ROUND_TRIP_MAX`](crate::ROUND_TRIP_MAX), from
//!    when a subscription has left.
//! 3. Of all the words that are due in a window, the share that is missed while the link is seen to
//!    work is at most [`MISSED_MAX`]. A lost subscription, a lost word and a delay that grows all count
//!    against that. A listener notices loss only if it takes colluders' datagrams too.
//! 4. The adversary does not choose which datagrams are lost, and does not see those of honest peers.
//!
//! Invariant: a window that the link was seen to work for less of never has a higher limit.

use crate::odds;
use crate::premises::{Premises, ln_budget};
use crate::timetable::{LISTENING_MAX, WINDOW};

/// The greatest chance that a subscribed denier's word is missed although the link is seen to work. It
/// is a share of the whole window, because a delay that grows can empty any short stretch of it.
pub(crate) const MISSED_MAX: f64 = 0.35;
/// The steps in which a window is measured. A window is tried at each step.
pub(crate) const TICKS: usize = 40;
/// How many subscriptions are sent together, and are seen to leave together.
pub const BATCH: usize = 100;

/// How well a listener could hear in one window.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Exposure {
    /// The share of the window for which the link was seen to work.
    pub working: f64,
    /// The witnesses whose subscriptions were in force for all of it.
    pub subscribed: u32,
    /// How many subscriptions had been sent. Colluders may have had a say in which of them count.
    pub sent: u32,
}

/// The limit on a window's noes, for one listener in one slot.
#[derive(Clone, Copy, Debug)]
pub struct Limit {
    premises: Premises,
    deniers: u32,
    /// The budget of each of the two bounds in each window that a slot has time for.
    ln_budget: f64,
}

impl Limit {
    /// The limit of a listener with these `premises`.
    pub fn new(premises: &Premises) -> Self {
        premises.assert_valid();
        let windows = LISTENING_MAX.div_duration_f64(WINDOW) * TICKS as f64;
        Self {
            premises: *premises,
            deniers: premises.deniers(),
            ln_budget: ln_budget(2.0 * windows),
        }
    }

    /// The most noes that pass, or `None` if even no "no" at all would prove nothing.
    pub fn allowed(&self, Exposure { working, subscribed, sent }: Exposure) -> Option<u32> {
        assert!(
            (0.0..=1.0).contains(&working) && subscribed <= sent && sent <= self.premises.known
        );
        if working <= MISSED_MAX || subscribed == 0 {
            return None;
        }
        let heard = (working - MISSED_MAX) * f64::from(subscribed) / f64::from(self.premises.known);
        // Colluders see how many of a batch came to them, and could answer the pings of only those
        // batches that have few honest witnesses. So each choice of batches is a further try.
        let [chosen, batches] = [subscribed, sent].map(|it| it.div_ceil(BATCH as u32));
        let ln_budget = self.ln_budget - odds::ln_choose(batches, chosen) - f64::from(batches).ln();
        // The first bound takes the fewest deniers that any choice of bands leaves. The second takes
        // each choice apart, and is the better one where there are few bands.
        let (share, ln_choices) = (self.premises.unheld_share(), self.premises.ln_choices());
        let by_deniers = odds::fewest(self.deniers, heard, ln_budget);
        let by_choice = odds::fewest(self.premises.honest(), share * heard, ln_budget - ln_choices);
        by_deniers.max(by_choice).checked_sub(1)
    }

    /// The subscriptions without which no window can pass. A thinner view takes more.
    pub fn subscriptions_min(&self) -> f64 {
        -self.ln_budget * f64::from(self.premises.known)
            / (f64::from(self.deniers) * (1.0 - MISSED_MAX))
    }
}
