//! A UDP socket that moves datagrams in batches, and knows when each arrived and when any was lost.

mod outbox;
mod ports;
mod refusals;
mod side_port;
mod sources;
#[allow(unsafe_code)]
mod sys;

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use bytes::Bytes;
use larkspur_wire::Datagram;
use socket2::SockRef;

pub(super) use self::outbox::Outbox;
pub use self::ports::{bind_shared, bind_udp, narrow_to};
pub use self::refusals::Refusals;
pub use self::side_port::SidePort;
use self::sources::Sources;
pub use self::sources::{LocalAddresses, is_local, route_source};
use self::sys::BATCH;
pub use self::sys::Received;

/// A UDP socket that never blocks.
#[derive(Debug)]
pub struct Socket {
    socket: Arc<UdpSocket>,
    buffers: sys::Buffers,
    unread: VecDeque<Received>,
    /// Whether the last batch emptied the kernel's queue, so that asking again can be saved.
    drained: bool,
    outbox: Outbox,
    sources: Sources,
    /// The kernel's count of drops before the last batch, and whether its queue was crowded then.
    last_look: (u32, bool),
    /// The drops for want of room that are yet to be reported.
    overflows: u32,
}

/// A second socket on the port of a [`Socket`], at which the answers to a reader arrive. One reader at a time
/// can use it, and needs no port that a firewall does not know.
#[derive(Clone, Debug)]
pub struct ReadingPort(Arc<UdpSocket>, LocalAddresses);

impl ReadingPort {
    pub(super) fn open(&self) -> Socket {
        Socket { sources: Sources::new(self.1.clone()), ..Socket::new(self.0.clone()) }
    }
}

impl Socket {
    /// Listens on `address`.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = bind_shared(address, false)?;
        sys::check_kernel(socket.as_fd())?;
        sys::enable_timestamps(socket.as_fd())?;
        if address.ip().is_unspecified() {
            sys::enable_local_addresses(socket.as_fd(), address.is_ipv6())?;
        }
        Ok(Self::new(Arc::new(socket)))
    }

    /// The same socket for another thread. Each datagram goes to whichever reads first.
    pub(super) fn share(&self) -> Self {
        Self::new(self.socket.clone())
    }

    /// Has the kernel set aside all that comes for a reader. It must be called once, before anything is sent.
    pub(super) fn reading_port(&self) -> io::Result<ReadingPort> {
        let second = ports::with_large_buffers(ports::twin_of(&self.socket)?)?;
        sys::enable_timestamps(second.as_fd())?;
        sys::steer_to_second(second.as_fd(), Datagram::FOR_READERS)?;
        Ok(ReadingPort(Arc::new(second), self.sources.local.clone()))
    }

    /// Has the kernel hand over each run of datagrams from one sender as one packet, which costs about as much
    /// as one datagram. A socket with a reading port must not, since a run would go wholly to one of the two.
    pub(super) fn receive_runs(&self) {
        // An older kernel hands them over singly.
        _ = sys::enable_runs(self.socket.as_fd());
    }

    /// The same socket, for use before anything is read from this.
    pub fn lend(&self) -> io::Result<UdpSocket> {
        self.socket.try_clone()
    }

    fn new(socket: Arc<UdpSocket>) -> Self {
        Self {
            outbox: Outbox::new(socket.clone()),
            sources: Sources::new(LocalAddresses::default()),
            socket,
            buffers: sys::Buffers::new(),
            unread: VecDeque::new(),
            drained: false,
            last_look: (0, false),
            overflows: 0,
        }
    }

    /// The addresses from which it sends all but answers. It has none at first, and the system chooses.
    pub fn local_addresses(&self) -> &LocalAddresses {
        &self.sources.local
    }

    /// The address from which a datagram `to` a peer leaves, if not the system's choice.
    pub(super) fn source_for(&mut self, to: SocketAddr) -> Option<IpAddr> {
        self.sources.towards(to)
    }

    /// The address at which the socket listens.
    pub fn address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// How much room the kernel has granted for datagrams that wait to be read.
    pub fn buffer_bytes(&self) -> io::Result<usize> {
        SockRef::from(&self.socket).recv_buffer_size()
    }

    /// Asks the kernel for so many `bytes` of that room.
    pub(super) fn ask_for_buffer(&self, bytes: usize) -> io::Result<()> {
        SockRef::from(&self.socket).set_recv_buffer_size(bytes)
    }

    /// The next datagram, if one is waiting.
    pub fn receive(&mut self) -> io::Result<Option<Received>> {
        if self.unread.is_empty() && !std::mem::take(&mut self.drained) {
            self.read_batch()?;
        }
        let datagram = self.unread.pop_front();
        if let Some(Received { from, to: Some(to), .. }) = datagram {
            self.sources.note(from, to);
        }
        Ok(datagram)
    }

    /// Whether datagrams have been taken from the kernel, and not yet from this socket.
    pub fn has_unread(&self) -> bool {
        !self.unread.is_empty()
    }

    /// Those datagrams, in their order.
    pub(super) fn unread(&self) -> impl Iterator<Item = &Received> {
        self.unread.iter()
    }

    /// How many datagrams the kernel has dropped for want of room, since the last call.
    pub fn take_drops(&mut self) -> u32 {
        std::mem::take(&mut self.overflows)
    }

    fn read_batch(&mut self) -> io::Result<()> {
        // The kernel's count has wrong checksums too, so it is believed only of a crowded queue.
        // That is looked at first, since one batch of large datagrams can empty a full one.
        let (drops, is_crowded) = sys::drops(self.socket.as_fd())?;
        let (before, was_crowded) = std::mem::replace(&mut self.last_look, (drops, is_crowded));
        if is_crowded || was_crowded {
            self.overflows = self.overflows.saturating_add(drops.wrapping_sub(before));
        }
        match self.buffers.receive(self.socket.as_fd(), &mut self.unread) {
            Ok(BATCH) => {}
            Ok(_) => self.drained = !self.unread.is_empty(),
            Err(error) if is_passing(&error) => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Sends a datagram, by the next [`Socket::flush`] at the latest.
    pub fn send(&mut self, to: SocketAddr, bytes: Bytes) {
        self.outbox.send(to, self.sources.towards(to), bytes);
    }

    /// Hands every datagram to the kernel. One that it refuses is lost, as it might be later on.
    pub fn flush(&mut self) {
        self.outbox.flush();
    }

    /// A way for another thread to send from this socket. If it `is_patient`, it waits for room in the kernel.
    pub(super) fn another_outbox(&self, is_patient: bool) -> Outbox {
        self.outbox.another(is_patient)
    }

    /// What the kernel has refused to send from this socket, on any thread.
    pub fn refusals(&self) -> &Arc<Refusals> {
        &self.outbox.refusals
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

fn is_passing(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted | ErrorKind::OutOfMemory)
}

#[cfg(test)]
mod tests {
    use super::ports::twin_of;
    use super::*;

    #[test]
    fn twins_take_no_arrivals_and_let_nobody_else_have_the_port() {
        let mut socket = Socket::bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let (address, _twin) = (socket.address().unwrap(), twin_of(&socket.socket).unwrap());
        assert_eq!(Socket::bind(address).unwrap_err().kind(), ErrorKind::AddrInUse);
        for _ in 0..40 {
            UdpSocket::bind("127.0.0.1:0").unwrap().send_to(b"?", address).unwrap();
        }
        let deadline = std::time::Instant::now() + std::time::Duration::from_secs(20);
        let tries = std::iter::repeat_with(|| socket.receive().unwrap());
        let came = tries.take_while(|_| std::time::Instant::now() < deadline).flatten().take(40);
        assert_eq!(came.count(), 40);
    }

    #[test]
    fn an_overflow_is_reported_though_fewer_datagrams_than_a_batch_fill_the_queue() {
        let mut socket = Socket::bind("127.0.0.1:0".parse().unwrap()).unwrap();
        SockRef::from(&socket).set_recv_buffer_size(212_992).unwrap();
        let peer = UdpSocket::bind("127.0.0.1:0").unwrap();
        for _ in 0..100 {
            peer.send_to(&[0; 60_000], socket.address().unwrap()).unwrap();
        }
        while socket.receive().unwrap().is_some() {}
        assert!(socket.take_drops() > 0);
    }

    #[test]
    fn runs_arrive_as_the_datagrams_that_were_sent() {
        for listen in ["0.0.0.0:0", "[::]:0"] {
            let mut socket = Socket::bind(listen.parse().unwrap()).unwrap();
            socket.receive_runs();
            let to = SocketAddr::from(([127, 0, 0, 3], socket.address().unwrap().port()));
            let mut peer = Socket::bind("127.0.0.1:0".parse().unwrap()).unwrap();
            let lengths = [(50, 1472), (2, 0), (1, 700), (90, 9), (3, 1200)];
            let lengths = lengths.into_iter().flat_map(|(count, bytes)| vec![bytes; count]);
            let sent = Vec::from_iter(lengths.zip(0..).map(|(bytes, fill)| vec![fill; bytes]));
            sent.iter().for_each(|bytes| peer.send(to, bytes.clone().into()));
            peer.flush();
            for bytes in sent {
                let came = (0..1_000_000).find_map(|_| socket.receive().unwrap()).unwrap();
                assert_eq!((came.from, came.to), (peer.address().unwrap(), Some(to.ip())));
                assert_eq!(came.bytes, bytes);
            }
        }
    }

    #[test]
    fn a_datagram_that_the_kernel_refuses_is_counted() {
        let mut socket = Socket::bind("127.0.0.1:0".parse().unwrap()).unwrap();
        socket.send("127.0.0.1:0".parse().unwrap(), Bytes::from_static(b"no such port"));
        socket.send(socket.address().unwrap(), Bytes::from_static(b"?"));
        socket.flush();
        assert_eq!(socket.refusals().count(), 1);
    }

    fn source_seen_by(peer: &UdpSocket, socket: &mut Socket) -> IpAddr {
        socket.send(peer.local_addr().unwrap(), Bytes::from_static(b"?"));
        socket.flush();
        peer.recv_from(&mut [0]).unwrap().1.ip()
    }

    #[test]
    fn sends_from_the_announced_address_until_that_is_gone() {
        let peer = UdpSocket::bind("127.0.0.1:0").unwrap();
        for listen in ["0.0.0.0:0", "[::]:0"] {
            let mut socket = Socket::bind(listen.parse().unwrap()).unwrap();
            for (told, seen) in [([127, 0, 0, 2], [127, 0, 0, 2]), ([192, 0, 2, 1], [127, 0, 0, 1])]
            {
                assert_eq!(is_local(told.into()), told == seen);
                socket.local_addresses().set(SocketAddr::from((told, 0)).into());
                assert_eq!(source_seen_by(&peer, &mut socket), IpAddr::from(seen));
            }
        }
    }

    #[test]
    fn only_answers_reach_the_reading_port() {
        let mut socket = Socket::bind("[::]:0".parse().unwrap()).unwrap();
        let mut reader = socket.reading_port().unwrap().open();
        let (peer, port) =
            (UdpSocket::bind("127.0.0.1:0").unwrap(), socket.address().unwrap().port());
        let (others, answers) = ([&[1, 0][..], &[1, 1], &[2, 2], &[1]], [&[1, 2][..], &[1, 3, 9]]);
        for (datagrams, socket) in [(&others[..], &mut socket), (&answers[..], &mut reader)] {
            for &bytes in datagrams {
                peer.send_to(bytes, ("127.0.0.1", port)).unwrap();
                let mut tries = (0..1_000_000).map(|_| socket.receive().unwrap());
                assert_eq!(tries.find_map(|came| came).unwrap().bytes, bytes);
            }
        }
    }

    #[test]
    fn answers_from_where_it_was_asked() {
        let peers = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        for listen in ["0.0.0.0:0", "[::]:0"] {
            let mut socket = Socket::bind(listen.parse().unwrap()).unwrap();
            socket.local_addresses().set(SocketAddr::from(([127, 0, 0, 2], 0)).into());
            for lasts in [[3, 4], [2, 3]] {
                let asked = lasts.map(|last| IpAddr::from([127, 0, 0, last]));
                for (peer, ip) in peers.iter().zip(asked) {
                    peer.send_to(b"?", (ip, socket.address().unwrap().port())).unwrap();
                    while socket.receive().unwrap().is_none() {}
                }
                assert_eq!(peers.each_ref().map(|peer| source_seen_by(peer, &mut socket)), asked);
            }
        }
    }
}
