//! A node's signed record (an ENR), and Larkspur's entry in it.
//!
//! The key `larkspur` holds the validator's number (4 bytes) and the protocol's UDP port (2), both
//! big-endian. If that port has another number for IPv6, that follows (2).
//! discv5 signs with secp256k1, so that key is derived from the node's own. Nothing ties the
//! two together, and nothing need: the node that reads the record sends a hello to the address, and
//! only the owner of the key that the chain gave that number can answer.

use std::net::{IpAddr, SocketAddr};

use bytes::Bytes;
use discv5::Enr;
use enr::CombinedKey;
use larkspur_runtime::system_time;
use larkspur_wire::{Addresses, Contact, Validator, is_public};

const ENTRY: &str = "larkspur";

/// The secp256k1 key of the node whose secret is `seed`.
pub(super) fn key(seed: &[u8; 32]) -> CombinedKey {
    let mut scalar = blake3::derive_key("larkspur discovery key v1", seed);
    CombinedKey::secp256k1_from_bytes(&mut scalar).expect("all but 2^-128 of hashes are keys")
}

/// The record of `validator` that follows the one numbered `before`. It has each of the `protocol`
/// addresses whose IP address is known, with the port that `discovery` has in that family.
pub(super) fn sign(
    key: &CombinedKey,
    before: u64,
    validator: Validator,
    protocol: Addresses,
    discovery: Addresses,
) -> Enr {
    let (mut record, mut ports) = (Enr::builder(), Vec::new());
    for address in protocol.iter().filter(|it| !it.ip().is_unspecified()) {
        match (address.ip(), discovery.like(address).map(|it| it.port())) {
            (IpAddr::V4(ip), Some(port)) => record.ip4(ip).udp4(port),
            (IpAddr::V6(ip), Some(port)) => record.ip6(ip).udp6(port),
            (_, None) => continue,
        };
        ports.push(address.port().to_be_bytes());
    }
    ports.dedup();
    let entry = Bytes::from([&validator.0.to_be_bytes(), ports.as_flattened()].concat());
    // The time makes each start's record the newest, with nothing to keep on disk.
    record.seq((system_time().0 / 1_000_000).max(before + 1)).add_value(ENTRY, &entry);
    record.build(key).expect("the record has a bounded size, which fits")
}

/// The validator and the addresses that `record` claims, if it has Larkspur's entry.
pub fn contacts(record: &Enr) -> impl Iterator<Item = Contact> + use<> {
    let entry: Bytes = record.get_decodable(ENTRY).and_then(Result::ok).unwrap_or_default();
    let contact = |ip: Option<IpAddr>, port: fn(&[[u8; 2]]) -> Option<&[u8; 2]>| {
        let (number, ports) = entry.split_first_chunk().filter(|it| matches!(it.1.len(), 2 | 4))?;
        let address = SocketAddr::new(ip?, u16::from_be_bytes(*port(ports.as_chunks().0)?));
        Some(Contact { validator: Validator(u32::from_be_bytes(*number)), address })
    };
    let ipv4 = contact(record.ip4().map(IpAddr::from), <[_]>::first);
    ipv4.into_iter().chain(contact(record.ip6().map(IpAddr::from), <[_]>::last))
}

/// The addresses of discovery's port that `record` claims.
pub fn discovery(record: &Enr) -> Addresses {
    let (ipv4, ipv6) = (record.udp4_socket().map(Into::into), record.udp6_socket().map(Into::into));
    [ipv4, ipv6].into_iter().flatten().collect()
}

/// The test of the records that a node at the addresses `own` keeps and looks up: they have Larkspur's entry,
/// and no address that it [shuns](Addresses::shuns). discv5 takes only a plain function.
pub(super) fn filter_for(own: Addresses) -> fn(&Enr) -> bool {
    fn admits<const IS_PUBLIC_V4: bool, const IS_PUBLIC_V6: bool>(record: &Enr) -> bool {
        let is_shunned = |address: SocketAddr| {
            !is_public(address.ip()) && if address.is_ipv4() { IS_PUBLIC_V4 } else { IS_PUBLIC_V6 }
        };
        contacts(record).next().is_some() && !discovery(record).iter().any(is_shunned)
    }
    let is_public_in = |is_ipv6| own.iter().any(|it| it.is_ipv6() == is_ipv6 && is_public(it.ip()));
    match (is_public_in(false), is_public_in(true)) {
        (false, false) => admits::<false, false>,
        (false, true) => admits::<false, true>,
        (true, false) => admits::<true, false>,
        (true, true) => admits::<true, true>,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn through_text(protocol: Addresses) -> Vec<Contact> {
        let text = sign(&key(&[1; 32]), 0, Validator(7), protocol, protocol).to_base64();
        contacts(&text.parse().unwrap()).collect()
    }

    #[test]
    fn a_contact_fits_a_record_and_survives_its_text_form() {
        let [ipv4, mapped, ipv6] = ["192.0.2.1:9300", "192.0.2.1:10300", "[2001:db8::1]:9300"];
        for addresses in [&[ipv4][..], &[ipv6], &[ipv4, ipv6], &[mapped, ipv6]] {
            let addresses: Addresses = addresses.iter().map(|it| it.parse().unwrap()).collect();
            let me = addresses.iter().map(|address| Contact { validator: Validator(7), address });
            assert_eq!(through_text(addresses), me.collect::<Vec<_>>());
        }
    }

    #[test]
    fn an_unknown_ip_address_is_left_out() {
        assert_eq!(through_text(SocketAddr::from(([0; 4], 9300)).into()), []);
    }
}
