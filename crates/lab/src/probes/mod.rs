//! The lab's own questions to a network: audits of custodians, rebuilds of blobs, and clients' reads.
//!
//! What is asked, of whom, and how the answer is recorded is all here, free of I/O. The simulator
//! and the devnet only carry the datagrams.

mod audit;
mod reader_task;

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use larkspur_wire::Timing;

use self::audit::Audit;
pub use self::reader_task::{REBUILD_AGE_MAX, ReadPurpose, ReaderTask};
use crate::adversary::drowned;
use crate::participants::Participants;
use crate::population::{Population, Who};
use crate::records::{Actor, Entry, Fact};
use crate::timer_queue::NEVER;

/// A custodian is audited only if the scenario leaves it up for this long, which is how long a
/// busy one may need to serve 2 MB.
const AUDIT_SPAN: Duration = Duration::from_secs(5);

/// One audit of the whole network: of a slot's custodians, when that slot has a certain age.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct AuditRound {
    pub slot: u64,
    pub age: Duration,
    at: Duration,
}

impl AuditRound {
    /// The rounds that the scenario asks for in `slot`.
    pub fn all(population: &Population, slot: u64) -> impl Iterator<Item = Self> {
        let start = population.slot_start(slot);
        population.audit_ages(slot).map(move |age| Self { slot, age, at: start + age })
    }

    /// When the round begins, in lab time.
    pub fn at(self) -> Duration {
        self.at
    }

    /// The nodes that must serve their lines, and the entry that says so. A node that was drowned
    /// in the slot is excused.
    pub fn custodians(self, participants: &Participants) -> (Vec<u32>, Entry) {
        let (population, drowned) = (participants.population(), drowned(participants, self.slot));
        let span = self.at()..self.at() + AUDIT_SPAN;
        let is_due = |node: &u32| {
            drowned.binary_search(node).is_err()
                && population.is_audited(*node, self.slot, span.clone())
        };
        let custodians: Vec<u32> = (0..population.nodes()).filter(is_due).collect();
        let age_ms = self.age.as_millis() as u64;
        let due = Fact::AuditDue { age_ms, custodians: custodians.clone() };
        (custodians, Entry::at(population.timing(), self.at(), self.slot, Actor::Lab, due))
    }

    /// The rebuild of the whole blob, which is part of every round.
    pub fn rebuild(self) -> ReaderTask {
        let purpose = ReadPurpose::Rebuild { header: None, age: Some(self.age) };
        ReaderTask { at: self.at(), slot: self.slot, purpose }
    }
}

/// Audits that are under way, each with its node. Whoever carries their datagrams tells them apart
/// by an address of its choice.
#[derive(Debug, Default)]
pub struct Audits(Vec<(SocketAddr, u32, Audit)>);

impl Audits {
    /// Begins to audit `node`, in an exchange that is known by `address`.
    pub fn begin(
        &mut self,
        participants: &Participants,
        now: Duration,
        round: AuditRound,
        (node, address): (u32, SocketAddr),
    ) {
        let chain = participants.chain();
        let context = chain.slot(round.slot).context(&chain.network);
        let identity = participants.identity(Who::Node(node)).expect("a node has a key");
        let bands = chain.validators(round.slot).bands_of(&chain.network, &context, identity);
        self.0.push((address, node, Audit::new(now, context, bands, round.age)));
    }

    /// When to call [`Audits::advance`] again, or [`NEVER`] if all have ended.
    pub fn next_at(&self) -> Duration {
        self.0.iter().map(|(.., audit)| audit.wake_at()).min().unwrap_or(NEVER)
    }

    /// Takes in a custodian's datagram.
    pub fn receive(&mut self, now: Duration, address: SocketAddr, bytes: Bytes) {
        if let Some((.., audit)) = self.0.iter_mut().find(|(it, ..)| *it == address) {
            audit.receive(now, bytes);
        }
    }

    /// Has `send` carry the requests that are due, and gives the results of audits that have ended.
    pub fn advance(
        &mut self,
        timing: Timing,
        now: Duration,
        mut send: impl FnMut(SocketAddr, Bytes),
    ) -> Vec<Entry> {
        let mut results = Vec::new();
        self.0.retain_mut(|(address, node, audit)| {
            if let Some(audited) = audit.outcome(now) {
                let (by, fact) = (Actor::Node(*node), Fact::Audited(audited));
                results.push(Entry::at(timing, now, audit.slot(), by, fact));
                return false;
            }
            while let Some(bytes) = audit.poll(now) {
                send(*address, bytes);
            }
            true
        });
        results
    }
}
