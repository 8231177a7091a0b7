//! Whole networks in which custodians lack lines: whatever can be read is repaired, and is never called lost.

mod histories;
#[expect(dead_code, reason = "the other stories use more of it")]
#[path = "../stories/net.rs"]
mod net;
mod queues;
mod readiness;
mod settling;
mod slowness;
mod timings;
mod ways;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use larkspur_protocol::Backlog;
use larkspur_wire::{Datagram, Message, Time, Timing, ValidatorSet};

use self::net::{NODES, TestNet, identity};

const READY: Backlog = Backlog { pending: 0, lost: 0, unsure: 0, searching: 0 };

/// Whether a node is ready and has ended its searches, which is all that it can do while a validator is away.
fn is_done(backlog: Backlog) -> bool {
    Backlog { unsure: 0, ..backlog } == READY
}

fn set(first_slot: u64, members: Range<usize>) -> ValidatorSet {
    ValidatorSet::new(first_slot, members.map(identity)).unwrap()
}

fn timing(slot_s: u64, deadline_s: u64) -> Timing {
    Timing::new(1000 * slot_s, 1000 * deadline_s, None, 3600).unwrap()
}

/// A network of just the validators of `sets`, whose first `slots` have full blobs, and whose chain decides.
fn network(slots: usize, timing: Timing, sets: impl IntoIterator<Item = ValidatorSet>) -> TestNet {
    let mut net = TestNet::on_chain(slots, |chain| {
        (chain.network.timing, chain.genesis) = (timing, Time(1_800_000_000_000_000));
        chain.sets = sets.into_iter().map(Arc::new).collect();
    });
    net.decides = true;
    for who in 0..NODES {
        net.hosts[who].is_down =
            !net.chain.sets.iter().any(|set| set.contains(identity(who).validator));
    }
    net
}

/// What one validator says to another in a datagram, with a MAC or as a reader.
fn message(bytes: &Bytes) -> Option<Message> {
    match Datagram::decode(bytes.clone()).ok()? {
        Datagram::FromPeer(datagram) => Some(datagram.message),
        Datagram::Request(_, message) | Datagram::Open(message) => Some(message),
        Datagram::Cookie(_) => None,
    }
}
