//! With an honest builder a member says "available", whatever some of its peers do or leave undone.

use larkspur_wire::{Ground, Message, Reason};

use super::stage::{NODES, Peer, Stage, announce_late, silent_majority};
use crate::support::ms;

#[test]
fn samples_and_yeses_make_available() {
    assert_eq!(
        Stage::new().play_out(|_| Peer::Holds(ms(100))).reason,
        Reason::Available(Ground::Counted)
    );
}

#[test]
fn silent_peers_do_not_stall_the_roll_call() {
    assert_eq!(Stage::new().play_out(silent_majority).reason, Reason::Available(Ground::Silence));
}

#[test]
fn a_truthful_no_that_is_never_taken_back_falls_out_of_the_window() {
    let mut stage = Stage::new();
    stage.play(ms(1500), |_| Peer::Lacks(ms(50)));
    assert_eq!(stage.play_out(silent_majority).reason, Reason::Available(Ground::Silence));
}

#[test]
fn witnesses_that_name_the_same_header_do_not_stall_the_roll_call() {
    let mut stage = Stage::new();
    let word = Message::Holds { slot: 0, header: stage.fixtures.id.tag() };
    for who in (0..NODES).filter(|&who| who != stage.voter) {
        let turns = (0..20).map(|turn| stage.start + ms(200) * turn + ms(who as u64 / 2));
        stage.flying.extend(turns.map(|at| (at, who, word.clone())));
    }
    assert_eq!(stage.play_out(silent_majority).reason, Reason::Available(Ground::Silence));
}

#[test]
fn a_member_passes_by_silence_though_its_chain_announces_the_slot_three_seconds_late() {
    let mut stage = Stage::with(|_| true, |net, _| announce_late(net, ms(3000)));
    assert_eq!(stage.play_out(silent_majority).reason, Reason::Available(Ground::Silence));
}
