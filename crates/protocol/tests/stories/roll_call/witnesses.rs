//! What a node tells others in their roll calls, when polled and unasked.

use std::collections::BTreeSet;
use std::time::Duration;

use larkspur_protocol::Input;
use larkspur_wire::{Message, Poll, Question, SLOT};

use super::stage::{NODES, Peer, STEP, Stage, silent_majority, timetable};
use crate::support::{Fixtures, Population, TestNet, Who, blob, ms};

/// A custodian among scripted peers whose clock is `behind`, and one of the members that listen to it.
fn custodian(behind: Duration) -> (TestNet, Who, Who) {
    let mut net = TestNet::new(Population::new(NODES));
    let [custodian, member] = [0, 1].map(|seat| net.population.committee(0)[seat]);
    net.hosts[custodian].clock_lag = behind;
    net.start_node(custodian, |_| true);
    net.begin(0);
    (net, custodian, member)
}

#[test]
fn a_custodian_that_hears_nothing_tells_every_member_so_in_every_window_whatever_its_clock_says() {
    for behind in [0, 3000].map(ms) {
        let (mut net, ..) = custodian(behind);
        net.run_for(timetable().speaks_from);
        while net.now + timetable().window < net.population.chain.slot(0).deadline() {
            net.sent.clear();
            net.run_for(timetable().window + 2 * STEP);
            let noes =
                net.sent.iter().filter(|it| it.message() == Some(Message::NotYet { slot: 0 }));
            let told: BTreeSet<_> = noes.filter_map(|sent| net.population.at(sent.to)).collect();
            assert!(net.population.committee(0)[1..].iter().all(|member| told.contains(member)));
        }
    }
}

#[test]
fn a_custodian_whose_clock_is_a_slot_behind_is_not_silenced_by_requests_about_that_slot() {
    let (mut net, custodian, _) = custodian(SLOT);
    let (fixtures, band) =
        (Fixtures::new(&net.population, 0, &blob(0)), net.population.column_band(custodian, 0));
    fixtures.manifest().chain(fixtures.columns(band)).for_each(|it| net.say(NODES, custodian, it));
    net.begin(1);
    net.run_for(timetable().speaks_from);
    net.sent.clear();
    let (position, end) = (band.lines().next().unwrap().position(0), net.now + timetable().window);
    let mut askers = (0..NODES).filter(|&who| who != custodian).cycle();
    while net.now < end + 2 * STEP {
        for who in askers.by_ref().take(20) {
            net.say(who, custodian, Message::Ask { slot: 0, position, count: 4 });
        }
        net.run_for(STEP);
    }
    for member in net.population.committee(1).into_iter().filter(|&it| it != custodian) {
        assert!(net.mail(member).contains(&Message::NotYet { slot: 1 }));
    }
}

#[test]
fn a_custodian_says_yes_only_after_its_sync_and_shows_its_header_to_whoever_has_another() {
    let (mut net, custodian, member) = custodian(ms(0));
    let [ours, theirs] = [0, 1].map(|flavour| Fixtures::new(&net.population, 0, &blob(flavour)));
    net.hosts[custodian].disk.delay = ms(400);
    let band = net.population.column_band(custodian, 0);
    ours.manifest().chain(ours.columns(band)).for_each(|it| net.say(NODES, custodian, it));
    let misled = net.population.committee(0)[2];
    for (who, fixtures) in [(member, &ours), (misled, &theirs)] {
        let (question, header) = (Question::Witness, fixtures.id.tag());
        net.say(who, custodian, Message::Poll(Poll { slot: 0, question, header, nonce: 7 }));
    }
    let mut answers = |wait| {
        net.run_for(wait);
        let is_answer = |it: &Message| matches!(it, Message::Yes { .. } | Message::Header { .. });
        [member, misled].map(|who| net.mail(who).into_iter().find(is_answer))
    };
    assert_eq!(answers(ms(399)), [None, None]);
    let shown = Message::Header { slot: 0, header: Box::new(ours.header) };
    assert_eq!(answers(ms(50)), [Some(Message::Yes { slot: 0, nonce: 7 }), Some(shown)]);
}

#[test]
fn a_holder_is_quiet_until_it_is_flooded_and_then_shows_its_header_unasked() {
    cov_mark::check!(flooded_holder_shows_its_header);
    let (mut net, custodian, member) = custodian(ms(0));
    let (fixtures, band) =
        (Fixtures::new(&net.population, 0, &blob(0)), net.population.column_band(custodian, 0));
    fixtures.manifest().chain(fixtures.columns(band)).for_each(|it| net.say(NODES, custodian, it));
    let heard = |net: &mut TestNet, span| {
        net.run_for(span);
        let is_unasked =
            |it: &Message| matches!(it, Message::NotYet { .. } | Message::Header { .. });
        net.mail(member).into_iter().find(is_unasked)
    };
    assert_eq!(heard(&mut net, ms(1000)), None);
    let shown = Some(Message::Header { slot: 0, header: Box::new(fixtures.header) });
    for overrun in 0..3 {
        net.give(custodian, Input::Overrun);
        assert_eq!(heard(&mut net, ms(600)), shown, "after overrun {overrun}");
    }
    // Once a window has gone by with a clear link, polls reach it again. The slot is not over yet.
    assert_eq!(heard(&mut net, ms(1000)), None);
    assert!(net.now < net.population.chain.slot(0).deadline());
}

#[test]
fn a_member_says_yes_to_other_nodes_on_a_count_and_never_on_silence() {
    let vouches = |peer: fn(Who) -> Peer| {
        let mut stage = Stage::new();
        let committee = stage.net.population.committee(0);
        let other = (0..NODES).find(|who| !committee.contains(who)).unwrap();
        let (question, header) = (Question::Member, stage.fixtures.id.tag());
        stage.net.say(
            other,
            stage.voter,
            Message::Poll(Poll { slot: 0, question, header, nonce: 7 }),
        );
        stage.play(ms(4000), peer);
        assert!(stage.net.verdict(stage.voter, 0).unwrap().is_available());
        stage.has_said_yes
    };
    assert!(vouches(|_| Peer::Holds(ms(100))));
    assert!(!vouches(silent_majority));
}
