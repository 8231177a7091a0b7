//! What a node must say, to whom, and for how long.

use larkspur_verdict::Standing::{self, Down, Holds, Lacks};
use larkspur_verdict::{Peer, TRAIN_MAX, Witness};

use crate::{TIMETABLE, announced_late, at};

const SUBSCRIBER: Peer = 1;
const STRANGER: Peer = 2;

type Word = Option<Standing<&'static str>>;

fn witness(standing: Standing<&'static str>) -> Witness<&'static str> {
    let mut witness = Witness::new(TIMETABLE, announced_late(0));
    witness.stand(standing);
    witness
}

/// A witness that has a subscription to the header "ours", for a lease from 500 ms.
fn subscribed(standing: Standing<&'static str>) -> Witness<&'static str> {
    let mut witness = witness(standing);
    assert!(witness.subscribe(SUBSCRIBER, "ours", at(500)));
    witness
}

fn may_speak(witness: &Witness<&'static str>, millis: i64) -> bool {
    witness.speaks_next(at(millis)) == Some(at(millis))
}

/// What `listener` hears in its turn, from a caller that takes turns only while there may be words.
fn word(witness: &Witness<&'static str>, listener: Peer, millis: i64) -> Word {
    let word = witness.word(listener, at(millis));
    assert!(word.is_none() || may_speak(witness, millis));
    word
}

#[test]
fn a_node_says_yes_only_to_the_header_that_it_holds() {
    let vouches = [Holds("ours"), Holds("rival"), Lacks, Down].map(|it| it.vouches_for("ours"));
    assert_eq!(vouches, [true, false, false, false]);
}

#[test]
fn a_witness_that_lacks_its_columns_says_so_to_its_subscribers() {
    let mut witness = Witness::new(TIMETABLE, announced_late(0));
    assert!(!may_speak(&witness, 500) && *witness.timetable() == TIMETABLE);
    witness.subscribe(SUBSCRIBER, "ours", at(500));
    assert_eq!([SUBSCRIBER, STRANGER].map(|it| word(&witness, it, 500)), [Some(Lacks), None]);
}

#[test]
fn a_witness_that_holds_another_header_says_so_whenever_it_got_it() {
    let mut late = subscribed(Lacks);
    late.stand(Holds("rival"));
    for witness in [subscribed(Holds("rival")), late] {
        assert_eq!(word(&witness, SUBSCRIBER, 3499), Some(Holds("rival")));
    }
}

#[test]
fn a_witness_that_holds_the_subscribers_header_or_whose_disk_has_failed_says_nothing() {
    for standing in [Holds("ours"), Down] {
        let mut late = subscribed(Lacks);
        late.stand(standing);
        for witness in [subscribed(standing), late] {
            assert!(word(&witness, SUBSCRIBER, 600).is_none() && !may_speak(&witness, 600));
        }
    }
}

#[test]
fn each_subscriber_is_owed_words_from_when_its_lease_begins_until_the_duty_ends() {
    let mut witness = subscribed(Lacks);
    witness.subscribe(3, "ours", at(900));
    witness.subscribe(4, "ours", at(0));
    let leases = [(SUBSCRIBER, 500), (3, 900), (4, 0)];
    for (listener, from) in leases {
        let words = [from - 1, from, 4999].map(|it| word(&witness, listener, it).is_some());
        assert_eq!(words, [false, true, true]);
    }
    witness.stand(Holds("rival"));
    for (listener, from) in leases {
        let words = [from - 1, from, 7799, 7800].map(|it| word(&witness, listener, it).is_some());
        assert_eq!(words, [false, true, true, false]);
    }
    assert!(!may_speak(&witness, 7800));
}

#[test]
fn a_witness_answers_as_on_duty_only_while_it_will_speak_for_a_round_trip_and_a_window_more() {
    let mut witness = subscribed(Lacks);
    assert_eq!([-8000, 6999, 7000].map(|it| witness.is_on_duty(at(it))), [true, true, false]);
    witness.link_was_full(at(6500));
    assert_eq!([6999, 7000].map(|it| witness.is_on_duty(at(it))), [true, false]);
}

#[test]
fn a_witness_that_hears_of_the_slot_after_the_first_subscriptions_speaks_to_all() {
    let told =
        |late, millis| word(&Witness::new(TIMETABLE, announced_late(late)), STRANGER, millis);
    assert_eq!([told(5000, 0), told(5001, 0)], [None, Some(Lacks)]);
    assert_eq!([told(8000, 3999), told(8000, 4000)], [Some(Lacks), None]);
}

#[test]
fn a_witness_is_next_to_speak_when_its_first_lease_begins_or_its_columns_are_overdue() {
    let next = |witness: &Witness<_>, millis| witness.speaks_next(at(millis));
    let mut witness = subscribed(Lacks);
    assert_eq!(
        [0, 600, 7000].map(|it| next(&witness, it)),
        [500, 600, 7000].map(|it| Some(at(it)))
    );
    assert_eq!(next(&witness, 8000), None);
    assert_eq!(next(&self::witness(Lacks), 0), Some(at(5000)));
    witness.subscribe(3, "ours", at(300));
    assert_eq!(next(&witness, 0), Some(at(300)));
    witness.stand(Holds("rival"));
    assert_eq!([0, 7800].map(|it| next(&witness, it)), [Some(at(300)), None]);
    witness.link_was_full(at(-100));
    assert_eq!(next(&witness, 0), Some(at(0)), "a flood does not wait for a lease");
}

#[test]
fn a_second_subscription_can_only_add_to_what_a_listener_is_told() {
    let twice = |standing, header, from| {
        let mut witness = subscribed(standing);
        assert!(!witness.subscribe(SUBSCRIBER, header, at(from)));
        assert!(witness.has_subscriber(SUBSCRIBER) && !witness.has_subscriber(STRANGER));
        [300, 500].map(|it| word(&witness, SUBSCRIBER, it).is_some())
    };
    assert_eq!(twice(Holds("rival"), "rival", 2000), [false, true]);
    assert_eq!(twice(Holds("ours"), "rival", 2000), [false, true]);
    assert_eq!(twice(Holds("rival"), "ours", 300), [true, true]);
    assert_eq!(twice(Holds("ours"), "ours", 300), [false, false]);
    assert_eq!(twice(Down, "rival", 300), [false, false]);
}

#[test]
fn a_flooded_witness_speaks_to_all_its_listeners_for_four_seconds() {
    for (standing, said) in [(Lacks, true), (Holds("any"), true), (Down, false)] {
        let mut witness = witness(standing);
        witness.link_was_full(at(700));
        witness.link_was_full(at(200));
        assert_eq!(word(&witness, STRANGER, 4699), said.then_some(standing));
        assert!(word(&witness, STRANGER, 4700).is_none() && !may_speak(&witness, 4700));
    }
}

#[test]
fn a_subscription_does_not_silence_a_flooded_witness() {
    let mut witness = witness(Lacks);
    witness.link_was_full(at(700));
    witness.subscribe(SUBSCRIBER, "ours", at(3000));
    assert_eq!(word(&witness, SUBSCRIBER, 800), Some(Lacks));
}

#[test]
fn a_flood_counts_before_the_slot_too() {
    let mut witness = witness(Lacks);
    witness.link_was_full(at(-7000));
    assert_eq!(word(&witness, STRANGER, -6000), Some(Lacks));
}

#[test]
fn a_witness_whose_columns_are_overdue_says_so_to_all_its_listeners_for_a_lease() {
    for (late, from) in [(0, 5000), (700, 5000), (-700, 4300)] {
        let witness = Witness::new(TIMETABLE, announced_late(late));
        let words = [-1, 0, 2999, 3000].map(|it| word(&witness, STRANGER, from + it));
        assert_eq!(words, [None, Some(Lacks), Some(Lacks), None], "{late}");
    }
    assert!([Holds("any"), Down].iter().all(|&it| !may_speak(&witness(it), 5000)));
}

#[test]
#[should_panic(expected = "vouches_for")]
fn a_witness_never_gives_up_the_header_that_it_holds() {
    witness(Holds("ours")).stand(Holds("rival"));
}

#[test]
fn a_witness_answers_so_many_pings_of_each_listener_however_fast_they_come() {
    let mut witness = witness(Lacks);
    for listener in [SUBSCRIBER, STRANGER] {
        let admitted = (0..100).filter(|_| witness.admits_ping(listener));
        assert_eq!(admitted.count(), (TRAIN_MAX * TIMETABLE.pings) as usize);
    }
}
