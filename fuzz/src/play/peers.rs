//! Peers that have every cell, and answer as a custodian would when they are told to.

use std::collections::BTreeSet;

use bytes::Bytes;
use larkspur_grid::LineId;
use larkspur_wire::{Cells, Cookie, Datagram, Fetch, Hop, Listed, Message, Poll, Streamed, Want};

use crate::fixture::NODES;
use crate::support::{Fixtures, Sent, TestNet, Who, answer_to};

/// Requests that wait for an answer. It keeps a run short.
const WAITING_MAX: usize = 256;
/// The ways in which [`bend`] changes an answer.
pub const WAYS: u8 = 10;
const COOKIE: Cookie = Cookie([7; 8]);

#[derive(Default)]
pub struct ScriptedPeers {
    waiting: Vec<(Who, Datagram)>,
    /// Who has said "yes" in which slot.
    pub yeses: BTreeSet<(u64, Who)>,
    /// How answers to the subject's stream are bent: the way, its argument, and how many peers do that.
    pub bending: [u8; 3],
    /// How many pieces the subject has streamed to them.
    pub streamed: usize,
}

impl ScriptedPeers {
    pub fn hear(&mut self, net: &TestNet, sent: &Sent) {
        let datagram = sent.datagram();
        self.streamed += usize::from(matches!(sent.message(), Some(Message::Streamed(_))));
        if let Some(who) = net.population.at(sent.to).filter(|_| self.waiting.len() < WAITING_MAX) {
            self.waiting.push((who, datagram));
        }
    }

    /// Notes what a scripted peer says.
    pub fn note(&mut self, who: Who, message: &Message) {
        if let Message::Yes { slot, .. } = message {
            self.yeses.insert((*slot, who));
        }
    }

    /// Answers to all that waits. The first `silent` scripted peers give none, and the last `denying`
    /// answer no poll.
    pub fn answer(
        &mut self,
        net: &TestNet,
        subject: Who,
        fixtures: &Fixtures,
        [silent, denying]: [usize; 2],
    ) -> Vec<(Who, Bytes)> {
        let (mut answers, mut said) = (Vec::new(), Vec::new());
        for (who, datagram) in self.waiting.drain(..).filter(|it| it.0 >= silent) {
            match datagram {
                Datagram::Request(COOKIE, request) => {
                    let open =
                        reply(net, fixtures, subject, request).into_iter().map(Datagram::Open);
                    answers.extend(open.map(|datagram| (who, datagram.encode())));
                }
                Datagram::Request(..) => answers.push((who, Datagram::Cookie(COOKIE).encode())),
                Datagram::FromPeer(authentic) => match authentic.message {
                    Message::Poll(Poll { slot, nonce, .. }) if who + denying < NODES => {
                        said.push((who, Message::Yes { slot, nonce }));
                    }
                    Message::Poll(_) => {}
                    Message::Hello(hello) if hello.is_settled => {}
                    Message::Hello(hello) => said.push((who, answer_to(&hello).into())),
                    Message::Want(want) if who < self.bending[2].into() => {
                        let answer = reply(net, fixtures, subject, Message::Want(want.clone()));
                        let bent = bend(&want, answer, self.bending);
                        said.extend(bent.into_iter().map(|message| (who, message)));
                    }
                    other => said.extend(
                        reply(net, fixtures, subject, other).into_iter().map(|it| (who, it)),
                    ),
                },
                _ => {}
            }
        }
        for (who, message) in said {
            self.note(who, &message);
            answers.push((who, net.population.datagram(who, subject, net.epoch, &message)));
        }
        answers
    }
}

/// A pair of cells without its path.
pub fn bare_pair(fixtures: &Fixtures, line: LineId, first: u16) -> Message {
    let proven = [first, first + 1].map(|at| fixtures.grid.cell(line.position(at))).concat().into();
    Message::Cells(Cells { slot: fixtures.slot, line, first, count: 2, proven })
}

/// The genuine `answer` to `want`, changed in this `way` and `by` so much.
fn bend(want: &Want, mut answer: Vec<Message>, [way, by, _]: [u8; 3]) -> Vec<Message> {
    let Want { slot, turn, lane, .. } = *want;
    for message in &mut answer {
        let Message::Streamed(piece) = message else { continue };
        match way % WAYS {
            0 => piece.turn ^= by,
            1 => piece.lane ^= by,
            2 => piece.strand ^= u16::from(by % 16) << (by / 16),
            3 => piece.is_last = true,
            4 => piece.proven = [&[piece.proven[0] ^ by], &piece.proven[1..]].concat().into(),
            _ => {}
        }
    }
    match way % WAYS {
        5 => answer = vec![answer; usize::from(by % 8)].concat(),
        6 => answer.truncate(usize::from(by % 4)),
        7 => answer
            .insert(0, Message::Spent { slot, turn: turn ^ (by / 4), lane, is_busy: by % 2 == 1 }),
        8 => {
            answer.push(Message::Has { slot, lane, strands: vec![by; 4 * usize::from(by)].into() })
        }
        9 => answer = vec![Message::Has { slot, lane, strands: vec![u8::MAX; by.into()].into() }],
        _ => {}
    }
    answer
}

fn reply(net: &TestNet, fixtures: &Fixtures, subject: Who, request: Message) -> Vec<Message> {
    match request {
        Message::Repair { wanted, .. } => {
            let band = net.population.column_band(subject, fixtures.slot);
            (0..wanted.min(3).into()).map(|at| fixtures.piece(band, at, Hop::ToAsker)).collect()
        }
        Message::Want(Want { slot, turn, lane, count: 0, .. }) => {
            vec![Message::Spent { slot, turn, lane, is_busy: false }]
        }
        Message::Want(Want { turn, lane, count, strands, .. }) => {
            let piece = |entry: &Listed| {
                let piece =
                    fixtures.strands.get(usize::from(entry.strand))?.piece(lane, Hop::ToMate);
                Some(Message::Streamed(Streamed::new(&piece, entry.siblings, turn, false)))
            };
            strands.iter().filter_map(piece).take(count.into()).collect()
        }
        Message::Ask { position, .. } => vec![fixtures.sample(position)],
        Message::FetchPages { first, count, .. } => {
            (first..first + count).map(|at| fixtures.page(at.into(), Hop::ToAsker)).collect()
        }
        Message::Fetch(Fetch { line, first, count, bare: true, .. }) => {
            (first..first + count).step_by(2).map(|at| bare_pair(fixtures, line, at)).collect()
        }
        Message::Fetch(Fetch { line, lines, first, count, .. }) => {
            let lines =
                (0..lines.into()).map(|it: u16| LineId::new(line.axis(), line.index() + it));
            let pairs =
                |line| (first..first + count).step_by(2).map(move |at| fixtures.cells(line, at, 2));
            lines.flat_map(pairs).collect()
        }
        _ => Vec::new(),
    }
}
