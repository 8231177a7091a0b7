//! A UDP socket that moves datagrams in batches, and knows when each arrived and when any was lost.

mod outbox;
mod refusals;
#[allow(unsafe_code)]
mod sys;

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use bytes::Bytes;
use socket2::{Domain, SockRef, Type};

use self::outbox::Outbox;
pub use self::refusals::Refusals;
use self::sys::BATCH;
pub use self::sys::Received;
use super::batching::SOCKET_BUFFER_BYTES;

/// A UDP socket that never blocks.
#[derive(Debug)]
pub struct Socket {
    socket: Arc<UdpSocket>,
    buffers: sys::Buffers,
    unread: VecDeque<Received>,
    /// Whether the last batch emptied the kernel's queue, so that asking again can be saved.
    drained: bool,
    outbox: Outbox,
    /// The kernel's count of drops before the last batch, and whether its queue was crowded then.
    last_look: (u32, bool),
    /// The drops for want of room that are yet to be reported.
    overflows: u32,
}

impl Socket {
    /// Listens on `address`.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = Arc::new(bind_udp(address)?);
        SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
        SockRef::from(&socket).set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
        sys::check_kernel(socket.as_fd())?;
        sys::enable_timestamps(socket.as_fd())?;
        // Only now, so that a port which is taken has been refused.
        SockRef::from(&socket).set_reuse_port(true)?;
        if let Err(error) = twin_of(&socket).and_then(|it| sys::steer_to_first(it.as_fd())) {
            tracing::warn!(%error, "a socket that is full of datagrams to dead hosts will stay so");
            SockRef::from(&socket).set_reuse_port(false)?;
        }
        Ok(Self::new(socket))
    }

    /// The same socket for another thread. Each datagram goes to whichever reads first.
    pub(super) fn share(&self) -> Self {
        Self::new(self.socket.clone())
    }

    /// The same socket, for use before anything is read from this.
    pub fn lend(&self) -> io::Result<UdpSocket> {
        self.socket.try_clone()
    }

    fn new(socket: Arc<UdpSocket>) -> Self {
        Self {
            outbox: Outbox::new(socket.clone()),
            socket,
            buffers: sys::Buffers::new(),
            unread: VecDeque::new(),
            drained: false,
            last_look: (0, false),
            overflows: 0,
        }
    }

    /// Sends from `ip` in its family, if that is one of this machine's own addresses.
    ///
    /// A socket that listens on every address otherwise sends from the one that the system prefers,
    /// and a reader takes an answer only from the address that it has asked.
    pub fn send_from(&mut self, ip: IpAddr) {
        self.outbox.source = UdpSocket::bind((ip, 0)).is_ok().then(|| sys::Source::new(ip));
    }

    /// The address at which the socket listens.
    pub fn address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// How much room the kernel has granted for datagrams that wait to be read.
    pub fn buffer_bytes(&self) -> io::Result<usize> {
        SockRef::from(&self.socket).recv_buffer_size()
    }

    /// The next datagram, if one is waiting.
    pub fn receive(&mut self) -> io::Result<Option<Received>> {
        if self.unread.is_empty() && !std::mem::take(&mut self.drained) {
            self.read_batch()?;
        }
        Ok(self.unread.pop_front())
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
        self.outbox.send(to, bytes);
    }

    /// Hands every datagram to the kernel. One that it refuses is lost, as it might be later on.
    pub fn flush(&mut self) {
        self.outbox.flush();
    }

    /// A way for another thread to send from this socket. It waits if the kernel has no room.
    pub(super) fn patient_outbox(&self) -> Outbox {
        self.outbox.patient()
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

/// A socket at `address` that never blocks. At `[::]` it serves both IP families, whatever the
/// system's default is.
pub fn bind_udp(address: SocketAddr) -> io::Result<UdpSocket> {
    bind(address, false)
}

/// Another socket that sends from the port of a [`Socket`], with an empty buffer of the same size.
fn twin_of(socket: &UdpSocket) -> io::Result<UdpSocket> {
    let twin = bind(socket.local_addr()?, true)?;
    // The kernel doubles what it is asked for.
    SockRef::from(&twin).set_send_buffer_size(SockRef::from(socket).send_buffer_size()? / 2)?;
    Ok(twin)
}

fn bind(address: SocketAddr, is_twin: bool) -> io::Result<UdpSocket> {
    let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.set_reuse_port(is_twin)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    Ok(socket.into())
}

fn is_passing(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted | ErrorKind::OutOfMemory)
}

#[cfg(test)]
mod tests {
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
    fn a_datagram_that_the_kernel_refuses_is_counted() {
        let mut socket = Socket::bind("127.0.0.1:0".parse().unwrap()).unwrap();
        socket.send("127.0.0.1:0".parse().unwrap(), Bytes::from_static(b"no such port"));
        socket.send(socket.address().unwrap(), Bytes::from_static(b"?"));
        socket.flush();
        assert_eq!(socket.refusals().count(), 1);
    }

    #[test]
    fn a_socket_on_every_address_sends_from_the_one_that_it_is_told_unless_that_is_a_routers() {
        let peer = UdpSocket::bind("127.0.0.1:0").unwrap();
        for listen in ["0.0.0.0:0", "[::]:0"] {
            for (told, seen) in [([127, 0, 0, 2], [127, 0, 0, 2]), ([192, 0, 2, 1], [127, 0, 0, 1])]
            {
                let mut socket = Socket::bind(listen.parse().unwrap()).unwrap();
                socket.send_from(told.into());
                socket.send(peer.local_addr().unwrap(), Bytes::from_static(b"?"));
                socket.flush();
                assert_eq!(peer.recv_from(&mut [0]).unwrap().1.ip(), IpAddr::from(seen));
            }
        }
    }
}
