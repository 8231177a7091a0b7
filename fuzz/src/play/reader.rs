//! A reader ends within its patience, with the right bytes or with none.

use std::sync::mpsc::{Sender, channel};

use larkspur_protocol::{
    Counters, Input, Machine, Output, Read, ReadError, Reader, ReaderSetup, Retrieved, Setup, Work,
};
use larkspur_wire::Time;

use super::{Play, Step, script};
use crate::fixture::FIXTURES;
use crate::support::{TestNet, Who, blob, ms};
use crate::tape::Tape;

/// It borrows this node's address.
const READER: Who = 0;
const PATIENCE_MS: u64 = 8000;

type Outcome = Result<Retrieved, ReadError>;

/// Returns the outcome. It has no step of its own.
pub fn play(input: &[u8]) -> Outcome {
    let mut tape = Tape(input);
    let [insists, first, length] = tape.array().map(usize::from);
    let header = FIXTURES[0].get(insists % 4).map(|fixtures| fixtures.id);
    let bytes = 64 * first..if length == 0 { usize::MAX } else { 64 * first + 61 * length };
    let (outcomes, outcome) = channel();
    let start = |net: &mut TestNet| {
        net.announce(0);
        let Setup { network, keys, view, link, secret, .. } =
            net.population.setup(READER, |it| it != READER);
        let (slot, patience) = (net.population.chain.slot(0), ms(PATIENCE_MS));
        let read = Read { slot, header, bytes: bytes.clone(), patience };
        let reader = Reader::new(ReaderSetup { network, keys, view, link, secret }, read);
        net.start(READER, Watched(reader, outcomes));
    };
    let mut play = Play::new(READER, |_, _| {}, start);
    play.run(tape, |_, _| {});
    // The longest pause and the longest step of the clock come on top of its patience.
    play.wait(ms(PATIENCE_MS + 255 * 70));

    let outcome = outcome.try_recv().expect("the read has ended");
    if let Ok(retrieved) = &outcome {
        assert!(header.is_none_or(|id| id == retrieved.header));
        let flavour = FIXTURES[0].iter().position(|it| it.id == retrieved.header);
        let blob = blob(flavour.expect("the builder signed it") as u8);
        assert_eq!(retrieved.bytes, blob[bytes.start.min(blob.len())..bytes.end.min(blob.len())]);
    }
    outcome
}

/// A whole blob, a part, and a forged one.
pub fn scripts() -> Vec<Vec<u8>> {
    let seed = |read: [u8; 3], grid| {
        let steps =
            [(Step::Select, [0, grid, 0]), (Step::Answer, [63, 4, 0]), (Step::Answer, [63, 0, 0])];
        [&read[..2], &script(read[2], &steps)].concat()
    };
    vec![seed([0, 0, 0], 0), seed([3, 20, 30], 1), seed([2, 0, 0], 2)]
}

/// A reader that reports its outcome.
struct Watched(Reader, Sender<Outcome>);

impl Machine for Watched {
    fn handle(&mut self, now: Time, input: Input) {
        self.0.handle(now, input);
    }

    fn poll(&mut self, now: Time) -> Option<Output> {
        let output = self.0.poll(now);
        self.0.progress();
        self.0.take_outcome().into_iter().for_each(|outcome| _ = self.1.send(outcome));
        output
    }

    fn wake_at(&self) -> Option<Time> {
        self.0.wake_at()
    }

    fn take_work(&mut self) -> Work {
        self.0.take_work()
    }

    fn counters(&self) -> &Counters {
        self.0.counters()
    }
}
