//! What a node tells others in their roll calls.

use std::time::Duration;

use larkspur_protocol::Input;
use larkspur_wire::{HeaderTag, Message, Poll, Question, SLOT};

use super::stage::{NODES, Peer, STEP, Stage, healthy, silent_majority, withholding};
use crate::support::{Fixtures, Population, TestNet, Who, blob, ms};

/// A custodian among scripted peers whose clock is `behind`, and one of the members that count on it.
fn custodian(behind: Duration) -> (TestNet, Who, Who) {
    let mut net = TestNet::new(Population::new(NODES));
    let [custodian, member] = [0, 1].map(|seat| net.population.committee(0)[seat]);
    net.hosts[custodian].clock_lag = behind;
    net.start_node(custodian, |_| true);
    net.begin(0);
    (net, custodian, member)
}

/// Gives `custodian` its columns in `slot`, and returns their header.
fn seed(net: &mut TestNet, custodian: Who, slot: u64) -> HeaderTag {
    let fixtures = Fixtures::new(&net.population, slot, &blob(0));
    let columns = fixtures.columns(net.population.column_band(custodian, slot));
    fixtures.manifest().chain(columns).for_each(|message| net.say(NODES, custodian, message));
    fixtures.id.tag()
}

fn poll(slot: u64, header: HeaderTag) -> Message {
    Message::Poll(Poll { slot, question: Question::Custodian, header, nonce: 7 })
}

fn is_answered(net: &mut TestNet, member: Who, slot: u64) -> bool {
    net.mail(member).contains(&Message::Yes { slot, nonce: 7 })
}

#[test]
fn a_custodian_without_columns_never_says_yes() {
    for (behind, is_flooded) in [(0, false), (3000, false), (0, true)] {
        let (mut net, custodian, member) = custodian(ms(behind));
        let fixtures = Fixtures::new(&net.population, 0, &blob(0));
        fixtures.manifest().for_each(|page| net.say(NODES, custodian, page));
        net.say(member, custodian, poll(0, fixtures.id.tag()));
        if is_flooded {
            net.give(custodian, Input::Overrun);
        }
        net.run_for(SLOT);
        let is_yes = |message| matches!(message, Message::Yes { .. } | Message::Vouch { .. });
        assert!(!net.sent.iter().filter_map(|sent| sent.message()).any(is_yes));
    }
}

#[test]
fn a_holder_answers_polls_after_its_slot_whatever_its_clock_says() {
    for (behind, after) in [(0, 0), (0, 7700), (3000, 0), (3000, 10_700)] {
        let (mut net, custodian, member) = custodian(ms(behind));
        let header = seed(&mut net, custodian, 0);
        net.run_for(ms(after));
        net.say(member, custodian, poll(0, header));
        net.run_for(ms(90));
        assert!(is_answered(&mut net, member, 0), "{behind} {after}");
    }
}

#[test]
fn requests_about_an_earlier_slot_hold_up_no_yes() {
    let (mut net, custodian, _) = custodian(SLOT);
    seed(&mut net, custodian, 0);
    net.begin(1);
    let header = seed(&mut net, custodian, 1);
    let position = net.population.column_band(custodian, 0).lines().next().unwrap().position(0);
    let mut members = net.population.committee(1);
    members.retain(|&member| member != custodian);
    let mut askers = (0..NODES).filter(|&who| who != custodian).cycle();
    for step in 0..40 {
        for who in askers.by_ref().take(20) {
            net.say(who, custodian, Message::Ask { slot: 0, position, count: 4 });
        }
        if step == 20 {
            members.iter().for_each(|&member| net.say(member, custodian, poll(1, header)));
        }
        net.run_for(STEP);
    }
    assert!(members.into_iter().all(|member| is_answered(&mut net, member, 1)));
}

#[test]
fn a_custodian_says_yes_only_after_its_sync_and_only_to_its_header() {
    let (mut net, custodian, member) = custodian(ms(0));
    net.hosts[custodian].disk.delay = ms(400);
    let (header, misled) = (seed(&mut net, custodian, 0), net.population.committee(0)[2]);
    net.say(member, custodian, poll(0, header));
    net.say(misled, custodian, poll(0, [1; 20]));
    let answers = [ms(399), ms(50), SLOT].map(|wait| {
        net.run_for(wait);
        [member, misled].map(|who| is_answered(&mut net, who, 0))
    });
    assert_eq!(answers, [[false, false], [true, false], [false, false]]);
}

#[test]
fn a_member_says_yes_to_other_nodes_only_on_a_count() {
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
        stage.has_said_yes
    };
    assert!(vouches(healthy));
    assert!(!vouches(silent_majority) && !vouches(withholding));
}
