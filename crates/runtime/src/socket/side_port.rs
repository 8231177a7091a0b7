//! Sending from a second port, to which no peer's protocol port ever sends. No NAT takes what comes from
//! there for a reply.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;

use bytes::Bytes;
use socket2::SockRef;

use super::outbox::Outbox;
use super::ports::twin_of;
use super::refusals::Refusals;
use super::sources::LocalAddresses;

/// The sending half of a port that is read elsewhere, or not at all.
#[derive(Debug)]
pub struct SidePort {
    /// The first that serves an IP family is used for it.
    exits: Vec<Exit>,
    local: LocalAddresses,
}

/// One socket of a side port.
#[derive(Debug)]
struct Exit {
    /// Whether it can send in IPv4, and in IPv6.
    serves: [bool; 2],
    outbox: Outbox,
    /// The socket itself. While it is open, nothing arrives at its twins.
    _socket: UdpSocket,
}

impl SidePort {
    /// Sends from the port of the [shared](super::bind_shared) `sockets`, through buffers of its own.
    pub fn new<'a>(
        sockets: impl IntoIterator<Item = &'a UdpSocket>,
        local: LocalAddresses,
        refusals: &Arc<Refusals>,
    ) -> io::Result<Self> {
        let exit = |socket: &UdpSocket| {
            let is_ipv6 = socket.local_addr()?.is_ipv6();
            let serves = [!is_ipv6 || !SockRef::from(socket).only_v6()?, is_ipv6];
            let outbox = Outbox::aside(Arc::new(twin_of(socket)?), refusals.clone());
            Ok(Exit { serves, outbox, _socket: socket.try_clone()? })
        };
        Ok(Self { exits: sockets.into_iter().map(exit).collect::<io::Result<_>>()?, local })
    }

    /// Sends from the `preferred` port in the IP families that it has, and as before in any other.
    pub(crate) fn prefer(&mut self, preferred: Self) {
        let lacks = |family: usize| preferred.exits.iter().all(|exit| !exit.serves[family]);
        self.exits.retain(|exit| (0..2).any(|family| exit.serves[family] && lacks(family)));
        self.exits.splice(..0, preferred.exits);
    }

    /// Sends a datagram at once, and says whether the kernel has taken it.
    pub fn send(&mut self, to: SocketAddr, bytes: Bytes) -> bool {
        let usable = self.exits.iter_mut().find(|exit| exit.serves[usize::from(to.is_ipv6())]);
        usable.is_some_and(|Exit { outbox, .. }| {
            outbox.send(to, self.local.towards(to), bytes);
            outbox.flush()
        })
    }
}
