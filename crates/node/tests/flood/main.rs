//! A million hostile datagrams leave a real node's memory flat and its verdicts right.
//!
//! The node has its real runtime, socket and disk. Its peers live in a network in memory, and reach
//! it over loopback. Only the clock is virtual: it moves on once the node has read all that it was
//! sent, so no datagram is lost, and a busy machine makes the test slower but not different.

mod hostile;
#[path = "../../../protocol/tests/stories/support/mod.rs"]
mod support;
mod victim;

use std::net::UdpSocket;
use std::sync::Arc;

use larkspur_protocol::wire::Message;
use larkspur_protocol::{Dropped, Input, NOTICE, Reason, SecretKey, Time};

use self::hostile::Hostile;
use self::support::{Cast, Net, Wares, Who, blob, ms};
use self::victim::Victim;

const NODES: usize = 32;
const VICTIM: Who = 0;
/// A validator that has a credential, and uses it for harm.
const TRAITOR: Who = 1;
/// Few enough to fit the smallest socket buffer, and a million in four slots.
const HOSTILE_PER_STEP: usize = 42;
const STEP_MS: u64 = 2;
/// A leak of eight bytes for each hostile datagram after the first slot would exceed this.
const GROWTH_KIB_MAX: usize = 5 * 1024;

struct Siege {
    net: Net,
    victim: Victim,
    hostile: Hostile,
    /// One for each validator. The victim's own is unused.
    sockets: Vec<UdpSocket>,
}

impl Siege {
    fn new() -> Self {
        let sockets: Vec<_> = (0..=NODES).map(|_| socket()).collect();
        let mut addresses: Vec<_> = sockets.iter().map(|it| it.local_addr().unwrap()).collect();
        let udp = victim::bind();
        addresses[VICTIM] = udp.address().unwrap();
        let mut net = Net::new(Cast::with(addresses, |seed| Arc::new(SecretKey::from_seed(&seed))));
        (TRAITOR + 1..NODES).for_each(|who| net.start_node(who, |_| true));
        net.start_builder();
        let victim = Victim::start(net.cast.setup(VICTIM, |who| who != TRAITOR), udp, net.now);
        Self { hostile: Hostile::new(net.cast.clone()), net, victim, sockets }
    }

    fn play(&mut self, slot: u64, is_published: bool) {
        let info = self.net.cast.chain.slot(slot);
        self.net.announce(slot);
        self.victim.set_clock(info.start - NOTICE);
        self.victim.give(Input::Slot(info.clone()));
        self.run_until(info.start);
        if is_published {
            self.net.give(NODES, Input::Blob { slot, bytes: blob(0) });
        }
        self.run_until(info.deadline());
    }

    fn run_until(&mut self, end: Time) {
        while self.net.now < end {
            self.net.run_for(ms(STEP_MS));
            self.victim.set_clock(self.net.now);
            let to = self.net.cast.address(VICTIM);
            for sent in self.net.sent.drain(..).filter(|sent| sent.to == to) {
                self.victim.send(&self.sockets[sent.from], &sent.bytes);
                self.hostile.overhear(sent);
                self.victim.keep_up_within(HOSTILE_PER_STEP);
            }
            self.victim.keep_up_within(0);
            for _ in 0..HOSTILE_PER_STEP {
                let (socket, bytes) = self.hostile.next(self.net.epoch, &self.sockets);
                self.victim.send(socket, &bytes);
            }
            self.victim.keep_up_within(0);
            self.collect_mail();
        }
    }

    fn collect_mail(&mut self) {
        let mut buffer = [0; 1500];
        for (who, socket) in self.sockets.iter().enumerate() {
            while let Ok((length, from)) = socket.recv_from(&mut buffer) {
                self.net.deliver(from, who, buffer[..length].to_vec().into());
            }
        }
    }
}

fn socket() -> UdpSocket {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_nonblocking(true).unwrap();
    socket
}

/// The whole process's memory, which includes that of the peers.
fn resident_kib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    line.trim_end_matches("kB").trim().parse().unwrap()
}

#[test]
fn a_million_hostile_datagrams_leave_memory_flat_and_verdicts_right() {
    let mut siege = Siege::new();
    siege.play(0, true);
    let warm_kib = resident_kib();
    siege.play(1, false);
    siege.net.loses = Box::new(|sent| matches!(sent.message(), Some(Message::Seed(_))));
    siege.play(2, true);
    siege.net.loses = Box::new(|_| false);
    siege.play(3, true);
    let (end_kib, sent) = (resident_kib(), siege.hostile.made);

    let (verdicts, counters) = siege.victim.stop();
    let dropped = Dropped::ALL.map(|(cause, name)| (name, counters.get(cause)));
    println!("{sent} hostile datagrams; {warm_kib} KiB, then {end_kib} KiB; dropped {dropped:?}");
    assert!(sent >= 1_000_000);
    assert!(end_kib < warm_kib + GROWTH_KIB_MAX, "grew from {warm_kib} to {end_kib} KiB");
    for cause in [Dropped::Malformed, Dropped::Unauthenticated, Dropped::Replayed] {
        assert!(counters.get(cause) > 10_000, "the flood had few that were {cause:?}");
    }

    let header = |slot| Some(Wares::new(&siege.net.cast, slot, &blob(0)).id);
    let expected = [
        (Reason::RollCallPassed, header(0)),
        (Reason::NoHeader, None),
        (Reason::SamplesMissing, header(2)),
        (Reason::RollCallPassed, header(3)),
    ];
    assert_eq!(verdicts.iter().map(|it| (it.reason, it.header)).collect::<Vec<_>>(), expected);
}
