//! Whether this node is equipped to hold a blob as a member, and how long a one.

use std::io;
use std::net::{Ipv4Addr, UdpSocket};

use larkspur_chain_view::finding::{Check, Finding};
use larkspur_protocol::is_count_sure;
use larkspur_runtime::receive_buffer_bytes;
use larkspur_sizing::capacity::{check_cap, has_time_to_poll};
use larkspur_sizing::holdable::Holdable;
use larkspur_wire::{Network, ValidatorSet};
use socket2::SockRef;

use crate::operator::config::Link;

/// The downlink above which a stream of a blob of 32 MiB comes no faster.
const STREAM_MBIT_MAX: f64 = 250.0;
/// For how long the socket must hold a stream while the process does not read it.
const PAUSE_MS: f64 = 50.0;
/// The bytes of a buffer that the kernel charges for each byte of a long datagram.
const BOOKKEEPING: f64 = 2.0;

/// Says how long a blob members with this node's `link` pass under attack in `set`. It fails if the link
/// is narrower than the chain asks, or if the set's cap on lanes lets no count pass.
pub(in crate::operator) fn judge_blob(
    network: &Network,
    link: &Link,
    set: &ValidatorSet,
) -> Finding {
    if let Err(shortfall) = check_cap(network, set) {
        return Check::Blob.failed(shortfall.advice);
    }
    let own = Holdable::in_set(network, set, link.rates());
    let when = match is_count_sure(network, set) && !own.is_full() {
        true if !has_time_to_poll(network, set) => {
            "so many validators share the stake that no member can poll them in time. Under attack"
        }
        true => {
            "a full blob passes by count, whatever colluders do. If more fail than the chain assumes"
        }
        false => "under attack",
    };
    judge_sizes(network, link, when, &[(own, Holdable::as_published_in(network, set))])
}

/// The same where the set is not known, among each of these numbers of `validators`.
pub(super) fn judge_blob_among(network: &Network, link: &Link, validators: &[u32]) -> Finding {
    let sizes = Vec::from_iter(validators.iter().map(|&count| {
        (Holdable::new(network, count, link.rates()), Holdable::as_published(network, count))
    }));
    let counts = Vec::from_iter(validators.iter().map(u32::to_string)).join(" or ");
    let when = format!(
        "assuming {counts} validators (`--validators FILE` gives the true set): under attack"
    );
    judge_sizes(network, link, &when, &sizes)
}

/// Each of `sizes` is what members hold with `link`, and with the links that the chain asks for.
fn judge_sizes(
    network: &Network,
    link: &Link,
    when: &str,
    sizes: &[(Holdable, Holdable)],
) -> Finding {
    let held = Vec::from_iter(sizes.iter().map(|(own, _)| own.to_string()));
    let outlook = format!("{when}, members with this link hold {}", held.join(", or "));
    let falls_short = sizes.iter().any(|(own, published)| own.bytes < published.bytes);
    let asked = network.member_down_mbit;
    if link.down_mbit < f64::from(asked) && falls_short {
        return Check::Blob.failed(format!(
            "the chain asks members for {asked} Mbit/s down, and `link.down_mbit` is {}: {outlook}",
            link.down_mbit
        ));
    }
    Check::Blob.passed(outlook)
}

/// Judges the receive buffer that the kernel grants to a socket that asks as the node's does.
pub(super) fn check_buffers(network: &Network, link: &Link) -> Finding {
    let granted = || -> io::Result<usize> {
        let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
        let asked = receive_buffer_bytes(link.rates().down_bits_per_s);
        SockRef::from(&socket).set_recv_buffer_size(asked)?;
        SockRef::from(&socket).recv_buffer_size()
    };
    match granted() {
        Ok(bytes) => judge_buffer(network, link, bytes),
        Err(error) => Check::Buffers.unknown(format!("cannot open a socket: {error}")),
    }
}

fn judge_buffer(network: &Network, link: &Link, bytes: usize) -> Finding {
    let share_of_full_size = network.capacity() as f64 / f64::from(32 << 20);
    let mbit = link.down_mbit.min(STREAM_MBIT_MAX * share_of_full_size);
    let lasts_ms = 8.0 * bytes as f64 / BOOKKEEPING / mbit / 1e3;
    let seen = format!(
        "a socket's buffer holds {lasts_ms:.0} ms of a blob that comes at {mbit:.1} Mbit/s"
    );
    if lasts_ms >= PAUSE_MS {
        return Check::Buffers.passed(seen);
    }
    let needed = receive_buffer_bytes((mbit * 1e6) as u64);
    Check::Buffers.failed(format!(
        "{seen}: set the sysctl `net.core.rmem_max` to {needed}, on the host if this is a container"
    ))
}

#[cfg(test)]
mod tests {
    use larkspur_chain_view::finding::Outcome;
    use larkspur_grid::Side;
    use larkspur_runtime::SOCKET_BUFFER_BYTES;

    use super::*;

    const NETWORK: Network = Network { member_down_mbit: 250, ..Network::full_size([0; 32]) };
    /// What Linux grants if nobody has raised `net.core.rmem_max`.
    const STOCK_BYTES: usize = 2 * 212_992;

    #[test]
    fn a_stock_buffer_is_too_small_only_for_a_large_grid() {
        let outcome = |side, bytes| {
            judge_buffer(&Network { side, ..NETWORK }, &Link::default(), bytes).outcome
        };
        assert_eq!(outcome(Side::FULL, STOCK_BYTES), Outcome::Failed);
        assert_eq!(outcome(Side::FULL, 2 * SOCKET_BUFFER_BYTES), Outcome::Passed);
        assert_eq!(outcome(Side::new(64).unwrap(), STOCK_BYTES), Outcome::Passed);
    }

    #[test]
    fn the_advised_sysctl_is_enough() {
        for (mib, down_mbit) in [(32, 100.0), (128, 1000.0), (128, 10_000.0), (1024, 100_000.0)] {
            let network = Network { blob_bytes: Some(mib << 20), ..NETWORK };
            let link = Link { down_mbit, ..Link::default() };
            let advice = judge_buffer(&network, &link, STOCK_BYTES).message;
            let advised = advice.split([' ', ',']).filter_map(|word| word.parse().ok()).next_back();
            let asked = receive_buffer_bytes(link.rates().down_bits_per_s);
            let granted = 2 * asked.min(advised.unwrap());
            assert_eq!(judge_buffer(&network, &link, granted).outcome, Outcome::Passed);
        }
    }

    #[test]
    fn a_downlink_that_cannot_hold_the_builders_fallback_fails() {
        let finding = |down_mbit| {
            judge_blob_among(&NETWORK, &Link { down_mbit, ..Link::default() }, &[10_000])
        };
        assert_eq!(finding(250.0).outcome, Outcome::Passed);
        assert_eq!(finding(50.0).outcome, Outcome::Failed);
        assert!(finding(50.0).message.contains("hold 7.0 of 32 MiB"));
        assert!(finding(250.0).message.starts_with("assuming 10000 validators"));
    }
}
