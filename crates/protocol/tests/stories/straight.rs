//! Whole slots whose pieces go straight from the distributors to the custodians.

mod builder;
mod parts;

use std::sync::Arc;

use bytes::Bytes;
use larkspur_grid::{Axis, Side};
use larkspur_protocol::EventKind;
use larkspur_wire::{BAND_CUSTODIANS, Hop, KeptBands, LATEST_VERSION, Message, Share};

use crate::support::{Population, TestNet, Who, ms};

const NODES: usize = 30;
const BUILDER: Who = NODES;
/// The strands that rebuild [`large_blob`].
const NEEDED: usize = 64;

/// Equals who allow for a third, on a grid of 32 lanes.
fn population() -> Population {
    let mut population = Population::new(NODES);
    let set = (*population.chain.sets[0]).clone().with_version(LATEST_VERSION);
    population.chain.sets = vec![Arc::new(set)];
    population.network.side = Side::new(128).unwrap();
    population.network.colluders_max = Share::at_least(0.34).unwrap();
    population.network.band_custodians = BAND_CUSTODIANS;
    population.chain.network = population.network;
    population
}

fn large_blob() -> Bytes {
    let mut bytes = vec![0; 1 << 20];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    bytes.into()
}

fn kept(population: &Population, who: Who) -> KeptBands {
    let (set, context) = (&population.chain.sets[0], population.context(0));
    set.bands_of(&population.network, &context, population.identity(who))[1]
}

/// A network in which the builder and the `running` have begun a slot with a large blob.
fn published_among(running: &[Who]) -> TestNet {
    let mut net = TestNet::new(population());
    running.iter().for_each(|&who| net.start_node(who, |_| true));
    net.start_builder();
    net.publish(0, large_blob());
    net
}

fn assert_available(net: &TestNet, running: &[Who]) {
    for &who in running {
        assert!(net.verdict(who, 0).is_some_and(|verdict| verdict.is_available()), "{who}");
        let held = &net.hosts[who].disk.bands[&(0, Axis::Column)].lines;
        assert!(kept(&net.population, who).lines().eq(held.iter().map(|line| line.id())));
    }
}

/// How many strands the builder had sent when it stopped, if it has.
fn strands_seeded(net: &TestNet) -> Option<usize> {
    net.hosts[BUILDER].events.iter().find_map(|event| match event.kind {
        EventKind::SeedingEnded { strands, .. } => Some(strands as usize),
        _ => None,
    })
}

#[test]
fn a_custodian_is_sent_little_more_than_it_needs() {
    let all = Vec::from_iter(0..NODES);
    let mut net = published_among(&all);
    net.finish();
    assert_available(&net, &all);
    for who in all {
        let (mut whole, mut slim) = (0, 0);
        for message in net.mail(who) {
            match message {
                Message::Piece(piece) => {
                    assert_eq!(piece.hop(), Hop::ToMate);
                    whole += 1;
                }
                Message::Slim(_) => slim += 1,
                _ => {}
            }
        }
        assert!(whole <= NEEDED * 3 / 2, "{whole} strands");
        assert!(slim <= whole * (kept(&net.population, who).count() - 1));
        assert!(slim > whole);
    }
}

#[test]
fn the_builder_stops_although_a_third_are_dead() {
    let running = Vec::from_iter(NODES / 3..NODES);
    let mut net = published_among(&running);
    net.run_for(ms(1500));
    let strands = strands_seeded(&net).expect("it has stopped");
    assert!(strands < 4 * NEEDED, "{strands}");
    net.finish();
    assert_available(&net, &running);
}

#[test]
fn validators_that_each_keep_the_whole_blob_send_it_straight_too() {
    let mut population = population().with_set(0, 0..4);
    let set = (*population.chain.sets[0]).clone().with_version(LATEST_VERSION);
    population.chain.sets = vec![Arc::new(set)];
    assert_eq!(population.context(0).bands, 1);
    let mut net = TestNet::new(population);
    (1..4).for_each(|who| net.start_node(who, |_| true));
    net.start_builder();
    net.publish(0, large_blob());
    net.run_for(ms(2000));
    assert!(strands_seeded(&net).is_some_and(|strands| strands < 3 * NEEDED));
    assert!(net.mail(1).iter().any(|message| matches!(message, Message::Slim(_))));
    net.finish();
    assert_available(&net, &[1, 2, 3]);
}

#[test]
fn every_node_rebuilds_its_samples_of_a_dead_lane_at_once() {
    cov_mark::check!(rows_are_asked_for_ahead);
    let population = population();
    let without = |lane| {
        Vec::from_iter(
            (0..NODES).filter(|&who| kept(&population, who).place_of_lane(lane).is_none()),
        )
    };
    let running = (0..32).map(without).max_by_key(Vec::len).unwrap();
    assert!(running.len() >= NODES * 2 / 3, "{} are left", running.len());
    let mut net = published_among(&running);
    net.run_for(ms(1000));
    assert_available(&net, &running);
}

#[test]
fn a_slot_passes_although_each_first_word_is_lost() {
    cov_mark::check!(enough_is_said_again);
    let all = Vec::from_iter(0..NODES);
    let mut net = TestNet::running_in(population());
    let mut lost = std::collections::BTreeSet::new();
    net.loses = Box::new(move |sent| match sent.message() {
        Some(Message::Need(need)) => lost.insert((sent.from, sent.to, need.pieces_per_s == 0)),
        Some(Message::Room(_) | Message::Done { .. }) => true,
        _ => false,
    });
    net.publish(0, large_blob());
    net.finish();
    assert_available(&net, &all);
}
