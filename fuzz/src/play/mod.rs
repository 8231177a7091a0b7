//! One machine among scripted peers, who do as the fuzzer says.
//!
//! The input is a run of steps of four bytes each: a [`Step`] and three arguments. The scripted peers authenticate
//! what they say and hold all that the builder has signed, so nothing stops at the endpoint unless the
//! fuzzer wants it to. Besides each target's own checks, these hold in every play:
//!
//! - No timer spins, and every datagram fits a packet and can be parsed.
//! - A slot gets one verdict, and a vote comes only from the disk and before the deadline.
//! - The uplink's rate is kept, and a spoofed address gets at most three times what it sent.

pub mod builder;
pub mod node;
mod peers;
pub mod reader;
pub mod streams;

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use bytes::Bytes;
use larkspur_protocol::Input;
use larkspur_wire::{Cookie, Datagram, HEADERS_BYTES, Hello, Hop, Message, NOTICE, Time, VERSION};

use self::peers::ScriptedPeers;
use crate::fixture::{self, FIXTURES, NODES, SLOTS};
use crate::support::{Fixtures, LINK, Sent, TestNet, Who, ms};
use crate::tape::Tape;

/// An address whose mail nobody reads, so that it is never validated.
const SPOOFED: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), 53);
const HOPS: [Hop; 4] = [Hop::ToMate, Hop::ToRelay, Hop::ToAsker, Hop::ToDistributor];
const STEPS_MAX: usize = 128;

/// What the fuzzer can do, with the meaning of its arguments.
#[derive(Clone, Copy)]
enum Step {
    /// For `a` times 1, 10 or 100 ms.
    Wait,
    /// For `a` heartbeats, the scripted peers answer. `b` of them stay silent, and `c` say "no".
    Answer,
    /// Turn to the slot `a` before the latest, and to its grid number `b`.
    Select,
    /// `b` pages from number `a` on, with hop `c`.
    Pages,
    /// The same for pieces.
    Pieces,
    /// The seeds of `b` strands from number `a` on, but for those in the bitmap `c`.
    Seeds,
    /// Peer `a` says the next `c` bytes, in the mode `b`.
    Say,
    /// The next `a` bytes arrive as they are.
    Noise,
    /// The last datagram arrives again, damaged, from scripted peer `a` or from the spoofed address.
    Replay,
    /// The clock steps, to `a` times 50 ms behind.
    Lag,
    /// For `a` times 20 ms.
    Pause,
    /// The disk is full if `a` is odd, and takes `b` times 4 ms.
    Disk,
    Overrun,
    /// Whatever the target makes of it.
    Own,
}

impl Step {
    const ALL: [Step; 14] = [
        Self::Wait,
        Self::Answer,
        Self::Select,
        Self::Pages,
        Self::Pieces,
        Self::Seeds,
        Self::Say,
        Self::Noise,
        Self::Replay,
        Self::Lag,
        Self::Pause,
        Self::Disk,
        Self::Overrun,
        Self::Own,
    ];
}

/// The input that makes these steps, after a first byte for the target's settings.
fn script(settings: u8, steps: &[(Step, [u8; 3])]) -> Vec<u8> {
    let steps = steps.iter().flat_map(|&(step, [a, b, c])| [step as u8, a, b, c]);
    [settings].into_iter().chain(steps).collect()
}

struct Play {
    net: TestNet,
    subject: Who,
    /// The target's check of each datagram that the subject sends.
    inspect: fn(&TestNet, &Sent),
    peers: ScriptedPeers,
    fixtures: &'static Fixtures,
    last: Bytes,
    /// The time that the subject's clock has moved forward, less what it has spent on its uplink.
    uplink_left: Duration,
    /// What may still be sent to the spoofed address.
    spoofed_credit: usize,
}

impl Play {
    /// `start` is called before slot 0 is announced.
    fn new(subject: Who, inspect: fn(&TestNet, &Sent), start: impl FnOnce(&mut TestNet)) -> Self {
        let (fixtures, mut net) = (fixture::honest(), TestNet::new(fixture::population()));
        start(&mut net);
        net.announce(0);
        let (peers, last) = (ScriptedPeers::default(), Bytes::new());
        Self {
            net,
            subject,
            inspect,
            peers,
            fixtures,
            last,
            uplink_left: ms(10),
            spoofed_credit: 0,
        }
    }

    fn run(&mut self, mut tape: Tape, mut own: impl FnMut(&mut Self, [u8; 3])) {
        for _ in 0..STEPS_MAX {
            if tape.is_empty() {
                break;
            }
            match Step::ALL[usize::from(tape.byte()) % Step::ALL.len()] {
                Step::Own => own(self, tape.array()),
                step => self.take(step, tape.array(), &mut tape),
            }
            self.wait(Duration::ZERO);
        }
    }

    fn take(&mut self, step: Step, [a, b, c]: [u8; 3], tape: &mut Tape) {
        let (fixtures, hop) = (self.fixtures, HOPS[usize::from(c) % HOPS.len()]);
        let run = usize::from(a)..usize::from(a) + usize::from(b % 20);
        let (now, host) = (self.net.now, &mut self.net.hosts[self.subject]);
        match step {
            Step::Wait => self.wait(ms(u64::from(a) * 10u64.pow(u32::from(b) % 3))),
            Step::Answer => (0..=a % 64).for_each(|_| self.heartbeat(b, c)),
            Step::Select => {
                let slot = self.net.epoch.saturating_sub(u64::from(a) % SLOTS);
                self.fixtures = &FIXTURES[slot as usize][usize::from(b) % 3];
            }
            Step::Pages => run.for_each(|at| self.say(NODES, &fixtures.page(at, hop))),
            Step::Pieces => {
                let band = self.net.population.column_band(self.subject, fixtures.slot);
                run.for_each(|at| self.say(NODES, &fixtures.piece(band, at, hop)));
            }
            Step::Seeds => {
                let seeds =
                    run.flat_map(|at| fixtures.strands[at % fixtures.strands.len()].seeds());
                let kept = seeds.filter(|seed| c >> (seed.index % 8) & 1 == 0);
                kept.for_each(|seed| self.say(NODES, &Message::Seed(seed)));
            }
            Step::Say => self.improvise(usize::from(a) % (NODES + 1), b, tape.take(c.into())),
            Step::Noise => self.deliver(self.address(b), tape.take(a.into()).to_vec().into()),
            Step::Replay => {
                let from = if b % 2 == 0 { SPOOFED } else { self.address(a) };
                self.deliver(from, tape.damage(&self.last).into());
            }
            Step::Lag => {
                let lag = std::mem::replace(&mut host.clock_lag, ms(50) * a.into());
                self.uplink_left += lag.saturating_sub(host.clock_lag);
            }
            Step::Pause => host.paused_until = host.paused_until.max(now + ms(20) * a.into()),
            Step::Disk => (host.disk.is_full, host.disk.delay) = (a % 2 == 1, ms(4) * b.into()),
            Step::Overrun => self.net.give(self.subject, Input::Overrun),
            Step::Own => {}
        }
    }

    /// Lets time pass, with the chain announcing slots as they come.
    fn wait(&mut self, span: Duration) {
        let end = self.net.now + span;
        while self.next_announcement().is_some_and(|at| at <= end) {
            self.net.announce(self.net.epoch + 1);
        }
        self.net.run_until(end);
        self.uplink_left += span;
        for sent in std::mem::take(&mut self.net.sent) {
            self.account(&sent);
            (self.inspect)(&self.net, &sent);
            self.peers.hear(&self.net, &sent);
        }
    }

    fn next_announcement(&self) -> Option<Time> {
        let next = self.net.epoch + 1;
        (next < SLOTS).then(|| self.net.population.chain.start_of(next) - NOTICE)
    }

    fn account(&mut self, sent: &Sent) {
        let size = sent.bytes.len() + HEADERS_BYTES;
        let cost = Duration::from_secs(8 * size as u64) / LINK.up_bits_per_s as u32;
        self.uplink_left = self.uplink_left.checked_sub(cost).expect("the uplink's rate is kept");
        if sent.to == SPOOFED {
            self.spoofed_credit =
                self.spoofed_credit.checked_sub(size).expect("three times at most");
        }
    }

    fn heartbeat(&mut self, silent: u8, denying: u8) {
        let limits = [silent, denying].map(|count| usize::from(count) % (NODES + 1));
        for (who, bytes) in self.peers.answer(&self.net, self.subject, self.fixtures, limits) {
            self.deliver(self.net.population.address(who), bytes);
        }
        self.wait(ms(20));
    }

    fn say(&mut self, who: Who, message: &Message) {
        let bytes = self.net.population.datagram(who, self.subject, self.net.epoch, message);
        self.deliver(self.net.population.address(who), bytes);
    }

    /// Has `who` say a kind and its fields, about the selected slot.
    fn improvise(&mut self, who: Who, mode: u8, words: &[u8]) {
        let Some((kind, fields)) = words.split_first() else { return };
        let slot = (self.fixtures.slot as u32).to_le_bytes();
        let bytes =
            [&[VERSION, 0, 0, 0, 0, 0, 0, 0, 0, *kind], &slot[..], fields, &[0; 12]].concat();
        let Ok(Datagram::FromPeer(authentic)) = Datagram::decode(bytes.into()) else { return };
        let message = match authentic.message {
            // The fuzzer sees what is compared, and could learn the spoofed address's cookie.
            Message::Hello(hello) => Hello { echo: Cookie::default(), ..*hello }.into(),
            message => message,
        };
        self.peers.note(who, &message);
        let population = &self.net.population;
        let from = if mode & 2 == 2 { SPOOFED } else { population.address(who) };
        let epoch = self.net.epoch ^ u64::from(mode >> 6);
        self.deliver(from, population.datagram(who, self.subject, epoch, &message));
    }

    fn deliver(&mut self, from: SocketAddr, bytes: Bytes) {
        if from == SPOOFED {
            self.spoofed_credit += 3 * (bytes.len() + HEADERS_BYTES);
        }
        self.last = bytes.clone();
        self.net.deliver(from, self.subject, bytes);
    }

    fn address(&self, choice: u8) -> SocketAddr {
        self.net.population.address(usize::from(choice) % (NODES + 1))
    }
}
