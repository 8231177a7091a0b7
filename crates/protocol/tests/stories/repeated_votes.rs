//! A member is killed between the sync of its verdict and its vote. The next run signs what the log has.

use larkspur_protocol::{DiskReply, Endpoint, Input, LogEnd, Node};
use larkspur_wire::Reason;

use crate::support::{TestNet, blob, ms};

/// A network in which a member has been stopped with its "available" on disk, before it voted.
fn killed_after_its_sync() -> (TestNet, usize) {
    let mut net = TestNet::running(40);
    let (voter, info) = (net.population.committee(0)[0], net.population.chain.slot(0));
    net.publish(0, blob(0));
    // The log has a verdict at once, and the node hears of that so much later.
    net.hosts[voter].disk.delay = ms(10);
    while net.verdict(voter, 0).is_none() && net.now < info.deadline() {
        net.run_for(ms(1));
    }
    net.stop(voter);
    assert!(net.verdict(voter, 0).is_some_and(|verdict| verdict.is_available()));
    assert!(net.hosts[voter].votes.is_empty(), "set-up: it has yet to vote");
    net.run_for(ms(240));
    assert!(net.now < info.start + ms(2000), "set-up: it is back in good time");
    (net, voter)
}

/// Starts `who` on a log that ends at slot 0, and joins it. A client that `lags` names the slot afterwards.
fn come_back(net: &mut TestNet, who: usize, is_same_log: bool, lags: bool) {
    let node = Endpoint::new(net.population.setup(who, |_| true), Node::new(<_>::default()));
    net.hosts[who].machine = Some(Box::new(node));
    let info = net.population.chain.slot(0);
    net.give(who, Input::Disk(DiskReply::LogOpened(LogEnd { id: 1, closed: [0].into() })));
    net.give(who, Input::Given { slot: 0, is_ours: is_same_log });
    net.give(who, Input::Joined(Vec::from_iter((!lags).then(|| info.clone()))));
    net.give(who, Input::Slot(info));
}

#[test]
fn a_member_that_is_killed_between_its_sync_and_its_vote_votes_once_it_is_back() {
    for (has_rebooted, lags) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut net, voter) = killed_after_its_sync();
        come_back(&mut net, voter, !has_rebooted, lags);
        net.finish();
        let header = net.verdict(voter, 0).unwrap().header;
        let votes: Vec<_> = net.hosts[voter].votes.iter().map(|vote| vote.available).collect();
        assert_eq!(votes, [header], "{has_rebooted} {lags}");
    }
}

#[test]
fn each_run_repeats_the_very_same_vote() {
    let (mut net, voter) = killed_after_its_sync();
    for _ in 0..2 {
        come_back(&mut net, voter, false, false);
        net.run_for(ms(100));
        net.stop(voter);
    }
    assert!(matches!(&net.hosts[voter].votes[..], [first, second] if first == second));
}

/// The log takes 10 ms to answer.
#[test]
fn no_vote_is_repeated_after_the_deadline() {
    for (left, votes) in [(20, 1), (5, 0), (0, 0)] {
        let (mut net, voter) = killed_after_its_sync();
        net.run_until(net.population.chain.slot(0).deadline() - ms(left));
        come_back(&mut net, voter, false, false);
        net.run_for(ms(1000));
        assert_eq!(net.hosts[voter].votes.len(), votes, "{left}");
    }
}

#[test]
fn only_a_members_available_is_voted_after_a_restart() {
    let (mut net, voter) = killed_after_its_sync();
    let outsider = (0..40).find(|who| !net.population.committee(0).contains(who)).unwrap();
    let verdict = net.hosts[voter].disk.verdicts[&0].clone();
    net.hosts[outsider].disk.verdicts.insert(0, verdict);
    net.hosts[voter].disk.verdicts.get_mut(&0).unwrap().reason = Reason::Late;
    for who in [voter, outsider] {
        come_back(&mut net, who, false, false);
    }
    net.finish();
    assert!([voter, outsider].iter().all(|&who| net.hosts[who].votes.is_empty()));
}
