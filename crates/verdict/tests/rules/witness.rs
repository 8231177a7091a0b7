//! What a node must say, and which polls it must answer.

use larkspur_verdict::{Class, Question, Standing, Timetable, Witness, Word};

use crate::{announced_late, at, ms};

const QUESTIONS: [Question; 3] = [Question::Witness, Question::Custodian, Question::Member];

fn witness(class: Class, late: i64) -> Witness {
    Witness::new(class, 10_000, 400, announced_late(late))
}

/// The answers to each of [`QUESTIONS`] about the header "ours".
fn answers(standing: Standing<&'static str>) -> [Option<Word<&'static str>>; 3] {
    let borrowed = |question| standing.as_ref().answer(question, |it| *it == "ours").is_some();
    let answers = QUESTIONS.map(|question| standing.answer(question, |it| it == "ours"));
    assert_eq!(QUESTIONS.map(borrowed), answers.map(|it| it.is_some()));
    answers
}

#[test]
fn a_node_says_yes_only_to_the_header_that_it_holds() {
    assert_eq!(answers(Standing::Holds("ours")), [Some(Word::Yes); 3]);
    assert!(!answers(Standing::Holds("rival")).contains(&Some(Word::Yes)));
}

#[test]
fn a_witness_that_lacks_its_columns_answers_not_yet() {
    assert_eq!(answers(Standing::Lacks), [Some(Word::NotYet), None, None]);
}

#[test]
fn a_witness_that_holds_another_header_shows_it() {
    assert_eq!(answers(Standing::Holds("rival")), [Some(Word::Shows("rival")), None, None]);
}

#[test]
fn a_node_whose_disk_has_failed_says_nothing() {
    assert_eq!(answers(Standing::Down), [None; 3]);
    let unasked = witness(Class::Member, 0).unasked::<()>(Standing::Down, at(3900), Some(at(3900)));
    assert_eq!(unasked, None);
}

#[test]
fn a_witness_that_lacks_its_columns_speaks_unasked_once_either_reference_says_so() {
    for class in [Class::Member, Class::Other] {
        for (late, start) in [(0, 0), (700, 0), (-700, -700)] {
            let witness = witness(class, late);
            let from = at(start) + Timetable::new(class, 10_000).speaks_from;
            assert_eq!(witness.unasked::<()>(Standing::Lacks, from - ms(1), None), None);
            assert_eq!(witness.unasked::<()>(Standing::Lacks, from, None), Some(Word::NotYet));
            assert_eq!(witness.unasked(Standing::Holds(()), from, None), None);
        }
    }
}

#[test]
fn a_flooded_witness_speaks_unasked_for_a_window() {
    cov_mark::check!(flooded_holder_shows_its_header);
    let (witness, full_at) = (witness(Class::Member, 0), at(-2000));
    let until = full_at + witness.timetable().window;
    for (standing, word) in [(Standing::Lacks, Word::NotYet), (Standing::Holds(7), Word::Shows(7))]
    {
        assert_eq!(witness.unasked(standing, until - ms(1), Some(full_at)), Some(word));
        assert_eq!(witness.unasked(standing, until, Some(full_at)), None);
    }
}

#[test]
fn a_witness_answers_so_many_polls_of_each_listener_however_fast_they_come() {
    let mut witness = witness(Class::Member, 0);
    let laps = witness.timetable().laps as usize;
    for listener in [1, 2] {
        let admitted = (0..100).filter(|_| witness.admits(listener, Question::Witness, || true));
        assert_eq!(admitted.count(), laps);
    }
    assert!(!witness.admits(3, Question::Witness, || false));
}

#[test]
fn a_node_answers_one_poll_of_each_count_and_only_what_that_class_counts() {
    for (class, counts) in [(Class::Member, Question::Custodian), (Class::Other, Question::Member)]
    {
        let mut witness = witness(class, 0);
        for question in QUESTIONS {
            assert_eq!(witness.admits(1, question, || false), question == counts);
            assert!(!witness.admits(1, question, || false));
        }
    }
}
