//! Members that stream the blob, in a network in which 60% collude.

mod builder;
mod confirming;
mod counted;
mod custodian;
mod declining;
mod member;
mod upset;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use larkspur_grid::{Side, StrandEncoder};
use larkspur_protocol::{
    Dropped, Endpoint, EventKind, Input, LinkRates, Node, NodeSettings, Setup,
};
use larkspur_wire::{
    BATCH_STRANDS, Ground, Hop, Message, Network, Piece, Purpose, Reason, SLOT, Streamed, Time,
    Validator, Want, seeding,
};

use crate::support::{Fixtures, Population, TestNet, Who, ms};

const NODES: usize = 160;
const SIDE: usize = 32;

fn colludes(who: Who) -> bool {
    who % 5 >= 2
}

fn full_blob(flavour: u8) -> Bytes {
    let mut bytes = vec![0; Side::new(SIDE).unwrap().capacity_bytes()];
    blake3::Hasher::new().update(&[flavour]).finalize_xof().fill(&mut bytes);
    bytes.into()
}

/// Eight lanes, in bands that have so many custodians at least.
fn population(band_custodians: u32) -> Population {
    let mut population = Population::new(NODES);
    population.network = Network {
        side: Side::new(SIDE).unwrap(),
        committee: 20,
        colluders_max: Network::COLLUDERS_MAX,
        band_custodians,
        ..population.network
    };
    population.chain.network = population.network;
    population
}

/// Starts a node for which, as at full size, a full blob is too long to download.
fn start(net: &mut TestNet, who: Who, link: LinkRates) {
    let setup = Setup { link, ..net.population.setup(who, |_| true) };
    let settings = NodeSettings { holdable_bytes: Some(1), ..NodeSettings::default() };
    net.start(who, Endpoint::new(setup, Node::new(settings)));
}

/// A slot that has just begun, with the nodes for which `runs` is true, and an honest builder.
fn published(population: Population, runs: impl Fn(Who) -> bool) -> TestNet {
    let mut net = TestNet::new(population);
    (0..NODES).filter(|&who| runs(who)).for_each(|who| start(&mut net, who, crate::support::LINK));
    net.start_builder();
    net.publish(0, full_blob(0));
    net
}

fn hostile() -> TestNet {
    published(population(16), |who| !colludes(who))
}

fn honest_members(net: &TestNet) -> Vec<Who> {
    net.population.committee(0).into_iter().filter(|&who| !colludes(who)).collect()
}

fn assert_members_pass(net: &TestNet, ground: Ground) {
    assert!(honest_members(net).len() >= 4);
    for member in honest_members(net) {
        assert_eq!(net.verdict(member, 0).unwrap().reason, Reason::Available(ground), "{member}");
    }
}

/// Runs until the deadline. Each colluder `answer`s a member's request, given the pieces that it lists.
fn run_with_colluders(
    net: &mut TestNet,
    mut answer: impl FnMut((Who, Who), &Want, Vec<&Piece>) -> Vec<Streamed>,
) {
    let mut pieces = BTreeMap::new();
    while net.now < net.population.chain.slot(0).deadline() {
        net.run_for(ms(5));
        for sent in std::mem::take(&mut net.sent) {
            match (sent.message(), net.population.at(sent.to).filter(|&to| colludes(to))) {
                (Some(Message::Piece(piece)), _) => {
                    pieces.insert((piece.lane(), piece.strand()), piece);
                }
                (Some(Message::Want(want)), Some(colluder)) if want.count > 0 => {
                    let listed =
                        want.strands.iter().filter_map(|at| pieces.get(&(want.lane, at.strand)));
                    for piece in answer((colluder, sent.from), &want, listed.collect()) {
                        net.say(colluder, sent.from, Message::Streamed(piece));
                    }
                }
                _ => {}
            }
        }
    }
}

fn whole(piece: &Piece, want: &Want) -> Streamed {
    Streamed::new(piece, larkspur_wire::Listed::WHOLE, want.turn, false)
}

fn count_sent(net: &TestNet, is_counted: impl Fn(Who, &Message) -> bool) -> usize {
    net.sent
        .iter()
        .filter(|sent| sent.message().is_some_and(|said| is_counted(sent.from, &said)))
        .count()
}

#[test]
#[ignore = "known bug deadline-5: the stream is faster than the setting"]
fn a_stream_keeps_to_the_downlink_that_is_set() {
    let link = LinkRates { down_bits_per_s: 100_000, ..crate::support::LINK };
    let mut net = TestNet::new(population(16));
    let member = honest_members(&net)[0];
    for who in (0..NODES).filter(|&who| !colludes(who)) {
        start(&mut net, who, if who == member { link } else { crate::support::LINK });
    }
    net.start_builder();
    net.publish(0, full_blob(0));
    net.finish();
    let streamed = net.sent.iter().filter(|sent| {
        net.population.at(sent.to) == Some(member)
            && matches!(sent.message(), Some(Message::Streamed(_)))
    });
    let bits = 8 * streamed.map(|sent| sent.bytes.len() as u64).sum::<u64>();
    let allowed = link.down_bits_per_s * net.population.network.timing.deadline().as_secs();
    assert!(bits <= allowed, "the stream is faster than the setting");
}

#[test]
fn members_hold_the_blob_when_most_validators_are_silent() {
    cov_mark::check!(member_begins_to_stream);
    let mut net = hostile();
    net.finish();
    assert_members_pass(&net, Ground::Held);
    assert_eq!(count_sent(&net, |_, message| matches!(message, Message::Fetch(_))), 0);
}

#[test]
fn members_stream_from_bands_of_several_lanes() {
    let mut net = published(population(32), |who| !colludes(who));
    assert_eq!(net.population.column_band(0, 0).lanes().len(), 2);
    net.finish();
    assert_members_pass(&net, Ground::Held);
}

#[test]
fn a_healthy_slot_streams_no_piece() {
    let mut net = published(population(16), |_| true);
    net.finish();
    assert_members_pass(&net, Ground::Counted);
    assert_eq!(count_sent(&net, |_, message| matches!(message, Message::Streamed(_))), 0);
}

#[test]
fn members_stream_when_colluders_spread_the_blob_and_then_say_nothing() {
    let mut net = published(population(16), |_| true);
    net.loses = Box::new(|sent| {
        let is_spreading = matches!(sent.message(), Some(Message::Piece(_) | Message::Page(_)));
        sent.from < NODES && colludes(sent.from) && !is_spreading
    });
    net.finish();
    assert_members_pass(&net, Ground::Held);
}

#[test]
fn a_member_whose_own_band_looks_healthy_begins_early_if_other_bands_report_a_poor_supply() {
    let begins_early = |is_busy| {
        let mut net = TestNet::new(population(16));
        let member = net.population.committee(0)[0];
        let (shown, band) = (
            Fixtures::new(&net.population, 0, &full_blob(0)),
            net.population.column_band(member, 0),
        );
        start(&mut net, member, crate::support::LINK);
        net.begin(0);
        shown.manifest().for_each(|page| net.say(NODES, member, page));
        (0..20).for_each(|strand| net.say(NODES, member, shown.piece(band, strand, Hop::ToMate)));
        for _ in 0..120 {
            net.run_for(ms(5));
            for sent in std::mem::take(&mut net.sent) {
                let Some(Message::Want(Want { slot, turn, lane, count, .. })) = sent.message()
                else {
                    continue;
                };
                if count > 0 {
                    return true;
                }
                let landmark = net.population.at(sent.to).unwrap();
                net.say(landmark, member, Message::Spent { slot, turn, lane, is_busy });
            }
        }
        false
    };
    assert_eq!([false, true].map(begins_early), [false, true]);
}

#[test]
fn copies_of_one_piece_earn_a_colluder_nothing() {
    cov_mark::check!(streamed_piece_is_an_echo);
    let (mut net, mut largest) = (hostile(), 0);
    run_with_colluders(&mut net, |_, want, listed| {
        largest = largest.max(want.count);
        listed.first().map_or(vec![], |piece| vec![whole(piece, want); want.count.into()])
    });
    assert_members_pass(&net, Ground::Held);
    assert!(largest <= 2, "a colluder was trusted with {largest} pieces");
}

#[test]
fn a_colluder_that_sends_wrong_pieces_has_only_one_checked() {
    cov_mark::check!(streamed_piece_is_wrong);
    let (mut net, mut pairs) = (hostile(), BTreeSet::new());
    run_with_colluders(&mut net, |pair, want, listed| {
        let Some(piece) = listed.first().map(|piece| whole(piece, want)) else { return vec![] };
        assert!(pairs.insert(pair), "a banned custodian was asked again");
        vec![Streamed { proven: [&piece.proven[1..], &[0]].concat().into(), ..piece }; 10]
    });
    assert_members_pass(&net, Ground::Held);
    for member in honest_members(&net) {
        let senders = pairs.iter().filter(|(_, to)| *to == member).count() as u64;
        assert!(net.dropped(member, Dropped::Unverifiable) <= senders);
    }
}

/// A hostile slot in which the first honest member gets no piece of a stream until `outage_ends`.
fn with_outage(outage_ends: std::time::Duration) -> (TestNet, Who) {
    let mut net = hostile();
    let member = honest_members(&net)[0];
    let (address, ends): (_, Time) = (net.population.address(member), net.now + outage_ends);
    net.loses = Box::new(move |sent| {
        let is_stream = sent.message().is_some_and(|message| message.purpose() == Purpose::Stream);
        sent.to == address && sent.at < ends && is_stream
    });
    (net, member)
}

#[test]
fn custodians_whose_answers_were_lost_are_asked_again() {
    let (mut net, _) = with_outage(ms(2500));
    net.finish();
    assert_members_pass(&net, Ground::Held);
}

#[test]
fn a_stream_that_misses_the_deadline_goes_on_as_the_confirmation() {
    let (mut net, member) = with_outage(ms(3900));
    net.run_for(SLOT);
    assert!(!net.verdict(member, 0).unwrap().is_available());
    assert_confirmed_without_a_download(&net, member);
}

fn assert_confirmed_without_a_download(net: &TestNet, member: Who) {
    let events = &net.hosts[member].events;
    assert!(events.iter().any(|event| matches!(event.kind, EventKind::Confirmed(_))));
    let is_download = |from, message: &Message| {
        from == member && matches!(message, Message::Fetch(fetch) if !fetch.bare)
    };
    assert_eq!(count_sent(net, is_download), 0);
}

#[test]
fn a_stream_that_a_count_has_paused_goes_on_when_the_client_asks_for_the_blob() {
    cov_mark::check!(paused_stream_is_resumed);
    let mut net = published(population(16), |_| true);
    let member = net.population.committee(0)[0];
    let (address, start) = (net.population.address(member), net.now);
    // Its count passes only once it has begun to stream, and no piece reaches it before that.
    net.hosts[member].paused_until = start + ms(1310);
    net.loses = Box::new(move |sent| {
        let is_piece = matches!(sent.message(), Some(Message::Streamed(_)));
        sent.to == address && sent.at < start + ms(2500) && is_piece
    });
    net.run_for(ms(2500));
    assert_eq!(net.verdict(member, 0).unwrap().reason, Reason::Available(Ground::Counted));
    net.give(member, Input::Confirm { slot: 0 });
    net.run_for(ms(3000));
    assert_confirmed_without_a_download(&net, member);
}

#[test]
fn spare_lanes_make_up_for_pieces_that_no_custodian_streams() {
    let mut net = hostile();
    // A member needs three lanes besides its own, and is owed four. Two of those stop one piece short.
    let (population, mut lanes) =
        (net.population.clone(), BTreeMap::<_, Vec<(u8, BTreeSet<u16>)>>::new());
    net.loses = Box::new(move |sent| {
        let Some(Message::Streamed(piece)) = sent.message() else { return false };
        let lanes = lanes.entry(sent.to).or_default();
        if lanes.iter().all(|(lane, _)| *lane != piece.lane) {
            lanes.push((piece.lane, BTreeSet::new()));
        }
        let Some((_, strands)) = lanes.iter_mut().take(2).find(|(lane, _)| *lane == piece.lane)
        else {
            return false;
        };
        if strands.len() + 1 < population.network.side.get() {
            strands.insert(piece.strand);
        }
        !strands.contains(&piece.strand)
    });
    net.finish();
    assert_members_pass(&net, Ground::Held);
}

#[test]
fn strands_that_colluding_distributors_show_only_to_members_do_not_stop_them() {
    let (mut net, mut misled) = (hostile(), BTreeMap::<_, usize>::new());
    let (members, mut seeds) = (honest_members(&net), BTreeMap::<u16, Vec<_>>::new());
    let layout = seeding::layout(&net.population.context(0), SIDE / 2).unwrap();
    let shape = seeding::SeedShape::of(&layout);
    while net.now < net.population.chain.slot(0).deadline() {
        net.run_for(ms(5));
        for sent in std::mem::take(&mut net.sent) {
            let to = net.population.at(sent.to).filter(|&to| colludes(to));
            if let (Some(Message::Want(want)), None) = (sent.message(), to)
                && members.iter().all(|&member| net.population.address(member) != sent.to)
                && want.strands.iter().any(|entry| seeds.contains_key(&entry.strand))
            {
                *misled.entry((sent.from, sent.to)).or_default() += 1;
            }
            let (Some(Message::Seed(seed)), Some(distributor)) = (sent.message(), to) else {
                continue;
            };
            let shards = seeds.entry(seed.strand).or_default();
            shards.push((seed.index, seed.shard));
            let whole = shape.join(&layout, shards).filter(|_| shards.len() == shape.needed);
            let Some((proof, data)) = whole else { continue };
            let strand = seeding::ProvenStrand::extend(0, layout, seed.strand, proof, &data);
            for &member in &members {
                let lane = net.population.column_band(member, 0).lanes().start;
                net.say(distributor, member, Message::Piece(strand.piece(lane, Hop::ToMate)));
            }
        }
    }
    assert!(seeds.len() > layout.needed(), "the decoys did not fill the members' own lanes");
    // A small blob leaves time for any number of wasted requests, and a full one does not. Only the first
    // request to a custodian, which brings its bitmap, has to be a guess.
    assert_eq!(misled.values().max(), Some(&1), "an honest custodian was asked for decoys again");
    assert_members_pass(&net, Ground::Held);
}

#[test]
fn pieces_of_another_blob_than_the_manifest_names_are_not_held() {
    let mut net = TestNet::new(population(16));
    let member = net.population.committee(0)[0];
    let shown = Fixtures::new(&net.population, 0, &full_blob(0));
    let (keys, context) = (net.population.keys[NODES].clone(), net.population.context(0));
    let encoder = StrandEncoder::new(shown.layout, &full_blob(1));
    let batch =
        |at| seeding::make_batch(&*keys, &context, &encoder, at, &[Validator(1); BATCH_STRANDS]);
    let strands: Vec<_> = (0..8).flat_map(batch).collect();
    start(&mut net, member, crate::support::LINK);
    net.begin(0);
    shown.manifest().for_each(|page| net.say(NODES, member, page));
    let mut streamed = 0;
    while net.now < net.population.chain.slot(0).deadline() {
        net.run_for(ms(5));
        for sent in std::mem::take(&mut net.sent) {
            let Some(from) = net.population.at(sent.to) else { continue };
            match sent.message() {
                Some(Message::Ask { position, .. }) => {
                    net.say(from, member, shown.sample(position))
                }
                Some(Message::Want(want)) => {
                    let (lane, all) = (want.lane, vec![u8::MAX; strands.len() / 8]);
                    net.say(from, member, Message::Has { slot: 0, lane, strands: all.into() });
                    for entry in want.strands.iter().take(want.count.into()) {
                        let piece =
                            strands[usize::from(entry.strand)].piece(want.lane, Hop::ToMate);
                        net.say(from, member, Message::Streamed(whole(&piece, &want)));
                        streamed += 1;
                    }
                }
                _ => {}
            }
        }
    }
    assert!(streamed >= 4 * shown.layout.needed(), "only {streamed} pieces were asked for");
    assert!(!net.verdict(member, 0).unwrap().is_available());
    assert!(net.hosts[member].disk.blobs.is_empty());
}

#[test]
fn a_stream_that_is_about_to_end_gets_more_time() {
    let mut late_votes = 0;
    for blob_ms in (2600..=3400).step_by(200) {
        let mut net = TestNet::new(population(16));
        (0..NODES)
            .filter(|&who| !colludes(who))
            .for_each(|who| start(&mut net, who, crate::support::LINK));
        net.start_builder();
        net.begin(0);
        net.run_for(ms(blob_ms));
        net.give(net.population.builder, Input::Blob { slot: 0, bytes: full_blob(0) });
        net.run_for(ms(3550 - blob_ms));
        let mut going_on = honest_members(&net);
        going_on.retain(|&member| net.verdict(member, 0).is_none());
        net.run_for(ms(300));
        let said =
            |&&member: &&Who| net.verdict(member, 0).expect("it has given up").is_available();
        late_votes += going_on.iter().filter(said).count();
    }
    assert!(late_votes > 0);
}
