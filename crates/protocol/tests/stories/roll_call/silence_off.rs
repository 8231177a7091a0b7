//! The roll call of a network that has silence off, as it is by default.

use larkspur_verdict::{Class, TRAIN_MAX};
use larkspur_wire::{Ground, Message, Reason, SLOT, Silence};

use super::stage::{NODES, Peer, Stage, only_colluders, silent_majority, timetable};
use crate::support::{Population, TestNet, Who, ms};

const CLASSES: [Class; 2] = [Class::Member, Class::Other];

#[test]
fn a_victim_is_not_fooled_if_no_honest_node_can_reach_it() {
    for class in CLASSES {
        assert_eq!(Stage::without_silence(class).play_out(only_colluders).reason, Reason::Unproven);
    }
    assert!(Stage::new().play_out(only_colluders).is_available(), "trust in silence is the cause");
}

#[test]
fn a_healthy_slot_passes_by_count_without_silence() {
    for class in CLASSES {
        let verdict = Stage::without_silence(class).play_out(|_| Peer::Holds(ms(100)));
        assert_eq!(verdict.reason, Reason::Available(Ground::Counted));
    }
}

#[test]
fn among_quiet_peers_a_node_outside_the_committee_samples_and_records_unproven_in_time() {
    let mut stage = Stage::without_silence(Class::Other);
    let verdict = stage.play_out(silent_majority);
    assert_eq!((verdict.reason, verdict.has_sampled()), (Reason::Unproven, true));
    assert!(verdict.missing.is_empty() && !verdict.is_available());
    assert!(stage.net.now <= stage.net.population.chain.slot(0).deadline());
    assert!(stage.subscribed.is_empty());
}

/// What a node that never gets its columns sends of the roll call, if its peers send it `asked`.
fn said(silence: Silence, asked: &[(Who, Message)]) -> Vec<Message> {
    let mut stage = Stage::without_silence(Class::Member);
    let (voter, manifest) = (stage.voter, stage.fixtures.manifest().collect::<Vec<_>>());
    let net = &mut stage.net;
    *net = TestNet::new(Population::new(NODES).with_silence(silence));
    net.start_node(voter, |_| true);
    net.begin(0);
    manifest.into_iter().for_each(|page| net.say(NODES, voter, page));
    asked.iter().for_each(|(from, message)| net.say(*from, voter, message.clone()));
    net.run_for(SLOT);
    let is_of_silence = |message: &Message| {
        use Message::{Astray, Holds, NotYet, Ping, Pong, Subscribe};
        matches!(
            message,
            Subscribe { .. }
                | Ping { .. }
                | Pong { .. }
                | Astray { .. }
                | NotYet { .. }
                | Holds { .. }
        )
    };
    net.sent.iter().filter_map(|sent| sent.message()).filter(is_of_silence).collect()
}

#[test]
fn without_silence_nobody_subscribes_pings_or_speaks() {
    let peer = Population::new(NODES).committee(0)[1];
    let subscription = [(peer, Message::Subscribe { slot: 0, header: [1; 20], delay_ms: 0 })];
    assert_eq!(said(Silence::Ignore, &subscription), []);
    let control = said(Silence::Trust, &subscription);
    assert!(control.contains(&Message::NotYet { slot: 0 }));
    assert!(control.iter().any(|message| matches!(message, Message::Ping { .. })));
}

#[test]
fn without_silence_each_ping_that_a_listener_may_send_is_refused() {
    let (peer, budget) = (Population::new(NODES).committee(0)[1], TRAIN_MAX * timetable().pings);
    let pings =
        Vec::from_iter((0..2 * budget).map(|nonce| (peer, Message::Ping { slot: 0, nonce })));
    let refusals = Vec::from_iter((0..budget).map(|nonce| Message::Astray { slot: 0, nonce }));
    assert_eq!(said(Silence::Ignore, &pings), refusals);
}
