//! A node on its own runtime, socket and disk, whose clock the test sets.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::JoinHandle;
use std::time::Duration;

use bytes::Bytes;
use larkspur_node::runtime::{Bell, Disks, Handle, Observer, Runtime, Transport, Udp};
use larkspur_protocol::{Counters, Endpoint, Input, Machine, Node, NodeSettings, Setup};
use larkspur_protocol::{Time, Verdict};
use larkspur_store::{RealFolder, Store, VerdictLog};
use tempfile::TempDir;

/// Only there so that a node that has hung fails the test.
const HUNG: Duration = Duration::from_secs(300);

pub fn bind() -> Udp {
    Udp::bind(([127, 0, 0, 1], 0).into()).unwrap()
}

pub struct Victim {
    address: SocketAddr,
    clock: Arc<AtomicU64>,
    handle: Handle<Endpoint<Node>>,
    thread: JoinHandle<Counters>,
    folder: TempDir,
    sent: usize,
    read: usize,
    reports: Receiver<usize>,
}

impl Victim {
    pub fn start(mut setup: Setup, udp: Udp, now: Time) -> Self {
        // The flood is meant to get in. A node whose link is drowned refuses to say "available".
        setup.link.down_bits_per_s = 1_000_000_000;
        let folder = TempDir::new().unwrap();
        let Store { mut verdicts, mut custody, .. } =
            Store::open(Arc::new(RealFolder::open(folder.path()).unwrap())).unwrap();
        let disks = Disks {
            verdicts: Box::new(move |request| verdicts.execute(request)),
            custody: Box::new(move |request| custody.execute(request)),
        };
        let runtime = Runtime::with_disks(disks).unwrap();
        let (handle, address) = (runtime.handle(), udp.address().unwrap());
        let (clock, (report, reports)) = (Arc::new(AtomicU64::new(now.0)), channel());
        let mut transport = Clocked(udp, clock.clone());
        let thread = std::thread::spawn(move || {
            let mut node = Endpoint::new(setup, Node::new(NodeSettings::default()));
            runtime.run(&mut node, &mut transport, &mut Reporter { read: 0, report }).unwrap();
            *node.counters()
        });
        handle.input(Input::Joined(Vec::new())).unwrap();
        Self { address, clock, handle, thread, folder, sent: 0, read: 0, reports }
    }

    pub fn set_clock(&self, now: Time) {
        self.clock.store(now.0, SeqCst);
    }

    pub fn give(&self, input: Input) {
        self.handle.input(input).unwrap();
    }

    pub fn send(&mut self, from: &UdpSocket, bytes: &[u8]) {
        from.send_to(bytes, self.address).unwrap();
        self.sent += 1;
    }

    /// Waits until at most `unread` datagrams are still in its socket.
    pub fn keep_up_within(&mut self, unread: usize) {
        while self.read + unread < self.sent {
            self.read = self.reports.recv_timeout(HUNG).expect("the node reads its socket");
        }
    }

    /// What is in its log, and what it has dropped.
    pub fn stop(self) -> (Vec<Verdict>, Counters) {
        self.handle.stop();
        let counters = self.thread.join().unwrap();
        (VerdictLog::inspect(&RealFolder::open(self.folder.path()).unwrap()).unwrap(), counters)
    }
}

struct Clocked(Udp, Arc<AtomicU64>);

impl Transport for Clocked {
    fn now(&self) -> Time {
        Time(self.1.load(SeqCst))
    }

    fn receive(&mut self) -> io::Result<Option<Input>> {
        self.0.receive()
    }

    fn send(&mut self, to: SocketAddr, bytes: Bytes) {
        self.0.send(to, bytes);
    }

    /// Datagrams come with every step of the clock, so it needs no timer.
    fn wait(&mut self, bell: &Bell, _: Option<Time>) -> io::Result<()> {
        self.0.wait(bell, None)
    }
}

/// Says how many datagrams the node has read, whenever it has acted on them all.
struct Reporter {
    read: usize,
    report: Sender<usize>,
}

impl Observer for Reporter {
    fn input(&mut self, _: Time, input: &Input) {
        self.read += usize::from(matches!(input, Input::Datagram { .. }));
    }

    fn rest(&mut self, _: Time, _: &Counters) {
        _ = self.report.send(self.read);
    }
}
