//! How holders share a handover among themselves, and a holder among custodians with stakes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use larkspur_grid::LineId;
use larkspur_protocol::{Builder, DiskReply, Endpoint, Input, LinkRates, Node};
use larkspur_wire::{BAND_CUSTODIANS, Ground, Message, Network, Reason, ValidatorSet};

use crate::stage::{NODE, colludes, full_blob, half, population, secs, start_of};
use crate::support::{Population, TestNet, Who, ms};

/// The `holders` have a full blob by 3 s, and nobody else has any of it. Everybody accepts their offers. This
/// gives the slot's age in ms when honest custodians have half of the columns.
fn handed_on_ms(population: Population, holders: &[Who], up_bits_per_s: u64) -> u128 {
    let mut net = TestNet::new(population);
    net.hosts.truncate(holders.last().unwrap() + 1);
    net.loses = Box::new(|_| true);
    let (blob, side) = (full_blob(&net, 0, 0), net.population.network.side);
    for &who in holders {
        let mut setup = net.population.setup(who, |_| true);
        setup.link.up_bits_per_s = up_bits_per_s;
        net.start(who, Endpoint::new(setup, Node::new(Default::default())));
    }
    net.begin(0);
    net.run_for(secs(3));
    let columns = half(&blob);
    for &who in holders {
        net.hosts[who].disk.blobs.insert(0, columns.clone());
        net.give(who, Input::Disk(DiskReply::ColumnsHeld { slot: 0, result: Ok(Some(blob.id)) }));
    }
    let (mut pairs, mut whole) = (BTreeMap::<(Who, LineId), BTreeSet<u16>>::new(), BTreeSet::new());
    while whole.len() < side.half() && net.now < start_of(&net, 0) + secs(120) {
        net.run_for(ms(50));
        for sent in std::mem::take(&mut net.sent) {
            let to = usize::from(sent.to.port() - 1000);
            match sent.message() {
                _ if holders.contains(&to) => {}
                Some(Message::Offer { slot, .. }) => {
                    net.say(to, sent.from, Message::Accept { slot, lacks_manifest: true });
                }
                Some(Message::Cells(cells)) if !colludes(to) => {
                    let got = pairs.entry((to, cells.line)).or_default();
                    got.insert(cells.first);
                    whole.extend((got.len() >= side.half() / 2).then_some(cells.line));
                }
                _ => {}
            }
        }
    }
    net.now.since(start_of(&net, 0)).as_millis()
}

/// The grid has a sixteenth of the full size, and so have the uplinks.
#[test]
fn forty_holders_hand_a_blob_on_within_its_slot() {
    let holders: Vec<_> = (0..100).filter(|&who| !colludes(who)).collect();
    let age_ms = handed_on_ms(population(2500, 128), &holders, 25_000_000 / 16);
    println!("handed on at {age_ms} ms");
    assert!(age_ms < 12_000, "{age_ms} ms");
}

/// Validator `rich` has two fifths of the stake, and 150 others the rest.
fn with_one_rich(rich: Who) -> Population {
    with_stakes(|who| if who == rich { 100 } else { 1 })
}

fn with_stakes(stake: impl Fn(Who) -> u64) -> Population {
    let mut population = population(151, 128);
    let member = |who| (population.identity(who), stake(who));
    population.chain.sets =
        vec![Arc::new(ValidatorSet::staked(0, population.nodes().map(member)).unwrap())];
    population.network.colluders_max = Network::COLLUDERS_MAX;
    population.network.band_custodians = BAND_CUSTODIANS;
    population.chain.network = population.network;
    population
}

#[test]
fn a_rich_custodian_is_sent_every_band_for_which_it_is_drawn() {
    let mut net = TestNet::new(with_one_rich(1));
    net.hosts.truncate(1);
    let blob = full_blob(&net, 0, 0);
    net.hosts[NODE].disk.blobs.insert(0, half(&blob));
    net.run_until(start_of(&net, 0) + secs(5));
    net.start_node(NODE, |who| who == 1);
    while !net.mail(1).iter().any(|message| matches!(message, Message::Offer { .. })) {
        assert!(net.now < start_of(&net, 0) + secs(12), "it makes no offer");
        net.run_for(ms(50));
    }
    net.say(1, NODE, Message::Accept { slot: 0, lacks_manifest: true });
    net.run_for(secs(5));
    let line = |message| if let Message::Cells(cells) = message { Some(cells.line) } else { None };
    assert_eq!(net.mail(1).into_iter().filter_map(line).collect::<BTreeSet<_>>().len(), 128);
}

#[test]
fn a_member_whose_own_columns_are_the_blob_holds_it_and_hands_it_on() {
    holds_its_own_columns(with_one_rich(NODE));
}

#[test]
fn a_rich_validator_outside_the_committee_holds_its_own_columns() {
    let mut population = with_one_rich(NODE);
    (population.network.committee, population.chain.network.committee) = (1, 1);
    while population.committee(0).contains(&NODE) {
        population.chain.seed[0] += 1;
    }
    holds_its_own_columns(population);
}

/// The builder is honest, and all other validators keep silent.
fn holds_its_own_columns(population: Population) {
    cov_mark::check!(own_columns_are_held);
    let mut net = TestNet::new(population);
    let mut setup = net.population.setup(NODE, |_| true);
    setup.link = LinkRates::new(2_000_000_000, 2_000_000_000);
    net.start(NODE, Endpoint::new(setup, Node::new(Default::default())));
    let (builder, capacity) =
        (net.population.builder, net.population.network.side.capacity_bytes());
    let mut setup = net.population.setup(builder, |_| true);
    setup.link.up_bits_per_s = 500_000_000;
    net.start(builder, Endpoint::new(setup, Builder::new()));
    net.publish(0, vec![7; capacity].into());
    net.run_for(secs(7));
    assert_eq!(net.verdict(NODE, 0).unwrap().reason, Reason::Available(Ground::Held));
    assert!(net.hosts[NODE].disk.blobs.contains_key(&0));
    assert!(net.sent.iter().any(|sent| matches!(sent.message(), Some(Message::Offer { .. }))));
}

#[test]
fn cheap_keys_do_not_take_a_rich_custodians_turns() {
    let mut net = TestNet::new(with_stakes(|who| if who < 4 { 100_000 } else { 1 }));
    net.hosts.truncate(1);
    let blob = full_blob(&net, 0, 0);
    net.hosts[NODE].disk.blobs.insert(0, half(&blob));
    net.run_until(start_of(&net, 0) + secs(5));
    net.start_node(NODE, |_| true);
    net.run_for(secs(25));
    let offers =
        net.sent.iter().filter(|sent| matches!(sent.message(), Some(Message::Offer { .. })));
    let (rich, cheap): (Vec<_>, Vec<_>) =
        offers.partition(|sent| net.population.at(sent.to) < Some(4));
    assert!(rich.len() > 2 * cheap.len(), "{} and {} offers", rich.len(), cheap.len());
}
