//! Several runs of one validator or builder, each with a consensus client of its own. One at most may act in a slot.

mod builders;

use std::ops::Range;
use std::time::Duration;

use larkspur_protocol::{DiskReply, Endpoint, Input, LogEnd, Node};
use larkspur_wire::{Claim, Message, NOTICE, Reason, SLOT, Time};

use crate::support::{Fixtures, Host, Population, Sent, Shared, TestNet, Who, blob, ms};

const NODES: usize = 40;
/// The validator that has several runs.
const ME: Who = 0;

/// Starts a run of [`ME`] on the host `who`, whose join lists these slots.
fn start(net: &mut TestNet, who: Who, listed: Range<u64>) -> Shared<Endpoint<Node>> {
    start_on(net, who, net.now.0 + who as u64, listed)
}

/// The same on a log whose ID is `run`.
fn start_on(net: &mut TestNet, who: Who, run: u64, listed: Range<u64>) -> Shared<Endpoint<Node>> {
    start_knowing(net, (who, |_| true), run, listed)
}

/// The same with a view of those whom it `knows`.
fn start_knowing(
    net: &mut TestNet,
    (who, knows): (Who, impl FnMut(Who) -> bool),
    run: u64,
    listed: Range<u64>,
) -> Shared<Endpoint<Node>> {
    let mut setup = net.population.setup(ME, knows);
    setup.addresses = net.hosts[who].moved_to.map_or(setup.addresses, Into::into);
    setup.secret = *blake3::hash(&(net.now.0 + who as u64).to_le_bytes()).as_bytes();
    let node = Shared::new(Endpoint::new(setup, Node::new(<_>::default())));
    net.stop(who);
    net.hosts[who].machine = Some(Box::new(node.clone()));
    net.give(who, Input::Validators(net.population.chain.sets[0].clone()));
    net.give(who, Input::Disk(DiskReply::LogOpened(LogEnd { id: run, ..LogEnd::default() })));
    net.give(who, Input::Joined(listed.map(|slot| net.population.chain.slot(slot)).collect()));
    node
}

/// Adds a host with an address of its own.
fn add_host(net: &mut TestNet) -> Who {
    let moved_to = Some(([10, 0, 0, 2], net.hosts.len() as u16).into());
    net.hosts.push(Host { moved_to, ..Host::default() });
    net.hosts.len() - 1
}

/// A network in which the first run of [`ME`] has decided slot 0.
fn running() -> (TestNet, Shared<Endpoint<Node>>) {
    let mut net = TestNet::running(NODES);
    let first = start(&mut net, ME, 0..0);
    net.publish(0, blob(0));
    net.run_for(ms(3500));
    assert!(net.verdict(ME, 0).is_some_and(|verdict| verdict.is_available()));
    (net, first)
}

fn play(net: &mut TestNet, slot: u64) {
    net.publish(slot, blob(0));
    net.finish();
}

fn claim_in(sent: &Sent) -> Option<(u32, Claim)> {
    let Message::Claim { nonce, claim, .. } = sent.message()? else { return None };
    Some((nonce, Claim::from_bytes(&claim).unwrap()))
}

#[test]
fn a_second_process_gives_way_before_its_first_slot_and_the_first_keeps_its_verdict() {
    cov_mark::check!(rival_has_claimed_the_slot);
    let (mut net, first) = running();
    let twin = add_host(&mut net);
    let second = start(&mut net, twin, 0..1);
    net.begin(1);
    assert!(second.lock().role().must_give_way());
    net.finish();
    play(&mut net, 2);
    assert!(net.hosts[twin].disk.decided.is_empty() && !first.lock().role().must_give_way());
    assert_eq!(net.hosts[ME].disk.decided, [0, 1, 2].into());
}

#[test]
fn a_second_process_that_joins_while_the_chain_skips_a_slot_gives_way() {
    let (mut net, first) = running();
    let twin = add_host(&mut net);
    let second = start(&mut net, twin, 0..1);
    (2..4).for_each(|slot| play(&mut net, slot));
    assert_eq!([first, second].map(|run| run.lock().role().must_give_way()), [false, true]);
    assert_eq!(net.hosts[ME].disk.decided, [0, 2, 3].into());
}

#[test]
fn a_process_whose_client_comes_back_gives_way_to_the_standby_that_has_taken_over() {
    cov_mark::check!(standby_has_taken_over);
    let (mut net, first) = running();
    let (standby, info) = (add_host(&mut net), net.population.chain.slot(1));
    let second = start(&mut net, standby, 0..1);
    net.run_until(info.start - NOTICE);
    (1..=standby).for_each(|who| net.give(who, Input::Slot(info.clone())));
    (2..4).for_each(|slot| play(&mut net, slot));
    assert_eq!([first, second].map(|run| run.lock().role().must_give_way()), [true, false]);
    assert_eq!(net.hosts[standby].disk.decided, [1, 2, 3].into());
    assert_eq!(net.hosts[ME].disk.decided, [0].into());
}

#[test]
fn two_processes_never_both_decide_whenever_their_clients_announce_and_whatever_is_lost() {
    for (lag_ms, lost_in) in (0..1600).step_by(130).flat_map(|lag| [(lag, 3), (lag, usize::MAX)]) {
        let (mut net, _) = running();
        let (twin, info) = (add_host(&mut net), net.population.chain.slot(1));
        start(&mut net, twin, 0..1);
        let mut count = 0;
        net.loses = Box::new(move |_| {
            count += 1;
            count % lost_in == 0
        });
        net.run_until(info.start - NOTICE);
        (1..=twin).for_each(|who| net.give(who, Input::Slot(info.clone())));
        net.run_for(ms(lag_ms));
        net.give(ME, Input::Slot(info.clone()));
        net.run_until(info.end());
        assert!(net.verdict(ME, 1).is_none() || net.verdict(twin, 1).is_none(), "{lag_ms}");
    }
}

/// Plays slot 1 with a twin that knows `known` peers, of which none is a registrar of the first run. It
/// finds all others `found_after` the announcement.
fn twin_with_a_young_view(known: usize, found_after: Duration) {
    let (mut net, _) = running();
    let claims = net.sent.iter().filter(|sent| claim_in(sent).is_some());
    let registrars = Vec::from_iter(claims.filter_map(|sent| net.population.at(sent.to)));
    let others = Vec::from_iter((1..NODES).filter(|who| !registrars.contains(who)).take(known));
    let (twin, info) = (add_host(&mut net), net.population.chain.slot(1));
    start_knowing(&mut net, (twin, |who| others.contains(&who)), 7, 0..1);
    net.announce(1);
    net.run_for(found_after);
    (1..NODES).for_each(|who| net.give(twin, Input::Peer(net.population.contacts[who])));
    net.run_until(info.end());
    assert!(net.verdict(ME, 1).is_some(), "set-up: the first run decides");
    assert_eq!(net.verdict(twin, 1), None);
}

#[test]
fn a_second_process_claims_at_the_registrars_that_it_finds_after_others_have_answered() {
    [9, 20].into_iter().for_each(|known| twin_with_a_young_view(known, ms(3000)));
}

#[test]
fn the_first_process_takes_its_address_back_from_a_second_that_has_ended() {
    let (mut net, _) = running();
    let twin = add_host(&mut net);
    let second = start_knowing(&mut net, (twin, |_| false), 7, 0..1);
    (1..NODES).for_each(|who| net.give(twin, Input::Peer(net.population.contacts[who])));
    let address = net.hosts[twin].moved_to;
    let misled = |net: &TestNet| net.sent.iter().filter(|it| Some(it.to) == address).count();
    net.begin(1);
    assert!(second.lock().role().must_give_way());
    net.stop(twin);
    net.finish();
    assert!(misled(&net) > 0, "set-up: peers have taken the second's address");
    play(&mut net, 2);
    net.sent.clear();
    play(&mut net, 3);
    assert_eq!(misled(&net), 0);
}

#[test]
fn the_first_process_takes_its_address_back_from_a_standby_that_died_slots_ago() {
    let (mut net, _) = running();
    let standby = add_host(&mut net);
    start_knowing(&mut net, (standby, |_| false), 7, 0..1);
    (1..NODES).for_each(|who| net.give(standby, Input::Peer(net.population.contacts[who])));
    let missed = Vec::from_iter((1..5).map(|slot| net.population.chain.slot(slot)));
    for info in &missed {
        net.run_until(info.start - NOTICE);
        let last = if info.slot == 1 { standby } else { standby - 1 };
        (1..=last).for_each(|who| net.give(who, Input::Slot(info.clone())));
        net.run_until(info.deadline());
        net.stop(standby);
    }
    missed.into_iter().for_each(|info| net.give(ME, Input::Slot(info)));
    play(&mut net, 5);
    net.sent.clear();
    play(&mut net, 6);
    assert!(net.sent.iter().all(|it| Some(it.to) != net.hosts[standby].moved_to));
}

#[test]
fn a_standby_takes_over_from_a_process_that_its_client_has_left() {
    let (mut net, _) = running();
    let standby = add_host(&mut net);
    let second = start(&mut net, standby, 0..1);
    for info in [1, 2].map(|slot| net.population.chain.slot(slot)) {
        net.run_until(info.start - NOTICE);
        (1..=standby).for_each(|who| net.give(who, Input::Slot(info.clone())));
        net.run_until(info.deadline());
        assert!(net.verdict(standby, info.slot).is_some() && !second.lock().role().must_give_way());
    }
}

#[test]
fn a_run_that_is_cut_off_in_either_direction_has_a_verdict() {
    for is_mute in [false, true] {
        let (mut net, _) = running();
        let address = net.population.address(ME);
        net.loses =
            Box::new(move |sent| if is_mute { sent.from == ME } else { sent.to == address });
        play(&mut net, 1);
        net.loses = Box::new(|_| false);
        assert!(net.verdict(ME, 1).is_some());
        play(&mut net, 2);
        assert!(net.verdict(ME, 2).is_some());
    }
}

/// Peers do not answer a claim of a slot that is long over, so three slots behind only the client's fence helps.
#[test]
fn a_lost_log_a_lagging_client_and_a_slow_clock_bring_no_second_verdict() {
    for (slots_behind, has_fence) in [(1, false), (1, true), (3, true)] {
        let (mut net, _) = running();
        (1..=slots_behind).for_each(|slot| play(&mut net, slot));
        net.hosts[ME] = Host { clock_lag: SLOT * slots_behind as u32, ..Host::default() };
        let second = start(&mut net, ME, 0..1);
        net.give(ME, Input::Given { slot: 1, is_ours: !has_fence });
        net.give(ME, Input::Slot(net.population.chain.slot(1)));
        net.run_for(2 * SLOT);
        assert_eq!(net.verdict(ME, 1), None);
        assert!(!second.lock().role().must_give_way(), "the claim of a dead run ends no other");
    }
}

#[test]
fn a_new_folder_with_a_lagging_client_does_not_decide_after_two_headers() {
    let (mut net, _) = running();
    let (builder, info) = (net.population.builder, net.population.chain.slot(1));
    net.announce(1);
    for flavour in 0..2 {
        let fixtures = Fixtures::new(&net.population, 1, &blob(flavour));
        fixtures.manifest().take(1).for_each(|page| net.say(builder, ME, page));
    }
    net.run_for(ms(500));
    assert!(net.hosts[ME].disk.evidence.contains_key(&1), "set-up: it has the proof");
    net.hosts[ME] = Host::default();
    start(&mut net, ME, 0..1);
    net.give(ME, Input::Slot(info.clone()));
    net.run_until(info.start);
    net.give(builder, Input::Blob { slot: 1, bytes: blob(0) });
    net.finish();
    assert_eq!(net.verdict(ME, 1), None);
}

#[test]
fn a_quick_restart_is_no_rival_of_its_own_log() {
    for is_own in [true, false] {
        let (mut net, _) = running();
        net.begin(1);
        let run = net.sent.iter().find_map(claim_in).unwrap().1.run;
        start_on(&mut net, ME, run ^ u64::from(!is_own), 0..1);
        net.give(ME, Input::Slot(net.population.chain.slot(1)));
        net.run_for(ms(100));
        net.give(net.population.builder, Input::Blob { slot: 1, bytes: blob(0) });
        net.finish();
        assert_eq!(
            net.verdict(ME, 1).map(|verdict| verdict.is_available()),
            is_own.then_some(true)
        );
    }
}

#[test]
fn registrars_that_are_all_silent_do_not_cost_a_verdict() {
    let (mut net, _) = running();
    let claims = net.sent.iter().filter(|sent| claim_in(sent).is_some());
    let registrars = Vec::from_iter(claims.filter_map(|sent| net.population.at(sent.to)));
    registrars.into_iter().for_each(|who| net.stop(who));
    net.begin(1);
    net.finish();
    assert_eq!(net.verdict(ME, 1).map(|verdict| verdict.reason), Some(Reason::NoHeader));
}

/// The first run still has them in its view, and the second never had.
#[test]
fn a_second_process_finds_the_claim_of_one_whose_registrars_are_all_down() {
    let (mut net, _) = running();
    let claims = net.sent.iter().filter(|sent| claim_in(sent).is_some());
    let registrars = Vec::from_iter(claims.filter_map(|sent| net.population.at(sent.to)));
    registrars.iter().for_each(|&who| net.stop(who));
    let twin = add_host(&mut net);
    let is_up = |peer| !registrars.contains(&peer);
    let second = start_knowing(&mut net, (twin, is_up), 7, 0..1);
    for slot in 1..4 {
        net.begin(slot);
        net.finish();
        assert!(net.verdict(twin, slot).is_none(), "{slot}");
    }
    assert!(net.verdict(ME, 1).is_some() && second.lock().role().must_give_way());
}

#[test]
fn a_run_claims_at_its_registrars_after_a_short_cut_although_others_have_answered() {
    let (mut net, _) = running();
    let claims = net.sent.iter().filter(|sent| sent.from == ME && claim_in(sent).is_some());
    let registrars = Vec::from_iter(claims.map(|sent| sent.to));
    let twin = add_host(&mut net);
    let healed = net.population.chain.start_of(1) - NOTICE + ms(2500);
    net.loses =
        Box::new(move |sent| sent.at < healed && sent.from == ME && registrars.contains(&sent.to));
    start(&mut net, twin, 0..1);
    play(&mut net, 1);
    assert!(net.verdict(ME, 1).is_none() || net.verdict(twin, 1).is_none());
}

#[test]
fn a_registrar_cannot_feign_a_rival() {
    let (mut net, node) = running();
    net.announce(1);
    net.run_for(ms(1));
    let (nonce, own) = net.sent.iter().rev().find_map(claim_in).unwrap();
    let senior = Claim { run: 1, since: Time(1), junior: own.run, ..own };
    for claim in [own, senior, senior.tagged(&[0; 32])] {
        let answer = Message::Rivals { slot: 1, nonce, claims: claim.to_bytes().into() };
        (1..NODES).for_each(|who| net.say(who, ME, answer.clone()));
    }
    net.finish();
    assert!(net.verdict(ME, 1).is_some() && !node.lock().role().must_give_way());
}

/// Plays slot 1 with a second process on the other side of a partition, and says which of the two decide it.
fn across_a_partition(is_given_to_both: bool) -> [bool; 2] {
    let (mut net, _) = running();
    let (twin, population) = (add_host(&mut net), net.population.clone());
    let is_far = move |who: Who| who == twin || (NODES / 2..NODES).contains(&who);
    net.loses =
        Box::new(move |sent| is_far(sent.from) != population.at(sent.to).is_none_or(is_far));
    start(&mut net, twin, 0..1);
    net.give(twin, Input::Given { slot: 1, is_ours: is_given_to_both });
    play(&mut net, 1);
    [ME, twin].map(|who| net.verdict(who, 1).is_some())
}

#[test]
fn one_client_keeps_two_processes_apart_across_a_partition() {
    assert_eq!(across_a_partition(false), [true, false]);
}

/// Each side looks to its run as the whole network does when the other side is hostile and silent.
#[test]
#[ignore = "limit runtime-21: both runs decide the slot"]
fn two_clients_across_a_partition_bring_one_verdict() {
    assert!(across_a_partition(true) != [true; 2], "both runs decide the slot");
}

#[test]
fn the_older_process_gives_way_once_their_one_client_has_chosen_the_other() {
    let (mut net, first) = running();
    let standby = add_host(&mut net);
    let second = start(&mut net, standby, 0..1);
    for slot in 1..4 {
        net.give(ME, Input::Given { slot, is_ours: false });
        play(&mut net, slot);
    }
    assert_eq!([first, second].map(|run| run.lock().role().must_give_way()), [true, false]);
    assert_eq!(net.hosts[standby].disk.decided, [1, 2, 3].into());
}
