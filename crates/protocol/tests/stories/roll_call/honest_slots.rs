//! With an honest builder a member says "available", whatever some of its peers do or leave undone.

use larkspur_protocol::Op;
use larkspur_wire::{Ground, Header, Message, Reason};

use super::stage::{NODES, Peer, STEP, Stage, announce_late, silent_majority};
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
fn forged_headers_cost_the_packet_path_nothing_and_a_stream_of_them_does_not_stall_the_roll_call() {
    let mut stage = Stage::new();
    stage.net.hosts[stage.voter].job_delay = ms(50);
    let take_checks = |stage: &mut Stage| {
        stage.net.hosts[stage.voter].machine.as_mut().unwrap().take_work().get(Op::Verify)
    };
    stage.play(STEP, silent_majority);
    take_checks(&mut stage);
    // Some check is running at every moment until the deadline.
    let header =
        Header { signature: stage.fixtures.header.signature, ..Header::from_bytes(&[1; _]) };
    for (who, turn) in (0..NODES).filter(|who| who % 5 < 3 && *who != stage.voter).zip(2..) {
        let forgery = Message::Header { slot: 0, header: Box::new(header) };
        stage.flying.push((stage.start + ms(25) * turn, who, forgery));
    }
    assert_eq!(stage.play_out(silent_majority).reason, Reason::Available(Ground::Silence));
    assert_eq!(take_checks(&mut stage), 0);
}

#[test]
fn a_member_passes_by_silence_though_its_chain_announces_the_slot_three_seconds_late() {
    let mut stage = Stage::with(|_| true, |net, _| announce_late(net, ms(3000)));
    assert_eq!(stage.play_out(silent_majority).reason, Reason::Available(Ground::Silence));
}
