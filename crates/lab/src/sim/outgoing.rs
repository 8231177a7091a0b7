//! What a group of hosts has put out in one window, until its datagrams are sealed and sent.
//!
//! No datagram can arrive within the window in which it was sent. So the MACs can wait for the
//! window's end, and are then made [side by side](Seal::tags), which is several times quicker.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use larkspur_wire::Seal;
use xxhash_rust::xxh3::xxh3_64;

use super::packet::Packet;
use super::router::Router;
use crate::sim::memo::Receipt;

/// The outputs of some hosts, each host's in their order.
pub(super) struct Outgoing {
    /// Which host of the group is running.
    pub(super) host: usize,
    outputs: Vec<(usize, Duration, Traced)>,
}

/// An output, as far as the trace hash and the router need it.
#[expect(clippy::large_enum_variant, reason = "nearly all are datagrams")]
pub(super) enum Traced {
    /// A datagram, whose tag is blank if it has a `seal`. It has no `packet` if it will not arrive.
    Datagram { to: SocketAddr, bytes: Bytes, seal: Option<Seal>, packet: Option<Packet> },
    /// The hash of any other output.
    Other(u64),
}

impl Outgoing {
    pub(super) fn with_capacity(outputs: usize) -> Self {
        Self { host: 0, outputs: Vec::with_capacity(outputs) }
    }

    pub(super) fn len(&self) -> usize {
        self.outputs.len()
    }

    pub(super) fn push(&mut self, at: Duration, output: Traced) {
        self.outputs.push((self.host, at, output));
    }

    /// Seals and sends the datagrams, and tells `trace` the host, the time and the hash of each output.
    pub(super) fn flush(&mut self, router: &Router, mut trace: impl FnMut(usize, Duration, u64)) {
        let unsealed = self.outputs.iter().filter_map(|(.., output)| match output {
            Traced::Datagram { bytes, seal: Some(seal), .. } => Some((seal, &bytes[..])),
            _ => None,
        });
        let mut tags = Seal::tags(&unsealed.collect::<Vec<_>>()).into_iter();
        let (mut outbox, mut sealed) = (router.outbox(), Vec::new());
        for (host, at, output) in self.outputs.drain(..) {
            let (to, bytes, seal, packet) = match output {
                Traced::Datagram { to, bytes, seal, packet } => (to, bytes, seal, packet),
                Traced::Other(hash) => {
                    trace(host, at, hash);
                    continue;
                }
            };
            bytes[..].clone_into(&mut sealed);
            if seal.is_some() {
                *sealed.last_chunk_mut().expect("it has a blank tag") =
                    tags.next().expect("each has a tag");
            }
            trace(host, at, hash(to, &sealed));
            if let Some(mut packet) = packet {
                packet.receipt =
                    seal.map(|seal| Receipt::new(&seal.call(&sealed))).unwrap_or_default();
                outbox.deliver(packet, &sealed);
            }
        }
    }
}

fn hash(to: SocketAddr, bytes: &[u8]) -> u64 {
    let SocketAddr::V4(to) = to else { return 0 };
    xxh3_64(bytes) ^ (u64::from(to.ip().to_bits()) << 16 | u64::from(to.port()))
}
