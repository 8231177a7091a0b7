//! Warning an operator of versions of the protocol that this program does not implement.
//!
//! Only the chain's word means that an upgrade is needed. A peer's is a hint, since a datagram of
//! another version cannot be authenticated.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_chain_view::state::NodeState;
use larkspur_protocol::{Counters, Dropped, Input};
use larkspur_runtime::Observer;
use larkspur_wire::{Datagram, LATEST_VERSION, Time, Validator};

/// How often each warning is repeated while its cause lasts.
const WARN_EVERY: Duration = Duration::from_secs(300);

/// Logs an error as soon as the chain names an unknown version, and again until the process ends.
pub(super) async fn warn_of_upgrade(state: NodeState) {
    loop {
        let set = state.wait_for(|snapshot| snapshot.schedule.unknown_set().cloned()).await;
        let (first_slot, version) = (set.first_slot(), set.version());
        tracing::error!(
            first_slot,
            version,
            "upgrade this program: from slot {first_slot} the chain has version {version} of the \
             protocol, and it implements none after {LATEST_VERSION}"
        );
        tokio::time::sleep(WARN_EVERY).await;
    }
}

/// Logs that a machine has dropped peers' datagrams for their version, with the latest as an example.
#[derive(Default)]
pub(super) struct PeerVersions {
    latest: Option<(u8, Validator, SocketAddr)>,
    /// The drops that had been counted when the machine last rested.
    counted: u64,
    logged_at: Option<Time>,
}

impl Observer for PeerVersions {
    fn input(&mut self, _: Time, input: &Input) {
        if let Input::Datagram { from, bytes, .. } = input
            && let Some((version, sender)) = Datagram::other_version(bytes)
        {
            self.latest = Some((version, sender, *from));
        }
    }

    fn rest(&mut self, now: Time, counters: &Counters) {
        let dropped = counters.get(Dropped::UnknownVersion);
        if std::mem::replace(&mut self.counted, dropped) < dropped
            && self.logged_at.is_none_or(|at| now.since(at) >= WARN_EVERY)
            && let Some((version, Validator(peer), from)) = self.latest
        {
            self.logged_at = Some(now);
            tracing::warn!(version, peer, %from, dropped, "a peer speaks an unknown version of the protocol");
        }
    }
}
