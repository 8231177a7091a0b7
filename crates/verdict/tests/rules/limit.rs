//! How many noes a window may have, and what a listener assumes about the validators.

use larkspur_verdict::{Exposure, Limit, Premises};

use crate::PREMISES;

const SOUND: Exposure = Exposure { working: 1.0, subscribed: 5000, sent: 5000 };
const SMALL: Premises =
    Premises { validators: 256, colluders: 153, committee: 80, known: 255, bands: 4 };

fn allowed(exposure: Exposure) -> Option<u32> {
    Limit::new(&PREMISES).allowed(exposure)
}

#[test]
fn the_limit_is_pinned() {
    let limits = [
        allowed(SOUND),
        allowed(Exposure { working: 0.7, ..SOUND }),
        allowed(Exposure { subscribed: 2450, ..SOUND }),
        allowed(Exposure { subscribed: 650, sent: 650, ..SOUND }),
        Limit::new(&SMALL).allowed(Exposure { subscribed: 255, sent: 255, ..SOUND }),
    ];
    assert_eq!(limits, [309, 135, 81, 10, 9].map(Some));
}

#[test]
fn a_link_that_worked_for_less_of_the_window_allows_fewer_noes() {
    let limits =
        (4..=10).map(|tenths| allowed(Exposure { working: f64::from(tenths) / 10.0, ..SOUND }));
    let limits: Vec<_> = limits.collect();
    assert!(limits.is_sorted_by(|less, more| less < more), "{limits:?}");
}

#[test]
fn no_window_passes_if_all_of_its_working_time_may_have_been_empty() {
    for working in [0.0, 0.2, 0.35] {
        assert_eq!(allowed(Exposure { working, ..SOUND }), None);
    }
}

#[test]
fn no_window_passes_without_enough_subscriptions_and_a_thinner_view_takes_more() {
    let needed = [9999, 8000].map(|known| {
        let limit = Limit::new(&Premises { known, ..PREMISES });
        let passes = |share: f64| {
            let sent = (share * limit.subscriptions_min()) as u32;
            limit.allowed(Exposure { working: 1.0, subscribed: sent, sent }).is_some()
        };
        assert!(passes(1.1) && !passes(0.95) && !passes(0.0));
        limit.subscriptions_min()
    });
    assert!(needed[0] < needed[1]);
}

#[test]
fn each_choice_of_batches_that_colluders_had_lowers_the_limit() {
    let limits =
        [1000, 1100, 2000, 5000].map(|sent| allowed(Exposure { subscribed: 1000, sent, ..SOUND }));
    assert!(limits.is_sorted_by(|more, less| more > less), "{limits:?}");
}

#[test]
fn a_listener_may_know_every_colluder_and_some_of_the_rest_are_down() {
    let honest = |known| Premises { known, ..PREMISES }.honest();
    assert_eq!([5000, 6000, 8000, 9999].map(honest), [0, 0, 1750, 3499]);
}

#[test]
fn the_builder_withholds_the_bands_with_the_fewest_deniers() {
    // Any 65 of the 128 bands have 1,777 on average, and any three of the four have 66.
    assert_eq!((PREMISES.deniers(), SMALL.deniers()), (1351, 38));
}

#[test]
#[should_panic(expected = "is_power_of_two")]
fn premises_that_no_slot_has_are_refused() {
    Limit::new(&Premises { bands: 100, ..PREMISES });
}
