//! Which grounds a view is wide enough for. This informs operators, and no verdict rests on it.

use crate::odds;
use crate::premises::{DOWN_MAX, Premises, ln_budget};
use crate::timetable::{Class, Question, Timetable};
use crate::window::Limit;

/// The share of a window for which a sound link is seen to work when only honest witnesses answer.
const WORKING: f64 = 0.85;

/// The grounds on which a node could pass a slot of any size, with the peers that it knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reach {
    /// Whether its own columns are the whole blob, so that it needs no roll call.
    pub held: bool,
    /// Whether a count passes when all the validators that are up say "yes".
    pub counted: bool,
    /// Whether a window passes when nobody says "not yet".
    pub silence: bool,
}

/// The grounds that a listener of this `class` can reach, if the peers that it knows are spread
/// evenly over the bands and the committee.
pub fn reach(premises: &Premises, class: Class) -> Reach {
    if !Premises::has_roll_call(premises.bands) {
        return Reach { held: true, counted: false, silence: false };
    }
    Reach { held: false, counted: can_count(premises, class), silence: can_listen(premises, class) }
}

fn can_count(premises: &Premises, class: Class) -> bool {
    let Premises { validators, colluders, committee, known, bands } = *premises;
    let (share, ln_budget) = match class.counts(committee) {
        Question::Member => {
            (f64::from(committee) / f64::from(validators), ln_budget(committee.into()))
        }
        _ => {
            // The poorer half of the bands have about a tenth fewer custodians than the average.
            let share = 0.9 * f64::from(premises.unheld()) / f64::from(bands);
            (share, ln_budget(f64::from(100 * (committee + 1))) - premises.ln_choices())
        }
    };
    let polled = share * f64::from(known);
    let yeses = polled * (1.0 - DOWN_MAX);
    odds::ln_at_least(yeses as u32, polled as u32, colluders.min(known), known) <= ln_budget
}

fn can_listen(premises: &Premises, class: Class) -> bool {
    let timetable = Timetable::new(class, premises.validators);
    let witnesses =
        f64::from(premises.known) * f64::from(timetable.lots) / f64::from(Timetable::LOTS);
    let polls = witnesses * timetable.window.div_duration_f64(timetable.lap_min());
    Limit::new(premises, timetable).allowed(WORKING, WORKING, WORKING * polls).is_some()
}
