//! A node comes back in slot 2. It decides that slot only if no earlier run can have.

mod claims;

use std::collections::BTreeSet;
use std::time::Duration;

use larkspur_protocol::readiness::Abstention;
use larkspur_protocol::{
    DiskReply, DiskRequest, Endpoint, Input, LogEnd, Machine, Node, Output, Tenure,
};
use larkspur_wire::{NOTICE, Network, SLOT, Time, Timing};

use crate::support::{Fixtures, Population, TestNet, blob, ms};

const NODE: usize = 0;

/// Whether it has a verdict by the deadline, if it joins so long after the announcement, by its own
/// clock, and the join lists so many slots.
fn decides(log: LogEnd, after: Duration, listed: u64) -> bool {
    let mut net = TestNet::new(Population::new(40));
    let chain = net.population.chain.clone();
    net.run_until(chain.start_of(2) - NOTICE + after);
    let node = Endpoint::new(net.population.setup(NODE, |_| true), Node::new(<_>::default()));
    net.hosts[NODE].machine = Some(Box::new(node));
    net.give(NODE, Input::Disk(DiskReply::LogOpened(log)));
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

/// A log whose run died so long after the announcement.
fn left(newest: u64, after: Duration) -> LogEnd {
    let tenure = Tenure { first_slot: 0, renewed_at: after_announcement(after) };
    LogEnd { newest: Some(newest), tenure: Some(tenure), refuted: None }
}

fn original(newest: u64) -> LogEnd {
    left(newest, ms(0))
}

#[test]
fn a_short_break_lets_it_decide_until_the_deadline_with_or_without_a_verdict_on_the_slot_before() {
    for newest in [0, 1] {
        let is_back_at = |at: u64| decides(left(newest, ms(at.saturating_sub(7900))), ms(at), 3);
        assert!([1000, 8200, 11_900].into_iter().all(is_back_at));
        assert!(!is_back_at(12_100));
    }
}

/// A run on another folder may have begun a tenure meanwhile.
#[test]
fn a_long_break_does_not_let_it_decide() {
    assert!(!decides(original(1), ms(8000), 3));
    assert!(!decides(left(1, ms(1001)), ms(1000), 3), "nor does one of unknown length");
}

#[test]
fn a_short_break_does_not_let_it_decide_what_its_tenure_could_not() {
    let tenure = original(1).tenure.map(|it| Tenure { first_slot: 3, ..it });
    assert!(!decides(LogEnd { tenure, ..original(1) }, ms(1000), 3));
    assert!(
        !decides(LogEnd { tenure, ..original(1) }, ms(1000), 2),
        "nor if the join leaves it out"
    );
}

#[test]
fn a_restarted_node_decides_no_slot_that_its_log_has_even_with_a_lagging_client_and_a_slow_clock() {
    assert!(!decides(original(2), ms(0), 3) && !decides(original(2), ms(0), 2));
}

#[test]
fn a_copy_or_an_empty_log_lets_it_decide_no_slot_that_was_announced() {
    for newest in [None, Some(0), Some(1)] {
        let log = LogEnd { newest, tenure: None, refuted: None };
        assert!(!decides(log, ms(1000), 3));
        assert!(decides(log, ms(1000), 2));
        // A clock that has stepped back by 6 s shows this, or later, to a run that follows a verdict.
        assert!(!decides(log, ms(2000), 2));
    }
}

/// A node that has joined on this `log` so long after the announcement of slot 2, and has been told of that.
fn joined(log: LogEnd, after: Duration) -> (Endpoint<Node>, Time) {
    let (population, now) = (Population::new(40), after_announcement(after));
    let mut node = Endpoint::new(population.setup(NODE, |_| true), Node::new(<_>::default()));
    node.handle(now, Input::Disk(DiskReply::LogOpened(log)));
    node.handle(now, Input::Joined(vec![population.chain.slot(1)]));
    node.handle(now, Input::Slot(population.chain.slot(2)));
    (node, now)
}

/// Runs `node` for two slots. Says whether it decides any, and whether it has first said that it cannot.
fn outcome(mut node: Endpoint<Node>, from: Time) -> (bool, bool) {
    let (mut decides, mut abstention) = (false, None);
    for now in (0..2400).map(|it| from + ms(10 * it)) {
        while let Some(output) = node.poll(now) {
            decides |= matches!(output, Output::Disk(DiskRequest::RecordVerdict(_)));
        }
        if now == from {
            abstention = node.role().readiness(node.env(), now).unwrap().abstention();
        }
    }
    (decides, abstention == Some(Abstention::Restarted))
}

const DECIDES: (bool, bool) = (true, false);
const SITS_OUT: (bool, bool) = (false, true);

/// Runs `node` for a `span`. Gives when it has renewed its tenure, and with which first slot.
fn renewals(node: &mut Endpoint<Node>, from: Time, span: Duration) -> Vec<(Duration, u64)> {
    let mut renewals = Vec::new();
    for after in (0..).map(|it| ms(10 * it)).take_while(|&it| it < span) {
        while let Some(output) = node.poll(from + after) {
            if let Output::Disk(DiskRequest::RenewTenure { first_slot, .. }) = output {
                renewals.push((after, first_slot));
            }
        }
    }
    renewals
}

#[test]
fn a_member_that_is_paused_has_a_verdict_unless_a_standby_could_have_had_one() {
    for pause in [7400, 8000, 11_900, 12_500] {
        let (mut node, now) = joined(original(1), ms(0));
        while node.poll(now).is_some() {}
        let got = outcome(node, now + ms(pause));
        if pause < 8000 {
            assert_eq!(got, DECIDES, "{pause}");
        } else {
            assert!(!got.0, "{pause}");
        }
    }
}

/// A standby whose clock is ahead may have decided a slot that starts within 6 s of the waking, but no later one.
#[test]
fn a_slot_that_is_announced_during_a_pause_is_decided_if_it_starts_late_enough() {
    let next = Population::new(40).chain.slot(3);
    for (before, expected) in [(7000, DECIDES), (5900, SITS_OUT)] {
        let (mut node, now) = joined(original(1), ms(0));
        while node.poll(now).is_some() {}
        let woken_at = next.start - ms(before);
        node.handle(woken_at, Input::Slot(next.clone()));
        assert_eq!(outcome(node, woken_at), expected, "{before}");
    }
}

/// The clock is put forward afterwards, which is the only sign of it.
#[test]
fn a_paused_member_whose_clocks_all_stood_still_has_a_verdict() {
    for pause in [7400, 8000, 11_000] {
        let (mut node, now) = joined(original(1), ms(0));
        node.handle(now + ms(pause), Input::ClockSet { from: now });
        assert_eq!(outcome(node, now + ms(pause)), DECIDES, "{pause}");
    }
}

#[test]
fn a_run_that_wakes_from_a_long_pause_does_not_hand_its_tenure_on_for_ten_seconds() {
    cov_mark::check!(pause_ends_the_tenure);
    for (pause, wait) in [(7900, 0), (8000, 10_000)] {
        let (mut node, now) = joined(original(1), ms(0));
        while node.poll(now).is_some() {}
        assert_eq!(renewals(&mut node, now + ms(pause), SLOT)[0].0, ms(wait));
    }
}

/// The last run had proof against the builder of slot 2. Numbers may skip, so a join can be far below it.
#[test]
fn a_slot_that_the_last_run_has_barred_stays_barred_whatever_the_join_lists() {
    let tenure = original(0).tenure.map(|it| Tenure { first_slot: 3, ..it });
    for listed in 0..=3 {
        assert!(
            !decides(LogEnd { tenure, newest: None, refuted: None }, ms(1000), listed),
            "{listed}"
        );
    }
}

#[test]
fn a_first_slot_that_is_far_too_high_is_handed_on_for_one_slot_and_no_longer() {
    let tenure = original(1).tenure.map(|it| Tenure { first_slot: 1000, ..it });
    let (mut node, now) = joined(LogEnd { tenure, ..original(1) }, ms(0));
    assert!(renewals(&mut node, now, SLOT).iter().all(|it| it.1 == 1000));
    node.handle(now + SLOT, Input::Slot(Population::new(40).chain.slot(3)));
    assert_eq!(renewals(&mut node, now + SLOT, ms(10)), [(ms(0), 3)]);
    assert_eq!(outcome(node, now + SLOT + ms(10)), DECIDES);
}

#[test]
fn a_newcomer_whose_clock_is_put_back_decides_a_slot_that_is_announced_late_once_it_is_old_enough()
{
    let (population, hour) = (Population::new(40), ms(3_600_000));
    let info = population.chain.slot(2);
    for (age, due) in [(20_000, DECIDES), (500, SITS_OUT)] {
        let mut node = Endpoint::new(population.setup(NODE, |_| true), Node::new(<_>::default()));
        let (now, age) = (info.start - ms(5000), ms(age));
        node.handle(now - age + hour, Input::Disk(DiskReply::LogOpened(LogEnd::default())));
        node.handle(now - age + hour, Input::Joined(vec![population.chain.slot(1)]));
        renewals(&mut node, now - age + hour, age);
        node.handle(now, Input::ClockSet { from: now + hour });
        node.handle(now, Input::Slot(info.clone()));
        assert_eq!(outcome(node, now), due);
    }
}

#[test]
fn a_newcomer_whose_clock_jumps_ahead_decides_the_slot_in_time_or_says_that_it_cannot() {
    for jump in (0..12_000).step_by(500) {
        let (mut node, now) = joined(LogEnd::default(), ms(0));
        node.handle(now + ms(jump), Input::ClockSet { from: now });
        let due = if jump < 2000 { DECIDES } else { SITS_OUT };
        assert_eq!(outcome(node, now + ms(jump)), due, "{jump}");
    }
}

#[test]
fn a_lost_log_a_lagging_client_and_a_slow_clock_bring_no_second_verdict_if_a_host_tells_the_time() {
    for (behind, due) in [(ms(100), DECIDES), (SLOT, SITS_OUT)] {
        let (mut node, now) = joined(LogEnd::default(), ms(0));
        node.handle(now, Input::OthersTime(now + behind));
        assert_eq!(outcome(node, now), due);
    }
}

#[test]
fn a_host_whose_clock_is_far_ahead_costs_a_newcomer_a_minute_and_an_older_tenure_nothing() {
    let day = ms(86_400_000);
    let (mut node, now) = joined(original(1), ms(0));
    node.handle(now, Input::OthersTime(now + day));
    assert_eq!(outcome(node, now), DECIDES);

    let (mut node, now) = joined(LogEnd::default(), ms(0));
    node.handle(now, Input::OthersTime(now + day));
    (0..60).for_each(|second| while node.poll(now + ms(1000 * second)).is_some() {});
    node.handle(now + 5 * SLOT, Input::Slot(Population::new(40).chain.slot(7)));
    assert_eq!(outcome(node, now + 5 * SLOT), DECIDES);
}

/// The first folder took the slot on. The standby's client heard of it a second later.
#[test]
fn a_failover_to_an_empty_folder_and_back_within_a_slot_brings_one_verdict() {
    let standby = decides(LogEnd::default(), ms(1000), 2);
    assert!(!(standby && decides(original(1), ms(10_500), 3)), "both folders decide the slot");
}

#[test]
fn a_node_whose_log_is_ahead_of_the_chain_says_so() {
    let population = Population::new(40);
    let mut node = Endpoint::new(population.setup(NODE, |_| true), Node::new(<_>::default()));
    let now = population.chain.start_of(0) - NOTICE;
    node.handle(now, Input::Disk(DiskReply::LogOpened(original(1_000_000))));
    node.handle(now, Input::Joined(Vec::new()));
    node.handle(now, Input::Slot(population.chain.slot(0)));
    for now in [now, now + SLOT] {
        let readiness = node.role().readiness(node.env(), now).unwrap();
        assert_eq!(readiness.abstention(), Some(Abstention::LogAhead(1_000_000)));
    }
}

/// The proof is only in the first run's memory until the slot starts.
#[test]
fn a_member_that_has_seen_two_headers_does_not_say_available_after_a_short_break() {
    for headers in [1, 2] {
        let mut net = TestNet::running(40);
        let (voter, builder) = (net.population.committee(0)[0], net.population.builder);
        let restart = |net: &mut TestNet, first_slot, listed| {
            let setup = net.population.setup(voter, |_| true);
            net.hosts[voter].machine =
                Some(Box::new(Endpoint::new(setup, Node::new(<_>::default()))));
            let tenure = Some(Tenure { first_slot, renewed_at: net.now });
            net.give(
                voter,
                Input::Disk(DiskReply::LogOpened(LogEnd { newest: None, tenure, refuted: None })),
            );
            net.give(voter, Input::Joined(listed));
        };
        net.run_for(ms(1));
        restart(&mut net, 0, Vec::new());
        net.announce(0);
        net.run_for(ms(4100));
        for flavour in 0..headers {
            let fixtures = Fixtures::new(&net.population, 0, &blob(flavour));
            fixtures.manifest().take(1).for_each(|page| net.say(builder, voter, page));
        }
        net.run_for(ms(50));
        let (first_slot, info) =
            (net.hosts[voter].disk.renewed.unwrap(), net.population.chain.slot(0));
        restart(&mut net, first_slot, vec![info.clone()]);
        net.run_until(info.start);
        net.give(builder, Input::Blob { slot: 0, bytes: blob(0) });
        net.finish();
        assert_eq!(net.hosts[voter].votes.len(), usize::from(headers == 1));
    }
}

/// Just after its clock has leapt, a run does not renew its tenure. The last renewal holds again once the clock is back.
#[test]
fn a_member_that_saw_two_headers_while_not_renewing_its_tenure_does_not_say_available() {
    let mut net = TestNet::running(40);
    let (voter, builder) = (net.population.committee(0)[0], net.population.builder);
    net.run_for(ms(1));
    let node = Endpoint::new(net.population.setup(voter, |_| true), Node::new(<_>::default()));
    net.hosts[voter].machine = Some(Box::new(node));
    let tenure = Some(Tenure { first_slot: 0, renewed_at: net.now });
    net.give(
        voter,
        Input::Disk(DiskReply::LogOpened(LogEnd { newest: None, tenure, refuted: None })),
    );
    net.give(voter, Input::Joined(Vec::new()));
    net.announce(0);
    net.run_for(ms(4100));
    for from in [net.now - SLOT, net.now + SLOT] {
        net.give(voter, Input::ClockSet { from });
    }
    for flavour in 0..2 {
        assert_eq!(net.hosts[voter].disk.renewed, Some(0));
        let fixtures = Fixtures::new(&net.population, 0, &blob(flavour));
        fixtures.manifest().take(1).for_each(|page| net.say(builder, voter, page));
    }
    net.run_for(ms(50));
    assert!(net.hosts[voter].disk.evidence.contains_key(&0));
    assert_eq!(net.hosts[voter].disk.renewed, Some(1));
}

/// The votes of a member that has seen two headers, and 6.5 s before the start begins a new tenure on `log`.
fn votes_after_two_headers(log: LogEnd, is_lagging: bool) -> usize {
    let mut net = TestNet::running(40);
    let (voter, builder) = (net.population.committee(0)[0], net.population.builder);
    let info = net.population.chain.slot(0);
    net.announce(0);
    net.run_until(info.start - ms(7000));
    for flavour in 0..2 {
        let fixtures = Fixtures::new(&net.population, 0, &blob(flavour));
        fixtures.manifest().take(1).for_each(|page| net.say(builder, voter, page));
    }
    net.run_for(ms(500));
    assert!(net.hosts[voter].disk.evidence.contains_key(&0), "set-up: it has the proof");
    let node = Endpoint::new(net.population.setup(voter, |_| true), Node::new(<_>::default()));
    net.hosts[voter].machine = Some(Box::new(node));
    net.give(voter, Input::Disk(DiskReply::LogOpened(log)));
    net.give(voter, Input::Joined(Vec::from_iter((!is_lagging).then(|| info.clone()))));
    net.give(voter, Input::Slot(info.clone()));
    net.run_until(info.start);
    net.give(builder, Input::Blob { slot: 0, bytes: blob(0) });
    net.finish();
    net.hosts[voter].votes.len()
}

#[test]
fn a_new_tenure_does_not_vote_in_a_slot_of_which_its_folder_has_two_headers() {
    let votes =
        |slot| votes_after_two_headers(LogEnd { refuted: Some(slot), ..LogEnd::default() }, true);
    assert_eq!([votes(0), votes(1)], [0, 1]);
}

#[test]
fn a_new_tenure_on_another_folder_does_not_vote_after_two_headers_if_its_join_lists_the_slot() {
    assert_eq!(votes_after_two_headers(LogEnd::default(), false), 0);
}

/// With a notice as long as the slot, the next slot is announced while this one is open.
#[test]
fn a_short_break_lets_it_decide_the_open_slot_although_the_next_has_been_announced() {
    let (population, now) = (Population::new(40), after_announcement(ms(9000)));
    let mut node = Endpoint::new(population.setup(NODE, |_| true), Node::new(<_>::default()));
    node.handle(now, Input::Disk(DiskReply::LogOpened(left(1, ms(7000)))));
    node.handle(now, Input::Joined((0..4).map(|slot| population.chain.slot(slot)).collect()));
    let mut decided = Vec::new();
    for now in (0..2400).map(|step| now + ms(10 * step)) {
        while let Some(output) = node.poll(now) {
            if let Output::Disk(DiskRequest::RecordVerdict(due)) = output {
                decided.push(due.slot);
            }
        }
    }
    assert_eq!(decided, [2, 3]);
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

/// A reboot looks to the log as the restoring of an image does, and a long break as a failover and back.
#[test]
#[ignore = "known bug runtime-27: it has no verdict"]
fn a_member_that_is_back_from_a_reboot_before_the_deadline_has_a_verdict() {
    let after_a_reboot = LogEnd { newest: Some(1), ..LogEnd::default() };
    assert!(decides(after_a_reboot, ms(9000), 3), "it has no verdict");
}

#[test]
#[ignore = "known bug runtime-27: it has no verdict"]
fn a_member_that_missed_the_announcement_and_is_back_before_the_start_has_a_verdict() {
    let tenure = Tenure { first_slot: 0, renewed_at: after_announcement(ms(0)) - ms(1000) };
    let log = LogEnd { newest: Some(1), tenure: Some(tenure), refuted: None };
    assert!(decides(log, ms(7900), 3), "it has no verdict");
}

#[test]
fn a_newcomer_that_may_record_nothing_until_after_a_short_deadline_says_so() {
    for (before_ms, expected) in [(6500, SITS_OUT), (7500, DECIDES)] {
        let mut population = Population::new(40);
        population.network.timing = Timing::new(12_000, 1000, Some(4000), 3600).unwrap();
        population.chain.network = population.network;
        let mut node = Endpoint::new(population.setup(NODE, |_| true), Node::new(<_>::default()));
        let now = population.chain.start_of(2) - ms(before_ms);
        node.handle(now, Input::Disk(DiskReply::LogOpened(LogEnd::default())));
        node.handle(now, Input::Joined(vec![population.chain.slot(1)]));
        node.handle(now, Input::Slot(population.chain.slot(2)));
        assert_eq!(outcome(node, now), expected);
    }
}

#[test]
#[ignore = "known bug runtime-15: it has no verdict"]
fn a_node_that_once_decided_a_wrongly_high_number_decides_the_true_slots_again() {
    assert!(decides(original(1), ms(1000), 2), "the control failed");
    assert!(decides(original(1_000_000), ms(1000), 2), "it has no verdict");
}
