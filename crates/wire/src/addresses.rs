//! Where a machine can be reached: one address at most in each IP family.

use std::fmt;
use std::net::{IpAddr, SocketAddr};

/// Whether `ip` can be reached from the Internet, as far as its number shows.
pub fn is_public(ip: IpAddr) -> bool {
    match ip {
        IpAddr::V4(ip) => {
            // Carriers' NATs (RFC 6598), and the near end of a DS-Lite or 464XLAT tunnel (RFC 7335).
            let is_a_carriers = matches!(ip.octets(), [100, 64..128, ..] | [192, 0, 0, _]);
            let is_no_host = matches!(ip.octets()[0], 0 | 224..);
            !(ip.is_private()
                || ip.is_loopback()
                || ip.is_link_local()
                || is_a_carriers
                || is_no_host)
        }
        IpAddr::V6(ip) => ip.segments()[0] >> 13 == 1,
    }
}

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

    /// Whether a machine with these addresses must not send to an `announced` one on a peer's word: its
    /// own address in that family is public, and the other is not. Providers take such packets for a scan.
    pub fn shuns(self, announced: SocketAddr) -> bool {
        self.like(announced).is_some_and(|own| is_public(own.ip())) && !is_public(announced.ip())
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn public_hosts_shun_all_other_ranges() {
        let at = |ip: &str| SocketAddr::new(ip.parse().unwrap(), 9300);
        let public = Addresses::from_iter(["192.0.2.1", "2001:db8::1"].map(at));
        let ipv4 = ["10.0.0.2", "100.64.0.1", "127.0.0.1", "169.254.0.1", "192.0.0.2", "224.0.0.1"];
        let ipv6 = ["::1", "::ffff:10.0.0.2", "fd00::1", "fe80::1", "ff02::1"];
        for ip in ipv4.into_iter().chain(ipv6) {
            assert!(public.shuns(at(ip)), "{ip}");
        }
        assert!(!public.shuns(at("100.128.0.1")) && !public.shuns(at("2001:db8::2")));
        for own in ["0.0.0.0", "10.0.0.1"] {
            assert!(!Addresses::from(at(own)).shuns(at("10.0.0.2")));
        }
    }
}
