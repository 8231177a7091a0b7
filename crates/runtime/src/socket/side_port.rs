//! Sending from a second port, to which no peer's protocol port ever sends. No NAT takes what comes from
//! there for a reply.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;

use bytes::Bytes;

use super::outbox::Outbox;
use super::ports::twin_of;
use super::refusals::Refusals;
use super::sources::LocalAddresses;

/// The sending half of a port that is read elsewhere, or not at all.
#[derive(Debug)]
pub struct SidePort {
    /// An outbox for each socket of the port, with whether that is one of IPv6.
    outboxes: Vec<(bool, Outbox)>,
    local: LocalAddresses,
    /// The sockets themselves. While they are open, nothing arrives at their twins.
    _sockets: Vec<UdpSocket>,
}

impl SidePort {
    /// Sends from the port of the [shared](super::bind_shared) `sockets`, through buffers of its own.
    pub fn new<'a>(
        sockets: impl IntoIterator<Item = &'a UdpSocket>,
        local: LocalAddresses,
        refusals: &Arc<Refusals>,
    ) -> io::Result<Self> {
        let (mut outboxes, mut kept) = (Vec::new(), Vec::new());
        for socket in sockets {
            let outbox = Outbox::aside(Arc::new(twin_of(socket)?), refusals.clone());
            outboxes.push((socket.local_addr()?.is_ipv6(), outbox));
            kept.push(socket.try_clone()?);
        }
        // A socket of IPv4 is the first choice for that family, and one of IPv6 may serve both.
        outboxes.sort_by_key(|&(is_ipv6, _)| is_ipv6);
        Ok(Self { outboxes, local, _sockets: kept })
    }

    /// Sends a datagram at once, and says whether the kernel has taken it.
    pub fn send(&mut self, to: SocketAddr, bytes: Bytes) -> bool {
        let usable = self.outboxes.iter_mut().find(|(is_ipv6, _)| *is_ipv6 || to.is_ipv4());
        usable.is_some_and(|(_, outbox)| {
            outbox.send(to, self.local.towards(to), bytes);
            outbox.flush()
        })
    }
}
