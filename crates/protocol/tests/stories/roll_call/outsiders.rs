//! A node outside the committee subscribes early, for leases that begin much later.

use larkspur_verdict::Class;
use larkspur_wire::{Ground, Reason};

use super::stage::{Peer, Stage, only_colluders, silent_majority, withholding};
use crate::support::ms;

fn outsider() -> Stage {
    Stage::of(Class::Other, |_| true, |net, _| net.begin(0))
}

#[test]
fn a_node_outside_the_committee_passes_by_silence_on_leases_that_it_took_early() {
    let mut stage = outsider();
    stage.play(ms(1900), silent_majority);
    let leases = stage.subscribed.clone();
    assert!(leases.values().all(|&begins| begins > stage.start + ms(2600)));
    assert_eq!(stage.play_out(silent_majority).reason, Reason::Available(Ground::Silence));
    assert_eq!(stage.subscribed, leases);
}

#[test]
fn a_node_outside_the_committee_is_not_fooled_by_a_withheld_blob() {
    let with_rival = |who| match withholding(who) {
        Peer::Lacks(delay) => Peer::HoldsRival(delay),
        other => other,
    };
    for verdict in [outsider().play_out(withholding), outsider().play_out(with_rival)] {
        assert_eq!((verdict.reason, verdict.missing.len()), (Reason::Unproven, 0));
        assert!(verdict.heard.noes > verdict.heard.noes_allowed);
    }
    assert!(outsider().play_out(only_colluders).is_available(), "only the noes saved it");
}
