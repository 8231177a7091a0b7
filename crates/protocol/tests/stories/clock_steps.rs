//! A wall clock is set. That moves the slots, and no duration.

use larkspur_protocol::{Builder, Endpoint, Input};
use larkspur_wire::{DEADLINE, Ground, Message, Poll, Purpose, Question, Reason, SLOT};

use crate::support::{Population, Sent, TestNet, Who, blob, ms};

const NODES: usize = 40;
const DAY_MS: i64 = 86_400_000;

/// A running network in which slot 0 has just been announced, and a member whose clock is `ahead_ms`.
fn announced_to_a_member(ahead_ms: i64) -> (TestNet, Who) {
    let mut net = TestNet::running(NODES);
    let voter = net.population.committee(0)[0];
    net.set_clock(voter, ahead_ms);
    net.announce(0);
    (net, voter)
}

fn publish(net: &mut TestNet) {
    net.run_until(net.population.chain.start_of(0));
    net.give(net.population.builder, Input::Blob { slot: 0, bytes: blob(0) });
}

fn reason(net: &TestNet, who: Who) -> Option<Reason> {
    net.verdict(who, 0).map(|verdict| verdict.reason)
}

#[test]
fn a_member_whose_clock_is_put_right_after_the_announcement_keeps_the_true_deadline() {
    for ahead_ms in [-DAY_MS, -30_000, -3000, -10, 10, 3000, 9000] {
        for has_blob in [true, false] {
            let (mut net, voter) = announced_to_a_member(ahead_ms);
            net.run_for(ms(2000));
            net.set_clock(voter, 0);
            net.run_until(net.population.chain.start_of(0));
            if has_blob {
                publish(&mut net);
            } else {
                net.run_for(ms(3500));
                assert_eq!(reason(&net, voter), None, "it waits, after {ahead_ms} ms");
            }
            net.finish();
            let due = if has_blob { Reason::Available(Ground::Counted) } else { Reason::NoHeader };
            assert_eq!(reason(&net, voter), Some(due), "after {ahead_ms} ms");
            assert_eq!(net.hosts[voter].votes.len(), usize::from(has_blob));
        }
    }
}

#[test]
fn a_verdict_that_waits_for_a_slow_clock_is_voted_once_that_is_right() {
    let (mut net, voter) = announced_to_a_member(-30_000);
    publish(&mut net);
    net.run_for(ms(2000));
    assert_eq!(reason(&net, voter), None);
    net.set_clock(voter, 0);
    net.finish();
    assert_eq!(net.hosts[voter].votes.len(), 1);
}

/// A member's requests for samples are lost until 700 ms, when its clock, which was `ahead_ms`, is put right.
fn votes_after_lost_requests(ahead_ms: i64) -> usize {
    let (mut net, voter) = announced_to_a_member(ahead_ms);
    let until = net.population.chain.start_of(0) + ms(700);
    net.loses = Box::new(move |sent| {
        let asks = matches!(sent.message(), Some(Message::Ask { .. } | Message::Fetch(_)));
        sent.from == voter && asks && sent.at < until
    });
    publish(&mut net);
    net.run_until(until);
    net.set_clock(voter, 0);
    net.finish();
    net.hosts[voter].votes.len()
}

#[test]
fn a_member_whose_clock_is_put_back_in_a_slot_asks_again_in_time() {
    assert_eq!(votes_after_lost_requests(0), 1, "the control");
    assert_eq!(votes_after_lost_requests(2800), 1, "the promise");
}

/// How many seeds a builder has sent by 1 s, if its clock was `ahead_ms` and is put right at 50 ms.
fn seeds_in_a_second(ahead_ms: i64) -> usize {
    let mut net = TestNet::new(Population::new(NODES));
    let builder = net.population.builder;
    net.start(builder, Endpoint::new(net.population.setup(builder, |_| true), Builder::new()));
    net.set_clock(builder, ahead_ms);
    net.announce(0);
    publish(&mut net);
    net.run_for(ms(50));
    net.set_clock(builder, 0);
    net.run_for(ms(950));
    net.sent.iter().filter(|it| matches!(it.message(), Some(Message::Seed(_)))).count()
}

#[test]
fn a_builder_whose_clock_is_put_right_goes_on_seeding() {
    let usual = seeds_in_a_second(0);
    assert_eq!([2000, -2000].map(seeds_in_a_second), [usual; 2]);
}

#[test]
fn a_node_whose_clock_was_far_ahead_for_a_moment_answers_polls_for_the_usual_time() {
    let (mut net, custodian) = announced_to_a_member(0);
    publish(&mut net);
    net.run_for(DEADLINE + ms(1000));
    net.set_clock(custodian, DAY_MS);
    net.run_for(ms(100));
    net.set_clock(custodian, 0);
    let header = net.verdict(custodian, 0).unwrap().header.unwrap().tag();
    let (poller, question) = (net.population.committee(0)[1], Question::Custodian);
    net.say(poller, custodian, Message::Poll(Poll { slot: 0, question, header, nonce: 7 }));
    net.run_for(ms(100));
    assert!(net.mail(poller).contains(&Message::Yes { slot: 0, nonce: 7 }));
    net.run_for(SLOT);
    net.sent.clear();
    net.run_for(ms(1000));
    let words = net.sent.iter().filter(|sent| sent.from == custodian).filter_map(Sent::message);
    assert_eq!(words.filter(|word| word.purpose() == Purpose::RollCall).count(), 0);
}

#[test]
fn a_clock_that_is_set_over_and_over_costs_a_member_no_vote() {
    for ahead_ms in [5, -15, 400, -DAY_MS] {
        let (mut net, voter) = announced_to_a_member(0);
        publish(&mut net);
        for _ in 0..100 {
            net.set_clock(voter, ahead_ms);
            net.run_for(ms(10));
            net.set_clock(voter, 0);
            net.run_for(ms(20));
        }
        net.finish();
        assert_eq!(net.hosts[voter].votes.len(), 1, "by {ahead_ms} ms");
    }
}
