//! One node among scripted mates: whom it relays to, when it stops, and how it repairs.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use larkspur_grid::Side;
use larkspur_protocol::tuning::spread::{
    PROBE_GAP, PROBE_GAP_STARVED, PROBE_MATES, PROBE_SETTLED, RACES_BORNE, REPAIR_CHUNKS, ROUNDS,
};
use larkspur_protocol::{Builder, Endpoint, LinkRates, Node, NodeSettings, Setup};
use larkspur_wire::{Band, Hop, MANIFEST_LANE, Message, Network};

use crate::support::{DISTRIBUTOR, Fixtures, LINK, Population, Sent, TestNet, Who, blob, ms};

/// Enough for about forty mates.
const NODES: usize = 160;
const NODE: Who = 80;
const PROBE_FIRST: Duration = PROBE_GAP.saturating_add(PROBE_SETTLED);

/// A network in which most may collude, so that distributors make all their rounds.
fn population() -> Population {
    let mut population = Population::new(NODES);
    population.network.colluders_max = larkspur_wire::Network::COLLUDERS_MAX;
    population
}

struct Stage {
    net: TestNet,
    fixtures: Fixtures,
    band: Band,
    mates: Vec<Who>,
}

impl Stage {
    /// A node whose uplink takes about 5 ms for a piece. It has heard from nobody.
    fn new() -> Self {
        let mut population = population();
        population.chain.network.committee = 16;
        let fixtures = Fixtures::new(&population, 0, &blob(0));
        let (band, mates) = (population.column_band(NODE, 0), population.mates(NODE, 0));
        let link = LinkRates { up_bits_per_s: 2_000_000, ..LINK };
        let setup = Setup { link, ..population.setup(NODE, |_| true) };
        let mut net = TestNet::new(population);
        net.start(NODE, Endpoint::new(setup, Node::new(NodeSettings::default())));
        net.announce(0);
        net.run_until(net.population.chain.start_of(0));
        net.sent.clear();
        Self { net, fixtures, band, mates }
    }

    fn bring(&mut self, from: Who, strand: usize, hop: Hop) {
        self.net.say(from, NODE, self.fixtures.piece(self.band, strand, hop));
    }

    /// Who has been sent `message`, in order.
    fn recipients(&self, message: &Message) -> Vec<Who> {
        let sent = self.net.sent.iter().filter(|it| it.message().as_ref() == Some(message));
        sent.filter_map(|it| self.net.population.at(it.to)).collect()
    }

    fn relayed_to(&self, strand: usize) -> Vec<Who> {
        self.recipients(&self.fixtures.piece(self.band, strand, Hop::ToMate))
    }

    /// The requests for pieces in the next `span`: how settled a piece must be, and the bitmap.
    fn requests(&mut self, span: Duration) -> Vec<(Duration, Bytes)> {
        self.net.sent.clear();
        self.net.run_for(span);
        let request = |message| match message {
            Message::Repair { lane: MANIFEST_LANE, .. } => None,
            Message::Repair { settled_ms, have, .. } => Some((ms(settled_ms.into()), have)),
            _ => None,
        };
        self.net.sent.iter().filter_map(|it| request(it.message()?)).collect()
    }

    fn lent_to(&mut self, mate: Who, settled: Duration, have: &[u8]) -> BTreeSet<u16> {
        let (settled_ms, have) = (settled.as_millis() as u16, Bytes::copy_from_slice(have));
        let lane = self.net.population.column_band(NODE, 0).lanes().start;
        self.net.say(mate, NODE, Message::Repair { slot: 0, lane, wanted: 32, settled_ms, have });
        self.net.run_for(ms(50));
        let strand = |it| if let Message::Piece(piece) = it { Some(piece.strand()) } else { None };
        self.net.mail(mate).into_iter().filter_map(strand).collect()
    }
}

fn as_set(nodes: &[Who]) -> BTreeSet<Who> {
    nodes.iter().copied().collect()
}

#[test]
fn a_piece_goes_to_those_who_have_brought_one_and_then_to_all_the_rest() {
    let mut stage = Stage::new();
    let (best, second, parrot) = (stage.mates[0], stage.mates[1], stage.mates[2]);
    for (from, strand) in [(second, 0), (best, 1), (best, 2), (parrot, 0), (parrot, 1), (parrot, 2)]
    {
        stage.bring(from, strand, Hop::ToMate);
    }
    stage.bring(NODES, 3, Hop::ToRelay);
    stage.net.run_for(ms(400));

    let line = stage.relayed_to(3);
    assert_eq!(as_set(&line[..2]), [best, second].into());
    assert_eq!((as_set(&line), line.len()), (as_set(&stage.mates), stage.mates.len()));
}

#[test]
fn a_member_that_has_had_its_pieces_is_lent_pages_before_the_backlog() {
    let mut stage = Stage::new();
    let committee = stage.net.population.committee(0);
    let (members, others): (Vec<Who>, Vec<Who>) =
        stage.mates.iter().partition(|mate| committee.contains(mate));
    stage.fixtures.manifest().for_each(|page| stage.net.say(others[0], NODE, page));
    (0..7).for_each(|strand| stage.bring(others[strand], strand, Hop::ToMate));
    let asks = (0..REPAIR_CHUNKS).map(|_| stage.lent_to(members[0], ms(0), &[]).len());
    assert_eq!(asks.collect::<Vec<_>>().last(), Some(&0), "its quota of pieces is spent");

    let all_of =
        |lane| Message::Repair { slot: 0, lane, wanted: 32, settled_ms: 0, have: Bytes::new() };
    for &mate in &others[..7] {
        stage.net.say(mate, NODE, all_of(stage.band.lanes().start));
    }
    stage.net.say(members[0], NODE, all_of(MANIFEST_LANE));
    stage.net.run_for(ms(30));
    let is_page = |message: &Message| matches!(message, Message::Page(_));
    let mut pages = stage.net.mail(members[0]).into_iter().filter(is_page).count();
    assert!(pages > 0);
    for _ in 0..2 * REPAIR_CHUNKS {
        stage.net.say(members[0], NODE, all_of(MANIFEST_LANE));
        stage.net.run_for(ms(10));
        pages += stage.net.mail(members[0]).into_iter().filter(is_page).count();
    }
    assert_eq!(pages, REPAIR_CHUNKS);
}

#[test]
fn a_relay_that_has_begun_is_not_stopped_by_echoes_of_its_own_piece() {
    let mut stage = Stage::new();
    stage.bring(NODES, 0, Hop::ToRelay);
    stage.net.run_for(ms(20));
    stage.mates.clone().into_iter().for_each(|mate| stage.bring(mate, 0, Hop::ToMate));
    stage.net.run_for(ms(400));
    assert_eq!(as_set(&stage.relayed_to(0)), as_set(&stage.mates));
}

#[test]
fn only_the_builder_and_the_named_distributor_can_have_a_piece_relayed() {
    let relayed_for = |asker: fn(&Stage) -> Who| {
        let mut stage = Stage::new();
        (0..7).for_each(|strand| stage.bring(asker(&stage), strand, Hop::ToRelay));
        stage.net.run_for(ms(2000));
        (0..7).filter(|&strand| stage.relayed_to(strand).len() == stage.mates.len()).count()
    };
    assert_eq!(relayed_for(|stage| *stage.mates.iter().find(|&&it| it != DISTRIBUTOR).unwrap()), 0);
    assert_eq!(relayed_for(|_| NODES), 7);
    // A distributor comes round to only some of the custodians with each piece.
    assert!((1..7).contains(&relayed_for(|_| DISTRIBUTOR)));
}

#[test]
fn every_custodian_that_an_honest_distributor_asks_relays_the_piece() {
    let mut net = TestNet::new(population());
    let fixtures = Fixtures::new(&net.population, 0, &blob(0));
    net.population.nodes().for_each(|who| net.start_node(who, |_| true));
    let hop = |sent: &Sent| match sent.message() {
        Some(Message::Piece(piece)) => Some(piece.hop()),
        _ => None,
    };
    // No relay hears another, so none has cause to keep quiet.
    net.loses = Box::new(move |sent| hop(sent).is_some_and(|hop| hop != Hop::ToRelay));
    net.begin(0);
    for seed in fixtures.strands[0].seeds() {
        net.say(NODES, DISTRIBUTOR, Message::Seed(seed));
    }
    net.run_for(ms(1500));
    let over = |wanted| net.sent.iter().filter(move |sent| hop(sent) == Some(wanted));
    let asked: BTreeSet<_> = over(Hop::ToRelay).filter_map(|it| net.population.at(it.to)).collect();
    assert_eq!(asked.len(), 4 * ROUNDS);
    assert_eq!(over(Hop::ToMate).map(|it| it.from).collect::<BTreeSet<_>>(), asked);
}

#[test]
fn a_node_that_is_asked_to_relay_everything_still_serves_every_mate_oldest_piece_first() {
    let mut stage = Stage::new();
    (0..7).for_each(|strand| stage.bring(NODES, strand, Hop::ToRelay));
    // A copy from a mate cancels a piece that is still in the queue.
    stage.bring(stage.mates[0], 5, Hop::ToMate);
    stage.net.run_for(ms(2000));
    for strand in 0..7 {
        let expected = if strand == 5 { BTreeSet::new() } else { as_set(&stage.mates) };
        assert_eq!(as_set(&stage.relayed_to(strand)), expected, "strand {strand}");
    }
    let strand = |it| if let Message::Piece(piece) = it { Some(piece.strand()) } else { None };
    assert!(stage.net.mail(stage.mates[1]).into_iter().filter_map(strand).is_sorted());
}

#[test]
fn a_burst_of_pages_earns_no_place_in_the_line_and_keeps_no_piece_from_any_mate() {
    let mut stage = Stage::new();
    let (worker, colluder) = (stage.mates[0], stage.mates[1]);
    stage.bring(worker, 0, Hop::ToMate);
    (0..64).for_each(|at| stage.net.say(colluder, NODE, stage.fixtures.page(at, Hop::ToRelay)));
    stage.bring(NODES, 1, Hop::ToRelay);
    // The pages alone would take this uplink 13 s.
    stage.net.run_for(ms(1200));

    let line = stage.relayed_to(1);
    assert_eq!((line[0], as_set(&line)), (worker, as_set(&stage.mates)));
}

#[test]
fn a_distributor_makes_all_its_rounds_though_its_own_band_is_complete_until_the_builder_ends_them()
{
    let rounds_if_done_comes_from = |sender| {
        let mut stage = Stage::new();
        stage.fixtures.columns(stage.band).for_each(|piece| stage.net.say(NODES, NODE, piece));
        stage.net.run_for(ms(1000));
        for seed in stage.fixtures.strands[10].seeds() {
            stage.net.say(NODES, NODE, Message::Seed(seed));
        }
        stage.net.run_for(ms(100));
        stage.net.say(sender, NODE, Message::Done { slot: 0 });
        stage.net.run_for(ms(2000));
        let other = Band { index: stage.band.index ^ 1, ..stage.band };
        as_set(&stage.recipients(&stage.fixtures.piece(other, 10, Hop::ToRelay))).len()
    };
    assert_eq!(rounds_if_done_comes_from(DISTRIBUTOR), ROUNDS);
    assert!(rounds_if_done_comes_from(NODES) <= 2);
}

#[test]
fn a_probe_asks_exactly_one_mate_for_each_strand_that_has_not_come() {
    let mut stage = Stage::new();
    stage.net.run_for(PROBE_FIRST - ms(10));
    [1, 6].into_iter().for_each(|strand| stage.bring(stage.mates[0], strand, Hop::ToMate));
    let requests = stage.requests(ms(40));

    assert_eq!(requests.len(), PROBE_MATES);
    assert!(requests.iter().all(|(settled, _)| *settled == PROBE_SETTLED));
    for strand in 0..200 {
        let asked = requests.iter().filter(|(_, have)| have[strand / 8] >> (strand % 8) & 1 == 0);
        assert_eq!(asked.count(), usize::from(![1, 6].contains(&strand)), "strand {strand}");
    }
}

#[test]
fn a_node_asks_more_often_and_for_fresh_pieces_once_a_probe_shows_that_it_is_passed_over() {
    let next_requests = |hop| {
        let mut stage = Stage::new();
        stage.net.run_for(PROBE_FIRST + ms(30));
        (0..3).for_each(|strand| stage.bring(stage.mates[0], strand, hop));
        stage.requests(PROBE_GAP_STARVED)
    };
    assert!(next_requests(Hop::ToMate).is_empty());
    let starved = next_requests(Hop::ToAsker);
    assert!(starved.len() == PROBE_MATES && starved.iter().all(|(settled, _)| settled.is_zero()));
}

#[test]
fn a_node_whose_flow_stops_asks_until_it_has_enough_and_no_longer() {
    let mut stage = Stage::new();
    stage.bring(stage.mates[0], 0, Hop::ToMate);
    stage.net.run_for(PROBE_FIRST);
    assert!(stage.requests(PROBE_GAP).len() >= PROBE_MATES);

    stage.fixtures.columns(stage.band).for_each(|piece| stage.net.say(NODES, NODE, piece));
    stage.net.run_for(ms(100));
    assert!(stage.requests(ms(1000)).is_empty());
}

#[test]
fn a_node_that_has_had_nothing_asks_mates_that_it_has_never_heard_from() {
    let mut stage = Stage::new();
    stage.net.run_for(PROBE_FIRST + 8 * PROBE_GAP);
    let requests =
        stage.net.sent.iter().filter(|it| matches!(it.message(), Some(Message::Repair { .. })));
    let asked: BTreeSet<_> = requests.map(|it| it.to).collect();
    assert!(asked.len() > stage.mates.len() / 3, "{} mates", asked.len());
}

#[test]
fn a_mate_is_lent_only_what_it_lacks_and_a_probe_only_what_has_settled() {
    let mut stage = Stage::new();
    (0..2).for_each(|strand| stage.bring(NODES, strand, Hop::ToMate));
    stage.net.run_for(PROBE_SETTLED);
    stage.bring(NODES, 2, Hop::ToMate);
    assert_eq!(stage.lent_to(stage.mates[0], PROBE_SETTLED, &[0b01]), [1].into());
    assert_eq!(stage.lent_to(stage.mates[1], ms(0), &[0b01]), [1, 2].into());
}

#[test]
fn a_mate_is_lent_nothing_outside_its_window() {
    let mut stage = Stage::new();
    (0..12).for_each(|strand| stage.bring(NODES, strand, Hop::ToMate));
    stage.net.run_for(ms(400));
    let (mate, lane, have) = (stage.mates[0], stage.band.lanes().start, vec![0b1111_0010].into());
    stage.net.mail(mate);
    let request =
        Message::RepairWindow { slot: 0, lane, wanted: 32, settled_ms: 0, first: 2, have };
    stage.net.say(mate, NODE, request);
    stage.net.run_for(ms(50));
    let strand = |it| if let Message::Piece(piece) = it { Some(piece.strand()) } else { None };
    let lent: BTreeSet<_> = stage.net.mail(mate).into_iter().filter_map(strand).collect();
    assert_eq!(lent, [2, 4, 5].into());
}

#[test]
fn a_relay_whose_mates_race_it_waits_for_the_copy_of_an_earlier_round() {
    let relayed_after = |races: usize| {
        let mut stage = Stage::new();
        stage.bring(NODES, 7, Hop::ToRelay);
        stage.net.run_for(ms(300));
        (0..races).for_each(|mate| stage.bring(stage.mates[mate], 7, Hop::ToMate));
        for strand in 0..6 {
            stage.bring(DISTRIBUTOR, strand, Hop::ToRelay);
            stage.net.run_for(ms(10));
            stage.bring(stage.mates[0], strand, Hop::ToMate);
            stage.net.run_for(ms(300));
        }
        (0..6).filter(|&strand| !stage.relayed_to(strand).is_empty()).count()
    };
    assert!(relayed_after(RACES_BORNE) < relayed_after(RACES_BORNE - 1));
}

#[test]
fn a_member_that_most_of_a_small_network_passes_over_still_gets_a_full_blob() {
    let (mut population, side) = (Population::new(10), Side::new(256).unwrap());
    let Network { band_custodians, colluders_max, .. } = Network::full_size([0; 32]);
    population.network =
        Network { side, committee: 10, band_custodians, colluders_max, ..population.network };
    population.chain.network = population.network;
    let mut net = TestNet::new(population);
    let (builder, passed_over) = (net.population.builder, net.population.address(0));
    for who in 0..=builder {
        let link = LinkRates::new(2_000_000_000, 2_000_000_000);
        let setup = Setup { link, ..net.population.setup(who, |_| true) };
        match who == builder {
            true => net.start(who, Endpoint::new(setup, Builder::new())),
            false => net.start(who, Endpoint::new(setup, Node::new(NodeSettings::default()))),
        }
    }
    net.loses = Box::new(move |sent| (1..=6).contains(&sent.from) && sent.to == passed_over);
    net.publish(0, vec![7; side.capacity_bytes()].into());
    net.finish();
    assert!(net.verdict(0, 0).is_some_and(|verdict| verdict.is_available()));
}
