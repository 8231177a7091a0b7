//! What a listener assumes about the validators.
//!
//! 1. At most [`Premises::colluders`] of them collude. The listener may know every one of those.
//! 2. Who colludes and who is down do not depend on the slot's randomness.
//!    So the bands and the committee are uniform draws among them.

use crate::odds;

/// The chance, for one node and slot, that it passes a blob that cannot be rebuilt.
pub const ERROR_MAX: f64 = 1e-9;
/// The largest share of the validators that is honest and down. A count
/// [allows for](Premises::crashes) so many to crash after they have said "yes".
pub const DOWN_MAX: f64 = 0.05;

/// The logarithm of one quarter of [`ERROR_MAX`], shared among so many `tries`.
///
/// One quarter is for the counts of custodians, and one for a count of members. The rest is spare, or
/// goes to the draws of a set with stakes.
pub(crate) fn ln_budget(tries: f64) -> f64 {
    assert!(tries >= 1.0);
    (ERROR_MAX / 4.0 / tries).ln()
}

/// The sizes from which a listener's limits follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Premises {
    /// How many validators the slot has.
    pub validators: u32,
    /// How many of them may collude.
    pub colluders: u32,
    /// How many of them are in the committee.
    pub committee: u32,
    /// How many of them, besides itself, the listener knows. Only forecasts go by this, and no count does.
    pub known: u32,
    /// How many column bands the slot has. It is a power of two.
    pub bands: u16,
}

impl Premises {
    /// Whether a slot with so many column `bands` has a roll call. With two or fewer, a node's own
    /// columns are the whole blob.
    pub fn has_roll_call(bands: u16) -> bool {
        bands > 2
    }

    /// Panics unless these are the premises of a roll call.
    pub(crate) fn assert_valid(&self) {
        assert!(Self::has_roll_call(self.bands));
        assert!(self.known < self.validators && self.colluders <= self.validators);
        assert!(self.committee <= self.validators);
    }

    /// The fewest bands that have no honest holder if the blob cannot be rebuilt.
    pub(crate) fn unheld(&self) -> u32 {
        u32::from(self.bands) / 2 + 1
    }

    /// The logarithm of the number of ways to choose the unheld bands. The builder chooses after it
    /// has seen the assignment, so an error budget is shared among all of them.
    pub(crate) fn ln_choices(&self) -> f64 {
        odds::ln_choose(self.bands.into(), self.unheld())
    }

    /// The budget of one count of custodians, for each choice of the unheld bands.
    pub(crate) fn ln_budget_of_custodians(&self) -> f64 {
        ln_budget(f64::from(self.committee + 1)) - self.ln_choices()
    }

    /// How many crashes a count of custodians must [survive](crate::Count::surviving): all who may be down.
    pub fn crashes(&self) -> u32 {
        (DOWN_MAX * f64::from(self.validators)) as u32
    }

    /// The fewest of the known validators that are honest and stay up. Those that are down are taken
    /// to be as common among the honest ones that the listener knows as among the rest.
    pub fn honest(&self) -> u32 {
        let all_honest = f64::from(self.validators - self.colluders);
        let up = (all_honest - DOWN_MAX * f64::from(self.validators)) / all_honest;
        assert!(up < 1.0);
        (f64::from(self.known.saturating_sub(self.colluders)) * up) as u32
    }

    /// The chance that any one validator keeps one of a given choice of unheld bands.
    pub(crate) fn unheld_share(&self) -> f64 {
        f64::from(self.unheld()) / f64::from(self.bands)
    }
}
