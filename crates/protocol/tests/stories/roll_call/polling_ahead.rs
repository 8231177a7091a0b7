//! When polls leave, and what happens if some are lost.

use larkspur_protocol::tuning::roll_call::POLL_REPEATS;
use larkspur_verdict::{Class, Question};
use larkspur_wire::{Ground, Message, Poll, Reason};

use super::stage::{NODES, Peer, Stage};
use crate::support::ms;

#[test]
fn a_count_passes_though_all_its_first_yeses_were_lost() {
    let mut stage = Stage::of_class(Class::Member);
    stage.play(ms(500), |_| Peer::Silent);
    let verdict = stage.play_out(|_| Peer::Holds(ms(100)));
    assert_eq!(verdict.reason, Reason::Available(Ground::Counted));
}

#[test]
fn a_healthy_count_ends_before_everybody_has_been_polled() {
    let verdict = Stage::of_class(Class::Member).play_out(|_| Peer::Holds(ms(200)));
    assert_eq!(verdict.reason, Reason::Available(Ground::Counted));
    assert!((verdict.heard.polled as usize) < NODES * 9 / 10, "{:?}", verdict.heard);
}

#[test]
fn a_custodian_repeats_its_yes_only_as_often_as_an_honest_peer_asks() {
    let mut stage = Stage::of_class(Class::Member);
    let (peer, header) = (stage.net.population.committee(0)[1], stage.fixtures.id.tag());
    for nonce in 0..20 {
        let poll = Poll { slot: 0, question: Question::Custodian, header, nonce };
        stage.net.say(peer, stage.voter, Message::Poll(poll));
        stage.net.run_for(ms(50));
    }
    let is_yes = |message: &Message| matches!(message, Message::Yes { .. });
    let yeses = stage.net.mail(peer).into_iter().filter(is_yes).count();
    assert_eq!(yeses, 1 + POLL_REPEATS);
}
