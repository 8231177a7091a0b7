//! Peers that have every cell, and answer as a custodian would when they are told to.

use std::collections::BTreeSet;

use bytes::Bytes;
use larkspur_grid::LineId;
use larkspur_wire::{Cells, Cookie, Datagram, Fetch, Hop, Listed, Message, Poll, Streamed, Want};

use crate::fixture::NODES;
use crate::support::{Fixtures, Sent, TestNet, Who, answer_to};

/// Requests that wait for an answer. It keeps a run short.
const WAITING_MAX: usize = 256;
const COOKIE: Cookie = Cookie([7; 8]);

#[derive(Default)]
pub struct ScriptedPeers {
    waiting: Vec<(Who, Datagram)>,
    /// Who has said "yes" in which slot.
    pub yeses: BTreeSet<(u64, Who)>,
}

impl ScriptedPeers {
    pub fn hear(&mut self, net: &TestNet, sent: &Sent) {
        let datagram = sent.datagram();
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
    /// say "no" to a poll.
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
                    Message::Poll(Poll { slot, .. }) => said.push((who, Message::NotYet { slot })),
                    Message::Ping { slot, nonce } => {
                        said.push((who, Message::Pong { slot, nonce }))
                    }
                    Message::Hello(hello) if hello.is_settled => {}
                    Message::Hello(hello) => said.push((who, answer_to(&hello).into())),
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
