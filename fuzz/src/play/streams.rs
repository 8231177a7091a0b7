//! A member that streams, and serves other members' streams, while peers bend every message of them.
//!
//! It holds only the builder's columns, and sends only the builder's pieces, to members that have asked.

use larkspur_wire::{Ground, Hop, Listed, Message, Streamed, Verdict, Want};

use super::node::{NODE, start, verdicts};
use super::{Play, Step, script};
use crate::fixture::{FIXTURES, NODES};
use crate::support::{Sent, TestNet};
use crate::tape::Tape;

/// The settings of [`start`] for a member that streams.
const STREAMS: u8 = 4;

/// Returns the node's verdicts, and how many pieces it has served. With `a` below 128, its own step sets how
/// the first `c` peers bend their answers, by `a` and `b`. Otherwise peer `a` asks in the turn `b` for `c` pieces
/// of each lane.
pub fn play(input: &[u8]) -> (Vec<Verdict>, usize) {
    let mut tape = Tape(input);
    let settings = STREAMS | tape.byte() & 2;
    let mut play = Play::new(NODE, inspect, |net| start(net, settings));
    play.run(tape, |play, [a, b, c]| match a.checked_sub(128) {
        None => play.peers.bending = [a, b, c],
        Some(who) => ask(play, usize::from(who) % NODES, b, c),
    });
    let verdicts = verdicts(&play);
    for verdict in verdicts.iter().filter(|verdict| verdict.ground() == Some(Ground::Held)) {
        let mut grids = FIXTURES[verdict.slot as usize].iter();
        let grid = &grids.find(|fixtures| Some(fixtures.id) == verdict.header).unwrap().grid;
        let held = &play.net.hosts[NODE].disk.blobs[&verdict.slot].lines;
        assert!(held.len() >= play.net.population.network.side.half());
        assert!(held.iter().all(|line| line.prove(0, 2) == grid.line(line.id()).prove(0, 2)));
    }
    (verdicts, play.peers.streamed)
}

fn ask(play: &mut Play, who: usize, turn: u8, count: u8) {
    let (slot, ttl_ms, wants_bitmap) = (play.fixtures.slot, 10 * u16::from(count), turn % 2 == 1);
    for lane in play.net.population.column_band(NODE, slot).lanes() {
        let entry = |at: u8| Listed { strand: u16::from(at) * u16::from(turn), siblings: at % 3 };
        let strands = (0..count % 80).map(entry).collect();
        play.say(
            who,
            &Message::Want(Want { slot, turn, lane, count, ttl_ms, wants_bitmap, strands }),
        );
    }
}

fn inspect(net: &TestNet, sent: &Sent) {
    let Some(Message::Streamed(piece)) = sent.message() else { return };
    let members = net.population.committee(piece.slot);
    assert!(net.population.at(sent.to).is_none_or(|who| members.contains(&who)));
    let grids = FIXTURES[piece.slot as usize].iter();
    let mut genuine =
        grids.filter_map(|fixtures| fixtures.strands.get(usize::from(piece.strand))).map(
            |strand| Streamed::new(&strand.piece(piece.lane, Hop::ToMate), Listed::WHOLE, 0, false),
        );
    assert!(genuine.any(|whole| whole.proven.starts_with(&piece.proven)), "{piece:?} is nobody's");
}

/// A slot for each way of bending answers, which half of the peers follow. Every peer also asks for pieces.
pub fn scripts() -> Vec<Vec<u8>> {
    let greet = [(Step::Wait, [20, 2, 0]), (Step::Answer, [0; 3])].repeat(4);
    let asks: Vec<_> = (0..NODES as u8).map(|who| (Step::Own, [128 + who, 1, 30])).collect();
    let seed = |way| {
        let deliver =
            [(Step::Own, [way, 3, 12]), (Step::Pages, [0, 4, 1]), (Step::Pieces, [0, 9, 1])];
        script(0, &[&greet[..], &deliver, &asks, &[(Step::Answer, [63, 0, 12]); 3]].concat())
    };
    (0..super::peers::WAYS).map(seed).collect()
}
