//! The ground that follows from a count, a window and a node's other findings.

use larkspur_verdict::{Count, Findings, Ground, Listener, Silence, Window};

use crate::{PREMISES, TIMETABLE, announced_late, at, ms, poll_all, rng};

const COUNTED: Findings = Findings {
    has_samples: true,
    is_refuted: false,
    holds_blob: false,
    roll_call: Some(Ground::Counted),
};
const HELD: Findings = Findings { holds_blob: true, roll_call: None, ..COUNTED };
const SILENT: Findings = Findings { roll_call: Some(Ground::Silence), ..COUNTED };

fn listener(silence: Silence) -> Listener {
    Listener::new(Count::of_members(&mut rng(1), &PREMISES, (0..400).collect()), silence)
}

fn window() -> Window {
    let times = (TIMETABLE, announced_late(0));
    Window::new(&mut rng(1), &PREMISES, times, (0..1000).collect(), (100.0, ms(1)))
}

/// Subscribes and pings, and has a witness answer at once, in each of these `millis`.
fn hear_pongs(listener: &mut Listener, millis: std::ops::Range<i64>) {
    let window = listener.window().expect("the window is open");
    for now in millis {
        window.next_batch(at(now), std::time::Duration::ZERO);
        let witness = window.next_to_ping_behind_batch(at(now), 0).unwrap();
        window.ponged(witness, 0, at(now));
        let witness = window.next_train(at(now), &[1, 2]).unwrap();
        [1, 2].into_iter().for_each(|nonce| _ = window.ponged(witness, nonce, at(now)));
    }
}

/// A listener whose window will pass when it is judged.
fn in_silence() -> Listener {
    let mut listener = listener(Silence::Trust);
    listener.open(window());
    hear_pongs(&mut listener, 2000..3000);
    listener
}

fn count_yeses(listener: &mut Listener) {
    let count = listener.count().expect("the count goes on");
    for peer in poll_all(count) {
        count.said_yes(peer);
    }
}

#[test]
fn a_window_with_too_many_noes_passes_once_they_have_expired() {
    let mut listener = in_silence();
    (0..400).for_each(|witness| listener.window().unwrap().said_not_yet(witness, 0, at(2900)));
    listener.judge();
    assert_eq!((listener.ground(), listener.tally().unwrap().noes), (None, 400));
    assert!(listener.wants_window());
    hear_pongs(&mut listener, 3000..3400);
    listener.judge();
    assert_eq!(listener.ground(), Some(Ground::Silence));
    assert!(listener.window().is_none());
}

#[test]
fn each_window_is_judged_once() {
    let mut listener = in_silence();
    (0..400).for_each(|witness| listener.window().unwrap().said_not_yet(witness, 0, at(2900)));
    listener.judge();
    listener.window().unwrap().said_not_yet(400, 0, at(2900));
    listener.judge();
    assert_eq!(listener.tally().unwrap().noes, 400);
}

#[test]
fn a_count_goes_on_after_silence_as_the_better_ground() {
    let mut listener = in_silence();
    listener.judge();
    count_yeses(&mut listener);
    for _ in 0..2 {
        listener.judge();
        assert_eq!(listener.ground(), Some(Ground::Counted));
    }
}

#[test]
fn a_count_needs_no_window_and_ends_the_listening() {
    let mut listener = listener(Silence::Trust);
    listener.open(window());
    count_yeses(&mut listener);
    listener.judge();
    assert_eq!(listener.ground(), Some(Ground::Counted));
    assert!(listener.count().is_none() && listener.window().is_none());
}

#[test]
fn a_node_that_ignores_silence_takes_nothing_from_it() {
    assert!(!listener(Silence::Ignore).wants_window());
    let mut listener = in_silence();
    listener.ignore_silence();
    listener.judge();
    assert!(listener.ground().is_none() && !listener.wants_window());
}

#[test]
#[should_panic(expected = "wants_window")]
fn a_listener_has_one_window_at_most() {
    in_silence().open(window());
}

#[test]
fn there_is_no_ground_without_every_sample() {
    for findings in [HELD, COUNTED, SILENT] {
        assert!(findings.ground().is_some());
        assert_eq!(Findings { has_samples: false, ..findings }.ground(), None);
    }
}

#[test]
fn there_is_no_ground_once_the_header_is_refuted() {
    for findings in [HELD, COUNTED, SILENT].map(|it| Findings { is_refuted: true, ..it }) {
        assert!(findings.ground().is_none() && !findings.vouches());
    }
}

#[test]
fn samples_alone_are_no_ground_and_the_whole_blob_is_the_best() {
    assert_eq!(Findings { roll_call: None, ..COUNTED }.ground(), None);
    assert_eq!(Findings { holds_blob: true, ..SILENT }.ground(), Some(Ground::Held));
}

#[test]
fn a_member_vouches_only_on_its_count() {
    assert!(Findings { has_samples: false, ..COUNTED }.vouches());
    assert!(Findings { holds_blob: true, ..COUNTED }.vouches());
    assert!(!Findings { roll_call: None, ..HELD }.vouches());
    assert!(!Findings { holds_blob: true, ..SILENT }.vouches());
    assert!(!SILENT.vouches());
}

#[test]
fn grounds_and_settings_keep_their_names() {
    assert_eq!(Ground::ALL.map(|it| it.to_string()), ["held", "counted", "silence"]);
    for (silence, name) in [(Silence::Trust, "trust"), (Silence::Ignore, "ignore")] {
        assert_eq!((silence.to_string().as_str(), name.parse()), (name, Ok(silence)));
    }
    assert!("Trust".parse::<Silence>().is_err());
}
