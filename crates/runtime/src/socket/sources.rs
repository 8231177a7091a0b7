//! The address of this machine from which a datagram leaves.
//!
//! A socket that listens on every address sends from the one that the system prefers, unless it is told
//! another. But readers, NATs and firewalls take an answer only from the address that was asked.
//!
//! Invariant: an answer leaves from the address at which its recipient last asked. All else leaves from the
//! address that this machine announces, for as long as that is on one of its interfaces. A public one is not used
//! towards a private network, since tunnels and clouds drop what enters those from a foreign address.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::sync::Arc;

use hashlink::LruCache;
use larkspur_wire::Addresses;
use parking_lot::RwLock;

use super::sys;

/// The most askers that are remembered: more than a network has validators, in under 2 MB.
const ASKERS_MAX: usize = 1 << 14;

/// The stable address from which this machine would send to `remote`, if it has a route there.
/// Connecting a UDP socket sends nothing.
pub fn route_source(remote: IpAddr) -> io::Result<IpAddr> {
    let any: IpAddr =
        if remote.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any, 0))?;
    if remote.is_ipv6() {
        sys::prefer_stable_source(socket.as_fd())?;
    }
    socket.connect((remote, 9))?;
    Ok(socket.local_addr()?.ip())
}

/// Whether `ip` is one of this machine's addresses now. Only the routing table knows: a `bind` succeeds
/// for any address on a host with `ip_nonlocal_bind`.
pub fn is_local(ip: IpAddr) -> bool {
    !ip.is_unspecified()
        && match ip {
            // IPv4 has no route from a foreign address. Its route to a second address is from the first.
            IpAddr::V4(_) => UdpSocket::bind((ip, 0)).and_then(|it| it.connect((ip, 9))).is_ok(),
            IpAddr::V6(_) => route_source(ip).is_ok_and(|source| source == ip),
        }
}

/// The addresses that a machine announces and has on its interfaces. Any thread may change them.
#[derive(Clone, Debug, Default)]
pub struct LocalAddresses(Arc<RwLock<Addresses>>);

impl LocalAddresses {
    /// Replaces them. Their ports do not matter.
    pub fn set(&self, addresses: Addresses) {
        *self.0.write() = addresses;
    }

    /// The one from which to send `to` an address, if not the system's choice.
    pub(crate) fn towards(&self, to: SocketAddr) -> Option<IpAddr> {
        source_among(*self.0.read(), to)
    }
}

/// The one of the `local` addresses from which to send `to` a peer that has not asked at another.
fn source_among(local: Addresses, to: SocketAddr) -> Option<IpAddr> {
    local.like(to).filter(|_| !local.shuns(to)).map(|own| own.ip())
}

/// Chooses the source of each datagram of one socket.
#[derive(Debug)]
pub(super) struct Sources {
    pub local: LocalAddresses,
    /// What `local` was when `asked_at` was begun.
    known: Addresses,
    /// Where each peer has last asked, unless that was at an announced address.
    asked_at: LruCache<SocketAddr, IpAddr>,
}

impl Sources {
    pub fn new(local: LocalAddresses) -> Self {
        Self { local, known: Addresses::default(), asked_at: LruCache::new(ASKERS_MAX) }
    }

    /// Notes that a datagram has come `from` a peer `to` an address of this machine.
    pub fn note(&mut self, from: SocketAddr, to: IpAddr) {
        match self.announced(from) == Some(to) {
            true => self.asked_at.remove(&from),
            false => self.asked_at.insert(from, to),
        };
    }

    /// The address from which to send `to` a peer, if not the system's choice.
    pub fn towards(&mut self, to: SocketAddr) -> Option<IpAddr> {
        let announced = self.announced(to);
        self.asked_at.peek(&to).copied().or(announced)
    }

    /// The announced address, if that is used towards `peer`. A change ends what was known of the old ones.
    fn announced(&mut self, peer: SocketAddr) -> Option<IpAddr> {
        let local = *self.local.0.read();
        if std::mem::replace(&mut self.known, local) != local {
            self.asked_at.clear();
        }
        source_among(local, peer)
    }
}
