//! Where a machine can be reached: one address at most in each IP family.

use std::fmt;
use std::net::SocketAddr;

/// The addresses at which one machine takes datagrams: one for IPv4, one for IPv6, both or none.
///
/// An address whose IP is unspecified (`0.0.0.0:9300`) means "this port, at whichever IP address
/// my datagrams come from". A machine has one if it is behind a NAT that will not tell it more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Addresses([Option<SocketAddr>; 2]);

impl Addresses {
    /// The addresses, with the IPv4 one first. That is also the order of preference.
    pub fn iter(self) -> impl Iterator<Item = SocketAddr> {
        self.0.into_iter().flatten()
    }

    /// The address that is of the same IP family as `other`, if there is one.
    pub fn like(self, other: SocketAddr) -> Option<SocketAddr> {
        self.0[usize::from(other.is_ipv6())]
    }

    /// Whether `address` is one of them.
    pub fn contains(self, address: SocketAddr) -> bool {
        self.like(address) == Some(address)
    }

    /// Whether there is none.
    pub fn is_empty(self) -> bool {
        self == Self::default()
    }

    /// Whether the machine knows exactly where it is: it has an address, and none has an
    /// unspecified IP.
    pub fn are_sure(self) -> bool {
        !self.is_empty() && self.iter().all(|address| !address.ip().is_unspecified())
    }
}

impl From<SocketAddr> for Addresses {
    fn from(address: SocketAddr) -> Self {
        Self::from_iter([address])
    }
}

/// Keeps the first address of each family.
impl FromIterator<SocketAddr> for Addresses {
    fn from_iter<I: IntoIterator<Item = SocketAddr>>(addresses: I) -> Self {
        let mut kept = [None; 2];
        for address in addresses {
            kept[usize::from(address.is_ipv6())].get_or_insert(address);
        }
        Self(kept)
    }
}

impl fmt::Display for Addresses {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            [Some(v4), Some(v6)] => write!(f, "{v4} and {v6}"),
            [Some(only), None] | [None, Some(only)] => only.fmt(f),
            [None, None] => f.write_str("no address"),
        }
    }
}
