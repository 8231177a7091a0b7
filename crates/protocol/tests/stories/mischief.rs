//! Whole slots in which some validators, or the builder, also send damaged copies of what they say.
//! The copies are properly authenticated, and come while the node is in the state that expects them.

use larkspur_grid::{Axis, Grid, Side};
use larkspur_protocol::{Endpoint, Node, NodeSettings};
use larkspur_wire::{Datagram, Ground, Hop, Message, Offence, Reason, SLOT};

use crate::support::{Fixtures, Population, TestNet, blob, ms};

/// Sides and custodians a band that give 24 nodes one band, two, and four that are narrow or wide.
const SHAPES: [(usize, u32); 5] = [(16, 24), (32, 24), (32, 12), (16, 1), (32, 6)];
const NODES: usize = 24;

fn network((side, band_custodians): (usize, u32)) -> TestNet {
    let mut population = Population::new(NODES);
    population.network.side = Side::new(side).unwrap();
    population.network.band_custodians = band_custodians;
    population.chain.network = population.network;
    let mut net = TestNet::new(population);
    (0..NODES).for_each(|who| net.start_node(who, |_| true));
    net
}

/// Runs a slot, and its rows after it. Every datagram of a rogue is followed by a damaged copy.
fn run_with_rogues(net: &mut TestNet, seed: u64, is_rogue: impl Fn(usize) -> bool) {
    let mut noise = blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof();
    let mut copies = 0;
    net.start_builder();
    net.publish(0, blob(0));
    let end = net.now + SLOT;
    while net.now < end {
        net.run_for(ms(10));
        for sent in std::mem::take(&mut net.sent).into_iter().filter(|it| is_rogue(it.from)) {
            let (mut bytes, mut dice) = (sent.bytes.to_vec(), [0; 8]);
            noise.fill(&mut dice);
            // The fields are in the first bytes after the envelope.
            let fields = (bytes.len() - 21).min(20);
            for [place, value] in dice.as_chunks().0.iter().take(1 + usize::from(dice[7] % 2)) {
                let byte = &mut bytes[9 + usize::from(*place) % fields];
                *byte = [0, 255, *byte ^ 1, *value, value % 18][usize::from(dice[6] % 5)];
            }
            if let Ok(Datagram::FromPeer(copy)) = Datagram::decode(bytes.into())
                && let Some(to) = net.population.at(sent.to)
            {
                net.say(sent.from, to, copy.message);
                copies += 1;
            }
        }
    }
    assert!(copies > 100);
}

#[test]
fn damaged_copies_from_most_validators_cost_no_verdict_and_no_line() {
    for (shape, seed) in SHAPES.into_iter().zip(0..) {
        let mut net = network(shape);
        // A node that held the whole blob would pass even if the copies broke its roll call.
        let has_roll_call = net.population.context(0).bands > 2;
        if has_roll_call {
            for who in 0..NODES {
                let settings = NodeSettings { holdable_bytes: Some(0), ..NodeSettings::default() };
                let setup = net.population.setup(who, |_| true);
                net.start(who, Endpoint::new(setup, Node::new(settings)));
            }
        }
        run_with_rogues(&mut net, seed, |who| who < 14);
        for who in 14..NODES {
            let reason = net.verdict(who, 0).map(|it| it.reason);
            let Some(Reason::Available(ground)) = reason else { panic!("{shape:?}: {reason:?}") };
            assert_eq!(ground == Ground::Held, !has_roll_call, "{shape:?}: {ground:?}");
            let has = |axis| net.hosts[who].disk.bands.contains_key(&(0, axis));
            assert!(has(Axis::Column) && has(Axis::Row), "{shape:?}");
        }
    }
}

#[test]
fn damaged_copies_from_the_builder_too_leave_everybody_with_a_verdict() {
    for (shape, seed) in SHAPES.into_iter().zip(0..) {
        let mut net = network(shape);
        run_with_rogues(&mut net, seed, |_| true);
        assert!((0..NODES).all(|who| net.verdict(who, 0).is_some()), "{shape:?}");
    }
}

#[test]
fn pieces_that_are_signed_for_another_length_than_the_header_are_a_bad_encoding() {
    for shape in SHAPES {
        for (signed, committed) in [(1, 30_000), (30_000, 1), (30_000, 0), (9000, 20_000)] {
            let mut net = network(shape);
            net.begin(0);
            let grid = Grid::commit(net.population.context(0), &vec![7; committed]).unwrap();
            let fixtures = Fixtures::committed_to(&net.population, &vec![9; signed], grid);
            let lanes = net.population.column_band(0, 0).lanes();
            let strands = fixtures.strands.iter();
            let pieces = strands.flat_map(|it| lanes.clone().map(|at| it.piece(at, Hop::ToMate)));
            for message in fixtures.manifest().chain(pieces.map(Message::Piece)) {
                net.say(NODES, 0, message);
            }
            net.run_for(SLOT);
            assert_eq!(net.verdict(0, 0).map(|it| it.reason), Some(Reason::BadEncoding));
            assert_eq!(net.proven_offence(0), Some(Offence::BadEncoding));
        }
    }
}
