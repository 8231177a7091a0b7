//! What a node tells others in their roll calls, when it is polled, subscribed to or flooded.

use std::collections::BTreeSet;
use std::time::Duration;

use larkspur_protocol::Input;
use larkspur_verdict::WINDOW;
use larkspur_wire::{DEADLINE, Message, Poll, Question, SLOT};

use super::stage::{NODES, Peer, STEP, Stage, silent_majority, timetable};
use crate::support::{Fixtures, Population, TestNet, Who, blob, ms};

/// A custodian among scripted peers whose clock is `behind`, and one of the members that listen to it.
fn custodian(behind: Duration) -> (TestNet, Who, Who) {
    let mut net = TestNet::new(Population::new(NODES).trusting_silence());
    let [custodian, member] = [0, 1].map(|seat| net.population.committee(0)[seat]);
    net.hosts[custodian].clock_lag = behind;
    net.start_node(custodian, |_| true);
    net.begin(0);
    (net, custodian, member)
}

/// Has the other members of `slot` subscribe to `custodian`, and returns them.
fn subscribe(net: &mut TestNet, custodian: Who, slot: u64) -> BTreeSet<Who> {
    let members = net.population.committee(slot).into_iter().filter(|&it| it != custodian);
    let subscribe = |&it: &Who| {
        net.say(it, custodian, Message::Subscribe { slot, header: [1; 20], delay_ms: 0 })
    };
    members.inspect(subscribe).collect()
}

/// Those who are told `word` in the next window.
fn told(net: &mut TestNet, word: &Message) -> BTreeSet<Who> {
    net.sent.clear();
    net.run_for(WINDOW + 2 * STEP);
    let words = net.sent.iter().filter(|it| it.message().as_ref() == Some(word));
    words.filter_map(|sent| net.population.at(sent.to)).collect()
}

#[test]
fn a_custodian_that_hears_nothing_tells_every_member_so_in_every_window_whatever_its_clock_says() {
    for behind in [0, 3000].map(ms) {
        let (mut net, ..) = custodian(behind);
        net.run_for(timetable().overdue);
        while net.now + WINDOW < net.population.chain.slot(0).deadline() {
            let told = told(&mut net, &Message::NotYet { slot: 0 });
            assert!(net.population.committee(0)[1..].iter().all(|member| told.contains(member)));
        }
    }
}

#[test]
fn a_subscriber_is_told_nothing_before_its_delay_and_then_in_every_window() {
    let (mut net, custodian, member) = custodian(ms(0));
    net.say(member, custodian, Message::Subscribe { slot: 0, header: [1; 20], delay_ms: 420 });
    let told = [(); 3].map(|()| told(&mut net, &Message::NotYet { slot: 0 }).len());
    assert_eq!(told, [0, 1, 1]);
}

#[test]
fn a_holder_tells_the_subscribers_of_another_header_so_until_its_duty_ends_whatever_its_clock_says()
{
    for (behind, after) in [(0, 0), (0, 3300), (3000, 0), (3000, 3300)] {
        let (mut net, custodian, _) = custodian(ms(behind));
        let fixtures = Fixtures::new(&net.population, 0, &blob(0));
        let data =
            fixtures.manifest().chain(fixtures.columns(net.population.column_band(custodian, 0)));
        data.for_each(|it| net.say(NODES, custodian, it));
        let word = Message::Holds { slot: 0, header: fixtures.id.tag() };
        net.run_for(ms(after));
        let members = subscribe(&mut net, custodian, 0);
        let until = net.population.chain.slot(0).deadline() + ms(3800 + behind);
        while net.now + WINDOW + 2 * STEP < until {
            assert_eq!(told(&mut net, &word), members);
        }
        net.run_until(until);
        assert!(told(&mut net, &word).is_empty());
    }
}

#[test]
fn a_custodian_whose_clock_is_a_slot_behind_is_not_silenced_by_requests_about_that_slot() {
    let (mut net, custodian, _) = custodian(SLOT);
    let (fixtures, band) =
        (Fixtures::new(&net.population, 0, &blob(0)), net.population.column_band(custodian, 0));
    fixtures.manifest().chain(fixtures.columns(band)).for_each(|it| net.say(NODES, custodian, it));
    net.begin(1);
    let members = subscribe(&mut net, custodian, 1);
    net.sent.clear();
    let (position, end) = (band.lines().next().unwrap().position(0), net.now + WINDOW);
    let mut askers = (0..NODES).filter(|&who| who != custodian).cycle();
    while net.now < end + 2 * STEP {
        for who in askers.by_ref().take(20) {
            net.say(who, custodian, Message::Ask { slot: 0, position, count: 4 });
        }
        net.run_for(STEP);
    }
    for member in members {
        assert!(net.mail(member).contains(&Message::NotYet { slot: 1 }));
    }
}

#[test]
fn a_custodian_says_yes_only_after_its_sync_and_names_its_header_to_whoever_has_another() {
    let (mut net, custodian, member) = custodian(ms(0));
    let [ours, theirs] = [0, 1].map(|flavour| Fixtures::new(&net.population, 0, &blob(flavour)));
    net.hosts[custodian].disk.delay = ms(400);
    let band = net.population.column_band(custodian, 0);
    ours.manifest().chain(ours.columns(band)).for_each(|it| net.say(NODES, custodian, it));
    let misled = net.population.committee(0)[2];
    for (who, fixtures) in [(member, &ours), (misled, &theirs)] {
        let (question, header) = (Question::Custodian, fixtures.id.tag());
        net.say(who, custodian, Message::Subscribe { slot: 0, header, delay_ms: 0 });
        net.say(who, custodian, Message::Poll(Poll { slot: 0, question, header, nonce: 7 }));
    }
    let mut answers = |wait| {
        net.run_for(wait);
        let is_answer = |it: &Message| matches!(it, Message::Yes { .. } | Message::Holds { .. });
        [member, misled].map(|who| net.mail(who).into_iter().find(is_answer))
    };
    assert_eq!(answers(ms(399)), [None, None]);
    let named = Message::Holds { slot: 0, header: ours.id.tag() };
    assert_eq!(answers(ms(50))[0], Some(Message::Yes { slot: 0, nonce: 7 }));
    assert_eq!(told(&mut net, &named), [misled].into());
}

#[test]
fn a_custodian_is_quiet_until_it_is_flooded_and_then_speaks_to_everybody_for_four_seconds() {
    for has_columns in [false, true] {
        let (mut net, custodian, member) = custodian(ms(0));
        let (fixtures, band) =
            (Fixtures::new(&net.population, 0, &blob(0)), net.population.column_band(custodian, 0));
        let data = fixtures.manifest().chain(fixtures.columns(band));
        data.filter(|_| has_columns).for_each(|it| net.say(NODES, custodian, it));
        let word = match has_columns {
            true => Message::Holds { slot: 0, header: fixtures.id.tag() },
            false => Message::NotYet { slot: 0 },
        };
        assert!(told(&mut net, &word).is_empty());
        net.give(custodian, Input::Overrun);
        assert_eq!(told(&mut net, &word).len(), NODES - 1);
        let until = net.now - WINDOW - 2 * STEP + DEADLINE;
        while net.now + WINDOW < until {
            assert!(told(&mut net, &word).contains(&member));
        }
        // Nobody counts on a subscription that it has missed any more. It is still on duty.
        net.run_until(until);
        assert_eq!(told(&mut net, &word).is_empty(), has_columns, "one that lacks them is overdue");
        assert!(net.now < net.population.chain.slot(0).deadline() + ms(3000));
    }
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
