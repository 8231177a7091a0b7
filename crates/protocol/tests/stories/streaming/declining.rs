//! A member whose operator will not have it vote on its own disk alone.

use larkspur_grid::{Side, StrandEncoder};
use larkspur_protocol::{Endpoint, Node, NodeSettings};
use larkspur_wire::{BATCH_STRANDS, Hop, Message, Validator, seeding};

use super::{NODES, population, whole};
use crate::support::{Fixtures, TestNet, ms};

#[test]
fn a_member_that_holds_no_blobs_does_not_vote_for_a_streamed_one() {
    let mut population = population(16);
    population.network.side = Side::new(128).unwrap();
    population.chain.network = population.network;
    let blob = vec![7; population.network.side.capacity_bytes()];
    let mut net = TestNet::new(population);
    let member = net.population.committee(0)[0];
    let shown = Fixtures::new(&net.population, 0, &blob);
    let (keys, context) = (net.population.keys[NODES].clone(), net.population.context(0));
    let (encoder, named) = (StrandEncoder::new(shown.layout, &blob), [Validator(1); BATCH_STRANDS]);
    let batches = 0..(shown.layout.strand_count() / BATCH_STRANDS) as _;
    let strands: Vec<_> = batches
        .flat_map(|at| seeding::make_batch(&*keys, &context, &encoder, at, &named))
        .collect();
    let settings = NodeSettings { holdable_bytes: Some(0), ..NodeSettings::default() };
    let setup = net.population.setup(member, |_| true);
    net.start(member, Endpoint::new(setup, Node::new(settings)));
    net.begin(0);
    shown.manifest().for_each(|page| net.say(NODES, member, page));
    for lane in net.population.column_band(member, 0).lanes() {
        for strand in &strands[..shown.layout.needed()] {
            net.say(NODES, member, Message::Piece(strand.piece(lane, Hop::ToMate)));
        }
    }
    while net.now < net.population.chain.slot(0).deadline() {
        net.run_for(ms(5));
        for sent in std::mem::take(&mut net.sent) {
            let Some(from) = net.population.at(sent.to) else { continue };
            match sent.message() {
                Some(Message::Ask { position, .. }) => {
                    net.say(from, member, shown.sample(position))
                }
                Some(Message::Want(want)) => {
                    for entry in want.strands.iter().take(want.count.into()) {
                        let piece =
                            strands[usize::from(entry.strand)].piece(want.lane, Hop::ToMate);
                        net.say(from, member, Message::Streamed(whole(&piece, &want)));
                    }
                }
                _ => {}
            }
        }
    }
    let reason = net.verdict(member, 0).unwrap().reason;
    assert!(!net.verdict(member, 0).unwrap().is_available(), "{reason:?}");
}
