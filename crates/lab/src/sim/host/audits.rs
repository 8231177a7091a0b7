//! Audits of a simulated node, which run on its own host.
//!
//! The auditor is a reader like any other, and the node answers it through its usual queues, pacer
//! and disk. But it is the lab's instrument and no part of the load: a full audit is 2 MB from each
//! node, so its datagrams bypass the link and stay out of the traffic counts.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use bytes::Bytes;
use larkspur_protocol::Input;
use larkspur_wire::SlotInfo;

use super::Host;
use crate::audit::Audit;
use crate::records::Fact;
use crate::sim::Shared;
use crate::sim::timer_queue::NEVER;

/// Each audit of a host has its own port at this address.
const AUDITOR: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 1);
const ROUND_TRIP: Duration = Duration::from_millis(1);

pub(super) fn is_auditor(address: SocketAddr) -> bool {
    address.ip() == AUDITOR
}

/// A host's unfinished audits, each with its port.
#[derive(Default)]
pub(super) struct Audits {
    open: Vec<(u16, Audit)>,
    begun: u16,
}

impl Audits {
    pub(super) fn next_at(&self) -> Duration {
        self.open.iter().map(|(_, audit)| audit.wake_at()).min().unwrap_or(NEVER)
    }

    pub(super) fn receive(&mut self, now: Duration, to: SocketAddr, bytes: Bytes) {
        if let Some((_, audit)) = self.open.iter_mut().find(|(port, _)| *port == to.port()) {
            audit.receive(now, bytes);
        }
    }
}

impl Host {
    pub(super) fn begin_audit(
        &mut self,
        shared: &Shared,
        now: Duration,
        of: &SlotInfo,
        age: Duration,
    ) {
        let Some(me) = shared.participants.identity(self.who) else { return };
        let context = of.context(&shared.participants.chain().network);
        let audit = Audit::new(now, context, &me.key, age);
        self.audits.begun = self.audits.begun.wrapping_add(1);
        self.audits.open.push((self.audits.begun, audit));
    }

    pub(super) fn run_audits(&mut self, now: Duration) {
        for (port, mut audit) in std::mem::take(&mut self.audits.open) {
            if let Some(audited) = audit.outcome(now) {
                self.recorder.note(self.clock(now), audit.slot(), Fact::Audited(audited));
                continue;
            }
            while let Some(bytes) = audit.poll(now) {
                self.give(now + ROUND_TRIP, Input::datagram((AUDITOR, port).into(), bytes));
            }
            self.audits.open.push((port, audit));
        }
    }
}
