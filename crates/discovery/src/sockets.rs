//! Discovery's port.
//!
//! discv5 does its own sending, and cannot name a source address. Its peers take an answer only from the
//! address in this node's record. So while that address is on this machine, discv5 gets a socket that is bound
//! to it, and the one on every address only keeps the port. The exception is a public machine that reaches a boot
//! node through a private network, which may drop what comes from the public address.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};

use larkspur_runtime::{bind_shared, is_local, narrow_to, route_source};
use larkspur_wire::Addresses;
use socket2::{SockFilter, SockRef};

/// The sockets of discv5, which wants one for each IP family.
#[derive(Debug)]
pub struct Sockets {
    all: Vec<UdpSocket>,
    /// The port of both.
    pub port: u16,
    /// The addresses of the boot nodes.
    boot: Vec<SocketAddr>,
}

impl Sockets {
    /// Listens on `address`, and in both families if that is `[::]`.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let mut all = vec![bind_shared(address, true)?];
        let port = all[0].local_addr()?.port();
        if address.is_ipv6() && address.ip().is_unspecified() {
            all.push(bind_shared((Ipv4Addr::UNSPECIFIED, port).into(), true)?);
        }
        Ok(Self { all, port, boot: Vec::new() })
    }

    /// Keeps the boot nodes at these addresses within reach.
    pub fn reaching(self, boot: Vec<SocketAddr>) -> Self {
        Self { boot, ..self }
    }

    /// The same sockets, for another service that runs before this one's.
    pub fn try_clone(&self) -> io::Result<Self> {
        let all = self.iter().map(UdpSocket::try_clone).collect::<io::Result<_>>()?;
        Ok(Self { all, port: self.port, boot: self.boot.clone() })
    }

    /// The socket of each family.
    pub fn iter(&self) -> impl Iterator<Item = &UdpSocket> {
        self.all.iter()
    }

    /// A socket for each family that sends from this machine's `local` address, where it has one.
    pub(super) fn at(&self, local: Addresses) -> io::Result<Vec<UdpSocket>> {
        let choose = |socket: &UdpSocket| {
            let bound = socket.local_addr()?;
            let wanted = local
                .like(bound)
                .filter(|&own| bound.ip().is_unspecified() && !self.has_private_side(own));
            // The address may have gone again, and the next look at the interfaces will then show that.
            let narrow = wanted.and_then(|address| narrow_to(socket, address.ip()).ok());
            set_deaf(socket.into(), narrow.is_some());
            narrow.map_or_else(|| socket.try_clone(), Ok)
        };
        self.iter().map(choose).collect()
    }

    /// Whether `own` is public, and a private boot node on another host is reached from another address.
    fn has_private_side(&self, own: SocketAddr) -> bool {
        let private = self.boot.iter().filter(|&&boot| Addresses::from(own).shuns(boot));
        let mut remote = private.map(SocketAddr::ip).filter(|&ip| !is_local(ip));
        remote.any(|ip| route_source(ip).is_ok_and(|source| source != own.ip()))
    }
}

/// Has the kernel drop all that comes to `socket`, or let it through again.
pub(super) fn set_deaf(socket: SockRef, is_deaf: bool) {
    let kept_bytes = if is_deaf { 0 } else { u32::MAX };
    let filter = [SockFilter::new(libc::BPF_RET as u16, 0, 0, kept_bytes)];
    if let Err(error) = socket.attach_filter(&filter) {
        tracing::warn!(%error, "discovery's port cannot be filtered");
    }
}
