//! Probing, in both directions, whether this machine's path carries the network's longest datagram.

use std::net::SocketAddr;

use discv5::Enr;
use futures_util::future::join_all;
use larkspur_chain_view::finding::{Check, Finding};
use larkspur_discovery::{Direction, Passage, Service};
use larkspur_grid::{Context, Side};
use larkspur_wire::seeding::{self, SeedShape};
use larkspur_wire::{Channel, LATEST_VERSION, headers_bytes, sent_bytes_max};

use super::mtu::page_datagram_bytes;

/// A seed's kind and fixed fields.
const SEED_FIELDS_BYTES: usize = 12;

/// The datagram that a path must carry in slots of this `version`. In the first it is a seed, unless the grid is
/// small.
pub(super) fn longest_datagram(side: Side, version: u8) -> usize {
    let context = Context { version, ..Context::square([0; 32], 0, [0; 32], side) };
    let layout = seeding::layout(&context, 1).expect("every grid has a row");
    let seed = Channel::OVERHEAD_BYTES + SEED_FIELDS_BYTES + SeedShape::of(&layout).shard_bytes;
    let page = page_datagram_bytes(side).min(sent_bytes_max(version));
    seed.max(page).max(sent_bytes_max(LATEST_VERSION))
}

/// Judges [`Check::Mtu`] in each direction and IP family. One fails if a datagram of `bytes` gets through with
/// none of `peers`, though short ones do with so many `witnesses`, or with all.
pub(super) async fn check_path(
    service: &Service,
    (peers, witnesses): (&[Enr], usize),
    bytes: usize,
) -> Finding {
    // Counted over both families, or the only peer in one would blame its own narrow path on this machine.
    let witnesses = witnesses.min(peers.len());
    let addresses = peers.iter().flat_map(|peer| service.addresses_of(peer).iter());
    let (ipv4, ipv6): (Vec<_>, Vec<_>) = addresses.partition(SocketAddr::is_ipv4);
    let ways = [&ipv4, &ipv6].map(|peers| [(peers, Direction::Up), (peers, Direction::Down)]);
    let probes = ways
        .as_flattened()
        .iter()
        .map(|&(peers, way)| probe(service, (peers, witnesses), way, bytes));
    let outcomes = join_all(probes).await;
    let narrow = Vec::from_iter(outcomes.iter().flatten().filter_map(|way| way.clone().err()));
    if !narrow.is_empty() {
        return Check::Mtu.failed(format!(
            "{}: raise the MTU of the interface or tunnel, or let fragments and ICMP through",
            narrow.join("; ")
        ));
    }
    match outcomes.chunks(2).any(|family| family.iter().all(Option::is_some)) {
        true => {
            Check::Mtu.passed(format!("the longest datagram, of {bytes} bytes, gets in and out"))
        }
        false => Check::Mtu.unknown("no other node has answered a probe"),
    }
}

/// Whether a datagram of `bytes` gets through with any of `peers`, and otherwise the path and its size.
async fn probe(
    service: &Service,
    (peers, witnesses): (&[SocketAddr], usize),
    direction: Direction,
    bytes: usize,
) -> Option<Result<(), String>> {
    let mut narrow = Vec::new();
    for &peer in peers {
        match service.passage(peer, direction, bytes).await {
            Some(Passage::Clear) => return Some(Ok(())),
            Some(Passage::Narrow) => narrow.push(peer),
            None => {}
        }
    }
    let &peer = narrow.last().filter(|_| narrow.len() >= witnesses)?;
    let headers = headers_bytes(peer);
    let carries = match service.widest(peer, direction, bytes).await {
        Some(widest) if widest == bytes => return Some(Ok(())),
        Some(widest) => format!("carries packets of {} bytes at most", widest + headers),
        None => "loses long packets".into(),
    };
    let path = match direction {
        Direction::Up => format!("from this machine to {}", peer.ip()),
        Direction::Down => format!("from {} to this machine", peer.ip()),
    };
    Some(Err(format!("the path {path} {carries}, and blobs need {}", bytes + headers)))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use larkspur_chain_view::finding::Outcome;
    use larkspur_chain_view::location::Location;
    use larkspur_discovery::Sockets;
    use larkspur_runtime::tasks;
    use larkspur_wire::Validator;
    use tokio::net::UdpSocket;

    use super::*;

    /// The record of a peer at `listen` that gets only probes of up to `bytes_max`. The `service` signs it.
    async fn peer(service: &Service, listen: &str, bytes_max: usize) -> Enr {
        let socket = UdpSocket::bind(listen).await.unwrap();
        let address = socket.local_addr().unwrap().into();
        tasks::errand(async move {
            let mut probe = [0; 2000];
            while let Ok((length, from)) = socket.recv_from(&mut probe).await {
                let echo = [b"larkspur/path/1!", &probe[16..64]].concat();
                if length <= bytes_max {
                    socket.send_to(&echo, from).await.unwrap();
                }
            }
        });
        service.publish(Validator(1), address, address).parse().unwrap()
    }

    #[tokio::test]
    async fn one_narrow_peer_fails_the_check_only_if_there_is_no_other() {
        let protocol = ["127.0.0.1:1", "[::1]:1"].iter().map(|own| own.parse().unwrap()).collect();
        let sockets = Sockets::bind("[::]:0".parse().unwrap()).unwrap();
        let location = Location { protocol, ..Location::default() };
        let (service, events) = Service::start(sockets, [1; 32], &location).await.unwrap();
        let service = Arc::new(service);
        let listener = service.clone();
        tasks::errand(async move { listener.take_echoes(events).await });
        let peers =
            [peer(&service, "[::1]:0", 1400).await, peer(&service, "127.0.0.1:0", 2000).await];
        for (peers, expected) in [(&peers[..1], Outcome::Failed), (&peers[..], Outcome::Passed)] {
            // On a busy machine an echo can be too late.
            let mut outcome = Outcome::Unknown;
            for _ in 0..20 {
                outcome = check_path(&service, (peers, 2), 1441).await.outcome;
                if outcome != Outcome::Unknown {
                    break;
                }
            }
            assert_eq!(outcome, expected);
        }
    }

    #[test]
    fn the_longest_datagram_follows_the_version() {
        assert_eq!([1, 2].map(|version| longest_datagram(Side::FULL, version)), [1441, 1352]);
        assert_eq!(longest_datagram(Side::MAX, 2), 1352);
    }
}
