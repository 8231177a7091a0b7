//! A node in a process of its own, with its real runtime, socket and disk.
//!
//! The process is this test's own program, started again. Its clock is set by *ticks*: datagrams
//! from one address, which the node never sees. A tick is acknowledged once the node has acted on
//! everything before it.

#![allow(clippy::disallowed_methods, reason = "its thread is a test's, and no process's")]

use std::io::{self, Read};
use std::net::{SocketAddr, UdpSocket};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use larkspur_protocol::{Dropped, Endpoint, Input, Machine, Node, NodeSettings};
use larkspur_runtime::{Disks, Runtime, Transport, Udp, Waker};
use larkspur_store::{RealFolder, Store, VerdictLog};
use larkspur_wire::{DevChain, Time, Verdict};
use tempfile::TempDir;

use crate::{TRAITOR, VICTIM, population};

/// The variable that tells the process where the ticks come from, and then where its peers are.
const ADDRESSES: &str = "LARKSPUR_FLOOD_ADDRESSES";
/// Only there so that a node that has hung fails the test.
const HUNG: Duration = Duration::from_secs(300);

/// The test's end of the process.
pub struct Victim {
    pub address: SocketAddr,
    ticks: UdpSocket,
    process: Child,
    folder: TempDir,
}

impl Victim {
    pub fn start(peers: &[SocketAddr]) -> Self {
        let (ticks, folder) = (UdpSocket::bind("127.0.0.1:0").unwrap(), TempDir::new().unwrap());
        ticks.set_read_timeout(Some(HUNG)).unwrap();
        let addresses = [&[ticks.local_addr().unwrap()], peers].concat();
        let addresses: Vec<_> = addresses.iter().map(SocketAddr::to_string).collect();
        let process = Command::new(std::env::current_exe().unwrap())
            .args(["--ignored", "--nocapture", "victim::process"])
            .env(ADDRESSES, addresses.join(" "))
            .current_dir(&folder)
            .stdin(Stdio::piped())
            .spawn()
            .unwrap();
        let (_, address) = ticks.recv_from(&mut []).expect("the node says where it is");
        Self { address, ticks, process, folder }
    }

    /// Sets its clock, and waits until it has acted on all that it has been sent.
    pub fn tick(&self, now: Time) {
        self.ticks.send_to(&now.0.to_le_bytes(), self.address).unwrap();
        self.ticks.recv(&mut []).expect("the node reads its socket");
    }

    /// The memory that it has allocated and touched.
    pub fn resident_kib(&self) -> usize {
        let status =
            std::fs::read_to_string(format!("/proc/{}/status", self.process.id())).unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
        line.trim_end_matches("kB").trim().parse().unwrap()
    }

    /// Stops it by closing its input, and reads its log.
    pub fn stop(mut self) -> Vec<Verdict> {
        assert!(self.process.wait().unwrap().success());
        VerdictLog::inspect(&RealFolder::open(self.folder.path()).unwrap()).unwrap()
    }
}

#[test]
#[ignore = "this is the node's process, which the test starts"]
fn process() {
    let Ok(addresses) = std::env::var(ADDRESSES) else { return };
    let mut addresses = addresses.split(' ').map(|address| address.parse().unwrap());
    let (ticker, mut addresses) = (addresses.next().unwrap(), Vec::from_iter(addresses));
    // A node drops a hello unread unless it is for the address that the node takes for its own.
    let udp = Udp::bind(([127, 0, 0, 1], 0).into()).unwrap();
    addresses[VICTIM] = udp.address().unwrap();
    let population = population(addresses);
    let mut setup = population.setup(VICTIM, |who| who != TRAITOR);
    // The flood is meant to get in. A node whose link is drowned refuses to say "available".
    setup.link.down_bits_per_s = 1_000_000_000;
    let mut node = Endpoint::new(setup, Node::new(NodeSettings::default()));

    let Store { mut verdicts, mut custody, .. } =
        Store::open(Arc::new(RealFolder::open(".").unwrap())).unwrap();
    let verdicts = Box::new(move |request| verdicts.execute(request));
    let checksums = custody.checksums();
    let scrub = Box::new(move |request| checksums.execute(request));
    let custody = Box::new(move |request| custody.execute(request));
    let runtime = Runtime::with_disks(Disks { verdicts, custody, scrub }).unwrap();
    let handle = runtime.handle();
    handle.input(Input::Joined(Vec::new())).unwrap();
    std::thread::spawn(move || {
        _ = io::stdin().read(&mut [0]);
        handle.stop();
    });
    let mut transport =
        Ticked { udp, ticker, chain: population.chain, now: Time(0), owes_ack: true };
    runtime.run(&mut node, &mut transport, &mut ()).unwrap();

    let dropped = |cause| node.counters().get(cause);
    println!("dropped {:?}", Dropped::ALL.map(|cause| (cause.name(), dropped(cause))));
    for cause in [Dropped::Malformed, Dropped::Unauthenticated, Dropped::Replayed] {
        assert!(dropped(cause) > 10_000, "the flood had few that were {cause:?}");
    }
}

/// A real socket, with a clock and a chain that follow the ticks.
struct Ticked {
    udp: Udp,
    ticker: SocketAddr,
    chain: DevChain,
    now: Time,
    owes_ack: bool,
}

impl Transport for Ticked {
    fn now(&self) -> Time {
        self.now
    }

    fn receive(&mut self) -> io::Result<Option<Input>> {
        match self.udp.receive()? {
            Some(Input::Datagram { from, bytes, .. }) if from == self.ticker => {
                let before = self.chain.announced_by(self.now);
                self.now = Time(u64::from_le_bytes(bytes[..].try_into().unwrap()));
                self.owes_ack = true;
                let news = self.chain.announced_by(self.now).filter(|&slot| Some(slot) != before);
                Ok(news.map(|slot| Input::Slot(self.chain.slot(slot))))
            }
            other => Ok(other),
        }
    }

    fn send(&mut self, to: SocketAddr, bytes: Bytes) {
        self.udp.send(to, bytes);
    }

    fn flush(&mut self) {
        self.udp.flush();
    }

    fn wait(&mut self, waker: &Waker, _: Option<Time>) -> io::Result<()> {
        if std::mem::take(&mut self.owes_ack) {
            self.udp.send(self.ticker, Bytes::new());
            self.udp.flush();
        }
        self.udp.wait(waker, None)
    }
}
