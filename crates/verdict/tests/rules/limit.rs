//! How many noes a window may have, and what a listener assumes about the validators.

use larkspur_verdict::{Exposure, Limit, Premises, Timetable};

use crate::{PREMISES, TIMETABLE, ms};

const SOUND: Exposure = Exposure { working: 1.0, drawing: 1000.0, is_spoken: true };
const SMALL: Premises =
    Premises { validators: 256, colluders: 153, committee: 80, known: 255, bands: 4 };

fn allowed(exposure: Exposure) -> Option<u32> {
    Limit::new(&PREMISES, TIMETABLE).allowed(exposure)
}

#[test]
fn the_limit_is_pinned() {
    let few_bands = Limit::new(&SMALL, Timetable { lots: Timetable::LOTS, ..TIMETABLE });
    let limits = [
        allowed(SOUND),
        allowed(Exposure { working: 0.7, ..SOUND }),
        allowed(Exposure { is_spoken: false, ..SOUND }),
        few_bands.allowed(Exposure { drawing: 170.0, ..SOUND }),
        few_bands.allowed(Exposure { drawing: 170.0, is_spoken: false, ..SOUND }),
    ];
    assert_eq!(limits, [300, 195, 50, 9, 6].map(Some));
}

#[test]
fn a_link_that_worked_for_less_of_the_window_allows_fewer_noes() {
    let limits =
        (0..=10).map(|tenths| allowed(Exposure { working: f64::from(tenths) / 10.0, ..SOUND }));
    let limits: Vec<_> = limits.collect();
    assert!(limits[0].is_none() && limits.is_sorted_by(|less, more| less < more), "{limits:?}");
}

#[test]
fn no_window_passes_without_enough_polls_to_draw_a_rival_header() {
    assert_eq!(allowed(Exposure { drawing: 200.0, ..SOUND }), None);
    assert!(allowed(Exposure { drawing: 250.0, ..SOUND }).is_some());
}

#[test]
fn before_witnesses_speak_unasked_only_polled_deniers_are_heard() {
    assert!(allowed(Exposure { is_spoken: false, ..SOUND }) < allowed(SOUND));
}

#[test]
fn polls_count_for_no_more_than_the_unasked_words_of_flooded_witnesses() {
    let with = |drawing| allowed(Exposure { drawing, ..SOUND });
    assert_eq!(with(4000.0), with(9000.0));
}

#[test]
fn a_thinner_view_takes_more_polls_but_none_polls_a_witness_twice_in_a_lap() {
    let gap = |known, witnesses, surplus| {
        Limit::new(&Premises { known, ..PREMISES }, TIMETABLE).poll_gap(witnesses, surplus)
    };
    assert!(gap(8000, 4000, 2.0) < gap(9999, 4000, 2.0));
    assert_eq!(gap(9999, 100, 2.0), ms(4));
    for surplus in [1.0, 3.0] {
        let polls = TIMETABLE.window.div_duration_f64(gap(9999, 4000, surplus)) / surplus;
        let passes = |share| allowed(Exposure { drawing: share * polls, ..SOUND }).is_some();
        assert!(passes(1.0) && !passes(0.95));
    }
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
    Limit::new(&Premises { bands: 100, ..PREMISES }, TIMETABLE);
}
