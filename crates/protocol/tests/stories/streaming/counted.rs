//! Streams on a chain where the honest make a count by themselves.

use std::sync::Arc;

use larkspur_protocol::{Custodians, lanes_owed, may_ping};
use larkspur_wire::streaming::pieces_owed;
use larkspur_wire::{Ground, Listed, Message, Reason, Share, Validator, ValidatorSet, Want};

use super::{NODES, full_blob, population, published};
use crate::support::{Fixtures, Population, TestNet, Who, ms};

fn in_version(version: u8, colluding: f64) -> Population {
    let mut population = population(16);
    population.network.colluders_max = Share::at_least(colluding).unwrap();
    population.chain.network = population.network;
    let set = &mut population.chain.sets[0];
    *set = Arc::new(ValidatorSet::clone(set).with_version(version));
    population
}

fn custodians(population: &Population) -> Custodians {
    let (info, view) = (population.chain.slot(0), population.setup(0, |_| true).view);
    view.custodians(&population.network, &population.context(0), &info.validators)
}

/// The most that any custodian answers, as a multiple of what it owes one member in a lane, when three members
/// claim all that they are owed once the counts have passed.
fn most_hoarded(version: u8) -> f64 {
    let population = in_version(version, 0.1);
    let (hoarders, custodians) = (population.committee(0)[..3].to_vec(), custodians(&population));
    let (info, context) = (population.chain.slot(0), population.context(0));
    let needed = Fixtures::new(&population, 0, &full_blob(0)).layout.needed();
    let mut net = published(population, |who| !hoarders.contains(&who));
    net.run_for(ms(2100));
    net.sent.clear();
    let node = (0..NODES).filter(|who| !info.in_committee(Validator(*who as u32)));
    let mut shares = Vec::new();
    for node in node.take(16) {
        let me = net.population.identity(node);
        let [_, kept] = info.validators.bands_of(&net.population.network, &context, me);
        for (turn, &hoarder) in (0..3).flat_map(|turn| hoarders.iter().map(move |it| (turn, it))) {
            for lane in lanes_owed(&info, &context, &custodians, Validator(hoarder as u32)) {
                let strands = (0..40).map(|strand| Listed { strand, siblings: 0 }).collect();
                let (count, ttl_ms, wants_bitmap) = (40, 500, false);
                let want = Want { slot: 0, turn, lane, count, ttl_ms, wants_bitmap, strands };
                net.say(hoarder, node, Message::Want(want));
            }
            net.run_for(ms(10));
        }
        let owed = |band| pieces_owed(needed, custodians.crowd(band, me.validator));
        let is_streamed = |message: &Message| matches!(message, Message::Streamed(_));
        let sent = super::count_sent(&net, |from, message| from == node && is_streamed(message));
        shares.push(sent as f64 / kept.iter().map(owed).sum::<usize>() as f64);
    }
    shares.into_iter().fold(0.0, f64::max)
}

#[test]
fn after_its_count_a_custodian_gives_all_members_what_it_owes_one() {
    cov_mark::check!(streams_have_had_their_ration);
    assert!((0.5..=1.0).contains(&most_hoarded(2)));
    assert!(most_hoarded(1) > 1.5, "version 1 owes each its own");
}

#[test]
fn a_member_that_hears_no_yes_is_still_streamed_the_blob() {
    let mut net: TestNet = published(in_version(2, 0.1), |_| true);
    let [deaf, other]: [Who; 2] = net.population.committee(0)[..2].try_into().unwrap();
    let address = net.population.address(deaf);
    net.loses = Box::new(move |sent| {
        sent.to == address
            && matches!(sent.message(), Some(Message::Yes { .. } | Message::Vouch { .. }))
    });
    net.finish();
    let reasons = [deaf, other].map(|member| net.verdict(member, 0).unwrap().reason);
    assert_eq!(reasons, [Ground::Held, Ground::Counted].map(Reason::Available));
}

#[test]
fn pings_go_only_where_the_lottery_allows_and_are_answered_only_there() {
    // Two thousand make bands so large that the lottery leaves most custodians out.
    let mut population = Population::new(2000);
    let small = in_version(2, 0.6);
    (population.network, population.chain.network) = (small.network, small.network);
    let set = &mut population.chain.sets[0];
    *set = Arc::new(ValidatorSet::clone(set).with_version(2));
    let (context, custodians) = (population.context(0), custodians(&population));
    let (info, member) = (population.chain.slot(0), population.committee(0)[0]);
    let asker = Validator(member as u32);
    let lane = lanes_owed(&info, &context, &custodians, asker)[0];
    let is_allowed = |custodian, lane| may_ping(&context, &custodians, asker, (custodian, lane));
    let band = custodians.all(larkspur_wire::Band::of_lane(&context, lane));
    let pair = [true, false]
        .map(|is| band.iter().find(|&&peer| is_allowed(peer, lane) == is).unwrap().0 as Who);

    let mut net = TestNet::new(population);
    pair.into_iter().for_each(|who| super::start(&mut net, who, crate::support::LINK));
    net.begin(0);
    let (ttl_ms, wants_bitmap, strands) = (0, false, Vec::new());
    let ping = Want { slot: 0, turn: 240, lane, count: 0, ttl_ms, wants_bitmap, strands };
    pair.into_iter().for_each(|who| net.say(member, who, Message::Want(ping.clone())));
    net.run_for(ms(20));
    let is_pong = |message: &Message| matches!(message, Message::Spent { .. });
    let pongs = pair.map(|who| super::count_sent(&net, |from, said| from == who && is_pong(said)));
    assert_eq!(pongs, [1, 0]);

    let mut net = TestNet::new(Arc::into_inner(net.population).unwrap());
    super::start(&mut net, member, crate::support::LINK);
    net.begin(0);
    let pings = net.sent.iter().filter_map(|sent| match sent.message()? {
        Message::Want(ping) => Some((Validator(net.population.at(sent.to)? as u32), ping.lane)),
        _ => None,
    });
    let pings = Vec::from_iter(pings);
    assert!(pings.len() >= 128 && pings.into_iter().all(|(peer, lane)| is_allowed(peer, lane)));
}
