//! A member's stream, when the builder signs strands that its blob does not have.

use larkspur_grid::{PIECE_BYTES_MAX, ShortTree, Side, StrandEncoder};
use larkspur_protocol::Dropped;
use larkspur_wire::{
    BATCH_STRANDS, Hop, Message, Origin, StrandProof, Streamed, Validator, seeding,
};

use super::{NODES, full_blob, population, start};
use crate::support::{Fixtures, LINK, TestNet, ms};

#[test]
fn a_streamed_piece_of_a_strand_beyond_the_last_is_refused() {
    let mut net = TestNet::new(population(16));
    let member = net.population.committee(0)[0];
    let shown = Fixtures::new(&net.population, 0, &full_blob(0));
    start(&mut net, member, LINK);
    net.begin(0);
    shown.manifest().for_each(|page| net.say(NODES, member, page));
    let band = net.population.column_band(member, 0);
    net.say(NODES, member, shown.piece(band, 0, Hop::ToMate));
    net.run_for(ms(1400));
    let request = net.sent.iter().find_map(|sent| match sent.message()? {
        Message::Want(want) if !want.strands.is_empty() => {
            Some((net.population.at(sent.to)?, want))
        }
        _ => None,
    });
    let (colluder, want) = request.unwrap();

    let (strand, used_rows) = (60_000, shown.layout.used_rows() as u16);
    let proven = vec![0; shown.layout.proven_piece_bytes()];
    let (piece, path) = proven.split_at(PIECE_BYTES_MAX);
    let root = ShortTree::climb(shown.layout.leaf(strand, piece).unwrap(), want.lane.into(), path);
    let mut proof = shown.strands[0].piece(want.lane, Hop::ToMate).proof();
    let (batch, root) = (strand / BATCH_STRANDS as u16, proof.batch_root(strand, &root));
    let digest = StrandProof::digest(&net.population.context(0), used_rows, batch, &root);
    proof.signature = net.population.keys[NODES].sign(&digest);
    let origin = Some(Box::new(Origin { used_rows, proof }));
    let (turn, lane, proven) = (want.turn, want.lane, proven.into());
    let piece = Streamed { slot: 0, turn, lane, strand, is_last: true, origin, proven };
    net.say(colluder, member, Message::Streamed(piece));
    net.finish();
    assert_eq!(net.dropped(member, Dropped::Unverifiable), 1);
    assert!(!net.verdict(member, 0).unwrap().is_available());
}

#[test]
fn own_pieces_of_a_longer_blob_than_the_manifest_names_are_not_decoded() {
    let mut population = population(8);
    population.network.side = Side::new(64).unwrap();
    population.chain.network = population.network;
    let mut net = TestNet::new(population);
    let member = net.population.committee(0)[0];
    let shown = Fixtures::new(&net.population, 0, &full_blob(0));
    let (keys, context) = (net.population.keys[NODES].clone(), net.population.context(0));
    let longer = seeding::layout(&context, context.side.half()).unwrap();
    let (encoder, named) = (StrandEncoder::new(longer, &[1]), [Validator(1); BATCH_STRANDS]);
    let first = shown.layout.strand_count() / BATCH_STRANDS;
    let strands =
        (first..).flat_map(|at| seeding::make_batch(&*keys, &context, &encoder, at as _, &named));
    let lane = net.population.column_band(member, 0).lanes().start;
    start(&mut net, member, LINK);
    net.begin(0);
    shown.manifest().for_each(|page| net.say(NODES, member, page));
    net.run_for(ms(100));
    for strand in strands.take(shown.layout.needed()) {
        net.say(NODES, member, Message::Piece(strand.piece(lane, Hop::ToMate)));
    }
    net.finish();
    assert!(!net.verdict(member, 0).unwrap().is_available());
}
