//! A member votes, restarts, and is let down by its disk, its chain's client or its clock.

use larkspur_protocol::{Endpoint, Input, Node, NodeSettings};
use larkspur_wire::{Hop, Reason, SLOT};

use crate::support::{Fixtures, TestNet, Who, blob, ms};

const NODES: usize = 40;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    EmptyDisk,
    /// The client joins the node with a list that lacks slot 0, and then announces that slot.
    LaggingClient,
    /// The clock is a slot behind.
    SlowClock,
}

fn restart(net: &mut TestNet, who: Who, faults: &[Fault]) {
    if faults.contains(&Fault::EmptyDisk) {
        net.hosts[who].disk = Default::default();
    }
    // The node may now offer the log a second verdict, which the log must turn down.
    net.hosts[who].disk.decided.clear();
    net.hosts[who].clock_lag = if faults.contains(&Fault::SlowClock) { SLOT } else { ms(0) };
    net.stop(who);
    let node =
        Endpoint::new(net.population.setup(who, |_| true), Node::new(NodeSettings::default()));
    net.hosts[who].machine = Some(Box::new(node));
    let slot = net.population.chain.slot(0);
    let listed = (!faults.contains(&Fault::LaggingClient)).then(|| slot.clone());
    net.give(who, Input::Given { slot: 0, is_ours: !faults.contains(&Fault::EmptyDisk) });
    net.give(who, Input::Joined(listed.into_iter().collect()));
    net.give(who, Input::Slot(slot));
}

/// Whether a member that has voted "available" records another verdict after a restart with these
/// faults. It never signs another vote.
fn changes_its_verdict(faults: &[Fault]) -> bool {
    let mut net = TestNet::running(NODES);
    let voter = net.population.committee(0)[0];
    net.publish(0, blob(0));
    net.run_for(ms(3000));
    assert!(matches!(net.hosts[voter].votes[..], [vote] if vote.available.is_some()));
    restart(&mut net, voter, faults);
    net.loses = Box::new(|_| true);
    net.run_for(2 * SLOT);
    let votes = &net.hosts[voter].votes;
    assert!(votes.iter().all(|vote| *vote == votes[0]), "{faults:?}");
    net.verdict(voter, 0).is_some_and(|verdict| !verdict.is_available())
}

#[test]
fn no_faults_change_a_verdict() {
    let all = [Fault::EmptyDisk, Fault::LaggingClient, Fault::SlowClock];
    for sound in all {
        let faults: Vec<_> = all.into_iter().filter(|&fault| fault != sound).collect();
        assert!(!changes_its_verdict(&faults), "{faults:?}");
    }
    assert!(!changes_its_verdict(&all));
}

#[test]
fn a_builder_that_comes_early_gets_no_verdict_before_the_slot_starts() {
    let mut net = TestNet::running(NODES);
    let (voter, start) = (net.population.committee(0)[0], net.population.chain.start_of(0));
    net.announce(0);
    for flavour in [0, 1] {
        net.say(
            NODES,
            voter,
            Fixtures::new(&net.population, 0, &blob(flavour)).page(0, Hop::ToMate),
        );
    }
    net.run_until(start - ms(1));
    assert_eq!(net.verdict(voter, 0), None);
    net.run_until(start + ms(100));
    assert_eq!(net.verdict(voter, 0).map(|it| it.reason), Some(Reason::Equivocation));
}

#[test]
fn a_clock_that_was_far_ahead_at_the_join_costs_no_slot_once_it_is_right() {
    let mut net = TestNet::running(NODES);
    let voter = net.population.committee(0)[0];
    net.stop(voter);
    let mut node = Endpoint::new(net.population.setup(voter, |_| true), Node::new(<_>::default()));
    larkspur_protocol::Machine::handle(&mut node, net.now + 1000 * SLOT, Input::Joined(Vec::new()));
    net.hosts[voter].machine = Some(Box::new(node));
    net.publish(0, blob(0));
    net.finish();
    assert_eq!(net.hosts[voter].votes.len(), 1);
}
