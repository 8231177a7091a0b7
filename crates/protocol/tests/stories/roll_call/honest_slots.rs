//! With an honest builder a member says "available", whatever some of its peers do or leave undone.

use larkspur_wire::{Ground, Reason};

use super::stage::{Peer, Stage, announce_late, healthy};
use crate::support::ms;

#[test]
fn samples_and_yeses_make_available() {
    assert_eq!(
        Stage::new().play_out(|_| Peer::Holds(ms(100))).reason,
        Reason::Available(Ground::Counted)
    );
}

#[test]
fn peers_that_get_their_columns_late_do_not_stall_the_roll_call() {
    let mut stage = Stage::new();
    stage.play(ms(1500), |_| Peer::Silent);
    assert_eq!(stage.play_out(healthy).reason, Reason::Available(Ground::Counted));
}

#[test]
fn a_member_passes_though_its_chain_announces_the_slot_three_seconds_late() {
    let mut stage = Stage::with(|_| true, |net, _| announce_late(net, ms(3000)));
    assert_eq!(stage.play_out(healthy).reason, Reason::Available(Ground::Counted));
}
