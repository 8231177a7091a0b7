//! Which grounds a view is wide enough for. This informs operators, and no verdict rests on it.

use crate::class::{Class, Question};
use crate::odds;
use crate::premises::{DOWN_MAX, Premises, ln_budget};

/// The share of their turns in which the poorer bands have a custodian, at the size that counts best.
const POORER_BANDS: f64 = 0.97;

/// The grounds on which a node could pass a slot of any size, with the peers that it knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reach {
    /// Whether it can have the whole blob by the deadline: because its own columns are the blob, or
    /// because it is a member and streams it. Neither asks more of its view than custodians to fetch from.
    pub held: bool,
    /// Whether a count passes when all the validators that are up say "yes".
    pub counted: bool,
}

/// The grounds that a listener of this `class` can reach, if the peers that it knows are spread
/// evenly over the bands and the committee.
pub fn reach(premises: &Premises, class: Class) -> Reach {
    if !Premises::has_roll_call(premises.bands) {
        return Reach { held: true, counted: false };
    }
    Reach { held: class == Class::Member, counted: can_count(premises, class) }
}

fn can_count(premises: &Premises, class: Class) -> bool {
    let Premises { validators, colluders, committee, known, .. } = *premises;
    let (turns, yes_share, ln_budget) = match class.counts(committee) {
        Question::Member => (committee, 1.0, ln_budget(committee.into())),
        _ => {
            let turns = premises.unheld_share() * f64::from(validators);
            let tries = (committee + 1) * validators / u32::from(premises.bands);
            (turns as u32, POORER_BANDS, ln_budget(tries.into()) - premises.ln_choices())
        }
    };
    let yeses =
        f64::from(turns) * yes_share * (1.0 - DOWN_MAX) * f64::from(known) / f64::from(validators);
    // A count of members inherits their margin.
    let counts_custodians = class.counts(committee) == Question::Custodian;
    let crashes = if counts_custodians { premises.crashes() } else { 0 };
    let lasting = (yeses as u32).saturating_sub(crashes);
    odds::ln_at_least(lasting, turns, colluders, validators) <= ln_budget
}
