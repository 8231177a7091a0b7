//! A machine's network and clock, behind one seam.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use larkspur_protocol::tuning::endpoint::PACER_LEAD;
use larkspur_protocol::{Input, Screen};
use larkspur_wire::{Time, Unsealed};

use super::batching::{Batching, Sleep, receive_buffer_bytes};
use super::clock::system_time;
use super::handle::{InputSender, Waker};
use super::screener::Screener;
use super::senders::Senders;
use super::socket::{
    LocalAddresses, ReadingPort, Received, Refusals, SidePort, Socket, bind_shared,
};
use super::spacing::{BUILDERS_CALM, Spacing};

/// The shallowest queue, or the smallest bucket of a policer, that a path is expected to have.
const QUEUE_BYTES_MIN: f64 = 16e3;

/// Where a machine's datagrams and its time come from.
pub trait Transport {
    /// The machine's wall clock.
    fn now(&self) -> Time;

    /// Whether that clock runs with the system's monotonic one unless it is set. Otherwise it keeps a
    /// virtual time, and all that it moves forward counts as having passed.
    fn keeps_real_time(&self) -> bool {
        false
    }

    /// The next [`Input::Datagram`] or [`Input::Overrun`], if one is waiting.
    fn receive(&mut self) -> io::Result<Option<Input>>;

    /// Some of the datagrams that [`Transport::receive`] will give next, if they are at hand.
    fn upcoming(&self) -> impl Iterator<Item = &Bytes> {
        std::iter::empty()
    }

    /// Sends a datagram, by the next [`Transport::flush`] at the latest. It may be lost.
    fn send(&mut self, to: SocketAddr, bytes: Bytes);

    /// Whether other threads carry out [`Transport::seal_and_send`]. If not, the event loop seals.
    fn has_senders(&self) -> bool {
        false
    }

    /// Seals a datagram and sends it. Unless this thread does that, it may leave after later ones.
    fn seal_and_send(&mut self, to: SocketAddr, datagram: Unsealed) {
        self.send(to, datagram.seal());
    }

    /// Sends a datagram from a port to which no machine sends, so that no NAT takes it for a reply. A
    /// transport with no NAT anywhere need not tell the two ports apart.
    fn send_as_stranger(&mut self, to: SocketAddr, bytes: Bytes) {
        self.send(to, bytes);
    }

    /// Has another thread receive, and `deliver` what the screen admits, until this is called with
    /// `None`. A transport without threads goes on receiving everything.
    fn screen(&mut self, _screen: Option<Box<Screen>>, _deliver: InputSender) {}

    /// Hands over the datagrams that have been sent.
    fn flush(&mut self);

    /// Sleeps on `waker` until it is woken, there may be something to receive, or `until` has come.
    fn wait(&mut self, waker: &Waker, until: Option<Time>) -> io::Result<()>;
}

/// A plain UDP socket, and the system's clock.
#[derive(Debug)]
pub struct Udp {
    socket: Socket,
    /// The port of [`Transport::send_as_stranger`].
    side_port: SidePort,
    senders: Option<Senders>,
    screener: Option<Screener>,
    batching: Batching,
    /// Whether the turn since the last wait has taken in a datagram.
    is_busy: bool,
}

impl Udp {
    /// Listens on `address`.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        Self::new(Socket::bind(address)?)
    }

    /// A reader's socket on a builder's `port`.
    pub fn on(port: &ReadingPort) -> io::Result<Self> {
        Self::new(port.open())
    }

    /// Lets a reader share this port. It must be called once, before anything is sent.
    pub fn reading_port(&self) -> io::Result<ReadingPort> {
        self.socket.reading_port()
    }

    fn new(socket: Socket) -> io::Result<Self> {
        let any_port = bind_shared(SocketAddr::new(socket.address()?.ip(), 0), false)?;
        let side_port =
            SidePort::new([&any_port], socket.local_addresses().clone(), socket.refusals())?;
        let batching = Batching::EAGER;
        Ok(Self { socket, side_port, senders: None, screener: None, batching, is_busy: false })
    }

    /// Has the kernel hand over datagrams in runs, which is much cheaper. The socket must have no
    /// [reading port](Self::reading_port), and cannot be [lent](Self::lend) from now on.
    pub fn receive_runs(&self) {
        self.socket.receive_runs();
    }

    /// Makes this socket that of a node with this downlink. It accepts a few milliseconds of delay for far
    /// fewer wake-ups.
    pub fn frugal(self, down_bits_per_s: u64) -> io::Result<Self> {
        self.socket.ask_for_buffer(receive_buffer_bytes(down_bits_per_s))?;
        Ok(Self { batching: Batching::frugal(self.socket.buffer_bytes()?), ..self })
    }

    /// Sends as a stranger from the port of the [shared](bind_shared) `sockets`, and no longer from one that
    /// the system has chosen and that no firewall knows. That one remains for the peers that those cannot
    /// reach: in another IP family, or off the loopback interface.
    pub fn send_aside_from<'a>(
        &mut self,
        sockets: impl IntoIterator<Item = &'a UdpSocket>,
    ) -> io::Result<()> {
        let stays_on_host = self.address()?.ip().is_loopback();
        let reaches_peers = |socket: &&UdpSocket| {
            stays_on_host || socket.local_addr().is_ok_and(|bound| !bound.ip().is_loopback())
        };
        let sockets = sockets.into_iter().filter(reaches_peers);
        let preferred = SidePort::new(sockets, self.local_addresses(), self.socket.refusals())?;
        self.side_port.prefer(preferred);
        Ok(())
    }

    /// The addresses from which both ports send all but answers.
    pub fn local_addresses(&self) -> LocalAddresses {
        self.socket.local_addresses().clone()
    }

    /// Makes this socket a builder's, on which `count` threads seal and send, evenly at this rate.
    pub fn with_senders(self, count: usize, up_bits_per_s: u64) -> io::Result<Self> {
        let outboxes = (0..count).map(|_| self.socket.another_outbox(true)).collect();
        let spacing = Spacing::new(up_bits_per_s, BUILDERS_CALM, Instant::now());
        Ok(Self { senders: Some(Senders::start(outboxes, spacing)?), ..self })
    }

    /// Has `count` threads send a node's datagrams evenly at this rate, if what the node gives out at a time would
    /// overflow a shallow queue. A slower node saves the wake-ups.
    pub fn spaced(self, count: usize, up_bits_per_s: u64) -> io::Result<Self> {
        if up_bits_per_s as f64 / 8.0 * PACER_LEAD.as_secs_f64() <= QUEUE_BYTES_MIN {
            return Ok(self);
        }
        let spacing = Spacing::new(up_bits_per_s, Duration::ZERO, Instant::now());
        let outboxes = (0..count).map(|_| self.socket.another_outbox(false)).collect();
        Ok(Self { senders: Some(Senders::start(outboxes, spacing)?), ..self })
    }

    /// The socket itself, for use before the machine runs.
    pub fn lend(&self) -> io::Result<UdpSocket> {
        self.socket.lend()
    }

    /// What the kernel has refused to send.
    pub fn refusals(&self) -> Arc<Refusals> {
        self.socket.refusals().clone()
    }

    /// The address at which the socket listens.
    pub fn address(&self) -> io::Result<SocketAddr> {
        self.socket.address()
    }
}

impl Transport for Udp {
    fn now(&self) -> Time {
        system_time()
    }

    fn keeps_real_time(&self) -> bool {
        true
    }

    fn receive(&mut self) -> io::Result<Option<Input>> {
        if self.screener.is_some() && !self.socket.has_unread() {
            return Ok(None);
        }
        if self.socket.take_drops() > 0 {
            cov_mark::hit!(socket_has_overflowed);
            return Ok(Some(Input::Overrun));
        }
        let Some(Received { from, bytes, at, .. }) = self.socket.receive()? else {
            return Ok(None);
        };
        self.is_busy = true;
        Ok(Some(Input::Datagram { from, bytes, waited: system_time().since(at) }))
    }

    fn upcoming(&self) -> impl Iterator<Item = &Bytes> {
        self.socket.unread().map(|datagram| &datagram.bytes)
    }

    fn send(&mut self, to: SocketAddr, bytes: Bytes) {
        match &mut self.senders {
            Some(senders) => senders.send((to, self.socket.source_for(to)), bytes),
            None => self.socket.send(to, bytes),
        }
    }

    fn has_senders(&self) -> bool {
        self.senders.is_some()
    }

    fn seal_and_send(&mut self, to: SocketAddr, datagram: Unsealed) {
        match &mut self.senders {
            Some(senders) => senders.seal_and_send((to, self.socket.source_for(to)), datagram),
            None => self.socket.send(to, datagram.seal()),
        }
    }

    fn send_as_stranger(&mut self, to: SocketAddr, bytes: Bytes) {
        self.side_port.send(to, bytes);
    }

    fn screen(&mut self, screen: Option<Box<Screen>>, deliver: InputSender) {
        self.screener = screen.and_then(|mut screen| {
            let sift = move |Received { from, bytes, .. }| {
                if screen.admits(&bytes) {
                    _ = deliver(Input::datagram(from, bytes));
                }
            };
            Screener::start(&self.socket, sift)
                .inspect_err(|error| tracing::warn!(%error, "the event loop reads while it seeds"))
                .ok()
        });
    }

    fn flush(&mut self) {
        self.senders.iter_mut().for_each(Senders::flush);
        self.socket.flush();
    }

    fn wait(&mut self, waker: &Waker, until: Option<Time>) -> io::Result<()> {
        if self.socket.has_unread() {
            return Ok(());
        }
        let timer = until.map(|until| until.since(system_time()));
        let Sleep { timeout, watches_socket } =
            self.batching.sleep(std::mem::take(&mut self.is_busy), timer);
        let watches_socket = watches_socket && self.screener.is_none();
        waker.wait(watches_socket.then(|| self.socket.as_fd()), timeout)
    }
}
