//! The ground that follows from a node's findings, and when it says "yes".

use larkspur_verdict::{Findings, Ground, Standing};

const COUNTED: Findings =
    Findings { has_samples: true, is_refuted: false, holds_blob: false, has_counted: true };
const HELD: Findings = Findings { holds_blob: true, has_counted: false, ..COUNTED };

#[test]
fn there_is_no_ground_without_every_sample() {
    for findings in [HELD, COUNTED] {
        assert!(findings.ground().is_some());
        assert_eq!(Findings { has_samples: false, ..findings }.ground(), None);
    }
}

#[test]
fn there_is_no_ground_once_the_header_is_refuted() {
    for findings in [HELD, COUNTED].map(|it| Findings { is_refuted: true, ..it }) {
        assert!(findings.ground().is_none() && !findings.vouches());
    }
}

#[test]
fn samples_alone_are_no_ground_and_the_whole_blob_is_the_best() {
    assert_eq!(Findings { has_counted: false, ..COUNTED }.ground(), None);
    assert_eq!(COUNTED.ground(), Some(Ground::Counted));
    assert_eq!(Findings { holds_blob: true, ..COUNTED }.ground(), Some(Ground::Held));
}

#[test]
fn a_member_vouches_only_on_its_count() {
    assert!(Findings { has_samples: false, ..COUNTED }.vouches());
    assert!(Findings { holds_blob: true, ..COUNTED }.vouches());
    assert!(!HELD.vouches());
}

#[test]
fn a_node_says_yes_only_to_the_header_that_it_holds() {
    let standings = [Standing::Holds(1), Standing::Holds(2), Standing::Lacks, Standing::Down];
    assert_eq!(standings.map(|standing| standing.vouches_for(1)), [true, false, false, false]);
}

#[test]
fn grounds_keep_their_names() {
    assert_eq!(Ground::ALL.map(|ground| ground.to_string()), ["held", "counted"]);
    assert_eq!(Ground::Silence.name(), "silence");
}
