//! A node says "available" only with every sample and a roll call behind it, says "yes" only from
//! its disk, and serves only what the builder committed to.

use larkspur_grid::Axis;
use larkspur_protocol::{Endpoint, EventKind, Node, NodeSettings};
use larkspur_wire::{Ground, Message, Verdict};

use super::peers::bare_pair;
use super::{Play, Step, script};
use crate::fixture::{self, FIXTURES, NODES};
use crate::support::{Sent, TestNet, Who, ms};
use crate::tape::Tape;

/// In slot 0's committee, and not in every slot's.
pub const NODE: Who = 3;

/// Returns the node's verdicts. Its own step is a restart, which may lose its custody.
pub fn play(input: &[u8]) -> Vec<Verdict> {
    let mut tape = Tape(input);
    let settings = tape.byte();
    let mut play = Play::new(NODE, inspect, |net| start(net, settings));
    play.run(tape, |play, [loses_custody, ..]| {
        play.net.hosts[NODE].disk.bands.retain(|_, _| loses_custody % 2 == 0);
        play.uplink_left += ms(10);
        start(&mut play.net, settings);
    });
    verdicts(&play)
}

/// The node's verdicts, of which each "available" has been checked.
pub(super) fn verdicts(play: &Play) -> Vec<Verdict> {
    let verdicts: Vec<_> = play.net.hosts[NODE].disk.verdicts.values().cloned().collect();
    verdicts.iter().filter(|it| it.is_available()).for_each(|it| check_available(play, it));
    verdicts
}

pub fn start(net: &mut TestNet, settings: u8) {
    // Such a member streams even a short blob.
    let streams = settings & 4 != 0;
    if streams {
        net.population = fixture::streaming_population().into();
    }
    let holdable_bytes = (settings & 1 == 0).then_some(streams.into());
    let setup = net.population.setup(NODE, |who| settings & 2 == 0 || who % 3 != 0);
    net.start(
        NODE,
        Endpoint::new(setup, Node::new(NodeSettings { holdable_bytes, ..<_>::default() })),
    );
}

fn inspect(net: &TestNet, sent: &Sent) {
    match sent.message() {
        Some(Message::Yes { slot, .. }) if !net.population.committee(slot).contains(&NODE) => {
            assert!(net.hosts[NODE].disk.bands.contains_key(&(slot, Axis::Column)));
        }
        Some(Message::Cells(cells)) => {
            let grids = FIXTURES[cells.slot as usize].iter();
            let mut genuine = grids.map(|fixtures| match cells.is_bare() {
                true => bare_pair(fixtures, cells.line, cells.first),
                false => fixtures.cells(cells.line, cells.first, cells.count),
            });
            assert!(genuine.any(|it| Some(it) == sent.message()), "{cells:?} are nobody's");
        }
        _ => {}
    }
}

fn check_available(play: &Play, verdict: &Verdict) {
    let mut grids = FIXTURES[verdict.slot as usize].iter();
    let fixtures = grids.find(|it| Some(it.id) == verdict.header).expect("the builder signed it");
    let (mut draws, mut verified) = (Vec::new(), Vec::new());
    for event in play.net.hosts[NODE].events.iter().filter(|event| event.slot == verdict.slot) {
        match &event.kind {
            EventKind::SamplesDrawn(_, positions) => draws.push(positions),
            EventKind::SampleVerified(position, cell) if cell == fixtures.grid.cell(*position) => {
                verified.push(*position);
            }
            _ => {}
        }
    }
    let [drawn] = draws[..] else { panic!("samples were drawn {} times", draws.len()) };
    assert_eq!(drawn.len(), play.net.population.network.samples as usize);
    assert!(drawn.iter().all(|position| verified.contains(position)), "a sample is missing");

    let yeses: Vec<_> = play.peers.yeses.iter().filter(|(slot, _)| *slot == verdict.slot).collect();
    let is_enough = yeses.len() > NODES * 2 / 5;
    assert!(verdict.ground() == Some(Ground::Held) || is_enough, "only {yeses:?} said yes");
}

/// A slot and the fetching of its row, a restart and its repair, and then some requests.
pub fn scripts() -> Vec<Vec<u8>> {
    let greet = [(Step::Wait, [20, 2, 0]), (Step::Answer, [0; 3])].repeat(4);
    let seed = |settings, grid, denying| {
        let deliver = [
            (Step::Select, [0, grid, 0]),
            (Step::Seeds, [0, 2, 0]),
            (Step::Pages, [0, 4, 1]),
            (Step::Pieces, [0, 9, 1]),
        ];
        let answer = [(Step::Answer, [63, 0, denying]); 6];
        let restart = [(Step::Own, [settings, 0, 0]), (Step::Answer, [63, 0, 0])];
        let mut seed = script(settings, &[&greet[..], &deliver, &answer, &restart].concat());
        seed.extend([Step::Say as u8, 1, 0, 5, 13, 0, 0, 2, 0]);
        for (line, bare) in [(1, 0), (1, 1), (0, 1)] {
            seed.extend([Step::Say as u8, 1, 0, 9, 14, line, 0, 0, 0, 2, 0, 1, bare]);
        }
        seed
    };
    let streams = [seed(4, 0, 12), seed(4, 2, 12)];
    [&[seed(0, 0, 0), seed(3, 0, 0), seed(0, 0, 12), seed(1, 0, 12), seed(0, 2, 0)][..], &streams]
        .concat()
}
