//! An attacker who overhears the victim's mail, can send from anybody's address, and has one
//! validator's key.

use std::net::UdpSocket;
use std::sync::Arc;

use larkspur_grid::{Axis, LineId};
use larkspur_wire::{
    Cookie, DATAGRAM_BYTES_MAX, Datagram, Fetch, Hello, Message, Poll, Question, VERSION, Validator,
};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::support::{Population, Sent};
use crate::{NODES, TRAITOR, VICTIM, socket};

const OVERHEARD_MAX: usize = 256;
const STRANGE_SOCKETS: usize = 64;

pub struct Hostile {
    pub made: usize,
    population: Arc<Population>,
    rng: StdRng,
    overheard: Vec<Sent>,
    strange_sockets: Vec<UdpSocket>,
}

impl Hostile {
    pub fn new(population: Arc<Population>) -> Self {
        let strange_sockets = (0..STRANGE_SOCKETS).map(|_| socket()).collect();
        let rng = StdRng::seed_from_u64(1);
        Self { made: 0, population, rng, overheard: Vec::new(), strange_sockets }
    }

    pub fn overhear(&mut self, sent: Sent) {
        if self.overheard.len() == OVERHEARD_MAX {
            self.overheard.swap_remove(self.rng.random_range(..OVERHEARD_MAX));
        }
        self.overheard.push(sent);
    }

    /// A datagram, and where to send it from: a validator's address, or a strange one.
    pub fn next<'a>(&'a mut self, slot: u64, known: &'a [UdpSocket]) -> (&'a UdpSocket, Vec<u8>) {
        self.made += 1;
        let bytes = match self.rng.random_range(0..20) {
            0..4 => self.replay(),
            4..6 => self.truncated(),
            6..9 => self.corrupted(),
            9..11 => self.noise(),
            11..13 => {
                Datagram::Request(Cookie(self.rng.random()), self.fetch(slot)).encode().into()
            }
            13..15 => self.impersonation(slot),
            _ => self.treason(slot),
        };
        let sockets = if self.rng.random() { known } else { &self.strange_sockets };
        (&sockets[self.rng.random_range(..sockets.len())], bytes)
    }

    fn replay(&mut self) -> Vec<u8> {
        let place = self.rng.random_range(..self.overheard.len().max(1));
        self.overheard.get(place).map_or(vec![VERSION], |sent| sent.bytes.to_vec())
    }

    fn truncated(&mut self) -> Vec<u8> {
        let mut bytes = self.replay();
        bytes.truncate(self.rng.random_range(..bytes.len()));
        bytes
    }

    fn corrupted(&mut self) -> Vec<u8> {
        let mut bytes = self.replay();
        let place = self.rng.random_range(..bytes.len());
        bytes[place] ^= self.rng.random_range(1..=u8::MAX);
        bytes
    }

    fn noise(&mut self) -> Vec<u8> {
        let mut bytes = vec![0; self.rng.random_range(2..DATAGRAM_BYTES_MAX + 100)];
        self.rng.fill(&mut bytes[..]);
        bytes[..2].copy_from_slice(&[VERSION, self.rng.random_range(0..9)]);
        bytes
    }

    /// The traitor's MAC under another's number, or under one that nobody has heard of.
    fn impersonation(&mut self, slot: u64) -> Vec<u8> {
        let claimed = if self.rng.random() { self.anybody() } else { Validator(self.rng.random()) };
        self.population.datagram_as(TRAITOR, VICTIM, slot, &Message::Done { slot }, claimed).into()
    }

    /// A request that is properly authenticated, and never the same twice.
    fn treason(&mut self, slot: u64) -> Vec<u8> {
        let about = if self.rng.random() { slot } else { self.rng.random::<u32>().into() };
        let message = match self.rng.random_range(0..7) {
            0 => {
                let [from, to] = [TRAITOR, VICTIM].map(|who| self.population.address(who));
                Hello { cookie: Cookie(self.rng.random()), ..Hello::new(from, to) }.into()
            }
            1 => Message::Greet { slot: about },
            2 if self.rng.random() => Message::Done { slot: about },
            2 => {
                let (header, nonce) = self.rng.random();
                let question =
                    *[Question::Custodian, Question::Member].choose(&mut self.rng).unwrap();
                Message::Poll(Poll { slot: about, question, header, nonce })
            }
            3 => Message::FetchPages { slot: about, first: 0, count: u16::MAX },
            4 => Message::Ask { slot: about, position: self.line().position(0), count: 1 },
            5 if self.rng.random() => Message::Yes { slot: about, nonce: self.rng.random() },
            5 => Message::Vouch {
                slot: about,
                question: Question::Custodian,
                header: self.rng.random(),
            },
            _ => self.fetch(about),
        };
        self.population.datagram(TRAITOR, VICTIM, slot, &message).into()
    }

    fn fetch(&mut self, slot: u64) -> Message {
        Message::Fetch(Fetch {
            slot,
            line: self.line(),
            lines: 1,
            first: 0,
            count: 16,
            bare: false,
        })
    }

    fn line(&mut self) -> LineId {
        LineId::new(Axis::Column, self.rng.random_range(0..20))
    }

    fn anybody(&mut self) -> Validator {
        Validator(self.rng.random_range(..=NODES as u32))
    }
}
