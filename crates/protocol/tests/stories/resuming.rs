//! A node comes back in slot 2. It decides that slot only if its consensus client has given it to its log.

mod claims;

use std::collections::BTreeSet;
use std::time::Duration;

use larkspur_protocol::readiness::Abstention;
use larkspur_protocol::{DiskReply, DiskRequest, Endpoint, Input, LogEnd, Machine, Node, Output};
use larkspur_wire::{NOTICE, Network, SLOT, Time, Timing};

use crate::support::{Fixtures, Population, TestNet, blob, ms};

const NODE: usize = 0;

/// A log that has closed these slots.
fn log(closed: impl IntoIterator<Item = u64>) -> LogEnd {
    LogEnd { id: 1, closed: closed.into_iter().collect() }
}

/// Whether it has a verdict by the deadline, if it joins so long after the announcement, by its own clock,
/// and the join lists so many slots. The slot has been given to its log if it `is_ours`. No peer answers.
fn decides(log: LogEnd, is_ours: bool, after: Duration, listed: u64) -> bool {
    let mut net = TestNet::new(Population::new(40));
    let chain = net.population.chain.clone();
    net.run_until(chain.start_of(2) - NOTICE + after);
    let node = Endpoint::new(net.population.setup(NODE, |_| true), Node::new(<_>::default()));
    net.hosts[NODE].machine = Some(Box::new(node));
    net.give(NODE, Input::Disk(DiskReply::LogOpened(log)));
    net.give(NODE, Input::Given { slot: 2, is_ours });
    net.give(NODE, Input::Joined((0..listed).map(|slot| chain.slot(slot)).collect()));
    net.give(NODE, Input::Slot(chain.slot(2)));
    net.run_until(chain.slot(2).deadline());
    let is_in_time = net.verdict(NODE, 2).is_some();
    net.run_for(SLOT);
    assert!(net.hosts[NODE].disk.decided.iter().eq(is_in_time.then_some(&2)));
    is_in_time
}

/// So long after the announcement of slot 2.
fn after_announcement(span: Duration) -> Time {
    Population::new(40).chain.start_of(2) - NOTICE + span
}

/// That is so after a restart on the same log, and after a reboot or a wipe that spans the announcement.
#[test]
fn a_slot_that_is_ours_is_decided_until_its_deadline() {
    for (closed, listed) in
        [None, Some(0), Some(1)].into_iter().flat_map(|slot| [(slot, 2), (slot, 3)])
    {
        let is_back_at = |at| decides(log(closed), true, ms(at), listed);
        assert!([0, 1000, 7900, 8200, 9000, 11_900].into_iter().all(is_back_at));
        assert!(!is_back_at(12_100));
    }
}

#[test]
fn a_slot_that_is_anothers_or_closed_is_skipped_whatever_the_join_lists() {
    for (listed, after) in (0..=3).flat_map(|listed| [(listed, ms(0)), (listed, ms(9000))]) {
        assert!(!decides(log([1]), false, after, listed), "{listed}");
        assert!(!decides(log([2]), true, after, listed), "{listed}");
    }
}

#[test]
fn a_wrongly_high_number_in_the_log_bars_no_other() {
    assert!(decides(log([1_000_000]), true, ms(1000), 2));
}

/// A reboot looks to the log as the restoring of an image does, so it ends the log's ID.
#[test]
#[ignore = "known bug runtime-27: it has no verdict"]
fn a_member_that_reboots_after_it_was_given_the_slot_has_a_verdict() {
    assert!(decides(log([1]), false, ms(9000), 3), "it has no verdict");
}

/// A node that has joined at the announcement of slot 2, and has been told whose that is.
fn joined(log: LogEnd, is_ours: bool) -> (Endpoint<Node>, Time) {
    let (population, now) = (Population::new(40), after_announcement(ms(0)));
    let mut node = Endpoint::new(population.setup(NODE, |_| true), Node::new(<_>::default()));
    node.handle(now, Input::Disk(DiskReply::LogOpened(log)));
    node.handle(now, Input::Joined(vec![population.chain.slot(1)]));
    node.handle(now, Input::Given { slot: 2, is_ours });
    node.handle(now, Input::Slot(population.chain.slot(2)));
    (node, now)
}

/// Runs `node` for two slots. Gives those that it decides, and those whose records it asks for.
fn outcome(mut node: Endpoint<Node>, from: Time) -> [Vec<u64>; 2] {
    let [mut decided, mut recalled] = [Vec::new(), Vec::new()];
    for now in (0..2400).map(|step| from + ms(10 * step)) {
        while let Some(output) = node.poll(now) {
            match output {
                Output::Disk(DiskRequest::RecordVerdict(due)) => decided.push(due.slot),
                Output::Disk(DiskRequest::RecallVerdict { slot, .. }) => recalled.push(slot),
                _ => {}
            }
        }
    }
    [decided, recalled]
}

#[test]
fn a_node_says_why_it_skips_a_slot() {
    let why = [(1, true), (1, false), (2, true)].map(|(closed, is_ours)| {
        let (node, now) = joined(log([closed]), is_ours);
        node.role().readiness(node.env(), now).unwrap().abstention()
    });
    assert_eq!(why, [None, Some(Abstention::NotGiven), Some(Abstention::Closed)]);
}

#[test]
fn a_paused_member_has_a_verdict() {
    for pause in [7400, 8000, 11_900, 12_500, 60_000] {
        let (mut node, now) = joined(log([1]), true);
        while node.poll(now).is_some() {}
        assert_eq!(outcome(node, now + ms(pause))[0], [2], "{pause}");
    }
}

#[test]
fn a_slot_that_is_announced_during_a_pause_is_decided() {
    let next = Population::new(40).chain.slot(3);
    for before in [7000, 5900, 0] {
        let (mut node, now) = joined(log([1]), true);
        while node.poll(now).is_some() {}
        let woken_at = next.start - ms(before);
        node.handle(woken_at, Input::Slot(next.clone()));
        assert_eq!(outcome(node, woken_at)[0], [2, 3], "{before}");
    }
}

#[test]
fn a_member_whose_clock_jumps_ahead_has_a_verdict() {
    for jump in (0..12_000).step_by(500) {
        let (mut node, now) = joined(log([]), true);
        node.handle(now + ms(jump), Input::ClockSet { from: now });
        assert_eq!(outcome(node, now + ms(jump))[0], [2], "{jump}");
    }
}

#[test]
fn a_newcomer_whose_clock_is_put_back_decides_a_slot_that_is_announced_late() {
    let (population, hour) = (Population::new(40), ms(3_600_000));
    let mut node = Endpoint::new(population.setup(NODE, |_| true), Node::new(<_>::default()));
    let now = population.chain.start_of(2) - ms(5000);
    node.handle(now + hour, Input::Disk(DiskReply::LogOpened(log([]))));
    node.handle(now + hour, Input::Joined(vec![population.chain.slot(1)]));
    node.handle(now, Input::ClockSet { from: now + hour });
    node.handle(now, Input::Slot(population.chain.slot(2)));
    assert_eq!(outcome(node, now)[0], [2]);
}

#[test]
fn a_newcomer_decides_a_slot_with_a_short_deadline() {
    let mut population = Population::new(40);
    population.network.timing = Timing::new(12_000, 1000, Some(4000), 3600).unwrap();
    population.chain.network = population.network;
    let mut node = Endpoint::new(population.setup(NODE, |_| true), Node::new(<_>::default()));
    let now = population.chain.start_of(2) - ms(4000);
    node.handle(now, Input::Disk(DiskReply::LogOpened(log([]))));
    node.handle(now, Input::Joined(vec![population.chain.slot(1)]));
    node.handle(now, Input::Slot(population.chain.slot(2)));
    assert_eq!(outcome(node, now)[0], [2]);
}

/// Slots 2 and 3 are open at once. Each is ours, another's or closed.
#[test]
fn each_of_several_open_slots_is_fenced_by_itself() {
    let (population, now) = (Population::new(40), after_announcement(ms(9000)));
    let subsets = [&[][..], &[2], &[3], &[2, 3]];
    for (ours, closed) in subsets.iter().flat_map(|ours| subsets.map(|closed| (ours, closed))) {
        let mut node = Endpoint::new(population.setup(NODE, |_| true), Node::new(<_>::default()));
        node.handle(now, Input::Disk(DiskReply::LogOpened(log(closed.iter().copied()))));
        ours.iter().for_each(|&slot| node.handle(now, Input::Given { slot, is_ours: true }));
        node.handle(now, Input::Joined((0..4).map(|slot| population.chain.slot(slot)).collect()));
        let open = ours.iter().copied().filter(|slot| !closed.contains(slot)).collect();
        assert_eq!(outcome(node, now), [open, closed.to_vec()]);
    }
}

/// The proof is only in the first process's memory until the slot starts.
#[test]
fn a_member_that_has_seen_two_headers_does_not_say_available_after_a_restart() {
    for (headers, is_lagging) in [(1, false), (2, false), (2, true)] {
        let mut net = TestNet::running(40);
        let (voter, builder) = (net.population.committee(0)[0], net.population.builder);
        net.announce(0);
        net.run_for(ms(4100));
        for flavour in 0..headers {
            let fixtures = Fixtures::new(&net.population, 0, &blob(flavour));
            fixtures.manifest().take(1).for_each(|page| net.say(builder, voter, page));
        }
        net.run_for(ms(50));
        let (log, info) = (log(net.hosts[voter].disk.barred.clone()), net.population.chain.slot(0));
        let node = Endpoint::new(net.population.setup(voter, |_| true), Node::new(<_>::default()));
        net.hosts[voter].machine = Some(Box::new(node));
        net.give(voter, Input::Disk(DiskReply::LogOpened(log)));
        net.give(voter, Input::Given { slot: 0, is_ours: true });
        net.give(voter, Input::Joined(Vec::from_iter((!is_lagging).then(|| info.clone()))));
        net.give(voter, Input::Slot(info.clone()));
        net.run_until(info.start);
        net.give(builder, Input::Blob { slot: 0, bytes: blob(0) });
        net.finish();
        assert_eq!(net.hosts[voter].votes.len(), usize::from(headers == 1));
    }
}

/// Whether a node that starts in a cut, which spares so many `neighbours`, hears from all other peers just after it.
fn greets_its_peers_after_a_cut(neighbours: usize) -> bool {
    let mut net = TestNet::running(40);
    let mut node = Endpoint::new(net.population.setup(NODE, |_| false), Node::new(<_>::default()));
    node.handle(net.now, Input::Remembered(net.population.contacts[1..40].to_vec()));
    let address = net.population.address(NODE);
    let spared: Vec<_> = (1..=neighbours).map(|it| net.population.address(it)).collect();
    net.loses = Box::new(move |sent| {
        (sent.from == NODE && !spared.contains(&sent.to))
            || (sent.to == address && sent.from > neighbours)
    });
    net.start(NODE, node);
    (0..4).for_each(|slot| net.begin(slot));
    net.loses = Box::new(|_| false);
    net.sent.clear();
    net.begin(4);
    let answers = net.take_sent(address).into_iter().filter(|it| it.hello().is_some());
    answers.map(|it| it.from).collect::<BTreeSet<_>>().is_superset(&(neighbours + 1..40).collect())
}

#[test]
fn a_node_that_starts_while_it_is_cut_off_greets_its_peers_in_the_first_slot_after_that() {
    assert!(greets_its_peers_after_a_cut(0));
}

#[test]
fn a_node_that_a_neighbour_answered_in_a_cut_greets_its_peers_in_the_first_slot_after_it() {
    assert!(greets_its_peers_after_a_cut(1), "it has backed off");
}

/// In how many of 12 slots a node that has restarted greets a peer that never answers, if so many of
/// 40 validators are such, and 24 may collude.
fn slots_with_a_greeting(silent: usize) -> usize {
    let mut population = Population::new(40);
    population.network.colluders_max = Network::COLLUDERS_MAX;
    population.chain.network = population.network;
    let mut net = TestNet::new(population);
    (silent + 1..40).for_each(|who| net.start_node(who, |_| true));
    let mut node = Endpoint::new(net.population.setup(NODE, |_| false), Node::new(<_>::default()));
    node.handle(net.now, Input::Remembered(net.population.contacts[1..40].to_vec()));
    net.start(NODE, node);
    net.run_for(ms(500));
    let greets = |slot: &u64| {
        net.sent.clear();
        net.begin(*slot);
        let sent = net.take_sent(net.population.address(1));
        sent.iter().any(|it| it.from == NODE && it.hello().is_some())
    };
    (0..12).filter(greets).count()
}

#[test]
fn colluders_and_crashed_peers_together_do_not_make_a_node_greet_more_often() {
    assert_eq!([1, 24 + 2, 24 + 3].map(slots_with_a_greeting), [4, 4, 12]);
}
