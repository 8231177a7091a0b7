//! Stateless proof that somebody receives at an address, as in QUIC's Retry (RFC 9000, 8.1.2).
//!
//! Invariant: a cookie is good for one address, until the second announcement after it was made.

use std::net::{IpAddr, SocketAddr};

use bytes::BufMut;
use larkspur_grid::Hash;
use larkspur_wire::Cookie;
use subtle::ConstantTimeEq;

/// The secret from which one run of a machine makes its cookies.
pub(super) struct CookieKey(pub Hash);

impl CookieKey {
    /// The cookie for `address`, while `latest_slot` is the latest that has been announced.
    pub fn cookie(&self, address: SocketAddr, latest_slot: u64) -> Cookie {
        let ip = match address.ip() {
            IpAddr::V4(ip) => ip.to_ipv6_mapped(),
            IpAddr::V6(ip) => ip,
        };
        let mut input = [0; 26];
        let mut rest = &mut input[..];
        rest.put_u64_le(latest_slot);
        rest.put_slice(&ip.octets());
        rest.put_u16_le(address.port());
        let hash = blake3::keyed_hash(&self.0, &input);
        Cookie(std::array::from_fn(|index| hash.as_bytes()[index]))
    }

    /// Whether `claimed` was made for `address`, under `latest_slot` or the slot before.
    pub fn accepts(&self, claimed: Cookie, address: SocketAddr, latest_slot: u64) -> bool {
        let slots = [latest_slot, latest_slot.wrapping_sub(1)];
        slots.into_iter().any(|slot| self.cookie(address, slot).0.ct_eq(&claimed.0).into())
    }
}
