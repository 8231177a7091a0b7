//! Who it is that a connection, an upload or a call counts against.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

/// Somebody among whom things are shared out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Party {
    /// Whoever is at this IPv4 address, or in this IPv6 site.
    Address(IpAddr),
    /// The holder of a key: a public key, or the hash of a secret one.
    Key([u8; 32]),
    /// One of a gateway's clients, by its pseudonym.
    Client(u64),
}

impl Party {
    /// The party at `address`. A whole IPv6 /48 is one party, because one customer can have it.
    pub fn at(address: SocketAddr) -> Self {
        Self::Address(match address.ip().to_canonical() {
            IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 80 << 80).into(),
            ip => ip,
        })
    }
}
