//! Whole slots on a small network, and what may befall one node in them.

use larkspur_grid::{Axis, Column, Grid, Position, Row, Side, extend};
use larkspur_protocol::tuning::sampling::VERDICT_MARGIN_MIN;
use larkspur_protocol::{EventKind, Input};
use larkspur_wire::{
    BAND_CUSTODIANS, DEADLINE, Evidence, GRACE_PERIOD, Ground, Hop, Message, Offence, Poll,
    Question, Reason, SlotInfo, Verdict, VoteTally,
};

use crate::support::{Fixtures, Population, Sent, TestNet, Who, blob, ms};

const NODES: usize = 40;

/// A running network, and one of slot 0's voters.
fn with_voter() -> (TestNet, Who) {
    let net = TestNet::running(NODES);
    let voter = net.population.committee(0)[0];
    (net, voter)
}

fn reason(net: &TestNet, who: Who, slot: u64) -> Option<Reason> {
    net.verdict(who, slot).map(|verdict| verdict.reason)
}

fn votes_for(net: &TestNet, slot: u64) -> usize {
    let mut tally = VoteTally::new(net.population.network, net.population.chain.slot(slot));
    for vote in net.hosts.iter().flat_map(|host| &host.votes).filter(|vote| vote.slot == slot) {
        tally.add(&*net.population.keys[0], vote).expect("an honest vote counts");
    }
    tally.available()
}

#[test]
fn everybody_finds_an_honest_blob_available_and_holds_its_columns() {
    let mut net = TestNet::running(NODES);
    net.publish(0, blob(0));
    net.finish();

    let fixtures = Fixtures::new(&net.population, 0, &blob(0));
    assert_eq!(votes_for(&net, 0), NODES / 2);
    for who in net.population.nodes() {
        let verdict = net.verdict(who, 0).unwrap();
        assert_eq!(
            (verdict.reason, verdict.header),
            (Reason::Available(Ground::Counted), Some(fixtures.id))
        );
        let held = &net.hosts[who].disk.bands[&(0, Axis::Column)].lines;
        let assigned = net.population.column_band(who, 0).lines().map(|id| fixtures.grid.line(id));
        assert!(assigned.eq(held.iter().map(|line| (**line).clone())));
    }
}

#[test]
fn an_empty_blob_and_a_full_one_are_both_available() {
    let mut net = TestNet::running(NODES);
    for (slot, length) in [(0, 0), (1, net.population.network.side.capacity_bytes())] {
        net.publish(slot, vec![0x5a; length].into());
        net.finish();
        assert_eq!(votes_for(&net, slot), NODES / 2, "{length} bytes");
    }
}

#[test]
fn differing_views_dead_nodes_and_loss_do_not_stop_the_committee() {
    vote_despite_differing_views_dead_nodes_and_loss(Population::new(3 * NODES));
}

#[test]
fn differing_views_dead_nodes_and_loss_do_not_stop_a_network_too_small_for_a_roll_call() {
    let mut population = Population::new(NODES);
    population.network.band_custodians = BAND_CUSTODIANS;
    population.chain.network = population.network;
    vote_despite_differing_views_dead_nodes_and_loss(population);
}

fn vote_despite_differing_views_dead_nodes_and_loss(population: Population) {
    let mut net = TestNet::new(population);
    let alive: Vec<_> = net.population.nodes().filter(|who| who % 4 != 0).collect();
    alive.iter().for_each(|&who| net.start_node(who, |other| (who + 2 * other) % 5 != 0));
    net.start_builder();
    let mut count = 0;
    net.loses = Box::new(move |_| {
        count += 1;
        count % 37 == 0
    });
    net.publish(0, blob(0));
    net.finish();

    let voters = net.population.committee(0).into_iter().filter(|who| alive.contains(who));
    assert_eq!(votes_for(&net, 0), voters.count());
}

#[test]
fn with_no_builder_the_committee_records_unavailable_in_time_and_signs_nothing() {
    let (mut net, voter) = with_voter();
    net.begin(0);
    net.finish();
    assert_eq!(reason(&net, voter, 0), Some(Reason::NoHeader));
    assert!(net.hosts.iter().all(|host| host.votes.is_empty()));
}

#[test]
fn a_header_without_its_data_leaves_every_sample_missing() {
    let (mut net, voter) = with_voter();
    net.loses =
        Box::new(|sent| matches!(sent.message(), Some(Message::Seed(_) | Message::Piece(_))));
    net.publish(0, blob(0));
    net.finish();
    let verdict = net.verdict(voter, 0).unwrap();
    assert_eq!(verdict.reason, Reason::SamplesMissing);
    assert_eq!(verdict.missing.len(), net.population.network.samples as usize);
    assert_eq!(votes_for(&net, 0), 0);
}

#[test]
fn the_custodians_of_forged_columns_refuse_them_and_nobody_says_available() {
    for (is_refused, verdict) in verdicts_on_forged(&[7, 11, 15]) {
        assert!(!verdict.is_available());
        assert_eq!(verdict.reason == Reason::BadEncoding, is_refused);
    }
}

/// The other three bands rebuild the blob, so their custodians may rightly say "available".
#[test]
fn only_the_custodians_of_one_forged_column_refuse_it() {
    for (is_refused, verdict) in verdicts_on_forged(&[15]) {
        assert_eq!(verdict.reason == Reason::BadEncoding, is_refused);
    }
}

#[test]
fn a_forged_parity_column_is_proven_where_only_data_columns_travel() {
    let mut net = TestNet::running(1);
    net.begin(0);
    let mut cells = extend(net.population.network.side, &blob(0)).unwrap();
    cells.cell_mut(Position { row: Row(15), column: Column(13) })[0] ^= 1;
    let grid = Grid::commit_cells(net.population.context(0), blob(0).len(), cells).unwrap();
    net.give(1, larkspur_protocol::Input::CommittedBlob { bytes: blob(0), grid: grid.into() });
    net.finish();
    assert!(matches!(net.hosts[0].disk.evidence[&0], Evidence::BadParity { .. }));
    assert_eq!(net.proven_offence(0), Some(Offence::BadEncoding));
}

/// Each node's verdict on a grid with a wrong cell in these `columns`, and whether it keeps one.
fn verdicts_on_forged(columns: &[u16]) -> Vec<(bool, Verdict)> {
    let mut net = TestNet::running(NODES);
    net.begin(0);
    let mut cells = extend(net.population.network.side, &blob(0)).unwrap();
    for &column in columns {
        cells.cell_mut(Position { row: Row(15), column: Column(column) })[0] ^= 1;
    }
    let grid = Grid::commit_cells(net.population.context(0), blob(0).len(), cells).unwrap();
    let fixtures = Fixtures::committed_to(&net.population, &blob(0), grid);
    for who in net.population.nodes() {
        let band = net.population.column_band(who, 0);
        fixtures.manifest().chain(fixtures.columns(band)).for_each(|it| net.say(NODES, who, it));
    }
    net.finish();

    let outcome = |who| {
        let mut lines = net.population.column_band(who, 0).lines();
        let is_refused = lines.any(|line| columns.contains(&line.index()));
        assert_eq!(net.proven_offence(who), is_refused.then_some(Offence::BadEncoding));
        (is_refused, net.verdict(who, 0).unwrap().clone())
    };
    net.population.nodes().map(outcome).collect()
}

#[test]
fn a_node_that_sees_two_headers_says_unavailable_and_keeps_both() {
    let (mut net, voter) = with_voter();
    let [first, second] = [0, 1].map(|flavour| Fixtures::new(&net.population, 0, &blob(flavour)));
    net.publish(0, blob(0));
    net.say(NODES, voter, first.page(0, Hop::ToMate));
    net.say(NODES, voter, second.page(0, Hop::ToMate));
    net.finish();

    assert_eq!(reason(&net, voter, 0), Some(Reason::Equivocation));
    assert_eq!(
        net.hosts[voter].disk.evidence[&0],
        Evidence::TwoHeaders([first.header, second.header])
    );
    assert_eq!(net.proven_offence(voter), Some(Offence::Equivocation));
    assert_eq!(votes_for(&net, 0), NODES / 2 - 1);
}

#[test]
fn a_second_header_after_the_verdict_is_kept_and_changes_nothing() {
    let (mut net, voter) = with_voter();
    net.publish(0, blob(0));
    net.run_for(ms(3000));
    net.say(NODES, voter, Fixtures::new(&net.population, 0, &blob(1)).page(0, Hop::ToMate));
    net.finish();

    assert!(net.hosts[voter].disk.evidence.contains_key(&0));
    assert!(matches!(net.hosts[voter].votes[..], [vote] if vote.available.is_some()));
}

#[test]
fn a_node_that_wakes_after_the_deadline_neither_says_available_nor_votes() {
    // Wherever the pause begins, all that it would need is waiting for it when it wakes.
    for pause_ms in (0..400).step_by(50) {
        let (mut net, voter) = with_voter();
        net.publish(0, blob(0));
        net.run_for(ms(pause_ms));
        if net.verdict(voter, 0).is_some() {
            continue;
        }
        net.hosts[voter].paused_until = net.population.chain.slot(0).deadline() + ms(100);
        net.run_for(DEADLINE + ms(500));
        assert!(!net.verdict(voter, 0).unwrap().is_available(), "paused at {pause_ms} ms");
        assert!(net.hosts[voter].votes.is_empty());
    }
}

#[test]
fn a_restarted_node_sits_out_the_slot_even_with_no_disk_and_joins_the_next() {
    let (mut net, voter) = with_voter();
    net.publish(0, blob(0));
    net.run_for(ms(3000));
    assert_eq!(net.hosts[voter].votes.len(), 1);

    net.hosts[voter].disk = Default::default();
    net.hosts[voter].clock_lag = ms(60_000);
    net.start_node(voter, |_| true);
    net.give(voter, Input::Slot(net.population.chain.slot(0)));
    net.run_for(ms(100));
    net.hosts[voter].clock_lag = ms(0);
    net.publish(1, blob(1));
    net.finish();

    assert_eq!(reason(&net, voter, 0), None);
    assert_eq!(net.hosts[voter].votes.iter().filter(|vote| vote.slot == 0).count(), 1);
    assert_eq!(reason(&net, voter, 1), Some(Reason::Available(Ground::Counted)));
}

#[test]
fn a_node_with_a_full_disk_does_not_vote_nor_claim_its_columns_nor_hold_anybody_up() {
    cov_mark::check!(columns_cannot_be_synced);
    let (mut net, voter) = with_voter();
    net.hosts[voter].disk.is_full = true;
    net.publish(0, blob(0));
    net.finish();

    assert!(net.hosts[voter].votes.is_empty());
    // Its roll call may have passed, so it may say "yes" to a poll of the committee, but to no other.
    let as_member = net.sent.iter().filter_map(|sent| match sent.message()? {
        Message::Poll(Poll { question: Question::Member, nonce, .. }) => Some(nonce),
        _ => None,
    });
    let as_member: Vec<_> = as_member.collect();
    let mut said = net.sent.iter().filter(|sent| sent.from == voter).filter_map(|it| it.message());
    assert!(
        !said.any(|it| matches!(it, Message::Yes { nonce, .. } if !as_member.contains(&nonce)))
    );
    assert_eq!(votes_for(&net, 0), NODES / 2 - 1);
}

#[test]
fn a_verdict_whose_sync_ends_after_the_deadline_is_not_voted() {
    cov_mark::check!(vote_is_too_late_to_sign);
    let [(mut net, voter), (mut twin, _)] = [with_voter(), with_voter()];
    net.publish(0, blob(0));
    twin.publish(0, blob(0));
    // The twin runs a step ahead, and shows in which step the verdict is handed in.
    let deadline = net.population.chain.slot(0).deadline();
    while twin.verdict(voter, 0).is_none() && twin.now < deadline {
        net.run_until(twin.now);
        twin.run_for(ms(1));
    }
    assert_eq!(reason(&net, voter, 0), None);
    net.hosts[voter].disk.delay = deadline.since(twin.now) + ms(50);
    net.run_until(twin.now);
    assert_eq!(reason(&net, voter, 0), Some(Reason::Available(Ground::Counted)));
    net.run_for(2 * DEADLINE);
    twin.finish();
    assert_eq!(twin.hosts[voter].votes.len(), 1);
    assert!(net.hosts[voter].votes.is_empty());
}

#[test]
fn a_clock_that_steps_back_brings_no_second_verdict_and_no_new_samples() {
    let (mut net, voter) = with_voter();
    net.publish(0, blob(0));
    net.run_for(ms(3000));
    net.hosts[voter].clock_lag = ms(11_000);
    net.give(voter, Input::Slot(net.population.chain.slot(0)));
    Fixtures::new(&net.population, 0, &blob(0))
        .manifest()
        .for_each(|page| net.say(NODES, voter, page));
    net.run_for(ms(20_000));

    let host = &net.hosts[voter];
    let draws = host.events.iter().filter(|it| matches!(it.kind, EventKind::SamplesDrawn(..)));
    assert_eq!((host.votes.len(), draws.count()), (1, 1));
}

#[test]
fn slots_whose_start_times_are_out_of_order_each_get_a_verdict() {
    let mut net = TestNet::new(Population::new(NODES));
    net.start_node(0, |_| true);
    net.announce(0);
    let early = SlotInfo { start: net.now, ..(*net.population.chain.slot(1)).clone() };
    net.give(0, Input::Slot(early.into()));
    net.finish();
    assert_eq!(net.hosts[0].disk.verdicts.len(), 2);
}

#[test]
fn a_custodian_of_a_wide_band_says_yes_only_once_it_has_decoded() {
    let mut population = Population::new(NODES);
    (population.network.side, population.network.band_custodians) = (Side::new(64).unwrap(), 10);
    population.chain.network = population.network;
    let mut net = TestNet::new(population);
    (0..NODES).for_each(|who| net.start_node(who, |_| true));
    net.start_builder();
    let (slow, start) = (0, net.population.chain.start_of(0));
    assert_eq!(net.population.column_band(slow, 0).lanes().len(), 4);
    net.hosts[slow].job_delay = ms(2500);
    net.publish(0, blob(0));
    net.finish();

    let is_yes =
        |sent: &&Sent| matches!(sent.message(), Some(Message::Yes { .. } | Message::Vouch { .. }));
    let mut own = net.sent.iter().filter(|sent| sent.from == slow);
    assert!(own.find(is_yes).unwrap().at >= start + ms(2500), "it decoded on the packet path");
    assert!(net.hosts.iter().take(NODES).all(|it| it.disk.bands.contains_key(&(0, Axis::Column))));
}

#[test]
fn a_node_that_keeps_the_whole_blob_gives_up_in_time_while_it_decodes() {
    let mut population = Population::new(4);
    population.network.band_custodians = 4;
    population.chain.network = population.network;
    let mut net = TestNet::new(population);
    (0..4).for_each(|who| net.start_node(who, |_| true));
    net.start_builder();
    let voter = net.population.committee(0)[0];
    assert!(net.population.column_band(voter, 0).is_only);
    net.hosts[voter].job_delay = DEADLINE;
    net.publish(0, blob(0));
    net.finish();

    let is_available = net.verdict(voter, 0).map(|verdict| verdict.is_available());
    assert_eq!(is_available, Some(false), "it decoded on the packet path, where no timer runs");
}

#[test]
fn columns_that_come_as_a_slot_ends_do_not_make_a_member_give_up_early_in_later_slots() {
    let mut net = TestNet::new(Population::new(NODES));
    let voter = net.population.committee(2)[0];
    net.start_node(voter, |_| true);
    net.hosts[voter].disk.delay = ms(10);
    net.begin(0);
    net.announce(1);
    net.run_for(GRACE_PERIOD - ms(5));
    let (fixtures, band) =
        (Fixtures::new(&net.population, 0, &blob(0)), net.population.column_band(voter, 0));
    fixtures.manifest().chain(fixtures.columns(band)).for_each(|it| net.say(NODES, voter, it));
    net.begin(2);
    assert!(net.hosts[voter].disk.bands.contains_key(&(0, Axis::Column)));

    net.run_for(DEADLINE - VERDICT_MARGIN_MIN - ms(1));
    assert_eq!(reason(&net, voter, 2), None, "it took its disk to be slow");
}

#[test]
fn proof_of_two_headers_overrides_an_available_that_is_not_yet_with_the_disk() {
    cov_mark::check!(proof_overrides_a_reached_verdict);
    let mut net = TestNet::running(NODES);
    net.announce(0);
    let builder = net.population.builder;
    net.give(builder, Input::Blob { slot: 0, bytes: blob(0) });
    net.run_for(ms(4000));
    let [voter, unaware] = [0, 1].map(|seat| net.population.committee(0)[seat]);
    assert_eq!(reason(&net, voter, 0), None, "nothing is recorded before the start");
    let rival = Fixtures::new(&net.population, 0, &blob(1));
    rival.manifest().take(1).for_each(|page| net.say(builder, voter, page));
    net.finish();
    assert_eq!(reason(&net, voter, 0), Some(Reason::Equivocation));
    assert!(net.verdict(unaware, 0).unwrap().is_available());
}

#[test]
fn a_builder_that_shows_each_node_one_of_two_headers_leaves_evidence() {
    let (mut net, _) = with_voter();
    let blobs = [0, 1].map(|flavour| Fixtures::new(&net.population, 0, &blob(flavour)));
    net.begin(0);
    // A node passes on no page that comes as an answer.
    for who in 0..NODES {
        let fixtures = &blobs[who % 2];
        for index in 0..fixtures.manifest().count() {
            net.say(NODES, who, fixtures.page(index, Hop::ToAsker));
        }
    }
    net.finish();
    let [first, second] = [0, 1].map(|who| net.verdict(who, 0).unwrap().header.unwrap());
    assert_ne!(first, second, "the set-up failed");
    net.run_for(ms(1500));
    assert!((0..NODES).any(|who| net.proven_offence(who).is_some()), "no node has evidence");
}
