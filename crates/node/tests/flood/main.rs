//! A million hostile datagrams leave a real node's memory flat and its verdicts right.
//!
//! The node has its own process, socket and disk. Its peers live in a network in memory, and reach
//! it over loopback. Only the clock is virtual: it moves on once the node has read all that it was
//! sent, so no datagram is lost, and a busy machine makes the test slower but not different.

mod hostile;
#[path = "../../../protocol/tests/stories/support/mod.rs"]
mod support;
mod victim;

use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;

use bytes::Bytes;
use larkspur_protocol::Input;
use larkspur_wire::{Cookie, Datagram, Ground, Message, Reason, SecretKey, Time};

use self::hostile::Hostile;
use self::support::{Fixtures, Population, TestNet, Who, blob, ms};
use self::victim::Victim;

const NODES: usize = 32;
const VICTIM: Who = 0;
/// A validator that uses its key for harm.
const TRAITOR: Who = 1;
/// Few enough to fit the smallest socket buffer, and a million in four slots.
const HOSTILE_PER_STEP: usize = 42;
const STEP_MS: u64 = 2;
/// A leak of three bytes for each hostile datagram after the first slot would exceed this.
const GROWTH_KIB_MAX: usize = 2 * 1024;

struct Siege {
    net: TestNet,
    victim: Victim,
    hostile: Hostile,
    /// One for each validator. The victim's own is unused.
    sockets: Vec<UdpSocket>,
    /// How many of the traitor's hellos the victim has answered.
    hellos_answered: usize,
}

impl Siege {
    fn new() -> Self {
        let sockets: Vec<_> = (0..=NODES).map(|_| socket()).collect();
        let mut addresses: Vec<_> = sockets.iter().map(|it| it.local_addr().unwrap()).collect();
        let victim = Victim::start(&addresses);
        addresses[VICTIM] = victim.address;
        let mut net = TestNet::new(population(addresses));
        (TRAITOR + 1..NODES).for_each(|who| net.start_node(who, |_| true));
        net.start_builder();
        Self {
            hostile: Hostile::new(net.population.clone()),
            net,
            victim,
            sockets,
            hellos_answered: 0,
        }
    }

    fn play(&mut self, slot: u64, is_published: bool) {
        let info = self.net.population.chain.slot(slot);
        self.net.announce(slot);
        self.victim.tick(self.net.now);
        self.run_until(info.start);
        if is_published {
            self.net.give(NODES, Input::Blob { slot, bytes: blob(0) });
        }
        self.run_until(info.deadline());
    }

    fn run_until(&mut self, end: Time) {
        while self.net.now < end {
            self.net.run_for(ms(STEP_MS));
            let (to, now) = (self.victim.address, self.net.now);
            self.victim.tick(now);
            let TestNet { sent, loses, .. } = &mut self.net;
            for sent in sent.drain(..).filter(|sent| sent.to == to && !loses(sent)) {
                self.sockets[sent.from].send_to(&sent.bytes, to).unwrap();
                self.victim.tick(now);
                self.hostile.overhear(sent);
            }
            for _ in 0..HOSTILE_PER_STEP {
                let (socket, bytes) = self.hostile.next(self.net.epoch, &self.sockets);
                socket.send_to(&bytes, to).unwrap();
            }
            self.victim.tick(now);
            self.collect_mail();
        }
    }

    fn collect_mail(&mut self) {
        let mut buffer = [0; 1500];
        for (who, socket) in self.sockets.iter().enumerate() {
            while let Ok((length, from)) = socket.recv_from(&mut buffer) {
                let bytes = Bytes::copy_from_slice(&buffer[..length]);
                if who == TRAITOR
                    && let Ok(Datagram::FromPeer(datagram)) = Datagram::decode(bytes.clone())
                    && let Message::Hello(hello) = datagram.message
                {
                    self.hellos_answered += usize::from(hello.echo != Cookie::default());
                }
                self.net.deliver(from, who, bytes);
            }
        }
    }
}

fn socket() -> UdpSocket {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_nonblocking(true).unwrap();
    socket
}

fn population(addresses: Vec<SocketAddr>) -> Population {
    Population::with(addresses, |seed| Arc::new(SecretKey::from_seed(&seed)))
}

#[test]
fn a_million_hostile_datagrams_leave_memory_flat_and_verdicts_right() {
    let mut siege = Siege::new();
    siege.play(0, true);
    let warm_kib = siege.victim.resident_kib();
    siege.play(1, false);
    siege.net.loses =
        Box::new(|sent| matches!(sent.message(), Some(Message::Seed(_) | Message::Piece(_))));
    siege.play(2, true);
    siege.net.loses = Box::new(|_| false);
    siege.play(3, true);
    let (end_kib, sent) = (siege.victim.resident_kib(), siege.hostile.made);

    let verdicts = siege.victim.stop();
    println!("{sent} hostile datagrams; {warm_kib} KiB after one slot, {end_kib} KiB after four");
    assert!(sent >= 1_000_000);
    assert!(siege.hellos_answered > 0, "the traitor's hellos were dropped unread");
    assert!(end_kib < warm_kib + GROWTH_KIB_MAX, "grew from {warm_kib} to {end_kib} KiB");

    let header = |slot| Some(Fixtures::new(&siege.net.population, slot, &blob(0)).id);
    let expected = [
        (Reason::Available(Ground::Counted), header(0)),
        (Reason::NoHeader, None),
        (Reason::SamplesMissing, header(2)),
        (Reason::Available(Ground::Counted), header(3)),
    ];
    assert_eq!(verdicts.iter().map(|it| (it.reason, it.header)).collect::<Vec<_>>(), expected);
}
